// When requests come faster than they can be planned, they wait before their frames are named, and not after.
// An entry leaves only once the log is polled, so it would miss its frame behind a long run of planning.
#include "registry/core/leader.h"

namespace fabric::registry {
namespace {

constexpr std::size_t kRoutesInATurn = 64;    // well under the least margin for an entry
constexpr std::size_t kRoutesInARequest = 2;  // what one costs beside its own
constexpr std::size_t kMostQueued = 16'384;   // a replica forwards any other again

}  // namespace

void Leader::consider(const ForwardedRequest& forwarded) {
  if (queue_.size() < kMostQueued) queue_.push_back(forwarded);
  if (queue_.size() == 1) work_off_queue();
}

// Looking again takes about a tenth of the leader's time at most.
void Leader::try_line_again() {
  constexpr Nanos kRest = 5ms;
  constexpr Nanos kRestPerRoute = 20us;
  if (line_.empty() || !active() || context_.steady() < next_try_) return;
  for (const ForwardedRequest& forwarded : line_.take_all()) take_up(forwarded);
  next_try_ = context_.steady() + kRest + kRestPerRoute * line_.routes();
}

void Leader::work_off_queue() {
  if (active() && !deferred_.empty()) end_hold();
  while (!queue_.empty() && work_ < kRoutesInATurn) {
    const ForwardedRequest forwarded = std::move(queue_.front());
    queue_.pop_front();
    work_ += kRoutesInARequest + forwarded.request->routes.size();
    take_up(forwarded);
  }
}

}  // namespace fabric::registry
