#include "lab/judge/misses.h"

#include <algorithm>

namespace fabric::lab {
namespace {

constexpr Nanos kMending = 1s;     // to connect again, elect a leader, find a path or catch up
constexpr Nanos kAfterJump = 2s;   // for a clock to see its step, and undo it
constexpr Nanos kRestarting = 3s;  // for a process, whose clock must also lock

class Miss {
 public:
  Miss(const Hearing& hearing, const Take& take, ProcessId node, Window window)
      : hearing_(hearing), plant_(hearing.plant), take_(take), node_(node), window_(window) {
    for (const FaultNote& fault : hearing.faults.all()) {
      const Nanos after = fault.kind == FaultNote::Kind::down ? kRestarting
                          : stops_or_jumps(fault)             ? kAfterJump
                                                              : kMending;
      if (overlaps(fault, {window.from - after, window.until})) faults_.push_back(&fault);
    }
  }

  bool is_excused() {
    const auto has_failed = [&](ProcessId replica) { return is_hit(replica); };
    if (is_hit(node_) || std::ranges::count_if(plant_.replicas, has_failed) > 1) return true;
    if (is_hindered(node_) ||
        std::ranges::any_of(plant_.replicas, [&](ProcessId id) { return is_hindered(id); }))
      return true;
    std::erase_if(faults_, [&](const FaultNote* fault) {
      return fault->processes.size() == 1 && plant_.processes[fault->processes[0]].role == Role::registry;
    });
    return !faults_.empty() && (media_is_held_up() || entry_is_held_up());
  }

  // A cancel goes to the leader, which needs a follower. Every replica then pushes it, so one follower's way
  // to the node is not needed.
  bool control_meets_a_fault() const {
    const auto is_off = [&](ProcessId replica) { return way_is_spoiled(replica, node_); };
    return std::ranges::count_if(plant_.replicas, is_off) > 1 ||
           std::ranges::any_of(plant_.replicas, [&](ProcessId leader) {
             return may_lead(leader) &&
                    (is_off(leader) || std::ranges::any_of(plant_.replicas, [&](ProcessId other) {
                       return other != leader && way_is_spoiled(leader, other);
                     }));
           });
  }

 private:
  bool any_fault(const std::function<bool(const FaultNote&)>& test) const {
    return std::ranges::any_of(faults_, [&](const FaultNote* fault) { return test(*fault); });
  }

  // A clock that is less than a millisecond out keeps within the planner's margin.
  static bool stops_or_jumps(const FaultNote& fault) {
    return fault.kind == FaultNote::Kind::down ||
           (fault.kind == FaultNote::Kind::clock && std::chrono::abs(fault.amount) >= 1ms);
  }

  bool is_hit(ProcessId process) const {
    return any_fault([&](const FaultNote& fault) {
      return aims_at(fault, process) && (fault.kind != FaultNote::Kind::clock || stops_or_jumps(fault));
    });
  }

  bool is_hindered(ProcessId process) const {
    return any_fault([&](const FaultNote& fault) { return std::ranges::count(fault.hindered, process) > 0; });
  }

  bool is_spoiled(LinkId link) const {
    return any_fault([&](const FaultNote& fault) { return hearing_.faults.touches(fault, link); });
  }

  // Whether a node of its site that played the flow died too lately for any replica to be sure of that.
  bool had_just_left(FlowId flow) const {
    const TrueTime asked = take_.salvo->due;
    const auto plays_it = [&](DestinationId id) {
      const Tape& tape = hearing_.tapes[id];
      return std::ranges::any_of(tape.runs(), [&](const FrameSpan& run) {
        return run.route_known && run.due < asked && run.last_due > asked - kMending &&
               uses_flow(tape.route(run), flow);
      });
    };
    return any_fault([&](const FaultNote& fault) {
      return fault.kind == FaultNote::Kind::down && std::ranges::any_of(fault.processes, [&](ProcessId id) {
               return plant_.processes[id].site == plant_.processes[node_].site &&
                      std::ranges::any_of(plant_.processes[id].destinations, plays_it);
             });
    });
  }

  bool is_held_up(FlowId flow) const {
    if (!plant_.has_flow(flow)) return false;
    const auto at_its_source = [&](const FaultNote& fault) {
      return uses_flow(fault.flows, flow) ||
             (aims_at(fault, plant_.flows[flow].node) && stops_or_jumps(fault));
    };
    const Paths& paths = hearing_.faults.intact_paths({window_.until, window_.until});
    const auto on_its_path = [&](Plane plane) {
      return plant_.destinations[*take_.destination].planes.has(plane) &&
             std::ranges::any_of(paths.path(node_, flow, plane),
                                 [&](const Port& port) { return is_spoiled(port.link); });
    };
    return any_fault(at_its_source) || had_just_left(flow) || std::ranges::any_of(kPlanes, on_its_path);
  }

  // It does not fire without the takes that were first named for the same destination and frame.
  bool media_is_held_up() const {
    return std::ranges::any_of(hearing_.ledger.takes_for(*take_.destination), [&](const Take* take) {
      return (take == &take_ || std::ranges::count(take_.named, take->planned) > 0) &&
             std::ranges::any_of(take->flows, [&](FlowId flow) { return is_held_up(flow); });
    });
  }

  // Whether a spoiled link lies on a shortest way between two, so that control is slower than the plant file
  // says.
  bool way_is_spoiled(ProcessId a, ProcessId b) const {
    constexpr Nanos kAsShort = 10us;  // the two directions may differ, and choose differently
    const std::vector<Nanos> from_a = round_trips(plant_, a);
    const std::vector<Nanos> from_b = round_trips(plant_, b);
    const auto carries = [&](ProcessId id, ProcessId end) {
      return id == end || plant_.processes[id].role == Role::router;
    };
    for (ProcessId at = 0; at < plant_.processes.size(); ++at) {
      for (const Port& port : plant_.processes[at].ports) {
        if (carries(at, a) && carries(port.peer, b) &&
            from_a[at] + round_trip(plant_.links[port.link]) + from_b[port.peer] <= from_a[b] + kAsShort &&
            is_spoiled(port.link))
          return true;
      }
    }
    return false;
  }

  // Unless the answers of that time all name others.
  bool may_lead(ProcessId replica) const {
    bool another = false;
    for (const StatusAnswer& answer : hearing_.ledger.process_answers) {
      if (answer.answered < window_.from - kMending || answer.asked > window_.until + kMending) continue;
      if (answer.leader.value_or(replica) == replica) return true;
      another = true;
    }
    return !another;
  }

  bool entry_is_held_up() const {
    return std::ranges::any_of(plant_.replicas, [&](ProcessId replica) {
      return way_is_spoiled(replica, node_) || std::ranges::any_of(plant_.replicas, [&](ProcessId other) {
               return replica < other && way_is_spoiled(replica, other);
             });
    });
  }

  const Hearing& hearing_;
  const Plant& plant_;
  const Take& take_;
  ProcessId node_;
  Window window_;
  std::vector<const FaultNote*> faults_;
};

}  // namespace

bool may_have_missed(const Hearing& hearing, const Take& take, Window window) {
  return std::ranges::all_of(hearing.plant.destinations[*take.destination].nodes(),
                             [&](ProcessId node) { return Miss(hearing, take, node, window).is_excused(); });
}

bool control_meets_a_fault(const Hearing& hearing, const Take& take, Window window) {
  // A cancel must reach both twins.
  return std::ranges::any_of(hearing.plant.destinations[*take.destination].nodes(), [&](ProcessId node) {
    return Miss(hearing, take, node, window).control_meets_a_fault();
  });
}

}  // namespace fabric::lab
