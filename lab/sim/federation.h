// The simulations of a plant's regions, joined by their tie lines and run in step.
#pragma once

#include "lab/sim/process.h"
#include "lab/sim/simulation.h"
#include "web/regions/envoy.h"

namespace fabric::lab {

class Federation {
 public:
  void add(Simulation& region);  // in the file's order; it must outlive any run
  void run_until(TrueTime time);

  // The process at the far end of a tie line, null if it is dead, and the port at which it has that line.
  std::pair<SimulatedProcess*, PortId> far_end(const std::string& near,
                                               const SimulatedProcess::FarEnd& far) const;

  // A request takes the quickest tie line that is whole, or its silence is waited out.
  regions::Transport transport_of(Simulation& from, const std::weak_ptr<void>& life);  // of its sender

 private:
  std::optional<TrueTime> crossing(Simulation& from, Simulation& to) const;

  std::vector<Simulation*> regions_;
};

}  // namespace fabric::lab
