// Stories that a plain mix of salvos and faults would seldom or never tell.
#pragma once

#include <span>

#include "lab/search/pen.h"
#include "lab/search/scenario.h"

namespace fabric::lab {

struct Theme {
  std::string_view name;
  void (*write)(Pen&) = nullptr;           // after the usual salvos; half the time the usual faults follow
  int farthest_ms = 0;                     // from the venue to the room, one way
  bool alone = false;                      // it is the whole scenario, and need not be linearizable
  std::string_view capacity = "10Gbit/s";  // of the links between the sites
  Scenario (*author)(std::uint64_t seed) = nullptr;  // for a theme with a plant of its own
  bool crowded = false;    // a fault may leave too many salvos under way at once to try all their orders
  bool half_rate = false;  // its sources and destinations have one frame for two of the house's
  bool keeps_editions = false;
  bool heals = true;        // to two sound planes, with no help from an operator
  bool has_room = true;     // its story does not depend on how much the links carry
  bool bears_takes = true;  // nor on what plays
};

inline constexpr std::uint64_t kFirstHealedSeed = 900'000'000'000;
// From here on every theme is drawn, and so are the features of features.h.
inline constexpr std::uint64_t kFirstMappedSeed = 2'000'000'000'000;
inline constexpr std::uint64_t kFirstFallbackSeed = 2'100'000'000'000;  // and from here on, fallbacks too
inline constexpr std::uint64_t kFirstPickedSeed = 3'000'000'000'000;    // and from here on, open salvos

std::span<const Theme> themes();
const Theme& theme_of(std::uint64_t seed);

}  // namespace fabric::lab
