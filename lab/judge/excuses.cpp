#include "lab/judge/excuses.h"

#include <algorithm>

#include "lab/judge/fallbacks.h"
#include "lab/judge/inspector.h"
#include "lab/judge/needs.h"
#include "lab/judge/stays.h"
#include "plant/timing.h"

namespace fabric::lab {
namespace {

using Kind = FaultNote::Kind;

constexpr Nanos kOnset = 20ms;  // a fault's noted start may trail the real one
constexpr Nanos kLongestRecovery = 10s;
constexpr Nanos kNodeRecovery = 4s;  // to lock its clock, and get its routes and flows
constexpr Nanos kClockRecovery = 3s;
constexpr Nanos kLocking = 1s;
constexpr Nanos kRemeasuring = 2s;
constexpr Nanos kLongestUnheldLeap = 3s;   // after a longer one, a node with no links waits for as long
constexpr Nanos kLargestSlew = 10ms;       // a clock that is out by more jumps
constexpr std::int64_t kPartedFrames = 2;  // by one jump
constexpr Nanos kPathRecovery = 3s;
constexpr Nanos kSignalRecovery = 1s;
constexpr Nanos kSafeSlack = 3ms;  // a route with this much more slack than a delay must stay clean

Window lately(TrueTime due, Nanos recovery) { return {due - recovery, due + kOnset}; }

}  // namespace

Excuses::Excuses(const Hearing& hearing, const Destination& destination, const Tape& tape,
                 const FrameSpan& run, std::span<const FlowId> route)
    : hearing_(hearing),
      faults_(hearing.faults),
      destination_(destination),
      tape_(tape),
      run_(run),
      route_(route),
      unprovable_(run.flaw == Flaw::marked && run.clock_levels == run.marked_levels &&
                  rests_on_doubtful_link()) {}

// With no fault at all: links that are more lopsided than the plant file says, or real ones of which it says
// nothing. Half of that widens a bound, and any plant's bounds have a few microseconds to spare.
bool Excuses::rests_on_doubtful_link() const {
  constexpr Nanos kBearable = 8us;
  const Plant& plant = hearing_.plant;
  if (on_one_clock(plant, route_)) return false;
  Nanos doubt{0};
  for (const Link& link : plant.links) {
    const Nanos there = link.injected.a_to_b.delay;
    const Nanos back = link.injected.b_to_a.delay;
    Nanos its = std::max(std::chrono::abs(there - back) - link.max_asymmetry, 0ns);
    if (!link.asymmetry_stated) {
      const bool between_hosts = plant.processes[link.a].host != plant.processes[link.b].host;
      its += between_hosts ? 1s : link.a_to_b.steady - there + link.b_to_a.steady - back;
    }
    if (its > 0ns && hearing_.clock_ways.passes(route_, link.a) && hearing_.clock_ways.passes(route_, link.b))
      doubt += its;
  }
  return doubt > kBearable;
}

bool Excuses::cover(TrueTime due) const {
  if (run_.fallback != 0) return cover_fallback(due);
  // A fault may bring a take to one twin just as the other writes its frame, and word of that takes a moment.
  if (run_.flaw == Flaw::mixed) {
    const auto may_be_late = [&](ProcessId node) {
      return faults_.may_delay_take(node, route_, lately(due, 1s));
    };
    const auto is_mixed = [&](std::int64_t frame) {
      const auto runs = tape_.from(frame);
      return !runs.empty() && runs.front().flaw == Flaw::mixed;
    };
    return !is_mixed(run_.frame - 1) && !is_mixed(run_.frame + 1) &&
           std::ranges::any_of(destination_.nodes(), may_be_late);
  }
  if (destination_.twin) {  // trouble with one twin excuses nothing
    return std::ranges::all_of(destination_.nodes(), [&](ProcessId node) {
      return Excuses(hearing_, destination_.alone_on(node), tape_, run_).cover(due);
    });
  }
  if (unprovable_) return true;
  if (!faults_.any(lately(due, kLongestRecovery))) return false;
  if (recovering(destination_.node, due) || clock_jumped(destination_.node, due)) return true;
  if (run_.flaw != Flaw::marked) return run_.flaw == Flaw::late && late_by_payload(due);

  const auto troubled = [&](FlowId flow) { return hearing_.plant.has_flow(flow) && cover_flow(flow, due); };
  for (std::size_t level = 0; level < route_.size(); ++level) {
    if (run_.plays(level) || troubled(route_[level])) continue;
    // Trouble with any flow of the route also holds up the word that its clock was confirmed.
    const bool for_its_clock = (run_.clock_levels >> level & 1) != 0;
    if (!for_its_clock || !(cover_clock_mark(due) || std::ranges::any_of(route_, troubled))) return false;
  }
  return true;
}

// Its route, and each fallback before this one, must have had an excuse within the wait to return.
bool Excuses::cover_fallback(TrueTime due) const {
  const Nanos period = tape_.grid().period();
  const Nanos wait = longest_wait(destination_, tape_, run_) + 2 * period;
  if (failing_ && *failing_ >= due - wait && *failing_ <= due) return true;
  TrueTime earliest = due;
  for (std::size_t rank = 0; rank < run_.fallback; ++rank) {
    const std::span<const FlowId> flows = rank == 0 ? route_ : destination_.fallbacks[rank - 1];
    const auto has_excuse = [&](TrueTime then) {
      FrameSpan lost = run_;
      lost.fallback = lost.clock_levels = 0;
      for (std::uint32_t levels = watched_levels(destination_, flows); levels != 0; levels &= levels - 1) {
        lost.marked_levels = levels & -levels;
        if (Excuses(hearing_, destination_, tape_, lost, flows).cover(then)) return true;
      }
      return false;
    };
    TrueTime then = due;
    while (then >= due - wait && !has_excuse(then)) then -= period;
    if (then < due - wait) return false;
    earliest = std::min(earliest, then);
  }
  failing_ = earliest;
  return true;
}

// Every step of a recovery takes a round trip. On real processes it also takes what the host makes it take.
Nanos Excuses::allow(Nanos recovery) const {
  return hearing_.options.strict ? std::min(recovery + 10 * hearing_.reach, kLongestRecovery)
                                 : kLongestRecovery;
}

// A clock waits out a leap, and believes its host again only after 5 s of good behaviour.
Nanos Excuses::recovery_from(const FaultNote& fault) const {
  const auto has_host = [&](ProcessId id) { return hearing_.plant.processes[id].clock.host.has_value(); };
  return kClockRecovery + 2 * std::chrono::abs(fault.amount) +
         (std::ranges::any_of(fault.processes, has_host) ? 5s : 0s);
}

// A node that comes back during another fault may have to wait for that one to end, unless it is another
// node's own trouble.
bool Excuses::recovering(ProcessId node, TrueTime due) const {
  const Nanos recovery = allow(kNodeRecovery);
  const auto is_needed = [&](ProcessId id) {
    return id == node || hearing_.plant.processes[id].role != Role::node;
  };
  const auto is_in_its_way = [&](const FaultNote& fault) {
    const auto joins_needed = [&](LinkId id) {
      return is_needed(hearing_.plant.links[id].a) && is_needed(hearing_.plant.links[id].b);
    };
    return std::ranges::any_of(fault.processes, is_needed) ||
           std::ranges::any_of(fault.hindered, is_needed) || std::ranges::any_of(fault.links, joins_needed);
  };
  return std::ranges::any_of(faults_.all(), [&](const FaultNote& down) {
    if (down.kind != Kind::down || !aims_at(down, node) || down.from > due + kOnset) return false;
    return std::ranges::any_of(faults_.all(), [&](const FaultNote& other) {
      if (awaits_votes(other, down.until, due)) return true;
      return ((FaultLog::breaks_links(other) && is_in_its_way(other)) || stops_registry(other, down.until)) &&
             other.from - recovery < down.until && other.until >= down.until &&
             overlaps(other, lately(due, recovery));
    });
  });
}

// A replica that restarts needs both the others before it votes, so then one full disk holds the registry up.
bool Excuses::stops_registry(const FaultNote& fault, TrueTime by) const {
  const Window window{fault.from, std::min(fault.until - kLongestRecovery, by) + kLongestRecovery};
  const auto went_down = [&](ProcessId replica) {
    return aims_at(fault, replica) || faults_.any(window, Kind::down, replica);
  };
  return fault.kind == Kind::disk && fault.amount == 0ns &&  // a slow one does not
         2 * std::ranges::count_if(hearing_.plant.replicas, went_down) > std::ssize(hearing_.plant.replicas);
}

// Once most replicas have gone down, none leads until the votes and its first entry are written.
bool Excuses::awaits_votes(const FaultNote& slow, TrueTime node_back, TrueTime due) const {
  constexpr int kWrites = 3;  // one after another
  if (slow.kind != Kind::disk || slow.amount == 0ns) return false;
  const Nanos recovery = allow(kNodeRecovery);
  std::ptrdiff_t restarted = 0;
  TrueTime back = TrueTime::min();
  for (const ProcessId replica : hearing_.plant.replicas) {
    const auto down = std::ranges::find_if(faults_.all(), [&](const FaultNote& fault) {
      return fault.kind == Kind::down && aims_at(fault, replica) &&
             overlaps(fault, {slow.from, slow.until}) && fault.from - recovery < node_back &&
             fault.from <= due + kOnset;
    });
    if (down == faults_.all().end()) continue;
    ++restarted;
    back = std::max(back, down->until);
  }
  if (2 * restarted <= std::ssize(hearing_.plant.replicas)) return false;
  const auto is_writing = [&](TrueTime time) {
    return time - kWrites * slow.amount <= back && time - slow.amount <= slow.until;
  };
  return is_writing(node_back) && is_writing(due - recovery);
}

// A step of a millisecond or more moves media against its deadlines, whichever clock it is from.
bool Excuses::clock_jumped(ProcessId node, TrueTime due) const {
  return std::ranges::any_of(faults_.all(), [&](const FaultNote& fault) {
    return fault.kind == Kind::clock && std::chrono::abs(fault.amount) >= 1ms && aims_at(fault, node) &&
           (overlaps(fault, lately(due, allow(recovery_from(fault)))) ||
            stepped_while_cut_off(fault, node, due));
  });
}

// With no link it cannot learn of the step. Once it does, it waits out the frames that it has written.
bool Excuses::stepped_while_cut_off(const FaultNote& step, ProcessId node, TrueTime due) const {
  const Window measuring{step.from, step.from + kLocking};
  const auto& ports = hearing_.plant.processes[node].ports;
  TrueTime learns = TrueTime::max();
  for (const Port& port : ports) {
    TrueTime back = step.from;
    for (const FaultNote& fault : faults_.all()) {
      if (FaultLog::breaks_links(fault) && overlaps(fault, measuring) && faults_.touches(fault, port.link))
        back = std::max(back, fault.until);
    }
    learns = std::min(learns, back);
  }
  if (due < step.from || learns <= step.from) return false;
  const bool wrote_ahead = step.amount <= kLongestUnheldLeap || step.from + step.amount < learns + kLocking;
  return due - (wrote_ahead ? std::max(step.amount, 0ns) : 0ns) - kPathRecovery < learns;
}

// By how much faults have lately put the clocks of the route's sources out.
std::vector<Excuses::ClockError> Excuses::source_errors(TrueTime due) const {
  std::vector<ClockError> errors;
  for (const FaultNote& fault : faults_.all()) {
    if (!overlaps(fault, lately(due, kLongestRecovery))) continue;
    for (const FlowId flow : route_) {
      if (!hearing_.plant.has_flow(flow)) continue;
      const ProcessId node = hearing_.plant.flows[flow].node;
      if (fault.kind == Kind::clock && aims_at(fault, node)) errors.push_back({fault.from, fault.amount});
      const auto start = fault.amount >= kLargestSlew ? start_behind(fault, node, due) : std::nullopt;
      if (start) errors.push_back({*start, -fault.amount});
    }
  }
  return errors;
}

// Time is counted from a router, so one that runs must be out of reach.
bool Excuses::may_lack_root(const std::vector<bool>& reached, Window window) const {
  for (ProcessId id = 0; id < reached.size(); ++id) {
    if (!reached[id] && hearing_.plant.processes[id].role == Role::router && !faults_.is_down(id, window))
      return true;
  }
  return false;
}

// A clock that first locks behind a delay cannot tell which way that runs, and must take it to be in the way
// of its media.
std::optional<TrueTime> Excuses::start_behind(const FaultNote& queue, ProcessId node, TrueTime due) const {
  if (queue.kind != Kind::delay) return std::nullopt;
  const auto start = std::ranges::find_if(faults_.all(), [&](const FaultNote& down) {
    if (down.kind != Kind::down || !aims_at(down, node) || down.until > due) return false;
    const Window locking{down.until + 1ns, down.until + kLocking};
    if (!FaultLog::misleads(queue, locking)) return false;
    const std::vector<bool> reached = faults_.reached_from(node, locking, FaultLog::Through::any);
    const auto parts = [&](LinkId link) {
      return reached[hearing_.plant.links[link].a] != reached[hearing_.plant.links[link].b];
    };
    return std::ranges::any_of(queue.links, parts) && may_lack_root(reached, locking);
  });
  return start == faults_.all().end() ? std::nullopt : std::optional(start->until);
}

// What that takes from a flow's slack, until the links have been measured again.
Nanos Excuses::guessed_delay(FlowId flow, TrueTime due) const {
  const ProcessId source = hearing_.plant.flows[flow].node;
  Nanos delay{0};
  for (const FaultNote& fault : faults_.all()) {
    if (!overlaps(fault, lately(due, kRemeasuring))) continue;
    if (start_behind(fault, source, due)) delay += fault.amount;
    if (source != destination_.node && start_behind(fault, destination_.node, due)) delay += fault.amount;
  }
  return delay;
}

// Only the worst lateness of a run is kept, and a pause of its node adds to that.
Nanos Excuses::paused_during_run() const {
  const Window written{run_.seen, TrueTime{tape_.grid().due(run_.end - 1) + run_.latest}};
  Nanos paused{0};
  for (const FaultNote& fault : faults_.all()) {
    if (fault.kind == Kind::down && aims_at(fault, destination_.node) && overlaps(fault, written))
      paused += std::min(fault.until, written.until) - fault.from;
  }
  return paused;
}

// A source that is ahead captures early, so a frame that leaves on time is late by its payload. Every frame
// must then have been on time by the payloads from before the fault.
bool Excuses::late_by_payload(TrueTime due) const {
  constexpr int kDriftParts = 25'000;  // plant time keeps within 40 ppm of true time
  const std::vector<ClockError> errors = source_errors(due);
  if (std::ranges::none_of(errors, [](ClockError error) { return error.ahead >= 1ms; })) return false;
  const TrueTime fault = std::ranges::min(errors, {}, &ClockError::from).from;
  const auto later =
      std::ranges::find_if(tape_.runs(), [&](const FrameSpan& run) { return run.due >= fault; });
  if (later == tape_.runs().begin()) return false;
  const FrameSpan& before = later[-1];
  const Nanos true_lead = before.due.time_since_epoch() - tape_.grid().due(before.frame);
  return run_.latest - true_lead <= kLateAfter + paused_during_run() + (due - before.due) / kDriftParts;
}

bool Excuses::parted_by_jump() const {
  const auto jumps = [](ClockError error) { return error.ahead <= -1ms || error.ahead >= kLargestSlew; };
  return run_.end - run_.frame <= kPartedFrames && std::ranges::any_of(source_errors(run_.due), jumps);
}

bool Excuses::source_clock_may_turn() const {
  const Window window{run_.due - kLongestRecovery, run_.last_due + kOnset};
  const auto stepped_unseen = [&](const FaultNote& fault) {
    return fault.kind == Kind::clock && std::ranges::any_of(fault.processes, [&](ProcessId id) {
             return stepped_while_cut_off(fault, id, run_.due);
           });
  };
  return faults_.host_spoiled(window) || hearing_.options.host_unwatched ||
         std::ranges::any_of(faults_.all(), [&](const FaultNote& fault) {
           return fault.kind != Kind::essence && fault.kind != Kind::disk &&
                  (overlaps(fault, window) || stepped_unseen(fault));
         });
}

// How many of the clocks and links that the route's proof rests on the fault hits.
std::ptrdiff_t Excuses::clock_parts_hit(const FaultNote& fault, bool any_router) const {
  const auto counts = [&](ProcessId id) {
    return (any_router && hearing_.plant.processes[id].role == Role::router) ||
           hearing_.clock_ways.passes(route_, id);
  };
  if (fault.kind == Kind::down || (fault.kind == Kind::clock && fault.links.empty())) {
    return std::ranges::count_if(fault.processes, [&](ProcessId id) {
      return counts(id) && (fault.kind == Kind::clock || hearing_.plant.processes[id].role != Role::registry);
    });
  }
  return std::ranges::count_if(fault.links, [&](LinkId id) {
    return counts(hearing_.plant.links[id].a) && counts(hearing_.plant.links[id].b);
  });
}

// Once a router on the usual ways has been lost or has stepped, time may come from any other.
bool Excuses::root_may_have_moved(TrueTime due) const {
  return std::ranges::any_of(faults_.all(), [&](const FaultNote& fault) {
    const auto is_router = [&](ProcessId id) { return hearing_.plant.processes[id].role == Role::router; };
    const bool unseats = std::ranges::any_of(fault.processes, is_router) ||
                         (FaultLog::breaks_links(fault) && !fault.links.empty());
    return unseats && fault.from <= due + kOnset && clock_parts_hit(fault, false) > 0;
  });
}

// No fault has lately touched its links, or a process on them, and it brings the whole route in time.
bool Excuses::is_sound(Plane plane, TrueTime due) const {
  const Plant& plant = hearing_.plant;
  const auto has_link = [&](LinkId id) { return plant.links[id].planes.has(plane); };
  const auto has_process = [&](ProcessId id) {
    return std::ranges::any_of(plant.processes[id].ports,
                               [&](const Port& port) { return has_link(port.link); });
  };
  const auto touches = [&](const FaultNote& fault) {
    return fault.kind != Kind::essence && fault.kind != Kind::disk &&
           overlaps(fault, lately(due, kLongestRecovery)) &&
           (std::ranges::any_of(fault.links, has_link) || std::ranges::any_of(fault.processes, has_process));
  };
  const auto fails = [&](FlowId flow) { return plant.has_flow(flow) && plane_fails(flow, plane, due); };
  return destination_.planes.has(plane) && std::ranges::none_of(faults_.all(), touches) &&
         std::ranges::none_of(route_, fails);
}

bool Excuses::cover_clock_mark(TrueTime due) const {
  // The sound plane is then alone, and its noise can mute a frame. So can stalls, in a run that has them.
  if (hearing_.options.strict && run_.end - run_.frame > 1 &&
      std::ranges::any_of(kPlanes, [&](Plane plane) { return is_sound(plane, due); }))
    return false;
  const auto limit = hearing_.options.clock_mute_within;
  const bool any_router = root_may_have_moved(due);
  // Doubt stands until a measurement clears it, and none can be made over a broken link.
  const auto lingers = [&](const FaultNote& fault) {
    const Window window = lately(due, allow(recovery_from(fault)));
    return overlaps(fault, window) || std::ranges::any_of(faults_.all(), [&](const FaultNote& other) {
             return FaultLog::breaks_links(other) && overlaps(other, window) && fault.from <= window.until &&
                    overlaps(fault, {other.from - kClockRecovery, other.until}) &&
                    clock_parts_hit(other, any_router) > 0;
           });
  };
  std::ptrdiff_t broken = 0;
  for (const FaultNote& fault : faults_.all()) {
    if (FaultLog::breaks_links(fault)) {
      broken += overlaps(fault, lately(due, kPathRecovery)) ? clock_parts_hit(fault, any_router) : 0;
    } else if (!lingers(fault) || clock_parts_hit(fault, any_router) == 0) {
      continue;
    } else if (fault.kind == Kind::loss) {
      if (!hearing_.options.loss_is_repaired) return true;
    } else if (!limit || due < fault.from + *limit ||
               (due + kOnset > fault.until && due - *limit < fault.until)) {
      return true;
    }
  }
  return broken > 1;
}

bool Excuses::cover_flow(FlowId flow, TrueTime due) const {
  const ProcessId node = hearing_.plant.flows[flow].node;
  const bool absent = std::ranges::any_of(faults_.all(), [&](const FaultNote& fault) {
    return fault.kind == Kind::essence && overlaps(fault, lately(due, kSignalRecovery)) &&
           uses_flow(fault.flows, flow);
  });
  return absent || recovering(node, due) || clock_jumped(node, due) ||
         std::ranges::all_of(kPlanes, [&](Plane plane) {
           return !destination_.planes.has(plane) || plane_fails(flow, plane, due);
         });
}

Nanos Excuses::slack(FlowId flow, std::span<const Port> path) const {
  return destination_.link_offset - live_transit(hearing_.plant, flow, path) -
         wait_for_confirmation(hearing_.plant, route_, flow);
}

bool Excuses::is_too_late(FlowId flow, std::span<const Port> path, Nanos delay) const {
  return delay > 0ns && slack(flow, path) < delay + kSafeSlack;
}

bool Excuses::plane_fails(FlowId flow, Plane plane, TrueTime due) const {
  const Nanos guessed = guessed_delay(flow, due);
  if (hearing_.plant.flows[flow].node == destination_.node) return is_too_late(flow, {}, guessed);
  return std::ranges::any_of(stages_at(due), [&](Changes stage) {
    const Paths& paths = faults_.intact_paths(stage);
    const std::vector<Port> path = paths.path(destination_.node, flow, plane);
    const bool left_to_the_other = late_planes(hearing_.plant, paths, destination_, route_).has(plane) &&
                                   !no_plane_is_in_time(hearing_.plant, paths, destination_, route_);
    return left_to_the_other || path_fails(flow, plane, path, due) || is_too_late(flow, path, guessed);
  });
}

bool Excuses::path_fails(FlowId flow, Plane plane, std::span<const Port> path, TrueTime due) const {
  const Nanos two_frames = 2 * grid_of(destination_).period();
  Nanos delay{0};
  for (const FaultNote& fault : faults_.all()) {
    if (!overlaps(fault, lately(due, kPathRecovery))) continue;
    const auto hops =
        std::ranges::count_if(path, [&](const Port& port) { return faults_.touches(fault, port.link); });
    if (hops == 0) continue;
    if (FaultLog::breaks_links(fault) && !rerouted(flow, plane, due)) return true;
    if (fault.kind == Kind::loss && !hearing_.options.loss_is_repaired) return true;
    if (fault.kind != Kind::delay) continue;
    // The last packets that it delayed have still to travel from the fault to the destination.
    Nanos way{0};
    Nanos onward{0};
    for (const Port& port : path) {
      way += inbound(hearing_.plant, port).steady;
      if (faults_.touches(fault, port.link)) onward = way;
    }
    if (overlaps(fault, lately(due, fault.amount + onward + two_frames))) delay += fault.amount * hops;
  }
  return path.empty() || is_too_late(flow, path, delay) || (delay > 0ns && cut_to_within(flow, delay, due));
}

// A flow that was dropped and joined again may have a hole behind the packets that were still on their way.
// Its backfill comes by the same delayed path. The frame of the cut itself must be whole.
bool Excuses::cut_to_within(FlowId flow, Nanos span, TrueTime due) const {
  bool played_another = false;
  for (const FrameSpan& run : tape_.from(due - span - tape_.grid().period())) {
    if (run.frame >= run_.frame) break;
    if (!run.route_known) continue;
    if (!uses_flow(tape_.route(run), flow)) {
      played_another = true;
    } else if (played_another) {
      return true;
    }
  }
  return false;
}

// Whether the time allowed for finding another path is over, and there is one.
bool Excuses::rerouted(FlowId flow, Plane plane, TrueTime due) const {
  const auto limit = hearing_.options.reroute_within;
  if (!limit) return false;
  const bool fresh_fault = std::ranges::any_of(faults_.all(), [&](const FaultNote& fault) {
    return FaultLog::breaks_links(fault) && fault.from <= due + kOnset && fault.from > due - *limit;
  });
  if (fresh_fault) return false;
  const std::vector<Port> path = faults_.paths({due - *limit, due - *limit}, fewest_links({due, due}))
                                     .path(destination_.node, flow, plane);
  return !path.empty() && slack(flow, path) >= 0ns;
}

}  // namespace fabric::lab
