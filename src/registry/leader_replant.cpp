// The entry that changes the plant. Its replica judged it on the routes of a moment ago, so the leader holds
// requests, lets those that it has proposed be applied, and has the change judged again if a route has moved.
#include "control/digest.h"
#include "control/timing.h"
#include "registry/leader.h"

namespace fabric::registry {

void Leader::advance_replant() {
  if (!change_ || !proposed_.empty()) return;
  Errand errand = *std::exchange(change_, std::nullopt);
  const SalvoKey key = digest(errand.request->id);
  if (!context_.log->leading() || !context_.in_service() || context_.state.history().knows(key) ||
      (errand.asked && context_.time() - *errand.asked > timing::kRequestLife))
    return end_replant();

  const Intent& intent = errand.request->intent;
  const auto moved = [&](DestinationId id) {
    return context_.state.timeline(id).revision > intent.judged_at;
  };
  // One that is objected to, or was read against another edition, is refused when it is applied.
  if (!context_.rejudge || !intent.note.empty() || intent.revision != context_.catalog ||
      std::ranges::none_of(present(context_.plant.destinations), moved))
    return propose_edit(errand, key);

  context_.rejudge(intent, [this, errand](std::optional<Intent> judged) {
    if (!judged) return end_replant();
    SalvoRequest request = *errand.request;
    request.intent = std::move(*judged);
    change_ = errand;
    change_->request = std::make_shared<const SalvoRequest>(std::move(request));
    advance_replant();
  });
}

void Leader::end_replant() {
  replanting_ = false;
  for (const Errand& deferred : std::exchange(deferred_, {})) consider(deferred);
}

}  // namespace fabric::registry
