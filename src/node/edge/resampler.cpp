#include "node/edge/resampler.h"

#include <samplerate.h>

#include <algorithm>
#include <cmath>
#include <utility>

namespace fabric::edge {
namespace {

constexpr double kLeastDrift = 3e-6;  // below this the two are taken for one clock
constexpr double kLanding = 1e-4;     // the speed at which it goes back to a whole sample

double samples_in(Nanos time) { return std::chrono::duration<double>(time).count() * kSampleRate; }

}  // namespace

void Resampler::Delete::operator()(SRC_STATE_tag* state) const { src_delete(state); }

void Resampler::stop() {
  is_engaged_ = is_coasting_ = false;
  fraction_ = 0;
  next_.reset();
}

std::optional<std::int64_t> Resampler::fetch(const Buffer& buffer, std::int64_t index, double late,
                                             const Steering& steering, MutableBytes out) {
  const double leeway = samples_in(steering.leeway);
  if (!is_engaged_ && std::abs(late) <= leeway)
    return buffer.fetch(index, out) > 0 ? std::optional(0) : std::nullopt;
  is_engaged_ = true;
  const auto samples = static_cast<std::int64_t>(out.size() / format_.instant_bytes());

  // The library's first sample out lies on its first in, so it can begin only on a whole one.
  if (std::exchange(next_, std::nullopt) != index) {
    int error = 0;
    if (!state_) state_.reset(src_new(SRC_SINC_MEDIUM_QUALITY, static_cast<int>(format_.channels), &error));
    fraction_ = 0;
    fed_to_ = index - kReach;
    if (!state_ || src_reset(state_.get()) != 0 || !convert(buffer, index + kReach, kReach, 0))
      return std::nullopt;
  }

  const bool lands =
      std::abs(steering.drift) < kLeastDrift && std::abs(late - std::round(late)) < 0.9 * leeway;
  const double error = (lands ? std::round(late) : late) - fraction_;
  const double wanted =
      error / samples_in(steering.settles) + (lands ? std::copysign(kLanding, error) : steering.drift);
  double speed = std::clamp(wanted, -steering.fastest, steering.fastest);
  const bool has_landed = lands && std::abs(error) <= std::abs(speed) * static_cast<double>(samples);
  if (has_landed) speed = error / static_cast<double>(samples);
  if (!convert(buffer, index + samples + kReach, samples, speed)) return std::nullopt;

  const auto full = static_cast<float>(1 << (8 * format_.sample_bytes - 1));
  for (std::size_t at = 0; const float each : out_) {
    const auto value = static_cast<std::uint32_t>(std::lrint(std::clamp(each * full, -full, full - 1)));
    for (unsigned byte = format_.sample_bytes; byte-- > 0;)
      out[at++] = static_cast<std::uint8_t>(value >> 8 * byte);
  }
  fraction_ += speed * static_cast<double>(samples);
  const std::int64_t moved = std::llround(fraction_);
  fraction_ -= static_cast<double>(moved);
  next_ = index + samples - moved;
  if (has_landed) stop();
  return moved;
}

// Offers the library the sound up to `until`, of which it takes what it needs.
bool Resampler::convert(const Buffer& buffer, std::int64_t until, std::int64_t samples, double speed) {
  const std::int64_t offered = std::max<std::int64_t>(until - fed_to_, 1);
  bytes_.resize(offered * format_.instant_bytes());
  if (buffer.fetch(fed_to_, bytes_) == 0) return false;
  in_.resize(offered * format_.channels);
  for (std::size_t at = 0; float& each : in_) {
    std::uint32_t value = 0;
    for (unsigned byte = 0; byte < format_.sample_bytes; ++byte)
      value |= std::uint32_t{bytes_[at++]} << (24 - 8 * byte);
    each = static_cast<float>(static_cast<std::int32_t>(value)) * 0x1p-31F;
  }
  out_.resize(samples * format_.channels);
  SRC_DATA data{.data_in = in_.data(),
                .data_out = out_.data(),
                .input_frames = offered,
                .output_frames = samples,
                .src_ratio = 1 / (1 - speed)};
  // A ratio that is set beforehand holds for every sample, so the position is known exactly.
  if (src_set_ratio(state_.get(), data.src_ratio) != 0 || src_process(state_.get(), &data) != 0) return false;
  fed_to_ += data.input_frames_used;
  return data.output_frames_gen == samples;
}

}  // namespace fabric::edge
