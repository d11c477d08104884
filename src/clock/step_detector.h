// Follows every message across one link, to say how far its two clocks are known to have kept step.
#pragma once

#include <array>
#include <utility>

#include "clock/doubts.h"
#include "clock/late_runs.h"
#include "clock/link_filter.h"
#include "clock/reroute_watch.h"

namespace fabric::clock {

// A step makes one direction early and the other late, and noise only delays. So a message that is on time
// vouches for the far clock at the instant that it passed there, and one that does not come vouches for
// nothing. All times are this oscillator's.
class StepDetector {
 public:
  enum Direction : std::uint8_t { inward, outward };

  explicit StepDetector(const Assumptions& assumed) : assumed_(assumed) {}

  // Call before the filter has the crossing. Each direction's come in order.
  void on_inward(LocalTime now, const LinkFilter& link, const Crossing& crossing);
  void on_outward(LocalTime now, const LinkFilter& link, const Crossing& crossing);

  // Whether the plant times that the two ends hold can both be right. A link that is measured afresh knows
  // nothing of what went before, until this has been asked.
  void on_comparison(LocalTime now, bool accord);

  // The link is about to be measured afresh, for no innocent reason such as a silence.
  void on_jump(LocalTime now) { break_off(now, 0); }

  // Inward messages have lately come as a step would make them. The far end can see that for itself, unless
  // the outward ones were lost.
  bool saw_a_step(LocalTime now) const { return abs(now - saw_a_step_at_) < assumed_.frame_life; }

  // The far end says so, and its messages from then were lost.
  void on_objection(LocalTime now) { break_off(now, 0); }

  // Messages were lost one way, and lost, late or not sent the other. Or those one way were all late. So
  // neither end could be sure of a blip.
  struct Outage {
    LocalTime from;
    LocalTime until;
  };
  void on_outage(Outage outage) { outage_ = outage; }
  const Outage& outage() const { return outage_; }  // the latest
  bool was_out(LocalTime now) const { return abs(now - outage_.until) < assumed_.frame_life; }

  // Those one way have been late for so long that it will be an outage, unless the other way grows alike.
  bool is_going_out(const LinkFilter& link) const { return late_runs_.hiding(link).has_value(); }

  // Those one way are late, and neither noise nor a reroute explains it so far.
  bool runs_late(const LinkFilter& link) const { return late_runs_.is_unexplained(link); }

  // Such a run that has ended, and was an outage. Each is given out once.
  struct LateRun {
    LocalTime from;
    Nanos lateness;
  };
  std::optional<LateRun> take_late_run() { return std::exchange(late_run_, std::nullopt); }

  // Whether a frame may still be waiting to play from a long gap, which began after `since`.
  bool had_long_gap(LocalTime now, LocalTime since) const {
    return long_gap_.from > since && abs(now - long_gap_.until) < assumed_.frame_life;
  }

  // On a link that is crossed every few ms. One late message is taken for noise only while outward ones
  // arrive, which would show a blip. None is missed from before this end `resumed` sending after a stall.
  void review_doubts(LocalTime now, const LinkFilter& link, LocalTime resumed);

  // The link has long been too noisy to show one sample. It confirms nothing.
  bool blunt() const { return blunt_; }

  // The clocks may have parted, so lately that a frame from then may still be waiting to play.
  bool broken(LocalTime now, const LinkFilter& link) const {
    return !link.ready() || !compared_ || now < broken_until_;
  }

  bool can_vouch(LocalTime now, const LinkFilter& link) const { return !blunt_ && !broken(now, link); }

  // It is broken because messages or times disagreed.
  bool objects(LocalTime now) const { return now < objects_until_; }

  // As lately, a blip could have passed between two messages.
  bool thin(LocalTime now) const { return now < thin_until_; }

  // The latest inward message was late, by noise or by a step.
  bool late() const { return late_; }
  LocalTime through() const { return through_; }

  // When the latest message came in that was on time, or no later than those the other way.
  LocalTime on_time_at() const { return on_time_at_; }

  // When one last did so after a gap that could hide a blip.
  LocalTime gap_ended() const { return gap_ended_; }

  // How late the last two inward messages were, if by the same plain amount that the outward ones are not. A
  // step forward of this clock looks like that for a round trip. So does a path that has grown.
  // On a `dense` link it takes three, if they are as little late as noise often is. A run either way that is
  // going out will do too.
  std::optional<Nanos> steadily_late(const LinkFilter& link, bool dense) const;

