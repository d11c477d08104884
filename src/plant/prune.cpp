#include "plant/prune.h"

#include <algorithm>

#include "plant/record.h"

namespace fabric {
namespace {

Destination outline_of(const Destination& whole) {
  if (whole.removed) return whole;
  return {.node = whole.node,
          .rate = whole.rate,
          .link_offset = whole.link_offset,
          .pruned_of_several = whole.has_several_levels(),
          .offset_changes = whole.offset_changes,
          .priority = whole.priority};
}

bool is_outline_of(const Destination& outline, const Destination& whole) {
  return outline.removed == whole.removed && outline.rate == whole.rate &&
         outline.link_offset == whole.link_offset &&
         outline.pruned_of_several == whole.has_several_levels() &&
         outline.offset_changes == whole.offset_changes && outline.priority == whole.priority;
}

Rows<Destination> pruned_destinations(const Plant& plant, ProcessId self) {
  constexpr std::ptrdiff_t kMostCompared = 32;  // like rows come together, and this keeps the time linear
  std::vector<Destination> rows;
  std::vector<std::uint32_t> places;
  places.reserve(plant.destinations.size());
  std::vector<std::vector<std::uint32_t>> outlines_by_node(plant.processes.size());
  for (const Destination& whole : plant.destinations) {
    const bool is_own = whole.plays_on(self) && !whole.removed;
    std::uint32_t place = rows.size();
    if (!is_own) {
      std::vector<std::uint32_t>& known = outlines_by_node[whole.node];
      const auto like = std::find_if(known.end() - std::min(kMostCompared, std::ssize(known)), known.end(),
                                     [&](std::uint32_t at) { return is_outline_of(rows[at], whole); });
      place = like != known.end() ? *like : known.emplace_back(place);
    }
    if (place == rows.size()) rows.push_back(is_own ? whole : outline_of(whole));
    places.push_back(place);
  }
  rows.shrink_to_fit();
  return Rows(std::move(rows), std::move(places));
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
  plant.destinations = pruned_destinations(plant, self);
  plant.destination_ids = {};
  for (const DestinationId id : plant.processes[self].destinations)
    plant.destination_ids.emplace(plant.destinations[id].name, id);
}

}  // namespace fabric
