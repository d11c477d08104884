#include "registry/state/enrolment.h"

#include <fmt/format.h>

namespace fabric::registry {
namespace {

// It never goes back, though the plant's time may.
void advance(pb::Users& users, PlantTime now) {
  users.set_version(std::max<std::uint64_t>(users.version() + 1, std::max<std::int64_t>(epoch_ns(now), 0)));
}

// What is not given stays, so that a new token or a later expiry never lifts a limit by oversight.
void change_user(const pb::User& given, pb::User& user) {
  if (given.has_rank()) user.set_rank(given.rank());
  if (given.has_token_hash()) user.set_token_hash(given.token_hash());
  if (given.has_panel()) *user.mutable_panel() = given.panel();
  if (given.has_may_override()) user.set_may_override(given.may_override());
  if (given.has_expires()) user.set_expires(given.expires());
  if (!given.sources().empty()) *user.mutable_sources() = given.sources();
  if (!given.destinations().empty()) *user.mutable_destinations() = given.destinations();
  drop_needless_patterns(user);
  user.set_revoked(false);
}

bool share_panel(const pb::User& one, const pb::User& other) {
  return one.has_panel() && other.has_panel() && one.panel().address() == other.panel().address() &&
         one.panel().prefix() == other.panel().prefix();
}

std::string flaw_in_user(const pb::User& user, const pb::Users& users, PlantTime now) {
  if (user.has_token_hash() == user.has_panel())
    return user.has_panel() ? "a user has a token or is a panel, never both"
                            : "a new user needs a token, or a panel's address";
  if (user.rank() == pb::User::ADMIN && (is_limited(user) || user.has_panel()))
    return "an admin could lift any limit, so it can have none, and cannot be a panel";
  if (!check_in_force(user, now).empty()) return "it would have expired already; give a later expiry";
  for (const pb::User& other : users.users()) {
    if (other.name() == user.name()) continue;
    if (user.has_token_hash() && user.token_hash() == other.token_hash())
      return fmt::format("that token is {}'s", other.name());
    if (!other.revoked() && share_panel(user, other))
      return fmt::format("that address is {}'s", other.name());
  }
  return {};
}

void put_user(pb::Users& users, const pb::User& user) {
  const pb::User* former = find_user(users, user.name());
  auto& all = *users.mutable_users();
  const auto place =
      std::find_if(all.begin(), all.end(), [&](const pb::User& each) { return &each == former; });
  (place != all.end() ? *place : *all.Add()) = user;
}

void put_signed(pb::Users& users, pb::User user, const SalvoResult& by) {
  advance(users, by.asked);
  user.set_changed(users.version());
  user.set_changed_by(by.who);
  put_user(users, user);
}

// Forgets the people whose access ended longest ago. A panel stays, since one that is not listed has no
// limits.
bool make_room(pb::Users& users, PlantTime now) {
  const auto age = [&](const pb::User& user) {
    return std::pair(user.has_panel() || check_in_force(user, now).empty(), user.changed());
  };
  auto& all = *users.mutable_users();
  while (all.size() > kMaxUsers || users.ByteSizeLong() > kMaxUsersBytes) {
    const auto oldest =
        std::min_element(all.begin(), all.end(),
                         [&](const pb::User& one, const pb::User& other) { return age(one) < age(other); });
    if (age(*oldest).first) return false;
    all.erase(oldest);
  }
  return true;
}

}  // namespace

void drop_needless_patterns(pb::User& user) {
  if (std::ranges::count(user.sources(), "*") != 0) user.clear_sources();
  if (std::ranges::count(user.destinations(), "*") != 0) user.clear_destinations();
}

std::string enrol(UsersPtr& users, const ask::Enrol& asked, const SalvoResult& by) {
  pb::User given;
  if (!given.ParseFromString(asked.changes)) return "the entry does not say what it changes";
  const pb::User* former = find_user(*users, asked.name);
  pb::User user;
  user.set_name(asked.name);
  user.set_rank(pb::User::OPERATOR);
  if (former != nullptr) user = *former;
  change_user(given, user);
  if (former != nullptr && former->revoked() && user.has_token_hash() &&
      user.token_hash() == former->token_hash())
    return fmt::format("{} has been revoked, and can come back only with a new token", user.name());
  if (std::string flaw = flaw_in_user(user, *users, by.asked); !flaw.empty()) return flaw;
  pb::Users next = *users;
  put_signed(next, std::move(user), by);
  if (!make_room(next, by.asked))
    return fmt::format("a plant may have {} users, in {} KiB; revoke some", kMaxUsers, kMaxUsersBytes >> 10U);
  users = std::make_shared<const pb::Users>(std::move(next));
  return {};
}

std::string revoke(UsersPtr& users, const ask::Revoke& asked, const SalvoResult& by) {
  const pb::User* found = find_user(*users, asked.name);
  if (found == nullptr) return fmt::format("there is no user \"{}\"", asked.name);
  pb::User user = *found;
  user.set_revoked(true);
  pb::Users next = *users;
  put_signed(next, std::move(user), by);
  users = std::make_shared<const pb::Users>(std::move(next));
  return {};
}

void merge_users(UsersPtr& users, const pb::Users& restored, PlantTime now) {
  if (users->users().empty() && restored.users().empty()) return;
  pb::Users next = *users;
  for (const pb::User& user : restored.users()) {
    const pb::User* kept = find_user(next, user.name());
    if (kept == nullptr || kept->changed() < user.changed()) put_user(next, user);
    next.set_version(std::max(next.version(), user.changed()));
  }
  advance(next, now);  // past any list that a process holds from entries that are lost
  users = std::make_shared<const pb::Users>(std::move(next));
}

}  // namespace fabric::registry
