// When a destination's frames are due, through the changes that have been made to its link offset on air.
#pragma once

#include <algorithm>
#include <span>

#include "base/time/rate.h"

namespace fabric {

inline constexpr Nanos kShortestLinkOffset = 1ms;
inline constexpr Nanos kLongestLinkOffset = 2s;

// Starting with `frame`, the link offset slews from `before` to `after`. So no frame is lost or repeated, and
// frames stay in order: they only fall due a little further apart, or closer together.
struct OffsetChange {
  FrameNumber frame;
  Nanos before{0};
  Nanos after{0};

  auto operator<=>(const OffsetChange&) const = default;
};

// A view, which must not outlive the changes.
struct OutputTimes {
  Rate rate;
  Nanos settled{0};                       // the link offset once every change is over
  std::span<const OffsetChange> changes;  // in order; one may cut short the one before

  // For each frame. An ST 2110-21 sender may run a tenth fast, and must keep some of that for late wake-ups.
  constexpr Nanos slew() const { return frame_period(rate) / 16; }

  // The first frame that has all of the new offset.
  constexpr FrameNumber end_of(const OffsetChange& change) const {
    return change.frame + (abs(change.after - change.before) - 1ns) / slew();
  }

  constexpr Nanos offset_of(FrameNumber frame) const {
    for (auto change = changes.rbegin(); change != changes.rend(); ++change) {
      if (frame < change->frame) continue;
      if (frame >= end_of(*change)) return change->after;
      const Nanos moved = slew() * (frame - change->frame + 1);
      return change->before + (change->after > change->before ? moved : -moved);
    }
    return changes.empty() ? settled : changes.front().before;
  }

  constexpr PlantTime due(FrameNumber frame) const { return frame_due(frame, rate, offset_of(frame)); }

  // At or after `time`.
  constexpr FrameNumber first_due(PlantTime time) const {
    const FrameNumber if_settled = first_frame_due(time, rate, settled);
    if (changes.empty() || if_settled > end_of(changes.back())) return if_settled;
    FrameNumber low = first_frame_due(time, rate, kLongestLinkOffset);
    for (FrameNumber high = first_frame_due(time, rate, 0ns); low < high;) {
      const FrameNumber middle = low + (high - low) / 2;
      due(middle) < time ? low = middle + 1 : high = middle;
    }
    return low;
  }

  constexpr Nanos offset_at(PlantTime time) const {
    return changes.empty() ? settled : offset_of(first_due(time));
  }

  constexpr PlantTime settled_at() const {
    return changes.empty() ? PlantTime{} : due(end_of(changes.back()));
  }

  // The least and the most that the offset will be from `time` on. Media must come within the first, and be
  // kept for the second.
  constexpr std::pair<Nanos, Nanos> range_from(PlantTime time) const {
    std::pair range(settled, settled);
    if (changes.empty() || time >= settled_at()) return range;
    const auto add = [&](Nanos offset) {
      range = {std::min(range.first, offset), std::max(range.second, offset)};
    };
    const FrameNumber frame = first_due(time);
    add(offset_of(frame));
    for (auto change = changes.rbegin(); change != changes.rend() && change->frame > frame; ++change)
      add(change->before);
    return range;
  }
  constexpr Nanos shortest_from(PlantTime time) const { return range_from(time).first; }
  constexpr Nanos longest_from(PlantTime time) const { return range_from(time).second; }
};

}  // namespace fabric
