// Answers from the record.
#include "control/codec.h"
#include "control/digest.h"
#include "control/timing.h"
#include "registry/core/recovery.h"
#include "registry/core/request_tracker.h"
#include "registry/planning/warnings.h"
#include "registry/state/as_run.h"
#include "registry/state/heading.h"

namespace fabric::registry {
namespace {

// `not_found` says that it will never cut.
std::shared_ptr<const SalvoResult> not_on_record(const Context& context, const std::string& id) {
  std::string doubt;
  if (nodes_are_estranged(context)) {
    doubt = ", but part of the record is lost; see `fabric recover`";
  } else if (const std::vector<ProcessId> away = context.unadopted(); !away.empty()) {
    doubt = ", but " + describe_unadopted(context.plant.processes[away.front()],
                                          "may hold one, which a cancel stops when it returns");
  }
  return bare_result(id, doubt.empty() ? Outcome::not_found : Outcome::unknown, Refusal::none,
                     "no salvo with this id is on record" + doubt);
}

}  // namespace

std::shared_ptr<const SalvoResult> RequestTracker::on_record(const std::string& id) const {
  const SalvoKey key = digest(id);
  if (const auto record = context_.state.history().record(key)) return {record, &record->result};
  const Stub* stub = context_.state.history().stub(key);
  if (stub == nullptr) return not_on_record(context_, id);
  return std::make_shared<const SalvoResult>(
      SalvoResult{.id = id,
                  .outcome = stub->accepted ? Outcome::accepted : Outcome::rejected,
                  .refusal = stub->accepted ? Refusal::none : Refusal::invalid,
                  .reason = fmt::format("the salvo {}, and its routes are no longer on record",
                                        stub->cancelled ? "was cancelled" : "is old"),
                  .frame = stub->frame,
                  .time = frame_start(stub->frame, context_.plant.house_rate)});
}

std::shared_ptr<const SalvoResult> RequestTracker::with_levels(const std::string& id) const {
  const auto record = context_.state.history().record(digest(id));
  if (!record || std::ranges::none_of(record->result.routes, is_pending, &RouteResult::state))
    return on_record(id);
  SalvoResult result = record->result;
  for (RouteResult& route : result.routes) {
    if (!is_pending(route.state) || route.destination == kNoDestination) continue;
    const Timeline& timeline = context_.state.timeline(route.destination);
    if (const Take* take = timeline.find(record->entry)) route.levels = foresee(timeline, *take);
  }
  return std::make_shared<const SalvoResult>(std::move(result));
}

std::shared_ptr<const SalvoResult> RequestTracker::answer_resend(const SalvoRequest& request) const {
  const SalvoKey key = digest(request.id);
  const auto record = context_.state.history().record(key);
  const Stub* stub = context_.state.history().stub(key);
  if (!record && stub == nullptr) {
    return bare_result(request.id, Outcome::unknown, Refusal::none, "the id has just left the record");
  }
  if (!has_content(context_.plant, request, record ? record->content : stub->content)) {
    return bare_result(request.id, Outcome::rejected, Refusal::id_reused,
                       "the id was already used for another salvo");
  }
  SalvoResult result = *on_record(request.id);
  result.resent = true;
  return std::make_shared<const SalvoResult>(std::move(result));
}

// The leader judges a cancel before it is committed, and a pause or a slow disk can then hold it up.
bool RequestTracker::is_past_stopping(const SalvoRequest& cancel) const {
  const auto salvo = on_record(cancel.id);
  const PlantTime now = context_.time() + context_.clock.rough_bound(context_.now);
  if (salvo->routes.empty() || !cancel.settings.empty())
    return now + context_.transit.to_farthest_node(context_.self) > salvo->time;
  return now + timing::kRelayLead > salvo->time &&
         std::ranges::any_of(salvo->routes, [](const RouteResult& route) {
           return route.state == TakeState::cancelled && route.destination == kNoDestination;
         });
}

// The leader soon withdraws a closing take whose node is cut off. That node's word may then be hours away.
bool RequestTracker::awaits_node(const RouteResult& route) const {
  return route.state == TakeState::closing ||
         (route.state == TakeState::withdrawn && route.destination != kNoDestination &&
          !context_.evidence.silent_for(context_.plant.destinations[route.destination].node,
                                        timing::kContact));
}

// A node that is cut off is excused only while the frame is still to come.
bool RequestTracker::is_unheard(const RouteResult& route) const {
  return awaits_node(route) ||
         (route.state == TakeState::withdrawn && route.destination != kNoDestination &&
          due_at(context_.plant.destinations[route.destination], route.frame) < context_.time());
}

bool RequestTracker::awaits_nodes(const Stopping& stopping) const {
  if (!context_.same_plant()) return true;
  const auto record = context_.state.history().record(stopping.key);
  if (!record) return false;
  // By then the leader has asked around, and left a take whose frame has passed to its silent node. The
  // command line tries another replica after a second, so it would never hear a later answer.
  constexpr Nanos kTimeToAskAround = 3 * timing::kHearsayWait;
  const bool is_cancel = stopping.waiting.forwarded.cancel;
  const auto awaits = [&](const RouteResult& route) {
    // Such a cancel ends as `unknown`, and a client that was told so at once would ask again at once.
    if (!(is_cancel ? is_unheard(route) : awaits_node(route))) return false;
    if (stopping.began > context_.steady() - kTimeToAskAround || route.destination == kNoDestination)
      return true;
    const Destination& destination = context_.plant.destinations[route.destination];
    return due_at(destination, route.frame) > context_.time() - kTimeToAskAround ||
           !context_.evidence.silent_for(destination.node, timing::kContact + kTimeToAskAround);
  };
  if (is_cancel) return std::ranges::any_of(record->result.routes, awaits);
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

std::shared_ptr<const SalvoResult> RequestTracker::answer_cancel(const Stopping& cancel) const {
  const std::string& id = cancel.waiting.forwarded.request->id;
  SalvoResult result = *on_record(id);
  if (const Stub* stub = context_.state.history().stub(digest(id)); stub != nullptr && stub->cancelled)
    return on_record(id);
  const auto any = [&](auto holds) { return std::ranges::any_of(result.routes, holds); };
  const auto any_is = [&](TakeState state) {
    return any([=](const RouteResult& route) { return route.state == state; });
  };
  // The node that cancels a part of its own salvo sees for itself that it has gone.
  if (!cancel.waiting.forwarded.request->settings.empty()) result.routes.clear();
  const bool only_settings = result.routes.empty() && context_.state.history().record(digest(id));
  const bool cancelled =
      only_settings ? !cancel.near : any([](const RouteResult& route) { return is_called_off(route.state); });
  // A route that a forced recovery has lost may have cut, or else waits only at a node that is not yet
  // adopted.
  const bool is_ahead = result.time > context_.time();
  const bool some_stand =
      any([&](const RouteResult& route) { return stands(route.state) && !(is_ahead && is_blank(route)); });
  const bool unheard = !context_.same_plant() || any(std::bind_front(&RequestTracker::is_unheard, this)) ||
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
