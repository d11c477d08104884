// How the as-run log names what a level played.
#pragma once

#include <algorithm>
#include <span>
#include <string>

#include "control/timeline.h"
#include "plant/channel_map.h"

namespace fabric {

inline constexpr const char* kUnknownSource = "(unknown)";

// As a route would name it: "SOURCE", or "SOURCE:LEVEL" if the name alone would mean another of its flows.
inline std::string source_name(std::string_view source, std::span<const std::string> its_levels,
                               std::size_t flow, std::string_view on_level) {
  const auto is_audio = [](std::string_view level) { return level.starts_with("audio"); };
  const bool is_plain = its_levels[flow] == on_level ||
                        (is_audio(on_level) && std::ranges::count_if(its_levels, is_audio) == 1);
  return is_plain ? std::string(source) : std::string(source) + ':' + its_levels[flow];
}

// By level, and empty where it is unrouted.
inline std::vector<std::string> source_names(const Plant& plant, DestinationId destination,
                                             const Flows& route) {
  std::vector<std::string> names(route.size());
  for (std::size_t level = 0; level < route.size(); ++level) {
    if (!is_flow(route[level])) continue;
    const SourceId source = plant.flow_sources[route[level]];
    const auto flows = plant.source_levels.flows(source);
    const auto flow = std::ranges::find(flows, whole_flow(route[level]));
    names[level] = flow == flows.end() ? kUnknownSource  // a change to the plant has removed it
                                       : source_name(plant.sources[source].name,
                                                     plant.source_levels.names(source), flow - flows.begin(),
                                                     plant.destinations[destination].levels[level].name) +
                                             channels_suffix(route[level]);
  }
  return names;
}

}  // namespace fabric
