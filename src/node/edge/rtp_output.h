// One level of a destination, sent out as plain RTP.
#pragma once

#include <random>

#include "base/media/mark.h"
#include "node/edge/counts.h"
#include "node/edge/outbox.h"
#include "node/edge/packetizer.h"

namespace fabric::edge {

// The level with only the legs that this node sends. Of two, each twin sends one.
Level as_sent_by(const Destination& destination, Level level, ProcessId node);

// Decides when packets leave, and reports on them. Cuts and marks change nothing but the content.
class RtpOutput {
 public:
  RtpOutput(const Destination& destination, const Level& level, std::string cname, Outbox& outbox,
            std::uint32_t ssrc, Counts& counts);

  // A receiver keeps the first copy of a packet, so a twin's black would win over the other's picture.
  bool withholds(Mark mark) const { return is_twin_ && mark > Mark::unrouted; }

  void follow_offset(const Destination& destination) { offset_changes_ = destination.offset_changes; }

  // Holds packets for a turn, so that several leave in one call. The more outputs, the longer the turn.
  void take_turns(std::int64_t place, std::int64_t outputs);

  // `none` if no leg is leaving the host, `single` if one of two is, and otherwise `both`.
  Protection legs_sent() const;

  void prefetch_poll() const { packets_.prefetch_for(turn_packets_); }

  // These may leave packets in the outbox, and return when the next is to leave.
  PlantTime write(FrameNumber frame, Content content);
  PlantTime poll(PlantTime now);

  Pacer& pacer() { return *packets_.pacer(); }  // of a picture

  void write_hand_over(pb::StreamHandOver& out) const;
  bool inherit(const pb::StreamHandOver& old);
  void cut_like(const pb::StreamHandOver& old) { packets_.cut_like(old); }
  void copy_rehearsed() { packets_.copy_rehearsed(); }

 private:
  PlantTime next_turn() const;
  void send_next();
  void send_report(PlantTime now);

  Packetizer packets_;
  Nanos spacing_;
  std::int64_t turn_packets_ = 1;
  std::int64_t turn_phase_ = 0;
  FrameNumber last_frame_;
  PlantTime next_report_;
  std::uint32_t packets_sent_ = 0;
  std::uint32_t payload_bytes_sent_ = 0;
  EdgeAddress to_;
  std::optional<EdgeAddress> second_;
  Outbox& outbox_;
  std::minstd_rand dice_;
  Counts& counts_;
  Essence essence_;
  bool is_twin_;
  std::string cname_;
  Rate rate_;
  Nanos beyond_offset_;  // the rest of its delay
  SharedList<OffsetChange> offset_changes_;
};

}  // namespace fabric::edge
