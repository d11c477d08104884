// A tag for each edition that a plant has had. Two processes give ids the same meaning exactly when the
// latest tag of one is among those of the other.
#pragma once

#include <algorithm>

#include "plant/edition.h"
#include "plant/seeded.h"

namespace fabric {

// Processes tell each other apart by port, so they talk only if this is the same. Zero for the file's order.
inline std::uint64_t ports_tag(const Edition& edition) {
  std::uint64_t tag = 0;
  for (const std::uint32_t offset : edition.port_offsets) tag = mix(tag, offset);
  return tag;
}

class Pedigree {
 public:
  // `salt` is anything besides the files that both must have alike.
  explicit Pedigree(const Edition& edition, std::uint64_t salt = 0)
      : tags_{mix(salt, edition.digests.empty() ? 0 : edition.digests.front())} {
    take_edition(edition);
  }

  void take_edition(const Edition& edition) {
    while (tags_.size() <= edition.number())
      tags_.push_back(mix(tags_.back(), edition.digests[tags_.size()]));
  }

  std::uint32_t number() const { return tags_.size() - 1; }
  std::uint64_t of(std::uint32_t edition) const { return tags_[edition]; }
  std::uint64_t latest() const { return tags_.back(); }
  bool has(std::uint64_t tag) const { return std::ranges::count(tags_, tag) != 0; }

 private:
  std::vector<std::uint64_t> tags_;
};

}  // namespace fabric
