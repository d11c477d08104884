// Measures one neighbour's raw oscillator against ours, with a minimum filter each way.
#pragma once

#include <array>
#include <deque>
#include <limits>
#include <optional>
#include <vector>

#include "base/time/rate.h"
#include "clock/advert.h"
#include "clock/symmetry.h"

namespace fabric::clock {

// Every crossing limits the offset from one side, so the best of each direction make an interval.
class LinkFilter {
 public:
  LinkFilter(const Plant& plant, const Link& link, const Assumptions& assumed);

  enum class Verdict : std::uint8_t {
    agreed,
    discarded,  // it was late, as by noise or a queue
    slipped,    // one way was early, or both are late by unlike amounts: a step, or another path
    shifted,    // both ways changed alike, so the path did and the clocks did not

    // So many have disagreed that the link must be measured afresh: call restart().
    stepped,   // one way grew by what the other lost
    rerouted,  // anything else
  };
  Verdict add(const Crossing& in, const Crossing& out);

  // Forgets all but the path's first delay.
  void restart();

  // The path as either end first found it, in this run or an earlier.
  const FirstTrip& first_trip() const { return symmetry_.first(); }
  void recall(const FirstTrip& own) { symmetry_.start_from(own); }
  void hear_first_trip(const FirstTrip& theirs) { told_ = theirs; }

  // Takes the round trip as it is now for the first. Call only while it is ready, and not too long.
  void measure_afresh();
  bool is_longer_than_stated() const { return floor_ - slack_ > longest_round_trip_; }

  bool measuring() const { return pairs_seen_ > 0 || !inward_.empty(); }
  bool ready() const { return blocks_seen_ >= warm_blocks_; }
  LocalTime ready_since() const { return ready_since_; }

  // Both directions have agreed at or after this time.
  LocalTime confirmed() const { return confirmed_; }

  // Likewise, whether they agreed or not: a step before this would have shown as a slip.
  LocalTime checked() const { return checked_; }
  bool disagrees() const { return disagreement_ > 0; }
  LocalTime disagreeing_since() const { return disagreeing_since_; }

  // An exchange has slipped, and none has agreed since. The size is that of the latest.
  bool slipping() const { return slipping_; }
  Nanos slip() const { return slip_; }

  // After `shifted`, whether it was by about this much each way. It is negative for a shorter path.
  bool grew_by(Nanos size) const { return std::abs(last_excess_in_ - to_double(size)) < 3 * tolerance_; }

  // The latest exchange agreed, but one since the last that did had slipped, and nothing shows it to be over
  // by `time`.
  bool was_out_after(LocalTime time) const { return recovered_ && time <= slipped_at_; }

  // When the latest message that agreed came in.
  LocalTime agreed_at() const { return agreed_at_; }

  // The most that the offset can be from the estimate, asymmetry apart, while exchanges still agree.
  double blind_spot() const { return tolerance_ + noise_; }

  // How much later than the best a crossing was. Within the tolerance either way, it agrees.
  double excess_in(const Crossing& in) const { return level_in(inward(in)) - level_in(best_.in); }
  double excess_out(const Crossing& out) const { return level_out(outward(out)) - level_out(best_.out); }
  double tolerance() const { return tolerance_; }
  double path_change() const { return path_change_; }  // the asymmetry that it may have gained
  double one_way() const { return floor_ / 2; }

  // It would show a step of one audio sample.
  bool sharp() const { return blind_spot() * kSampleRate < kNanosPerSecond; }

  // Its own length is the part of its round trip that is no queue. No proof takes that to be even, but a
  // clock steers as if it were. The other end's figure is for an end that starts behind a queue.
  double own_length() const { return shortest_ + grown_evenly_; }
  void hear_own_length(double theirs) { told_length_ = theirs; }
  double error_of_length() const;  // the part of the estimate's error that is gone if it is even

  // The neighbour's oscillator.
  Estimate<LocalTime> estimate(LocalTime now) const;

 private:
  static constexpr std::size_t kWarmBlocks = 8;
  static constexpr std::size_t kBlocks = 64;
  static constexpr double kAnyRate = 2500e-6;

  // A crossing as nanoseconds from the origin. Inward, `transit` is delay - offset; outward, delay + offset.
  struct Sample {
    double at = 0;
    double transit = 0;
  };
  struct Pair {
    Sample in;
    Sample out;
  };
  // The first excess that two of one way's messages in a row have had, since the link began to disagree.
  struct FirstLevel {
    std::optional<double> level;
    double latest = 0;
    LocalTime latest_at;

    void add(LocalTime at, double excess, double tolerance);
  };
  struct RateLimits {
    double low = -kAnyRate;
    double high = kAnyRate;
  };

