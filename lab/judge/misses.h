// Whether the injected faults account for a take that missed its frame.
#pragma once

#include "lab/judge/hearing.h"

namespace fabric::lab {

// No single replica's failure may make one destination miss while another cuts. Any other fault accounts for
// a miss only if it lay in the way of that take's entry or media during the window, or shortly before.
bool may_have_missed(const Hearing& hearing, const Take& take, Window window);

// Whether one lay on a shortest way between two replicas, or from one to its node.
bool control_meets_a_fault(const Hearing& hearing, const Take& take, Window window);

}  // namespace fabric::lab
