// Which flows are held up on both planes at once. That is a queue which the planes share, as at
// a machine's one interface, and every process on the way may be on time.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>

#include "base/io/ids.h"
#include "base/time/instant.h"

namespace fabric {

class Congestion {
 public:
  // Media of `flow` has just come, `late` after it should have by the slower plane. Past `slack` it is of
  // no use, unless that is only by what it `waited` for its source's slot, which is no sign of a queue.
  void note(PlantTime now, FlowId flow, Nanos late, Nanos slack, Nanos waited = 0ns);

  // Returns whether has() has changed for any.
  bool review(PlantTime now);
  bool has(FlowId flow) const;
  bool is_late(PlantTime now, FlowId flow) const;  // just now

 private:
  // How late a flow comes with no queue.
  struct Usual {
    Nanos late{0};
    PlantTime since;  // the next two are of the time from then
    Nanos worst{0};
    bool useless = false;
    Nanos worst_before{0};

    void review(PlantTime now, bool queued);
  };

  struct Watched {
    Usual usual;
    PlantTime late_at;
    PlantTime seen_at;  // late, and the latest that it has been since that began
    Nanos worst{0};
    Nanos debt{0};
    bool useless = false;  // its latest media
    bool congested = false;
    bool trying = false;                    // both planes again
    PlantTime failed_at;                    // that made its media useless
    std::optional<PlantTime> congested_at;  // last, if lately
  };

  boost::unordered_flat_map<FlowId, Watched> flows_;  // that have been late lately
  PlantTime reviewed_at_;
  bool any_lately_ = false;  // congested
};

}  // namespace fabric
