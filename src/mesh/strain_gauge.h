// Whether a process keeps up, judged from how late its turns are. journal/weather.md has the reasons.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <optional>

#include "base/io/counters.h"
#include "base/time/instant.h"
#include "plant/strain.h"

namespace fabric {

class StrainGauge {
 public:
  explicit StrainGauge(LocalTime now) : last_(now) {}

  // For every turn. The second is given when the next is due, and returns that.
  Strain begin_turn(LocalTime now, double cpu_share = 0, double kernel_share = 0);
  LocalTime expect_turn(LocalTime due) { return due_ = std::max(due, last_); }

  Strain strain() const { return strain_; }  // for any thread

  double usual_share() const { return usual_share_; }  // of its host's CPUs, like the next
  double latest_share() const { return latest_share_; }

  // While a node has shed outputs, the room that this makes is for them, and not for the second plane.
  void set_shedding(bool on) { shedding_ = on; }

  // Its network holds it up, which counts as being slow.
  void note_queue();

  // The third longest stall of the last 5 to 10 s, since one or two say little of the next. Waits for CPUs
  // that the plant itself fills are no stalls: working ahead of them would only add to the load.
  Nanos recurring_stall() const { return fills_its_cpus() ? 0ns : longest_.back(); }
  Nanos longest_stall() const { return fills_its_cpus() ? 0ns : longest_.front(); }

  // True once, when the long waits of an overload are over. They say nothing of the turns to come.
  bool take_recovery();
  bool is_starting_up() const;  // nor do the waits of its first seconds

  void count(const CounterSink& sink) const;

 private:
  // Goes on when its debt is full, and off when that is paid. What the plant does about it also ends its
  // cause, so one that comes back soon stays on twice as long.
  struct Alarm {
    void note(Nanos age, Nanos change);

    Nanos debt{0};
    Nanos hold{0};
    Nanos changed_at{0};
    bool on = false;
  };
  // Of its CPUs. The rest is for a big salvo to sources that nobody was watching.
  static constexpr double kFullAt = 0.66;

  using Longest = std::array<Nanos, 3>;  // the longest first

  void note(Nanos late, Nanos elapsed);
  void note_share(double cpu_share, Nanos elapsed);
  bool fills_its_cpus() const { return overloaded_.on && recent_share_ > full_at_; }
  double lasting_share() const { return std::min(recent_share_, usual_share_); }
  void announce(Strain strain);

  LocalTime last_;
  LocalTime due_ = last_;
  Nanos age_{0};  // which no step of the oscillator moves far
  Alarm slow_;
  Alarm overloaded_;
  Alarm saturated_;
  Alarm swamped_;
  bool full_ = false;
  bool shedding_ = false;
  bool share_explains_ = false;  // the last overload
  double latest_share_ = 0;
  double recent_share_ = 0;
  double usual_share_ = 0;
  std::optional<Nanos> queued_at_;  // by `age_`: its last long wait in an overload
  Nanos late_at_ = -1h;             // by `age_`, as is the next
  Nanos relieved_at_ = -1h;         // when it was last overloaded, or still full after that
  Nanos full_until_{0};
  double full_at_ = kFullAt;
  std::atomic<Strain> strain_ = Strain::none;
  Longest longest_{};
  Longest this_period_{};
  Nanos period_began_{0};
  Nanos time_lost_{0};
};

}  // namespace fabric
