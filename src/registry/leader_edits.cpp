// Entries that lock, unlock, save or delete.
#include "control/codec.h"
#include "control/digest.h"
#include "control/timing.h"
#include "media/switching.h"
#include "registry/leader.h"

namespace fabric::registry {

void Leader::propose_edit(const Errand& errand, SalvoKey key) {
  const SalvoRequest& request = *errand.request;
  Plan plan{.result = blank_result(request, errand.asked.value_or(context_.time()))};
  std::vector<DestinationId> destinations;
  for (const RouteRequest& route : request.routes) {
    if (route.refusal.empty() && route.destination < context_.plant.destinations.size()) {
      plan.result.routes.push_back({.destination = route.destination});
      destinations.push_back(route.destination);
    } else {
      plan.result.routes.push_back(
          {.name = route.name, .state = RouteState::rejected, .reason = route.refusal});
    }
  }

  pb::Entry entry;
  pb::SalvoEntry& salvo = *entry.mutable_salvo();
  encode(plan.result, *salvo.mutable_result());
  encode(request.intent, *salvo.mutable_intent());
  salvo.set_content(content_digest(context_.plant, request));
  salvo.set_call(errand.call);
  // A lock may cancel a whole salvo, which can concern any node.
  salvo.set_binds_from(
      epoch_ns(planner_.earliest_setting() + kWriteAhead + timing::noise(context_.state.busy().size())));
  entry.set_reach_by(salvo.binds_from());

  planner_.note_locking(destinations, 1);
  proposed_[key] = std::make_shared<const Plan>(std::move(plan));
  const auto finish = [this, key, destinations] {
    proposed_.erase(key);
    planner_.note_locking(destinations, -1);
  };
  if (!propose(entry, finish)) finish();
}

// A follower can acknowledge an entry before the leader applies it, and its client may build on that at once.
bool Leader::awaits_earlier(const SalvoRequest& request) const {
  const Intent& intent = request.intent;
  if (intent.verb != Verb::fire && intent.verb != Verb::undo) return false;
  return std::ranges::any_of(proposed_, [&](const auto& each) {
    const SalvoResult& earlier = each.second->result;
    return intent.verb == Verb::undo ? user_of(earlier.who) == user_of(request.who)
                                     : is_edit(earlier.verb) && earlier.subject == intent.subject;
  });
}

}  // namespace fabric::registry
