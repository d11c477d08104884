// How a node knows which planes would carry a flow alone.
#include <algorithm>

#include "node/core/feeds.h"

namespace fabric {

// A repair that this node asked for shows that the plane did lose those packets, unless it was moving.
void Feeds::note_disorder(std::size_t index, Plane plane, Leg::Range run, bool live) {
  Held& held = held_[index];
  if (held.shed == plane || held.holds[static_cast<int>(plane)] == 0)
    return;  // the tail of one that was left
  PlaneTrust::Watch& watch = held.watches[static_cast<int>(plane)];
  Leg& leg = watch.leg;
  PacketNumber& latest = lines_[index].delivered[static_cast<int>(plane)];
  if (live) {
    latest = leg.note_live(held.cadence.packing(), latest, run);
  } else if (run.end <= watch.moved_by) {
    leg.note_backfill(latest, run);
  } else if (run.end > held.asked_to) {
    leg.note_backfill(latest, {std::max(run.first, held.asked_to), run.end});
  }
  if (leg.unsettled()) unsettled_.insert(held.flow);
}

void Feeds::settle_gaps(PlantTime now) {
  std::erase_if(unsettled_, [&](FlowId flow) {
    if (index_[flow] == kNotHeld) return true;
    Held& held = held_[index_[flow]];
    const Feed& feed = lines_[index_[flow]].feed;
    const PacketNumber useful_from{frame_at(now - held.useful_for, feed.packing().packet_rate()).value};
    bool settled = true;
    for (const Plane plane : kPlanes) {
      PlaneTrust::Watch& watch = held.watches[static_cast<int>(plane)];
      const PacketNumber joined_by = held.cadence.next_after(watch.joined_at + held.round_trip);
      trust_.charge(now, plant_->flows[flow].node, plane, watch,
                    watch.leg.settle(feed, useful_from, joined_by));
      settled &= !watch.leg.unsettled();
    }
    return settled;
  });
}

// What came by another path is no evidence for this one.
void Feeds::note_path(std::size_t index, Plane plane, std::span<const Port> path) {
  PlaneTrust::Watch& watch = held_[index].watches[static_cast<int>(plane)];
  if (std::ranges::equal(watch.links, path, {}, {}, &Port::link)) return;
  if (!watch.links.empty()) {
    watch.leg.start_again(lines_[index].delivered[static_cast<int>(plane)]);
    watch.moved_by = held_[index].cadence.next_after(paid_at_ + round_trip(*plant_, path));
  }
  watch.links.clear();
  for (const Port& port : path) watch.links.push_back(port.link);
}

void Feeds::stop_watching(std::size_t index, Plane plane) {
  lines_[index].delivered[static_cast<int>(plane)] = {};
  held_[index].watches[static_cast<int>(plane)].leg = {};
}

Nanos Feeds::overdue_by(std::size_t index, Plane plane, PlantTime now) const {
  const Line& line = lines_[index];
  const PacketNumber next = line.delivered[static_cast<int>(plane)] + 1;
  return now - line.feed.packing().packet_start(next) - line.overdue_after;
}

bool Feeds::delivers(std::size_t index, Plane plane, PlantTime now) const {
  return overdue_by(index, plane, now) < held_[index].lag.at(now) + Leg::kSilence;
}

// Alone, a plane must bring every packet.
Carriage Feeds::carriage(std::size_t index, Plane plane, PlantTime now) const {
  const Held& held = held_[index];
  const Packing& packing = held.cadence.packing();
  const PacketNumber latest = lines_[index].delivered[static_cast<int>(plane)];
  const PlantTime awaited = packing.packet_start(latest + 1);
  PlaneTrust::Watch& watch = held.watches[static_cast<int>(plane)];
  const bool behind = !delivers(index, plane, now);
  if (abs(now - watch.looked_at) >= Leg::kSilence) {
    watch.looked_at = now;
    const bool moved_on = std::exchange(watch.latest_then, latest) < latest;
    watch.trails = std::exchange(watch.was_behind, behind) && behind && moved_on;
  }
  // A take can play from backfill before the first live packet is due.
  if (latest == PacketNumber{} && held.shed != plane && lines_[index].feed.last_stored() != PacketNumber{} &&
      abs(now - held.joined_at) < held.round_trip + frame_period(packing.packet_rate()) + Leg::kSilence)
    return Carriage::unproven;
  if (behind && !watch.trails) {
    watch.leg.start_again(latest);  // the gap will show whether it or the source was silent
    return Carriage::fails;
  }
  // Numbers from the future were given or read by a clock that was wrong.
  if (awaited > now + held.useful_for) return Carriage::fails;
  if (is_local(held.flow)) return Carriage::proven;
  if (trust_.is_losing(now, plant_->flows[held.flow].node, plane)) return Carriage::fails;
  if (watch.links.empty()) return Carriage::unproven;
  return trust_.is_proven(now, watch, packing, latest) ? Carriage::proven : Carriage::unproven;
}

Carriages Feeds::carriages(LocalTime now, const Destination& destination, FlowId flow,
                           Carriages punctuality) const {
  Carriages found{};
  if (index_[flow] == kNotHeld) return found;
  for (const Plane plane : kPlanes) {
    const auto by = static_cast<std::size_t>(plane);
    if (destination.planes.has(plane) && punctuality[by] != Carriage::fails)
      found[by] = std::min(punctuality[by], carriage(index_[flow], plane, clock_.plant_time(now)));
  }
  return found;
}

// `none` is an alarm, so it takes evidence too.
Protection Feeds::protection(LocalTime now, const Destination& destination, FlowId flow,
                             Carriages punctuality) const {
  const auto [worse, better] = std::ranges::minmax(carriages(now, destination, flow, punctuality));
  if (better == Carriage::fails) return Protection::none;
  return worse == Carriage::proven && !lines_[index_[flow]].planes_meet ? Protection::both
                                                                        : Protection::single;
}

}  // namespace fabric
