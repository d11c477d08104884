// The log's copy of the lamps, which outlasts a restart of every replica. Its entries count as no revision,
// so no node hears of them and no request is outdated by one. See journal/bugs/lamps-are-forgotten.md.
#pragma once

#include <map>
#include <span>

#include "base/time/instant.h"
#include "registry/state/stored.pb.h"

namespace fabric::registry {

// What a mixer said of one source. Of two, the greater holds.
struct LampSaying {
  PlantTime said;
  std::uint8_t bits = 0;

  auto operator<=>(const LampSaying&) const = default;
};

class StoredLamps {
 public:
  static constexpr int kMostAtOnce =
      256;  // in an entry or a piece, so that a take never waits long behind one

  // By name, since a restart with an edited plant file changes ids.
  const std::map<std::string, LampSaying>& all() const { return sayings_; }
  LampSaying of(const std::string& source) const;

  static void add(const std::string& source, LampSaying saying, pb::LampsEntry& entry);
  void apply(const pb::LampsEntry& entry);

  // In a snapshot, these come just before the last piece.
  std::vector<std::string> pieces() const;
  void restore(std::span<const std::string> pieces);

 private:
  std::map<std::string, LampSaying> sayings_;
};

}  // namespace fabric::registry
