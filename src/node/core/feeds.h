// The flows that a node's destinations hold: their joins on both planes, and the repair of what both lose.
#pragma once

#include <set>

#include "clock/clock.h"
#include "mesh/forwarder.h"
#include "node/core/congestion.h"
#include "node/core/feed.h"
#include "node/core/lasting_lag.h"
#include "node/core/plane_trust.h"
#include "node/core/repair_budget.h"
#include "plant/timetable.h"

namespace fabric {

inline PacketRange range_of(PacketNumber first, PacketNumber end) {
  return {static_cast<std::uint32_t>(first.value),
          static_cast<std::uint32_t>(std::min<std::int64_t>(end - first, PacketRange::kLongest))};
}

// How long past its due time a node keeps media, for when it wakes late. Beyond 200 Mbit/s it is less, for
// the memory's sake.
inline Nanos kept_past_use(const Format& format) {
  constexpr std::int64_t kMostBytes = 2'500'000;
  const auto frame_bytes = static_cast<std::int64_t>(format.max_frame_bytes());
  return format.big()
             ? std::clamp<Nanos>(frame_period(format.rate) * kMostBytes / frame_bytes, 40ms, kLatestFrame)
             : kLatestFrame;
}

// What is known of whether one plane would carry a flow by itself.
enum class Carriage : std::uint8_t { fails, unproven, proven };
using Carriages = std::array<Carriage, std::size(kPlanes)>;

// What playout has found of one level of an output.
struct Timeliness {
  Carriages planes{Carriage::unproven, Carriage::unproven};
  bool two_clocks = false;  // another level is from another node
};

class Feeds {
 public:
  Feeds(const Plant& plant, ProcessId self, Io& io, const Clock& clock, const Paths& paths, Joins& joins,
        Forwarder& forwarder);

  void take_edition(const Plant& plant);

  void hold(LocalTime now, const Destination& destination, FlowId flow, FrameNumber from);
  void release(const Destination& destination, FlowId flow);

  // Null unless the flow is held. Valid until the next hold or release.
  const Feed* find(FlowId flow) const {
    return index_[flow] == kNotHeld ? nullptr : &lines_[index_[flow]].feed;
  }
  Feed* find(FlowId flow) { return index_[flow] == kNotHeld ? nullptr : &lines_[index_[flow]].feed; }
  Protection protection(LocalTime now, const Destination& destination, FlowId flow,
                        const Timeliness& timeliness) const;
  Carriages carriages(LocalTime now, const Destination& destination, FlowId flow,
                      const Timeliness& timeliness) const;
  std::size_t loss_spells(LocalTime now, FlowId flow, Plane plane) const;

  std::optional<bool> is_overdue(LocalTime now, FlowId flow) const;  // as in MediaAccess
  bool has_stood_still(LocalTime now, Nanos span) const;  // the media of other nodes, for at least that long
  bool is_secure(LocalTime now, const Destination& destination, FlowId flow, FrameNumber frame) const;
  Nanos longest_round_trip() const;  // to the source of any flow that is held

  // Of one that is held.
  ProcessId node_of(FlowId flow) const { return lines_[index_[flow]].node; }
  bool is_local(FlowId flow) const { return node_of(flow) == self_; }
  bool has_brought(FlowId flow, Plane plane, PacketNumber end) const {
    return lines_[index_[flow]].delivered[static_cast<int>(plane)] + 1 >= end;
  }
  bool is_delivering(FlowId flow, Plane plane, PlantTime now) const {
    return delivers(index_[flow], plane, now) || watch_of(flow, plane).trails;
  }
  bool was_moving(FlowId flow, Plane plane, PacketNumber packet) const {
    return packet < watch_of(flow, plane).moved_by;
  }
  // The plan follows what is measured, except that confirmation is given only the stated round trip of the
  // source's own link.
  bool is_behind_plan(FlowId flow, Plane plane, PlantTime now) const {
    const auto& links = watch_of(flow, plane).links;
    const Nanos unplanned = links.empty() ? 0ns : 2 * paths_.deviation(links.back());
    return std::max(overdue_by(index_[flow], plane, now), unplanned) > beat_period(*plant_);
  }

