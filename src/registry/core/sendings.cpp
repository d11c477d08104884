#include "registry/core/sendings.h"

#include "control/timing.h"

namespace fabric::registry {
namespace {

constexpr Nanos kProbeRepeat = 20ms;

// A process that has been silent for this long has noticed that, and what it had passed on before has
// expired.
constexpr Nanos kWrittenOff = 2 * timing::kContact + timing::kRequestLife;

}  // namespace

// A node that is out of contact refuses requests. A replica that is frozen or starting holds them.
bool Sendings::may_hold(ProcessId process, SteadyTime time) const {
  return context_.evidence.of(process).answered_through < time &&
         (context_.plant.processes[process].role != Role::node ||
          !context_.evidence.silent_for(process, kWrittenOff));
}

// The replica that is asked may not hear the node, so each answers for those that it hears.
Nanos Sendings::open_at_nodes() const {
  SteadyTime oldest = context_.steady();
  for (const ProcessId id : present(context_.plant.processes)) {
    if (context_.plant.processes[id].role == Role::node && may_hold(id, oldest))
      oldest = std::max(context_.evidence.of(id).answered_through, context_.steady() - timing::kRequestLife);
  }
  return context_.steady() - oldest;
}

bool Sendings::have_ended(SteadyTime time) {
  const SteadyTime now = context_.steady();
  const auto is_judging = [&](ProcessId id) {
    return context_.evidence.of(id).judging && may_hold(id, time) &&
           !context_.evidence.silent_for(id, kWrittenOff);
  };
  if (now - time >= timing::kRequestLife) return std::ranges::none_of(context_.plant.replicas, is_judging);
  const bool probes = now >= next_probe_;
  if (probes) next_probe_ = now + kProbeRepeat;
  // For its own last run, and what it has yet to read.
  bool ended = context_.evidence.clock().uptime() >= timing::kRequestLife && !context_.io.holds_requests();
  for (const ProcessId id : present(context_.plant.processes)) {
    const Role role = context_.plant.processes[id].role;
    if (role == Role::router || id == context_.self || !may_hold(id, time)) continue;
    ended = false;
    if (probes && role != Role::node) publisher_.probe(id);  // nodes report often enough
  }
  return ended;
}

}  // namespace fabric::registry
