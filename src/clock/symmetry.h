// Keeps account of how far a link's two ways may have come to differ, beyond what the plant file declares.
#pragma once

#include "clock/course.h"
#include "clock/first_trip.h"

namespace fabric::clock {

// A host's load moves a round trip by less than this, and there and back in no order that could be followed.
// Such a change counts only while it lasts. Two of them, in opposite ways, move a clock by as much at most.
inline constexpr double kPlainChange = 12'000;

// A round trip alone proves nothing, since a queue in one way can make any that is longer. So each sudden
// change is set against the line of the two oscillators from before it, which says how much was in each way.
class Symmetry {
 public:
  // `shortest` is the least round trip that the link can have.
  Symmetry(double shortest, double wander) : shortest_(shortest), wander_(wander), course_(wander) {}

  const FirstTrip& first() const { return first_; }
  void start_from(const FirstTrip& first);

  // Call for each, whether it agrees or not.
  void on_exchange(const Crossing& in, const Crossing& out) { course_.add(in, out); }

  // The path or a clock has changed. The next sharp reading is set against the last before it.
  void on_change() { changed_ = true; }

  // Likewise, where both ways have just been seen to grow alike, by this much together.
  void on_shift(const Reading& last, double by);

  // Likewise, where each has just settled at a new length.
  void on_jump(const Reading& last, double by_in, double by_out);

  void forget_line() { before_.reset(); }

  // It may have been recabled, and a clock may have stepped meanwhile.
  void on_long_silence() { changed_ = was_down_ = true; }

  // A reading is `level` if its round trip and its line are of the same path, as they are not in a creep.
  void add(const Reading& reading, bool level);

  // The most by which the two ways may differ, at that round trip.
  double asymmetry(const RoundTrip& trip) const;

  // The round trip has grown unseen, by enough to even out the two ways, and neither was seen to shorten.
  bool may_have_evened_out(const RoundTrip& trip) const;

  // Within what the two measurements can tell.
  static bool same(const RoundTrip& earlier, const RoundTrip& later);

 private:
  RoundTrip expected() const { return {first_.now->value + first_.since.known(), first_.now->doubt}; }
  void account_for(const Reading& reading);
  double error_to_wait_for(LocalTime now) const;
  void remember(const Reading& reading);
  void on_seen_change(const Reading& before, const Reading& after);
  void on_fall(const RoundTrip& trip);
  void doubt_account();
  void audit(const Reading& reading);
  void correct(double apart, const Course::Growth& growth, const RoundTrip& trip);
  std::optional<double> apart_by_course() const;
  double by_account(const RoundTrip& trip) const;
  void follow(const RoundTrip& trip);
  bool has_fallen_to(const RoundTrip& figure, const RoundTrip& trip) const;

  double shortest_;
  double wander_;
  FirstTrip first_;
  std::optional<Reading> before_;
  bool changed_ = false;  // since then
  bool was_down_ = false;
  double shift_ = 0;  // of that, what was seen to be alike as it came
  Course course_;
  std::optional<double> apart_at_rest_;  // the way out less the way in as that began, if the account was sure
};

}  // namespace fabric::clock
