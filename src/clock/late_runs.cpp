#include "clock/late_runs.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace fabric::clock {

void LateRuns::Run::add(const Message& message, double tolerance) {
  if (in_a_row == 0) {
    *this = {.on_time = on_time, .latest = message.left, .in_a_row = 1, .least = message.excess};
    return;
  }
  if (message.level && std::abs(message.excess - level) > 2 * tolerance) {
    level = message.excess;
    level_since = latest;
  }
  const Nanos gap = abs(message.left - std::exchange(latest, message.left));
  stalled = stalled || gap > kShortestBlip;
  // Messages that pass together may share one stall.
  if (message.level || (std::abs(message.excess - least) < tolerance && to_double(gap) > tolerance)) ++equals;
  least = std::min(least, message.excess);
  if (!message.held_up) in_a_row = gap > kShortestBlip ? 1 : in_a_row + 1;
  // A step makes all equally late, but for any that noise adds to, and a queue may add to them all. A host
  // that keeps stalling makes two so by chance.
  more_than_noise = more_than_noise || equals > (stalled ? 1 : 0) || in_a_row >= kTooManyForNoise;
}

bool LateRuns::Run::could_hide_a_blip(LocalTime until) const {
  return more_than_noise && abs(until - on_time) > kShortestReroutedBlip;
}

bool LateRuns::Run::is_reroute_with(const Run& other, const LinkFilter& link) const {
  if (level == 0 || std::abs(level - other.level) > 2 * link.tolerance()) return false;
  // One way may be rerouted first. But a step passes lateness from one way to the other, and those messages
  // that are then on the link overlap.
  const Nanos overlap = std::min(latest, other.latest) - std::max(level_since, other.level_since);
  return abs(level_since - other.level_since) < kShortestReroutedBlip || overlap > to_nanos(link.one_way());
}

std::optional<LocalTime> LateRuns::add(std::size_t way, const Message& message, const LinkFilter& link) {
  if (message.late) {
    runs_[way].add(message, link.tolerance());
    return std::nullopt;
  }
  const Run ended = std::exchange(runs_[way], {message.left});
  if (const std::optional<Run> other = std::exchange(excused_[way], std::nullopt)) {
    const bool together = abs(ended.latest - other->latest) < kShortestReroutedBlip;
    return together ? std::nullopt : std::optional(std::min(ended.on_time, other->on_time));
  }
  if (ended.is_reroute_with(runs_[1 - way], link)) {
    excused_[1 - way] = ended;
    return std::nullopt;
  }
  return ended.could_hide_a_blip(message.left) ? std::optional(ended.on_time) : std::nullopt;
}

bool LateRuns::is_unexplained(std::size_t way, const LinkFilter& link) const {
  const Run& run = runs_[way];
  if (excused_[way]) return run.latest - excused_[way]->latest >= kShortestReroutedBlip;
  return run.more_than_noise && !run.is_reroute_with(runs_[1 - way], link);
}

std::optional<Nanos> LateRuns::hiding(const LinkFilter& link) const {
  for (std::size_t way = 0; way < runs_.size(); ++way) {
    const Run& run = runs_[way];
    if (is_unexplained(way, link) && run.could_hide_a_blip(run.latest)) return to_nanos(run.least);
  }
  return std::nullopt;
}

}  // namespace fabric::clock
