// Answers from the record.
#include "control/codec.h"
#include "control/digest.h"
#include "control/timing.h"
#include "registry/core/desk.h"

namespace fabric::registry {

std::shared_ptr<const SalvoResult> Desk::on_record(const std::string& id) const {
  const SalvoKey key = digest(id);
  if (const auto record = context_.state.history().record(key)) return {record, &record->result};
  const Stub* stub = context_.state.history().stub(key);
  if (stub == nullptr)
    return bare_result(id, Outcome::not_found, Refusal::none, "no salvo with this id is on record");
  return std::make_shared<const SalvoResult>(
      SalvoResult{.id = id,
                  .outcome = stub->accepted ? Outcome::accepted : Outcome::rejected,
                  .refusal = stub->accepted ? Refusal::none : Refusal::invalid,
                  .reason = "the salvo is old, and its routes are no longer on record",
                  .frame = stub->frame,
                  .time = frame_start(stub->frame, context_.plant.house_rate)});
}

std::shared_ptr<const SalvoResult> Desk::answer_resend(const SalvoRequest& request) const {
  const SalvoKey key = digest(request.id);
  const auto record = context_.state.history().record(key);
  const Stub* stub = context_.state.history().stub(key);
  if (!record && stub == nullptr) {
    return bare_result(request.id, Outcome::unknown, Refusal::none, "the id has just left the record");
  }
  if ((record ? record->content : stub->content) != content_digest(context_.plant, request)) {
    return bare_result(request.id, Outcome::rejected, Refusal::id_reused,
                       "the id was already used for another salvo");
  }
  SalvoResult result = *on_record(request.id);
  result.resent = true;
  return std::make_shared<const SalvoResult>(std::move(result));
}

// The leader judges a cancel before it is committed, and a pause or a slow disk can then hold it up.
bool Desk::is_past_stopping(const std::string& id) const {
  const auto salvo = on_record(id);
  const PlantTime now = context_.time() + context_.clock.rough_bound(context_.now);
  if (salvo->routes.empty()) return now + context_.transit.to_farthest_node(context_.self) > salvo->time;
  return now + kRelayLead > salvo->time && std::ranges::any_of(salvo->routes, [](const RouteResult& route) {
           return route.state == RouteState::cancelled && route.destination == kNoDestination;
         });
}

// A node that is cut off is not waited for while the frame is still to come.
bool Desk::awaits_nodes(SalvoKey key) const {
  if (!context_.same_plant()) return true;
  return std::ranges::any_of(context_.state.in_doubt(), [&](DestinationId id) {
    return std::ranges::any_of(context_.state.timeline(id).withdrawn, [&](const Withdrawal& each) {
      return (each.key == key || each.lock == key) &&
             (each.due < context_.time() ||
              !context_.evidence.silent_for(context_.plant.destinations[id].node, timing::kContact));
    });
  });
}

std::shared_ptr<const SalvoResult> Desk::answer_cancel(const Stopping& cancel, bool unheard) const {
  const std::string& id = cancel.waiting.errand.request->id;
  bool too_late = cancel.too_late;
  SalvoResult result = *on_record(id);
  const bool only_settings = result.routes.empty() && context_.state.history().record(digest(id));
  const bool cancelled =
      only_settings || std::ranges::count(result.routes, RouteState::cancelled, &RouteResult::state) != 0;
  // An earlier sending of this cancel may have been in time.
  const auto is_off = [](const RouteResult& route) {
    return route.state != RouteState::accepted && route.state != RouteState::relayed;
  };
  if (!result.routes.empty() && std::ranges::all_of(result.routes, is_off)) too_late = false;
  Doubt doubt = Doubt::none;
  for (const RouteResult& route : result.routes) doubt = std::max(doubt, route.doubt);
  const auto refuse = [&](const char* reason) {
    result.outcome = Outcome::rejected;
    result.refusal = Refusal::too_late;
    result.reason = reason;
  };
  if (result.outcome != Outcome::accepted) {
    if (result.outcome == Outcome::rejected)
      result.reason = "the salvo was rejected, so there is nothing to cancel";
  } else if (too_late || !cancelled) {
    refuse("it is too late for a cancel to reach every destination");
  } else if (doubt == Doubt::fired) {
    refuse("the cancel was held up, and the salvo cut; each destination that did is put back");
  } else if (unheard) {
    result.outcome = Outcome::unknown;
    result.reason = "the cancel is on record, but not every node has confirmed it: look the id up";
  } else if (doubt == Doubt::lost || cancel.unsure) {
    refuse("the cancel is on record, but the salvo may have cut before it arrived");
  } else if (doubt == Doubt::open) {
    result.reason = "a node is cut off; unless it is back in time it cuts, and is put back when it returns";
  }
  return std::make_shared<const SalvoResult>(std::move(result));
}

}  // namespace fabric::registry
