// A late inward message may mean that this clock was out, and with it others that it confirms. The outward
// messages from that time tell, a round trip later.
#pragma once

#include <optional>
#include <vector>

#include "clock/assumptions.h"

namespace fabric::clock {

// One link's runs of late messages that have yet to be cleared. All times are this oscillator's.
class Doubts {
 public:
  // `before` is when the message before it came in. One that was `held_up` behind that adds nothing to it.
  void on_late(LocalTime before, LocalTime arrived, double lateness, bool held_up);

  // Any other inward message. `gap` is since the last that was on time, if this one is.
  void on_inward(std::optional<Nanos> gap);

  // An outward message that left then has arrived on time.
  void clear_through(LocalTime left);

  void clear() { *this = {}; }
  bool empty() const { return runs_.empty(); }

  // When the last run ended that was later than `negligible`.
  std::optional<LocalTime> latest(Nanos negligible) const;

  // The greatest lateness that is still to be cleared.
  double most_late() const;

  // From when this clock is in doubt, if at all. A run is overlooked if it was over sooner than the shortest
  // blip, and was less late than `negligible`. Noise only adds, so no step in it was larger.
  std::optional<LocalTime> since(Nanos negligible) const;

  // The same, taking one or two late messages for noise.
  std::optional<LocalTime> since_barring_noise() const;

 private:
  struct Spell {
    LocalTime from;
    LocalTime until;
    double lateness = 0;  // the most
    int messages = 0;
    bool measured = false;  // by a message on time after it
    bool brief = false;
  };

  template <class Counts>
  std::optional<LocalTime> since_first(Counts counts) const;

  std::vector<Spell> runs_;
  bool running_ = false;  // the last
};

}  // namespace fabric::clock
