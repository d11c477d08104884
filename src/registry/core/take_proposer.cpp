#include "registry/core/take_proposer.h"

#include <bit>
#include <boost/unordered/unordered_flat_set.hpp>

#include "control/codec.h"
#include "control/digest.h"
#include "registry/core/timing.h"
#include "registry/planning/earlier_backfill.h"
#include "registry/planning/intents.h"
#include "registry/planning/lost_salvos.h"
#include "registry/planning/spare_streams.h"
#include "registry/planning/trust.h"
#include "registry/planning/twins.h"
#include "registry/planning/undo.h"
#include "registry/state/content.h"

namespace fabric::registry {
namespace {

// A cue waits for an open salvo's pick while it has this long to spare, which allows for a late look at it.
constexpr Nanos kCueInHand = 50ms;

// A spare's colour is stated once, however many of the routes take that spare.
void add_setting(const Plant& plant, const SalvoRequest& request, const SalvoResult& result,
                 const SettingChange& change, pb::SalvoEntry& entry) {
  const auto is_coloured = [&](FlowId flow) {
    return is_flow(flow) && plant.flows[flow].spare &&
           change.key == setting_key::colour(plant.source_of(flow).name, plant.flows[flow].level);
  };
  pb::SettingChange added;
  encode(change, added);
  for (std::size_t i = 0; is_colour(change.key) && i < result.routes.size(); ++i) {
    if (result.routes[i].state == TakeState::accepted &&
        std::ranges::any_of(request.routes[i].flows, is_coloured))
      added.add_needed_by(i);
  }
  if (!change.route || result.routes[*change.route].state == TakeState::accepted ||
      !added.needed_by().empty())
    *entry.add_settings() = std::move(added);
}

// A take for an estranged node is rejected. If it is a resend of one that the node holds, the log must have
// the node's copy first, which answers it.
bool awaits_copy(const Context& context, const SalvoRequest& request) {
  if (!nodes_are_estranged(context)) return false;
  const SalvoKey key = digest(request.id);
  return std::ranges::any_of(request.routes, [&](const RouteRequest& route) {
    if (route.destination >= context.plant.destinations.size()) return false;
    const ProcessId node = context.plant.destinations[route.destination].node;
    if (!context.is_estranged(node)) return false;
    const Gleanings::Of& of = context.gleanings.of(node);
    return !of.is_current() || std::ranges::count(of.holdings->salvos(), key, &pb::Heading::key) != 0;
  });
}

bool share_a_destination(const SalvoResult& one, const SalvoResult& other) {
  boost::unordered_flat_set<DestinationId> destinations;
  for (const RouteResult& route : one.routes) {
    if (route.state == TakeState::accepted) destinations.insert(route.destination);
  }
  return std::ranges::any_of(other.routes, [&](const RouteResult& route) {
    return route.state == TakeState::accepted && destinations.contains(route.destination);
  });
}

// One that requires all may have to be refused once its nodes have been asked, and an undo is judged by the
// order of the takes around it.
bool may_open(const SalvoRequest& request) {
  return !request.frame && !request.require_all && request.settings.empty() &&
         verb_of(request.intent) != Verb::undo;
}

// The takes that have passed an armed salvo, and have yet to cut. Nobody can say until then whether its
// routes are replaced, and a salvo that requires all must not go without one that is not.
struct Passers {
  bool are_awaited = false;
  std::set<ProcessId> overdue;  // their nodes, once those have had as long as any has to get ready
};

Passers passers_of(const Context& context, const SalvoRequest& request) {
  Passers later;
  if (!request.require_all || context.passings.empty()) return later;
  const SalvoKey key = digest(request.id);
  for (const RouteRequest& route : request.routes) {
    const auto since = context.passings.in_doubt_since(context.state, key, route.destination);
    if (!since) continue;
    if (context.steady() - *since < timing::kArmingAll) {
      later.are_awaited = true;
    } else {
      later.overdue.insert(context.plant.destinations[route.destination].node);
    }
  }
  return later;
}

}  // namespace

std::optional<Wait> TakeProposer::consider(ForwardedRequest forwarded, Nanos waited, const Claims& ahead) {
  using enum Awaits;
  const auto wait = [&](Awaits reason) { return Wait{reason, forwarded.request}; };
  if (const auto armed = arming_.waiting(digest(forwarded.request->id))) return Wait{node, armed};
  forwarded.request = resolve(context_, under_way_, forwarded.request);
  if (ahead.block(*forwarded.request, forwarded.via)) return wait(entry);
  if (awaits_reports(forwarded)) return wait(node);
  if (waited < timing::kOrderPatience && is_out_of_order(*forwarded.request)) return wait(node);
  if (waited < timing::kContact && awaits_copy(context_, *forwarded.request)) return wait(node);
  // Only an open take can keep its turn behind one whose frame is not yet known.
  const bool follows_open = !forwarded.request->frame && picker_.concerns(*forwarded.request);
  if (follows_open && !may_open(*forwarded.request)) return wait(node);
  const Passers later = passers_of(context_, *forwarded.request);
  if (later.are_awaited) return wait(node);
  if (!std::exchange(knows_backfill_, true)) book_earlier_backfill(context_);
  const std::optional<Armed> armed = arming_.finish(forwarded.request);
  const bool falls_short =
      armed && forwarded.request->require_all && !armed->unready.empty() && !armed->called_off;
  const bool seconded = !armed && waited == 0ns && second_at_once(forwarded);
  Plan plan = planner_.plan(*forwarded.request, forwarded.hinted, armed && !falls_short ? &*armed : nullptr);
  // A long stall takes a node's links down, and must not end the wait for that very node.
  if (falls_short && waited < timing::kArmingAll && plan.result.outcome == Outcome::rejected) {
    Plan again = planner_.plan_another_round(*forwarded.request, *armed);
    if (should_arm(*forwarded.request, again)) {
      plan = std::move(again);
    } else {
      under_way_.release(*forwarded.request, again);
    }
  }
  plan.passed = ahead.passed_by(*forwarded.request, plan.result);
  if (verb_of(forwarded.request->intent) == Verb::undo) {
    plan.undecided = plan.undecided || std::ranges::any_of(plan.result.routes, [&](const RouteResult& route) {
                       return passes_scheduled_take(context_, route);
                     });
  }
  if (plan.undecided || (plan.settling && waited < timing::kSparePatience)) {
    under_way_.release(*forwarded.request, plan);
    return wait(under_way_.is_locking_any() ? entry : node);
  }
  if (forwarded.request->frame && plan.result.outcome == Outcome::accepted && plan.slack > kCueInHand &&
      picker_.may_pass(*forwarded.request)) {
    under_way_.release(*forwarded.request, plan);
    return wait(node);
  }
  if (!armed && can_open(*forwarded.request, plan) &&
      (follows_open || (plan.armable && !plan.flooded && (plan.wide || context_.plant.pick_frames)) ||
       should_arm(*forwarded.request, plan)) &&
      keep_behind_cues(*forwarded.request, plan)) {
    propose_open(forwarded, std::move(plan));
    return std::nullopt;
  }
  if (follows_open && plan.result.outcome == Outcome::accepted) {
    under_way_.release(*forwarded.request, plan);
    return wait(node);
  }
  if (!later.overdue.empty() && plan.result.outcome == Outcome::accepted) {
    planner_.reject_unready(*forwarded.request, plan, later.overdue);
  } else if (falls_short && plan.armable && waited >= timing::kArmingAll) {
    planner_.reject_unready(*forwarded.request, plan, armed->unready);
  } else if (should_arm(*forwarded.request, plan)) {
    publisher_.revoke_hints(plan.result);
    arming_.begin(forwarded.request, std::move(plan), waited);
    return wait(node);
  }
  arming_.end_early(digest(forwarded.request->id));
  if (plan.result.outcome == Outcome::rejected && may_hold(context_, *forwarded.request)) {
    leave_unjudged(forwarded.call);
    publisher_.revoke_hints(plan.result);
    return std::nullopt;
  }
  if (forwarded.asked) plan.result.asked = *forwarded.asked;
  if (plan.needs_hint && !(seconded && plan.seconding))
    publisher_.hint(digest(forwarded.request->id), *forwarded.request, plan);
  publisher_.revoke_hints(plan.result);
  frames_.note_proposed(*forwarded.request, plan);
  propose(forwarded, std::move(plan), false);
  return std::nullopt;
}

bool TakeProposer::is_out_of_order(const SalvoRequest& request) const {
  return std::ranges::any_of(request.routes, [&](const RouteRequest& route) {
    return route.destination < context_.state.destinations() && set_back_.is_out_of_order(route.destination);
  });
}

void TakeProposer::leave_unjudged(std::uint64_t call) {
  const SteadyTime now = context_.steady();
  std::erase_if(unjudged_, [&](const auto& each) { return each.second + timing::kRequestLife < now; });
  unjudged_[call] = now;
}

// The frame counts on a follower's hints being seconded as its request comes, and a big salvo's checks take
// milliseconds.
bool TakeProposer::second_at_once(const ForwardedRequest& forwarded) {
  const SalvoRequest& request = *forwarded.request;
  if (!forwarded.hinted || !planner_.seconds_unchecked(request, *forwarded.hinted)) return false;
  Plan plan = planner_.survey(request);
  plan.result.time = forwarded.hinted->not_before;
  plan.seconding = true;
  publisher_.hint(digest(request.id), request, plan);
  return true;
}

// It then has no media to wait for.
bool TakeProposer::forces_absent_source(const SalvoRequest& request, const Plan& plan) {
  for (std::size_t i = 0; request.force && i < request.routes.size(); ++i) {
    const RouteRequest& route = request.routes[i];
    if (plan.result.routes[i].state == TakeState::accepted &&
        std::popcount(checker_.expected_levels(route)) < std::ranges::count_if(route.flows, is_flow))
      return true;
  }
  return false;
}

bool TakeProposer::should_arm(const SalvoRequest& request, const Plan& plan) {
  if (!plan.armable) return false;
  if (request.require_all &&
      std::ranges::count(plan.result.routes, TakeState::accepted, &RouteResult::state) > 1)
    return true;
  if (has_twins(context_.plant, plan)) return !forces_absent_source(request, plan);
  return !plan.flooded && !forces_absent_source(request, plan) && !trusts_forecast(context_, request, plan);
}

// Its nodes must be able to fetch at once, and all be given one instant.
bool TakeProposer::can_open(const SalvoRequest& request, const Plan& plan) {
  const auto is_awaited = [&](const RouteResult& route) {
    return route.state == TakeState::accepted &&
           !is_past_waiting_for(context_, context_.node_for(route.destination));
  };
  return may_open(request) && plan.result.outcome == Outcome::accepted && plan.relayable == PlantTime{} &&
         plan.joins_from == PlantTime{} && std::ranges::any_of(plan.result.routes, is_awaited) &&
         std::ranges::none_of(plan.result.routes, &RouteResult::rescheduled) &&
         std::max(plan.result.time, plan.expected + timing::kArmingWait) <
             context_.time() + timing::kLongestOpen &&
         !forces_absent_source(request, plan);
}

// The latest instant, up to `until`, of the cues for its destinations.
PlantTime TakeProposer::last_cue(const Plan& plan, PlantTime until) const {
  PlantTime last;
  const auto is_later = [&](const SalvoResult& cue) { return last < cue.time && cue.time <= until; };
  for (const RouteResult& route : plan.result.routes) {
    if (route.state != TakeState::accepted) continue;
    for (const Take& take : context_.state.timeline(route.destination).takes) {
      if (take.immediate || take.repair) continue;
      if (take.place > first_due(context_.plant.destinations[route.destination], until)) break;
      const auto cue = context_.state.history().record(take.key);
      if (cue && is_later(cue->result)) last = cue->result.time;
    }
  }
  proposals_.for_each_plan([&](const Plan& other) {
    const bool is_cue = other.result.verb <= Verb::fire && other.forecast.routes() == 0;
    if (is_cue && is_later(other.result) && share_a_destination(plan.result, other.result))
      last = other.result.time;
  });
  return last;
}

// A node that hears no pick cuts on the bound, so no cue may lie between the two: that node would play them
// in another order than the log has (models/open_cue.pml). Returns false if it would have to wait for a cue
// for longer than its forecast.
bool TakeProposer::keep_behind_cues(const SalvoRequest& request, Plan& plan) {
  const PlantTime cue = last_cue(plan, frames_.bound_for(plan, picker_.last_bound(request)));
  if (cue > plan.result.time) return false;
  plan.in_order = std::max(plan.in_order, cue);
  return true;
}

// The entry seconds any hints, since its nodes fetch as soon as they have it.
void TakeProposer::propose_open(const ForwardedRequest& forwarded, Plan plan) {
  const SalvoRequest& request = *forwarded.request;
  const SalvoKey key = digest(request.id);
  arming_.end_early(key);
  if (forwarded.asked) plan.result.asked = *forwarded.asked;
  const PlantTime forecast = std::exchange(plan.result.time, {});  // so hints are for the soonest cut
  PlantTime fetched_for = forwarded.hinted ? forwarded.hinted->not_before : context_.time();
  if (!forwarded.hinted && !plan.hintless && request.routes.size() <= timing::kMostHinted)
    fetched_for = publisher_.send_hints(key, request, plan).not_before;
  plan.result.time = forecast;
  publisher_.revoke_hints(plan.result);
  frames_.note_proposed(request, plan, true);
  frames_.open(plan, fetched_for, picker_.last_bound(request));
  plan.alone = plan.alone && !picker_.concerns(request);
  picker_.begin(plan, forecast);
  if (!propose(forwarded, std::move(plan), false)) picker_.forget(key);
}

// Nodes that have not answered by the time they would be out of contact are skipped.
bool TakeProposer::awaits_reports(const ForwardedRequest& undo) {
  if (!undo.asked || context_.time() - *undo.asked > timing::kContact) return false;
  std::set<ProcessId> nodes;
  for (const RouteRequest& route : undo.request->routes) {
    if (route.destination < context_.plant.destinations.size() && awaits_report(route))
      nodes.insert(context_.node_for(route.destination));
  }
  std::erase_if(nodes, [&](ProcessId node) { return context_.evidence.silent_for(node, timing::kContact); });
  for (const ProcessId node : nodes) publisher_.probe(node);
  return !nodes.empty();
}

bool TakeProposer::propose(const ForwardedRequest& forwarded, Plan plan, bool repair,
                           std::function<void()> settled) {
  const SalvoRequest& request = *forwarded.request;
  Pooled<pb::Entry> entry;
  entry->set_reach_by(epoch_ns(plan.reach_by));
  entry->set_hints_by(epoch_ns(plan.hints_by));
  if (plan.forecast.routes() > 0) *entry->mutable_forecast() = plan.forecast;
  pb::SalvoEntry& salvo = *entry->mutable_salvo();
  encode(plan.result, *salvo.mutable_result());
  salvo.set_content(content_digest(context_.plant, request));
  salvo.set_call(forwarded.call);
  salvo.set_force(request.force);
  salvo.set_immediate(!request.frame);
  salvo.set_repair(repair);
  salvo.set_press(request.caller.panel && !request.frame);
  salvo.set_joins_from(epoch_ns(plan.joins_from));
  salvo.set_opens(epoch_ns(plan.opens));
  salvo.set_alone(plan.alone && plan.opens != PlantTime{});
  for (const auto& [key, destination] : plan.passed) {
    pb::TakeReport& passed = *salvo.add_passed();
    passed.set_key(key);
    passed.set_destination(destination);
  }
  context_.passings.note(context_.steady(), digest(request.id), salvo);
  for (const std::string& order : plan.orders) salvo.add_orders(order);
  for (const pb::ThirdPartyTarget& target : plan.overridden) *salvo.add_third_parties() = target;
  const auto is_spare = [&](FlowId flow) { return is_flow(flow) && context_.plant.is_open_spare(flow); };
  for (std::size_t i = 0; i < plan.result.routes.size(); ++i) {
    if (plan.result.routes[i].state != TakeState::accepted) continue;
    append_flows(*salvo.mutable_flows(), request.routes[i].flows);
    append_tags(*salvo.mutable_tags(), i, streams_meant(context_, request, request.routes[i]));
    if (request.forces_only_spares && std::ranges::none_of(request.routes[i].flows, is_spare))
      salvo.add_unforced(salvo.awaited_size());
    if (request.force) salvo.add_awaited(repair ? kAllLevels : checker_.expected_levels(request.routes[i]));
  }
  for (const SettingChange& change : request.settings) {
    if (plan.result.outcome != Outcome::accepted) break;
    add_setting(context_.plant, request, plan.result, change, salvo);
  }

  if (request.frame && !repair && plan.result.outcome == Outcome::accepted) picker_.make_way(request);
  const auto held = std::make_shared<const Plan>(std::move(plan));
  auto finish = [this, held, repair, request = forwarded.request, settled = std::move(settled)] {
    under_way_.note_settings(*request, -1);
    if (!repair) under_way_.release(*request, *held);
    if (settled) settled();
  };
  under_way_.note_settings(request, 1);
  return proposals_.propose(*entry, held, std::move(finish));
}

}  // namespace fabric::registry
