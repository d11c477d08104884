#include "registry/core/arrival_order.h"

namespace fabric::registry {
namespace {

constexpr std::size_t kRemembered = 32'768;  // more than the replicas hold at once
constexpr std::size_t kMostEarly = 4'096;    // a replica forwards them again

}  // namespace

std::vector<ForwardedRequest> ArrivalOrder::admit(ForwardedRequest forwarded, std::uint64_t after) {
  std::vector<ForwardedRequest> ready;
  if (after != 0 && !seen_.contains(after)) {
    if (early_.size() < kMostEarly) early_.insert_or_assign(after, std::move(forwarded));
    return ready;
  }
  ready.push_back(std::move(forwarded));
  for (;;) {
    note_seen(ready.back().call);
    auto next = early_.extract(ready.back().call);
    if (!next) return ready;
    ready.push_back(std::move(next.mapped()));
  }
}

void ArrivalOrder::forget_expired(SteadyTime now) {
  std::erase_if(early_, [now](const auto& each) { return each.second.expires <= now; });
}

void ArrivalOrder::note_seen(std::uint64_t call) {
  if (!seen_.insert(call).second) return;
  oldest_first_.push_back(call);
  if (oldest_first_.size() <= kRemembered) return;
  seen_.erase(oldest_first_.front());
  oldest_first_.pop_front();
}

}  // namespace fabric::registry
