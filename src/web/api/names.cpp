#include "web/api/names.h"

#include <fmt/core.h>

#include "base/io/bytes.h"
#include "plant/names.h"
#include "plant/text.h"
#include "web/api/json_text.h"

namespace fabric::api {
namespace {

template <class Endpoint>
std::string fixed_fields(const Endpoint& endpoint, const Plant& plant) {
  const Process& node = plant.processes[endpoint.node];
  std::string fields = fmt::format(R"("name":{},"node":{},"site":{})", quote(endpoint.name), quote(node.name),
                                   quote(node.site));
  if (!endpoint.label.empty() && endpoint.label != endpoint.name)
    fields += ",\"label\":" + quote(endpoint.label);
  return fields;
}

}  // namespace

std::string name_with_level(const Plant& plant, FlowId flow) {
  std::string name = plant.source_of(flow).name + ':';
  while (plant.source_ids.contains(name + plant.flows[flow].level)) name += ':';
  return name + plant.flows[flow].level;
}

std::string_view without_colons(const Plant& plant, std::string_view start) {
  while (start.ends_with(':') && !plant.source_ids.contains(std::string(start))) start.remove_suffix(1);
  return start;
}

NameIndex::NameIndex(std::string_view kind, const Ids& ids) : kind_(kind) {
  for (const auto& [name, id] : ids) {
    names_.emplace_back(name, letters_of(name));
    exact_.emplace(name, id);
    const auto [entry, first] = folded_.emplace(fold_name(name), id);
    if (!first) entry->second.reset();
  }
  std::ranges::sort(names_);
}

std::optional<std::uint32_t> NameIndex::find(std::string_view name) const {
  if (const auto found = exact_.find(name); found != exact_.end()) return found->second;
  const auto found = folded_.find(fold_name(name));
  return found == folded_.end() ? std::nullopt : found->second;
}

void NameIndex::prefetch_for(std::size_t look_ups) const {
  constexpr std::size_t kEntriesForAMiss = 40;
  if (look_ups * kEntriesForAMiss < exact_.size()) return;
  for (const auto& entry : exact_) prefetch(&entry, 1);
}

std::string NameIndex::unknown(std::string_view name, bool suggest) const {
  return suggest ? unknown_name(kind_, name, shortlist(name)) : unknown_name_message(kind_, name, "");
}

NameIndex::Letters NameIndex::letters_of(std::string_view name) {
  Letters letters{};
  for (const unsigned char c : name) ++letters[std::toupper(c) % letters.size()];
  return letters;
}

// The names made of most nearly the same letters. Edit distances to all of a large plant's would hold up the
// requests behind this one for milliseconds.
std::vector<std::string_view> NameIndex::shortlist(std::string_view name) const {
  constexpr std::size_t kLength = 256;
  const Letters wanted = letters_of(name);
  std::vector<std::pair<int, std::uint32_t>> ranked;
  ranked.reserve(names_.size());
  for (const auto& entry : names_) {
    int difference = 0;
    for (std::size_t i = 0; i < wanted.size(); ++i) difference += std::abs(wanted[i] - entry.second[i]);
    ranked.emplace_back(difference, ranked.size());
  }
  const auto end = ranked.begin() + std::min(kLength, ranked.size());
  std::nth_element(ranked.begin(), end, ranked.end());
  std::vector<std::string_view> names;
  for (auto best = ranked.begin(); best != end; ++best) names.push_back(names_[best->second].first);
  return names;
}

Names::Names(const Plant& plant, const NameIndex::Ids& destinations, std::string_view kind)
    : plant_(plant), sources_("source", plant.source_ids), destinations_(kind, destinations) {
  for (const Source& source : plant.sources) {
    source_fields_.push_back(fixed_fields(source, plant));
    quoted_sources_.push_back(quote(source.name));
    const std::vector<std::string>& levels = plant.source_levels.names(source_levels_.size());
    JsonText whole;
    whole.open('{');
    for (const std::string& level : levels) whole.key(level).raw(quoted_sources_.back());
    whole_routes_.emplace_back(whole.close('}').take()).shrink_to_fit();
    source_levels_.push_back(list_of(levels));
  }
  for (FlowId id = 0; id < plant.flows.size(); ++id)
    quoted_flows_.push_back(quote(name_with_level(plant, id)));
  for (const Destination& destination : plant.destinations) {
    quoted_destinations_.push_back(quote(destination.name));
    destination_fields_.push_back(fixed_fields(destination, plant));
    std::vector<std::string> levels;
    for (const Level& level : destination.levels) levels.push_back(level.name);
    destination_levels_.push_back(list_of(levels));
  }
}

std::uint32_t Names::list_of(const std::vector<std::string>& levels) {
  const std::size_t at = std::ranges::find(level_lists_, levels) - level_lists_.begin();
  if (at == level_lists_.size()) level_lists_.push_back(levels);
  return at;
}

FlowId Names::flow_for(SourceId source, std::string_view level) const {
  const FlowId same = flow_on_level(plant_, source, level);
  if (same != kNoFlow || !level.starts_with("audio")) return same;
  const auto& flows = plant_.sources[source].flows;
  const auto is_audio = [&](FlowId flow) { return plant_.flows[flow].format.essence == Essence::audio; };
  return std::ranges::count_if(flows, is_audio) == 1 ? *std::ranges::find_if(flows, is_audio) : kNoFlow;
}

std::string_view Names::quoted_flow(FlowId flow, std::string_view level) const {
  const SourceId source = plant_.flow_sources[flow];
  return flow_for(source, level) == flow ? quoted_sources_[source] : quoted_flows_[flow];
}

void Names::prefetch_routes() const {
  prefetch(plant_.flow_sources.data(), plant_.flow_sources.size() * sizeof(SourceId));
  prefetch(source_levels_.data(), source_levels_.size() * sizeof(std::uint32_t));
  for (SourceId id = 0; id < whole_routes_.size(); ++id) {
    prefetch(whole_routes_[id].data(), whole_routes_[id].size());
    prefetch(plant_.source_levels.flows(id).data(), 1);
  }
}

std::string_view Names::whole_route(DestinationId destination, std::span<const FlowId> flows) const {
  if (flows.empty() || flows.front() == kNoFlow) return {};
  const SourceId source = plant_.flow_sources[flows.front()];
  const bool whole = source_levels_[source] == destination_levels_[destination] &&
                     std::ranges::equal(flows, plant_.source_levels.flows(source));
  return whole ? std::string_view(whole_routes_[source]) : std::string_view();
}

}  // namespace fabric::api
