#include "plant/timetable.h"

#include <algorithm>
#include <numeric>

#include "plant/paths.h"
#include "plant/timing.h"

namespace fabric {
namespace {

// Sends and wake-ups cost little by then, and a longer slot would make bursts outgrow sockets and slack.
constexpr Nanos kWantedSlot = 10ms;

constexpr Nanos kHandling = 1ms;
constexpr Nanos kLeastSlack = 6ms;  // a late wake-up or two

// A router does not wait for a neighbour that should bring less than this share of its media.
constexpr double kMinorShare = 0.02;

Rate lowest_terms(std::int64_t num, std::int64_t den) {
  const std::int64_t common = std::gcd(num, den);
  return {num / common, den / common};
}

std::int64_t nearest_count(Nanos whole, Nanos part) {
  return std::max<std::int64_t>((whole + part / 2) / part, 1);
}

Nanos round_up(Nanos time, Nanos step) { return step * scale_ceil(time.count(), 1, step.count()); }

Rate slot_rate(const Plant& plant) {
  const Nanos frame = frame_period(plant.house_rate);
  const std::int64_t parts = nearest_count(frame, plant.tick);
  return frame / parts == plant.tick ? lowest_terms(plant.house_rate.num * parts, plant.house_rate.den)
                                     : lowest_terms(kNanosPerSecond, plant.tick.count());
}

// A near parent answers within the beat. A far one may have to wait for its own.
Nanos confirmed_after(const Plant& plant, ProcessId source) {
  const Nanos trip = furthest_parent(plant, source);
  return trip < handling_time(plant) ? beat_period(plant) : trip + 2 * beat_period(plant);
}

Nanos audio_packet_time(const Format& format) {
  return format.essence == Essence::audio ? sample_time({format.samples_per_packet}).time_since_epoch() : 0ns;
}

// Noise may spoil the exchanges after a frame, and confirmation of the clock then comes a slot later.
Nanos time_to_spend(const Plant& plant, const Destination& destination, FlowId flow, bool two_clocks,
                    std::span<const Port> path) {
  const Nanos slack = destination.link_offset - live_transit(plant, flow, path);
  return destination.link_offset -
         std::max({slack / 2, kLeastSlack, two_clocks ? plant.tick + kHandling : 0ns});
}

// What would pass each process if every destination took every flow.
struct Passing {
  double weight = 0;
  double weighted_hops = 0;
  std::vector<double> by_port;

