// One level of a destination, sent out as plain RTP.
#pragma once

#include "edge/counts.h"
#include "edge/packetizer.h"
#include "io/io.h"

namespace fabric::edge {

// Decides when packets leave, and reports on them. Cuts and marks change nothing but the content.
class RtpOutput {
 public:
  static constexpr std::size_t kScratchBytes = kMaxBatchBytes + wire::kMaxRtpBytes;

  // A node's outputs share one `scratch`, which so stays in the cache.
  RtpOutput(const Destination& destination, const Level& level, std::string cname, EdgeSocket socket, Io& io,
            Counts& counts, MutableBytes scratch);

  // Holds packets for a turn, so that several leave in one call. The more outputs, the longer the turn.
  void take_turns(std::size_t place, std::size_t outputs);

  // These return when the next packet is to leave. `content` must last as an OutputFrame's does.
  PlantTime write(FrameNumber frame, Bytes content);
  PlantTime poll(PlantTime now);

 private:
  PlantTime next_turn() const;
  void send_due(PlantTime now);
  void send_report(PlantTime now);

  Packetizer packets_;
  Nanos turn_period_{0};
  Nanos turn_phase_{0};
  PlantTime next_report_;
  std::uint32_t packets_sent_ = 0;
  std::uint32_t payload_bytes_sent_ = 0;
  EdgeAddress to_;
  EdgeSocket socket_;
  Io& io_;
  Counts& counts_;
  MutableBytes scratch_;
  Essence essence_;
  std::string cname_;
};

}  // namespace fabric::edge
