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

// How the log stands to the routes that a node which has just started has on its disk.
enum class Journaled : std::uint8_t {
  known,  // or they are of another life of the plant, which emptying the replicas' disks has ended
  ahead,  // either this replica lags, or the next sitting will show them to be lost
  lost,
};
Journaled judge_journal(const Context& context, ProcessId node, const pb::Report& report);

}  // namespace fabric::registry
