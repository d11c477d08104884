#include "registry/core/stop_answers.h"

#include "control/digest.h"
#include "registry/core/timing.h"
#include "registry/planning/warnings.h"
#include "registry/state/as_run.h"
#include "registry/state/heading.h"

namespace fabric::registry {

void StopAnswers::add_cancel(std::shared_ptr<const SalvoRequest> request, bool near, SteadyTime deadline,
                             SalvoCallback done) {
  const bool unsure = !near && is_past_stopping(*request);
  stopping_.push_back({.request = std::move(request),
                       .done = std::move(done),
                       .deadline = deadline,
                       .began = context_.steady(),
                       .cancel = true,
                       .near = near,
                       .unsure = unsure});
}

void StopAnswers::add_lock(std::shared_ptr<const SalvoRequest> request, bool resent, SteadyTime deadline,
                           SalvoCallback done) {
  stopping_.push_back({.request = std::move(request),
                       .done = std::move(done),
                       .deadline = deadline,
                       .began = context_.steady(),
                       .resent = resent});
}

void StopAnswers::answer_those_due() {
  next_look_ = context_.steady() + timing::kRequestRetry;
  for (Stopping& each : std::exchange(stopping_, {})) {
    if (context_.steady() < each.deadline && awaits_nodes(each)) {
      stopping_.push_back(std::move(each));
    } else if (each.resent) {
      each.done(answer_resend(context_, *each.request));
    } else {
      each.done(each.cancel ? answer_cancel(each) : on_record(context_, each.request->id));
    }
  }
}

// The leader judges a cancel before it is committed, and a pause or a slow disk can then hold it up.
bool StopAnswers::is_past_stopping(const SalvoRequest& cancel) const {
  const auto salvo = on_record(context_, cancel.id);
  const PlantTime now = context_.time() + context_.clock.rough_bound(context_.now);
  if (salvo->routes.empty() || !cancel.settings.empty())
    return now + context_.transit.to_farthest_node(context_.self) > salvo->time;
  return now + timing::kRelayLead > salvo->time &&
         std::ranges::any_of(salvo->routes, [](const RouteResult& route) {
           return route.state == TakeState::cancelled && route.destination == kNoDestination;
         });
}

// The leader soon withdraws a closing take whose node is cut off. That node's word may then be hours away.
bool StopAnswers::awaits_node(const RouteResult& route) const {
  return route.state == TakeState::closing ||
         (route.state == TakeState::withdrawn && route.destination != kNoDestination &&
          !context_.evidence.silent_for(context_.node_for(route.destination), timing::kContact));
}

// A node that is cut off is excused only while the frame is still to come.
bool StopAnswers::is_unheard(const RouteResult& route) const {
  return awaits_node(route) ||
         (route.state == TakeState::withdrawn && route.destination != kNoDestination &&
          due_at(context_.plant.destinations[route.destination], route.frame) < context_.time());
}

bool StopAnswers::awaits_nodes(const Stopping& stopping) const {
  if (!context_.same_plant()) return true;
  const auto record = context_.state.history().record(digest(stopping.request->id));
  if (!record) return false;
  // By then the leader has asked around, and left a take whose frame has passed to its silent node. The
  // command line tries another replica after a second, so it would never hear a later answer.
  constexpr Nanos kTimeToAskAround = 3 * timing::kHearsayWait;
  const auto awaits = [&](const RouteResult& route) {
    // Such a cancel ends as `unknown`, and a client that was told so at once would ask again at once.
    if (!(stopping.cancel ? is_unheard(route) : awaits_node(route))) return false;
    if (stopping.began > context_.steady() - kTimeToAskAround || route.destination == kNoDestination)
      return true;
    const Destination& destination = context_.plant.destinations[route.destination];
    return due_at(destination, route.frame) > context_.time() - kTimeToAskAround ||
           !context_.evidence.silent_for(context_.node_for(destination), timing::kContact + kTimeToAskAround);
  };
  if (stopping.cancel) return std::ranges::any_of(record->result.routes, awaits);
  std::set<SalvoKey> wholes;
  return std::ranges::any_of(record->result.stopped, [&](const Stoppage& each) {
    if (each.state == TakeState::cancelled) return false;
    if (each.whole && !wholes.insert(each.key).second) return false;
    const auto salvo = context_.state.history().record(each.key);
    if (!salvo || each.place >= salvo->result.routes.size()) return false;
    return each.whole ? std::ranges::any_of(salvo->result.routes, awaits)
                      : awaits(salvo->result.routes[each.place]);
  });
}

SharedResult StopAnswers::answer_cancel(const Stopping& cancel) const {
  const std::string& id = cancel.request->id;
  SalvoResult result = *on_record(context_, id);
  if (const Stub* stub = context_.state.history().stub(digest(id)); stub != nullptr && stub->cancelled)
    return on_record(context_, id);
  const auto any = [&](auto holds) { return std::ranges::any_of(result.routes, holds); };
  const auto any_is = [&](TakeState state) {
    return any([=](const RouteResult& route) { return route.state == state; });
  };
  // The node that cancels a part of its own salvo sees for itself that it has gone.
  if (!cancel.request->settings.empty()) result.routes.clear();
  const bool only_settings = result.routes.empty() && context_.state.history().record(digest(id));
  const bool cancelled =
      only_settings ? !cancel.near : any([](const RouteResult& route) { return is_called_off(route.state); });
  // A route that a forced recovery has lost may have cut, or else waits only at a node that is not yet
  // adopted.
  const bool is_ahead = result.time > context_.time();
  const bool some_stand =
      any([&](const RouteResult& route) { return stands(route.state) && !(is_ahead && is_blank(route)); });
  const bool unheard = !context_.same_plant() || any(std::bind_front(&StopAnswers::is_unheard, this)) ||
                       (any(is_blank) && !context_.state.unadopted().empty());
  // One that went with its destination, unheard by its node, cannot have cut before its frame.
  const bool may_have_cut = any([&](const RouteResult& route) {
    return route.state == TakeState::lost &&
           !(is_ahead && route.destination == kNoDestination && !is_blank(route));
  });
  const auto refuse = [&](const char* reason) {
    result.outcome = Outcome::rejected;
    result.refusal = Refusal::too_late;
    result.reason = reason;
  };
  const auto doubt = [&] {
    result.outcome = Outcome::unknown;
    result.reason =
        "the cancel is on record, and no take gets a new frame, but not every node has confirmed it: look "
        "the id up";
  };
  if (result.outcome != Outcome::accepted) {
    if (result.outcome == Outcome::rejected)
      result.reason = "the salvo was rejected, so there is nothing to cancel";
  } else if (any_is(TakeState::closing) ||  // a refusal would list it among those that cut
             (unheard && cancelled && !some_stand && !any_is(TakeState::reverted))) {
    doubt();
  } else if (!cancelled) {
    refuse("it is too late for a cancel to reach every destination");
  } else if (some_stand) {
    refuse(
        "it is too late for a cancel to reach every destination; only the takes that had not cut are "
        "stopped");
  } else if (any_is(TakeState::reverted)) {
    refuse("the cancel was held up, and the salvo cut; each destination that did is put back");
  } else if (may_have_cut || cancel.unsure) {
    refuse("the cancel is on record, but the salvo may have cut before it arrived");
  } else if (any_is(TakeState::withdrawn)) {
    result.reason = "a node is cut off; unless it is back in time it cuts, and is put back when it returns";
  }
  for (RouteResult& route : result.routes) {
    if (!context_.same_plant() || !is_called_off(route.state)) continue;
    const std::string warning = warn_of_cancel(context_, route);
    if (result.reason.empty()) result.reason = warning;
    add_warning(route.reason, warning);
  }
  return std::make_shared<const SalvoResult>(std::move(result));
}

}  // namespace fabric::registry
