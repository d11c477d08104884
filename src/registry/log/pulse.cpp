#include "registry/log/pulse.h"

#include <cmath>

#include "registry/log/timing.h"

namespace fabric::log {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr std::size_t kWorthTiming = 16U << 10U;
constexpr std::size_t kLargestMessage = 16U << 20U;

}  // namespace

// Every host has a long stall now and then, which says little of the next. A request waits those out only if
// leaders keep having them, since the lead would otherwise go round and round.
Timing Pulse::timing(LocalTime now) {
  age_silences(now);
  const Nanos stall = 2 * std::ranges::max(silences_);
  const Nanos any = std::max(stall, 2 * std::ranges::max(own_stalls_));
  const bool recurs = long_stalls_[0] + long_stalls_[1] > 1;
  return {declared_, trip_, stall, recurs ? any : std::min(any, Timing::kBriefStall)};
}

void Pulse::age_silences(LocalTime now) {
  if (now < period_ends_) return;
  silences_ = {0ns, silences_[0]};
  own_stalls_ = {0ns, own_stalls_[0]};
  long_stalls_ = {0, long_stalls_[0]};
  period_ends_ = now + kSilencePeriod;
}

// A silence that no patience would have outlasted was a failure, and says nothing of the weather.
void Pulse::note_silence(LocalTime now, Nanos silence, Nanos missed) {
  age_silences(now);
  const Nanos stall = silence - heartbeat();
  if (stall > Timing::kMostStall) return;
  silences_[0] = std::max(silences_[0], stall);
  if (stall - missed > Timing::kBriefStall) ++long_stalls_[0];
}

// It follows the quickest answers, and takes 22 slow ones to double.
void Pulse::note_answer(Nanos after) {
  trip_ = std::clamp(after - heartbeat(), declared_, trip_ + trip_ / 32);
}

void Pulse::note_transfer(std::size_t bytes, Nanos took) {
  if (bytes >= kWorthTiming) per_byte_ = took / static_cast<std::int64_t>(bytes);
}

Nanos Pulse::time_for(std::size_t bytes) const {
  return std::clamp(2 * per_byte_, kLeastPerByte, kMostPerByte) *
         static_cast<std::int64_t>(std::min(bytes, kLargestMessage));
}

void Pulse::note_delay(LocalTime now, Nanos delay) {
  delay = std::min(delay, kLongestDelay);
  drag_ = recent_drag(now) + delay * delay.count() / (2 * kDragWindow.count());
  dragged_ = now;
}

// A stall begins unseen, while the replica sleeps: on average half a heartbeat before it was to wake. The
// leader's host is likely to have the same weather, and may be this one.
void Pulse::note_late_wake(LocalTime now, Nanos lateness) {
  const Nanos stall = lateness + std::min(lateness, heartbeat() / 2);
  time_missed_ += lateness;
  note_delay(now, stall);
  age_silences(now);
  if (stall <= Timing::kMostStall) own_stalls_[0] = std::max(own_stalls_[0], stall);
}

Nanos Pulse::recent_drag(LocalTime now) const {
  return std::chrono::duration_cast<Nanos>(drag_ * std::exp(Seconds(dragged_ - now) / kDragWindow));
}

Nanos Pulse::drag(LocalTime now) const {
  return std::max(recent_drag(now), now < forgotten_ ? remembered_ : 0ns);
}

void Pulse::remember_drag(LocalTime now) {
  remembered_ = recent_drag(now);
  forgotten_ = now + kDragRemembered;
}

}  // namespace fabric::log
