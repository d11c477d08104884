#include "plant/prune.h"

#include <map>
#include <utility>

#include "plant/record.h"

namespace fabric {
namespace {

// `outline` gives what is to stand for a row, or nothing to keep the row whole.
template <class Row, class Outline>
void share_rows(Rows<Row>& table, Outline outline) {
  constexpr std::ptrdiff_t kMostCompared = 32;  // like rows come together, and this keeps the time linear
  std::vector<Row> rows;
  std::vector<std::uint32_t> places;
  places.reserve(table.size());
  std::map<ProcessId, std::vector<std::uint32_t>> shared_by_node;
  for (const Row& whole : table) {
    std::optional<Row> row = outline(whole);
    std::uint32_t place = rows.size();
    if (row) {
      std::vector<std::uint32_t>& shared = shared_by_node[row->node];
      const auto like = std::find_if(shared.end() - std::min(kMostCompared, std::ssize(shared)), shared.end(),
                                     [&](std::uint32_t at) { return *row == rows[at]; });
      place = like != shared.end() ? *like : shared.emplace_back(place);
    }
    if (place == rows.size()) rows.push_back(row ? std::move(*row) : whole);
    places.push_back(place);
  }
  rows.shrink_to_fit();
  table = Rows(std::move(rows), std::move(places));
}

void prune_destinations(Plant& plant, ProcessId self) {
  const auto outline = [self](const Destination& whole) -> std::optional<Destination> {
    if (whole.removed) return whole;
    if (whole.node == self) return std::nullopt;
    return Destination{.node = whole.node,
                       .rate = whole.rate,
                       .link_offset = whole.link_offset,
                       .pruned_of_several = whole.has_several_levels()};
  };
  share_rows(plant.destinations, outline);
  plant.destination_ids = decltype(plant.destination_ids)();  // with its buckets
  for (const DestinationId id : plant.processes[self].destinations)
    plant.destination_ids.emplace(plant.destinations[id].name, id);
}

}  // namespace

std::vector<EdgeAddress> outputs_of(const Plant& plant) {
  if (plant.pruned_outputs) return *plant.pruned_outputs;
  std::vector<EdgeAddress> outputs;
  for (const DestinationId id : present(plant.destinations)) {
    for (const Level& level : plant.destinations[id].levels) {
      if (level.output) outputs.push_back(*level.output);
      if (level.second_output) outputs.push_back(*level.second_output);
    }
  }
  return outputs;
}

void prune(Plant& plant, ProcessId self, std::uint64_t first_catalog) {
  plant.edition.first_catalog = first_catalog;
  plant.edition.first_fingerprint = fingerprint(plant);
  plant.pruned_outputs = outputs_of(plant);
  prune_destinations(plant, self);
  share_flows(plant);
}

void share_flows(Plant& plant) {
  share_rows(plant.flows, [](const Flow& whole) { return std::optional(whole); });
}

}  // namespace fabric
