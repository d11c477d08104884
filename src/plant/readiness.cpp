#include "plant/readiness.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <numeric>

#include "plant/describe.h"
#include "plant/timing.h"

namespace fabric {
namespace {

constexpr Nanos kDataLeavesWithin = 2ms;  // of its frame's start

// The latest that the first audio packet to be complete at or after `time` is complete. Both count from a
// frame's end, which falls on the packets' grid only in some frames, and at some rates.
Nanos next_audio_packet(const Format& format, Rate rate, Nanos time) {
  // In parts of a sample, in which frames and packets are both whole.
  const std::int64_t per_second = kSampleRate * rate.num;
  const std::int64_t packet = format.samples_per_packet * rate.num;
  if (time == 0ns && kSampleRate * rate.den % packet == 0) return 0ns;  // as in nearly every check
  const std::int64_t step = std::gcd(packet, kSampleRate * rate.den);
  const std::int64_t from = scale_ceil(time.count(), per_second, kNanosPerSecond);
  return Nanos{scale_ceil(scale_ceil(from, 1, step) * step + packet - step, kNanosPerSecond, per_second)};
}

struct Carried {
  const Flow* spec = nullptr;
  FlowId flow = 0;
  Plane plane = Plane::red;
  Nanos transit{0};
  Nanos lean{0};

