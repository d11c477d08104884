// Tells a slow creep of a picture's phase from timestamps that are only rounded or uneven.
#pragma once

#include <cstdint>

namespace fabric::edge {

class Creep {
 public:
  // Takes how many ticks each picture lies off its stream's phase. Returns how far that is to follow.
  // `whole_periods` is whether a frame lasts a whole number of ticks.
  std::int64_t follow(std::int64_t off, bool whole_periods);
  void settle(std::int64_t moved);  // the phase has been moved that far, to that of the last picture
  int heading() const { return heading_; }

  // The sender's periods are so even that each timestamp can be taken for its picture's time of capture.
  bool is_exact() const { return !rough_; }
  std::int64_t tolerance() const;  // how many ticks off the phase a picture still counts as on it

 private:
  void judge_period(std::int64_t excess);
  void judge_noise(std::int64_t excess, bool whole_periods);
  std::int64_t follow_mean(std::int64_t off);
  std::int64_t follow_each(std::int64_t off) const;

  std::int64_t off_ = 0;      // of the last picture
  std::int64_t excess_ = 0;   // of its period
  std::uint32_t uneven_ = 0;  // a bit for each of the last periods that was unlike the one before
  int periods_ = 0;           // how many bits that has so far
  bool rough_ = false;
  int heading_ = 0;  // which way the phase last moved

  int way_ = 0;               // which way the timestamps last went
  std::int64_t retreat_ = 0;  // how far they have come back since
  int turn_left_ = 0;         // periods for which their last turn is remembered
  int noisy_left_ = 0;        // periods for which they count as noisy
  double mean_ = 0;           // of the last few offsets, while they do
};

}  // namespace fabric::edge
