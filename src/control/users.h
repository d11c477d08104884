// People and panels that have a name and limits. The log keeps the list, and every process is given a copy.
// It holds only hashes of tokens, so a copy lets nobody in.
#pragma once

#include <atomic>
#include <memory>
#include <string>

#include "base/io/counters.h"
#include "base/io/lending_mutex.h"
#include "base/time/instant.h"
#include "control/control.pb.h"

namespace fabric {

struct SalvoResult;

// Shared and never changed, so any thread may read them.
using UsersPtr = std::shared_ptr<const pb::Users>;
using UserPtr = std::shared_ptr<const pb::User>;

// Ends `who`, in the record of what was asked with a person's own token.
inline constexpr std::string_view kOwnToken = " (own token)";

// Begins the reason for each refusal by someone's limits.
inline constexpr std::string_view kNotAllowed = "not allowed: ";
inline bool is_forbidden(std::string_view reason) { return reason.starts_with(kNotAllowed); }

// Whether that is why the whole of it was rejected.
bool is_forbidden(const SalvoResult& result);

// SHA-256. A token is random and long, so a slow hash would add nothing.
std::string hash_of_token(std::string_view token);

// Each gives null if there is none. Names match in any letter case.
const pb::User* find_user(const pb::Users& users, std::string_view name);
const pb::User* find_by_token(const pb::Users& users, std::string_view hash);
const pb::User* find_panel(const pb::Users& users, std::uint32_t address);  // of the narrowest network

inline bool is_limited(const pb::User& user) {
  return !user.sources().empty() || !user.destinations().empty();
}

// Each says why not, or nothing. All but the first begin with kNotAllowed.
std::string check_in_force(const pb::User& user, PlantTime time);
std::string check_may_switch(const pb::User& user, const std::string& name);
std::string check_may_take(const pb::User& user, const std::string& name);
std::string check_may_change(const pb::User& user, const std::string& name);  // its delay or senders

// The latest list that a process has heard of. Any thread may call.
class KnownUsers {
 public:
  // Replicas may be a little ahead or behind, and a revocation must not be undone by the one that lags.
  void offer(const pb::Users& users);

  UsersPtr get() const;  // null until a replica that has a quorum has said

  // Of a later list that lacks the end of a token or panel which this one knew of, so the log has lost it.
  // They stay revoked here.
  void report_lost_revocations(pb::Report& report) const;

  std::uint64_t version() const { return version_; }

  void count(const CounterSink& sink) const;

  std::atomic<std::uint64_t> tokens_refused = 0;
  std::atomic<std::uint64_t> requests_forbidden = 0;

 private:
  mutable LendingMutex mutex_;
  UsersPtr users_;
  std::vector<pb::User> lost_;
  std::atomic<std::uint64_t> version_ = 0;
};

}  // namespace fabric
