// When a process sends its live media: once a slot, and between slots only what is hurried or has come late.
//
// The last datagram of each send carries a cue, which says through which slot the sender has sent everything.
// So a router knows at its own slot whether a neighbour is late, and only then wakes for arrivals.
#pragma once

#include "clock/clock.h"
#include "mesh/trunks.h"
#include "plant/paths.h"
#include "plant/timetable.h"

namespace fabric {

constexpr std::int64_t cue_units(PlantTime time) { return epoch_ns(time) >> wire::Cue::kTimeShift; }

class Slots {
 public:
  Slots(const Plant& plant, ProcessId self, Io& io, const Paths& paths, Trunks& trunks);

  void take_edition(const Plant& plant);  // after the paths and the trunks
  void follow_paths();                    // for links that are measured to be longer

  void on_cue(LocalTime now, PortId port, wire::Cue cue);

  // What is queued for these ports goes at this wake-up.
  void hurry(PortMask ports) { hurried_ |= ports; }

  // The same, in answer to a new hurry. The cue then asks the router to pass it on.
  void answer(PortMask ports) {
    hurried_ |= ports;
    answers_ |= ports;
  }

  // For the cue of this wake-up's send: an appointment on that port which is not yet kept.
  void owe(PortId port, PlantTime closes) {
    std::optional<PlantTime>& first = neighbours_[port].owed_from;
    first = std::min(first.value_or(closes), closes);
    owes_ = true;
  }

  // Whether all that is queued should go now. Call it once at each wake-up, before send().
  bool due(LocalTime now, PlantTime time, const Clock& clock, bool short_of_cpu);

  void send(LocalTime now, PlantTime time, bool all);

  // When to wake next, and whether live media should wake the process before then.
  LocalTime next(LocalTime now, PlantTime time) const;
  bool waits() const { return relays_ && behind_ > 0; }

  // Whether media has lately come in.
  bool receiving(LocalTime now) const;

  // A link that a slot's media would fill for too long asks all that feed it to send in several parts.
  bool divided() const { return parts_ > 1; }
  // Whether a flow that has too little for a batch may sit out this part. Over four are for a nearly full
  // link.
  bool may_wait() const { return mid_slot_ && parts_ <= 4; }
  void fill(LocalTime now, PortId port, wire::Hello& hello) const;
  void on_hello(LocalTime now, PortId port, const wire::Hello& hello);

  void count(const CounterSink& sink) const;

 private:
  struct Parts {
    std::uint32_t count = 1;
    std::uint32_t hops = 0;  // from the link that needs them
    LocalTime at;
  };

  struct Neighbour {
    bool router = false;
    std::int64_t slots_behind = 0;
    std::uint64_t burst_bytes = kMaxBatchBytes;  // the most that one send should put on its link

    std::optional<LocalTime> cued_at;  // while it has more to send
    std::uint8_t through = 0;

    std::optional<LocalTime> fed_at;  // while it expects more
    std::uint64_t sent = 0;           // bytes, as of the last send
    std::uint64_t sent_by_slot = 0;   // and of the last slot
    std::uint64_t big_by_slot = 0;
    std::optional<PlantTime> owed_from;
    Parts parts;  // that it asks for
  };

  void begin_slot(LocalTime now, std::int64_t slots_passed);
  std::uint32_t parts_for_receiver(std::uint64_t bytes, std::uint64_t big, bool in_haste) const;
  bool is_unconfirmed(LocalTime now, const Clock& clock) const;
  Parts parts_wanted(LocalTime now, std::optional<PortId> but) const;
  std::int64_t furthest_behind(LocalTime now) const;
  bool is_lately(LocalTime now, std::optional<LocalTime> at) const;

  const Plant* plant_ = nullptr;
  ProcessId self_;
  Io& io_;
  const Paths& paths_;
  std::optional<std::uint64_t> paths_version_;
  Trunks& trunks_;
  bool relays_ = false;
  bool captures_ = false;
  bool confirms_ = false;  // its clock is confirmed within a slot, as a rule
  Grid slots_;
  Nanos lately_{0};
  std::vector<Neighbour> neighbours_;

  std::int64_t slot_ = 0;
  std::int64_t part_ = 0;
  std::uint32_t parts_ = 1;
  bool mid_slot_ = false;
  std::optional<LocalTime> hurried_at_;
  std::uint32_t least_parts_ = 1;  // for a node's own flows
  Parts own_parts_;
  double late_share_ = 0;    // of recent slots
  bool was_late_ = false;    // in this slot
  std::int64_t behind_ = 0;  // slots, by which the latest neighbour is late
  std::optional<LocalTime> send_by_;
  LocalTime sent_late_at_;
  bool arrived_ = false;   // since all was last sent
  bool gathered_ = false;  // some of that had been held up, and gathered, by its sender
  PortMask hurried_ = 0;
  PortMask answers_ = 0;
  bool owes_ = false;  // some port has an `owed_from`
  std::optional<LocalTime> cued_at_;

  std::uint64_t slots_late_ = 0;
  std::uint64_t sends_hurried_ = 0;
};

}  // namespace fabric
