#include "registry/core/waiting_line.h"

#include "control/digest.h"

namespace fabric::registry {
namespace {

constexpr std::size_t kMostWaiting = 16'384;  // a replica forwards any other again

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

}  // namespace

bool WaitingLine::has(const ForwardedRequest& forwarded) const { return calls_.contains(forwarded.call); }

bool WaitingLine::blocks(const SalvoRequest& request, ProcessId via) const {
  if (empty()) return false;
  const Verb verb = verb_of(request.intent);
  const bool keeps_users_order = !is_edit(verb) || verb == Verb::lock;
  return shares_any(request, concerns_) || (keeps_users_order && rereading_.contains(via)) ||
         (keeps_users_order &&
          (is_undo(request) ? users_ : unresolved_).contains(digest(user_of(request.who))));
}

bool WaitingLine::has_edit_of(const SalvoRequest& request) const { return shares_any(request, edited_); }

bool WaitingLine::renew(const ForwardedRequest& read_again) {
  const auto place = places_.extract(digest(read_again.request->id));
  if (!place) return false;
  forwarded_requests_[place.mapped()] = read_again;
  calls_.insert(read_again.call);
  return true;
}

void WaitingLine::add(ForwardedRequest forwarded, const SalvoRequest& resolved, SteadyTime now,
                      Awaits awaits) {
  if (forwarded_requests_.size() == kMostWaiting) return;
  if (awaits == Awaits::reading) places_[digest(resolved.id)] = forwarded_requests_.size();
  awaits_node_ = awaits_node_ || awaits == Awaits::node;
  if (!forwarded.lined_up || ((awaits == Awaits::entry || awaits == Awaits::routes) && !awaits_node_))
    forwarded.lined_up = now;
  forwarded_requests_.push_back(forwarded);
  calls_.insert(forwarded.call);
  const std::vector<std::uint64_t> concerns = concerns_of(resolved);
  concerns_.insert(concerns.begin(), concerns.end());
  if (is_edit(verb_of(resolved.intent))) {
    edited_.insert(concerns.begin(), concerns.end());
  } else {
    users_.insert(digest(user_of(resolved.who)));
  }
  const bool is_fire = verb_of(resolved.intent) == Verb::fire;
  const bool is_reread = awaits == Awaits::routes || awaits == Awaits::reading ||
                         (is_fire && edited_.contains(concern_of(subject_of(resolved.intent))));
  if (is_reread) rereading_.insert(forwarded.via);
  if (is_undo(resolved) || is_reread || (is_fire && awaits == Awaits::entry))
    unresolved_.insert(digest(user_of(resolved.who)));
  routes_ += 1 + resolved.routes.size();
}

std::vector<ForwardedRequest> WaitingLine::take_all() { return std::exchange(*this, {}).forwarded_requests_; }

}  // namespace fabric::registry
