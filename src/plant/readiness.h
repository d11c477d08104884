// The link offset that a route needs: until the last packet of a frame has come, and with two clocks, until
// confirmation has come from each that it had not stepped.
#pragma once

#include <array>
#include <optional>
#include <span>

#include "plant/paths.h"

namespace fabric {

// One flow of a route, and its live_transit in each plane that brings it.
struct Transits {
  FlowId flow = 0;
  std::array<std::optional<Nanos>, 2> in_plane;
  Nanos lean{0};  // the part of each that is due to the two nodes' clocks

  std::optional<Plane> fastest() const;
};

// What a route's frames wait for longest.
struct Need {
  enum class Wait : std::uint8_t { packets, confirmation };

  Nanos link_offset = Nanos::min();
  FlowId flow = 0;
  Plane plane = Plane::red;
  Nanos transit{0};
  Wait wait = Wait::packets;
  Nanos lean{0};  // as in Transits
};

struct Readiness {
  PlaneSet late{false, false};  // planes that would bring the route too late by themselves
  std::optional<Need> unmet;    // if it cannot play, even with each flow on its faster plane
};

// Flows that no plane brings are left out of account.
Readiness readiness(const Plant& plant, const Destination& destination, std::span<const Transits> route);

// What a flow's route to `node` loses to the leans of the clocks at its two ends.
Nanos lean_between(const Paths& paths, FlowId flow, ProcessId node);

// In the planes that the destination takes. `route` may have levels with no flow.
Transits transits(const Plant& plant, const Paths& paths, const Destination& destination, FlowId flow);
Readiness readiness(const Plant& plant, const Paths& paths, const Destination& destination,
                    std::span<const FlowId> route);

// When a link offset that is growing will have settled, if the route is too late for it until then. Otherwise
// the epoch.
PlantTime long_enough_at(const Plant& plant, const Paths& paths, const Destination& destination,
                         std::span<const FlowId> route, PlantTime now);

// How long after the end of a frame at `rate`, and the flow's lag, its last packet may leave. Audio waits for
// the packet that straddles the end. Data leaves as the frame begins, so its figure is negative.
Nanos sent_after_end(const Format& format, Rate rate);

// The latest that a flow next sends, at or after `time` from a frame's end, with its lag left out.
Nanos next_packet(const Format& format, Rate rate, Nanos time);

// When it sends confirmation of its clock, likewise: for the frame's end, or else for its middle.
Nanos confirmation_sent(const Plant& plant, const Flow& flow, Rate rate, bool to_end);

// For example: the audio of "cam1" takes up to 9 ms on the red plane and 3 ms to confirm two clocks, but the
// link offset of "mon1" is 10 ms
std::string describe_late(const Plant& plant, const Need& need, const Destination& destination);

}  // namespace fabric
