#include "registry/planning/planner.h"

#include <fmt/format.h>

#include "control/codec.h"
#include "control/timing.h"
#include "registry/planning/booking_terms.h"
#include "registry/planning/cpu_forecast.h"
#include "registry/planning/intents.h"
#include "registry/planning/spare_streams.h"
#include "registry/planning/trust.h"
#include "registry/planning/warnings.h"

namespace fabric::registry {
namespace {

constexpr std::size_t kUnaccounted = 2'000;

std::string check_settings(const Context& context, const SalvoRequest& request) {
  for (const SettingChange& change : request.settings) {
    if (std::string cause = context.check_setting ? context.check_setting(change) : ""; !cause.empty())
      return cause;
    if (std::string cause = context.annex != nullptr ? context.annex->check_groups(change) : "";
        !cause.empty())
      return cause;
  }
  return {};
}

}  // namespace

bool Armed::covers(const Plan& plan) const {
  return std::ranges::equal(routes, plan.result.routes, [](bool asked, const RouteResult& route) {
    return asked || route.state != TakeState::accepted;
  });
}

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

bool Planner::has_room(const SalvoRequest& request) {
  std::size_t flows = 0;
  for (const RouteRequest& route : request.routes) flows += route.flows.size();
  return context_.reservations.admission().has_room_anywhere(flows);
}

bool Planner::is_roomy(const SalvoRequest& request) {
  return !is_small(request.routes.size()) && has_room(request);
}

// Hints do not wait for the accounts of the last moment's entries. Nor do they know of those under way.
Plan Planner::survey(const SalvoRequest& request) {
  context_.reservations.finish(context_.time(), kUnaccounted);
  if (is_roomy(request)) {
    Plan plan = checker_.skim(request, kSmallSalvo);
    plan.rushed = rush_.is_flood(context_.steady());
    return plan;
  }
  if (has_room(request)) return check_routes(request, Check::shapes_and_paths);
  Plan plan = check_routes(request, Check::capacity);
  under_way_.release(request, plan);
  return plan;
}

// Only the leader knows in which order salvos get a link.
std::optional<Plan> Planner::worth_hinting(const SalvoRequest& request) {
  // Its hints alone would overload the hosts.
  if (const CpuForecast cpus(context_, request, false); cpus.is_in_doubt()) {
    Plan tried = check_routes(request, Check::capacity);
    const bool fits = !cpus.shortage();
    under_way_.release(request, tried);
    if (!fits) return std::nullopt;
  }
  Plan plan = survey(request);
  const bool doomed = request.require_all &&
                      std::ranges::count(plan.result.routes, TakeState::rejected, &RouteResult::state) > 0;
  return doomed || plan.crowding ? std::nullopt : std::optional(std::move(plan));
}

// A follower cannot tell how long it was held up before they left, but its request left after them.
std::optional<Hinted> Planner::as_heard(ProcessId follower, const pb::Request& request) {
  const PlantTime claimed = decode_time(request.hinted());
  const PlantTime left = context_.time() - context_.transit.between(follower, context_.self).value_or(0ns);
  if (!request.has_hinted() || left - claimed > timing::kHintWait / 4) return std::nullopt;
  const Nanos hinting = timing::kHintNoise + timing::kHintPerRoute * request.destinations_size();
  return Hinted{follower, std::max(claimed, left - hinting), decode_time(request.not_before())};
}

bool Planner::is_fresh(const Hinted& hinted) const {
  const Nanos way = context_.transit.between(context_.self, hinted.by).value_or(0ns);
  return hinted.at > context_.time() - way - timing::kHintWait / 4 && hinted.at < context_.time() + 1ms;
}

// A flood leaves no time to survey it as well.
bool Planner::seconds_unchecked(const SalvoRequest& request, const Hinted& hinted) {
  return hinted.by != context_.self && is_fresh(hinted) && !rush_.is_near_flood(context_.steady()) &&
         is_roomy(request);
}

Plan Planner::plan(const SalvoRequest& request, std::optional<Hinted> hinted, const Armed* armed) {
  return plan(request, hinted, armed, armed);
}

Plan Planner::plan_another_round(const SalvoRequest& request, const Armed& unfinished) {
  return plan(request, std::nullopt, &unfinished, nullptr);
}

Plan Planner::plan(const SalvoRequest& request, std::optional<Hinted> hinted, const Armed* found_valid,
                   const Armed* armed) {
  context_.reservations.finish(context_.time());
  const bool roomy = is_roomy(request);
  const CpuForecast cpus(context_, request, found_valid != nullptr);
  Plan plan = check_routes(request, Check::everything, found_valid);
  plan.roomy = roomy;
  plan.undecided = plan.undecided || under_way_.contests_a_port(request);
  plan.moving =
      checker_.is_moving() || (is_small(request.routes.size()) ? rush_.is_near(context_.steady())
                                                               : rush_.is_near_flood(context_.steady()));
  const auto accepted = std::ssize(plan.result.routes) -
                        std::ranges::count(plan.result.routes, TakeState::rejected, &RouteResult::state);
  const PlantTime now = context_.time();
  if (request.not_before < now + timing::kFarAhead)  // or else the time has gone back since
    plan.relayable = std::max(plan.relayable, request.not_before);
  if (!request.refusal.empty()) {
    reject_all(request, plan, Refusal::invalid, request.refusal);
  } else if (request.epoch && *request.epoch != context_.era().epoch) {
    reject_all(request, plan, Refusal::invalid,
               "the registry has been restored or recovered since it was judged");
  } else if (const auto cause = check_new_streams(context_, under_way_, request, plan); !cause.empty()) {
    reject_all(request, plan, Refusal::invalid, cause);
  } else if (const auto misfit = check_settings(context_, request); !misfit.empty()) {
    reject_all(request, plan, Refusal::invalid, misfit);
  } else if (accepted == 0 && !request.routes.empty()) {
    reject_all(request, plan, Refusal::invalid, "every route was rejected");
  } else if (request.require_all && std::cmp_less(accepted, request.routes.size())) {
    reject_all(request, plan, Refusal::invalid, "all routes were required, and another was rejected");
  } else if (const auto shortage = cpus.shortage()) {
    reject_all(request, plan, Refusal::invalid, shortage->of_route);
    plan.result.reason = shortage->of_salvo;
  } else if (request.frame && *request.frame <= frame_at(now, plant_.house_rate)) {
    reject_all(request, plan, Refusal::too_late,
               fmt::format("frame {} is past: the plant is at frame {}", request.frame->value,
                           frame_at(now, plant_.house_rate).value));
  } else if (request.frame && *request.frame > frame_at(now + timing::kHorizon, plant_.house_rate)) {
    reject_all(request, plan, Refusal::invalid, "the frame is more than a year away");
  } else if (request.frame && context_.state.history().crowded()) {
    reject_all(request, plan, Refusal::invalid, "too many salvos are scheduled already");
  } else {
    const bool fresh = hinted && is_fresh(*hinted);
    if (armed != nullptr && !armed->covers(plan)) armed = nullptr;
    // Arming waits out lost packets, and takes less time over it.
    if (armed == nullptr && (plan.flooded || !may_be_armed(request, plan)))
      allow_for_losses(context_, request, plan);
    const std::string too_soon = frames_.name_frame(request, fresh ? hinted : std::nullopt, armed, plan);
    if (!too_soon.empty()) reject_all(request, plan, Refusal::too_late, too_soon);
  }
  return plan;
}

void Planner::reject_unready(const SalvoRequest& request, Plan& plan, const std::set<ProcessId>& nodes) {
  reject_all(request, plan, Refusal::invalid, "all routes were required, and another was rejected");
  plan = {.result = std::move(plan.result)};
  plan.result.frame = {};
  plan.result.time = {};
  for (RouteResult& route : plan.result.routes) {
    route.frame = {};
    if (const ProcessId node = plant_.destinations[route.destination].node; nodes.contains(node))
      route.reason = describe_unready(plant_, node);
  }
}

SalvoResult Planner::dry_run(std::shared_ptr<const SalvoRequest> request) {
  if (is_of_a_booking(verb_of(request->intent))) return judge_booking(context_, request).result;
  request = resolve(context_, under_way_, std::move(request));
  Plan tried = plan(*request, std::nullopt);
  under_way_.release(*request, tried);
  return std::move(tried.result);
}

Plan Planner::check_routes(const SalvoRequest& request, Check check, const Armed* armed) {
  const SteadyTime now = context_.steady();
  const bool small = is_small(request.routes.size());
  Plan plan = checker_.check_routes(request, check, small && rush_.is_flood(now), armed);
  plan.rushed = small ? rush_.is_on(now) : rush_.is_flood(now);
  plan.in_flood = rush_.is_near_flood(now);
  plan.flooded = small && plan.in_flood;
  plan.hintless = gets_no_hints(request) || plan.joins_from != PlantTime{};
  return plan;
}

bool Planner::gets_no_hints(const SalvoRequest& request) const {
  return is_small(request.routes.size()) && rush_.is_deluge(context_.steady());
}

void Planner::reject_all(const SalvoRequest& request, Plan& plan, Refusal refusal,
                         const std::string& reason) {
  under_way_.release(request, plan);
  plan.orders.clear();
  plan.passed.clear();
  plan.borrowed.clear();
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
