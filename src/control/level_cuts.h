// When each level of a destination last changed, and by which salvo. IS-05 shows that as its activation.
#pragma once

#include <cstdint>
#include <vector>

#include "base/time/instant.h"

namespace fabric {

struct LevelCut {
  PlantTime due;            // none if the level has never changed
  std::uint64_t salvo = 0;  // its key, unless that is not known

  bool operator==(const LevelCut&) const = default;
};

// It holds no memory while all the levels have the same, as after most takes.
class LevelCuts {
 public:
  LevelCuts() = default;
  explicit LevelCuts(LevelCut of_all) : rest_(of_all) {}

  const LevelCut& operator[](std::size_t level) const {
    return level < first_.size() ? first_[level] : rest_;
  }

  // As many as need be stated: the last stands for all the levels after it too.
  std::size_t size() const { return first_.size() + 1; }

  // Gives each of `levels` what `cut_of(level)` returns, which may be what it has.
  template <class CutOf>
  void assign(std::size_t levels, CutOf cut_of) {
    if (levels == 0) return;
    const LevelCut rest = cut_of(levels - 1);
    while (levels > 0 && cut_of(levels - 1) == rest) --levels;
    std::vector<LevelCut> first;
    first.reserve(levels);
    for (std::size_t level = 0; level < levels; ++level) first.push_back(cut_of(level));
    first_ = std::move(first);
    rest_ = rest;
  }

 private:
  std::vector<LevelCut> first_;
  LevelCut rest_;
};

}  // namespace fabric
