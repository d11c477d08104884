// Remembers that two parents disagreed, until they are seen to agree.
#pragma once

#include <vector>

#include "clock/advert.h"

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

  // The neighbour has kept this for a process that restarted. Any other parent may clear it.
  void inherit(PortId port, Objection objection);

  // The link has been taken out of the plant, and its confirmation with it.
  void forget(PortId port);

  // What the bound must grow by, to cover the other too, while the time is taken from there.
  double doubt_of(PortId port) const;

  // Of the lasting disputes, for that neighbour to keep.
  Objection objection_to(PortId port) const;

 private:
  struct Dispute {
    std::pair<PortId, PortId> ports;  // in order
    LocalTime began;
    double apart = 0;
    double doubt = 0;
    bool lasting = false;
    PortId witness = Objection::kSeveral;  // of one that is inherited

    bool concerns(PortId port) const { return ports.first == port || ports.second == port; }
    PortId witness_against(PortId port) const;
  };

  std::vector<Dispute> disputes_;
};

}  // namespace fabric::clock
