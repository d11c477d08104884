#include "registry/core/earshot.h"

#include "control/timing.h"
#include "registry/core/drain_watch.h"

namespace fabric::registry {
namespace {

constexpr Nanos kLookPeriod = 250ms;
constexpr Nanos kRetryAfter = 8s;
constexpr Nanos kSureAfter = 2 * timing::kHeartbeatPeriod;
constexpr Nanos kFaintAfter = timing::kContact * 3 / 4;

bool is_fewer(const std::vector<ProcessId>& some, const std::vector<ProcessId>& all) {
  return some.size() < all.size() && std::ranges::includes(all, some);
}

}  // namespace

std::vector<ProcessId> faint_nodes(const Context& context) { return silent_nodes(context, kFaintAfter); }

bool hears_as_well(const Context& context, ProcessId replica) {
  const LatestReport& said = context.evidence.of(replica);
  return std::ranges::includes(silent_nodes(context), said.silent) &&
         std::ranges::includes(faint_nodes(context), said.faint);
}

std::optional<ProcessId> Earshot::keener(const Context& context) {
  const SteadyTime now = context.steady();
  if (now - looked_ < kLookPeriod) return std::nullopt;
  if (now - std::exchange(looked_, now) > kSureAfter) {
    keener_since_.clear();
    lapsed_.clear();
  }
  const std::vector<ProcessId> silent = silent_nodes(context);
  const std::vector<ProcessId> faint = faint_nodes(context);
  std::erase_if(lapsed_, [&](ProcessId node) { return !std::ranges::binary_search(faint, node); });
  for (const ProcessId node : silent_nodes(context, timing::kContact)) lapsed_.insert(node);
  // A replica's report may be from when this one had lost the same node.
  for (const ProcessId node : lapsed_) last_lapsed_[node] = now;
  std::erase_if(last_lapsed_, [&](const auto& each) { return now - each.second > timing::kEvidenceAge; });
  const auto is_no_loss = [&](ProcessId node) {
    return std::ranges::binary_search(faint, node) || last_lapsed_.contains(node);
  };
  const auto hears_more = [&](const LatestReport& said) {
    return std::ranges::all_of(said.lapsed, is_no_loss) &&
           (!std::ranges::includes(said.faint, lapsed_) || is_fewer(said.silent, silent));
  };
  const auto lacks = [&](ProcessId replica) {
    return std::pair(context.evidence.of(replica).faint.size(), context.evidence.of(replica).silent.size());
  };
  std::optional<ProcessId> best;
  for (const ProcessId replica : context.plant.replicas) {
    const LatestReport& said = context.evidence.of(replica);
    if (replica == context.self || context.evidence.age(replica) > timing::kEvidenceAge ||
        said.edition != context.plant.edition.number() || !hears_more(said)) {
      keener_since_.erase(replica);
    } else if (now - keener_since_.try_emplace(replica, now).first->second > kSureAfter && said.locked &&
               !context.is_drained(replica) && (!best || lacks(replica) < lacks(*best))) {
      best = replica;
    }
  }
  if (best) keener_since_[*best] = now + kRetryAfter;  // if it does not take the lead, another is tried
  return best;
}

}  // namespace fabric::registry
