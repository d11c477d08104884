// When each process on a hurried route must have sent on the end of a frame. Times count from that end.
//
// A process may keep such an appointment at any wake-up after the media has come. So the wider the gaps
// between them, the more share one wake-up and one send, with each other and with the slots.
#pragma once

#include <span>

#include "plant/plant.h"

namespace fabric {

// After a frame's end, its links have been checked twice over. Confirmation of a clock that goes sooner may
// be held back.
inline constexpr Nanos kLinksChecked = 1900us;

struct Schedule {
  std::size_t unhurried = 0;  // routers at the start of the path, which keep to their slots
  Nanos closes{0};            // for the process before those
  Nanos arrives{0};           // at the destination's node
  Nanos gap{0};               // each router has the media this long before it closes
};

// When the process before one that `closes` must send, over `way`.
Nanos closing_upstream(Nanos closes, Nanos gap, const LinkTiming& way);

// A flow that `confirms` must also bring confirmation of its clock. Paths are as Paths::path gives them.
Schedule schedule_hurry(const Plant& plant, const Destination& destination, FlowId flow, bool confirms,
                        std::span<const Port> path);

// With no gaps, for the process at the start of `path` to send it on.
Nanos earliest_closing(const Plant& plant, FlowId flow, Rate rate, bool confirms, std::span<const Port> path);

}  // namespace fabric
