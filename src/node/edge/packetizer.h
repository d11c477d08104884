// Cuts one level's frames into RTP packets, each at the moment that it is sent.
#pragma once

#include <boost/container/static_vector.hpp>

#include "base/wire/anc.h"
#include "base/wire/codec.h"
#include "base/wire/rtp.h"
#include "base/wire/video.h"
#include "node/edge/counts.h"
#include "node/edge/pacer.h"
#include "node/edge/shared_sound.h"
#include "plant/plant.h"

namespace fabric::pb {
class StreamHandOver;
}

namespace fabric::edge {

// From a timestamp's instant until its first packet is due.
Nanos output_delay(const Destination& destination, const Format& format);

// ST 2110-21's TROFF, for a picture with that delay: from the latest start of a frame period until a
// receiver may read.
Nanos read_offset(const Format& format, Nanos delay);

// Whether a level's packets are too close together for the machine's thread to pace, and their rate if so.
std::optional<std::int64_t> dense_packet_rate(const Format& format);

// For the data that goes with these levels or flows. It is 0 unless their first picture is interlaced.
std::uint32_t second_line_of(const auto& levels, const auto& format_of) {
  for (const auto& level : levels) {
    const Format& format = std::invoke(format_of, level);
    if (format.essence == Essence::video)
      return format.interlaced ? wire::second_field_line(format.height) : 0;
  }
  return 0;
}

// Writes one of the two packets of such a frame of data, and returns the size of its payload.
std::size_t pack_data_field(Bytes frame, std::uint32_t second_line, bool second, Rate rate,
                            wire::RtpHeader& header, std::uint8_t* out);

// A stream keeps its SSRC for as long as its names and its node's address stay, so that receivers outlast a
// restart. It is a digest of them, so that it is as unlikely to collide as RFC 3550's random one.
std::uint32_t ssrc_of(const Plant& plant, ProcessId node, std::string_view stream);
std::uint32_t sender_ssrc(const Plant& plant, FlowId flow);

struct RtpNumbering {
  std::uint8_t payload_type = 0;
  std::uint32_t ssrc = 0;

  // The first packet's number is the count of those that there would have been since the epoch, so a restart
  // looks like loss. So does any frame that is left out, with this, unless frames vary in their count of
  // packets.
  bool counts_gaps = false;
};

// Frames are not copied: they are read where playout wrote them. Timestamps stay those of capture, so a
// receiver can tell the frame's number. Packets are spread over the period that starts when the frame is due.
class Packetizer {
 public:
  // Data that goes with an interlaced picture is given that picture's wire::second_field_line.
  Packetizer(const Format& format, Nanos delay, const RtpNumbering& numbering, std::uint32_t second_line = 0);

  std::uint32_t ssrc() const { return header_.ssrc; }
  Nanos delay() const { return delay_; }
  void set_delay(Nanos delay) { delay_ = delay; }  // of the frames that are added from now on
  Nanos spacing() const;                           // of its packets
  void set_segmented(bool segmented) {
    segmented_ = segmented;
  }  // both fields then have the frame's timestamp

  // While it is full, the oldest frame must be packed before another is added.
  bool full() const { return frames_.size() == frames_.capacity(); }
  void add(FrameNumber frame, Content content);

  PlantTime due() const { return due_; }  // of the next packet; PlantTime::max() if there is none
  std::size_t pack(std::uint8_t* out);    // writes it, and returns its size
  FrameNumber oldest() const { return frames_.front().number; }  // its frame

  // Pictures are paced, and the rest may leave whenever they are due.
  std::int64_t longest_turn(Nanos period) const;  // how many packets may wait for each other
  PlantTime ready(std::int64_t packets) const { return pacer_ ? pacer_->ready(packets) : PlantTime{}; }
  bool may_leave(PlantTime now, Counts& counts);  // the next, which must then be packed
  Pacer* pacer() { return pacer_ ? &*pacer_ : nullptr; }

  void prefetch_for(std::size_t packets) const;  // asks for the memory of the next few

  // For a hand-over. The second returns whether it has come to the old process's next packet.
  void write_hand_over(pb::StreamHandOver& out) const;
  bool inherit(const pb::StreamHandOver& old);
  void cut_like(const pb::StreamHandOver& old);
  void copy_rehearsed();  // the frames that it held when it inherited, and has yet to send

 private:
  struct Frame {
    FrameNumber number;
    Bytes content;  // for audio, what is left of it
    BufferHold hold;
    Nanos delay;
    bool rehearsed = false;
  };

  std::size_t pack_picture(const wire::VideoPacker& packer, std::uint8_t* out);
  std::size_t pack_fragment(std::uint8_t* out);
  std::size_t pack_samples(std::uint8_t* out);
  std::size_t pack_data(std::uint8_t* out);
  std::size_t parts() const;             // of a picture, or a frame of data; of the largest, if compressed
  std::uint32_t number_by_time() const;  // of the next packet
  void cut_oldest();
  void begin_frame();
  void find_next();

  Format format_;
  Nanos delay_;
  wire::RtpHeader header_;
  std::uint32_t sequence_ = 0;
  bool numbered_ = false;
  bool counts_gaps_;
  bool segmented_ = false;
  std::uint32_t second_line_;
  boost::container::static_vector<Frame, kOutputFramesKept - 1> frames_;
  PlantTime due_ = PlantTime::max();

  std::optional<wire::VideoPacker> packer_;
  std::vector<wire::Fragment> fragments_;  // of the oldest frame, if compressed
  std::optional<Pacer> pacer_;
  std::size_t part_ = 0;  // the oldest picture's next packet

  SampleNumber next_sample_;
  std::vector<std::uint8_t> carried_;  // the end of an earlier frame, too short for a packet
};

}  // namespace fabric::edge
