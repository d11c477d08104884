// What a clock tells the whole plant when one of its links has shown a step.
#pragma once

#include <algorithm>
#include <array>

#include "clock/assumptions.h"

namespace fabric::clock {

inline constexpr Nanos kLastedUnit = 4ms;

struct Testimony {
  ProcessId witness = 0;
  std::uint32_t episode = 0;  // drawn afresh for each spell of trouble
  std::uint16_t serial = 0;   // within that
  bool open = true;           // false: all is well again from now on
  bool stepped = false;       // a slip has lasted, with one way longer by what the other lost
  bool silent = false;        // it only says that the `blind` link has had no message on time since `from`
  bool acquits = false;  // the links that it no longer calls blind never were: noise had made a message late
  PlantTime from;        // nothing had slipped before this
  std::uint8_t lasted = 0;  // in kLastedUnit from then, if it is over: an outage, or perhaps noise
  Nanos age{0};             // of the newest slip that noise could not have caused
  Nanos size{0};            // the largest slip, by which media may be dated too late

  // By the witness's ports. The two clocks of a slipped link have moved apart.
  // The others have not been seen to slip, but would not show it if they had.
  std::uint64_t slipped = 0;
  std::uint64_t blind = 0;
};

// As many as one message holds.
struct Testimonies {
  std::array<Testimony, 5> held;
  std::uint8_t count = 0;
};

inline constexpr Nanos kOldestSlip = 4s;      // that a message can tell from an older
inline constexpr Nanos kLargestSlip = 250ms;  // after a longer leap a node holds its media anyway

// An open testimony is repeated at least this often.
inline constexpr Nanos kTestimonyPeriod = 256ms;

// Repeats begin quickly, since a frame that is written before the confirmation comes cannot be taken back.
class Repeats {
 public:
  void begin(LocalTime now) {
    sent_ = now;
    pause_ = 4ms;
  }
  void on_sent(LocalTime now) {
    sent_ = now;
    pause_ = std::min(2 * pause_, kTestimonyPeriod);
  }
  bool is_due(LocalTime now) const { return abs(now - sent_) >= pause_; }

 private:
  LocalTime sent_;
  Nanos pause_{0};
};

}  // namespace fabric::clock
