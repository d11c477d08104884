// Checking routes. planner_frame.cpp names the frame.
#include "registry/planner.h"

#include <fmt/format.h>

#include "control/timing.h"
#include "plant/describe.h"
#include "registry/loans.h"

namespace fabric::registry {
namespace {

constexpr Nanos kHorizon = 24h * 366;
constexpr Nanos kOneSample{kNanosPerSecond / kSampleRate};

constexpr std::size_t kSampledRoutes = 24;

Nanos time_for(Fetch fetch) { return fetch.round_trip + 2 * timing::kPerHop * fetch.hops; }

bool is_accepted(const RouteResult& route) { return route.state == RouteState::accepted; }

}  // namespace

SalvoResult blank_result(const SalvoRequest& request, PlantTime asked) {
  return {.id = request.id,
          .outcome = Outcome::accepted,
          .dry_run = request.dry_run,
          .who = request.who,
          .asked = asked,
          .verb = request.intent.verb,
          .subject = request.intent.subject,
          .require_all = request.require_all};
}

Planner::Planner(Context& context) : context_(context), plant_(context.plant) { replant(); }

void Planner::replant() {
  listed_.resize(plant_.destinations.size());
  unapplied_.resize(plant_.destinations.size());
  last_at_once_.resize(plant_.destinations.size());
}

bool Planner::is_roomy(const SalvoRequest& request) {
  std::size_t flows = 0;
  for (const RouteRequest& route : request.routes) flows += route.flows.size();
  Admission& admission = context_.reservations.current(context_.time());
  return request.routes.size() > kSampledRoutes && admission.has_room_anywhere(flows);
}

Plan Planner::worth_hinting(const SalvoRequest& request) {
  if (is_roomy(request)) return skim(request);
  Plan plan = check_routes(request, false);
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
      plan.result.routes[i].state = RouteState::rejected;
    } else if (i % (request.routes.size() / kSampledRoutes) == 0 && is_flow(route.flows.front())) {
      plan.fetch[i] =
          time_for(admission.fetch_time(route.destination, route.flows.front()).value_or(Fetch{}));
    }
  }
  return plan;
}

Plan Planner::plan(const SalvoRequest& request, std::optional<Hinted> hinted) {
  const bool roomy = is_roomy(request);
  Plan plan = check_routes(request, true);
  plan.roomy = roomy;
  const auto accepted = std::ranges::count_if(plan.result.routes, is_accepted) + std::ssize(plan.orders);
  const PlantTime now = context_.time();
  if (!request.intent.refusal.empty()) {
    reject_all(request, plan, Refusal::invalid, request.intent.refusal);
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
    const bool fresh = hinted && hinted->at > now - timing::kHintWait / 4 && hinted->at < now + 1ms;
    name_frame(request, fresh ? hinted : std::nullopt, plan);
  }
  return plan;
}

Plan Planner::check_routes(const SalvoRequest& request, bool with_evidence) {
  Admission& admission = context_.reservations.current(context_.time());
  admission.begin_salvo();
  ++checks_;
  Plan plan{.result = blank_result(request, context_.time()),
            .fetch = std::vector<Nanos>(request.routes.size())};
  plan.result.routes.reserve(request.routes.size());
  for (const RouteRequest& route : request.routes) {
    Nanos& fetch = plan.fetch[plan.result.routes.size()];
    RouteResult& result = plan.result.routes.emplace_back();
    if (route.destination < plant_.destinations.size()) {
      result.destination = route.destination;
    } else {
      result.name = route.name;
    }
    if (with_evidence && !route.asked.empty() && check_relay(request, route, plan, result)) continue;
    std::string refusal = check_shape(route);
    if (refusal.empty())
      refusal = check_lock(request, context_.state.timeline(route.destination).lock.get(), plan, result);
    if (refusal.empty() && with_evidence) refusal = check_spares(request, plan.result.routes.size() - 1);
    if (refusal.empty() && with_evidence) refusal = check_evidence(route, request.force, plan, result.reason);
    if (refusal.empty()) refusal = check_network(request, route, fetch, result.reason);
    if (!refusal.empty()) {
      result.state = RouteState::rejected;
      result.reason = std::move(refusal);
      continue;
    }
    ++unapplied_[route.destination];
    for (FlowId flow : route.flows) {
      if (is_flow(flow)) admission.reserve(route.destination, flow, Use::planned);
      if (is_loan(plant_, route.destination, flow)) unapplied_loans_.insert(flow);
    }
  }
  return plan;
}

