// The flows that a node's destinations hold: their joins on both planes, and the repair of what both lose.
#pragma once

#include "clock/clock.h"
#include "node/feed.h"
#include "router/forwarder.h"

namespace fabric {

class Feeds {
 public:
  Feeds(const Plant& plant, ProcessId self, const Clock& clock, const Paths& paths, Joins& joins,
        Forwarder& forwarder);

  void hold(LocalTime now, const Destination& destination, FlowId flow, FrameNumber from);
  void release(const Destination& destination, FlowId flow);

  // Null unless the flow is held.
  Feed* find(FlowId flow) const { return held_[flow] == nullptr ? nullptr : &held_[flow]->feed; }
  Protection protection(LocalTime now, const Destination& destination, FlowId flow) const;
  const ClockLedger& ledger() const { return ledger_; }

  void receive(StreamId stream, Bytes packet, bool live) {
    Held* held = held_[streams_.flow(stream)];
    if (held == nullptr) {
      ++packets_unwanted_;
      return;
    }
    const PacketNumber number = held->feed.number_of(wire::rtp_sequence(packet.data()));
    if (live) held->delivered[static_cast<int>(streams_.plane(stream))] = number;
    accept(*held, number, packet);
  }

  // A packet captured on this node.
  void receive_local(FlowId flow, Bytes packet) {
    if (held_[flow] == nullptr) return;
    for (const Plane plane : kPlanes) receive(streams_.of(flow, plane), packet, true);
  }

  // Asks for the packets that should have come by now.
  void repair(LocalTime now);
  void count(const CounterSink& sink) const;

 private:
  struct alignas(64) Held {
    std::array<PacketNumber, 2> delivered;  // each plane's latest live packet
    Feed feed;

    std::optional<Cadence> cadence;
    FlowId flow = kNoFlow;
    std::size_t index = 0;                 // in open_ and check_at_
    std::array<std::uint32_t, 2> holds{};  // by plane
    PacketNumber wanted_from;
    PacketNumber whole_to;  // every packet from wanted_from up to here has come, or is past use
    PlantTime joined_at;
    PlantTime quiet_until;  // an answer may be on its way
    std::uint64_t paths_version = 0;
    Nanos useful_for{0};  // a packet older than this is past every holder's due time
    Nanos transit{0};     // of live packets, on the slower plane
    Nanos round_trip{0};  // to the source, on the faster plane
  };

  void accept(Held& held, PacketNumber number, Bytes packet) {
    if (held.feed.has(number)) {
      ++arrivals_[static_cast<int>(Arrival::repeated)];
      return;
    }
    if (number - held.feed.newest() > 1) check_at_[held.index] = {};
    ++arrivals_[static_cast<int>(held.feed.store(number, packet, ledger_))];
  }

  Held& open(FlowId flow, PacketNumber first);
  void close(Held& held);
  void measure_paths(Held& held) const;
  bool is_local(const Held& held) const { return plant_.flows[held.flow].node == self_; }
  bool delivers(const Held& held, Plane plane, PlantTime now) const;
  PlantTime check(Held& held, PlantTime now);
  void request_missing(const Held& held, PacketNumber end);

  std::vector<Held*> held_;  // by flow
  Streams streams_;
  ClockLedger ledger_;
  std::array<std::uint64_t, 4> arrivals_{};
  std::uint64_t packets_unwanted_ = 0;
  std::uint64_t repairs_asked_ = 0;
  const Plant& plant_;
  ProcessId self_;
  const Clock& clock_;
  const Paths& paths_;
  Joins& joins_;
  Forwarder& forwarder_;
  Nanos retention_;
  double repair_budget_ = 0;  // in packets
  std::uint64_t stored_when_paid_ = 0;
  bool clock_known_ = false;
  std::vector<std::unique_ptr<Held>> open_;
  std::vector<PlantTime> check_at_;
  std::array<std::vector<std::unique_ptr<Held>>, 3> spare_;  // by essence, so that a take touches no new page
};

}  // namespace fabric