  double since_origin(LocalTime time) const { return to_double(time - origin_.here); }
  double offset(const Crossing& crossing) const {
    return to_double((crossing.there - origin_.there) - (crossing.here - origin_.here));
  }
  Sample inward(const Crossing& in) const { return {since_origin(in.here), -offset(in)}; }
  Sample outward(const Crossing& out) const { return {since_origin(out.here), offset(out)}; }
  double level_in(const Sample& sample) const { return sample.transit + rate_ * sample.at; }
  double level_out(const Sample& sample) const { return sample.transit - rate_ * sample.at; }
  double round_trip(const Pair& pair) const { return level_in(pair.in) + level_out(pair.out); }
  double ageing(const Sample& sample, double now) const;
  double lowest_round_trip() const;
  double longest_undelayed() const;
  double usual_round_trip() const;

  bool is_noise(LocalTime now, double excess_in, double excess_out) const;
  Verdict disagree(const Crossing& in, const Crossing& out, double excess_in, double excess_out);
  bool first_shifted_by(double each_way) const;
  Verdict conclude();
  void follow_shift(double by_in, double by_out);
  double hidden_asymmetry() const;
  double shortfall(double floor) const;
  Estimate<LocalTime> line(LocalTime now, double asymmetry) const;
  Reading reading(LocalTime now) const;
  std::optional<Pair> contemporary(const Pair& pair);
  Verdict measure(LocalTime now, const Pair& pair);
  bool is_blunted_by_its_past() const;
  bool is_creeping() const;
  bool spans_a_step() const;
  bool began_in_a_queue() const;
  double least_credible_round_trip() const;
  bool fits_no_rate() const;
  bool holds_small_step(const Pair& block) const;
  void limit_rate(RateLimits& limits, const Pair& old, const Pair& recent, double lowest, double now) const;
  void keep_better(Pair& kept, const Pair& pair, double decay) const;
  void close_block(LocalTime now);
  void measure_noise();
  void measure_rate(double now);
  RoundTrip delay() const;
  void heed_other_end(const RoundTrip& delay);
  void compare_delay(LocalTime now);
  double asymmetry_told(const RoundTrip& trip);

  double asymmetry_;
  bool trusts_asymmetry_;       // if not, any part of the real round trip may be one way
  double injected_round_trip_;  // the least that this can measure
  double longest_round_trip_;   // any more is taken for a queue
  double shortest_;             // round trip that either end has seen, or that the file states
  double grown_evenly_ = 0;     // since then
  double told_length_ = kUnknown;
  double wander_;
  Symmetry symmetry_;
  FirstTrip told_;                   // by the other end, in every Sync
  bool compared_ = false;            // with the first round trip, since this process started
  std::optional<RoundTrip> shared_;  // the latest first round trip that both ends have held, likewise
  double shortest_known_ = std::numeric_limits<double>::max();  // that this end has told of, likewise

  bool left_out_ = false;  // the last block

  Crossing origin_;
  bool long_ = false;
  std::deque<Sample> inward_;  // on a long link, the last round trip's
  std::size_t warm_blocks_ = kWarmBlocks;
  Pair best_;
  Pair block_;
  std::size_t block_size_ = 0;
  double block_began_ = 0;
  std::array<Pair, kBlocks> blocks_;  // the best of each recent block
  std::size_t blocks_seen_ = 0;
  std::array<double, 32> round_trips_{};
  std::vector<double> warm_trips_;  // all of them, until the link is ready
  std::size_t pairs_seen_ = 0;

  double rate_ = 0;
  double rate_error_ = 0;
  double rate_at_ = 0;
  double floor_ = 0;            // the best block's round trip
  double slack_ = 0;            // how far below that an undelayed one may be
  double held_floor_ = 0;       // that lowest round trip, before noise may have hidden a step
  std::size_t held_since_ = 0;  // in blocks
  double noise_ = 0;
  double tolerance_ = 0;
  double path_change_ = 0;

  LocalTime ready_since_;
  LocalTime confirmed_;
  LocalTime checked_;
  LocalTime disagreeing_since_;
  LocalTime settled_since_;
  LocalTime agreed_at_;
  LocalTime slipped_at_;
  Nanos slip_{0};
  bool slipping_ = false;
  bool recovered_ = false;
  double last_excess_in_ = 0;
  double last_skew_ = 0;
  int skewed_ = 0;  // exchanges running in which both ways were late, and by amounts that differ alike
  int strays_ = 0;  // warm-ups thrown away in a row
  int disagreement_ = 0;
  int opposed_ = 0;     // of those, with one way longer by what the other lost
  int settled_ = 0;     // of those, wholly after the change
  int near_least_ = 0;  // of those, about as late as the least both ways
  Pair least_excess_;
  std::array<FirstLevel, 2> first_levels_;  // in and out
};

}  // namespace fabric::clock