  const ClockLedger& ledger() const { return ledger_; }
  ClockLedger& ledger() { return ledger_; }

  void prefetch_for(StreamId stream) const { prefetch(&index_[streams_.flow(stream)], 1); }
  void prefetch_flow(FlowId flow) const { prefetch(&index_[flow], 1); }
  void prefetch_feed(FlowId flow) const {
    if (index_[flow] != kNotHeld) prefetch(&lines_[index_[flow]], sizeof(Line));
  }
  void receive(std::span<const Run> runs, bool live);
  void confirm(const Run& newest);  // see mesh/confirmations.h

  // A run captured on this node.
  void receive_local(FlowId flow, const Run& run) {
    if (!lines_.empty() && index_[flow] != kNotHeld) loop_back(flow, run);
  }

  // Asks for the packets that should have come by now.
  void repair(LocalTime now);

  // A frame that is due `link_offset` after `end` lacks some of its packets, which end at `needed_to`.
  void miss(LocalTime now, FlowId flow, PacketNumber needed_to, PlantTime end, Nanos link_offset);
  bool mending(LocalTime now) const { return abs(clock_.plant_time(now) - asked_at_) < kMendingTime; }
  void count(const CounterSink& sink) const;
  void write_hand_over(pb::HandOverState& out) const { trust_.write_hand_over(out); }
  void inherit(const pb::HandOverState& old) { trust_.inherit(old); }

 private:
  static constexpr Nanos kShortestRetry = 4ms;  // under a receiver's tick, or it would wait for two
  static constexpr Nanos kMendingTime = 2s;
  static constexpr std::uint32_t kNotHeld = ~std::uint32_t{0};

  // All that a healthy flow's runs touch.
  struct alignas(kCacheLine) Line {
    Feed feed;
    ProcessId node;                         // that captures it
    std::array<PacketNumber, 2> delivered;  // each plane's latest live packet
    Nanos overdue_after{0};                 // from the start of a packet's time
    bool planes_meet = false;               // at a router or link, whose loss would take both
    bool gapless = false;                   // nothing wanted is missing, up to the newest
  };

  // How far a plane's backfill has come, before any of its live media.
  struct Backfilled {
    PacketNumber latest;
    PlantTime at;
  };

  struct Held {
    FlowId flow;
    Cadence cadence;
    PacketNumber wanted_from;
    PacketNumber whole_to;                 // unless gapless: every packet up to here has come, or is past use
    std::array<std::uint32_t, 2> holds{};  // by plane
    std::uint32_t on_one_plane = 0;        // of those holds
    std::optional<Plane> shed;             // it is held, but not joined
    PlantTime restore_at = PlantTime::max();
    PacketNumber looked_at;                 // the latest live packet, when it was last overdue
    std::optional<PacketNumber> queued_at;  // the latest, when a queue was found that it has yet to shed for
    PlantTime lost_since;                   // it has been coming too late to play, on its one plane
    PlantTime lost_at;
    Nanos link_offset{0};  // its holders' longest
    Nanos shortest_offset = Nanos::max();
    PlantTime joined_at;
    PacketNumber backfill_from;               // what was asked for then
    std::optional<PacketNumber> backfill_to;  // none for all until the live media
    PlantTime quiet_until;                    // a join's answer may be on its way
    PlantTime ask_again_at;
    PacketNumber asked_to;     // in repairs
    Nanos useful_for{0};       // a packet older than this is past every holder's due time
    Nanos transit{0};          // from the source's slot, on the slower plane
    Nanos hurried_transit{0};  // from capture, likewise, if it waits for no slot
    PacketNumber needed_to;    // by a frame that cannot wait for the slots to show a loss
    Nanos round_trip{0};       // to the source, on the faster plane
    double loss = 0;           // that its better path is measured to have, other than for want of room
    LastingLag lag;            // behind `transit`
    std::array<Backfilled, 2> backfilled{};
    mutable std::array<PlaneTrust::Watch, 2> watches{};
  };

