// How a node notices that both planes have lost a packet, and asks for it again.
#include <algorithm>

#include "base/io/sabotage.h"
#include "node/core/feeds.h"
#include "plant/narrow.h"

namespace fabric {
namespace {

constexpr Nanos kHopAllowance = 250us;  // for a join or its answer to pass one process
constexpr Nanos kJoinRetryTime = 1s;    // past a round trip; then hellos keep a silent flow's join alive
constexpr Nanos kGrace = 1500us;        // for late wake-ups, before a slot counts as lost
constexpr int kMostAsks = 10;           // in a link offset: a request or its answer may be lost on any link
constexpr int kTriesOnOnePath = 4;      // since it may have begun to lose, which takes a second to measure
constexpr std::size_t kLinesAhead = 12;
constexpr int kMaxGapsAsked = 64;            // at a time
constexpr Nanos kLongestLoss = 50ms;         // a longer gap is an outage, perhaps of the source
constexpr std::int64_t kLargestDrop = 6000;  // bytes, or a few datagrams; a larger gap is a burst of loss
constexpr double kRepeatShare = 0.4;  // a loss is asked for about three times before its answer can come

// A plane that brings a flow in order is at work while its pauses are shorter: a few frames of other flows.
constexpr Nanos kInOrderPause = 60ms;

// A narrow line holds live media up while it carries a frame of backfill, and has no room for needless
// repairs.
constexpr Nanos kNarrowQueue = 20ms;

bool crosses_a_narrow_link(const Plant& plant, FlowId flow, std::span<const PlaneTrust::Watch> watches) {
  return std::ranges::any_of(watches, [&](const PlaneTrust::Watch& watch) {
    return std::ranges::any_of(
        watch.links, [&](LinkId link) { return is_narrow(plant, flow, plant.links[link].capacity); });
  });
}

}  // namespace

void Feeds::repair(LocalTime now) {
  if (!clock_.locked()) return;
  const PlantTime time = clock_.plant_time(now);
  ledger_.advance(time);
  grace_ = kGrace + std::min(clock_.bound(now), clock::kGuess);
  if (!std::exchange(clock_known_, true) || time < paid_at_ - retention_) start_on_clock(time);
  follow_paths(time);
  restore_due(time);
  settle_gaps(time);
  const std::uint64_t stored = arrivals_[static_cast<int>(Arrival::stored)];
  repair_budget_.earn(stored - std::exchange(stored_when_paid_, stored),
                      time - std::exchange(paid_at_, time));
  prefetch<true>(check_at_.data(), check_at_.size() * sizeof(PlantTime));
  for (std::size_t index = 0; index < check_at_.size(); ++index) {
    if (const std::size_t ahead = index + kLinesAhead; ahead < check_at_.size() && check_at_[ahead] <= time)
      prefetch(&lines_[ahead], sizeof(Line));
    if (check_at_[index] <= time) check_at_[index] = check(index, time);
  }
}

// Holds made before the clock locked, or before it jumped back, went by a wrong time.
void Feeds::start_on_clock(PlantTime now) {
  paid_at_ = std::min(paid_at_, now);
  for (std::size_t index = 0; index < held_.size(); ++index) {
    Held& held = held_[index];
    held.wanted_from = held.whole_to = held.cadence.next_after(now);
    lines_[index].feed.keep_near(held.whole_to);
    held.joined_at = check_at_[index] = now;
    held.quiet_until = held.ask_again_at = {};
    held.backfill_to = held.backfill_from = held.asked_to = held.needed_to = {};
    for (PlaneTrust::Watch& watch : held.watches) {
      watch.joined_at = std::min(watch.joined_at, now);
      watch.moved_by = std::min(watch.moved_by, held.whole_to);
    }
  }
}

void Feeds::measure_paths(std::size_t index) {
  Held& held = held_[index];
  held.transit = held.hurried_transit = 0ns;
  std::optional<Nanos> fastest;
  std::optional<double> least_loss;
  const std::array paths{paths_.path(self_, held.flow, Plane::red),
                         paths_.path(self_, held.flow, Plane::blue)};
  const auto meet = [&](const Port& red, const Port& blue) {
    return red.link == blue.link || (red.peer == blue.peer && red.peer != lines_[index].node);
  };
  lines_[index].planes_meet = std::ranges::find_first_of(paths[0], paths[1], meet) != paths[0].end();
  for (const Plane plane : kPlanes) {
    const std::vector<Port>& path = paths[static_cast<int>(plane)];
    note_path(index, plane, path);
    if (path.empty() || held.holds[static_cast<int>(plane)] == 0 || held.shed == plane) continue;
    const Nanos trip = round_trip(*plant_, path) + kHopAllowance * std::ssize(path);
    fastest = std::min(fastest.value_or(trip), trip);
    double loss = 0;
    for (const Port& port : path)
      loss += paths_.figures_in(port).rate == 0 ? paths_.figures_in(port).loss() : 0;
    least_loss = std::min(least_loss.value_or(loss), loss);
    held.transit = std::max(held.transit, slot_journey(*plant_, path));
    held.hurried_transit = std::max(held.hurried_transit, live_transit(*plant_, held.flow, path));
  }
  held.loss = least_loss.value_or(0);
  held.round_trip = fastest.value_or(retention_);
  lines_[index].overdue_after = held.cadence.delay() + plant_->tick + held.transit;
}

// Silence on a path that loses nothing is a stall, and asking for all that is overdue would load a host that
// is already behind (journal/late-is-not-lost.md). A loss shows as a gap when the next packet comes, so it
// can wait for that if the source could still mend it.
bool Feeds::can_wait_for_a_gap(std::size_t index, Nanos link_offset) const {
  const Held& held = held_[index];
  const Line& line = lines_[index];
  const bool is_live = std::ranges::max(line.delivered) != PacketNumber{};
  const Nanos shown_after = held.cadence.delay() + held.transit + grace_ +
                            std::max(frame_period(line.feed.packing().packet_rate()), beat_period(*plant_));
  const bool has_two_paths = held.on_one_plane == 0 && !line.planes_meet && !held.watches[0].links.empty() &&
                             !held.watches[1].links.empty();
  const Nanos to_mend = held.round_trip * (has_two_paths ? 1 : kTriesOnOnePath);
  return is_live && held.loss == 0 && !held.shed && shown_after + to_mend < link_offset;
}

// Whether hurried or not, a route is planned to leave half of its slack unspent.
void Feeds::miss(LocalTime now, FlowId flow, PacketNumber needed_to, PlantTime end, Nanos link_offset) {
  const std::size_t index = index_[flow];
  Held& held = held_[index];
  const PlantTime time = clock_.plant_time(now);
  if (is_overloaded() || needed_to <= held.needed_to || time < end + (link_offset + held.hurried_transit) / 2)
    return;
  const bool is_silent = lines_[index].feed.newest() + 1 < expected_to(index, time);
  if (is_silent && can_wait_for_a_gap(index, link_offset)) return;
  held.needed_to = needed_to;
  check_at_[index] = check(index, time);
}

// Returns when to look again.
PlantTime Feeds::check(std::size_t index, PlantTime now) {
  Line& line = lines_[index];
  if (line.gapless) {
    // In an overload everything is overdue, and looking into each flow would cost more than playing it.
    if (is_overloaded()) return now + retention_;
    const PlantTime overdue_at =
        line.feed.packing().packet_start(line.feed.newest() + 1) + line.overdue_after;
    if (overdue_at > now && overdue_at < now + 1s && held_[index].needed_to <= line.feed.newest() + 1)
      return overdue_at;
    line.gapless = false;
    held_[index].whole_to = line.feed.newest() + 1;
  }
  return check_gaps(index, now);
}

PlantTime Feeds::check_gaps(std::size_t index, PlantTime now) {
  Line& line = lines_[index];
  Held& held = held_[index];
  const Cadence& cadence = held.cadence;
  if (held.quiet_until == PlantTime{}) {
    measure_paths(index);
    held.quiet_until = held.joined_at + held.round_trip + kShortestRetry;
  }
  line.feed.keep_near(cadence.next_after(now));
  held.whole_to =
      std::clamp(held.whole_to, cadence.next_after(now - held.useful_for), cadence.next_after(now));
  held.whole_to = line.feed.next_missing(held.whole_to);
  const PlantTime overdue_at =
      sends_.next_after(cadence.send_time(held.whole_to) - 1ns) + held.transit + grace_;
  if ((overdue_at > now || is_overloaded()) && held.whole_to == line.feed.newest() + 1 &&
      held.whole_to >= held.needed_to) {
    line.gapless = true;
    return overdue_at;
  }

  note_lateness(index, now);
  const bool flowing = cadence.send_time(line.feed.last_stored() + 1) + held.transit + retention_ > now;
  const bool joining = now - held.joined_at < held.round_trip + kJoinRetryTime;
  if (is_local(held.flow) || !(flowing || joining)) {
    repair_budget_.forgive(held.flow);
    return now + kShortestRetry;
  }
  if (now < held.quiet_until) return held.quiet_until;

  // A packet is lost once every working plane has passed it, or it is overdue on the slower one.
  PacketNumber passed = line.feed.newest();
  const bool narrow = crosses_a_narrow_link(*plant_, held.flow, held.watches);
  // A plane that brings the flow in order counts too, unless it is late or getting nowhere, as on a congested
  // line.
  const bool may_catch_up = narrow && now - held.joined_at < 2 * retention_;
  bool in_order = false;
  for (const Plane plane : kPlanes) {
    const PacketNumber delivered = line.delivered[static_cast<int>(plane)];
    const Backfilled& backfilled = held.backfilled[static_cast<int>(plane)];
    if (delivers(index, plane, now)) {
      passed = std::min(passed, delivered);
    } else if (may_catch_up && delivered == PacketNumber{} && abs(now - backfilled.at) < kInOrderPause &&
               now - cadence.send_time(backfilled.latest) < held.link_offset) {
      passed = std::min(passed, backfilled.latest);
      in_order = true;
    }
  }
  // On a path that has grown longer, the slots no longer say when it comes.
  const Nanos lag = std::min(held.lag.at(now), held.link_offset);
  const Nanos transit = held.transit + (lag > grace_ ? lag + beat_period(*plant_) : 0ns);
  const Nanos spare = held.shortest_offset - transit - 2 * held.round_trip;
  const Nanos patience = narrow ? std::clamp(spare / 4, 0ns, kNarrowQueue) : 0ns;
  PacketNumber overdue_to = cadence.next_after(sends_.latest_by(now - transit - grace_ - patience));
  if (can_wait_for_a_gap(index, held.shortest_offset)) overdue_to = std::min(overdue_to, line.feed.newest());
  overdue_to = std::max(overdue_to, held.needed_to);
  // What waits in a queue is not lost, and a second copy would wait behind it.
  const bool queued = is_overloaded() || in_order || is_catching_up(index) ||
                      (congestion_.has(held.flow) && congestion_.is_late(now, held.flow));
  const PacketNumber lost_to = queued ? passed : std::max(passed, overdue_to);
  if (held.whole_to >= lost_to) return is_overloaded() ? now + plant_->tick : now;
  // The plane that it kept is losing packets, or has stopped with half of the slack left for the other. But
  // lateness alone, on a host that is full, is no reason to add to its load.
  if (held.shed && !is_overloaded() && !congestion_.is_late(now, held.flow) &&
      (held.whole_to < passed ||
       (congestion_.has(held.flow) && paths_.crowded().empty() &&
        now - cadence.send_time(held.whole_to) > (held.link_offset + held.transit) / 2))) {
    restore(held);
    measure_paths(index);
  }
  using enum RepairBudget::Kind;
  const bool may_ask = repair_budget_.allows({held.flow, outage}) ||
                       (held.whole_to < line.feed.newest() && (repair_budget_.allows({held.flow, drop}) ||
                                                               repair_budget_.allows({held.flow, loss})));
  if (!may_ask) return now + kShortestRetry;

  // Only what has been asked for waits for its answer: a later loss may be mended by the nearest router.
  const bool again = now >= held.ask_again_at;
  const Nanos pause = std::min(held.round_trip / 2 + lag, held.link_offset / kMostAsks);
  if (again) held.ask_again_at = now + std::max(kShortestRetry, pause) - kShortestRetry / 4;
  PacketNumber first = again ? held.whole_to : std::max(held.whole_to, held.asked_to);
  first = line.feed.next_missing(first);
  held.asked_to = SABOTAGED("no-repair") ? lost_to : request_missing(index, now, first, lost_to);
  asked_at_ = now;
  return held.quiet_until = now + kShortestRetry;
}

// Only backfill has come, so a narrow link is bringing the flow in order (mesh/forwarder_catch_up.cpp).
bool Feeds::is_catching_up(std::size_t index) const {
  const Line& line = lines_[index];
  return std::ranges::max(line.delivered) == PacketNumber{} && line.feed.last_stored() != PacketNumber{};
}

// The part of its backfill that the sender may be keeping for later.
Leg::Range Feeds::still_paced(const Held& held, PlantTime now) {
  const Nanos sent = backfill::sent_after(now - held.joined_at - held.round_trip - backfill::kLongestStep);
  return {held.cadence.next_after(held.cadence.send_time(held.backfill_from) + sent - 1ns),
          held.backfill_to.value_or(held.cadence.next_after(held.joined_at + held.round_trip / 2))};
}

// Returns how far it has asked.
PacketNumber Feeds::request_missing(std::size_t index, PlantTime now, PacketNumber next, PacketNumber end) {
  const Feed& feed = lines_[index].feed;
  const Held& held = held_[index];
  using enum RepairBudget::Kind;
  const std::array asks{repair_budget_.allows({held.flow, drop}), repair_budget_.allows({held.flow, loss}),
                        repair_budget_.allows({held.flow, outage})};
  // What comes in order has no part that is kept for later.
  const bool in_order = is_catching_up(index) && crosses_a_narrow_link(*plant_, held.flow, held.watches);
  const Leg::Range paced = in_order ? Leg::Range{} : still_paced(held, now);
  // What its path is known to lose is no sign of overload, so that costs less.
  const double price = RepairBudget::price_at(held.loss);
  PacketNumber asked_to = std::min({next, end, held.asked_to});
  for (int gap = 0; gap < kMaxGapsAsked && next < end; ++gap, next = feed.next_missing(next)) {
    if (paced.first <= next && next < paced.end) {
      next = paced.end;
      continue;
    }
    const PacketNumber first = next;
    next = feed.next_present(
        next, first < paced.first && paced.first < paced.end ? std::min(paced.first, end) : end);
    const bool lost_not_late = next <= feed.newest();
    const bool is_loss =
        lost_not_late && held.cadence.send_time(next) - held.cadence.send_time(first + 1) < kLongestLoss;
    const bool is_small = (next - first) * feed.packing().packet_bytes() <= kLargestDrop;
    const RepairBudget::Kind kind = !is_loss ? outage : is_small ? drop : loss;
    if (!asks[static_cast<std::size_t>(kind)]) continue;
    PacketRange range = range_of(first, next);
    range.repair = true;
    for (const Plane plane : kPlanes) joins_.request(streams_.of(held.flow, plane), range);
    repair_budget_.spend({held.flow, kind}, price * (next - first) *
                                                (lost_not_late && first < held.asked_to ? kRepeatShare : 1));
    repairs_asked_ += next - first;
    asked_to = std::min(feed.next_missing(next), end);
  }
  return asked_to;
}

}  // namespace fabric
