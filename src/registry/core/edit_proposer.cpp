#include "registry/core/edit_proposer.h"

#include "control/codec.h"
#include "control/switching.h"
#include "control/timing.h"
#include "registry/planning/lost_salvos.h"
#include "registry/planning/rights.h"
#include "registry/state/content.h"

namespace fabric::registry {
namespace {

// A receiver that is registered, or one that has gone and left its lock.
std::optional<pb::ThirdPartyTarget> find_target(const Context& context, const std::string& name) {
  if (auto target = context.annex != nullptr ? context.annex->find_target(name) : std::nullopt) return target;
  for (const auto& [id, lock] : *context.state.third_party_locks()) {
    if (id != name && lock->name() != name) continue;
    pb::ThirdPartyTarget target;
    target.set_id(id);
    return target;
  }
  return std::nullopt;
}

// The verdict on a saved salvo is reached as the lock is applied, and depends on how the takes before it
// went.
void note_heard(const Context& context, std::span<const DestinationId> locked, pb::SalvoEntry& lock) {
  for (const DestinationId id : locked) {
    if (id == kNoDestination) continue;  // a third party has no timeline
    const auto& takes = context.state.timeline(id).takes;
    for (std::size_t i = 0; i + 1 < takes.size(); ++i) {
      const TakeState said = context.evidence.takes().of(context.plant, context.era(), id, takes[i]).state;
      if (said == TakeState::accepted) continue;
      pb::TakeReport& heard = *lock.add_heard();
      heard.set_destination(id);
      heard.set_key(takes[i].key);
      heard.set_state(static_cast<std::uint32_t>(said));
    }
  }
}

// A node that does not hear of a change fires the takes of the destinations that it removes.
void note_unheard(const Context& context, pb::SalvoEntry& edition) {
  for (const DestinationId id : context.state.busy().all()) {
    if (context.evidence.age(context.node_for(id)) > timing::kContact)
      edition.add_heard()->set_destination(id);
  }
}

// Whether a lock there would stop a whole salvo, of which an estranged node would cut its part all the same.
bool would_split_salvo(const Context& context, DestinationId id) {
  const auto is_beyond_reach = [&](const RouteResult& route) {
    return is_pending(route.state) && route.destination != kNoDestination &&
           context.standing(context.plant.destinations[route.destination].node) == Standing::estranged;
  };
  return std::ranges::any_of(context.state.timeline(id).takes, [&](const Take& take) {
    const auto salvo = context.state.history().record(take.key);
    return !take.yields && salvo && salvo->result.require_all && salvo->result.time > context.time() &&
           std::ranges::any_of(salvo->result.routes, is_beyond_reach);
  });
}

// A lock binds a node's scheduled takes only once it is given it. An estranged node is given nothing.
void note_standing(const Context& context, SalvoResult& edit) {
  if (edit.verb != Verb::lock && edit.verb != Verb::unlock) return;
  const bool may_split = edit.verb == Verb::lock && nodes_are_estranged(context);
  for (std::uint32_t place = 0; place < edit.routes.size(); ++place) {
    RouteResult& route = edit.routes[place];
    if (route.destination == kNoDestination) continue;
    const Standing standing = context.standing(context.plant.destinations[route.destination].node);
    if (standing == Standing::estranged || (may_split && would_split_salvo(context, route.destination))) {
      route.state = TakeState::rejected;
      route.reason = kEstranged;
    } else if (standing == Standing::unadopted && edit.verb == Verb::lock) {
      route.reason = "any take there that a forced recovery has lost is cancelled";
      edit.stopped.push_back({.route = place});
    } else if (standing == Standing::unadopted) {
      route.reason = "if a forced recovery has lost another user's lock there, only an override lifts it";
    }
  }
}

}  // namespace

std::optional<Wait> EditProposer::consider(const ForwardedRequest& forwarded, std::function<void()> settled) {
  const auto allowed = within_rights(context_, forwarded.request);
  const SalvoRequest& request = *allowed;
  Plan plan{.result = blank_result(request, forwarded.asked.value_or(context_.time()))};
  pb::Entry entry;
  pb::SalvoEntry& salvo = *entry.mutable_salvo();
  std::vector<DestinationId> destinations;
  for (const RouteRequest& route : request.routes) {
    if (route.refusal.empty() && route.destination < context_.plant.destinations.size() &&
        !context_.plant.destinations[route.destination].removed) {
      plan.result.routes.push_back({.destination = route.destination});
      destinations.push_back(route.destination);
    } else if (auto target = find_target(context_, route.name)) {
      // A take that is on its way is not yet among those that wait for the receiver.
      if (proposals_.any_plan([](const Plan& each) { return !each.orders.empty(); }))
        return Wait{Awaits::entry};
      target->set_route(plan.result.routes.size());
      *salvo.add_third_parties() = std::move(*target);
      plan.result.routes.push_back({.name = route.name});
      destinations.push_back(kNoDestination);
    } else {
      plan.result.routes.push_back(
          {.name = route.name, .state = TakeState::rejected, .reason = route.refusal});
    }
  }
  // A mistyped name must not leave an operator believing that all the rest is locked.
  const auto unknown = std::ranges::find(plan.result.routes, TakeState::rejected, &RouteResult::state);
  if (unknown != plan.result.routes.end() || !request.refusal.empty()) {
    plan.result.outcome = Outcome::rejected;
    plan.result.refusal = Refusal::invalid;
    plan.result.reason = request.refusal.empty() ? unknown->reason : request.refusal;
    plan.result.routes.clear();
    salvo.clear_third_parties();
  }
  note_standing(context_, plan.result);
  encode(plan.result, *salvo.mutable_result());
  encode(request.intent, *salvo.mutable_intent());
  salvo.mutable_intent()->set_override_locks(request.override_locks);
  salvo.mutable_intent()->mutable_seen_locks()->Add(request.seen_locks.begin(), request.seen_locks.end());
  salvo.set_content(content_digest(context_.plant, *forwarded.request));
  salvo.set_call(forwarded.call);
  salvo.set_force(request.force);
  salvo.set_large_library(verb_of(request.intent) == Verb::save);
  salvo.set_clears_settings(verb_of(request.intent) == Verb::new_edition);
  salvo.set_notes_relocks(!context_.state.unadopted().empty());
  salvo.set_keeps_cues(salvo.clears_settings());
  salvo.set_splits_no_cue(salvo.clears_settings());
  // A lock may cancel a whole salvo, which can concern any node.
  salvo.set_binds_from(
      epoch_ns(frames_.earliest_setting() + kWriteAhead + timing::noise(context_.state.busy().size())));
  entry.set_reach_by(salvo.binds_from());
  if (verb_of(request.intent) == Verb::lock) {
    note_heard(context_, destinations, salvo);
    note_what_may_have_aired(destinations, salvo);
  } else if (verb_of(request.intent) == Verb::new_edition) {
    note_unheard(context_, salvo);
  } else if (verb_of(request.intent) == Verb::unlock) {
    std::vector<DestinationId> own = destinations;  // it concerns no other node
    std::erase(own, kNoDestination);
    if (!own.empty()) salvo.set_binds_from(epoch_ns(frames_.earliest(own)));
  }

  under_way_.note_locking(destinations, 1);
  auto finish = [this, destinations, settled = std::move(settled)] {
    under_way_.note_locking(destinations, -1);
    settled();
  };
  proposals_.propose(entry, std::make_shared<const Plan>(std::move(plan)), std::move(finish));
  return std::nullopt;
}

// A cue that cut before the time went back looks as if it could still be withdrawn.
void EditProposer::note_what_may_have_aired(std::span<const DestinationId> locked,
                                            pb::SalvoEntry& lock) const {
  for (const DestinationId id : locked) {
    if (id == kNoDestination) continue;
    for (const Take& take : context_.state.timeline(id).takes) {
      if (take.immediate || !set_back_.may_have_aired(id, take)) continue;
      pb::TakeReport& heard = *lock.add_heard();
      heard.set_destination(id);
      heard.set_key(take.key);
      heard.set_state(static_cast<std::uint32_t>(TakeState::closing));
    }
  }
}

}  // namespace fabric::registry
