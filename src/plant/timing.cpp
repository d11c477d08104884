#include "plant/timing.h"

#include <algorithm>
#include <set>

#include "plant/paths.h"

namespace fabric {
namespace {

constexpr std::size_t kRtpHeaderBytes = 12 + 20;             // with the longer form of the clock stamp
constexpr std::size_t kTrunkOverhead = 1500 - kMaxRtpBytes;  // IP, UDP, trunk header and label
constexpr std::size_t kExtendedSequenceBytes = 2;
constexpr std::size_t kRowHeaderBytes = 6;

constexpr Nanos kShortestTick = 500us;
constexpr Nanos kLateWakeUps = 2ms;

constexpr std::size_t divide_up(std::size_t a, std::size_t b) { return (a + b - 1) / b; }

// A frame's pixel groups are shared evenly among its packets, which may start anywhere in a row.
std::size_t video_packet_bytes(const Format& format, std::size_t packets) {
  const std::size_t row = std::max(format.width / 2, 1U);
  const std::size_t total = row * format.height;
  const std::size_t groups = divide_up(total, packets);
  const bool whole_rows = total % packets == 0 && groups % row == 0;
  const std::size_t rows = whole_rows ? groups / row : divide_up(groups - 1, row) + 1;
  return kRtpHeaderBytes + kExtendedSequenceBytes + rows * kRowHeaderBytes + groups * format.group_bytes();
}

// The worst delay to each process over any of the shortest paths from `node`.
std::vector<Nanos> worst_delays(const Plant& plant, const Paths& paths, ProcessId node, Plane plane) {
  const Paths::Hops& hops = paths.hops_to(node, plane);
  std::vector<Nanos> delays(hops.size(), Nanos::min());
  delays[node] = 0ns;
  std::vector<ProcessId> queue{node};
  for (std::size_t next = 0; next < queue.size(); ++next) {
    const ProcessId at = queue[next];
    for (const Port& port : plant.processes[at].ports) {
      const Port back{port.link, at, 0};
      if (!paths.leads_closer(port.peer, back, plane, hops)) continue;
      if (delays[port.peer] == Nanos::min()) queue.push_back(port.peer);
      delays[port.peer] = std::max(delays[port.peer], delays[at] + worst_delay(outbound(plant, port)));
    }
  }
  return delays;
}

// The longest tick for a path with this much time to spare. Where no tick would admit a route on two clocks,
// a short one would only cost wake-ups.
Nanos tick_for(Nanos spare, std::int64_t ticks) {
  const Nanos on_two_clocks = (spare - kTwoClockAllowance) / ticks;
  return on_two_clocks >= kShortestTick ? on_two_clocks : (spare - kLateWakeUps) / ticks;
}

// The longest tick that the routes in one plane leave room for.
Nanos tick_room(const Plant& plant, const Paths& paths, Plane plane) {
  std::set<std::pair<ProcessId, Nanos>> offsets;
  for (const Destination& destination : plant.destinations) {
    if (destination.planes.has(plane)) offsets.emplace(destination.node, destination.link_offset);
  }
  Nanos room = Nanos::max();
  for (ProcessId node = 0; node < plant.processes.size(); ++node) {
    if (plant.processes[node].flows.empty()) continue;
    std::set<Nanos> lags;
    for (const FlowId flow : plant.processes[node].flows) {
      lags.insert(plant.flows[flow].lag);
      if (plant.flows[flow].via.empty()) continue;
      for (const auto& [receiver, offset] : offsets) {
        const std::vector<Port> path = paths.path(receiver, flow, plane);
        const std::int64_t ticks = std::ssize(path) + 1;
        room = std::min(room, tick_for(offset - live_transit(plant, flow, path) + ticks * plant.tick, ticks));
      }
    }
    const Paths::Hops& hops = paths.hops_to(node, plane);
    const std::vector<Nanos> delays = worst_delays(plant, paths, node, plane);
    for (const auto& [receiver, offset] : offsets) {
      if (hops[receiver] == Paths::kUnreachable) continue;
      for (const Nanos lag : lags)
        room = std::min(room, tick_for(offset - lag - delays[receiver], hops[receiver] + 1));
    }
  }
  return room;
}

// No path has more than all the links of its plane, or takes longer one way than a link offset.
Nanos round_trip_bound(const Plant& plant) {
  Nanos offset{0};
  for (const Destination& destination : plant.destinations)
    offset = std::max(offset, destination.link_offset);
  Nanos longest{0};
  for (const Plane plane : kPlanes) {
    Nanos all{0};
    for (const Link& link : plant.links) {
      if (link.media && link.planes.has(plane)) all += worst_delay(link.a_to_b) + worst_delay(link.b_to_a);
    }
    longest = std::max(longest, all);
  }
  return std::min(longest, 2 * offset);
}

}  // namespace

std::int64_t packets_per_frame(const Format& format, std::size_t max_bytes) {
  if (format.essence == Essence::data) return 1;
  if (format.essence == Essence::audio) {
    return scale_ceil(max_samples_per_frame(format.rate), 1, format.samples_per_packet);
  }
  if (format.packets_per_frame != 0) return format.packets_per_frame;
  const std::size_t fields = format.interlaced ? 2 : 1;
  std::size_t packets = divide_up(format.max_frame_bytes(), max_bytes * fields) * fields;
  while (video_packet_bytes(format, packets) > max_bytes) packets += fields;
  return static_cast<std::int64_t>(packets);
}

std::size_t largest_packet(const Format& format) {
  if (format.essence == Essence::video) return video_packet_bytes(format, packets_per_frame(format));
  if (format.essence == Essence::data) return kRtpHeaderBytes + format.data_bytes;
  return kRtpHeaderBytes + format.samples_per_packet * format.instant_bytes();
}

std::size_t packet_room(const Link& link) { return std::min(link.mtu - kTrunkOverhead, kMaxRtpBytes); }

std::int64_t trunk_bit_rate(const Format& format) {
  const auto bits = static_cast<std::int64_t>(8 * (kLabelBytes + largest_packet(format)));
  if (format.essence == Essence::audio) return scale_ceil(bits, kSampleRate, format.samples_per_packet);
  return scale_ceil(bits * packets_per_frame(format), format.rate.num, format.rate.den);
}

const Impairment& inbound(const Plant& plant, const Port& port) {
  const Link& link = plant.links[port.link];
  return port.peer == link.a ? link.a_to_b : link.b_to_a;
}

const Impairment& outbound(const Plant& plant, const Port& port) {
  const Link& link = plant.links[port.link];
  return port.peer == link.a ? link.b_to_a : link.a_to_b;
}

Nanos live_transit(const Plant& plant, FlowId flow, std::span<const Port> path) {
  Nanos transit = plant.flows[flow].lag + plant.tick;
  for (const Port& port : path) transit += worst_delay(inbound(plant, port)) + plant.tick;
  return transit;
}

// Two exchanges, since noise spoils one in a hundred and a parent may be lost, and the furthest parent's
// answer.
Nanos confirmation_time(const Plant& plant, ProcessId node, FramePoint point) {
  const Nanos between_exchanges = point == FramePoint::end ? 2ms : 4ms;
  Nanos furthest{0};
  for (const Port& port : plant.processes[node].ports) {
    if (!plant.links[port.link].removed) furthest = std::max(furthest, round_trip(plant, {&port, 1}));
  }
  return 2 * std::max(between_exchanges, plant.tick) + furthest;
}

Nanos round_trip(const Plant& plant, std::span<const Port> path) {
  Nanos time{0};
  for (const Port& port : path)
    time += worst_delay(inbound(plant, port)) + worst_delay(outbound(plant, port));
  return time;
}

Nanos backlog_time(const Plant& plant) {
  Nanos offset{0};
  Rate slowest = plant.house_rate;
  for (const Destination& destination : plant.destinations) {
    offset = std::max(offset, destination.link_offset);
    if (destination.rate.num * slowest.den < slowest.num * destination.rate.den) slowest = destination.rate;
  }
  return offset + 2 * frame_period(slowest);
}

// News of the link crosses the plant one way, and then a join and its answer go there and back.
Nanos extra_move_time(const Plant& before, const Plant& after) {
  constexpr Nanos kAllowed = 200ms;
  return std::max(std::max(round_trip_bound(before), round_trip_bound(after)) * 3 / 2 - kAllowed, 0ns);
}

Nanos choose_tick(const Plant& plant) {
  const Paths paths(plant);
  const Nanos room = std::min(tick_room(plant, paths, Plane::red), tick_room(plant, paths, Plane::blue));
  for (const Nanos tick : {4ms, 2ms, 1ms}) {
    if (tick <= room) return tick;
  }
  return kShortestTick;
}

}  // namespace fabric
