// Streams: a flow on one plane, as trunks label it.
#pragma once

#include <optional>
#include <vector>

#include "base/wire/trunk.h"
#include "plant/plant.h"

namespace fabric {

using wire::Run;
using wire::StreamId;

// Red streams come first, so that a router of one plane touches half of its tables. Those of flows that a
// later edition added follow in pairs, so that no label changes.
class Streams {
 public:
  explicit Streams(const Plant& plant)
      : flows_(plant.flows.size()), first_(std::min(flows_, plant.edition.first.flows)) {}
  explicit Streams(std::uint32_t first_flows) : flows_(kMaxFlows), first_(first_flows) {}  // another region's

  std::uint32_t first_flows() const { return first_; }
  std::size_t count() const { return 2 * std::size_t{flows_}; }
  StreamId of(FlowId flow, Plane plane) const {
    return plane == Plane::red ? (flow < first_ ? flow : 2 * flow)
                               : flow + (flow < first_ ? first_ : flow + 1);
  }
  FlowId flow(StreamId stream) const {
    if (stream >= 2 * first_) [[unlikely]]
      return stream / 2;
    return stream < first_ ? stream : stream - first_;
  }
  Plane plane(StreamId stream) const {
    if (stream >= 2 * first_) [[unlikely]]
      return static_cast<Plane>(stream % 2);
    return stream < first_ ? Plane::red : Plane::blue;
  }

 private:
  std::uint32_t flows_;
  std::uint32_t first_;
};

// A set of streams, in the form that hellos carry.
class StreamSet {
 public:
  explicit StreamSet(const Streams& streams) : bits_((streams.count() + 7) / 8) {}

  void grow(const Streams& streams) { bits_.resize((streams.count() + 7) / 8); }

  bool has(StreamId stream) const { return (bits_[stream / 8] >> stream % 8 & 1) != 0; }
  void add(StreamId stream) { bits_[stream / 8] |= 1 << stream % 8; }
  void remove(StreamId stream) { bits_[stream / 8] &= ~(1 << stream % 8); }
  Bytes bytes() const { return bits_; }

 private:
  std::vector<std::uint8_t> bits_;
};

// Some of one stream's packets, by the low bits of their numbers.
struct PacketRange {
  static constexpr std::uint32_t kLongest = 0x7FFF'FFFF;

  std::uint32_t first = 0;
  std::uint32_t count = 0;    // 0: up to the newest
  bool repair = false;        // a node has missed them
  std::uint16_t trip_ms = 0;  // the round trip from here to who asked

  std::uint32_t length() const { return count == 0 ? kLongest : count; }
  bool contains(std::uint32_t sequence) const { return offset(sequence) < length(); }
  std::uint32_t offset(std::uint32_t sequence) const { return sequence - first; }
  // Takes in the range that follows it, if that does.
  bool extend(PacketRange next) {
    if (count == 0 || count >= kLongest - next.count || offset(next.first) != count) return false;
    count += next.count;
    return true;
  }
  bool covers(PacketRange other) const {
    return contains(other.first) && (count == 0 || offset(other.first) + other.length() <= count);
  }
};

}  // namespace fabric
