#include "lab/judge/needs.h"

#include <algorithm>

#include "lab/judge/grid.h"
#include "lab/judge/inspector.h"
#include "plant/readiness.h"
#include "plant/timing.h"

namespace fabric::lab {
namespace {

Nanos period_of(const Format& format) { return Grid(format.rate, 0ns).period(); }

Nanos between_packets(const Format& format) {
  if (format.essence == Essence::audio) return Nanos{1s} * format.samples_per_packet / 48'000 + 1ns;
  if (format.essence == Essence::video) return period_of(format) / packets_per_frame(format);
  return period_of(format) + 2ms;
}

bool straddles_frames(const Format& format, Rate rate) {
  return format.essence == Essence::audio && 48'000 * rate.den % (rate.num * format.samples_per_packet) != 0;
}

// Nothing if the plane does not bring the flow.
std::optional<Nanos> need_in(Plane plane, const Plant& plant, const Paths& paths,
                             const Destination& destination, std::span<const FlowId> route, FlowId flow) {
  if (!plant.has_flow(flow) || !destination.planes.has(plane)) return std::nullopt;
  const Flow& spec = plant.flows[flow];
  const std::vector<Port> path = paths.path(destination.node, flow, plane);
  if (path.empty() && spec.node != destination.node) return std::nullopt;
  const Nanos last_packet =
      straddles_frames(spec.format, destination.rate) ? between_packets(spec.format) : 0ns;
  return live_transit(plant, flow, path) + std::max(last_packet, wait_for_confirmation(plant, route, flow));
}

}  // namespace

// Two exchanges and a round trip to its furthest neighbour, and then the clock's next packet. Audio is
// vouched for to the frame's end. A clock without audio makes half the exchanges, but need only reach the
// middle.
Nanos wait_for_confirmation(const Plant& plant, std::span<const FlowId> route, FlowId flow) {
  if (on_one_clock(plant, route)) return 0ns;
  const Flow& spec = plant.flows[flow];
  bool has_audio = false;
  Nanos next_packet = Nanos::max();
  for (const FlowId other : route) {
    if (!plant.has_flow(other) || plant.flows[other].node != spec.node) continue;
    has_audio |= plant.flows[other].format.essence == Essence::audio;
    next_packet = std::min(next_packet, between_packets(plant.flows[other].format));
  }
  const Nanos exchanges = 2 * std::max<Nanos>(has_audio ? 2ms : 4ms, hop_time(plant));
  const Nanos known =
      exchanges + furthest_parent(plant, spec.node) - (has_audio ? 0ns : period_of(spec.format) / 2);
  return std::max(known + next_packet, 0ns);
}

PlaneSet late_planes(const Plant& plant, const Paths& paths, const Destination& destination,
                     std::span<const FlowId> route) {
  const PlaneSet claimed = readiness(plant, paths, destination, route).late;
  const auto is_late = [&](Plane plane) {
    return claimed.has(plane) && std::ranges::any_of(route, [&](FlowId flow) {
             return need_in(plane, plant, paths, destination, route, flow) > destination.link_offset;
           });
  };
  return {is_late(Plane::red), is_late(Plane::blue)};
}

bool no_plane_is_in_time(const Plant& plant, const Paths& paths, const Destination& destination,
                         std::span<const FlowId> route) {
  return readiness(plant, paths, destination, route).unmet && std::ranges::any_of(route, [&](FlowId flow) {
           const auto red = need_in(Plane::red, plant, paths, destination, route, flow);
           const auto blue = need_in(Plane::blue, plant, paths, destination, route, flow);
           return (red && blue ? std::min(red, blue) : std::max(red, blue)) > destination.link_offset;
         });
}

}  // namespace fabric::lab
