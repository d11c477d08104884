#include "registry/core/claims.h"

#include "control/digest.h"

namespace fabric::registry {
namespace {

std::uint64_t concern_of(std::string_view subject) { return digest("subject " + std::string(subject)); }

// All third parties count as one, since a name may be a label or an id.
std::vector<std::uint64_t> concerns_of(const SalvoRequest& request) {
  std::vector<std::uint64_t> concerns{digest(request.id)};
  for (const RouteRequest& route : request.routes) concerns.push_back(route.destination);
  for (const SettingChange& change : request.settings)
    concerns.push_back(digest("setting " + change.node + " " + change.key));
  if (const std::string_view subject = subject_of(request.intent); !subject.empty())
    concerns.push_back(concern_of(subject));
  return concerns;
}

bool shares_any(const SalvoRequest& request, const boost::unordered_flat_set<std::uint64_t>& concerns) {
  return std::ranges::any_of(concerns_of(request),
                             [&](std::uint64_t each) { return concerns.contains(each); });
}

bool is_undo(const SalvoRequest& request) { return verb_of(request.intent) == Verb::undo; }

bool is_take_at_once(const SalvoRequest& request) {
  return verb_of(request.intent) <= Verb::fire && !request.frame && request.settings.empty() &&
         std::ranges::count(request.routes, kNoDestination, &RouteRequest::destination) == 0;
}

}  // namespace

void Claims::add(const SalvoRequest& request, ProcessId via, Awaits awaits) {
  await_node_ = await_node_ || awaits == Awaits::node;
  const std::vector<std::uint64_t> concerns = concerns_of(request);
  if (awaits == Awaits::node && request.require_all && is_take_at_once(request)) {
    const SalvoKey key = digest(request.id);
    concerns_.insert(key);
    for (const RouteRequest& route : request.routes)
      passable_.emplace(route.destination, Passable{key, Flows(route.flows.begin(), route.flows.end())});
  } else {
    concerns_.insert(concerns.begin(), concerns.end());
  }
  if (is_edit(verb_of(request.intent))) {
    edited_.insert(concerns.begin(), concerns.end());
  } else {
    users_.insert(digest(user_of(request.who)));
  }
  const bool is_fire = verb_of(request.intent) == Verb::fire;
  const bool is_reread = awaits == Awaits::routes || awaits == Awaits::reading ||
                         (is_fire && edited_.contains(concern_of(subject_of(request.intent))));
  if (is_reread) rereading_.insert(via);
  if (is_undo(request) || is_reread || (is_fire && awaits == Awaits::entry))
    unresolved_.insert(digest(user_of(request.who)));
  routes_ += 1 + request.routes.size();
}

bool Claims::block(const SalvoRequest& request, ProcessId via) const {
  if (concerns_.empty()) return false;
  const Verb verb = verb_of(request.intent);
  const bool keeps_users_order = !is_edit(verb) || verb == Verb::lock;
  return shares_any(request, concerns_) || cannot_pass(request) ||
         (keeps_users_order && rereading_.contains(via)) ||
         (keeps_users_order &&
          (is_undo(request) ? users_ : unresolved_).contains(digest(user_of(request.who))));
}

// A take may go ahead of a route if it sets all the same levels, since the route then need not play at all.
bool Claims::cannot_pass(const SalvoRequest& request) const {
  if (passable_.empty()) return false;
  const bool may_pass = is_take_at_once(request);
  return std::ranges::any_of(request.routes, [&](const RouteRequest& route) {
    const auto [first, end] = passable_.equal_range(route.destination);
    return std::any_of(first, end, [&](const auto& each) {
      return !may_pass ||
             !std::ranges::equal(each.second.flows, route.flows, [](FlowId earlier, FlowId later) {
               return earlier == kKeepFlow || later != kKeepFlow;
             });
    });
  });
}

std::vector<std::pair<SalvoKey, DestinationId>> Claims::passed_by(const SalvoRequest& request,
                                                                  const SalvoResult& result) const {
  std::vector<std::pair<SalvoKey, DestinationId>> passed;
  if (passable_.empty() || !is_take_at_once(request)) return passed;
  for (const RouteResult& route : result.routes) {
    if (route.state != TakeState::accepted) continue;
    for (auto [each, end] = passable_.equal_range(route.destination); each != end; ++each)
      passed.emplace_back(each->second.key, route.destination);
  }
  return passed;
}

bool Claims::have_edit_of(const SalvoRequest& request) const { return shares_any(request, edited_); }

}  // namespace fabric::registry
