#include "clock/vigil.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace fabric::clock {
namespace {

// Noise delays one message in two hundred, so it does not explain this many in a row.
constexpr int kTooManyForNoise = 4;

// A step while a link warms up can blunt it for a moment.
constexpr Nanos kLastingNoise = 1s;

// Noise often makes two messages equally late by less than this, and such a step is well under one sample.
constexpr Nanos kCommonNoise = 17us;

// Beyond the round trip: a message's wait for the next one back, and for the next out, with some to spare.
constexpr Nanos kUnanswered = 5 * kShortestBlip / 2;

}  // namespace

void Vigil::on_inward(LocalTime now, const LinkFilter& link, const Crossing& crossing) {
  if (!can_judge(now, link)) return;
  const double excess = link.excess_in(crossing);
  on_crossing(now, link, inward, {crossing.here - to_nanos(link.one_way() + excess), crossing.here, excess});
}

void Vigil::on_outward(LocalTime now, const LinkFilter& link, const Crossing& crossing) {
  if (!can_judge(now, link)) return;
  on_crossing(now, link, outward,
              {crossing.here + to_nanos(link.one_way()), crossing.here, link.excess_out(crossing)});
}

void Vigil::on_comparison(LocalTime now, bool accord) {
  if (!std::exchange(compared_, true)) {
    broken_until_ = now + assumed_.frame_life;
    objects_until_ = std::min(objects_until_, broken_until_);
  }
  if (!accord) break_off(now, 0);
}

bool Vigil::has_plain_doubt() const { return most_late() > kCommonNoise; }

void Vigil::review_doubts(LocalTime now, const LinkFilter& link) {
  if (!link.ready() || !has_plain_doubt()) return;
  const Nanos overdue = to_nanos(2 * link.one_way()) + kUnanswered;
  // A doubt lasts as long as the cut, but speaks only of its own frames.
  if (abs(now - ways_[outward].here) <= overdue || abs(now - doubts_.latest()) > overdue + kUnanswered)
    return;
  saw_a_step_at_ = now;
  break_off(now, 0);
}

bool Vigil::can_judge(LocalTime now, const LinkFilter& link) {
  if (!link.ready() || link.sharp()) sharp_at_ = now;
  if (link.ready()) blunt_ = !link.sharp() && (blunt_ || abs(now - sharp_at_) > kLastingNoise);
  if (link.ready() && link.sharp()) return true;
  compared_ = false;
  broken_until_ = now + assumed_.frame_life;
  if (objects(now)) objects_until_ = LocalTime::max();
  early_by_ = {};
  ways_ = {Way{now, now}, Way{now, now}};
  doubts_.clear();
  flawed_at_ = now;
  late_ = false;
  unexplained_ = 0;
  return false;
}

void Vigil::on_crossing(LocalTime now, const LinkFilter& link, Direction direction, const Way& latest) {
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
  if (direction == inward) as_before_ = as_before ? std::min(as_before_ + 1, kTooManyForNoise) : 0;

  const LocalTime steady = on_time ? at : alike ? std::min(in.at, out.at) : steady_;
  if (std::max({abs(at - before.at), in.at - out.at, steady - steady_}) > kShortestBlip)
    thin_until_ = now + assumed_.frame_life;
  steady_ = std::max(std::min(steady_, now), steady);
  doubt_this_clock(now, link, direction, before, on_time || alike);
  if (direction == inward) watch_for_step(now, link, before);
  if (direction == inward) late_ = !on_time;
  if (direction == inward && on_time) through_ = at;
  if (direction == inward && (on_time || alike)) on_time_at_ = latest.here;
  thin_until_ = std::min(thin_until_, now + assumed_.frame_life);  // if this oscillator has gone back
}

// A reroute moves each direction once. Noise cannot then make a message earlier than that.
void Vigil::follow_level(LocalTime now, const LinkFilter& link, Way& way, const Way& before) {
  const double least = std::max(to_double(kCommonNoise), 2 * link.blind_spot());
  // Messages that pass together may share one stall, which shows no level.
  const bool level = std::abs(way.excess - before.excess) < link.tolerance() &&
                     to_double(abs(way.here - before.here)) > link.tolerance();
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

std::optional<Nanos> Vigil::steadily_late(const LinkFilter& link, bool dense) const {
  const double excess = ways_[inward].excess;
  const bool plain = late_ && as_before_ > (dense && excess < to_double(kCommonNoise) ? 1 : 0) &&
                     excess > 4 * link.blind_spot();
  // The latest outward one may be noise from before a cut.
  return plain && !alike(link) ? std::optional(to_nanos(excess)) : std::nullopt;
}

std::optional<Nanos> Vigil::early(const LinkFilter& link) const {
  const double by = -ways_[inward].excess;
  return by > link.blind_spot() && !alike(link) ? std::optional(to_nanos(by)) : std::nullopt;
}

void Vigil::watch_for_step(LocalTime now, const LinkFilter& link, const Way& before) {
  const Way& way = ways_[inward];
  const double least = std::max(to_double(kCommonNoise), 2 * link.blind_spot());
  const bool late_twice = std::min(way.excess, before.excess) > least && !way.is_held_up_by(before);
  if (late_twice || early(link)) saw_a_step_at_ = alike(link) ? LocalTime{} : now;
}

void Vigil::doubt_this_clock(LocalTime now, const LinkFilter& link, Direction direction, const Way& before,
                             bool steady) {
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
bool Vigil::shows_opposite_changes(const LinkFilter& link) const {
  const double in = ways_[inward].excess - ways_[inward].level;
  const double out = ways_[outward].excess - ways_[outward].level;
  return std::min(std::abs(in), std::abs(out)) > 2 * link.blind_spot() &&
         std::abs(in + out) < link.tolerance();
}

void Vigil::break_off(LocalTime now, double early_by) {
  flawed_at_ = now;
  if (now >= broken_until_) early_by_ = {early_by, early_by};
  early_by_ = {std::min(early_by_.first, early_by), std::max(early_by_.second, early_by)};
  objects_until_ = broken_until_ = std::max(broken_until_, now + assumed_.frame_life);
}

}  // namespace fabric::clock
