#include "registry/core/request_queue.h"

#include <cassert>

#include "control/digest.h"
#include "registry/core/timing.h"

namespace fabric::registry {
namespace {

constexpr std::size_t kMostQueued = 32'768;  // more than the replicas hold at once

// An entry leaves only once the log is polled, so it would miss its frame behind a long run of planning.
// When requests come faster than that, they wait before their frames are named, and not after.
constexpr std::size_t kRoutesInATurn = 64;    // well under the least margin for an entry
constexpr std::size_t kRoutesInARequest = 2;  // what one costs beside its own

// A cue and a take that names no frame play in the order of their frames, whichever is logged first.
bool cue_may_pass(const SalvoRequest& request, Awaits awaits) {
  return verb_of(request.intent) <= Verb::fire && !request.frame && request.settings.empty() &&
         (awaits == Awaits::node || awaits == Awaits::entry);
}

}  // namespace

void RequestQueue::add(ForwardedRequest forwarded, std::uint64_t after) {
  if (const auto copy = by_call_.find(forwarded.call); copy != by_call_.end()) {
    const auto at = queued_.find(copy->second);
    if (at->second.awaits != Awaits::predecessor) return;
    remove(at);  // its replica may since have given that predecessor up
  }
  if (queued_.size() >= kMostQueued) return;
  if (after != 0 && !arrived_.contains(after)) {
    // Only one request follows another, so its replica has given up any that did before.
    if (const auto rival = by_predecessor_.find(after); rival != by_predecessor_.end())
      remove(queued_.find(rival->second));
    by_predecessor_[after] = end_;
    return append({std::move(forwarded), Awaits::predecessor, after});
  }
  for (;;) {
    const auto successor = by_predecessor_.find(forwarded.call);
    note_arrived(forwarded.call);
    append({std::move(forwarded)});
    if (successor == by_predecessor_.end()) return;
    forwarded = remove(queued_.find(successor->second)).forwarded;
  }
}

bool RequestQueue::has_unjudged(bool brief) const {
  const auto at = queued_.lower_bound(next_);
  return at != queued_.end() &&
         (!brief || at->first < reached_ || at->second.forwarded.request->routes.size() <= kRoutesInATurn);
}

bool RequestQueue::judge_next(SteadyTime now, bool brief) {
  if (work_ >= kRoutesInATurn) return false;
  // Not in the middle of a look, or those at the back might never be reached.
  if (next_ == reached_ && now >= next_look()) rewind();
  const auto at = queued_.lower_bound(next_);
  if (at == queued_.end()) {
    next_ = reached_;
    return false;
  }
  if (!has_unjudged(brief)) return false;
  const bool is_new = at->first >= reached_;
  next_ = at->first + 1;
  reached_ = std::max(reached_, next_);
  Queued& queued = at->second;
  if (queued.awaits == Awaits::predecessor) return true;

  const std::optional<Wait> wait = judge_(queued.forwarded, now - queued.since.value_or(now));
  if (is_new || !wait) work_ += kRoutesInARequest + queued.forwarded.request->routes.size();
  if (!wait) {
    remove(at);
    return true;
  }
  const bool is_first = claims_.routes() == 0;
  hold(at->first, queued, *wait, now);
  if (is_first || !is_new)
    next_look_ = now + timing::kQueueRest + timing::kQueueRestPerRoute * claims_.routes();
  return true;
}

void RequestQueue::hold(Place place, Queued& queued, const Wait& wait, SteadyTime now) {
  assert(wait.reason != Awaits::predecessor && wait.reason != Awaits::turn);  // those are the queue's to say
  const SalvoRequest& request = wait.resolved ? *wait.resolved : *queued.forwarded.request;
  queued.awaits = wait.reason;
  claims_.add(request, queued.forwarded.via, wait.reason);
  if (!cue_may_pass(request, wait.reason)) claims_on_cues_.add(request, queued.forwarded.via, wait.reason);
  if (wait.reason == Awaits::reading) held_for_reading_[digest(request.id)] = place;
  if (verb_of(request.intent) == Verb::lock) held_locks_.insert(place);
  const bool for_commit =
      (wait.reason == Awaits::entry || wait.reason == Awaits::routes) && !claims_.await_node();
  if (!queued.since || for_commit) queued.since = now;
}

void RequestQueue::rewind() {
  next_ = 0;
  claims_ = claims_on_cues_ = {};
  held_for_reading_.clear();
}

// The new reading is being judged at a place of its own, which it leaves when the judge returns.
bool RequestQueue::renew(const ForwardedRequest& read_again) {
  const auto place = held_for_reading_.extract(digest(read_again.request->id));
  if (!place) return false;
  Queued& holder = queued_.at(place.mapped());
  assert(holder.awaits == Awaits::reading);
  by_call_.erase(holder.forwarded.call);
  by_call_[read_again.call] = place.mapped();
  holder = {read_again};
  look_again();
  return true;
}

std::vector<DestinationId> RequestQueue::to_be_locked() const {
  std::vector<DestinationId> destinations;
  for (const Place place : held_locks_) {
    for (const RouteRequest& route : queued_.at(place).forwarded.request->routes)
      destinations.push_back(route.destination);
  }
  return destinations;
}

// Those that are judged end there. This is for the ones whose predecessor or turn never comes.
void RequestQueue::forget_expired(SteadyTime now) {
  if (now < next_sweep_) return;
  next_sweep_ = now + timing::kForwardRepeat;
  for (auto next = queued_.begin(); next != queued_.end();) {
    const auto at = next++;
    const bool has_claims = at->first < next_ && at->second.awaits != Awaits::predecessor;
    if (!has_claims && at->second.forwarded.expires <= now) remove(at);
  }
  assert(by_call_.size() == queued_.size());
}

void RequestQueue::clear() {
  if (end_ != 0) *this = RequestQueue(std::move(judge_));
}

void RequestQueue::append(Queued queued) {
  [[maybe_unused]] const bool is_only = by_call_.emplace(queued.forwarded.call, end_).second;
  assert(is_only);
  queued_.emplace_hint(queued_.end(), end_++, std::move(queued));
}

RequestQueue::Queued RequestQueue::remove(Line::iterator at) {
  assert(at != queued_.end());
  const std::uint64_t call = at->second.forwarded.call;
  if (by_call_.at(call) == at->first) by_call_.erase(call);  // unless it has moved up to a place held for it
  if (at->second.awaits == Awaits::predecessor) by_predecessor_.erase(at->second.after);
  held_locks_.erase(at->first);
  return std::move(queued_.extract(at).mapped());
}

void RequestQueue::note_arrived(std::uint64_t call) {
  if (!arrived_.insert(call).second) return;
  arrivals_.push_back(call);
  if (arrivals_.size() <= kMostQueued) return;
  arrived_.erase(arrivals_.front());
  arrivals_.pop_front();
}

}  // namespace fabric::registry
