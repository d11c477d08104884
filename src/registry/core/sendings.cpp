#include "registry/core/sendings.h"

#include "control/timing.h"

namespace fabric::registry {
namespace {

constexpr Nanos kProbeRepeat = 20ms;

}  // namespace

// A node that is out of contact refuses requests. A replica that is frozen or starting holds them.
bool Sendings::may_hold(ProcessId process, SteadyTime time) const {
  return context_.evidence.of(process).answered_through < time &&
         (context_.plant.processes[process].role != Role::node ||
          !context_.evidence.silent_for(process, 2 * timing::kContact + timing::kRequestLife));
}

bool Sendings::have_ended(SteadyTime time) {
  const SteadyTime now = context_.steady();
  if (now - time >= timing::kRequestLife) return true;
  const bool probes = now >= next_probe_;
  if (probes) next_probe_ = now + kProbeRepeat;
  bool ended = context_.evidence.clock().uptime() >= timing::kRequestLife;  // for its own last run
  for (const ProcessId id : present(context_.plant.processes)) {
    const Role role = context_.plant.processes[id].role;
    if (role == Role::router || id == context_.self || !may_hold(id, time)) continue;
    ended = false;
    if (probes && role != Role::node) publisher_.probe(id);  // nodes report often enough
  }
  return ended;
}

}  // namespace fabric::registry
