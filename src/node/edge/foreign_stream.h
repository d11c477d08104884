// One plain RTP stream coming in, and its place on the node's timeline.
#pragma once

#include "base/media/input.h"
#include "node/edge/buffers.h"
#include "node/edge/counts.h"
#include "node/edge/rtcp.h"
#include "plant/plant.h"

namespace fabric::edge {

// Content is filed by the sender's timestamps and mapped when it is pulled, so moving the stream repeats or
// skips content and leaves no hole. ForeignSource decides the moves. A stream that is locked to plant time
// is never moved: its timestamps are its place.
class ForeignStream final : public Input {
 public:
  ForeignStream(const Flow& flow, Counts& counts);

  // Forgets the stream, to take another.
  void reset(std::uint8_t payload_type, std::uint32_t epoch_timestamp = 0);

  // Returns whether the stream has started, or started again, with this packet.
  bool on_rtp(PlantTime arrived, Bytes bytes);
  void on_rtcp(PlantTime arrived, Bytes bytes);

  bool picture(FrameNumber frame, TrueTime /*captured*/, MutableBytes out) override {
    return data(frame, {}, out) > 0;
  }
  bool samples(SampleNumber first, TrueTime /*captured*/, MutableBytes out) override;
  std::size_t data(FrameNumber frame, TrueTime /*captured*/, MutableBytes out) override;
  bool assumed() const override { return !flow_.locked_within; }

  const Flow& flow() const { return flow_; }
  const Buffer& buffer() const { return *buffer_; }
  bool active(PlantTime now) const;

  // Capture will want nothing that has yet to be read before this. Moving the stream brings it to the past.
  PlantTime read_by() const { return read_by_; }
  void plan_read(PlantTime now, Nanos longest);

  // The instant given to the first timestamp, before the input buffer. Video and data keep to the frame grid.
  PlantTime origin() const { return origin_; }
  void move_to(PlantTime origin);

  // How long after its place on the timeline content came, at best, in the last window.
  Nanos lateness() const { return arrival_origin_ - origin_; }
  Nanos spread() const { return spread_; }  // from a frame's first packet to its last
  void close_window();

  // The first timestamp on the sender's wall clock, and that clock's lead on ours. It comes from the latest
  // sender report, or else from supposing that timestamps count from the epoch, as ST 2110's do.
  struct WallClock {
    Nanos origin{0};
    Nanos lead{0};
  };
  WallClock wall_clock() const;

 private:
  bool belongs(PlantTime arrived, const wire::RtpHeader& header) const;
  bool confirms_restart(PlantTime arrived, const wire::RtpHeader& header) const;
  bool start(PlantTime arrived, const wire::RtpPacket& packet);
  bool take(PlantTime arrived, const wire::RtpPacket& packet);
  std::int64_t ticks_of(std::uint32_t timestamp) const;
  PlantTime start_on_timeline() const { return origin_ + (flow_.locked_within ? 0ns : flow_.input_buffer); }
  Nanos time_of(std::int64_t ticks) const;

  Flow flow_;  // a copy, so that no edition of the plant is kept for it
  Counts& counts_;
  std::uint8_t payload_type_ = 0;
  std::uint32_t epoch_timestamp_ = 0;
  Nanos headroom_;  // how early content may come
  std::unique_ptr<Buffer> buffer_;

  std::optional<std::uint32_t> ssrc_;
  std::uint32_t first_timestamp_ = 0;
  std::int64_t last_ticks_ = 0;
  PlantTime last_arrival_;
  std::vector<std::uint8_t> stray_;  // the last packet that did not belong

  PlantTime read_by_;
  PlantTime origin_;
  PlantTime arrival_origin_;  // the origin that would make the lateness zero
  Nanos spread_{0};

  // The least such origins in the window still open.
  struct Window {
    PlantTime any_packet = PlantTime::max();
    PlantTime last_packet = PlantTime::max();
  };
  Window window_;

  struct Report {
    SenderReport said;
    PlantTime arrived;
  };
  std::optional<Report> report_;      // of the running stream
  std::optional<Report> last_heard_;  // from anyone: a sender's first report may come before its packets
};

}  // namespace fabric::edge
