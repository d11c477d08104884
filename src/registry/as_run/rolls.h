// A roll records which outputs the plant had as its file changed. It says what no node can: that a dead
// node's output is gone, even if nobody saw it go. It follows from the log alone, and no question lists it.
#pragma once

#include "registry/as_run/archive.h"
#include "registry/state/state.h"

namespace fabric::as_run {

inline constexpr std::uint32_t kFirstFormatWithRolls =
    6;  // what earlier ones stored must give the same lines

// Its `salvo` names the plant. If it `lists` them, each line has an output's name as `level`,
// and a `to` if it has or awaits a source. An apply's does not, since it must cost only what it changes.
Item roll_of(const registry::State& state, PlantTime time, bool lists);

class Rolls {
 public:
  Rolls(Storage& storage, const Batches& waiting) : storage_(storage), waiting_(waiting) {}

  // Of these outages, drops those that a later roll shows to have ended by `at`.
  void drop_ended(Items& outages, std::int64_t at) const;

  // Whether this is a removal that replicas have made again, on disks from before it.
  bool is_repeated(const Item& item) const;

 private:
  std::optional<Item> latest(std::int64_t by, bool listing) const;

  Storage& storage_;
  const Batches& waiting_;
  mutable std::map<std::int64_t, bool> repeats_;  // by time
};

}  // namespace fabric::as_run
