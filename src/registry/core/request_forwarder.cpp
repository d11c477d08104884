#include "registry/core/request_forwarder.h"

#include <cassert>

#include "control/codec.h"
#include "control/digest.h"
#include "control/span.h"
#include "registry/core/timing.h"
#include "registry/planning/intents.h"

namespace fabric::registry {
namespace {

constexpr std::size_t kQuickToSurvey = 32;
constexpr std::size_t kQuickToPlan = 24;  // routes
constexpr Nanos kTimeToDecide = 1s;       // enough to arm a salvo, and for an election besides

bool is_take(const OpenRequest& open) {
  return !open.forwarded.cancel && verb_of(open.request().intent) <= Verb::fire;
}

}  // namespace

// A salvo that names its frame would only be refused for having waited.
std::optional<Nanos> RequestForwarder::reserve(const OpenRequest& open) {
  const SalvoRequest& request = open.request();
  if (!is_take(open) || request.frame || request.dry_run) return 0ns;
  const SteadyTime now = context_.steady();
  const SalvoKey key = digest(request.id);
  auto start = holds(key) || context_.state.history().knows(key)
                   ? now
                   : budget_.reserve(context_.plant, now, open.deadline() - kTimeToDecide, request,
                                     !context_.transit.paths().crowded().empty());
  if (!start) return std::nullopt;
  for (std::size_t i = 0; !held_until_.empty() && i < request.routes.size(); ++i) {
    if (const auto ahead = held_until_.find(request.routes[i].destination); ahead != held_until_.end())
      start = std::max(*start, ahead->second);
  }
  return *start - now;
}

// Its frame may come before an earlier take for one of its destinations is let go, which would then undo it.
bool RequestForwarder::is_cue_behind_held(const SalvoRequest& request) const {
  const auto is_held = [&](const RouteRequest& route) { return held_until_.contains(route.destination); };
  return request.frame && std::ranges::any_of(request.routes, is_held) &&
         (!context_.knows_time() ||
          *request.frame <= frame_at(context_.time() + timing::kRequestLife, context_.plant.house_rate));
}

// A cancel, lock or undo may concern any take that is held, so those go first.
void RequestForwarder::add(OpenRequest request) {
  const SteadyTime now = context_.steady();
  release(is_take(request) && !is_cue_behind_held(request.request()) ? now : SteadyTime::max());
  const SalvoKey key = digest(request.request().id);
  Waiting& kept = waiting_.emplace(key, Waiting{std::move(request)})->second;
  if (kept.held_for > 0ns) {
    held_.emplace(now + kept.held_for, &kept);
    for (const RouteRequest& route : kept.request().routes)
      held_until_[route.destination] = now + kept.held_for;
    return;
  }
  give_turn(kept);
  const auto leader = quorum_.known_leader();
  if (leader && (leader == all_sent_to_ || waiting_.size() == 1)) return forward(kept, *leader);
  next_survey_ = {};  // earlier requests go first
}

void RequestForwarder::give_turn(Waiting& waiting) {
  waiting.turn = ++turns_;
  calls_[waiting.turn] = waiting.forwarded.call;
}

// The next survey forwards them, in order.
void RequestForwarder::release(SteadyTime until) {
  for (; !held_.empty() && held_.begin()->first <= until; held_.erase(held_.begin())) {
    give_turn(*held_.begin()->second);
    all_sent_to_.reset();
    next_survey_ = {};
  }
  if (held_.empty()) held_until_.clear();
}

// Hints go before the leader's checks, so that the joins overlap those as well as the commit.
void RequestForwarder::forward(Waiting& waiting, log::Replica leader) {
  ForwardedRequest& forwarded = waiting.forwarded;
  const SalvoRequest& request = *forwarded.request;
  waiting.sent_to = leader;
  waiting.next_try = context_.steady() + timing::kForwardRepeat;

  const Rate house = context_.plant.house_rate;
  const bool leads = leader == context_.self;
  const bool plan_will_hint =
      leads && request.routes.size() <= kQuickToPlan;  // as soon, and with one check less
  const bool hints =
      !forwarded.cancel && !plan_will_hint && !planner_.gets_no_hints(request) &&
      verb_of(request.intent) <= Verb::fire && context_.in_service() &&
      request.routes.size() <= timing::kMostHinted &&
      (!request.frame || (*request.frame > frame_at(context_.time(), house) &&
                          *request.frame <= frame_at(context_.time() + timing::kHintWait, house)));
  const auto plan = hints ? planner_.worth_hinting(request) : std::nullopt;
  forwarded.hinted = plan ? publisher_.hint(digest(request.id), request, *plan) : std::nullopt;
  waiting.has_hinted = waiting.has_hinted || plan;
  if (!leads) {
    pb::Control message;
    pb::Request& out = *message.mutable_request();
    encode(request, out);
    out.set_cancel(forwarded.cancel);
    out.set_call(forwarded.call);
    if (const auto own = calls_.find(waiting.turn); own != calls_.begin())
      out.set_after(std::prev(own)->second);
    if (forwarded.asked) out.set_asked(epoch_ns(*forwarded.asked));
    if (forwarded.hinted) {
      out.set_hinted(epoch_ns(forwarded.hinted->at));
      out.set_not_before(epoch_ns(forwarded.hinted->not_before));
    }
    contacts_.set_life(context_.now, leader, waiting.deadline() - context_.steady(), out);
    context_.channel.send(leader, message);
    waiting.next_try += timing::kRepeatPerByte * message.GetCachedSize();
  }
  if (leads) leader_.consider(forwarded);
}

OpenRequest RequestForwarder::take(ByKey::iterator at) {
  assert(calls_.size() + held_.size() == waiting_.size());
  if (at->second.turn == 0)
    std::erase_if(held_, [&](const auto& each) { return each.second == &at->second; });
  calls_.erase(at->second.turn);
  return std::move(static_cast<OpenRequest&>(waiting_.extract(at).mapped()));
}

std::vector<OpenRequest> RequestForwarder::take_answered(const pb::Entry& entry) {
  std::vector<OpenRequest> answered;
  if (waiting_.empty()) return answered;
  const SalvoKey key = entry.has_salvo() ? digest(entry.salvo().result().id()) : entry.cancel().key();
  for (auto [next, end] = waiting_.equal_range(key); next != end;) {
    const auto at = next++;
    const ForwardedRequest& forwarded = at->second.forwarded;
    if (entry.has_salvo() ? !forwarded.cancel : forwarded.call == entry.cancel().call())
      answered.push_back(take(at));
  }
  return answered;
}

std::vector<OpenRequest> RequestForwarder::take_asks(const pb::SalvoEntry& vote) {
  std::vector<OpenRequest> answered;
  for (auto [next, end] = waiting_.equal_range(digest(vote.result().id())); next != end;) {
    const auto at = next++;
    const SalvoRequest& request = at->second.request();
    if (!at->second.forwarded.cancel && is_ask(request) && request.fingerprint == vote.content())
      answered.push_back(take(at));
  }
  return answered;
}

// With many waiting, not at every wake-up, which would cost the most when the replica is furthest behind.
std::vector<OpenRequest> RequestForwarder::survey() {
  const SteadyTime now = context_.steady();
  const auto leader = quorum_.known_leader();
  release(now);
  if (waiting_.size() > kQuickToSurvey && now < next_survey_) return {};
  next_survey_ = now + timing::kRequestRetry / 2;
  // Its entry, if it had one, would come before the change that outdated it. So no leader will take it up.
  const auto is_outdated = [&](const Waiting& each) {
    return leader && is_stale(context_, *each.forwarded.request);
  };
  std::vector<OpenRequest> ended;
  std::vector<Waiting*> due;
  for (auto next = waiting_.begin(); next != waiting_.end();) {
    const auto at = next++;
    Waiting& waiting = at->second;
    // An entry may have come inside a snapshot, or before this replica was serving.
    const bool recorded = leader && !waiting.forwarded.cancel && context_.state.history().knows(at->first);
    if (recorded || now >= waiting.deadline() || is_outdated(waiting) ||
        (!waiting.sent_to && quorum_.is_cut_off())) {
      ended.push_back(take(at));
      continue;
    }
    if (leader) waiting.reassure(context_);
    if (leader && waiting.turn != 0 && (waiting.sent_to != leader || now >= waiting.next_try)) {
      due.push_back(&waiting);
    } else if (!leader) {
      waiting.next_try = {};  // the same one may be elected again
    }
  }
  std::ranges::sort(due, {}, &Waiting::turn);
  for (Waiting* waiting : due) forward(*waiting, *leader);
  all_sent_to_ = leader;
  return ended;
}

Nanos RequestForwarder::open_for() const {
  Nanos longest = contacts_.open_for(context_.io, {});
  for (const auto& [key, waiting] : waiting_) longest = std::max(longest, context_.steady() - waiting.came);
  for (const auto& [key, came] : expected_) longest = std::max(longest, context_.steady() - came);
  return longest;
}

// Only the leader knows which destinations an undo or a cancel concerns.
bool RequestForwarder::is_switching(std::span<const DestinationId> destinations) const {
  if (waiting_.empty()) return false;
  std::vector<DestinationId> sorted(destinations.begin(), destinations.end());
  std::ranges::sort(sorted);
  return std::ranges::any_of(waiting_, [&](const auto& each) {
    const ForwardedRequest& forwarded = each.second.forwarded;
    return forwarded.cancel || verb_of(forwarded.request->intent) == Verb::undo ||
           std::ranges::any_of(forwarded.request->routes, [&](const RouteRequest& route) {
             return std::ranges::binary_search(sorted, route.destination);
           });
  });
}

std::optional<SteadyTime> RequestForwarder::expected_since(SalvoKey key) const {
  const auto found = expected_.find(key);
  return found == expected_.end() ? std::nullopt : std::optional(found->second);
}

void RequestForwarder::stop_expecting(SalvoKey key) {
  if (const auto found = expected_.lower_bound(key); found != expected_.end() && found->first == key)
    expected_.erase(found);
}

void RequestForwarder::forward_all_again() {
  for (auto& [key, waiting] : waiting_) waiting.next_try = {};
  all_sent_to_.reset();
}

}  // namespace fabric::registry
