// A node that has followed entries which are lost here holds the timelines and settings that they made. After
// a forced recovery one entry copies those into the log, so that no output switches back.
#pragma once

#include "registry/planning/context.h"

namespace fabric::registry {

// Null until the node has sent them to this epoch, and so has stopped taking earlier ones' pushes.
const pb::Holdings* holdings_to_adopt(const Context& context, ProcessId node);

// The node must be among the state's unadopted.
pb::AdoptEntry adoption_of(const Plant& plant, const State& state, const Sittings& sittings, ProcessId node,
                           const pb::Unadopted& since, const pb::Holdings& held);

// How long before its frame a restore's salvo must be at its nodes.
Nanos longest_prefetch(const Plant& plant);

pb::Unadopted::Log end_of_log(const Context& context, const State& state);

}  // namespace fabric::registry
