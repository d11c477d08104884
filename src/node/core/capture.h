// A node's senders: they pull each flow's content from its input, and stamp and pace it in runs.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "base/media/input.h"
#include "base/media/tap.h"
#include "clock/clock.h"
#include "mesh/forwarder.h"
#include "node/core/cadence.h"
#include "node/core/content_watch.h"
#include "node/core/send_buffers.h"
#include "node/core/shutter.h"

namespace fabric {

class Feeds;

using InputOf = std::function<Input*(FlowId)>;

class Capture {
 public:
  Capture(const Plant& plant, ProcessId self, Io& io, const Clock& clock, Forwarder& forwarder, Feeds& feeds,
          const InputOf& input_of);

  void take_edition(const Plant& plant, ProcessId self, const InputOf& input_of);

  // At every wake-up, before poll().
  void watch(LocalTime now);

  // Sends every packet that is due, each flow's as one run.
  void poll(LocalTime now, bool full_batches = false);

  // How far the flow's latest packet says that the clock is confirmed.
  PlantTime vouched(FlowId flow) const { return senders_[index_of(flow)].vouched; }

  bool capturing(FlowId flow) const;
  const std::map<FlowId, ContentWatch>& contents() const { return contents_; }
  void set_present(FlowId flow, bool present);

  // Sound is captured, so that its sources can be taken, but none is sent.
  void withhold_sound(bool withheld) { sound_withheld_ = withheld; }

  // For a hand-over.
  void follow_dial(LocalTime now) {
    shutter_.follow_dial(clock_.plant_time(now));
    timed_from_ = {};
  }
  bool is_steady(LocalTime now) const {  // no instant that could still play was captured before a step back
    return senders_.empty() ||
           (running() && clock_.plant_time(now) >= std::max(doubted_until_, shutter_.passed()));
  }
  bool is_present(FlowId flow) const { return senders_[index_of(flow)].present; }
  PacketNumber next_packet(FlowId flow) const { return senders_[index_of(flow)].next; }
  void go_back(FlowId flow, PacketNumber next) {
    Sender& sender = senders_[index_of(flow)];
    sender.next = std::min(sender.next, next);
    sender.due = sender.cadence.send_time(sender.next);
  }

  // Each must outlive this.
  Input& input(FlowId flow) const { return *senders_[index_of(flow)].input; }
  void set_input(FlowId flow, Input& input) { senders_[index_of(flow)].input = &input; }
  void set_tap(FlowId flow, Tap& tap) { senders_[index_of(flow)].tap = &tap; }

  // Of the stream that the flow's input has from now on. What it holds of another must have been dropped.
  void set_tag(FlowId flow, StreamTag tag) { senders_[index_of(flow)].tag = tag; }

  void count(const CounterSink& sink) const;

 private:
  struct Sender {
    PlantTime due;
    PacketNumber next;
    Cadence cadence;
    Input* input;
    FlowId flow;
    bool present = true;
    bool assumed = false;  // any of what it has read in this turn
    StreamTag tag = kUntagged;
    PlantTime last_sent;
    PlantTime vouched;
    Nanos foreign_bound{0};
    Tap* tap = nullptr;
    ContentWatch* content = nullptr;

    // Video only.
    BufferHold picture_hold;
    const std::uint8_t* picture = nullptr;  // null if the input had none
    std::size_t picture_bytes = 0;
    std::int64_t picture_frame = -1;
    StreamTag picture_tag = kUntagged;  // its packets may still be leaving when the stream changes
  };

  // A picture that is about to be taken.
  struct Shot {
    Sender* sender;
    TrueTime captured;
    std::uint8_t* room;  // for all its packets
  };

  bool running() const;
  ClockStamp read_clock(LocalTime now);
  void send_due(LocalTime now, Sender& sender, const ClockStamp& stamp);
  void take_big_pictures(LocalTime now, const ClockStamp& stamp);
  Run capture_run(LocalTime now, Sender& sender, std::size_t most);
  Shot aim(Sender& sender, std::int64_t unit);
  static void borrow(Sender& sender, std::int64_t unit);
  static void take(const Shot& shot);
  void show_picture(const Sender& sender) const;
  bool write_samples(Sender& sender, std::int64_t unit, std::uint8_t* out);
  void send(Sender& sender, const Run& run);
  std::size_t index_of(FlowId flow) const;

  ProcessId self_;
  Io& io_;
  const Clock& clock_;
  Forwarder& forwarder_;
  Feeds& feeds_;
  Streams streams_;
  Nanos retention_;
  Shutter shutter_;
  std::vector<Sender> senders_;  // in order of flow
  std::deque<Packing> packings_;
  std::map<FlowId, ContentWatch> contents_;
  SendBuffers buffers_;
  std::vector<Shot> big_shots_;  // their senders wait for them
  bool full_batches_ = false;    // in this poll, big flows keep back what would not fill one
  bool sound_withheld_ = false;
  PlantTime polled_;
  std::array<ClockStamp::Gate, 2> gates_;    // by plane, as of then
  PlantTime timed_from_ = PlantTime::max();  // nothing from before the clock had the time is sent
  PlantTime doubted_until_;  // media that was captured before the clock went back may still be unsent
  std::uint64_t packets_sent_ = 0;
  std::uint64_t packets_skipped_ = 0;
};

}  // namespace fabric
