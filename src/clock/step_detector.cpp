#include "clock/step_detector.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace fabric::clock {
namespace {

// A step while a link warms up can blunt it for a moment.
constexpr Nanos kLastingNoise = 1s;

// Noise often makes two messages equally late by less than this, and such a step is well under one sample.
constexpr Nanos kCommonNoise = 17us;

// Beyond the round trip: a message's wait for the next one back, and for the next out, with some to spare.
constexpr Nanos kUnanswered = 5 * kShortestBlip / 2;

constexpr Nanos kOldPathMatters = 5 * kShortestBlip;  // after a reroute

// Less than this is not taken for a step, unless a message was early.
double least_step(const LinkFilter& link) { return std::max(to_double(kCommonNoise), 2 * link.blind_spot()); }

}  // namespace

void StepDetector::on_inward(LocalTime now, const LinkFilter& link, const Crossing& crossing) {
  if (!can_judge(now, link)) return;
  const double excess = link.excess_in(crossing);
  on_crossing(now, link, inward, {crossing.here - to_nanos(link.one_way() + excess), crossing.here, excess});
}

void StepDetector::on_outward(LocalTime now, const LinkFilter& link, const Crossing& crossing) {
  if (!can_judge(now, link)) return;
  on_crossing(now, link, outward,
              {crossing.here + to_nanos(link.one_way()), crossing.here, link.excess_out(crossing)});
}

void StepDetector::on_comparison(LocalTime now, bool accord) {
  if (!std::exchange(compared_, true)) {
    broken_until_ = now + assumed_.frame_life;
    objects_until_ = std::min(objects_until_, broken_until_);
  }
  if (!accord) break_off(now, 0);
}

bool StepDetector::has_plain_doubt() const { return most_late() > kCommonNoise; }

void StepDetector::review_doubts(LocalTime now, const LinkFilter& link, LocalTime resumed) {
  const std::optional<LocalTime> doubted = doubts_.latest(kCommonNoise);
  if (!link.ready() || !doubted) return;
  const Nanos overdue = to_nanos(2 * link.one_way()) + kUnanswered;
  // A doubt lasts as long as the cut, but speaks only of its own frames.
  const LocalTime answered =
      std::max(ways_[outward].here, resumed <= doubts_.since(0ns) ? resumed : LocalTime{});
  if (abs(now - answered) <= overdue || abs(now - *doubted) > overdue + kUnanswered) return;
  saw_a_step_at_ = now;
  break_off(now, 0);
}

bool StepDetector::can_judge(LocalTime now, const LinkFilter& link) {
  if (!link.ready() || link.sharp()) sharp_at_ = now;
  if (link.ready()) blunt_ = !link.sharp() && (blunt_ || abs(now - sharp_at_) > kLastingNoise);
  if (link.ready() && link.sharp()) return true;
  compared_ = false;
  broken_until_ = now + assumed_.frame_life;
  if (objects(now)) objects_until_ = LocalTime::max();
  early_by_ = {};
  ways_ = {Way{now, now}, Way{now, now}};
  steady_ = judged_since_ = now;
  reroute_ = {};
  late_runs_ = LateRuns(now);
  doubts_.clear();
  flawed_at_ = now;
  late_ = false;
  unexplained_ = 0;
  return false;
}

void StepDetector::on_crossing(LocalTime now, const LinkFilter& link, Direction direction,
                               const Way& latest) {
  const double tolerance = link.tolerance();
  const LocalTime at = latest.at;
  const double excess = latest.excess;
  Way& way = ways_[direction];
  const Way before = std::exchange(way, {at, latest.here, excess, way.level, way.moved});
  const auto& [in, out] = ways_;
  const bool on_time = std::abs(excess) <= tolerance;
  const bool alike = this->alike(link);

  // A path that has grown shorter both ways explains messages that were early by as much, and no others.
  const auto [least, most] = early_by_;
  if (alike && excess < -tolerance &&
      std::max(std::abs(least + excess), std::abs(most + excess)) < 2 * tolerance)
    broken_until_ = objects_until_ = {};
  if (!alike && excess < -link.blind_spot()) break_off(now, -excess);
  unexplained_ =
      std::abs(excess) <= 2 * tolerance || alike ? 0 : unexplained_ + (way.is_held_up_by(before) ? 0 : 1);
  if (unexplained_ >= kTooManyForNoise || shows_opposite_changes(link)) break_off(now, 0);
  const bool as_before = std::abs(excess - before.excess) < tolerance;
  follow_level(now, link, way, before);
  follow_late_run(now, link, direction, before);
  look_for_blip_in_reroute(now, link, direction);
  if (direction == inward) as_before_ = as_before ? std::min(as_before_ + 1, kTooManyForNoise) : 0;

  const LocalTime steady = on_time ? at : alike ? std::min(in.at, out.at) : steady_;
  if (std::max({abs(at - before.at), in.at - out.at, steady - steady_}) > kShortestBlip)
    thin_until_ = now + assumed_.frame_life;
  // One way alone is not enough, since a path that grows by just the blip keeps that way on time. Messages
  // that a longer path holds up are not missing.
  const Nanos unanswered = in.at - out.at - to_nanos(std::max({in.excess, out.excess, 0.0}));
  judged_since_ = std::min(judged_since_, now);
  if (at > judged_since_ && std::max({at - before.at, unanswered, steady - steady_}) > kLongestGap)
    long_gap_ = {std::min({before.at, out.at, steady_}), now};
  steady_ = std::max(std::min(steady_, now), steady);
  doubt_this_clock(now, link, direction, before, on_time || alike);
  if (direction == inward) watch_for_step(now, link, before);
  if (direction == inward) late_ = !on_time;
  if (direction == inward && on_time) through_ = at;
  if (direction == inward && (on_time || alike) &&
      abs(latest.here - std::exchange(on_time_at_, latest.here)) > kShortestBlip)
    gap_ended_ = now;
  thin_until_ = std::min(thin_until_, now + assumed_.frame_life);  // if this oscillator has gone back
}

