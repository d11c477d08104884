// What the plant's impairments and the injected faults do to one process. Use it on the machine's thread.
#pragma once

#include <array>
#include <bit>
#include <map>
#include <optional>

#include "base/io/io.h"
#include "host/faults/dice.h"
#include "host/faults/fault.h"

namespace fabric {

class Oscillator;

// Each keeps its own order on a link.
enum class Traffic : std::uint8_t { live, urgent, clock };

// The fate of a batch of at most 64 datagrams. Bit i of a mask is datagram i; one in neither mask is lost.
struct Passage {
  TrueTime at;  // never earlier than for the batch before
  std::uint64_t delivered = 0;
  TrueTime overtaken_at;  // later than `at`, and in no order
  std::uint64_t overtaken = 0;
  Nanos correction{0};  // the jitter and queueing that a PTP-aware link reports
};

struct ControlPassage {
  TrueTime at;                       // never earlier than for that sender's message before
  std::optional<TrueTime> again_at;  // of a replayed copy, in no order
};

class FaultInjector {
 public:
  FaultInjector(const Plant& plant, ProcessId self, std::uint64_t seed);

  void take_edition(const Plant& plant);

  // Every process is given every fault. Throws std::invalid_argument if too many are held.
  void add(const Fault& fault);

  // For traffic that reaches this process. `sent` is when it left its sender: on loopback, when it came.
  // Traffic that is read out of turn with the rest of its kind keeps its order by an `own_last` arrival.
  Passage pass(PortId port, Traffic traffic, TrueTime sent, std::size_t datagrams, std::size_t bytes = 0,
               TrueTime* own_last = nullptr);
  std::optional<ControlPassage> pass_control(ProcessId from, TrueTime sent);  // none: dropped
  // For one that has come by the links, which have done their part to it already.
  std::optional<ControlPassage> pass_detoured(ProcessId from, TrueTime came) const;

  // For each message that this process sends: whether it would have found the direct way to be of no use.
  bool finds_stall(ProcessId to, TrueTime now);

  // Whether what comes by that port is unharmed, and no fault that is held will harm it.
  bool spares(PortId port, TrueTime now);

  // Whether the neighbour will lose, reorder or queue what is sent by that port.
  bool harms_datagrams_to(PortId port, TrueTime now);

  // Starts and ends this process's clock and essence faults. Call it at each wake-up, before reading the
  // oscillator; it is cheap until next_change().
  void act_out(TrueTime now, Oscillator& oscillator, Machine& machine);
  TrueTime next_change() const { return next_change_; }

  HostTime host_time(TrueTime now, HostTime unharmed) const;
  Nanos disk_delay(TrueTime now) const;
  bool disk_full(TrueTime now) const;

 private:
  struct Held {
    Fault fault;
    bool acted = false;
  };
  struct Way {  // one direction of a link, as it is now
    Impairment impairment;
    bool cut = false;
    std::optional<double> queue;  // the share of its capacity to which it is held
  };
  struct Inlet {  // all that a datagram needs, in one place
    Way way;
    bool ptp_aware = false;
    bool spared = false;
    bool harms_outward = false;
    std::array<TrueTime, 3> last{};  // by traffic
  };
  struct Hop {  // of a control path toward this process
    std::size_t way = 0;
    ProcessId next = 0;
  };

  std::size_t way_from(ProcessId from, LinkId link) const;
  bool cuts_direct(ProcessId peer, TrueTime now) const;
  void refresh(TrueTime now);
  void find_control_paths(TrueTime now);
  TrueTime queue_for(PortId port, TrueTime sent, double bytes);
  TrueTime cross(const Impairment& impairment, TrueTime sent);
  void act(const Fault& fault, bool on, TrueTime now, Oscillator& oscillator, Machine& machine) const;

  const Plant* plant_ = nullptr;
  std::vector<Link> links_;  // each as it was in the last edition that had it
  ProcessId self_;
  Dice dice_;
  std::vector<Held> faults_;
  TrueTime next_change_ = TrueTime::max();

  TrueTime ways_until_ = TrueTime::min();
  std::vector<Way> ways_;
  std::vector<std::optional<Hop>> hops_;  // by sender; empty until needed
  std::vector<Inlet> inlets_;             // by port
  std::vector<TrueTime> busy_until_;      // by port
  std::vector<TrueTime> last_control_;
  std::map<ProcessId, TrueTime> unanswered_since_;  // by peer, while its direct way is cut
};

inline std::size_t count_of(Datagrams batch) {
  return batch.segment == 0 ? 1 : (batch.bytes.size() + batch.segment - 1) / batch.segment;
}

// Calls `each(Datagrams)` for every unbroken run of the datagrams in `mask`.
template <class Each>
void for_each_run(Datagrams batch, std::uint64_t mask, Each&& each) {
  const std::size_t segment = batch.segment == 0 ? batch.bytes.size() : batch.segment;
  while (mask != 0) {
    const Bytes rest = batch.bytes.subspan(std::countr_zero(mask) * segment);
    const std::size_t length = std::countr_one(mask >> std::countr_zero(mask));
    each(Datagrams{rest.first(std::min(rest.size(), length * segment)), batch.segment});
    mask &= mask + (mask & -mask);  // the carry clears the lowest run
  }
}

// Adds to the correctionField of a PTP event message, as a transparent clock does. Others stay as they are.
void add_correction(MutableBytes ptp_message, Nanos correction);

}  // namespace fabric
