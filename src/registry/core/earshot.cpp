#include "registry/core/earshot.h"

#include "control/timing.h"
#include "registry/core/drain_watch.h"

namespace fabric::registry {
namespace {

constexpr Nanos kLookPeriod = 250ms;
constexpr Nanos kRetryAfter = 8s;
constexpr Nanos kSureAfter = 2 * timing::kHeartbeatPeriod;

}  // namespace

bool hears_as_many(const Context& context, ProcessId replica) {
  return std::ranges::includes(silent_nodes(context), context.evidence.of(replica).silent);
}

std::optional<ProcessId> Earshot::keener(const Context& context) {
  const SteadyTime now = context.steady();
  if (now - looked_ < kLookPeriod) return std::nullopt;
  if (now - std::exchange(looked_, now) > kSureAfter) keener_since_.clear();
  const std::size_t silent = silent_nodes(context).size();
  std::optional<ProcessId> best;
  for (const ProcessId replica : context.plant.replicas) {
    const Testimony& said = context.evidence.of(replica);
    if (replica == context.self || context.evidence.age(replica) > timing::kEvidenceAge ||
        said.edition != context.plant.edition.number() || said.silent.size() >= silent ||
        !hears_as_many(context, replica)) {
      keener_since_.erase(replica);
    } else if (now - keener_since_.try_emplace(replica, now).first->second > kSureAfter && said.locked &&
               !context.is_drained(replica) &&
               (!best || said.silent.size() < context.evidence.of(*best).silent.size())) {
      best = replica;
    }
  }
  if (best) keener_since_[*best] = now + kRetryAfter;  // if it does not take the lead, another is tried
  return best;
}

}  // namespace fabric::registry
