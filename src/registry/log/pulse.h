// What a replica measures of its leader, its network and itself. See journal/failover.md.
#pragma once

#include <array>

#include "registry/log/timing.h"

namespace fabric::log {

class Pulse {
 public:
  explicit Pulse(Nanos declared_trip) { declare(declared_trip); }

  void declare(Nanos trip) { declared_ = trip_ = trip; }
  Timing timing(LocalTime now);

  // A leader was heard again after this long, of which this replica was itself held up for `missed`.
  void note_silence(LocalTime now, Nanos silence, Nanos missed);

  // One of our messages was answered after this long, which may include the wait for a heartbeat.
  void note_answer(Nanos after);

  // A message came this long after its notice.
  void note_transfer(std::size_t bytes, Nanos took);
  Nanos time_for(std::size_t bytes) const;  // at most

  // This replica was held up for this long, by its host or its disk.
  void note_delay(LocalTime now, Nanos delay);
  void note_late_wake(LocalTime now, Nanos lateness);
  Nanos time_missed() const { return time_missed_; }  // in all its late wake-ups

  // How long those delays would hold up a request that came at a random moment.
  Nanos drag(LocalTime now) const;

  // Leading is more work than following, so one that gives it up would soon look the swifter again.
  void remember_drag(LocalTime now);

 private:
  void age_silences(LocalTime now);
  Nanos heartbeat() const { return Timing(declared_, trip_, 0ns).heartbeat; }
  Nanos recent_drag(LocalTime now) const;

  Nanos declared_{};
  Nanos trip_{};
  std::array<Nanos, 2> silences_{};    // the longest of this period, and of the one before
  std::array<Nanos, 2> own_stalls_{};  // likewise
  std::array<int, 2> long_stalls_{};   // how many a leader had that were not brief
  LocalTime period_ends_;
  Nanos time_missed_{};
  Nanos per_byte_{};
  Nanos drag_{};
  LocalTime dragged_;
  Nanos remembered_{};
  LocalTime forgotten_;
};

}  // namespace fabric::log