  void receive_big(std::span<const Run> runs, bool live);
  void note_delivery(std::size_t index, const Run& run, bool live);
  void note_disorder(std::size_t index, Plane plane, Leg::Range run, bool live);
  void note_path(std::size_t index, Plane plane, std::span<const Port> path);
  void stop_watching(std::size_t index, Plane plane);
  void settle_gaps(PlantTime now);
  void accept(std::size_t index, const Run& run, Copies* later = nullptr);
  void loop_back(FlowId flow, const Run& run);
  void open(FlowId flow, const Cadence& cadence, Nanos retention, PacketNumber first);
  void close(std::size_t index);
  const Packing& packing_for(const Flow& flow);
  void measure_paths(std::size_t index);
  void note_lateness(std::size_t index, PlantTime now);
  void follow_paths(PlantTime now);
  void review_shedding(std::size_t index, PlantTime now, bool fresh = false);
  void shed(std::size_t index, Plane plane);
  void restore(Held& held);
  void restore_due(PlantTime now);
  const PlaneTrust::Watch& watch_of(FlowId flow, Plane plane) const {
    return held_[index_[flow]].watches[static_cast<int>(plane)];
  }
  bool is_overloaded() const { return paths_.strain(self_) >= Strain::overloaded; }
  Nanos overdue_by(std::size_t index, Plane plane, PlantTime now) const;
  bool delivers(std::size_t index, Plane plane, PlantTime now) const;
  Carriage carriage(std::size_t index, Plane plane, PlantTime now, const Destination& destination,
                    bool two_clocks) const;
  Carriage carriage_with_repair(std::size_t index, Plane plane, PlantTime now,
                                const Destination& destination) const;
  void start_on_clock(PlantTime now);
  static Leg::Range still_paced(const Held& held, PlantTime now);
  bool is_behind(std::size_t index, PlantTime time) const;
  PacketNumber expected_to(std::size_t index, PlantTime now) const;
  bool is_catching_up(std::size_t index) const;
  bool can_wait_for_a_gap(std::size_t index, Nanos link_offset) const;
  PlantTime check(std::size_t index, PlantTime now);
  PlantTime check_gaps(std::size_t index, PlantTime now);
  PacketNumber request_missing(std::size_t index, PlantTime now, PacketNumber next, PacketNumber end);

  std::deque<Packing> packings_;
  Table<std::uint32_t> index_;  // by flow, into the next three
  Table<Line> lines_;
  Table<Held> held_;
  Table<PlantTime> check_at_;
  Grid sends_;  // of every source node
  Streams streams_;
  ClockLedger ledger_;
  mutable PlaneTrust trust_;
  std::set<FlowId> unsettled_;  // one of their legs is
  std::array<std::uint64_t, 4> arrivals_{};
  std::uint64_t packets_unwanted_ = 0;
  std::uint64_t repairs_asked_ = 0;
  const Plant* plant_;
  ProcessId self_;
  Io& io_;
  const Clock& clock_;
  const Paths& paths_;
  Joins& joins_;
  Forwarder& forwarder_;
  Nanos retention_;
  std::uint64_t paths_version_ = 0;
  Congestion congestion_;
  std::vector<Strain> strains_;  // as shedding was last reviewed
  bool sheds_ = false;           // some flow was on one plane then
  std::uint64_t planes_shed_ = 0;
  RepairBudget repair_budget_;
  std::uint64_t stored_when_paid_ = 0;
  Nanos grace_{0};  // with what this clock may be out by
  PlantTime paid_at_;
  PlantTime asked_at_;  // for a repair
  bool restoring_ = false;
  bool clock_known_ = false;
};

}  // namespace fabric
