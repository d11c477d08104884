#include "registry/core/arming.h"

#include <cassert>

#include "control/digest.h"
#include "registry/planning/sources.h"
#include "registry/planning/trust.h"
#include "registry/planning/twins.h"

namespace fabric::registry {
namespace {

// Force excuses media that is known not to come. It excuses no node of a salvo that requires all.
Arming::Request awaited_part(Context& context, const Arming::Request& request,
                             const std::vector<bool>& accepted) {
  if (!request->force || !request->require_all) return request;
  const auto part = std::make_shared<SalvoRequest>(*request);
  for (std::size_t i = 0; i < accepted.size(); ++i) {
    RouteRequest& route = part->routes[i];
    const auto is_excused = [&](FlowId flow) {
      return is_flow(flow) && (!absence(context, flow).empty() ||
                               !context.reservations.admission().fetch_time(route.destination, flow));
    };
    if (accepted[i]) std::ranges::replace_if(route.flows, is_excused, kNoFlow);
  }
  return part;
}

// A route that has been asked about is excused whatever then befalls its source. So that must be fit to take
// when it is asked, which a survey does not check.
void check_sources(const Context& context, const SalvoRequest& request, Plan& plan) {
  const auto is_refused = [&](FlowId flow) {
    std::string warning;
    return is_flow(flow) && !check_source(context, whole_flow(flow), request.force, warning).empty();
  };
  for (std::size_t i = 0; i < request.routes.size(); ++i) {
    TakeState& state = plan.result.routes[i].state;
    if (state == TakeState::accepted && std::ranges::any_of(request.routes[i].flows, is_refused))
      state = TakeState::rejected;
  }
}

bool has_same_routes(const SalvoRequest& one, const SalvoRequest& other) {
  return std::ranges::equal(one.routes, other.routes, [](const RouteRequest& a, const RouteRequest& b) {
    return a.destination == b.destination && a.flows == b.flows;
  });
}

}  // namespace

void Arming::begin(const Request& request, Plan plan, Nanos waited) {
  Salvo& salvo = salvos_[digest(request->id)];
  assert(!salvo.held);
  const bool was_asked = awaits_answers(salvo, request, plan);
  if (!was_asked) salvo = {};
  salvo.request = request;
  salvo.is_early = false;
  salvo.forecast = std::exchange(plan.result.time, {});  // the hints are for the soonest cut instead
  // It has been fetching while it waited, so it may be ready that much sooner than a fresh forecast says.
  const Nanos head_start = waited + frame_period(context_.plant.house_rate);
  if (waited > 0ns) plan.result.time = std::max(context_.time(), salvo.forecast - head_start);
  context_.reservations.admission().start_backfill(0ns, 0ns);
  if (!was_asked) ask(salvo, plan);
  if (was_asked) waited = 0ns;  // its wait counts from then
  // Time spent behind another salvo counts, or a dead node would cost each of a line of them the whole wait.
  const Nanos patience = request->require_all ? timing::kArmingWait : timing::kArmingWait - waited;
  Nanos way_back{0};
  for (const ProcessId node : salvo.armed.unready)
    way_back = std::max(way_back, context_.transit.between(context_.self, node).value_or(0ns));
  const PlantTime fetched = waited > 0ns ? salvo.forecast : salvo.armed.hinted.not_before;
  const Nanos expected = fetched - context_.time() + way_back;
  salvo.deadline = context_.steady() + expected + std::max(patience, timing::kLeastArmingWait);
  salvo.held = std::move(plan);
}

// Whether it was asked early for the same, so lately that the answers still to come will do. To ask again
// would cost a round trip.
bool Arming::awaits_answers(const Salvo& salvo, const Request& request, const Plan& plan) const {
  return salvo.round != 0 && salvo.armed.covers(plan) && is_for(salvo, request) &&
         context_.time() + timing::kLeastArmingWait < salvo.armed.hinted.not_before + timing::kArmingWait;
}

// An undo's routes may have changed meanwhile, and another request may bear the same id. So may a source have
// come or gone.
bool Arming::is_for(const Salvo& salvo, const Request& request) const {
  return has_same_routes(*request, *salvo.request) &&
         (salvo.armed.called_off ||
          has_same_routes(*awaited_part(context_, request, salvo.armed.routes), *salvo.asked));
}

void Arming::begin_early(const Request& request) {
  if (salvos_.empty() || request->frame || verb_of(request->intent) > Verb::fire) return;
  const auto [at, is_new] = salvos_.try_emplace(digest(request->id), Salvo{request});
  if (!is_new) return;
  at->second.is_early = true;
  at->second.deadline = context_.steady();
  std::optional<Plan> plan = planner_.worth_hinting(*request);
  if (!plan || plan->hintless) return;
  check_sources(context_, *request, *plan);
  ask(at->second, *plan);
}

void Arming::ask(Salvo& salvo, Plan& plan) {
  const SalvoRequest& request = *salvo.request;
  for (std::size_t i = 0; i < request.routes.size(); ++i) {
    salvo.armed.routes.push_back(plan.result.routes[i].state == TakeState::accepted);
    if (!salvo.armed.routes.back()) continue;
    const PlayingNodes nodes = context_.plant.destinations[request.routes[i].destination].nodes();
    salvo.armed.unready.insert(nodes.begin(), nodes.end());
  }
  plan.round = salvo.round = context_.io.random() | 1U;
  plan.seconding = false;  // so the followers ask too, for a node that this replica cannot reach
  salvo.asked = awaited_part(context_, salvo.request, salvo.armed.routes);
  salvo.armed.hinted = publisher_.send_hints(digest(request.id), *salvo.asked, plan);
}

Arming::Request Arming::waiting(SalvoKey key) {
  const auto found = salvos_.find(key);
  if (found == salvos_.end()) return nullptr;
  if (is_waiting(found->second)) return found->second.request;
  release(found->second);
  return nullptr;
}

bool Arming::is_waiting(const Salvo& salvo) const {
  const auto is_awaited = [&](ProcessId node) {
    return salvo.request->require_all || !is_past_waiting_for(context_, node);
  };
  return salvo.held && !salvo.armed.called_off && context_.steady() < salvo.deadline &&
         std::ranges::any_of(salvo.armed.unready, is_awaited);
}

std::optional<Armed> Arming::finish(const Request& request) {
  const auto found = salvos_.find(digest(request->id));
  if (found == salvos_.end() || (found->second.is_early && !found->second.armed.unready.empty()))
    return std::nullopt;
  Salvo salvo = std::move(salvos_.extract(found).mapped());
  assert(!salvo.held);
  if (salvo.round == 0 || !is_for(salvo, request)) return std::nullopt;
  // Only now, since the links may have been measured while it waited.
  for (const auto& [node, way] : salvo.ways) {
    const Nanos detour = way - context_.transit.between(context_.self, node).value_or(0ns);
    salvo.armed.detours.push_back(detour > timing::kNoise ? detour : 0ns);
  }
  return std::move(salvo.armed);
}

bool Arming::concerns(const SalvoRequest& request) const {
  std::set<DestinationId> named;
  for (const RouteRequest& route : request.routes) named.insert(route.destination);
  const auto is_named = [&](const RouteRequest& route) { return named.contains(route.destination); };
  return std::ranges::any_of(
      salvos_, [&](const auto& each) { return std::ranges::any_of(each.second.request->routes, is_named); });
}

void Arming::call_off(SalvoKey key) {
  const auto found = salvos_.find(key);
  if (found == salvos_.end() || !is_waiting(found->second)) return;
  found->second.armed.called_off = true;
  has_news_ = true;
}

void Arming::on_ready(ProcessId node, const pb::Ready& ready) {
  const bool is_direct = !ready.has_node();
  const auto found = salvos_.find(ready.key());
  if (found == salvos_.end() || found->second.round != ready.round()) return;
  Armed& armed = found->second.armed;
  if (armed.unready.erase(node) == 0) return;
  drop_covered(context_.plant, *found->second.request, armed.routes, armed.unready);
  const PlantTime now = context_.time();
  // A node whose clock is far out must not put the others off.
  armed.written = std::max(armed.written, std::min(decode_time(ready.written()), now + timing::kHintWait));
  score_forecast(context_, found->second.forecast, node, ready);
  // A stall or a lost packet may have held up the question. What the answer had too, or every recent round
  // trip, is distance.
  const Nanos usual = context_.transit.between(context_.self, node).value_or(0ns) +
                      context_.lateness.of_node(context_.steady(), node).delay;
  const Nanos there = decode_time(ready.asked()) - armed.hinted.at;
  const Nanos back = is_direct ? now - decode_time(ready.sent()) : 0ns;
  found->second.ways.emplace_back(node, std::min(there, std::max(back, usual + timing::kNoise)));
  has_news_ = has_news_ || !is_waiting(found->second);
}

// A request may leave the queue unjudged.
bool Arming::poll() {
  for (auto at = salvos_.begin(); at != salvos_.end();) {
    const bool is_over = context_.steady() >= at->second.deadline + timing::kHintLife;
    if (is_over) release(at->second);
    at = is_over ? salvos_.erase(at) : std::next(at);
  }
  return std::exchange(has_news_, false);
}

void Arming::forget() {
  for (auto& [key, salvo] : std::exchange(salvos_, {})) release(salvo);
}

void Arming::release(Salvo& salvo) {
  if (const auto plan = std::exchange(salvo.held, std::nullopt)) under_way_.release(*salvo.request, *plan);
}

}  // namespace fabric::registry
