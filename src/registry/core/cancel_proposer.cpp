#include "registry/core/cancel_proposer.h"

#include "control/codec.h"
#include "control/digest.h"
#include "control/span.h"
#include "registry/planning/intents.h"

namespace fabric::registry {
namespace {

constexpr std::size_t kRecentCancels = 4096;

void name_part(const SalvoRequest& request, pb::CancelEntry& entry) {
  for (const SettingChange& change : request.settings)
    encode({change.node, change.key}, *entry.add_settings());
  for (const RouteRequest& route : request.routes) {
    for (std::uint32_t level = 0; level < route.flows.size(); ++level) {
      if (route.flows[level] == kKeepFlow) continue;
      pb::CancelEntry::Level& named = *entry.add_levels();
      named.set_destination(route.destination);
      named.set_level(level);
    }
  }
}

// A cancel that is near would leave it to cut: a third party's take, or one that a forced recovery has lost.
bool is_beyond_nodes(const RouteResult& route) {
  return route.destination == kNoDestination && stands(route.state);
}

}  // namespace

// Whether it may have cut before the time went back.
bool CancelProposer::is_for_nodes_to_stop(const Record& salvo) const {
  const auto is_in_doubt = [&](const RouteResult& route) {
    if (!is_pending(route.state) || route.destination == kNoDestination) return false;
    const Take* take = context_.state.timeline(route.destination).find(salvo.entry, route.frame);
    return take != nullptr && set_back_.may_have_aired(route.destination, *take);
  };
  return std::ranges::any_of(salvo.result.routes, is_in_doubt);
}

// Even a refusal is an entry: a deposed leader could otherwise refuse what its successor has done.
std::optional<Wait> CancelProposer::consider(const ForwardedRequest& forwarded, const Claims& ahead,
                                             bool is_picked) {
  if (proposed_cancels_.contains(forwarded.call) || std::ranges::count(recent_cancels_, forwarded.call) != 0)
    return std::nullopt;
  const SalvoKey key = digest(forwarded.request->id);
  if (ahead.have_salvo(key)) return Wait{Awaits::entry};
  const auto record = context_.state.history().record(key);
  const SalvoResult* salvo = record ? &record->result : nullptr;
  if (const Plan* proposed = proposals_.plan_of(key)) salvo = &proposed->result;
  // An adoption may be about to put it on record, and until then nothing says whether it has cut.
  if (salvo == nullptr && proposals_.has_adoption()) return Wait{Awaits::entry};

  std::vector<DestinationId> destinations;
  for (std::size_t i = 0; salvo != nullptr && i < salvo->routes.size(); ++i) {
    const RouteResult& route = salvo->routes[i];
    if (is_pending(route.state) && route.destination != kNoDestination)
      destinations.push_back(route.destination);
  }
  const bool handed_over = salvo != nullptr && is_handed_over(*salvo, context_.time());
  const Nanos behind =
      context_.clock.rough_bound(context_.now);  // as when this replica started behind a queue
  pb::Entry entry;
  entry.mutable_cancel()->set_key(key);
  entry.mutable_cancel()->set_call(forwarded.call);
  entry.mutable_cancel()->set_who(forwarded.request->who);
  if (salvo == nullptr && !context_.unadopted().empty())
    entry.mutable_cancel()->set_kept_since(epoch_ns(context_.time()));
  name_part(*forwarded.request, *entry.mutable_cancel());
  entry.mutable_cancel()->set_near(
      is_picked || handed_over ||
      (salvo != nullptr && frames_.earliest(destinations) + behind > salvo->time));
  if (salvo != nullptr && salvo->span) {
    const auto& sent = forwarded.request->span;
    const PlantTime cut = frame_start(decode_frame(salvo->span->frame()), context_.plant.house_rate);
    if (is_near_for_regions(*salvo->span, cut, sent ? decode_time(sent->cancelled()) : context_.time()))
      entry.mutable_cancel()->set_near(true);
  }
  if (record && entry.cancel().settings().empty() && is_for_nodes_to_stop(*record)) {
    std::ranges::any_of(salvo->routes, is_beyond_nodes) ? entry.mutable_cancel()->set_near_for_nodes(true)
                                                        : entry.mutable_cancel()->set_near(true);
  }
  if (salvo != nullptr && salvo->routes.empty())
    entry.mutable_cancel()->set_near(frames_.earliest_setting() + behind > salvo->time);
  if (proposals_.propose(entry, [this, call = forwarded.call] { proposed_cancels_.erase(call); })) {
    proposed_cancels_.emplace(forwarded.call, key);
  }
  return std::nullopt;
}

bool CancelProposer::is_cancelling(SalvoKey key) const {
  return std::ranges::any_of(proposed_cancels_, [&](const auto& each) { return each.second == key; });
}

void CancelProposer::note_applied(std::uint64_t call) {
  if (recent_cancels_.size() == kRecentCancels) recent_cancels_.pop_front();
  recent_cancels_.push_back(call);
}

}  // namespace fabric::registry
