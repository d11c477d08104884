// What a destination plays by itself when its route fails. See docs/fallback.md.
#pragma once

#include <span>
#include <string>

#include "plant/plant.h"

namespace fabric {

inline constexpr std::size_t kMaxFallbacks = 4;
inline constexpr std::string_view kBlackFallback = "black";

// The name of its source, or kBlackFallback.
inline std::string_view fallback_name(const Plant& plant, std::span<const FlowId> fallback) {
  for (const FlowId flow : fallback) {
    if (flow != kNoFlow) return plant.source_of(flow).name;
  }
  return kBlackFallback;
}

// Whether an edition gives that destination fallbacks, or others than it had.
inline bool changes_fallbacks(const Plant& running, const Plant& next, DestinationId id) {
  const SharedList<Route>& given = next.destinations[id].fallbacks;
  return id < running.destinations.size() ? given != running.destinations[id].fallbacks : !given.empty();
}

}  // namespace fabric
