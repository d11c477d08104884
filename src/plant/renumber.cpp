#include "plant/renumber.h"

#include <fmt/format.h>

#include <algorithm>

#include "plant/region.h"

namespace fabric {
namespace {

constexpr const char* kRemoved = "(removed)";

template <class Row>
void spread(std::vector<Row>& table, const Numbering::Ids& ids, const Row& blank) {
  if (are_positions(ids)) return;
  std::vector<Row> rows(ids.rows, blank);
  for (std::size_t at = 0; at < table.size(); ++at) rows[ids.of[at]] = std::move(table[at]);
  table = std::move(rows);
}

void translate(std::uint32_t& id, const Numbering::Ids& ids) { id = ids.of[id]; }

void translate(std::vector<std::uint32_t>& list, const Numbering::Ids& ids) {
  for (std::uint32_t& id : list) {
    if (id != kNoFlow) id = with_channels(ids.of[whole_flow(id)], channels_of(id));
  }
}

void translate_references(Plant& plant, const Numbering& ids) {
  for (Process& process : plant.processes) {
    process.ports.clear();
    translate(process.flows, ids.flows);
    translate(process.destinations, ids.destinations);
    std::ranges::sort(process.flows);
    std::ranges::sort(process.destinations);
  }
  for (Link& link : plant.links) {
    translate(link.a, ids.processes);
    translate(link.b, ids.processes);
  }
  for (Source& source : plant.sources) {
    translate(source.node, ids.processes);
    translate(source.flows, ids.flows);
    translate(source.standby, ids.processes);
  }
  for (Flow& flow : plant.flows.edit_stored()) {
    translate(flow.node, ids.processes);
    translate(flow.via, ids.processes);
  }
  const bool stay = are_positions(ids.processes) && are_positions(ids.flows);
  for (Destination& destination : stay ? std::span<Destination>() : plant.destinations.edit_stored()) {
    translate(destination.node, ids.processes);
    if (destination.twin) translate(*destination.twin, ids.processes);
    translate(destination.first_route, ids.flows);
    if (destination.fallbacks.empty()) continue;
    std::vector<Route> fallbacks(destination.fallbacks.begin(), destination.fallbacks.end());
    for (Route& fallback : fallbacks) translate(fallback, ids.flows);
    destination.fallbacks = SharedList(std::move(fallbacks));
  }
  translate(plant.flow_sources, ids.sources);
  translate(plant.replicas, ids.processes);
  std::ranges::sort(plant.replicas);
  plant.process_ids.renumber(ids.processes.of);
  plant.source_ids.renumber(ids.sources.of);
  plant.destination_ids.renumber(ids.destinations.of);
}

Region renumbered(Region region, const Numbering& ids) {
  for (TiedRegion& tied : region.tied) {
    for (Crossing& flow : tied.imports) translate(flow.id, ids.flows);
    for (Crossing& flow : tied.exports) translate(flow.id, ids.flows);
  }
  const std::vector lent =
      std::exchange(region.lent, std::vector<std::int64_t>(2 * std::size_t{ids.links.rows}));
  for (std::size_t way = 0; way < lent.size(); ++way)
    region.lent[2 * std::size_t{ids.links.of[way / 2]} + way % 2] = lent[way];
  spread(region.source_numbers, ids.sources, ~std::uint32_t{0});
  return region;
}

// Every flow needs a source, and a source is only ever removed with its flows.
void gather_removed_flows(Plant& plant) {
  const auto source = std::ranges::find(plant.sources, true, &Source::removed);
  for (FlowId id = 0; id < plant.flows.size(); ++id) {
    if (!plant.flows[id].removed) continue;
    plant.flow_sources[id] = source - plant.sources.begin();
    source->flows.push_back(id);
  }
}

}  // namespace

bool are_positions(const Numbering::Ids& ids) {
  return ids.of.size() == ids.rows && std::ranges::is_sorted(ids.of);
}

Plant renumber(Plant file, const Numbering& ids, const RemovedLinks& removed) {
  Plant plant = std::move(file);
  translate_references(plant, ids);
  if (plant.region) plant.region = std::make_shared<const Region>(renumbered(*plant.region, ids));
  const Rate rate = plant.house_rate;
  spread(plant.processes, ids.processes, {.name = kRemoved, .removed = true});
  spread(plant.links, ids.links, {.media = false, .removed = true, .capacity = 1});
  spread(plant.sources, ids.sources, {.name = kRemoved, .removed = true});
  plant.flows.renumber(ids.flows.of, ids.flows.rows,
                       {.level = "flow", .format = {Essence::data, rate}, .removed = true});
  spread(plant.flow_sources, ids.flows, SourceId{0});
  plant.destinations.renumber(ids.destinations.of, ids.destinations.rows,
                              {.name = kRemoved, .rate = rate, .removed = true});
  gather_removed_flows(plant);
  plant.source_levels = SourceLevels(plant);

  for (const auto& [id, ends] : removed) std::tie(plant.links[id].a, plant.links[id].b) = ends;
  for (LinkId id = 0; id < plant.links.size(); ++id) {
    for (const ProcessId end : {plant.links[id].a, plant.links[id].b}) {
      if (plant.processes[end].ports.size() < kMaxPorts) continue;
      throw PlantError(
          fmt::format("\"{}\" would have had more than {} links, counting those that were removed",
                      plant.processes[end].name, kMaxPorts));
    }
    add_ports(plant, id);
  }
  return plant;
}

}  // namespace fabric
