#include "plant/source_levels.h"

#include "plant/plant.h"

namespace fabric {

SourceLevels::SourceLevels(const Plant& plant) {
  sources_.reserve(plant.sources.size());
  flows_.reserve(plant.flows.size());
  std::vector<std::string> names;
  for (const Source& source : plant.sources) {
    names.clear();
    const std::uint32_t first_flow = flows_.size();
    for (const FlowId flow : source.flows) {
      if (plant.flows[flow].removed) continue;
      names.push_back(plant.flows[flow].level);
      flows_.push_back(flow);
    }
    const std::uint32_t list = std::ranges::find(lists_, names) - lists_.begin();
    if (list == lists_.size()) lists_.push_back(names);
    sources_.push_back({list, first_flow});
  }
}

FlowId flow_on_level(const Plant& plant, SourceId source, std::string_view level) {
  const std::vector<std::string>& names = plant.source_levels.names(source);
  const std::size_t at = std::ranges::find(names, level) - names.begin();
  return at == names.size() ? kNoFlow : plant.source_levels.flows(source)[at];
}

FlowId flow_for_level(const Plant& plant, SourceId source, std::string_view level) {
  const FlowId same = flow_on_level(plant, source, level);
  if (same != kNoFlow || !level.starts_with("audio")) return same;
  const auto& flows = plant.sources[source].flows;
  const auto is_audio = [&](FlowId flow) { return plant.flows[flow].format.essence == Essence::audio; };
  return std::ranges::count_if(flows, is_audio) == 1 ? *std::ranges::find_if(flows, is_audio) : kNoFlow;
}

}  // namespace fabric