bool Planner::check_relay(const SalvoRequest& request, const RouteRequest& route, Plan& plan,
                          RouteResult& result) const {
  auto relay = context_.annex != nullptr ? context_.annex->check(route) : std::nullopt;
  if (!relay) return false;
  if (relay->refusal.empty())
    relay->refusal =
        check_lock(request, find_lock(*context_.state.third_party_locks(), relay->id), plan, result);
  if (!relay->refusal.empty()) {
    result.state = RouteState::rejected;
    result.reason = std::move(relay->refusal);
    return true;
  }
  result.state = RouteState::relayed;
  if (result.locked) {
    pb::ThirdPartyTarget& target = plan.overridden.emplace_back();
    target.set_route(plan.result.routes.size() - 1);
    target.set_id(relay->id);
    result.reason += "; ";
  }
  result.reason += kUnverifiable;
  plan.orders.push_back(std::move(relay->order));
  plan.relayable = std::max(plan.relayable, relay->earliest);
  return true;
}

std::string Planner::check_shape(const RouteRequest& route) {
  if (!route.refusal.empty()) return route.refusal;
  if (route.destination >= plant_.destinations.size()) return "there is no such destination";
  if (plant_.destinations[route.destination].removed)
    return "the destination has been removed from the plant";
  const auto exists = [&](FlowId flow) { return !is_flow(flow) || flow < plant_.flows.size(); };
  if (route.flows.size() != plant_.destinations[route.destination].levels.size() ||
      !std::ranges::all_of(route.flows, exists)) {
    return "the route does not fit the destination's levels";
  }
  if (std::ranges::any_of(route.flows,
                          [&](FlowId flow) { return is_flow(flow) && plant_.flows[flow].removed; }))
    return "the source has been removed from the plant";
  if (keeps_all(route.flows)) {
    return "the route changes no essence";
  }
  if (std::exchange(listed_[route.destination], checks_) == checks_) {
    return "the salvo has an earlier route to this destination";
  }
  return {};
}

std::string Planner::check_lock(const SalvoRequest& request, const pb::Lock* lock, Plan& plan,
                                RouteResult& route) const {
  if (is_locking(route.destination)) {
    plan.undecided = true;
    return "its lock is being changed";
  }
  if (lock == nullptr) return {};
  route.locked = true;
  if (!request.intent.override_locks) return describe(*lock);
  route.reason = "overrode: it is " + describe(*lock);
  return {};
}

// A node avoids the spares that it knows to be lent, but it learns of a loan only from its next grant.
std::string Planner::check_spares(const SalvoRequest& request, std::size_t route) const {
  if (request.settings.empty()) return {};
  for (FlowId flow : request.routes[route].flows) {
    if (!is_flow(flow) || !plant_.flows[flow].spare) continue;
    if (std::ranges::count(request.settings, input_key(plant_, flow), &SettingChange::key) == 0) continue;
    if (unapplied_loans_.contains(flow) || lent_spares(plant_, context_.state).contains(flow))
      return fmt::format("a destination on another node has just taken {}; ask again",
                         describe_flow(plant_, flow));
  }
  return {};
}

void Planner::note_locking(std::span<const DestinationId> destinations, int entries) {
  for (DestinationId destination : destinations) {
    if ((locking_[destination] += entries) == 0) locking_.erase(destination);
  }
}

