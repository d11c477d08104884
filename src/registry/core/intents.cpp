#include "registry/core/intents.h"

#include "control/digest.h"

namespace fabric::registry {
namespace {

// Why the destination is to be left alone, or else the flows that put it back.
std::string put_back(const Context& context, SalvoKey salvo, RouteRequest& route) {
  const Timeline& timeline = context.state.timeline(route.destination);
  const FrameNumber last_due = first_due(context.plant.destinations[route.destination], context.time()) - 1;
  SalvoKey last = timeline.last_salvo;
  Flows before = timeline.before_last;
  Flows flows = timeline.base;
  for (const Take& take : timeline.takes) {
    if (take.put_back) continue;
    if (take.immediate || take.place <= last_due) {
      last = take.key;
      before = flows;
      overlay(flows, take.flows);
    } else if (take.key == salvo) {
      return "skipped: its take has not fired yet; cancel the salvo instead";
    }
  }
  if (last != salvo) {
    const auto other = context.state.history().record(last);
    return other ? fmt::format("skipped: changed since by {}, in salvo \"{}\"", other->result.who,
                               other->result.id)
                 : "skipped: changed since";
  }
  for (std::size_t level = 0; level < flows.size(); ++level) {
    if (before[level] != flows[level] || before == flows) route.flows[level] = before[level];
  }
  return {};
}

bool changed_routes(const Record& salvo) {
  return !is_edit(salvo.result.verb) &&
         std::ranges::count(salvo.result.routes, RouteState::accepted, &RouteResult::state) > 0;
}

// One that was cancelled or failed is passed over, with a search that is short enough for the registry's
// thread.
std::shared_ptr<const Record> last_change(const History& history, std::string_view user) {
  constexpr std::size_t kMaxSearched = 2'000;
  auto last = history.last_of(user);
  const History::Records& records = history.records();
  if (!last || changed_routes(*last)) return last;
  std::shared_ptr<const Record> best;
  for (std::size_t at = records.end() - std::min(records.size(), kMaxSearched); at < records.end(); ++at) {
    const auto& salvo = records[at];
    if (user_of(salvo->result.who) == user && changed_routes(*salvo) && (!best || salvo->entry > best->entry))
      best = salvo;
  }
  return best ? best : last;
}

std::string add_undo_routes(const Context& context, const Planner& planner, SalvoRequest& request) {
  const History& history = context.state.history();
  const std::string_view user = user_of(request.who);
  std::string& subject = std::get<ask::Undo>(request.intent).salvo;
  const auto record = subject.empty() ? last_change(history, user) : history.record(digest(subject));
  if (!record)
    return subject.empty() ? fmt::format("no salvo of {} is on record", user) : "no such salvo is on record";
  subject = record->result.id;
  if (user_of(record->result.who) != user) return "only its sender can undo it: " + record->result.who;

  for (const RouteResult& cut : record->result.routes) {
    if (is_edit(record->result.verb) || cut.state != RouteState::accepted ||
        cut.destination == kNoDestination)
      continue;
    RouteRequest& route = request.routes.emplace_back();
    route.destination = cut.destination;
    route.flows.assign(context.plant.destinations[cut.destination].levels.size(), kKeepFlow);
    route.refusal = planner.is_changing(cut.destination) ? "skipped: another salvo is changing it"
                                                         : put_back(context, record->key, route);
  }
  return request.routes.empty() ? fmt::format("\"{}\" changed no route, so there is nothing to undo", subject)
                                : "";
}

bool would_be_ignored(const Context& context, const SettingChange& change) {
  const auto node = context.plant.process_ids.find(change.node);
  return node != context.plant.process_ids.end() && context.is_estranged(node->second);
}

std::shared_ptr<const SalvoRequest> refused(SalvoRequest request, std::string cause) {
  request.refusal = std::move(cause);
  return std::make_shared<const SalvoRequest>(std::move(request));
}

}  // namespace

std::shared_ptr<const SalvoRequest> resolve(const Context& context, const Planner& planner,
                                            std::shared_ptr<const SalvoRequest> request) {
  if (std::ranges::any_of(request->settings, std::bind_front(would_be_ignored, std::cref(context))))
    return refused(*request, std::string(kEstranged));
  if (verb_of(request->intent) == Verb::undo) {
    SalvoRequest undo = *request;
    undo.routes.clear();
    undo.refusal = add_undo_routes(context, planner, undo);
    return std::make_shared<const SalvoRequest>(std::move(undo));
  }
  const auto* fire = std::get_if<ask::Fire>(&request->intent);
  if (fire == nullptr) return request;
  const Library& library = *context.state.library();
  std::string refusal =
      library.check(fire->name, library.find(fire->name) ? std::optional(fire->revision) : std::nullopt);
  if (refusal.empty()) return request;
  return refused({.id = request->id,
                  .dry_run = request->dry_run,
                  .who = request->who,
                  .intent = *fire,
                  .fingerprint = request->fingerprint},
                 std::move(refusal));
}

}  // namespace fabric::registry
