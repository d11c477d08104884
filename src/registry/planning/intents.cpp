#include "registry/planning/intents.h"

#include <set>

#include "registry/planning/rights.h"
#include "registry/planning/undo.h"

namespace fabric::registry {
namespace {

bool would_be_ignored(const Context& context, const SettingChange& change) {
  const auto node = context.plant.process_ids.find(change.node);
  return node != context.plant.process_ids.end() && context.is_estranged(node->second);
}

std::shared_ptr<const SalvoRequest> refused(SalvoRequest request, std::string cause) {
  request.refusal = std::move(cause);
  return std::make_shared<const SalvoRequest>(std::move(request));
}

// An undo that lists destinations touches no others, though it has since become able to.
void skip_all_but(std::span<const RouteRequest> listed, std::vector<RouteRequest>& routes) {
  std::set<std::pair<DestinationId, std::string_view>> asked;
  const auto key_of = [](const RouteRequest& route) {
    return std::pair(route.destination,
                     route.destination == kNoDestination ? route.name : std::string_view());
  };
  for (const RouteRequest& route : listed) asked.insert(key_of(route));
  for (RouteRequest& route : routes) {
    if (asked.contains(key_of(route)) || !route.refusal.empty()) continue;
    route.refusal = "skipped: it is not among the destinations that were asked for";
    route.asked.clear();
  }
}

std::shared_ptr<const SalvoRequest> with_routes(const Context& context, const UnderWay& under_way,
                                                std::shared_ptr<const SalvoRequest> request) {
  if (std::ranges::any_of(request->settings, std::bind_front(would_be_ignored, std::cref(context))))
    return refused(*request, std::string(kEstranged));
  if (verb_of(request->intent) == Verb::undo) {
    SalvoRequest undo = *request;
    undo.routes.clear();
    undo.refusal = add_undo_routes(context, under_way, undo);
    if (!request->routes.empty()) skip_all_but(request->routes, undo.routes);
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

}  // namespace

bool is_stale(const Context& context, const SalvoRequest& request) {
  const auto* fire = std::get_if<ask::Fire>(&request.intent);
  if (const pb::Saved* saved = fire != nullptr ? context.state.library()->find(fire->name) : nullptr) {
    const bool same = fire->revision == saved->revision();
    if (fire->latest ? !same : same && request.routes.empty() && saved->count() > 0) return true;
  }
  const Plant& plant = context.plant;
  if (request.edition.value_or(plant.edition.number()) >= plant.edition.number()) return false;
  const auto is_removed = [&](FlowId flow) { return plant.has_flow(flow) && plant.flows[flow].removed; };
  return std::ranges::any_of(request.routes, [&](const RouteRequest& route) {
    return !route.refusal.empty() || std::ranges::any_of(route.flows, is_removed) ||
           (route.destination < plant.destinations.size() && plant.destinations[route.destination].removed);
  });
}

std::shared_ptr<const SalvoRequest> resolve(const Context& context, const UnderWay& under_way,
                                            std::shared_ptr<const SalvoRequest> request) {
  return within_rights(context, with_routes(context, under_way, std::move(request)));
}

}  // namespace fabric::registry
