// Changes to the list of users. Each returns any refusal, and then leaves the list as it was.
#pragma once

#include "control/salvo.h"
#include "control/users.h"

namespace fabric::registry {

// Every process is sent the whole list when it changes.
inline constexpr int kMaxUsers = 1'000;
inline constexpr std::size_t kMaxUsersBytes = 512U << 10U;

std::string enrol(UsersPtr& users, const ask::Enrol& asked, const SalvoResult& by);
std::string revoke(UsersPtr& users, const ask::Revoke& asked, const SalvoResult& by);

// A list that has "*" is no limit.
void drop_needless_patterns(pb::User& user);

// For a new epoch. Of two records of one name the later holds, so an old backup undoes no revocation.
void merge_users(UsersPtr& users, const pb::Users& restored, PlantTime now);

}  // namespace fabric::registry
