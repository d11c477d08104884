#include "registry/state/heading.h"

#include "control/codec.h"
#include "registry/state/state.h"

namespace fabric::registry {

void encode_heading(const Record& record, pb::Record& out) {
  const SalvoResult& salvo = record.result;
  out.set_content(record.content);
  out.set_entry(record.first_entry());
  pb::Result& result = *out.mutable_result();
  result.set_id(salvo.id);
  result.set_outcome(static_cast<std::uint32_t>(salvo.outcome));
  result.set_frame(salvo.frame.value);
  result.set_time(epoch_ns(salvo.time));
  result.set_who(salvo.who);
  result.set_asked(epoch_ns(salvo.asked));
  result.set_verb(static_cast<std::uint32_t>(salvo.verb));
  if (!salvo.subject.empty()) result.set_subject(salvo.subject);
  result.set_require_all(salvo.require_all);
  out.set_routes(salvo.routes.size());
  for (std::uint32_t place = 0; place < salvo.routes.size(); ++place) {
    if (!is_one_of(salvo.routes[place].state, {TakeState::rejected, TakeState::kept})) continue;
    pb::Note& note = *out.add_without_takes();
    note.set_route(place);
    note.set_state(static_cast<std::uint32_t>(salvo.routes[place].state));
  }
}

void list_needed(const State& state, const Record& record, pb::Record& heading) {
  if (!record.result.require_all) return;
  for (const RouteResult& route : record.result.routes) {
    heading.add_needed(0);
    if (!is_pending(route.state)) continue;
    const Timeline& timeline = state.timeline(route.destination);
    const Take* take = timeline.find(record.entry, route.frame);
    if (take == nullptr || take->yields) continue;
    if (take->immediate) return heading.clear_needed();
    const bool passes =
        record.result.verb == Verb::fire && changes_nothing(wanted_at(timeline, {}), take->flows);
    if (!passes) *heading.mutable_needed()->rbegin() = route.destination + 1;
  }
}

bool has_known_route_aired(const SalvoResult& salvo) {
  return std::ranges::any_of(salvo.routes, [](const RouteResult& route) {
    return is_over(route.state) && route.state != TakeState::replaced && !is_blank(route);
  });
}

SalvoResult decode_heading(const pb::Record& heading) {
  SalvoResult salvo = decode(heading.result());
  salvo.routes.assign(std::min<std::size_t>(heading.routes(), kMaxSalvoRoutes),
                      {.state = TakeState::unknown, .reason = "its record was lost in a forced recovery"});
  for (const pb::Note& note : heading.without_takes()) {
    if (note.route() >= salvo.routes.size()) continue;
    const bool kept = note.state() == static_cast<std::uint32_t>(TakeState::kept);
    salvo.routes[note.route()].state = kept ? TakeState::kept : TakeState::rejected;
  }
  return salvo;
}

}  // namespace fabric::registry
