// How long control messages may take.
#pragma once

#include <span>

#include "plant/paths.h"

namespace fabric::registry {

// Over the surviving path of least delay, with each link at its worst. Nothing where no path survives.
class Transit {
 public:
  Transit(const Plant& plant, const Paths& paths) : plant_(plant), paths_(paths) {}

  struct Times {
    Nanos least{0};
    std::optional<Nanos> most;
  };

  // What a walk upstream needs to know of one port, in one place.
  struct Hop {
    ProcessId peer = 0;
    PortId peer_port = 0;
    bool to_router = false;
    Nanos up{0};    // at worst
    Nanos down{0};  // likewise
    Nanos least_down{0};
  };

  const Paths& paths() const { return paths_; }

  const std::vector<Times>& from(ProcessId replica);  // by receiver

  // Valid after from(), until the paths change.
  const Hop& hop(ProcessId at, PortId port) const { return hops_[first_hops_[at] + port]; }

  std::optional<Nanos> between(ProcessId replica, ProcessId to);

  Nanos at_least(ProcessId replica, ProcessId to);  // with each link at its best; 0 if there is no path

  Nanos to_farthest_node(ProcessId replica);

  // From a leader's append until the entry is at all of `nodes`.
  struct Entry {
    Nanos soonest{0};
    Nanos assured{0};  // though any one replica fails meanwhile
  };
  Entry entry(ProcessId leader, std::span<const ProcessId> nodes);

  bool are_far_apart(ProcessId replica, ProcessId other);

  // From a leader's append until it hears from the nearest follower.
  Nanos commit(ProcessId leader, std::optional<ProcessId> failed = {});

  Nanos longest_round_trip();  // between two replicas

  // They differ from the plant's replicas while those change.
  void set_voters(std::size_t voters) { voters_ = voters; }

 private:
  void list_hops();

  const Plant& plant_;
  const Paths& paths_;
  std::size_t voters_ = plant_.replicas.size();
  std::uint64_t version_ = 0;
  std::vector<std::vector<Times>> times_;  // by sender, then receiver
  std::vector<Hop> hops_;
  std::vector<std::uint32_t> first_hops_;  // by process
};

}  // namespace fabric::registry
