// What a flow costs in time, packets and bits.
#pragma once

#include <span>

#include "plant/plant.h"

namespace fabric {

// Backfill may get this far ahead of what a link can carry. The rest goes in its spare capacity.
inline constexpr Nanos kBackfillQueue = 1ms;

// On a trunk, a compressed frame begins with its length.
inline constexpr std::size_t kFrameLengthBytes = 4;

// The size of the format's largest RTP packet, with all its headers.
std::size_t largest_packet(const Format& format);

// Rounded up, for audio. For video with no stated count, the fewest that fit `max_bytes` each.
std::int64_t packets_per_frame(const Format& format, std::size_t max_bytes = kMaxRtpBytes);

// A compressed frame is shared evenly among its packets, so their size varies, and a trunk pads a datagram
// that they do not fill. So this many small ones share a datagram, which keeps it seven eighths full. A big
// flow has batches to itself, and those need no padding.
constexpr std::int64_t packets_per_datagram(const Format& format) {
  return format.compressed() && !format.big() ? 8 : 1;
}

// The largest RTP packet that a trunk over this link carries.
std::size_t packet_room(const Link& link);

// Bits a second on a trunk, at most: the content, and more for each packet than its share of labels.
std::int64_t trunk_bit_rate(const Format& format);

// What to plan for, on the way in to a port and out of it: the file's figures, or what is measured if that is
// more. So everything here follows the measurements if its ports come from Paths.
LinkTiming inbound(const Plant& plant, const Port& port);
LinkTiming outbound(const Plant& plant, const Port& port);

// The soonest that anything crosses. The file's figure is no floor here, since it may be generous.
Nanos least_inbound(const Plant& plant, const Port& port);
Nanos least_outbound(const Plant& plant, const Port& port);

inline Nanos worst_delay(const LinkTiming& way) { return way.steady + way.spread; }

// What a process may add to hurried media. A plant that states a tick allows that.
Nanos hop_time(const Plant& plant);

// The longest that the end of a frame takes to the start of `path` (as Paths::path gives it) when it is
// hurried: the flow's lag, each link's worst delay, and a hop time at each process.
Nanos live_transit(const Plant& plant, FlowId flow, std::span<const Port> path);

enum class FramePoint : std::uint8_t { middle, end };

// From a point in a frame until the packets that a source node sends vouch for its clock through that
// instant.
Nanos confirmation_time(const Plant& plant, ProcessId node, FramePoint point = FramePoint::end);

// The round trip to it.
Nanos furthest_parent(const Plant& plant, ProcessId node);

// There and back over `path`, with each link at its worst.
Nanos round_trip(const Plant& plant, std::span<const Port> path);

// How much of each flow's past is kept: the largest link offset and two frames. Visits every destination.
Nanos backlog_time(const Plant& plant);

// When links are added or removed, flows move in one plane and then in the other, in steps that allow for
// round trips of about 130 ms. This is what each step needs besides, on a plant with longer ones.
Nanos extra_move_time(const Plant& before, const Plant& after);

}  // namespace fabric
