// When each packet of a flow is sent, and what it holds.
//
// A flow's packets are numbered from the epoch, so a
// sender that restarts carries on where it would have been, and a receiver can name any packet that it lacks.
#pragma once

#include "plant/timing.h"

namespace fabric {

using PacketNumber = Count<struct PacketUnit>;

// The packets that hold one output frame's share of a flow.
struct FrameParts {
  PacketNumber first;
  PacketNumber end;
  std::uint32_t skip = 0;   // audio: bytes of the first packet that belong to the frame before
  std::uint32_t bytes = 0;  // audio: the frame's size
  bool straddles = false;   // audio: some frames end inside a packet, and so wait longer for their last
};

// What all flows of one format share.
class Packing {
 public:
  explicit Packing(const Format& format);

  const Format& format() const { return format_; }

  // A unit is what a sender captures at once: a picture, a frame's data, or one packet of audio.
  std::int64_t packets_per_unit() const { return per_unit_; }
  std::int64_t unit_of(PacketNumber packet) const {
    return format_.essence == Essence::video ? packet.value / per_unit_ : packet.value;
  }
  std::size_t unit_bytes() const { return unit_bytes_; }

  // A picture is cut into equal parts as it lies in memory, and the last is padded. Data may be shorter.
  std::size_t packet_bytes() const { return packet_bytes_; }

  // A compressed frame, behind its length, has as many packets as any other. They are only as large as it
  // needs. So every number is sent, at an even pace, and a small frame leaves no tail to send or to repair.
  std::size_t packet_bytes(std::size_t frame_bytes) const {
    return (length_bytes() + frame_bytes + per_unit_ - 1) / per_unit_;
  }
  std::size_t length_bytes() const { return format_.compressed() ? kFrameLengthBytes : 0; }

  Rate unit_rate() const { return unit_rate_; }
  Rate packet_rate() const { return {unit_rate_.num * per_unit_, unit_rate_.den}; }
  PlantTime capture_time(std::int64_t unit) const { return frame_start(FrameNumber{unit}, unit_rate_); }
  PlantTime packet_start(PacketNumber packet) const { return frame_start({packet.value}, packet_rate()); }

  // The first packet of the unit that is being captured then.
  PacketNumber first_at(PlantTime time) const { return {frame_at(time, unit_rate_).value * per_unit_}; }

  std::uint32_t timestamp(std::int64_t unit) const {
    if (format_.essence == Essence::audio) return unit * format_.samples_per_packet;
    return frame_ticks(FrameNumber{unit}, unit_rate_).value;
  }

  // `rate` is the destination's, which for video and data is the flow's own.
  FrameParts parts(FrameNumber frame, Rate rate) const;

 private:
  Format format_;
  std::int64_t per_unit_;
  std::size_t unit_bytes_;
  std::size_t packet_bytes_;
  Rate unit_rate_;
};

// One flow's pacing.
class Cadence {
 public:
  Cadence(const Packing& packing, const Plant& plant, FlowId flow);

  const Packing& packing() const { return *packing_; }
  Nanos delay() const { return delay_; }
  PlantTime send_time(PacketNumber packet) const { return packing_->packet_start(packet) + delay_; }

  // The first packet that is sent after `time`.
  PacketNumber next_after(PlantTime time) const {
    return {frame_at(time - delay_, packing_->packet_rate()).value + 1};
  }

 private:
  const Packing* packing_;
  Nanos delay_;
};

}  // namespace fabric
