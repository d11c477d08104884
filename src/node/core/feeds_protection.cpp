// How a node knows which planes would carry a flow alone.
#include <algorithm>

#include "node/core/feeds.h"
#include "plant/offset_need.h"

namespace fabric {
namespace {

// The offset that a route needs has been checked up to 5%, which may be measured as this.
constexpr double kMostRepairedLoss = 0.08;

// Single losses first mute a second clock at about 1%, and a link's figure may be half of the truth.
constexpr double kMostLossForTwoClocks = 0.0025;

bool has_bursts(const Paths& paths, const std::vector<Port>& path) {
  return std::ranges::any_of(path, [&](const Port& port) { return paths.figures_in(port).burst > 0ns; });
}

}  // namespace

// A repair that this node asked for shows that the plane did lose those packets, unless it was moving.
void Feeds::note_disorder(std::size_t index, Plane plane, Leg::Range run, bool live) {
  Held& held = held_[index];
  if (held.shed == plane || held.holds[static_cast<int>(plane)] == 0)
    return;  // the tail of one that was left
  PlaneTrust::Watch& watch = held.watches[static_cast<int>(plane)];
  Leg& leg = watch.leg;
  PacketNumber& latest = lines_[index].delivered[static_cast<int>(plane)];
  if (Backfilled& backfilled = held.backfilled[static_cast<int>(plane)];
      !live && latest == PacketNumber{} && run.end - 1 > backfilled.latest)
    backfilled = {run.end - 1, paid_at_};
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
                    watch.leg.settle(feed, useful_from, joined_by, &watch.drops));
      settled &= !watch.leg.unsettled();
    }
    return settled;
  });
}

// What came by another path is no evidence for this one.
void Feeds::note_path(std::size_t index, Plane plane, std::span<const Port> path) {
  PlaneTrust::Watch& watch = held_[index].watches[static_cast<int>(plane)];
  const bool is_same = std::ranges::equal(watch.links, path, {}, {}, &Port::link);
  if (!is_same) watch.drops = {};
  double loss = 0;
  for (const Port& port : path) loss += paths_.figures_in(port).loss();
  watch.drops.expect(loss);
  if (is_same) return;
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

// While the other plane fills its gaps, nothing is asked for again. So this goes by the link offset that its
// measured loss needs, and by what the leg really loses (journal/bugs/repaired-plane-is-no-protection.md).
Carriage Feeds::carriage_with_repair(std::size_t index, Plane plane, PlantTime now,
                                     const Destination& destination) const {
  const Held& held = held_[index];
  PlaneTrust::Watch& watch = held.watches[static_cast<int>(plane)];
  DropRecord& drops = watch.drops;
  if (drops.expected() == 0 || drops.expected() > kMostRepairedLoss || !drops.is_as_expected(now) ||
      is_overloaded())
    return Carriage::fails;
  const std::vector<Port> path = paths_.path(self_, held.flow, plane);
  const Strain strain = paths_.worst_strain(self_, path);
  // What is lost for want of room would be lost again.
  const auto is_full = [&](const Port& port) { return paths_.figures_in(port).rate != 0; };
  if (path.empty() || strain >= Strain::overloaded || std::ranges::any_of(path, is_full))
    return Carriage::fails;
  const Nanos spare =
      destination.times().shortest_from(now) -
      need_on_path(*plant_, paths_, {}, destination, held.flow, plane, false, path).link_offset;
  if (spare < 0ns) return Carriage::fails;
  // Bursts can be measured as single losses, each of one slot. An hour's longest is about twice that of 10 s.
  const Nanos longest = std::max(drops.longest(now), watch.leg.longest_open_gap(held.cadence.packing()));
  const Nanos for_bursts = 2 * (longest - plant_->tick);
  // Only the registry hears how long a process stalls.
  const Nanos for_stalls = strain == Strain::none ? 0ns : kLatestFrame;
  return spare >= std::max(for_bursts, for_stalls) && drops.watched_for(now) >= PlaneTrust::kProof
             ? Carriage::proven
             : Carriage::unproven;
}

// Alone, a plane must bring every packet, or have time to fetch again those that it loses.
Carriage Feeds::carriage(std::size_t index, Plane plane, PlantTime now, const Destination& destination,
                         bool two_clocks) const {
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
  if (is_catching_up(index) && held.shed != plane &&
      now - packing.packet_start(lines_[index].feed.newest()) < held.useful_for)
    return Carriage::unproven;
  if (behind && !watch.trails) {
    watch.leg.start_again(latest);  // the gap will show whether it or the source was silent
    return Carriage::fails;
  }
  // Numbers from the future were given or read by a clock that was wrong.
  if (awaited > now + held.useful_for) return Carriage::fails;
  if (is_local(held.flow)) return Carriage::proven;
  const bool is_losing = trust_.is_losing(now, plant_->flows[held.flow].node, plane);
  // A gap is charged only once it is past use to every destination, which may be seconds after this one
  // needed it.
  const PlantTime needed_to = std::max(now - destination.times().shortest_from(now), awaited - Leg::kSilence);
  const bool lacks =
      watch.leg.lacks(lines_[index].feed, PacketNumber{frame_at(needed_to, packing.packet_rate()).value});
  if (!is_losing && !lacks && !watch.links.empty() && trust_.is_proven(now, watch, packing, latest))
    return Carriage::proven;
  // Repair makes up for stray losses, but nothing can be fetched in an outage.
  if (is_losing && trust_.is_flapping(now, plant_->flows[held.flow].node, plane)) return Carriage::fails;
  const Carriage unrepaired = is_losing ? Carriage::fails : Carriage::unproven;
  // A link loses clock messages too. They cannot be fetched again, and a gap in them mutes a second clock.
  // Light, single losses make no such gap. But short bursts can be measured as those, so they prove nothing.
  if (two_clocks && (watch.drops.expected() > kMostLossForTwoClocks ||
                     has_bursts(paths_, paths_.path(self_, held.flow, plane))))
    return unrepaired;
  return std::clamp(carriage_with_repair(index, plane, now, destination), unrepaired,
                    two_clocks ? Carriage::unproven : Carriage::proven);
}

Carriages Feeds::carriages(LocalTime now, const Destination& destination, FlowId flow,
                           const Timeliness& timeliness) const {
  Carriages found{};
  if (index_[flow] == kNotHeld) return found;
  const PlantTime time = clock_.plant_time(now);
  for (const Plane plane : kPlanes) {
    const auto by = static_cast<std::size_t>(plane);
    if (!destination.planes.has(plane) || timeliness.planes[by] == Carriage::fails) continue;
    found[by] = std::min(timeliness.planes[by],
                         carriage(index_[flow], plane, time, destination, timeliness.two_clocks));
  }
  return found;
}

std::size_t Feeds::loss_spells(LocalTime now, FlowId flow, Plane plane) const {
  return index_[flow] == kNotHeld ? 0
                                  : trust_.loss_spells(clock_.plant_time(now), plane, watch_of(flow, plane));
}

// `none` is an alarm, so it takes evidence too.
Protection Feeds::protection(LocalTime now, const Destination& destination, FlowId flow,
                             const Timeliness& timeliness) const {
  const auto [worse, better] = std::ranges::minmax(carriages(now, destination, flow, timeliness));
  if (better == Carriage::fails) return Protection::none;
  return worse == Carriage::proven && !lines_[index_[flow]].planes_meet ? Protection::both
                                                                        : Protection::single;
}

}  // namespace fabric
