// Tells a slow creep of a stream's phase from timestamps that are only rounded or uneven.
#pragma once

#include <cstdint>
#include <optional>

#include "base/time/rate.h"

namespace fabric::pb {
class InputHandOver;
}

namespace fabric::edge {

// How far a stream's timestamps have crept from a count of its frames or samples.
struct Phase {
  Nanos likeliest{0};
  Nanos less{0};  // they may as well mean so much less
  Nanos more{0};

  bool operator==(const Phase&) const = default;
};

// The line that best fits the offsets of recent pictures, in ticks.
class Trend {
 public:
  void pass(double frames) { mean_time_ -= frames; }
  void add(double off);
  void lower(double ticks) { mean_off_ -= ticks; }
  std::optional<double> now() const;  // unless noise could have given it its slope

 private:
  double slope() const { return times_ > 0 ? products_ / times_ : 0; }
  double fitted() const { return mean_off_ - slope() * mean_time_; }
  double noise() const;

  double count_ = 0;
  double mean_time_ = 0;  // in frames from now
  double mean_off_ = 0;

  // Sums of squares and products, about the means.
  double times_ = 0;
  double offs_ = 0;
  double products_ = 0;

  double misfit_ = 0;  // of the last few
};

// Of pictures.
class Creep {
 public:
  // Takes how many ticks each picture lies off its stream's phase, and how many frames after the last it is.
  // Returns how far the phase is to follow. `whole_periods` is whether a frame lasts a whole number of ticks.
  std::int64_t follow(std::int64_t off, std::int64_t frames, bool whole_periods);
  void settle(std::int64_t moved);  // the phase has been moved that far, to that of the last picture
  std::int64_t settle_step();       // returns how much of the last picture's offset is creep, and no step
  void confirm_step();              // its sound has measured the last step too
  int heading() const { return heading_; }

  // How many ticks its pace puts it beyond the whole ones that it has followed.
  double part_of_a_tick(bool whole_periods) const;

  // The sender's periods are so even that each timestamp can be taken for its picture's time of capture.
  bool is_exact() const { return !rough_; }
  std::int64_t tolerance() const;  // how many ticks off the phase a picture still counts as on it

  void write_hand_over(pb::InputHandOver& out) const;
  void inherit(const pb::InputHandOver& old);

 private:
  void judge_period(std::int64_t excess);
  void judge_noise(std::int64_t excess, bool whole_periods);
  std::int64_t follow_mean(std::int64_t off);
  std::int64_t follow_each(std::int64_t off) const;
  void note_move(std::int64_t ticks);
  double due() const;  // ticks, at its pace since it last moved

  std::int64_t off_ = 0;      // of the last picture
  std::int64_t excess_ = 0;   // of its period
  std::uint32_t uneven_ = 0;  // a bit for each of the last periods that was unlike the one before
  int periods_ = 0;           // how many bits that has so far
  bool rough_ = false;
  int odd_way_ = 0;        // whether the last odd period was long or short
  bool steps_on_ = false;  // that was one more step the same way
  int heading_ = 0;        // which way the phase last moved

  // Its pace, while it has kept that way.
  double ticks_timed_ = 0;
  double frames_timed_ = 0;
  double frames_still_ = 0;

  // A step hides how far it crept meanwhile. Its next move shows what was missed, and the next step makes
  // that up.
  bool has_stepped_ = false;
  double missed_last_ = 0;
  double missed_before_ = 0;

  int way_ = 0;               // which way the timestamps last went
  std::int64_t retreat_ = 0;  // how far they have come back since
  int turn_left_ = 0;         // periods for which their last turn is remembered
  int noisy_left_ = 0;        // periods for which they count as noisy
  double mean_ = 0;           // of the last few offsets, while they do
  Trend trend_;
};

// Of sound that one clock samples and another stamps. Its timestamps gain or lose a sample now and then,
// though none is missing.
class SoundCreep {
 public:
  // Whether a jump of the timestamps is such a creep, in a packet that begins `advance` samples after the
  // last.
  bool explains(std::int64_t jump, std::int64_t advance) const;

  void follow(std::int64_t jump, std::int64_t advance, bool crept);  // for each packet that is no step
  void note_step(std::int64_t jump);
  bool has_begun() const { return heading_ != 0 || lean_ != 0; }

  // To a part of a sample, where it has crept so many whole ones.
  Phase phase(std::int64_t samples) const;
  std::int64_t unbelieved(std::int64_t samples) const;  // how many of them were part of a wobble

  void write_hand_over(pb::InputHandOver& out) const;
  void inherit(const pb::InputHandOver& old);

 private:
  std::int64_t heading_ = 0;
  std::int64_t interval_ = 1;  // in samples, between its jumps
  std::int64_t since_ = 0;     // the last

  // One sample any other way may be rounding, until a second follows it.
  std::int64_t lean_ = 0;
  std::int64_t leant_for_ = 0;
  std::int64_t upright_for_ = 0;

  std::int64_t calm_for_ = kSampleRate;  // since the last wobble

  // What seems a creep may be part of a wobble, until it has kept one way for some jumps with no step.
  int run_ = 0;
  std::int64_t run_for_ = 0;
  bool is_proven_ = false;
  std::int64_t wobbled_ = 0;  // the small steps until then, together
};

}  // namespace fabric::edge
