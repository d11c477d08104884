// Exact conversions between time, frames, samples and RTP timestamps (ST 2059-1, ST 2110-10).
#pragma once

#include <type_traits>

#include "base/time/instant.h"

namespace fabric {

inline constexpr std::int64_t kNanosPerSecond = 1'000'000'000;
inline constexpr std::int64_t kVideoClockRate = 90'000;
inline constexpr std::int64_t kSampleRate = 48'000;

// Frames a second, as a fraction in lowest terms.
struct Rate {
  std::int64_t num = 50;
  std::int64_t den = 1;

  constexpr bool operator==(const Rate&) const = default;
};

// value * num / den in 128 bits, rounded down. `den` is positive.
constexpr std::int64_t scale_floor(std::int64_t value, std::int64_t num, std::int64_t den) {
  __extension__ using Wide = __int128;
  const Wide product = Wide{value} * num;
  return static_cast<std::int64_t>((product < 0 ? product - (den - 1) : product) / den);
}

constexpr std::int64_t scale_ceil(std::int64_t value, std::int64_t num, std::int64_t den) {
  return -scale_floor(-value, num, den);
}

// The frame being captured at `time`.
constexpr FrameNumber frame_at(PlantTime time, Rate rate) {
  return {scale_floor(epoch_ns(time), rate.num, rate.den * kNanosPerSecond)};
}

constexpr PlantTime frame_start(FrameNumber frame, Rate rate) {
  return PlantTime{Nanos{scale_ceil(frame.value, rate.den * kNanosPerSecond, rate.num)}};
}

// Rounded up: for budgets and sizes, never for stepping through frames.
constexpr Nanos frame_period(Rate rate) { return Nanos{scale_ceil(kNanosPerSecond, rate.den, rate.num)}; }

// As timecode counts them: 30 at 29.97.
constexpr std::int64_t whole_frames_per_second(Rate rate) { return scale_ceil(rate.num, 1, rate.den); }

// When a destination outputs `frame`: one link offset after its capture ends.
constexpr PlantTime frame_due(FrameNumber frame, Rate rate, Nanos link_offset) {
  return frame_start(frame + 1, rate) + link_offset;
}

// The first frame that a destination outputs at or after `time`.
constexpr FrameNumber first_frame_due(PlantTime time, Rate rate, Nanos link_offset) {
  return frame_at(time - link_offset - 1ns, rate);
}

constexpr SampleNumber sample_at(PlantTime time) {
  return {scale_floor(epoch_ns(time), kSampleRate, kNanosPerSecond)};
}

constexpr PlantTime sample_time(SampleNumber sample) {
  return PlantTime{Nanos{scale_ceil(sample.value, kNanosPerSecond, kSampleRate)}};
}

// To the nearest.
constexpr std::int64_t samples_in(Nanos time) {
  return (scale_floor(time.count(), 2 * kSampleRate, kNanosPerSecond) + 1) >> 1;
}

// Frame n owns the samples from first_sample(n) up to first_sample(n + 1).
constexpr SampleNumber first_sample(FrameNumber frame, Rate rate) {
  return {scale_ceil(frame.value, rate.den * kSampleRate, rate.num)};
}

constexpr FrameNumber frame_of(SampleNumber sample, Rate rate) {
  return {scale_floor(sample.value, rate.num, rate.den * kSampleRate)};
}

constexpr std::int64_t max_samples_per_frame(Rate rate) {
  return scale_ceil(kSampleRate, rate.den, rate.num);
}

constexpr RtpTicks frame_ticks(FrameNumber frame, Rate rate) {
  return {scale_floor(frame.value, rate.den * kVideoClockRate, rate.num)};
}

// The nearest frame, which forgives a sender that is a tick out.
constexpr FrameNumber frame_of(RtpTicks ticks, Rate rate) {
  return {(scale_floor(ticks.value, 2 * rate.num, rate.den * kVideoClockRate) + 1) >> 1};
}

// How far wrapping counter `a` is ahead of `b`, taking the short way round.
template <class Wrapping>
constexpr std::make_signed_t<Wrapping> wrapped_lead(Wrapping a, Wrapping b) {
  return static_cast<std::make_signed_t<Wrapping>>(static_cast<Wrapping>(a - b));
}

// The count nearest to `near` whose low bits are `low`.
template <class Wrapping, class Unit>
constexpr Count<Unit> unwrap(Wrapping low, Count<Unit> near) {
  return near + wrapped_lead(low, static_cast<Wrapping>(near.value));
}

}  // namespace fabric
