#include "registry/planning/overbooking.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "plant/bookable.h"
#include "plant/describe.h"
#include "plant/timing.h"
#include "registry/planning/timing.h"

namespace fabric::registry {
namespace {

constexpr std::size_t kMostRoutesNamed = 8;

struct Crossing {
  std::set<std::pair<FlowId, Plane>> streams;
  std::vector<DestinationId> destinations;
};

// The books also hold room for takes that have yet to cut, so they only say which ways to look at. What
// counts is what the nodes play.
std::map<FlowTrees::Way, Crossing> crossings_of_full_ways(const Context& context, const FlowTrees& trees) {
  const Plant& plant = context.plant;
  std::map<FlowTrees::Way, Crossing> crossings;
  for (const DestinationId id : present(plant.destinations)) {
    const Destination& destination = plant.destinations[id];
    Flows flows = whole_flows(context.evidence.observation(id)->active);
    for (const Route& fallback : destination.fallbacks)
      flows.insert(flows.end(), fallback.begin(), fallback.end());
    for (const FlowId flow : flows) {
      for (const Plane plane : kPlanes) {
        if (!is_flow(flow) || !destination.planes.has(plane)) continue;
        for (const Port& port : context.transit.paths().path(destination.node, flow, plane)) {
          const Link& link = plant.links[port.link];
          const FlowTrees::Way way = 2 * port.link + (port.peer == link.a ? 0 : 1);
          if (trees.load(way) <= bookable_capacity(link)) continue;
          Crossing& crossing = crossings[way];
          crossing.streams.emplace(flow, plane);
          if (crossing.destinations.empty() || crossing.destinations.back() != id)
            crossing.destinations.push_back(id);
        }
      }
    }
  }
  return crossings;
}

std::string name_routes(const Plant& plant, std::span<const DestinationId> destinations) {
  std::vector<std::string_view> names;
  for (const DestinationId id : destinations.first(std::min(destinations.size(), kMostRoutesNamed)))
    names.push_back(plant.destinations[id].name);
  const std::size_t more = destinations.size() - names.size();
  return fmt::format("\"{}\"{}", fmt::join(names, "\", \""),
                     more > 0 ? fmt::format(" and {} more", more) : "");
}

}  // namespace

void OverbookingWatch::poll(Context& context) {
  if (context.steady() < next_survey_) return;
  next_survey_ = context.steady() + timing::kOverbookingSurvey;
  const Plant& plant = context.plant;
  const FlowTrees& trees = context.reservations.admission().trees();
  const std::set<FlowTrees::Way> found_before = std::exchange(found_, {});
  const std::set<FlowTrees::Way> raised_before = std::exchange(raised_, {});
  auto links = std::make_shared<OverbookedLinks>();
  if (trees.least_room() < 0) {
    for (auto& [way, crossing] : crossings_of_full_ways(context, trees)) {
      std::int64_t load = 0;
      for (const auto& [flow, plane] : crossing.streams) load += trunk_bit_rate(plant.flows[flow].format);
      const std::int64_t capacity = bookable_capacity(plant.links[way / 2]);
      if (load <= capacity) continue;
      found_.insert(way);
      if (!found_before.contains(way)) continue;
      raised_.insert(way);
      std::string alarm = fmt::format(
          R"(the link from "{}" to "{}" is overbooked: it has {:.2f} Mbit/s, and the routes of {} need {:.2f})",
          plant.processes[trees.sender(way)].name, plant.processes[trees.sender(way ^ 1U)].name,
          static_cast<double>(capacity) / 1e6, name_routes(plant, crossing.destinations),
          static_cast<double>(load) / 1e6);
      if (!raised_before.contains(way)) spdlog::warn("{}", alarm);
      links->push_back({way / 2, std::move(alarm), std::move(crossing.destinations)});
    }
  }
  for (const FlowTrees::Way way : raised_before) {
    if (!raised_.contains(way))
      spdlog::info("the link {} is no longer overbooked", describe_link(plant, way / 2));
  }
  links_ = std::move(links);
}

}  // namespace fabric::registry
