#include "control/users.h"

#include <fmt/format.h>

#include <map>
#include <mutex>

#include "control/digest.h"
#include "control/salvo.h"
#include "plant/patterns.h"
#include "plant/text.h"

namespace fabric {
namespace {

bool allows(const google::protobuf::RepeatedPtrField<std::string>& patterns, const std::string& name) {
  return matches_any({patterns.begin(), patterns.end()}, name);
}

bool covers(const pb::User::Panel& panel, std::uint32_t address) {
  constexpr std::uint32_t kBits = 32;
  return std::uint64_t{panel.address() ^ address} >> (kBits - std::min(panel.prefix(), kBits)) == 0;
}

}  // namespace

bool is_forbidden(const SalvoResult& result) {
  const auto is_cause = [](const RouteResult& route) { return is_forbidden(route.reason); };
  return result.outcome == Outcome::rejected &&
         (is_forbidden(result.reason) || std::ranges::any_of(result.routes, is_cause));
}

std::string hash_of_token(std::string_view token) {
  const auto sum = sha256(token);
  return {sum.begin(), sum.end()};
}

const pb::User* find_user(const pb::Users& users, std::string_view name) {
  const std::string folded = fold_name(name);
  for (const pb::User& user : users.users()) {
    if (fold_name(user.name()) == folded) return &user;
  }
  return nullptr;
}

// The time that this takes can tell only of a hash, from which no token can be made.
const pb::User* find_by_token(const pb::Users& users, std::string_view hash) {
  for (const pb::User& user : users.users()) {
    if (user.has_token_hash() && user.token_hash() == hash) return &user;
  }
  return nullptr;
}

// A revoked panel still counts, or to revoke one would lift its limits. But another may take its place.
const pb::User* find_panel(const pb::Users& users, std::uint32_t address) {
  const auto fit = [](const pb::User& user) { return std::pair(user.panel().prefix(), !user.revoked()); };
  const pb::User* best = nullptr;
  for (const pb::User& user : users.users()) {
    if (user.has_panel() && covers(user.panel(), address) && (best == nullptr || fit(user) > fit(*best)))
      best = &user;
  }
  return best;
}

std::string check_in_force(const pb::User& user, PlantTime time) {
  if (user.revoked()) return fmt::format("the access of {} has been revoked", user.name());
  if (user.expires() != 0 && user.expires() <= epoch_ns(time))
    return fmt::format("the access of {} has expired", user.name());
  return {};
}

std::string check_may_switch(const pb::User& user, const std::string& name) {
  if (allows(user.destinations(), name)) return {};
  return fmt::format("{}{} may not switch \"{}\"", kNotAllowed, user.name(), name);
}

std::string check_may_take(const pb::User& user, const std::string& name) {
  if (allows(user.sources(), name)) return {};
  return fmt::format("{}{} may not take \"{}\"", kNotAllowed, user.name(), name);
}

// A delay is heard wherever the source plays, and a sender sends to any address.
std::string check_may_change(const pb::User& user, const std::string& name) {
  if (user.destinations().empty()) return check_may_take(user, name);
  return fmt::format("{}a change to \"{}\" reaches destinations that {} may not switch", kNotAllowed, name,
                     user.name());
}

void KnownUsers::offer(const pb::Users& users) {
  const std::lock_guard lock(mutex_);
  if (users_ && users.version() <= version_) return;
  pb::Users next = users;
  lost_.clear();
  std::map<std::string_view, const pb::User*> before;
  for (const pb::User& user : (users_ ? *users_ : pb::Users::default_instance()).users())
    before[user.name()] = &user;
  for (pb::User& user : *next.mutable_users()) {
    const auto found = before.find(user.name());
    if (found == before.end() || user.revoked() || user.changed() >= found->second->changed()) continue;
    if (!found->second->revoked() && found->second->token_hash() == user.token_hash()) continue;
    user.set_revoked(true);
    user.set_changed(found->second->changed());
    lost_.push_back(user);
  }
  users_ = std::make_shared<const pb::Users>(std::move(next));
  version_ = users.version();
}

void KnownUsers::report_lost_revocations(pb::Report& report) const {
  const std::lock_guard lock(mutex_);
  report.mutable_lost_revocations()->Add(lost_.begin(), lost_.end());
}

UsersPtr KnownUsers::get() const {
  const std::lock_guard lock(mutex_);
  return users_;
}

void KnownUsers::count(const CounterSink& sink) const {
  sink("tokens_refused", tokens_refused);
  sink("requests_forbidden", requests_forbidden);
}

}  // namespace fabric
