#include "node/feeds.h"

namespace fabric {
namespace {

constexpr Nanos kHopAllowance = 250us;  // for a join or its answer to pass one process
constexpr Nanos kShortestRetry = 5ms;
constexpr Nanos kJoinRetryTime = 1s;  // after this, hellos keep a silent flow's join alive
constexpr Nanos kPlaneSilence = 100ms;
constexpr int kMaxGapsAsked = 8;

// When packets are late because the plant is overloaded, asking for them again adds to the load. So a node
// may ask for a small share of what it receives, and for a few packets more in any case.
constexpr double kRepairShare = 0.02;
constexpr double kRepairsPerSecond = 2000;
constexpr double kRepairsSaved = 1000;

PacketRange range_of(PacketNumber first, PacketNumber end) {
  return {static_cast<std::uint16_t>(first.value),
          static_cast<std::uint16_t>(std::min<std::int64_t>(end - first, PacketRange::kLongest))};
}

}  // namespace

Feeds::Feeds(const Plant& plant, ProcessId self, const Clock& clock, const Paths& paths, Joins& joins,
             Forwarder& forwarder)
    : held_(plant.flows.size()),
      streams_(plant),
      ledger_(plant),
      plant_(plant),
      self_(self),
      clock_(clock),
      paths_(paths),
      joins_(joins),
      forwarder_(forwarder),
      retention_(backlog_time(plant)) {}

void Feeds::hold(LocalTime now, const Destination& destination, FlowId flow, FrameNumber from) {
  const PlantTime time = clock_.plant_time(now);
  const Cadence cadence(plant_, flow);
  const PacketNumber first = std::clamp(cadence.parts(from, destination.rate).first,
                                        cadence.next_after(time - retention_), cadence.next_after(time));
  const bool fresh = held_[flow] == nullptr;
  Held& held = fresh ? open(flow, first) : *held_[flow];
  held.useful_for = std::max(held.useful_for, destination.link_offset + frame_period(destination.rate));
  const PacketNumber had_from = held.wanted_from;
  if (first < had_from) held.wanted_from = held.whole_to = first;

  for (const Plane plane : kPlanes) {
    const StreamId stream = streams_.of(flow, plane);
    const bool joins = destination.planes.has(plane) && held.holds[static_cast<int>(plane)]++ == 0;
    if (is_local(held)) continue;
    if (joins) {
      joins_.join(stream, first.value);
    } else if (first < had_from) {
      joins_.request(stream, range_of(first, had_from));
    }
  }
  if (!fresh && first >= had_from) return;

  if (is_local(held)) {
    const PacketRange range{static_cast<std::uint16_t>(first.value)};
    for (const Bytes packet : forwarder_.recall(streams_.of(flow, Plane::red), range))
      receive_local(flow, packet);
  }
  measure_paths(held);
  held.joined_at = time;
  held.quiet_until = check_at_[held.index] = time + held.round_trip + kShortestRetry;
}

void Feeds::release(const Destination& destination, FlowId flow) {
  Held& held = *held_[flow];
  for (const Plane plane : kPlanes) {
    if (destination.planes.has(plane) && --held.holds[static_cast<int>(plane)] == 0) {
      joins_.leave(streams_.of(flow, plane));
    }
  }
  if (held.holds[0] + held.holds[1] == 0) close(held);
}

Feeds::Held& Feeds::open(FlowId flow, PacketNumber first) {
  auto& spare = spare_[static_cast<int>(plant_.flows[flow].format.essence)];
  if (spare.empty()) spare.push_back(std::make_unique<Held>());
  Held& held = *open_.emplace_back(std::move(spare.back()));
  spare.pop_back();
  check_at_.emplace_back();
  held.index = open_.size() - 1;
  held.flow = flow;
  held.feed.open(held.cadence.emplace(plant_, flow), retention_, first);
  held.delivered = {};
  held.useful_for = 0ns;
  held.wanted_from = held.whole_to = first;
  held_[flow] = &held;
  return held;
}

void Feeds::close(Held& held) {
  held_[held.flow] = nullptr;
  const std::size_t index = held.index;
  std::swap(open_[index], open_.back());
  open_[index]->index = index;
  check_at_[index] = check_at_.back();
  spare_[static_cast<int>(plant_.flows[held.flow].format.essence)].push_back(std::move(open_.back()));
  open_.pop_back();
  check_at_.pop_back();
}

void Feeds::measure_paths(Held& held) const {
  held.paths_version = paths_.version();
  held.transit = 0ns;
  held.round_trip = retention_;
  for (const Plane plane : kPlanes) {
    const std::vector<Port> path = paths_.path(self_, held.flow, plane);
    if (path.empty() || held.holds[static_cast<int>(plane)] == 0) continue;
    Nanos round_trip{0};
    for (const Port& port : path) {
      round_trip += worst_delay(inbound(plant_, port)) + worst_delay(outbound(plant_, port)) + kHopAllowance;
    }
    held.round_trip = std::min(held.round_trip, round_trip);
    held.transit =
        std::max(held.transit, live_transit(plant_, held.flow, path) - plant_.flows[held.flow].lag);
  }
}

bool Feeds::delivers(const Held& held, Plane plane, PlantTime now) const {
  const PacketNumber latest = held.delivered[static_cast<int>(plane)];
  return held.feed.cadence().send_time(latest + 1) + held.transit + kPlaneSilence > now;
}

Protection Feeds::protection(LocalTime now, const Destination& destination, FlowId flow) const {
  if (held_[flow] == nullptr) return Protection::none;
  const PlantTime time = clock_.plant_time(now);
  const auto protects = [&](Plane plane) {
    return destination.planes.has(plane) && delivers(*held_[flow], plane, time);
  };
  return static_cast<Protection>(std::ranges::count_if(kPlanes, protects));
}

void Feeds::repair(LocalTime now) {
  if (!clock_.locked()) return;
  const PlantTime time = clock_.plant_time(now);
  ledger_.advance(time);
  if (!std::exchange(clock_known_, true)) {  // holds made so far went by a guess at the time
    for (const auto& held : open_) {
      held->wanted_from = held->whole_to = held->feed.cadence().next_after(time);
      held->feed.keep_near(held->whole_to);
      held->joined_at = held->quiet_until = check_at_[held->index] = time;
    }
  }
  const std::uint64_t stored = arrivals_[static_cast<int>(Arrival::stored)];
  const double earned = kRepairShare * (stored - std::exchange(stored_when_paid_, stored)) +
                        kRepairsPerSecond * std::chrono::duration<double>(plant_.tick).count();
  repair_budget_ = std::min(repair_budget_ + earned, kRepairsSaved);
  for (std::size_t index = 0; index < check_at_.size(); ++index) {
    if (check_at_[index] <= time) check_at_[index] = check(*open_[index], time);
  }
}

// Returns when to look again.
PlantTime Feeds::check(Held& held, PlantTime now) {
  const Cadence& cadence = held.feed.cadence();
  if (held.paths_version != paths_.version()) measure_paths(held);
  while (held.feed.has(held.whole_to)) ++held.whole_to;
  const PlantTime overdue_at = cadence.send_time(held.whole_to) + held.transit;
  if (overdue_at > now && held.whole_to > held.feed.newest()) return overdue_at;

  held.feed.keep_near(cadence.next_after(now));
  held.whole_to = std::max(held.whole_to, cadence.next_after(now - held.useful_for));
  const bool flowing = cadence.send_time(held.feed.newest() + 1) + retention_ > now;
  if (is_local(held) || !(flowing || now - held.joined_at < kJoinRetryTime)) return now + kShortestRetry;
  if (now < held.quiet_until) return held.quiet_until;

  // A packet is lost once every working plane has passed it, or it is overdue on the slower one.
  std::optional<PacketNumber> passed;
  for (const Plane plane : kPlanes) {
    const PacketNumber latest = held.delivered[static_cast<int>(plane)];
    if (delivers(held, plane, now)) passed = std::min(passed.value_or(latest), latest);
  }
  const PacketNumber lost_to =
      std::max(passed.value_or(PacketNumber{}), cadence.next_after(now - held.transit));
  while (held.feed.has(held.whole_to)) ++held.whole_to;
  if (held.whole_to >= lost_to) return now;
  if (repair_budget_ <= 0) return now + kShortestRetry;
  request_missing(held, lost_to);
  return held.quiet_until = now + std::max(kShortestRetry, held.round_trip / 2);
}

void Feeds::request_missing(const Held& held, PacketNumber end) {
  PacketNumber next = held.whole_to;
  for (int gap = 1; next < end; ++gap) {
    const PacketNumber first = next;
    while (next < end && (gap == kMaxGapsAsked || !held.feed.has(next))) ++next;
    for (const Plane plane : kPlanes) joins_.request(streams_.of(held.flow, plane), range_of(first, next));
    repair_budget_ -= next - first;
    repairs_asked_ += next - first;
    while (next < end && held.feed.has(next)) ++next;
  }
}

void Feeds::count(const CounterSink& sink) const {
  sink("packets_stored", arrivals_[static_cast<int>(Arrival::stored)]);
  sink("packets_repeated", arrivals_[static_cast<int>(Arrival::repeated)]);
  sink("packets_late", arrivals_[static_cast<int>(Arrival::late)]);
  sink("packets_malformed", arrivals_[static_cast<int>(Arrival::malformed)]);
  sink("packets_unwanted", packets_unwanted_);
  sink("packets_asked_again", repairs_asked_);
}

}  // namespace fabric
