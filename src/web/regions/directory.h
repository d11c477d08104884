// Which region a destination is in, with no table of the whole plant's names.
#pragma once

#include <mutex>
#include <unordered_set>

#include "plant/region.h"

namespace fabric::regions {

using RegionNumber = std::size_t;  // a place in Region::all

// Any thread may use it.
class Directory {
 public:
  explicit Directory(const Plant& plant);

  // Names match in any letter case, as in a request, but an exact one wins. Nothing if no region has it.
  std::optional<RegionNumber> region_of(const std::string& destination);

 private:
  // It is expanded only once a name has been asked for that begins as it does.
  struct Pattern {
    RegionNumber region = 0;
    const std::string* text = nullptr;
    std::string folded_start;
    std::unordered_set<std::string> names = {};
    std::unordered_set<std::string> folded = {};
  };

  void expand(Pattern& pattern);

  const Plant& plant_;
  std::mutex mutex_;
  std::vector<Pattern> patterns_;
  std::size_t held_ = 0;  // names
};

}  // namespace fabric::regions