  Need need(Nanos sent, Need::Wait wait) const { return {sent + transit, flow, plane, transit, wait, lean}; }
};

// Every packet carries the latest confirmation of its clock, so the first to bring it will do. Audio must be
// vouched for to the frame's end. The rest need only its middle.
Need confirmation(const Plant& plant, Rate rate, std::span<const Carried> route, ProcessId clock) {
  const auto is_its_audio = [&](const Carried& each) {
    return each.spec->node == clock && each.spec->format.essence == Essence::audio;
  };
  const bool to_end = std::ranges::any_of(route, is_its_audio);
  Need first{.link_offset = Nanos::max()};
  for (const Carried& each : route) {
    if (each.spec->node != clock) continue;
    const Need need = each.need(confirmation_sent(plant, *each.spec, rate, to_end), Need::Wait::confirmation);
    if (need.link_offset < first.link_offset) first = need;
  }
  return first;
}

// With each flow on the plane that `choose` gives it.
Need longest_need(const Plant& plant, Rate rate, std::span<const Transits> route, const auto& choose) {
  boost::container::static_vector<Carried, kMaxLevels> arrivals;
  bool two_clocks = false;
  for (const Transits& each : route) {
    const Flow& spec = plant.flows[each.flow];
    two_clocks = two_clocks || spec.node != plant.flows[route.front().flow].node;
    const std::optional<Plane> plane = choose(each);
    if (const auto transit = plane ? each.in_plane[static_cast<int>(*plane)] : std::nullopt)
      arrivals.push_back({&spec, each.flow, *plane, *transit, each.lean});
  }
  Need longest;
  const auto keep = [&](const Need& need) {
    longest = need.link_offset > longest.link_offset ? need : longest;
  };
  for (const Carried& each : arrivals) {
    keep(each.need(sent_after_end(each.spec->format, rate), Need::Wait::packets));
    if (two_clocks) keep(confirmation(plant, rate, {arrivals.data(), arrivals.size()}, each.spec->node));
  }
  return longest;
}

}  // namespace

std::optional<Plane> Transits::fastest() const {
  const auto& [red, blue] = in_plane;
  if (!red && !blue) return std::nullopt;
  return red && (!blue || *red <= *blue) ? Plane::red : Plane::blue;
}

Nanos next_packet(const Format& format, Rate rate, Nanos time) {
  if (format.essence == Essence::audio) return next_audio_packet(format, rate, time);
  const Nanos frame = frame_period(rate);
  if (format.essence == Essence::video) return time + frame / packets_per_frame(format);
  return frame * scale_ceil(time.count(), 1, frame.count()) + kDataLeavesWithin;
}

Nanos confirmation_sent(const Plant& plant, const Flow& flow, Rate rate, bool to_end) {
  const Nanos known = to_end
                          ? confirmation_time(plant, flow.node, FramePoint::end)
                          : confirmation_time(plant, flow.node, FramePoint::middle) - frame_period(rate) / 2;
  return next_packet(flow.format, rate, known - flow.lag);
}

Nanos sent_after_end(const Format& format, Rate rate) {
  if (format.essence == Essence::video) return 0ns;
  if (format.essence == Essence::data) return kDataLeavesWithin - frame_period(rate);
  return next_audio_packet(format, rate, 0ns);
}

Readiness readiness(const Plant& plant, const Destination& destination, std::span<const Transits> route) {
  const auto need = [&](const auto& choose) { return longest_need(plant, destination.rate, route, choose); };
  const auto is_late = [&](Plane plane) {
    return need([plane](const Transits&) { return plane; }).link_offset > destination.link_offset;
  };
  Readiness found{.late = {is_late(Plane::red), is_late(Plane::blue)}};
  if (!found.late.red && !found.late.blue) return found;
  const Need least = need([](const Transits& each) { return each.fastest(); });
  if (least.link_offset > destination.link_offset) found.unmet = least;
  return found;
}

Nanos lean_between(const Paths& paths, FlowId flow, ProcessId node) {
  return paths.lean(paths.origin(flow)).captures_late + paths.lean(node).outputs_early;
}

Transits transits(const Plant& plant, const Paths& paths, const Destination& destination, FlowId flow) {
  Transits found{.flow = flow, .lean = lean_between(paths, flow, destination.node)};
  for (const Plane plane : kPlanes) {
    if (!destination.planes.has(plane)) continue;
    const std::vector<Port> path = paths.path(destination.node, flow, plane);
    std::optional<Nanos>& transit = found.in_plane[static_cast<int>(plane)];
    if (!path.empty()) transit = live_transit(plant, flow, path);
    if (plant.flows[flow].node == destination.node) transit = live_transit(plant, flow, {}) + found.lean;
  }
  return found;
}

Readiness readiness(const Plant& plant, const Paths& paths, const Destination& destination,
                    std::span<const FlowId> route) {
  std::vector<Transits> flows;
  for (const FlowId flow : route) {
    if (plant.has_flow(flow)) flows.push_back(transits(plant, paths, destination, flow));
  }
  return readiness(plant, destination, flows);
}

PlantTime long_enough_at(const Plant& plant, const Paths& paths, const Destination& destination,
                         std::span<const FlowId> route, PlantTime now) {
  const Nanos shortest = destination.times().shortest_from(now);
  if (shortest == destination.link_offset) return {};
  Destination meanwhile = destination;
  meanwhile.link_offset = shortest;
  return readiness(plant, paths, meanwhile, route).unmet ? destination.times().settled_at() : PlantTime{};
}

std::string describe_late(const Plant& plant, const Need& need, const Destination& destination) {
  const Nanos wait = need.link_offset - need.transit;
  const char* purpose =
      need.wait == Need::Wait::confirmation ? "confirm two clocks" : "fill a frame's last packet";
  const std::string lean =
      need.lean > 0ns
          ? fmt::format(
                ", and {} more since clocks are unsure by that much across links of unknown asymmetry, "
                "so it needs {}",
                describe_ms(need.lean), describe_ms(need.link_offset))
          : "";
  return fmt::format("{} takes up to {} on the {} plane{}{}, but the link offset of \"{}\" is {}",
                     describe_flow(plant, need.flow), describe_ms(need.transit - need.lean),
                     need.plane == Plane::red ? "red" : "blue",
                     wait > 0ns ? fmt::format(" and {} to {}", describe_ms(wait), purpose) : "", lean,
                     destination.name, describe_ms(destination.link_offset));
}

}  // namespace fabric
