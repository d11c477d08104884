#include "lab/judge/fault_log.h"

#include <algorithm>

#include "lab/judge/as_built.h"
#include "lab/judge/stays.h"

namespace fabric::lab {

using Kind = FaultNote::Kind;

bool aims_at(const FaultNote& fault, ProcessId process) {
  return std::ranges::count(fault.processes, process) > 0;
}

// A step is over when it is made, and another when it is taken back. Nothing lasts in between.
void FaultLog::add(const FaultNote& fault) {
  faults_.push_back(fault);
  if (fault.kind != Kind::clock || fault.amount == 0ns) return;
  faults_.back().until = fault.from;
  if (fault.until == TrueTime::max()) return;
  faults_.push_back(fault);
  faults_.back().from = fault.until;
  faults_.back().amount = -fault.amount;
}

bool FaultLog::any(Window window) const {
  return std::ranges::any_of(faults_, [&](const FaultNote& fault) { return overlaps(fault, window); });
}

bool FaultLog::any(Window window, Kind kind, ProcessId process) const {
  return std::ranges::any_of(faults_, [&](const FaultNote& fault) {
    return fault.kind == kind && overlaps(fault, window) && aims_at(fault, process);
  });
}

// After a stall there is a backlog to work off, and after a long one the clocks are measured again.
void FaultLog::set_host_stalls(std::vector<Window> stalls) {
  host_stalls_ = std::move(stalls);
  spoiled_.clear();
  for (const Window& stall : host_stalls_)
    add_window(spoiled_, {stall.from, stall.until + std::min<Nanos>(5 * (stall.until - stall.from), 2s)});
}

bool FaultLog::host_stalled(Window window) const { return meets(host_stalls_, window); }
bool FaultLog::host_spoiled(Window window) const { return meets(spoiled_, window); }

Nanos FaultLog::held_up_for(ProcessId node, Window window) const {
  std::vector<Window> parts;
  for (const auto& [process, times] : hold_ups) {
    if (process != node && plant_.processes[process].role != Role::registry) continue;
    for (auto time = std::ranges::lower_bound(times, window.from, {}, &Window::until);
         time != times.end() && time->from < window.until; ++time)
      parts.push_back({std::max(time->from, window.from), std::min(time->until, window.until)});
  }
  Nanos sum{0};
  for (const Window& part : merged(std::move(parts))) sum += part.until - part.from;
  return sum;
}

Nanos FaultLog::clock_error(Window window) const {
  Nanos error{0};
  for (const FaultNote& fault : faults_) {
    if (fault.kind == Kind::clock && overlaps(fault, window)) error += std::chrono::abs(fault.amount);
  }
  return error;
}

bool FaultLog::may_have_lost_log(Window window) const {
  const auto is_swap = [](const FaultNote& fault) {
    return fault.kind == Kind::disk && fault.from == fault.until;
  };
  return std::ranges::any_of(faults_, [&](const FaultNote& swap) {
    if (!is_swap(swap) || !overlaps(swap, window)) return false;
    const auto at_once = std::ranges::count_if(faults_, [&](const FaultNote& other) {
      return is_swap(other) && std::chrono::abs(other.from - swap.from) < 1s;
    });
    return 2 * at_once > std::ssize(plant_.replicas);
  });
}

bool FaultLog::spoils(LinkId link, Window window, Through through) const {
  return std::ranges::any_of(faults_, [&](const FaultNote& fault) {
    return touches(fault, link) &&
           (through == Through::any ? misleads(fault, window) : overlaps(fault, window));
  });
}

bool FaultLog::misleads(const FaultNote& fault, Window window) {
  return overlaps(fault, {window.from - (fault.kind == Kind::delay ? 1s : 0s), window.until});
}

std::vector<bool> FaultLog::reached_from(ProcessId node, Window window, Through through) const {
  std::vector<bool> reached(plant_.processes.size());
  reached[node] = true;
  for (std::vector<ProcessId> next{node}; !next.empty();) {
    const Process& process = plant_.processes[next.back()];
    next.pop_back();
    for (const Port& port : process.ports) {
      if (reached[port.peer] || spoils(port.link, window, through)) continue;
      reached[port.peer] = true;
      if (through == Through::any || plant_.processes[port.peer].role == Role::router)
        next.push_back(port.peer);
    }
  }
  return reached;
}

std::ptrdiff_t FaultLog::replicas_kept_from(ProcessId node, Window window) const {
  if (!any(window)) return 0;
  const auto is_hit = [&](ProcessId process) {
    return std::ranges::any_of(faults_, [&](const FaultNote& fault) {
      return overlaps(fault, window) &&
             (aims_at(fault, process) || std::ranges::count(fault.hindered, process) > 0);
    });
  };
  const std::vector<bool> reached = reached_from(node, window, Through::routers);
  const auto is_troubled = [&](ProcessId replica) { return is_hit(replica) || !reached[replica]; };
  return is_hit(node) ? std::ssize(plant_.replicas) : std::ranges::count_if(plant_.replicas, is_troubled);
}

bool FaultLog::may_hold_up(ProcessId node, Window window) const {
  return replicas_kept_from(node, window) > 0;
}

bool FaultLog::may_cut_off(ProcessId node, Window window) const {
  Nanos write{0};  // that began as a disk's slowness ended
  for (const FaultNote& fault : faults_) {
    if (fault.kind == Kind::disk && overlaps(fault, {window.from - fault.amount, window.until}))
      write = std::max(write, fault.amount);
  }
  return 2 * replicas_kept_from(node, {window.from - write, window.until}) > std::ssize(plant_.replicas);
}

bool FaultLog::spare_all_but(ProcessId node, Window window) const {
  const auto parts_node = [&](const FaultNote& fault) {
    if (fault.kind == FaultNote::Kind::partition) return fault.processes == std::vector{node};
    return fault.kind == FaultNote::Kind::cut && fault.links.empty() && fault.hindered.size() == 2 &&
           std::ranges::count(fault.hindered, node) == 1 &&
           std::ranges::find_first_of(fault.hindered, plant_.replicas) != fault.hindered.end();
  };
  return !host_spoiled(window) && std::ranges::all_of(faults_, [&](const FaultNote& fault) {
    return !overlaps(fault, window) || parts_node(fault);
  });
}

bool FaultLog::may_delay_take(ProcessId node, std::span<const FlowId> flows, Window window) const {
  const Paths& paths = intact_paths({window.until, window.until});
  const auto is_troubled = [&](FlowId flow) {
    if (!plant_.has_flow(flow)) return false;
    const ProcessId source = plant_.flows[flow].node;
    return std::ranges::any_of(faults_, [&](const FaultNote& fault) {
      const auto is_touched = [&](const Port& port) { return touches(fault, port.link); };
      const auto lies_on = [&](Plane plane) {
        return std::ranges::any_of(paths.path(node, flow, plane), is_touched);
      };
      return overlaps(fault, window) && (aims_at(fault, source) || uses_flow(fault.flows, flow) ||
                                         std::ranges::any_of(kPlanes, lies_on));
    });
  };
  return may_hold_up(node, window) || std::ranges::any_of(flows, is_troubled);
}

bool FaultLog::may_await_a_write(Window window) const {
  return std::ranges::any_of(faults_, [&](const FaultNote& fault) {
    return fault.kind == Kind::disk && fault.amount > 0ns &&
           overlaps(fault, {window.from - fault.amount, window.until});
  });
}

bool FaultLog::is_down(ProcessId process, Window window) const {
  return std::ranges::any_of(faults_, [&](const FaultNote& fault) {
    return fault.kind == Kind::down && covers(fault, window) && aims_at(fault, process);
  });
}

bool FaultLog::separated(ProcessId a, ProcessId b, Window window) const {
  return is_down(a, window) || is_down(b, window) ||
         std::ranges::any_of(faults_, [&](const FaultNote& fault) {
           const ProcessId other = aims_at(fault, a) ? b : a;
           return fault.kind == Kind::partition && covers(fault, window) &&
                  aims_at(fault, a) != aims_at(fault, b) &&
                  (fault.peers.empty() || std::ranges::count(fault.peers, other) > 0);
         });
}

std::vector<ProcessId> FaultLog::replicas_in(Changes changes) const {
  std::vector<ProcessId> replicas = plant_.replicas;
  for (const auto& [id, stay] : process_stays_) {
    if (stay.from > changes.additions || stay.until <= changes.removals) std::erase(replicas, id);
  }
  return replicas;
}

// While the replicas change, a majority of those of before, of those that stay, or of those of after may do.
bool FaultLog::lacks_quorum(ProcessId process, Window window) const {
  return std::ranges::none_of(stages_at(window.until), [&](Changes stage) {
    const std::vector<ProcessId> replicas = replicas_in(stage);
    return std::ranges::any_of(replicas, [&](ProcessId replica) {
      const auto peers =
          std::ranges::count_if(replicas, [&](ProcessId peer) { return !separated(replica, peer, window); });
      return !separated(process, replica, window) && 2 * peers > std::ssize(replicas);
    });
  });
}

bool FaultLog::touches(const FaultNote& fault, LinkId link) const {
  if (std::ranges::count(fault.links, link) > 0) return true;
  return fault.kind == Kind::down &&
         (aims_at(fault, plant_.links[link].a) || aims_at(fault, plant_.links[link].b));
}

bool FaultLog::breaks_links(const FaultNote& fault) {
  return fault.kind == Kind::down || fault.kind == Kind::cut || fault.kind == Kind::partition;
}

void FaultLog::set_stays(const std::map<LinkId, Stay>& links, const std::map<ProcessId, Stay>& processes,
                         TrueTime start) {
  const auto window_of = [&](const Stay& stay) {
    return Window{stay.added ? start + *stay.added : TrueTime::min(),
                  stay.removed ? start + *stay.removed : TrueTime::max()};
  };
  for (const auto& [link, stay] : links) link_stays_[link] = window_of(stay);
  for (const auto& [process, stay] : processes) process_stays_[process] = window_of(stay);
}

const Paths& FaultLog::paths(Window window, Changes changes) const {
  std::vector<LinkId> absent;
  for (const auto& [link, stay] : link_stays_) {
    if (stay.from > changes.additions || stay.until <= changes.removals) absent.push_back(link);
  }
  std::vector<std::size_t> breaking;
  for (std::size_t i = 0; i < faults_.size(); ++i) {
    if (breaks_links(faults_[i]) && covers(faults_[i], window)) breaking.push_back(i);
  }
  const auto [entry, added] = paths_.try_emplace({breaking, absent}, plant_);
  if (added) entry->second.set_measurements(paths_as_built(plant_).measurements());
  for (LinkId link = 0; added && link < plant_.links.size(); ++link) {
    const bool broken =
        std::ranges::any_of(breaking, [&](std::size_t i) { return touches(faults_[i], link); });
    entry->second.set_link_up(link, !broken && !std::ranges::binary_search(absent, link));
  }
  return entry->second;
}

}  // namespace fabric::lab