  // How early the latest inward message was, if the outward ones were not.
  std::optional<Nanos> early(const LinkFilter& link) const;
  bool alike(const LinkFilter& link) const {
    return std::abs(ways_[inward].excess - ways_[outward].excess) < link.tolerance();
  }

  // Its latest message was, by enough for a step that matters, and the other way's was not as late.
  bool is_plainly_late(Direction direction, const LinkFilter& link) const;
  bool one_way_is_plainly_late(const LinkFilter& link) const {
    return is_plainly_late(inward, link) || is_plainly_late(outward, link);
  }

  // One way is early by just what the other is late, which no change of path explains.
  bool opposed(const LinkFilter& link) const {
    return !alike(link) && std::abs(ways_[inward].excess + ways_[outward].excess) < link.tolerance();
  }

  // How far one direction has moved again, on a path that had only just changed. A step shows in no other way
  // until the new path is measured. Each is given out once.
  std::optional<Nanos> take_waver() { return std::exchange(waver_, std::nullopt); }

  // See doubts.h.
  Nanos most_late() const { return to_nanos(doubts_.most_late()); }
  bool has_plain_doubt() const;
  bool long_late() const { return doubts_.since_barring_noise().has_value(); }
  LocalTime surely_through(Nanos negligible) const {
    return std::min(through_, doubts_.since(negligible).value_or(through_));
  }
  LocalTime through_barring_noise() const {
    return std::min(steady_, doubts_.since_barring_noise().value_or(steady_));
  }

  // Whether the outward messages have shown that no blip made any inward one late since then.
  bool only_noise_since(LocalTime time) const { return !late_ && doubts_.empty() && flawless_since(time); }
  bool flawless_since(LocalTime time) const { return flawed_at_ < time; }

 private:
  struct Way {
    LocalTime at;  // when the latest passed the far end
    LocalTime here;
    double excess = 0;
    double level = 0;    // the latest excess that two in a row have had
    bool moved = false;  // to that level, and none has been on time since

    // In a queue, which no step can do.
    bool caught_up_with(const Way& before) const {
      return excess > 0 && 2 * (before.excess - excess) > to_double(abs(at - before.at));
    }

    // In one too short to hide a blip.
    bool is_held_up_by(const Way& before) const {
      return before.excess < to_double(kShortestBlip) && caught_up_with(before);
    }

    // Messages that pass together may share one stall, which shows no level.
    bool is_level_with(const Way& before, double tolerance) const {
      return std::abs(excess - before.excess) < tolerance && to_double(abs(here - before.here)) > tolerance;
    }
  };

  void on_crossing(LocalTime now, const LinkFilter& link, Direction direction, const Way& latest);
  void doubt_this_clock(LocalTime now, const LinkFilter& link, Direction direction, const Way& before,
                        bool steady);
  void watch_for_step(LocalTime now, const LinkFilter& link, const Way& before);
  void follow_late_run(LocalTime now, const LinkFilter& link, Direction direction, const Way& before);
  void follow_level(LocalTime now, const LinkFilter& link, Way& way, const Way& before);
  void look_for_blip_in_reroute(LocalTime now, const LinkFilter& link, Direction direction);
  bool can_judge(LocalTime now, const LinkFilter& link);
  bool shows_opposite_changes(const LinkFilter& link) const;
  void break_off(LocalTime now, double early_by);

  const Assumptions& assumed_;
  std::array<Way, 2> ways_;
  LocalTime through_;       // by inward messages
  LocalTime steady_;        // by either direction
  LocalTime judged_since_;  // messages from before it are still coming in on a long link
  LocalTime on_time_at_;
  LocalTime gap_ended_;
  LocalTime steady_out_;  // when the latest outward message left that was on time
  LocalTime flawed_at_;   // by a break, a late run, or a gap between those that could hide a blip
  LocalTime saw_a_step_at_;
  Outage outage_;
  Outage long_gap_;  // the latest of over kLongestGap in either way's messages, or in those on time
  std::optional<Nanos> waver_;
  RerouteWatch reroute_;
  LateRuns late_runs_;
  std::optional<LateRun> late_run_;
  Doubts doubts_;
  bool compared_ = false;
  bool blunt_ = false;
  LocalTime sharp_at_;  // or not ready
  bool late_ = false;
  int as_before_ = 0;    // inward messages in a row that were as late as the last
  int unexplained_ = 0;  // crossings in a row
  LocalTime broken_until_;
  LocalTime objects_until_;
  LocalTime thin_until_;
  std::pair<double, double> early_by_;  // the least and the most, since it broke
};

}  // namespace fabric::clock
