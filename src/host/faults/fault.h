// An injected fault as a value, for both runtimes. docs/drills.md describes the JSON form.
#pragma once

#include <boost/json/fwd.hpp>
#include <string>
#include <string_view>
#include <vector>

#include "plant/plant.h"

namespace fabric {

enum class FaultKind : std::uint8_t {
  // On traffic between `targets` and `peers`.
  link_cut,        // of the links that join them; control messages go round
  link_impair,     // adds `impairment` to those links, and with `queue` holds them to their capacity
  partition,       // those links and all control messages, or with `control_only` just the messages
  control_delay,   // control messages take `amount` longer
  control_replay,  // each control message comes again, `amount` later
  direct_cut,      // of their control connections, as when the hosts' route fails; the links are spared
  // On `targets`.
  down,          // dead or paused, so that no control path leads through them
  clock_step,    // by `amount`, and back at the end
  clock_rate,    // by `ppm`, and back at the end
  clock_rank,    // to `priority` and `insist`
  host_step,     // of the host's date by `amount`, and back at the end
  host_unsync,   // the host's clock is not disciplined
  disk_slow,     // each write takes `amount` longer
  disk_full,     // writes fail
  essence_loss,  // of `flows`
};

struct Fault {
  std::uint64_t id = 0;  // if nonzero, a later fault with the same id moves this one's end
  FaultKind kind = FaultKind::link_cut;
  TrueTime start;
  TrueTime end = TrueTime::max();

  std::vector<ProcessId> targets;
  std::vector<ProcessId> peers;  // empty: every other process
  bool one_way = false;          // only what `targets` send
  bool control_only = false;

  Impairment impairment;
  bool queue = false;
  double capacity_share = 1;  // of a link that queues: how much of its capacity it really has
  std::vector<FlowId> flows;
  Nanos amount{0};
  double ppm = 0;
  std::uint8_t priority = 0;
  bool insist = false;

  bool active(TrueTime now) const { return start <= now && now < end; }
  bool aims_at(ProcessId process) const;
  bool covers(ProcessId from, ProcessId to) const;  // whether traffic going this way is affected
};

std::string_view name_of(FaultKind kind);

// Without a start of its own, a fault starts at `now`. These throw std::invalid_argument with the cause.
Fault fault_from_json(const Plant& plant, const boost::json::value& json, TrueTime now);
std::vector<Fault> parse_faults(const Plant& plant, std::string_view body, TrueTime now);  // one, or an array

boost::json::value to_json(const Plant& plant, const Fault& fault);

}  // namespace fabric
