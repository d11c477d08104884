#include "registry/core/plant_changes.h"

#include <cassert>

#include "control/digest.h"

namespace fabric::registry {

bool changes_plant(const Intent& intent) {
  const auto* edition = std::get_if<ask::NewEdition>(&intent);
  return verb_of(intent) == Verb::drain || (edition != nullptr && !edition->catalog.empty());
}

void PlantChanges::begin(const ForwardedRequest& change) {
  assert(!holds_requests());
  if (step_ != Step::idle) return;
  change_ = change;
  step_ = Step::waiting;
  poll();
}

void PlantChanges::poll() {
  if (!is_due()) return;
  if (step_ == Step::waiting) return advance();
  change_ = {};
  step_ = Step::idle;
}

// It is refused when it is applied.
bool PlantChanges::is_void(const Intent& change) const {
  const auto* edition = std::get_if<ask::NewEdition>(&change);
  return judgement_of(change)->revision < context_.state.drains()->revision ||
         (edition != nullptr && edition->running != context_.catalog);
}

void PlantChanges::advance() {
  std::optional<Verdict> verdict = std::exchange(verdict_, std::nullopt);
  if (!context_.log->leading() || !context_.in_service() ||
      context_.state.history().knows(digest(change_.request->id)) ||
      change_.has_expired(context_.steady(), context_.time())) {
    step_ = Step::settled;
    return;
  }

  const Intent& intent = change_.request->intent;
  const ask::Judgement& judged = *judgement_of(intent);
  if (!context_.rejudge || !judged.objection.empty() || is_void(intent)) return propose();
  const State& state = context_.state;
  const Revision seen = verdict ? verdict->revision : judged.revision;
  const auto any_moved = [&](const auto& holds) {
    constexpr DestinationId kFetchedAhead = 16;
    for (DestinationId id = 0; state.revision() > seen && id < state.destinations(); ++id) {
      if (id + kFetchedAhead < state.destinations()) prefetch(state.timeline(id + kFetchedAhead).revision);
      if (state.timeline(id).revision > seen && holds(id)) return true;
    }
    return false;
  };
  if (!verdict)
    return context_.used_off_timelines > seen || any_moved([](DestinationId) { return true; }) ? judge_again()
                                                                                               : propose();

  if (verdict->judge_later && verdict->objection.empty()) {
    any_moved([&](DestinationId id) {
      verdict->objection = verdict->judge_later(id, state.timeline(id));
      return !verdict->objection.empty();
    });
  }
  if (verdict->judge_off_timelines && verdict->objection.empty())
    verdict->objection = verdict->judge_off_timelines();
  if (!verdict->objection.empty()) {
    SalvoRequest request = *change_.request;
    request.intent = with_objection(std::move(request.intent), verdict->objection);
    change_.request = std::make_shared<const SalvoRequest>(std::move(request));
  }
  propose();
  context_.io.aside([large = std::move(verdict)] {}, {});  // to be freed there
}

void PlantChanges::judge_again() {
  step_ = Step::judging;
  context_.rejudge(*change_.request, [this](std::optional<Verdict> verdict) {
    assert(step_ == Step::judging);
    verdict_ = std::move(verdict);
    step_ = verdict_ ? Step::waiting : Step::settled;
  });
}

// A change has no routes, so it has nothing to wait for. One that came with some is forwarded again.
void PlantChanges::propose() {
  assert(!proposals_.has_plans());
  step_ = Step::proposed;
  if (edits_.consider(change_, [this] { step_ = Step::settled; })) step_ = Step::settled;
}

}  // namespace fabric::registry
