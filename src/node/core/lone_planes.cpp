#include "node/core/lone_planes.h"

#include <algorithm>
#include <utility>

#include "clock/assumptions.h"
#include "clock/expected_leans.h"
#include "clock/least_bound.h"
#include "clock/stamp.h"
#include "plant/eased.h"
#include "plant/figure_step.h"
#include "plant/in_step.h"

namespace fabric {
namespace {

// As admission would judge each by itself. What is measured is rounded up, and that alone makes none late.
PlaneSet planes_too_late(const Plant& plant, const Paths& paths, const Destination& destination,
                         std::span<const FlowId> route) {
  std::vector<Transits> flows;
  for (const FlowId flow : route) {
    if (plant.has_flow(flow))
      flows.push_back(eased(paths, destination, transits(plant, paths, destination, flow), kFigureStep));
  }
  return readiness(plant, destination, flows).late;
}

}  // namespace

bool LonePlanes::leave_one(const Plant& plant, const Paths& paths, ProcessId self, DestinationId destination,
                           std::span<const FlowId> route) {
  const bool edited = std::exchange(edition_, plant.edition.number()) != plant.edition.number();
  if (edited || !ranking_) {
    ranking_.emplace(plant);
    loosest_host_ = clock::Assumptions(plant).loosest_host;
  }
  const auto gives_time = [&](ProcessId id) { return plant.processes[id].clock.host.has_value(); };
  const std::uint64_t version =
      std::ranges::any_of(plant.replicas, gives_time) ? paths.control_version() : paths.version();
  if (std::exchange(version_, version) != version || edited) {
    known_.clear();
    bounds_.clear();
  }
  Known& known = known_[destination];
  if (!std::ranges::equal(known.route, route)) {
    const Destination spec = plant.destinations[destination].alone_on(self);
    const PlaneSet late = planes_too_late(plant, paths, spec, route);
    const AlignedFlows aligned = aligned_flows(spec, route);
    const auto fails = [&](Plane plane) {
      return would_mute(plant, paths, {aligned.data(), aligned.size()}, spec.tolerance, plane) ||
             would_lean_too_far(plant, paths, spec, route, plane);
    };
    known = {{route.begin(), route.end()}, late.red != late.blue || std::ranges::any_of(kPlanes, fails)};
  }
  return known.one_left;
}

bool LonePlanes::would_mute(const Plant& plant, const Paths& paths, std::span<const FlowId> route,
                            Nanos tolerance, Plane plane) {
  return has_clocks_too_wide(plant, route, tolerance, [&](ProcessId node) {
    return least_bound(plant, paths, node, plane, Asymmetry::declared);
  });
}

// The clocks lean only by the better plane's links now, but would come to lean by this one's.
bool LonePlanes::would_lean_too_far(const Plant& plant, const Paths& paths, const Destination& destination,
                                    std::span<const FlowId> route, Plane plane) {
  const auto lean = [&](ProcessId node) {
    return clock::lean_for(least_bound(plant, paths, node, plane, Asymmetry::possible) - loosest_host_);
  };
  const auto more_lean = [&](FlowId flow) {
    if (!plant.has_flow(flow)) return 0ns;
    return std::max(
        lean(plant.flows[flow].node) + lean(destination.node) - lean_between(paths, flow, destination.node),
        0ns);
  };
  if (std::ranges::all_of(route, [&](FlowId flow) { return more_lean(flow) == 0ns; })) return false;
  std::vector<Transits> alone;
  for (const FlowId flow : route) {
    if (!plant.has_flow(flow)) continue;
    auto& in_plane = alone.emplace_back(transits(plant, paths, destination, flow)).in_plane;
    in_plane[1 - static_cast<int>(plane)].reset();
    if (auto& transit = in_plane[static_cast<int>(plane)]) *transit += more_lean(flow);
  }
  return readiness(plant, destination, alone).unmet.has_value();
}

Nanos LonePlanes::least_bound(const Plant& plant, const Paths& paths, ProcessId node, Plane plane,
                              Asymmetry counted) {
  const auto [known, added] = bounds_.try_emplace({node, plane, counted});
  if (!added) return known->second;
  const auto asymmetry = [&](const Link& link) -> std::optional<Nanos> {
    if (!link.planes.has(plane)) return std::nullopt;
    return counted == Asymmetry::declared ? link.max_asymmetry : clock::possible_asymmetry(link);
  };
  return known->second = clock::least_bound(plant, paths, *ranking_, node, asymmetry);
}

}  // namespace fabric
