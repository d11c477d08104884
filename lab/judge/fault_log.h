// What the injected faults mean for a given stretch of time.
#pragma once

#include <map>
#include <span>

#include "lab/judge/evidence.h"
#include "plant/paths.h"

namespace fabric::lab {

inline bool overlaps(const FaultNote& fault, Window window) {
  return fault.from <= window.until && fault.until >= window.from;
}
inline bool covers(const FaultNote& fault, Window window) {
  return fault.from <= window.from && fault.until > window.until;
}

bool aims_at(const FaultNote& fault, ProcessId process);

// Which changes to the plant's links count: those asked for up to these times.
struct Changes {
  TrueTime additions;
  TrueTime removals;
};

class FaultLog {
 public:
  explicit FaultLog(const Plant& plant) : plant_(plant) {}

  void add(const FaultNote& fault);
  const std::vector<FaultNote>& all() const { return faults_; }

  // When the plant may have been starved, and may rightly have shed. In order, and apart.
  std::vector<Window> full_cpus;

  // When weather took CPU time from each process. It founds a refusal that names that process, and no more.
  HoldUps starvation;
  std::vector<RateLimit> rate_limits;  // likewise, for one that names the link

  // Each process's are in order, and apart.
  HoldUps hold_ups;

  // How long in all the node or a replica was held up then.
  Nanos held_up_for(ProcessId node, Window window) const;

  // In order, and apart.
  void set_host_stalls(std::vector<Window> stalls);
  const std::vector<Window>& host_stalls() const { return host_stalls_; }

  // At any time in the window.
  bool host_stalled(Window window) const;
  bool host_spoiled(Window window) const;  // it stalled, or the plant was still getting over that
  bool any(Window window) const;
  bool any(Window window, FaultNote::Kind kind, ProcessId process) const;

  // The sum of the steps made then, which is the most by which two clocks may disagree.
  Nanos clock_error(Window window) const;

  // Whether most replicas were given an old, empty or corrupt disk at one time then, so that the log may have
  // gone back. That is more than P1 covers.
  bool may_have_lost_log(Window window) const;

  // Whether it bears on what clocks measure then. A delay does until its link has been measured again.
  static bool misleads(const FaultNote& fault, Window window);

  // By process: whether links that no fault touched join it to the node. Time passes through any process,
  // and all else through routers alone.
  enum class Through : std::uint8_t { routers, any };
  std::vector<bool> reached_from(ProcessId node, Window window, Through through) const;

  // Whether faults may have kept an entry from the node: by hitting it, a replica or its way to one.
  bool may_hold_up(ProcessId node, Window window) const;

  // The same, but that trouble with fewer than half of the replicas does not count.
  bool may_cut_off(ProcessId node, Window window) const;

  // Whether nothing was wrong then, but that the node was partitioned from some or all of the rest.
  bool spare_all_but(ProcessId node, Window window) const;

  // The same as may_hold_up for a take of these flows, which also waits for their sources and paths.
  bool may_delay_take(ProcessId node, std::span<const FlowId> flows, Window window) const;

  // A write that begins as a disk's slowness ends still takes the whole of that time.
  bool may_await_a_write(Window window) const;

  // All through the window.
  bool is_down(ProcessId process, Window window) const;
  bool lacks_quorum(ProcessId process, Window window) const;

  // Whether the fault names the link, or takes down one of its ends.
  bool touches(const FaultNote& fault, LinkId link) const;
  static bool breaks_links(const FaultNote& fault);

  // When the drill asked for links and processes to be added or removed, counted from `start`.
  void set_stays(const std::map<LinkId, Stay>& links, const std::map<ProcessId, Stay>& processes,
                 TrueTime start);

  // The paths that are left without the links that are broken all through the window.
  const Paths& paths(Window window, Changes changes) const;
  const Paths& intact_paths(Changes changes) const {
    return paths({TrueTime::min(), TrueTime::min()}, changes);
  }

 private:
  bool spoils(LinkId link, Window window, Through through) const;
  std::ptrdiff_t replicas_kept_from(ProcessId node, Window window) const;
  std::vector<ProcessId> replicas_in(Changes changes) const;
  bool separated(ProcessId a, ProcessId b, Window window) const;

  const Plant& plant_;
  std::vector<FaultNote> faults_;
  std::vector<Window> host_stalls_;
  std::vector<Window> spoiled_;
  std::map<LinkId, Window> link_stays_;
  std::map<ProcessId, Window> process_stays_;

  // By the faults that break links, and the links that are not in the plant.
  mutable std::map<std::pair<std::vector<std::size_t>, std::vector<LinkId>>, Paths> paths_;
};

}  // namespace fabric::lab
