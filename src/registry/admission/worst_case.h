// What takes that may yet be called off need of links that cannot carry their old and new flows together.
#pragma once

#include <span>

#include "registry/admission/trees.h"

namespace fabric {

// A destination's flow that it has only before a take, or only after it.
struct Unsettled {
  std::uint64_t group = 0;  // those that change together, as by one salvo
  FlowId flow = 0;
  ProcessId node = 0;
  PlaneSet planes;
  std::uint32_t reservations = 0;  // that the trees hold for it
  bool is_old = false;
};

// While it lives, such flows on overbooked links are out of the trees, so that no route shares one for free.
// In their place each group holds the room for its old flows or its new ones, whichever is more.
class WorstCase {
 public:
  WorstCase(FlowTrees& trees, std::span<const Unsettled> flows);
  WorstCase(const WorstCase&) = delete;
  ~WorstCase();

 private:
  struct Branch {
    ProcessId at = 0;
    FlowId flow = 0;
    Plane plane = Plane::red;
  };
  using Concerned = std::vector<std::pair<const Unsettled*, Plane>>;  // of one group

  void hold_room(const Concerned& group);

  FlowTrees& trees_;
  std::vector<Branch> taken_out_;
  std::vector<Branch> pinned_;
  std::vector<std::pair<FlowTrees::Way, std::int64_t>> held_;
};

}  // namespace fabric
