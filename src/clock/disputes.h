// Remembers that two parents disagreed, until they are seen to agree.
#pragma once

#include <vector>

#include "plant/plant.h"

namespace fabric::clock {

// Nothing says which of the two is wrong, so the doubt stays with whichever is left.
class Disputes {
 public:
  // One parent's interval set against another's.
  struct Comparison {
    PortId chosen;
    PortId other;
    double apart;
    double reach;      // of the two together
    double doubt;      // nothing if they meet
    bool independent;  // the other does not take its time from this clock, or by way of a node
  };
  void compare(LocalTime now, const Comparison& comparison);

  // The neighbour has kept this for a process that restarted, and has forgotten who the witness was.
  void inherit(PortId port, double doubt);

  // The link has been taken out of the plant, and its confirmation with it.
  void forget(PortId port);

  // What the bound must grow by, to cover the other too, while the time is taken from there.
  double doubt_of(PortId port, bool only_lasting = false) const;

 private:
  struct Dispute {
    std::pair<PortId, PortId> ports;  // in order
    LocalTime began;
    double apart = 0;
    double doubt = 0;
    bool lasting = false;
  };

  std::vector<Dispute> disputes_;
};

}  // namespace fabric::clock
