// What is wrong with a foreign stream, and what mends it, in plain words.
#pragma once

#include "base/media/input_trouble.h"
#include "registry/diagnosis/why.h"

namespace fabric::diagnosis {

Finding explain_input(const Plant& plant, FlowId flow, InputTrouble trouble);

// For a level of the route that is marked beside an earlier one.
Finding explain_out_of_step(const Plant& plant, std::span<const FlowId> route, std::size_t level);

// Whether it can leave nothing at all to play.
constexpr bool stops_playing(InputFault fault) {
  return fault != InputFault::none && fault <= InputFault::lossy;
}

// Whether it costs frames, and not only protection or proof.
constexpr bool costs_frames(InputFault fault) {
  return fault != InputFault::none && fault < InputFault::weak_leg;
}

}  // namespace fabric::diagnosis
