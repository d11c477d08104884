#include "registry/planning/rights.h"

#include <fmt/format.h>

#include "control/digest.h"
#include "control/span.pb.h"
#include "plant/region.h"
#include "registry/planning/booking_terms.h"

namespace fabric::registry {
namespace {

std::string not_allowed(const pb::User& user, std::string_view what) {
  return fmt::format("{}{} may not {}", kNotAllowed, user.name(), what);
}

bool is_own(const pb::User& user, std::string_view who) {
  return who.ends_with(kOwnToken) && user_of(who) == user.name();
}

constexpr const char* kStopAnOverride = "stop a take that overrides a lock";

bool may_override(const pb::User& user) { return user.may_override() || user.rank() == pb::User::ADMIN; }

std::string check_user(const Context& context, const pb::User* user, Verb verb) {
  if (user == nullptr) return fmt::format("{}the token has been replaced", kNotAllowed);
  if (const std::string lapse = check_in_force(*user, context.time()); !lapse.empty())
    return std::string(kNotAllowed) + lapse;
  if (user->rank() == pb::User::VIEWER) return not_allowed(*user, "change anything");
  return is_for_admins(verb) && user->rank() != pb::User::ADMIN ? not_allowed(*user, "change the plant") : "";
}

// Such a receiver goes by its label or its id. Ids are random, so one could fit a pattern such as "a*" by
// chance.
std::string check_third_party(const pb::User& user, const std::string& name) {
  constexpr std::size_t kIdLength = 36;
  const bool is_id = name.size() == kIdLength && std::ranges::count(name, '-') == 4;
  if (!is_id || user.destinations().empty()) return check_may_switch(user, name);
  return std::ranges::count(user.destinations(), name) != 0
             ? ""
             : not_allowed(user, fmt::format("switch \"{}\"", name));
}

std::string check_target(const Plant& plant, const pb::User& user, DestinationId id,
                         const std::string& name) {
  if (user.destinations().empty()) return {};
  return id < plant.destinations.size() ? check_may_switch(user, plant.destinations[id].name)
                                        : check_third_party(user, name);
}

std::string check_flows(const Plant& plant, const pb::User& user, std::span<const FlowId> flows) {
  const Source* checked = nullptr;
  for (const FlowId flow : flows) {
    if (user.sources().empty() || !plant.has_flow(flow)) continue;
    const Source& source = plant.source_of(flow);
    if (std::exchange(checked, &source) == &source) continue;
    if (std::string refusal = check_may_take(user, source.name); !refusal.empty()) return refusal;
  }
  return {};
}

std::string check_route(const Context& context, const pb::User& user, const RouteRequest& route, bool force) {
  std::string refusal = check_target(context.plant, user, route.destination, route.name);
  if (refusal.empty()) refusal = check_flows(context.plant, user, route.flows);
  if (!refusal.empty() || route.asked.empty() || user.sources().empty() || context.annex == nullptr)
    return refusal;
  const auto relay = context.annex->check(route, force);
  if (!relay || !relay->refusal.empty()) return {};
  return is_flow(relay->flow) ? check_flows(context.plant, user, {&relay->flow, 1})
                              : not_allowed(user, "give a third party anything but the plant's own sources");
}

// A receiver's settings, and its spare's, are made only with its route.
std::string check_setting_key(const pb::User& user, const std::string& key) {
  const std::string delay = setting_key::delay("");
  return check_may_change(
      user, key.starts_with(delay) ? key.substr(delay.size()) : std::string(setting_key::owner(key)));
}

// One region's part of a salvo takes the others with it, and they stop in no user's name.
std::string check_other_parts(const Plant& plant, const pb::User& user, const pb::Span& span) {
  for (const pb::Span::Part& part : span.parts()) {
    if (!plant.region || part.region() == plant.region->name() || !part.left_out().empty()) continue;
    for (const pb::Span::Route& route : part.routes()) {
      if (!route.refusal().empty()) continue;
      if (std::string refusal = check_may_switch(user, route.destination()); !refusal.empty()) return refusal;
      if (route.overrides() && !may_override(user)) return not_allowed(user, kStopAnOverride);
    }
  }
  return {};
}

// To stop a salvo is to decide what each of its destinations plays.
std::string check_stop(const Context& context, const pb::User& user, const Record& salvo) {
  if (is_own(user, salvo.result.who)) return {};
  for (const RouteResult& route : salvo.result.routes) {
    if (!stands(route.state)) continue;
    if (std::string refusal = check_target(context.plant, user, route.destination, route.name);
        !refusal.empty())
      return fmt::format("{}, which is in salvo \"{}\"", refusal, salvo.result.id);
    if (route.locked && !may_override(user)) return not_allowed(user, kStopAnOverride);
  }
  const std::string refusal =
      salvo.result.span ? check_other_parts(context.plant, user, *salvo.result.span) : "";
  return refusal.empty() ? "" : fmt::format("{}, which is in salvo \"{}\"", refusal, salvo.result.id);
}

// A lock cancels the whole of an all-or-nothing cue that it meets.
std::string check_reach_of_lock(const Context& context, const pb::User& user, const SalvoRequest& lock) {
  std::set<SalvoKey> met;
  for (const RouteRequest& route : lock.routes) {
    if (route.destination < context.state.destinations()) {
      for (const Take& take : context.state.timeline(route.destination).takes) met.insert(take.key);
    } else if (const auto target =
                   context.annex != nullptr ? context.annex->find_target(route.name) : std::nullopt) {
      met.insert(target->salvos().begin(), target->salvos().end());
    }
  }
  for (const SalvoKey key : met) {
    const auto salvo = context.state.history().record(key);
    if (!salvo || !salvo->result.require_all || salvo->result.time <= context.time()) continue;
    if (const std::string refusal = check_stop(context, user, *salvo); !refusal.empty())
      return refusal + ", and this lock would cancel the whole of that";
  }
  return {};
}

// Others fire a saved salvo with their own rights, and must not find that it has been changed under them.
std::string check_saved(const Context& context, const pb::User& user, std::string_view name) {
  const pb::Saved* saved = context.state.library()->find(name);
  if (saved == nullptr || !is_limited(user) || is_own(user, saved->who())) return {};
  return not_allowed(user, fmt::format("change \"{}\", which {} saved", name, user_of(saved->who())));
}

std::string check_limits(const Context& context, const pb::User* user, const SalvoRequest& request) {
  const Verb verb = verb_of(request.intent);
  if (std::string refusal = check_user(context, user, verb); !refusal.empty()) return refusal;
  if (request.override_locks && !may_override(*user)) return not_allowed(*user, "override a lock");
  if (request.frame && user->expires() != 0 &&
      *request.frame > frame_at(PlantTime{Nanos{user->expires()}}, context.plant.house_rate))
    return not_allowed(*user, "schedule a take for after their access expires");
  for (const SettingChange& change : request.settings) {
    if (std::string refusal = change.route ? "" : check_setting_key(*user, change.key); !refusal.empty())
      return refusal;
  }
  if (!is_edit(verb)) return {};
  // Or an operator could believe that all of it is locked, or saved.
  for (const RouteRequest& route : request.routes) {
    if (std::string refusal = check_route(context, *user, route, false); !refusal.empty()) return refusal;
  }
  return {};
}

std::string check_whole(const Context& context, const pb::User* user, const SalvoRequest& request) {
  if (std::string refusal = check_limits(context, user, request); !refusal.empty()) return refusal;
  const Verb verb = verb_of(request.intent);
  if (verb == Verb::lock) return check_reach_of_lock(context, *user, request);
  return verb == Verb::save || verb == Verb::erase ? check_saved(context, *user, subject_of(request.intent))
                                                   : "";
}

}  // namespace

const pb::User* user_behind(const Context& context, const Caller& caller) {
  const pb::Users& users = *context.state.users();
  return caller.panel ? find_panel(users, *caller.panel) : find_by_token(users, caller.token_hash);
}

std::shared_ptr<const SalvoRequest> within_rights(const Context& context,
                                                  std::shared_ptr<const SalvoRequest> request) {
  const pb::User* user = request->caller.is_anyone() ? nullptr : user_behind(context, request->caller);
  if (user == nullptr && request->caller.token_hash.empty()) return request;
  SalvoRequest allowed = *request;
  const std::string whole = check_whole(context, user, allowed);
  if (!whole.empty()) allowed.refusal = whole;
  const Verb verb = verb_of(allowed.intent);
  if (verb == Verb::save || (is_edit(verb) && !whole.empty())) allowed.routes.clear();
  for (RouteRequest& route : allowed.routes) {
    if (is_edit(verb) || (!route.refusal.empty() && route.asked.empty())) continue;
    std::string refusal = whole.empty() ? check_route(context, *user, route, allowed.force) : whole;
    if (refusal.empty()) continue;
    route.refusal = std::move(refusal);
    route.asked.clear();
  }
  return std::make_shared<const SalvoRequest>(std::move(allowed));
}

bool is_lock_beyond_limits(const Context& context, const SalvoRequest& request) {
  const Verb verb = verb_of(request.intent);
  if ((verb != Verb::lock && verb != Verb::unlock) || request.caller.is_anyone()) return false;
  const pb::User* user = user_behind(context, request.caller);
  return user != nullptr && !check_limits(context, user, request).empty();
}

bool bears_on_rights(const SalvoResult& proposed, const SalvoRequest& request) {
  if (proposed.verb == Verb::enrol || proposed.verb == Verb::revoke) return true;
  const Verb verb = verb_of(request.intent);
  if (verb == Verb::save || verb == Verb::erase)
    return is_edit(proposed.verb) && proposed.subject == subject_of(request.intent);
  const auto is_to_be_locked = [&](const RouteResult& route) {
    return std::ranges::count(request.routes, route.destination, &RouteRequest::destination) != 0;
  };
  return verb == Verb::lock && proposed.require_all && std::ranges::any_of(proposed.routes, is_to_be_locked);
}

std::string check_cancel(const Context& context, const SalvoRequest& cancel) {
  const pb::User* user = user_behind(context, cancel.caller);
  if (std::string refusal = check_user(context, user, Verb::take); !refusal.empty()) return refusal;
  const auto salvo = context.state.history().record(digest(cancel.id));
  if (!salvo || is_own(*user, salvo->result.who)) return {};
  // It would stop the booking for good, as `unbook` does.
  if (const std::string& who = salvo->result.who;
      who.ends_with(kByBooking) && !may_override(*user) &&
      !who.ends_with(fmt::format("\" of {}{}", user->name(), kByBooking)))
    return not_allowed(*user, "stop another's booking");
  for (const SettingPtr& setting : context.state.settings().all()) {
    if ((!is_sender(*setting) && !is_delay(*setting)) ||
        std::ranges::count(setting->values(), salvo->key, &pb::Setting::Value::salvo) == 0)
      continue;
    if (std::string refusal = check_setting_key(*user, setting->key()); !refusal.empty()) return refusal;
  }
  return check_stop(context, *user, *salvo);
}

bool has_lost_its_right(const Context& context, const Record& cue) {
  const SalvoResult& salvo = cue.result;
  const pb::User* user =
      salvo.who.ends_with(kOwnToken) ? find_user(*context.state.users(), user_of(salvo.who)) : nullptr;
  if (user == nullptr) return false;
  const bool has_lapsed = user->rank() == pb::User::VIEWER || !check_in_force(*user, salvo.time).empty();
  const auto is_beyond = [&](const RouteResult& route) {
    if (!is_pending(route.state) && route.state != TakeState::relayed) return false;
    if (has_lapsed || (route.locked && !may_override(*user)) ||
        !check_target(context.plant, *user, route.destination, route.name).empty())
      return true;
    const Take* take = route.destination < context.state.destinations()
                           ? context.state.timeline(route.destination).find(cue.entry)
                           : nullptr;
    return take != nullptr &&
           !check_flows(context.plant, *user, {take->flows.data(), take->flows.size()}).empty();
  };
  return salvo.routes.empty() ? has_lapsed && !cue.cancelled : std::ranges::any_of(salvo.routes, is_beyond);
}

std::string check_booker(const Context& context, const pb::Booking& booking,
                         std::span<const RouteRequest> routes) {
  const pb::User* user = booking.who().ends_with(kOwnToken)
                             ? find_user(*context.state.users(), user_of(booking.who()))
                             : nullptr;
  if (user == nullptr) return {};
  std::string refusal = check_user(context, user, Verb::book);
  if (refusal.empty() && user->expires() != 0 && user->expires() < booking.end())
    refusal = not_allowed(*user, "book time after their access expires");
  for (auto route = routes.begin(); refusal.empty() && route != routes.end(); ++route) {
    if (route->refusal.empty()) refusal = check_route(context, *user, *route, false);
  }
  return refusal.empty() && !booking.then().empty() ? check_may_take(*user, booking.then()) : refusal;
}

}  // namespace fabric::registry
