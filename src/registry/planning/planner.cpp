// Planning a whole salvo. planner_checks.cpp judges each route, and planner_frame.cpp names the frame.
#include "registry/planning/planner.h"

#include <fmt/format.h>

#include "control/codec.h"
#include "control/timing.h"
#include "registry/planning/loans.h"
#include "registry/planning/warnings.h"

namespace fabric::registry {
namespace {

constexpr Nanos kHorizon = 24h * 366;
constexpr std::size_t kSampledRoutes = 24;
constexpr std::size_t kFetchedTogether = 8;  // routes
constexpr std::size_t kUnaccounted = 2'000;

bool is_small(std::size_t routes) { return routes <= kSampledRoutes; }

bool is_accepted(const RouteResult& route) { return route.state == TakeState::accepted; }

}  // namespace

SalvoResult blank_result(const SalvoRequest& request, PlantTime asked) {
  return {.id = request.id,
          .outcome = Outcome::accepted,
          .dry_run = request.dry_run,
          .who = request.who,
          .asked = asked,
          .verb = verb_of(request.intent),
          .subject = std::string(subject_of(request.intent)),
          .require_all = request.require_all};
}

Planner::Planner(Context& context) : context_(context), plant_(context.plant) { take_edition(); }

void Planner::take_edition() {
  listed_.resize(plant_.destinations.size());
  unapplied_.resize(plant_.destinations.size());
  last_at_once_.resize(plant_.destinations.size());
}

void Planner::expect_moves(Nanos extra_move_time) {
  moving_until_ = context_.steady() + timing::kMoving + 3 * extra_move_time;
}

bool Planner::has_room(const SalvoRequest& request) {
  std::size_t flows = 0;
  for (const RouteRequest& route : request.routes) flows += route.flows.size();
  return context_.reservations.admission().has_room_anywhere(flows);
}

bool Planner::is_roomy(const SalvoRequest& request) {
  return !is_small(request.routes.size()) && has_room(request);
}

// In two passes, since the second needs what the first fetches.
void Planner::expect(std::span<const RouteRequest> routes, const Admission& admission) const {
  const auto for_each_flow = [&](auto act) {
    for (const RouteRequest& route : routes) {
      for (const FlowId flow : route.flows) {
        if (route.destination < plant_.destinations.size() && flow < plant_.flows.size())
          act(route.destination, flow);
      }
    }
  };
  for_each_flow([&](DestinationId destination, FlowId flow) {
    prefetch(plant_.destinations[destination]);
    prefetch(plant_.flows[flow]);
    admission.trees().expect_tree(flow);
  });
  for (const RouteRequest& route : routes) context_.state.expect(route.destination);
  for_each_flow([&](DestinationId, FlowId flow) { admission.trees().expect_branches(flow); });
}

// Hints do not wait for the accounts of the last moment's entries. Nor do they know of those under way.
Plan Planner::worth_hinting(const SalvoRequest& request) {
  context_.reservations.finish(context_.time(), kUnaccounted);
  if (is_roomy(request)) return skim(request);
  if (has_room(request)) return check_routes(request, Check::shapes_and_paths);
  Plan plan = check_routes(request, Check::capacity);
  release(request, plan);
  return plan;
}

// Where every link could carry the whole salvo, no route's path need be walked. A few are, for `fetch`.
Plan Planner::skim(const SalvoRequest& request) {
  Admission& admission = context_.reservations.admission();
  ++checks_;
  Plan plan{.fetch = std::vector<Nanos>(request.routes.size()), .roomy = true};
  plan.result.routes.resize(request.routes.size());
  for (std::size_t i = 0; i < request.routes.size(); ++i) {
    const RouteRequest& route = request.routes[i];
    if (!check_shape(route).empty()) {
      plan.result.routes[i].state = TakeState::rejected;
    } else if (i % (request.routes.size() / kSampledRoutes) == 0 && is_flow(route.flows.front())) {
      plan.fetch[i] =
          time_for(admission.fetch_time(route.destination, route.flows.front()).value_or(Fetch{}));
    }
  }
  return plan;
}

// A follower cannot tell how long it was held up before they left, but its request left after them.
std::optional<Hinted> Planner::as_heard(ProcessId follower, const pb::Request& request) {
  const PlantTime claimed = decode_time(request.hinted());
  const PlantTime left = context_.time() - context_.transit.between(follower, context_.self).value_or(0ns);
  if (!request.has_hinted() || left - claimed > timing::kHintWait / 4) return std::nullopt;
  return Hinted{follower, std::max(claimed, left - timing::kLastChance), decode_time(request.not_before())};
}

Plan Planner::plan(const SalvoRequest& request, std::optional<Hinted> hinted) {
  context_.reservations.finish(context_.time());
  const bool roomy = is_roomy(request);
  Plan plan = check_routes(request, Check::everything);
  plan.roomy = roomy;
  plan.moving = context_.steady() < moving_until_ ||
                (is_small(request.routes.size()) && rush_.is_near(context_.steady()));
  const auto accepted = std::ssize(plan.result.routes) -
                        std::ranges::count(plan.result.routes, TakeState::rejected, &RouteResult::state);
  const PlantTime now = context_.time();
  if (!request.refusal.empty()) {
    reject_all(request, plan, Refusal::invalid, request.refusal);
  } else if (const auto cause = check_adoptions(plant_, context_.state, request); !cause.empty()) {
    reject_all(request, plan, Refusal::invalid, cause);
  } else if (accepted == 0 && !request.routes.empty()) {
    reject_all(request, plan, Refusal::invalid, "every route was rejected");
  } else if (request.require_all && std::cmp_less(accepted, request.routes.size())) {
    reject_all(request, plan, Refusal::invalid, "all routes were required, and another was rejected");
  } else if (request.frame && *request.frame <= frame_at(now, plant_.house_rate)) {
    reject_all(request, plan, Refusal::too_late,
               fmt::format("frame {} is past: the plant is at frame {}", request.frame->value,
                           frame_at(now, plant_.house_rate).value));
  } else if (request.frame && *request.frame > frame_at(now + kHorizon, plant_.house_rate)) {
    reject_all(request, plan, Refusal::invalid, "the frame is more than a year away");
  } else if (request.frame && context_.state.history().crowded()) {
    reject_all(request, plan, Refusal::invalid, "too many salvos are scheduled already");
  } else {
    const Nanos way = hinted ? context_.transit.between(context_.self, hinted->by).value_or(0ns) : 0ns;
    const bool fresh = hinted && hinted->at > now - way - timing::kHintWait / 4 && hinted->at < now + 1ms;
    name_frame(request, fresh ? hinted : std::nullopt, plan);
  }
  return plan;
}

Plan Planner::check_routes(const SalvoRequest& request, Check check) {
  const bool with_evidence = check == Check::everything;
  Admission& admission = context_.reservations.admission();
  admission.begin_salvo();
  ++checks_;
  Plan plan{.result = blank_result(request, context_.time()),
            .fetch = std::vector<Nanos>(request.routes.size())};
  plan.rushed = is_small(request.routes.size()) && rush_.is_on(context_.steady());
  plan.result.routes.reserve(request.routes.size());
  std::vector<Backfill> backfills(request.routes.size());
  for (const RouteRequest& route : request.routes) {
    const std::size_t place = plan.result.routes.size();
    if (place % kFetchedTogether == 0)
      expect(
          std::span(request.routes).subspan(place, std::min(kFetchedTogether, request.routes.size() - place)),
          admission);
    RouteResult& result = plan.result.routes.emplace_back();
    if (route.destination < plant_.destinations.size()) {
      result.destination = route.destination;
    } else {
      result.name = route.name;
    }
    if (with_evidence && !route.asked.empty() && check_relay(request, route, plan, result)) continue;
    std::string refusal = check_shape(route);
    if (refusal.empty() && is_kept(request, route)) {
      result.state = TakeState::kept;
      result.reason = "unchanged: it has these sources already, and is " +
                      describe(*context_.state.timeline(route.destination).lock);
      continue;
    }
    if (refusal.empty())
      refusal = check_lock(request, context_.state.timeline(route.destination).lock.get(), plan, result);
    if (refusal.empty() && with_evidence) refusal = check_spares(request, place);
    if (refusal.empty() && with_evidence) refusal = check_evidence(route, request.force, plan, result.reason);
    if (refusal.empty())
      refusal = check_network(request, route, plan.fetch[place], backfills[place], result.reason);
    if (!refusal.empty()) {
      result.state = TakeState::rejected;
      result.reason = std::move(refusal);
      continue;
    }
    if (check == Check::shapes_and_paths) continue;
    warn_of_black(context_, route, result.reason);
    ++unapplied_[route.destination];
    for (FlowId flow : route.flows) {
      if (is_flow(flow)) admission.reserve(route.destination, flow, Use::planned);
      if (is_loan(plant_, route.destination, flow)) unapplied_loans_.insert(flow);
    }
  }
  for (std::size_t i = 0; i < backfills.size(); ++i) plan.fetch[i] += admission.time_for(backfills[i]);
  return plan;
}

void Planner::note_applied(std::size_t routes) {
  if (is_small(routes)) rush_.note(context_.steady(), routes);
}

void Planner::note_locking(std::span<const DestinationId> destinations, int entries) {
  for (DestinationId destination : destinations) {
    if ((locking_[destination] += entries) == 0) locking_.erase(destination);
  }
}

void Planner::release(const SalvoRequest& request, const Plan& plan) {
  for (std::size_t i = 0; i < plan.result.routes.size(); ++i) {
    if (!is_accepted(plan.result.routes[i])) continue;
    if (--unapplied_[request.routes[i].destination] == 0)
      context_.reservations.expect_no_take(request.routes[i].destination);
    for (FlowId flow : request.routes[i].flows) {
      if (is_flow(flow)) context_.reservations.adopt(request.routes[i].destination, flow);
      if (is_loan(plant_, request.routes[i].destination, flow))
        unapplied_loans_.erase(unapplied_loans_.find(flow));
    }
  }
}

void Planner::reject_all(const SalvoRequest& request, Plan& plan, Refusal refusal,
                         const std::string& reason) {
  release(request, plan);
  plan.orders.clear();
  plan.overridden.clear();
  plan.result.outcome = Outcome::rejected;
  plan.result.refusal = refusal;
  plan.result.reason = reason;
  for (RouteResult& route : plan.result.routes) {
    if (route.state == TakeState::rejected) continue;
    route.state = TakeState::rejected;
    route.reason = reason;
  }
}

}  // namespace fabric::registry
