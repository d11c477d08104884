// The judge's own time arithmetic. It shares nothing with the product's, so one mistake cannot hide another.
#pragma once

#include <cstdint>

#include "plant/plant.h"

namespace fabric::lab {

inline constexpr double kSampleNanos = 1e9 / 48'000;
inline constexpr Nanos kLateAfter = 5ms;

// The frames of one destination, numbered from the epoch. Times here are nominal: true time differs from
// them by an offset that the judge learns from the test signal.
class Grid {
 public:
  Grid(Rate rate, Nanos link_offset) : rate_(rate), link_offset_(link_offset) {}

  Nanos start(std::int64_t frame) const { return Nanos{units_before(frame, 1'000'000'000)}; }
  Nanos due(std::int64_t frame) const { return start(frame + 1) + link_offset_; }
  std::int64_t first_sample(std::int64_t frame) const { return units_before(frame, 48'000); }
  Nanos period() const { return start(1); }
  std::int64_t whole_rate() const { return (rate_.num - 1) / rate_.den + 1; }

  // How long after the frame's start its first sample is captured.
  double sample_phase_ns(std::int64_t frame) const {
    const std::int64_t over = frame % rate_.num * rate_.den * 48'000 % rate_.num;
    return over == 0 ? 0
                     : kSampleNanos * static_cast<double>(rate_.num - over) / static_cast<double>(rate_.num);
  }

  std::int64_t first_due_at(Nanos time) const {
    auto frame = static_cast<std::int64_t>(static_cast<double>((time - link_offset_).count()) / 1e9 *
                                           static_cast<double>(rate_.num) / static_cast<double>(rate_.den)) -
                 3;
    while (due(frame) < time) ++frame;
    return frame;
  }

 private:
  // Every `num` frames last exactly `den` seconds, and the rest fits in 64 bits. Rounded up.
  std::int64_t units_before(std::int64_t frame, std::int64_t per_second) const {
    const std::int64_t cycle = rate_.den * per_second;
    return frame / rate_.num * cycle + (frame % rate_.num * cycle + rate_.num - 1) / rate_.num;
  }

  Rate rate_;
  Nanos link_offset_;
};

inline Grid grid_of(const Destination& destination) { return {destination.rate, destination.link_offset}; }

inline double to_seconds(Nanos time) { return static_cast<double>(time.count()) / 1e9; }
inline double to_ms(Nanos time) { return static_cast<double>(time.count()) / 1e6; }

}  // namespace fabric::lab