  double mean_hops() const { return weight > 0 ? weighted_hops / weight : 0; }
};

void add_passing(const Plant& plant, const Paths& paths, ProcessId source, Plane plane,
                 std::span<const ProcessId> borders, std::vector<Passing>& all) {
  const Paths::Hops& hops = paths.hops_to(source, plane);
  std::vector<ProcessId> order(hops.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, std::greater(), [&](ProcessId id) { return hops[id]; });
  std::vector<double> below(hops.size());
  const auto flows = static_cast<double>(plant.processes[source].flows.size());
  for (const ProcessId at : order) {
    const Process& process = plant.processes[at];
    const auto takers = process.destinations.size() + std::ranges::count(borders, at);
    const double weight = below[at] + flows * static_cast<double>(takers);
    if (hops[at] == Paths::kUnreachable || at == source || weight == 0) continue;
    all[at].weight += weight;
    all[at].weighted_hops += weight * hops[at];
    const auto closer = [&](const Port& port) { return paths.leads_closer(at, port, plane, hops); };
    const double share = weight / static_cast<double>(std::ranges::count_if(process.ports, closer));
    all[at].by_port.resize(process.ports.size());
    for (PortId port = 0; port < process.ports.size(); ++port) {
      if (!closer(process.ports[port])) continue;
      all[at].by_port[port] += share;
      below[process.ports[port].peer] += share;
    }
  }
}

// When a neighbour's slot 0 is ready to be sent on.
Nanos ready_after(const Plant& plant, const Port& port) {
  return plant.processes[port.peer].slot_phase + worst_delay(inbound(plant, port)) + handling_time(plant);
}

// Whether each frame at `rate` ends as a slot starts, with a packet of `format`.
bool ends_on_a_slot(const Plant& plant, const Format& format, Rate rate) {
  const Rate slots = slot_rate(plant);
  return slots.num * rate.den % (slots.den * rate.num) == 0 &&
         (format.essence != Essence::audio ||
          kSampleRate * rate.den % (rate.num * format.samples_per_packet) == 0);
}

}  // namespace

Nanos choose_tick(const Plant& plant) {
  const Nanos frame = frame_period(plant.house_rate);
  return frame / nearest_count(frame, kWantedSlot);
}

Grid slots_at(const Plant& plant, Nanos phase) { return {slot_rate(plant), phase + kSlotMargin}; }

Grid beats_of(const Plant& plant, ProcessId process) {
  const Process& self = plant.processes[process];
  const auto to_source = [&](const Port& port) { return !plant.processes[port.peer].flows.empty(); };
  const Nanos phase = self.role != Role::router                    ? 0ns
                      : std::ranges::any_of(self.ports, to_source) ? handling_time(plant)
                                                                   : self.slot_phase;
  return slots_at(plant, phase).divided(beats_per_slot(plant));
}

std::int64_t beats_per_slot(const Plant& plant) { return round_up(plant.tick, kLongestBeat) / kLongestBeat; }

Nanos handling_time(const Plant& plant) { return std::min(kHandling, plant.tick / 2); }

void set_slot_phases(Plant& plant, std::span<const ProcessId> borders) {
  const Paths paths(plant);
  std::vector<Passing> passing(plant.processes.size());
  std::vector<ProcessId> routers;
  for (ProcessId id = 0; id < plant.processes.size(); ++id) {
    Process& process = plant.processes[id];
    process.slot_phase = beat_period(plant);
    if (process.role == Role::router) routers.push_back(id);
    if (process.flows.empty()) continue;
    for (const Plane plane : kPlanes) add_passing(plant, paths, id, plane, borders, passing);
  }
  // Media that goes against this order waits for a later slot.
  std::ranges::stable_sort(routers, {}, [&](ProcessId id) { return passing[id].mean_hops(); });
  std::vector<bool> unset(plant.processes.size());
  for (const ProcessId id : routers) unset[id] = true;
  for (const ProcessId id : routers) {
    Process& router = plant.processes[id];
    double followed = 0;
    std::vector<std::pair<Nanos, double>> arrivals;
    for (PortId port = 0; port < passing[id].by_port.size(); ++port) {
      if (unset[router.ports[port].peer] || passing[id].by_port[port] == 0) continue;
      arrivals.emplace_back(ready_after(plant, router.ports[port]), passing[id].by_port[port]);
      followed += passing[id].by_port[port];
    }
    std::ranges::sort(arrivals);
    for (double left = followed; const auto& [ready, weight] : arrivals) {
      if (left > followed * kMinorShare) router.slot_phase = ready;
      left -= weight;
    }
    unset[id] = false;
  }
}

std::int64_t slots_behind(const Plant& plant, ProcessId self, const Port& port) {
  return round_up(ready_after(plant, port) - plant.processes[self].slot_phase, plant.tick) / plant.tick;
}

Nanos slot_hop(const Plant& plant, ProcessId self, const Port& port) {
  const Process& process = plant.processes[self];
  const Nanos done = process.role == Role::router
                         ? process.slot_phase + plant.tick * slots_behind(plant, self, port)
                         : ready_after(plant, port);
  return done - plant.processes[port.peer].slot_phase;
}

Nanos slot_journey(const Plant& plant, std::span<const Port> path) {
  Nanos time{0};
  for (const Port& port : path)
    time += slot_hop(plant, plant.processes[port.peer].ports[port.peer_port].peer, port);
  return time;
}

Nanos latest_departure(const Plant& plant, FlowId flow, bool two_clocks) {
  const Flow& spec = plant.flows[flow];
  return kSlotMargin + std::max(spec.lag, two_clocks ? confirmed_after(plant, spec.node) : 0ns) +
         audio_packet_time(spec.format) + plant.tick;
}

Nanos slot_transit(const Plant& plant, FlowId flow, Rate rate, bool two_clocks, std::span<const Port> path) {
  const Flow& spec = plant.flows[flow];
  if (!ends_on_a_slot(plant, spec.format, rate))
    return latest_departure(plant, flow, two_clocks) + slot_journey(plant, path);
  const Nanos beat = beat_period(plant);
  // Another route's hurry may send the frame's last packet before there is confirmation of the clock. The
  // next has it.
  const Nanos confirmation = two_clocks ? confirmed_after(plant, spec.node) : 0ns;
  const Nanos ready =
      spec.lag < confirmation ? std::max(confirmation, spec.lag + audio_packet_time(spec.format)) : spec.lag;
  return kSlotMargin + beat + round_up(ready - beat, plant.tick) + slot_journey(plant, path);
}

Nanos slot_arrival(const Plant& plant, FlowId flow, Rate rate, bool two_clocks, std::span<const Port> path) {
  const bool early = plant.flows[flow].format.essence == Essence::data && !two_clocks;
  return slot_transit(plant, flow, rate, two_clocks, path) - (early ? frame_period(rate) / 2 : 0ns);
}

bool needs_hurry(const Plant& plant, const Destination& destination, FlowId flow, bool two_clocks,
                 std::span<const Port> path) {
  return slot_arrival(plant, flow, destination.rate, two_clocks, path) >
         time_to_spend(plant, destination, flow, two_clocks, path);
}

Nanos time_to_reach_slots(const Plant& plant, const Destination& destination, FlowId flow, bool two_clocks,
                          std::span<const Port> unhurried, std::span<const Port> path) {
  return time_to_spend(plant, destination, flow, two_clocks, path) - slot_journey(plant, unhurried) -
         kHandling - plant.tick;
}

std::size_t unhurried_routers(const Plant& plant, const Destination& destination, FlowId flow,
                              bool two_clocks, std::span<const Port> path) {
  const Flow& spec = plant.flows[flow];
  const Nanos waits = audio_packet_time(spec.format) + (two_clocks ? confirmed_after(plant, spec.node) : 0ns);
  for (std::size_t routers = std::max<std::size_t>(path.size(), 1) - 1; routers > 0; --routers) {
    if (live_transit(plant, flow, path.subspan(routers)) + waits <=
        time_to_reach_slots(plant, destination, flow, two_clocks, path.first(routers), path))
      return routers;
  }
  return 0;
}

}  // namespace fabric