void StepDetector::follow_late_run(LocalTime now, const LinkFilter& link, Direction direction,
                                   const Way& before) {
  const Way& way = ways_[direction];
  const LateRuns::Message message{.left = direction == inward ? way.at : way.here,
                                  .excess = way.excess,
                                  .late = way.excess > least_step(link),
                                  .held_up = way.caught_up_with(before),
                                  .level = way.is_level_with(before, link.tolerance())};
  const std::optional<LocalTime> hidden = late_runs_.add(direction, message, link);
  if (!hidden) return;
  outage_ = {*hidden, now};
  late_run_ = LateRun{*hidden, to_nanos(before.excess)};
  flawed_at_ = now;
}

// A reroute moves each direction once. Noise cannot then make a message earlier than that.
void StepDetector::follow_level(LocalTime now, const LinkFilter& link, Way& way, const Way& before) {
  const double least = least_step(link);
  const bool level = way.is_level_with(before, link.tolerance());
  way.moved = way.moved && link.disagrees() && std::abs(way.excess) > link.tolerance();
  const double change = way.excess - way.level;
  if (way.moved && (change < -least || (level && change > least))) {
    waver_ = to_nanos(std::abs(change));
    break_off(now, 0);
  }
  if (!level) return;
  way.level = way.excess;
  way.moved = std::abs(way.level) > least;
}

void StepDetector::look_for_blip_in_reroute(LocalTime now, const LinkFilter& link, Direction direction) {
  const Way& way = ways_[direction];
  reroute_.add(direction, {direction == inward ? way.at : way.here, way.excess}, link);
  if (alike(link) && std::abs(way.excess) > least_step(link)) reroute_.on_shift(way.excess);
  if (const std::optional<Nanos> blip = reroute_.take_blip(link, least_step(link))) {
    waver_ = blip;
    break_off(now, 0);
  } else if (alike(link) && abs(ways_[inward].at - through_) >= kOldPathMatters) {
    reroute_.forget_old_path(link);
  }
}

std::optional<Nanos> StepDetector::steadily_late(const LinkFilter& link, bool dense) const {
  const double excess = ways_[inward].excess;
  const bool plain = late_ && as_before_ > (dense && excess < to_double(kCommonNoise) ? 1 : 0) &&
                     excess > 4 * link.blind_spot();
  // The latest outward one may be noise from before a cut.
  if (alike(link)) return std::nullopt;
  return plain ? std::optional(to_nanos(excess)) : late_runs_.hiding(link);
}

bool StepDetector::is_plainly_late(Direction direction, const LinkFilter& link) const {
  return ways_[direction].excess > least_step(link) && !alike(link);
}

std::optional<Nanos> StepDetector::early(const LinkFilter& link) const {
  const double by = -ways_[inward].excess;
  return by > link.blind_spot() && !alike(link) ? std::optional(to_nanos(by)) : std::nullopt;
}

void StepDetector::watch_for_step(LocalTime now, const LinkFilter& link, const Way& before) {
  const Way& way = ways_[inward];
  const double least = least_step(link);
  const bool late_twice = std::min(way.excess, before.excess) > least && !way.is_held_up_by(before);
  if (late_twice || early(link)) saw_a_step_at_ = alike(link) ? LocalTime{} : now;
}

void StepDetector::doubt_this_clock(LocalTime now, const LinkFilter& link, Direction direction,
                                    const Way& before, bool steady) {
  const Way& way = ways_[direction];
  if (long_late() && alike(link) && ways_[outward].excess > 2 * link.blind_spot()) {
    doubts_.clear();  // the path has grown
  } else if (direction == inward && way.excess > 2 * link.blind_spot() && !alike(link)) {
    doubts_.on_late(before.here, way.here, way.excess, way.is_held_up_by(before));
  } else if (direction == inward) {
    doubts_.on_inward(steady ? std::optional(abs(way.here - on_time_at_)) : std::nullopt);
  } else if (steady) {
    doubts_.clear_through(way.here);
  }
  if (direction == outward && steady && abs(way.here - std::exchange(steady_out_, way.here)) > kShortestBlip)
    flawed_at_ = now;
}

// On a path that has just grown, a step makes neither way early. But one loses what the other gains.
bool StepDetector::shows_opposite_changes(const LinkFilter& link) const {
  const double in = ways_[inward].excess - ways_[inward].level;
  const double out = ways_[outward].excess - ways_[outward].level;
  return std::min(std::abs(in), std::abs(out)) > 2 * link.blind_spot() &&
         std::abs(in + out) < link.tolerance();
}

void StepDetector::break_off(LocalTime now, double early_by) {
  flawed_at_ = now;
  if (now >= broken_until_) early_by_ = {early_by, early_by};
  early_by_ = {std::min(early_by_.first, early_by), std::max(early_by_.second, early_by)};
  objects_until_ = broken_until_ = std::max(broken_until_, now + assumed_.frame_life);
}

}  // namespace fabric::clock
