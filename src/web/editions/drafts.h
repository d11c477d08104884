// The edition that a replica last built, and does not yet run. One `apply` needs it up to four times: to
// rehearse, to judge, to judge again and to run.
#pragma once

#include <mutex>

#include "base/io/lending_mutex.h"
#include "plant/record.h"

namespace fabric::editions {

// For any thread. Each call that builds a plant throws PlantError if it cannot.
class Drafts {
 public:
  // As next_edition and read_record.
  std::shared_ptr<const Plant> of_file(const Plant& running, const PlantText& text, PlantTime now,
                                       const AskedOffsets& offsets);
  std::shared_ptr<const Plant> of_record(const std::string& record, std::uint64_t seed);

  // The same, for the caller alone. No draft is left.
  std::shared_ptr<Plant> take(const std::string& record, std::uint64_t seed);

  void forget(const std::string& record);

 private:
  struct Draft {
    std::shared_ptr<Plant> plant;
    // The catalog of the edition that its file makes it from at any time. Unset if it moves a link offset.
    std::optional<std::uint64_t> follows = {};
  };

  Draft last() const;
  Draft replace(Draft draft);
  std::shared_ptr<const Plant> keep(Draft draft);

  mutable LendingMutex mutex_;
  Draft last_;
};

}  // namespace fabric::editions
