// One level of a destination, sent out as plain RTP.
#pragma once

#include <boost/circular_buffer.hpp>

#include "edge/counts.h"
#include "io/io.h"
#include "media/output.h"
#include "wire/rtp.h"
#include "wire/video.h"

namespace fabric::edge {

// From a timestamp's instant to the sending of its first packet.
Nanos output_delay(const Destination& destination, const Format& format);

// Timestamps stay those of capture, so a receiver can tell the frame's number. Packets are spread over the
// frame period that starts when the frame is due. Cuts and marks change nothing but the content.
class RtpOutput {
 public:
  RtpOutput(const Destination& destination, const Level& level, std::string cname, EdgeSocket socket, Io& io,
            Counts& counts);

  // On a node with many outputs, holds packets for a turn so that several leave in one call.
  void take_turns(std::size_t place, std::size_t outputs);

  void write(FrameNumber frame, Bytes content);
  PlantTime poll(PlantTime now);  // returns when the next packet is due

 private:
  struct Packet {
    PlantTime due;
    std::size_t size = 0;
  };

  template <class Fill>
  void queue(PlantTime due, std::int64_t timestamp, bool marker, const Fill& fill);
  void write_picture(const wire::VideoPacker& packer, FrameNumber frame, Bytes picture);
  void write_samples(FrameNumber frame, Bytes samples);
  void write_data(FrameNumber frame, Bytes payload);
  PlantTime next_turn() const;
  void send_due(PlantTime now);
  void send_report(PlantTime now);

  Format format_;
  EdgeAddress to_;
  Nanos link_offset_;
  Nanos delay_;
  std::string cname_;
  EdgeSocket socket_;
  Io& io_;
  Counts& counts_;
  std::optional<wire::VideoPacker> packer_;
  std::uint32_t ssrc_;
  std::uint32_t sequence_;
  std::uint32_t packets_sent_ = 0;
  std::uint32_t payload_bytes_sent_ = 0;
  PlantTime next_report_;
  Nanos turn_period_{0};
  Nanos turn_phase_{0};

  boost::circular_buffer<Packet> queue_;
  std::unique_ptr<std::uint8_t[]> bytes_;  // the queue's packets, end to end from `begin_` to `end_`
  std::size_t begin_ = 0;
  std::size_t end_ = 0;
  std::vector<std::uint8_t> unsent_;  // samples that do not yet fill a packet
  SampleNumber first_unsent_;
};

}  // namespace fabric::edge
