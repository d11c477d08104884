// Whether anything vouches that two flows are in step, where either may be a foreign stream.
#pragma once

#include <boost/container/static_vector.hpp>

#include "base/media/cohort.h"
#include "plant/plant.h"

namespace fabric {

// A foreign stream that is not locked lies where its node has put it, and not at the time of its capture.
inline bool floats(const Flow& flow) { return (flow.input || flow.spare) && !flow.locked_within; }

// Whether the plant file lets arrival alone place one against the other. `later` is the later level of the
// destination.
bool accepts_arrival(const Plant& plant, FlowId earlier, FlowId later);

struct Stamped {
  FlowId flow = kNoFlow;
  Cohort cohort;
};

// True if their stamps show it, or the plant file accepts arrival in place of that.
// `one_clock` says that one run of one node has stamped both.
bool is_vouched_for(const Plant& plant, Stamped earlier, Stamped later, bool one_clock);

// Whether their node moves one to keep it in step with the other.
bool are_placed_together(const Plant& plant, FlowId one, FlowId other);

// A destination's route, with no flow on the levels that may play unaligned.
using AlignedFlows = boost::container::static_vector<FlowId, kMaxLevels>;
AlignedFlows aligned_flows(const Destination& destination, std::span<const FlowId> route);

// What makes a level play whatever it is muted beside, in plain words.
std::string unaligned_remedy(const Destination& destination, std::size_t level);

// What makes such a pair play, in plain words.
std::string lip_sync_remedy(bool placed_together);

}  // namespace fabric
