// What the injected faults mean for a given stretch of time.
#pragma once

#include <map>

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

class FaultLog {
 public:
  explicit FaultLog(const Plant& plant) : plant_(plant) {}

  void add(const FaultNote& fault) { faults_.push_back(fault); }
  const std::vector<FaultNote>& all() const { return faults_; }

  // In order, and apart.
  void set_host_stalls(std::vector<Window> stalls) { host_stalls_ = std::move(stalls); }
  const std::vector<Window>& host_stalls() const { return host_stalls_; }

  // Whether the host stalled in the window, or so shortly before that the plant may not have caught up.
  bool host_stalled(Window window) const;

  // At any time in the window.
  bool any(Window window) const;
  bool any(Window window, FaultNote::Kind kind, ProcessId process) const;
  bool at_most_one_replica_fails(Window window) const;

  // All through the window.
  bool is_down(ProcessId process, Window window) const;
  bool lacks_quorum(ProcessId process, Window window) const;

  // Whether the fault names the link, or takes down one of its ends.
  bool touches(const FaultNote& fault, LinkId link) const;
  static bool breaks_links(const FaultNote& fault);

  // The paths that are left without the links that are broken all through the window.
  const Paths& paths(Window window) const;
  const Paths& intact_paths() const { return paths({TrueTime::min(), TrueTime::min()}); }

 private:
  bool separated(ProcessId a, ProcessId b, Window window) const;

  const Plant& plant_;
  std::vector<FaultNote> faults_;
  std::vector<Window> host_stalls_;
  mutable std::map<std::vector<std::size_t>, Paths> paths_;  // by the faults that break links
};

}  // namespace fabric::lab
