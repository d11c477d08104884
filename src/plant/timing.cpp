#include "plant/timing.h"

#include <algorithm>

#include "base/wire/trunk.h"
#include "plant/region.h"
#include "plant/timetable.h"

namespace fabric {
namespace {

constexpr std::size_t kRtpHeaderBytes = 12 + 20;             // with the longer form of the clock stamp
constexpr std::size_t kTrunkOverhead = 1500 - kMaxRtpBytes;  // IP, UDP, trunk header and label
constexpr std::size_t kExtendedSequenceBytes = 2;
constexpr std::size_t kRowHeaderBytes = 6;

constexpr Nanos kHurriedHop = 500us;  // a wake-up, and a lull if it is one of many

constexpr std::size_t divide_up(std::size_t a, std::size_t b) { return (a + b - 1) / b; }

// A frame's pixel groups are shared evenly among its packets, which may start anywhere in a row.
std::size_t video_packet_bytes(const Format& format, std::size_t packets) {
  if (format.compressed()) {
    return wire::kRtpHeaderBytes +
           divide_up(kFrameLengthBytes + format.max_frame_bytes(), packets) * packets_per_datagram(format);
  }
  const std::size_t row = std::max(format.width / 2, 1U);
  const std::size_t total = row * format.height;
  const std::size_t groups = divide_up(total, packets);
  const bool whole_rows = total % packets == 0 && groups % row == 0;
  const std::size_t rows = whole_rows ? groups / row : divide_up(groups - 1, row) + 1;
  return kRtpHeaderBytes + kExtendedSequenceBytes + rows * kRowHeaderBytes + groups * format.group_bytes();
}

// No path has more than all the links of its plane, or takes longer one way than a link offset.
Nanos round_trip_bound(const Plant& plant) {
  Nanos longest{0};
  for (const Plane plane : kPlanes) {
    Nanos all{0};
    for (const Link& link : plant.links) {
      if (link.media && link.planes.has(plane)) all += worst_delay(link.a_to_b) + worst_delay(link.b_to_a);
    }
    longest = std::max(longest, all);
  }
  Nanos offset{0};
  for (const Destination& destination : plant.destinations.stored()) {
    offset = std::max(offset, destination.times().longest_from(plant.edition.made));
    if (2 * offset >= longest) break;
  }
  return std::min(longest, 2 * offset);
}

const LinkTiming& stated_inbound(const Plant& plant, const Port& port) {
  const Link& link = plant.links[port.link];
  return port.peer == link.a ? link.a_to_b : link.b_to_a;
}

const LinkTiming& stated_outbound(const Plant& plant, const Port& port) {
  const Link& link = plant.links[port.link];
  return port.peer == link.a ? link.b_to_a : link.a_to_b;
}

}  // namespace

std::int64_t packets_per_frame(const Format& format, std::size_t max_bytes) {
  if (format.essence == Essence::data) return 1;
  if (format.essence == Essence::audio) {
    return scale_ceil(max_samples_per_frame(format.rate), 1, format.samples_per_packet);
  }
  if (format.packets_per_frame != 0) return format.packets_per_frame;
  if (format.compressed()) {
    return static_cast<std::int64_t>(
        divide_up(kFrameLengthBytes + format.max_frame_bytes(),
                  (max_bytes - wire::kRtpHeaderBytes) / packets_per_datagram(format)));
  }
  const std::size_t fields = format.interlaced ? 2 : 1;
  std::size_t packets = divide_up(format.max_frame_bytes(), max_bytes * fields) * fields;
  while (video_packet_bytes(format, packets) > max_bytes) packets += fields;
  return static_cast<std::int64_t>(packets);
}

std::size_t largest_packet(const Format& format) {
  if (format.essence == Essence::video) return video_packet_bytes(format, packets_per_frame(format));
  if (format.essence == Essence::data) return kRtpHeaderBytes + format.data_bytes;
  return kRtpHeaderBytes + format.samples_per_packet * format.instant_bytes();
}

std::size_t packet_room(const Link& link) { return std::min(link.mtu - kTrunkOverhead, kMaxRtpBytes); }

// A busy link's slots are sent in parts, so each packet may be a run by itself.
std::int64_t trunk_bit_rate(const Format& format) {
  constexpr std::int64_t kDatagram = 1500;
  constexpr std::int64_t kRuns = kDatagram - wire::kIpAndUdpBytes - wire::kKindBytes;
  const auto a_second = [](std::size_t bytes, std::int64_t times, std::int64_t seconds) {
    return scale_ceil(8 * static_cast<std::int64_t>(bytes), times * kDatagram, seconds * kRuns);
  };
  if (format.essence == Essence::audio) {
    return a_second(wire::kRunLabelBytes + format.samples_per_packet * format.instant_bytes(), kSampleRate,
                    format.samples_per_packet);
  }
  if (format.compressed()) {
    const std::size_t packets = packets_per_frame(format);
    const std::size_t labels = divide_up(packets, packets_per_datagram(format));
    return a_second((wire::kRunLabelBytes + wire::kTagBytes) * labels +
                        divide_up(kFrameLengthBytes + format.max_frame_bytes(), packets) * packets,
                    format.rate.num, format.rate.den);
  }
  const std::size_t content = format.essence == Essence::data ? format.data_bytes : format.max_frame_bytes();
  return a_second(wire::kRunLabelBytes * packets_per_frame(format) + content, format.rate.num,
                  format.rate.den);
}

LinkTiming inbound(const Plant& plant, const Port& port) {
  const LinkTiming& way = stated_inbound(plant, port);
  return {way.steady + std::max(port.deviation, 0ns) + port.skew, way.spread};
}

LinkTiming outbound(const Plant& plant, const Port& port) {
  const LinkTiming& way = stated_outbound(plant, port);
  return {way.steady + std::max(port.deviation, 0ns) - port.skew, way.spread};
}

Nanos least_inbound(const Plant& plant, const Port& port) {
  return std::max(stated_inbound(plant, port).steady + port.deviation, 0ns);
}

Nanos least_outbound(const Plant& plant, const Port& port) {
  return std::max(stated_outbound(plant, port).steady + port.deviation, 0ns);
}

Nanos hop_time(const Plant& plant) { return plant.tick <= kLongestBeat ? plant.tick : kHurriedHop; }

Nanos live_transit(const Plant& plant, FlowId flow, std::span<const Port> path) {
  Nanos transit = plant.flows[flow].lag + hop_time(plant);
  for (const Port& port : path) transit += worst_delay(inbound(plant, port)) + hop_time(plant);
  return transit;
}

// Two exchanges, since noise spoils one in a hundred and a parent may be lost, and the furthest parent's
// answer.
Nanos confirmation_time(const Plant& plant, ProcessId node, FramePoint point) {
  const Nanos between_exchanges = point == FramePoint::end ? 2ms : 4ms;
  return 2 * std::max(between_exchanges, hop_time(plant)) + furthest_parent(plant, node);
}

Nanos furthest_parent(const Plant& plant, ProcessId node) {
  Nanos furthest{0};
  for (const Port& port : plant.processes[node].ports) {
    if (!plant.links[port.link].removed) furthest = std::max(furthest, round_trip(plant, {&port, 1}));
  }
  return furthest;
}

Nanos round_trip(const Plant& plant, std::span<const Port> path) {
  Nanos time{0};
  for (const Port& port : path)
    time += worst_delay(inbound(plant, port)) + worst_delay(outbound(plant, port));
  return time;
}

Nanos backlog_time(const Plant& plant) {
  Nanos offset{0};
  Rate slowest = plant.house_rate;
  for (const Destination& destination : plant.destinations.stored()) {
    offset = std::max(offset, destination.times().longest_from(plant.edition.made));
    if (destination.rate.num * slowest.den < slowest.num * destination.rate.den) slowest = destination.rate;
  }
  return std::max(offset + 2 * frame_period(slowest), plant.region ? plant.region->backlog : 0ns);
}

// News of the link crosses the plant one way, and then a join and its answer go there and back.
Nanos extra_move_time(const Plant& before, const Plant& after) {
  constexpr Nanos kAllowed = 200ms;
  return std::max(std::max(round_trip_bound(before), round_trip_bound(after)) * 3 / 2 - kAllowed, 0ns);
}

}  // namespace fabric
