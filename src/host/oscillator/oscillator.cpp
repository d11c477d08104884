#include "host/oscillator/oscillator.h"

#include <algorithm>
#include <cmath>

namespace fabric {
namespace {

// Wander is a quadratic spline through seeded knots, about 69 s apart.
constexpr int kKnotShift = 36;
constexpr std::int64_t kKnotNanos = std::int64_t{1} << kKnotShift;
constexpr double kKnotSeconds = kKnotNanos * 1e-9;

}  // namespace

// With knots within ±A and T apart, the rate changes by at most 4A/T² a second.
Oscillator::Oscillator(const ClockSpec& spec, TrueTime plant_start, std::uint64_t seed)
    : start_(epoch_ns(plant_start)),
      seed_(seed),
      amplitude_(spec.wander_ppb_per_s * kKnotSeconds * kKnotSeconds / 4),
      stretches_{{0, spec.offset.count(), spec.drift_ppm * 1e-6}} {}

LocalTime Oscillator::read(TrueTime time) const {
  const std::int64_t elapsed = epoch_ns(time) - start_;
  std::size_t index = stretches_.size() - 1;
  while (index > 0 && stretches_[index].from > elapsed) --index;
  return LocalTime{Nanos{epoch_ns(time) + error(stretches_[index], elapsed)}};
}

TrueTime Oscillator::when(LocalTime reading) const {
  const std::int64_t target = epoch_ns(reading) - start_;
  const auto began = [this](const Stretch& stretch) { return stretch.from + error(stretch, stretch.from); };
  std::size_t index = stretches_.size() - 1;
  while (index > 0 && began(stretches_[index]) > target) --index;

  const Stretch& stretch = stretches_[index];
  const auto ahead = static_cast<double>(target - stretch.from - stretch.offset);
  std::int64_t elapsed = stretch.from + static_cast<std::int64_t>(ahead / (1 + stretch.drift));
  for (int round = 0; round < 2; ++round) elapsed = target - error(stretch, elapsed);
  if (elapsed + error(stretch, elapsed) < target) ++elapsed;
  if (index + 1 < stretches_.size()) elapsed = std::min(elapsed, stretches_[index + 1].from);
  return TrueTime{Nanos{start_ + elapsed}};
}

void Oscillator::add_fault(TrueTime at, Nanos step, double ppm) {
  const Stretch last = stretches_.back();
  const std::int64_t from = std::max(epoch_ns(at) - start_, last.from);
  const std::int64_t drifted = std::llround(last.drift * static_cast<double>(from - last.from));
  stretches_.push_back({from, last.offset + drifted + step.count(), last.drift + ppm * 1e-6});
}

std::int64_t Oscillator::error(const Stretch& stretch, std::int64_t elapsed) const {
  const double drifted = stretch.drift * static_cast<double>(elapsed - stretch.from);
  return stretch.offset + static_cast<std::int64_t>(drifted + wander(elapsed));
}

double Oscillator::wander(std::int64_t elapsed) const {
  if (amplitude_ == 0 || elapsed <= 0) return 0;
  const std::int64_t index = elapsed >> kKnotShift;
  const double part = static_cast<double>(elapsed & (kKnotNanos - 1)) / kKnotNanos;
  const double before = (1 - part) * (1 - part) / 2;
  const double after = part * part / 2;
  return amplitude_ *
         (before * knot(index) + (1 - before - after) * knot(index + 1) + after * knot(index + 2));
}

// From -1 to 1. The first two are zero, so that the plant starts with exactly the stated offset and drift.
double Oscillator::knot(std::int64_t index) const {
  if (index < 2) return 0;
  std::uint64_t bits = (seed_ + 1) * 0x9e3779b97f4a7c15 + static_cast<std::uint64_t>(index);
  for (int round = 0; round < 2; ++round) bits = (bits ^ (bits >> 31)) * 0xd6e8feb86659fd93;
  return static_cast<double>(static_cast<std::int64_t>(bits)) * 0x1p-63;
}

}  // namespace fabric
