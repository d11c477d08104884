// What the error bound takes on trust. docs/clocks.md says what happens past each limit.
#pragma once

#include "plant/plant.h"

namespace fabric::clock {

// How far an exchange may stray from what its link predicts, and still agree.
inline constexpr Nanos kAgreement = 3us;

// A link may slip by this much and still agree. A step parts the plant in two, so a pair counts it once.
inline constexpr Nanos kUndetectableStep = 4us;

// The best round trip in a window is within this, and its spread, of an undelayed one.
inline constexpr Nanos kStampSlack = 600ns;

// A change in the round trip below this moves the offset by less than an undetectable step.
inline constexpr double kDelayDeadband = 1500;

// A slew changes the plant's rate by at most this much, and is announced this long ahead.
inline constexpr double kMaxSlew = 1e-6;
inline constexpr Nanos kSlewNotice = 2s;

// A clock that may be further out than this has only guessed the time.
inline constexpr Nanos kGuess = 4ms;

// A step that lasts this long is always seen, since a link that a proof rests on is crossed more often.
inline constexpr Nanos kShortestBlip = 8ms;

// Beside a change of path it takes two messages to show one, since noise often makes one late.
inline constexpr Nanos kShortestReroutedBlip = 14ms;

// Noise delays one message in two hundred, so it does not explain this many in a row.
inline constexpr int kTooManyForNoise = 4;

// A step forward shows as two late messages, and the second's stamp comes with a third. One more is for
// noise.
inline constexpr int kMessagesToShow = 4;
inline constexpr Nanos kUsualShowing = kMessagesToShow * kShortestBlip;

// A link that has had no message on time for longer than this proves nothing of that time. Shorter gaps are
// common on a busy host, and muting for them would cost much of the sound: see journal/clock-gaps.md.
inline constexpr Nanos kLongestGap = 40ms;

// On a link with a shorter round trip, a late message is soon shown to be noise.
inline constexpr Nanos kShortTrip = 30ms;

// Each way. A link that has grown is borne with up to this.
inline constexpr Nanos kLongestLink = 300ms;

// The root vouches for its timescale this often.
inline constexpr Nanos kBeatPeriod = 62500us;

// The limits that depend on the plant file.
struct Assumptions {
  explicit Assumptions(const Plant& plant);

  double drift = 20e-6;    // of any oscillator from true time
  double wander = 20e-18;  // the change in two oscillators' relative rate, each nanosecond
  Nanos tick;              // between the wake-ups of sources, and of the routers that join them
  Nanos longest_link{0};
  Nanos longest_lag{0};   // of any flow, from capture to sending
  Nanos frame_life{0};    // from a frame's start until the last destination has played it
  Nanos loosest_host{0};  // the widest bound that is stated for a host's clock

  // A root whose latest beat is older than this is lost.
  Nanos root_timeout() const { return 400ms + 6 * longest_link; }

  // Every link that joins sources has shown a step within this: an exchange, the next for its stamp, and a
  // wake-up.
  Nanos showing() const { return 2 * kShortestBlip + tick; }

  // The same, from a frame's end, for a step before it: a wake-up to send, and one to read.
  Nanos showing_after_frame() const { return 2 * tick + 1ms; }

  // Once a link is measured again, the clocks on its two sides have compared their times within this.
  Nanos reconciling() const { return 300ms + 2 * longest_link; }
};

constexpr double to_double(Nanos span) { return static_cast<double>(span.count()); }

// To the nearest, without a call into the maths library.
constexpr Nanos to_nanos(double span) {
  return Nanos{static_cast<std::int64_t>(span + (span < 0 ? -0.5 : 0.5))};
}

}  // namespace fabric::clock
