#include "node/edge/audio_delay.h"

#include <algorithm>
#include <utility>

#include "node/edge/times.h"

namespace fabric::edge {

AudioDelay::AudioDelay(Input& input, const Format& format)
    : input_(input), line_(make_buffer(format, kMaxAudioDelay + 2 * kLongestSoundPacket)) {}

bool AudioDelay::samples(SampleNumber first, TrueTime captured, MutableBytes out) {
  // Capture may be behind the oldest value that the registry still keeps.
  if (const std::int64_t* delay = value_at(schedule_, sample_time(first))) delay_ = *delay;
  if (schedule_.empty()) delay_ = 0;
  if (!began_) {
    began_ = first;
    is_first_ = schedule_.empty() || schedule_.begin()->first > sample_time(first) - kHeardLate;
  }
  if (std::exchange(generation_, input_.generation()) != input_.generation()) line_->clear();
  const bool present = input_.samples(first, captured, out);
  if (present) line_->store(first.value, {.payload = out});
  const PlantTime time = sample_time(first);
  const Cohort cohort = input_.cohort(time);
  const std::optional<PlantTime> placed = input_.placed(time);
  const std::optional<PlantTime> before = std::exchange(placed_, placed);
  const bool only_crept = before && placed && abs(*placed - *before) < 2s / double{kSampleRate};
  // What has not been moved since is renumbered with the rest of its stream, unless that has stopped.
  if ((before == placed || only_crept) && !cohorts_.empty() &&
      (cohort.family != 0 || cohorts_.rbegin()->second == cohort)) {
    cohorts_.rbegin()->second = cohort;
  } else {
    while (cohorts_.size() > 1 && std::next(cohorts_.begin())->first < time - kMaxAudioDelay - kHeardLate)
      cohorts_.erase(cohorts_.begin());
    // Any number but a delay may stay through a move, though what the line holds has not moved with its
    // picture.
    for (auto& [from, held] : cohorts_)
      held = held.family != 0 && !held.is_delay() ? Cohort::last_resort() : held;
    cohorts_[time] = cohort;
  }
  if (line_->fetch(first.value - delay_, out) > 0) return true;
  std::ranges::fill(out, 0);
  return present && is_first_ && first - delay_ < *began_;
}

Cohort AudioDelay::cohort(PlantTime captured) const {
  const Cohort* cohort = value_at(cohorts_, sample_time(sample_at(captured) - delay_));
  return cohort != nullptr ? *cohort : Cohort{};
}

}  // namespace fabric::edge
