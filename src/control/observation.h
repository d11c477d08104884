#pragma once

#include "base/media/mark.h"
#include "control/timeline.h"

namespace fabric {

// Of an output that keeps losing frames.
struct Losses {
  std::uint32_t frames = 0;  // within timing::kLossWindow
  Mark mark = Mark::none;    // of the latest; none if it was skipped or written late
  std::uint8_t level = 0;
  bool unbroken = false;  // the present run is so long that nothing is playing between the losses

  bool operator==(const Losses&) const = default;
};

// By plane, within timing::kSpellWindow: the most that any of a route's paths has had.
using LossSpellCounts = std::array<std::uint8_t, std::size(kPlanes)>;

// The fallback that plays in place of a destination's route.
struct Standin {
  Flows flows;
  std::uint8_t rank = 0;    // among its fallbacks, from 1. With none, the rest mean nothing
  Mark cause = Mark::none;  // of the last frame that the route lost, like the next
  std::uint8_t level = 0;
  bool returning = false;  // the route is coming again, and has yet to stay well for long enough

  bool operator==(const Standin&) const = default;
};

// What a node says of one destination's latest frame.
struct Observation {
  Flows active;                     // its route, though a fallback may be playing
  Mark mark = Mark::no_routes_yet;  // of the first routed level that has one
  std::uint8_t marked_level = 0;
  Alignment alignment = Alignment::none;
  Protection protection = Protection::none;
  Losses losses;
  PlaneSet carriers;            // the others have been losing or delaying its media for a while
  bool unsent = false;          // its plain RTP is not leaving the host
  std::uint32_t within_us = 0;  // if it is `bounded`
  LossSpellCounts loss_spells{};
  Standin standin = {};

  const Flows& on_air() const { return standin.rank != 0 ? standin.flows : active; }
  bool operator==(const Observation&) const = default;
};

}  // namespace fabric
