// The judge's own time arithmetic. It shares nothing with the product's, so one mistake cannot hide another.
#pragma once

#include <cstdint>
#include <limits>
#include <map>
#include <optional>

#include "lab/judge/slews.h"
#include "plant/plant.h"

namespace fabric::lab {

inline constexpr double kSampleNanos = 1e9 / 48'000;
inline constexpr Nanos kLateAfter = 5ms;
inline constexpr Nanos kLongestOffset = 2s;

// The frames of one destination, numbered from the epoch. Times here are nominal: true time differs from
// them by an offset that the judge learns from the test signal.
class Grid {
 public:
  // Copies share the `slews`.
  Grid(Rate rate, Nanos link_offset, std::shared_ptr<Slews> slews = nullptr)
      : rate_(rate), link_offset_(link_offset), slews_(std::move(slews)) {}

  // It starts from where the offset is by then, whatever the plant says. False if it is no news. Two changes
  // may begin on one frame, and the answers to two may come in either order.
  bool announce(std::int64_t frame, Nanos offset) const {
    std::map<std::int64_t, Nanos> later;
    for (const Slew* slew = latest(); slew != nullptr; slew = slew->earlier) {
      if (slew->frame == frame && slew->to == offset) return false;
      if (slew->frame > frame) later.emplace(slew->frame, slew->to);
    }
    slews_->add(frame, offset_by(latest(), frame - 1), offset);
    for (const auto& [from, to] : later) slews_->add(from, offset_by(latest(), from - 1), to);
    return true;
  }

  bool has_changes() const { return latest() != nullptr; }

  // By the changes alone, as the registry has it, whatever the frame's node had.
  Nanos announced_offset(std::int64_t frame) const { return offset_by(latest(), frame); }

  // The first frame of the first change that a node lacks, if it gives a frame a certain offset. Changes may
  // agree on a frame, so that is known only within bounds.
  struct Lack {
    static constexpr std::int64_t kNothing = std::numeric_limits<std::int64_t>::max();
    std::int64_t earliest = kNothing;
    std::int64_t latest = kNothing;
  };

  // Nothing, if the frame never had that offset.
  std::optional<Lack> lack_shown_by(std::int64_t frame, Nanos offset) const {
    std::optional<Lack> lack;
    std::int64_t first = Lack::kNothing;
    for (const Slew* slew = latest();; slew = slew->earlier) {
      if (offset_by(slew, frame) == offset) lack = Lack{first, lack ? lack->latest : first};
      if (slew == nullptr) return lack;
      first = std::min(first, slew->frame);
    }
  }

  // From now on the frame is due as its node had it.
  void note_outdated(std::int64_t frame, Nanos offset) const { slews_->outdated[frame] = offset; }

  // True if it would have been so, but for some of the latest changes.
  bool was_first_due_at(std::int64_t frame, Nanos time) const {
    for (const Slew* slew = latest(); slew != nullptr; slew = slew->earlier) {
      if (due_by(slew->earlier, frame - 1) < time && time <= due_by(slew->earlier, frame)) return true;
    }
    return false;
  }

  Nanos start(std::int64_t frame) const { return Nanos{units_before(frame, 1'000'000'000)}; }
  Nanos due(std::int64_t frame) const {
    const Slew* slew = latest();
    if (slew == nullptr || !slews_->outdated.contains(frame)) return due_by(slew, frame);
    return start(frame + 1) + slews_->outdated.at(frame);
  }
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
    while (latest() != nullptr && due(frame) >= time) --frame;
    while (due(frame) < time) ++frame;
    return frame;
  }

 private:
  const Slew* latest() const { return slews_ ? slews_->latest() : nullptr; }
  Nanos due_by(const Slew* slew, std::int64_t frame) const {
    return start(frame + 1) + offset_by(slew, frame);
  }

  // The manual's rule: a sixteenth of a frame period with each frame.
  Nanos offset_by(const Slew* slew, std::int64_t frame) const {
    while (slew != nullptr && slew->frame > frame) slew = slew->earlier;
    if (slew == nullptr) return link_offset_;
    const Nanos most = period() / 16 * (frame + 1 - slew->frame);
    return std::clamp(slew->to, slew->from - most, slew->from + most);
  }

  // Every `num` frames last exactly `den` seconds, and the rest fits in 64 bits. Rounded up.
  std::int64_t units_before(std::int64_t frame, std::int64_t per_second) const {
    const std::int64_t cycle = rate_.den * per_second;
    return frame / rate_.num * cycle + (frame % rate_.num * cycle + rate_.num - 1) / rate_.num;
  }

  Rate rate_;
  Nanos link_offset_;  // at first
  std::shared_ptr<Slews> slews_;
};

inline Grid grid_of(const Destination& destination) { return {destination.rate, destination.link_offset}; }

inline double to_seconds(Nanos time) { return static_cast<double>(time.count()) / 1e9; }
inline double to_ms(Nanos time) { return static_cast<double>(time.count()) / 1e6; }

}  // namespace fabric::lab