std::string Planner::check_evidence(const RouteRequest& route, bool force, Plan& plan,
                                    std::string& warning) const {
  if (context_.state.timeline(route.destination).takes.size() + unapplied_[route.destination] >= kMaxTakes) {
    return fmt::format("the destination already has {} takes waiting", kMaxTakes);
  }
  const Evidence& evidence = context_.evidence;
  const ProcessId node = plant_.destinations[route.destination].node;
  if (evidence.age(node) > timing::kContact) {
    plan.undecided = plan.undecided || !evidence.silent_for(node, timing::kContact);
    return fmt::format("the registry has no contact with its node, \"{}\"", plant_.processes[node].name);
  }
  if (!force && context_.is_drained(node))
    return fmt::format("its node, \"{}\", is drained", plant_.processes[node].name);
  if (shuns(evidence.of(node).era, context_.era())) return std::string(kEstranged);
  for (FlowId flow : route.flows) {
    if (!is_flow(flow)) continue;
    const ProcessId sender = plant_.flows[flow].node;
    if (!force && context_.is_drained(sender))
      return fmt::format("{} comes from \"{}\", which is drained", describe_flow(plant_, flow),
                         plant_.processes[sender].name);
    std::string cause = absence(flow);
    if (cause.empty()) continue;
    if (!force) return cause;
    warning = std::move(cause);
  }
  return {};
}

std::string Planner::absence(FlowId flow) const {
  const Evidence& evidence = context_.evidence;
  const ProcessId sender = plant_.flows[flow].node;
  const bool gone = evidence.silent_for(sender, timing::kProcessAge);
  const bool reported =
      evidence.age(sender) <= timing::kEvidenceAge && evidence.of(sender).reports_absent(flow);
  if (!gone && !reported) return {};
  return fmt::format("{} is absent{}", describe_flow(plant_, flow), gone ? ": its node is stale" : "");
}

// A spare input may be given its stream by the same salvo, so what it carries now says nothing.
std::uint32_t Planner::expected_levels(const RouteRequest& route) {
  std::uint32_t levels = 0;
  for (std::size_t level = 0; level < route.flows.size(); ++level) {
    const FlowId flow = route.flows[level];
    if (is_flow(flow) && !plant_.flows[flow].spare && absence(flow).empty() &&
        context_.reservations.admission().fetch_time(route.destination, flow))
      levels |= 1U << level;
  }
  return levels;
}

std::string Planner::check_network(const SalvoRequest& request, const RouteRequest& route, Nanos& fetch,
                                   std::string& warning) {
  const FrameNumber now = first_due(plant_.destinations[route.destination], context_.time());
  const Flows before = wanted_at(context_.state.timeline(route.destination), now);
  const auto check = [&](bool with_kept_flows) {
    route_ = route.flows;
    for (std::size_t level = 0; level < route_.size(); ++level) {
      if (route_[level] == kKeepFlow) route_[level] = with_kept_flows ? before[level] : kNoFlow;
    }
    return context_.reservations.admission().check(route.destination, route_);
  };
  Admitted admitted = check(true);
  if (admitted.two_clocks && warning.empty()) warning = warn_of_mute(route_);
  if (admitted.unreachable) admitted = check(false);  // a breakaway need not answer for what it leaves
  fetch = time_for(admitted.fetch);
  if (admitted.unreachable && request.force) warning = std::exchange(admitted.refusal, {});
  if (admitted.refusal.empty()) fetch += context_.reservations.admission().add_backfill(route.destination);
  return std::move(admitted.refusal);
}

std::string Planner::warn_of_mute(const Route& route) const {
  std::optional<ProcessId> first;
  for (FlowId flow : route) {
    if (flow == kNoFlow) continue;
    const ProcessId node = plant_.flows[flow].node;
    if (!first) first = node;
    const Nanos bounds = context_.evidence.of(*first).clock_bound + context_.evidence.of(node).clock_bound;
    if (node != *first && bounds > kOneSample) {
      return fmt::format("{} would be muted: its clock is not known to be within one sample of \"{}\"",
                         describe_flow(plant_, flow), plant_.processes[*first].name);
    }
  }
  return {};
}

void Planner::release(const SalvoRequest& request, const Plan& plan) {
  for (std::size_t i = 0; i < plan.result.routes.size(); ++i) {
    if (!is_accepted(plan.result.routes[i])) continue;
    --unapplied_[request.routes[i].destination];
    for (FlowId flow : request.routes[i].flows) {
      if (is_flow(flow))
        context_.reservations.admission().release(request.routes[i].destination, flow, Use::planned);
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
    if (!is_accepted(route) && route.state != RouteState::relayed) continue;
    route.state = RouteState::rejected;
    route.reason = reason;
  }
}

}  // namespace fabric::registry
