// A node's senders: they pull each flow's content from its input, and stamp and pace its packets.
#pragma once

#include <deque>
#include <functional>

#include "base/media/input.h"
#include "base/media/tap.h"
#include "base/wire/video.h"
#include "clock/clock.h"
#include "mesh/forwarder.h"
#include "node/core/cadence.h"
#include "node/core/shutter.h"

namespace fabric {

class Feeds;

using InputOf = std::function<Input*(FlowId)>;

class Capture {
 public:
  Capture(const Plant& plant, ProcessId self, Io& io, const Clock& clock, Forwarder& forwarder, Feeds& feeds,
          const InputOf& input_of);

  void replant(const Plant& plant, ProcessId self, const InputOf& input_of);

  // At every wake-up, before poll().
  void watch(LocalTime now);

  // Sends every packet that is due.
  void poll(LocalTime now);

  bool capturing(FlowId flow) const;
  void set_present(FlowId flow, bool present);

  // Each must outlive this.
  Input& input(FlowId flow) const { return *senders_[index_of(flow)].input; }
  void set_input(FlowId flow, Input& input) { senders_[index_of(flow)].input = &input; }
  void set_tap(FlowId flow, Tap& tap) { senders_[index_of(flow)].tap = &tap; }

  void count(const CounterSink& sink) const;

 private:
  struct Shape {
    Packing packing;
    std::optional<wire::VideoPacker> packer;
  };

  struct Sender {
    PlantTime due;
    PacketNumber next;
    Cadence cadence;
    Input* input;
    FlowId flow;
    bool present = true;
    PlantTime last_sent;
    Nanos foreign_bound{0};
    Tap* tap = nullptr;

    // Video only.
    const wire::VideoPacker* packer = nullptr;
    Table<std::uint8_t> picture;
    std::int64_t picture_frame = -1;
    bool has_picture = false;
  };
  using Chunk = std::shared_ptr<Table<std::uint8_t>>;

  bool running() const;
  void send_next(LocalTime now, Sender& sender, const ClockStamp& stamp);
  std::size_t write_payload(Sender& sender, std::int64_t unit, wire::RtpHeader& header, std::uint8_t* out);
  bool write_samples(Sender& sender, std::int64_t unit, std::uint8_t* out);
  void start_chunk(LocalTime now);
  std::size_t index_of(FlowId flow) const;

  const Clock& clock_;
  Forwarder& forwarder_;
  Feeds& feeds_;
  Streams streams_;
  Nanos retention_;
  Shutter shutter_;
  std::vector<Sender> senders_;  // in order of flow
  std::deque<Shape> shapes_;
  std::deque<Chunk> chunks_;  // packets are written to the last, and the backlog holds on to them there
  std::size_t chunk_used_ = 0;
  PlantTime polled_;
  PlantTime doubted_until_;  // media that was captured before the clock went back may still be unsent
  std::uint64_t packets_sent_ = 0;
  std::uint64_t packets_skipped_ = 0;
};

}  // namespace fabric
