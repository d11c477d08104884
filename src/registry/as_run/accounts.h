// For which times the log has each node's own word of its outputs. Replicas merge these in any order, and
// come to the same. See journal/as-run-accounts.md.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "registry/as_run/as_run.pb.h"

namespace fabric::as_run {

// Reports of one process with no long silence between them. The times are those that it gave.
struct Stretch {
  static constexpr std::uint64_t kNeverHeard = 0;  // as a run: a replica had no word of the node by then

  std::uint64_t run = kNeverHeard;
  std::int64_t from = 0;
  std::int64_t through = 0;
  std::set<std::uint64_t> endings;  // a digest of each set of `unheard` items that is filed under `through`
  std::uint32_t edition = 0;        // that the node ran by then
  std::shared_ptr<const pb::AsRunAccount::Unplayed> unplayed =
      nullptr;  // then; kept until there is an ending
};

// A process whose time goes back tells of the same times again, so it does that as another run.
inline constexpr std::uint64_t kRunsPerPass = 1 << 20;
inline bool is_later_pass(std::uint64_t run, std::uint64_t earlier) {
  return earlier != Stretch::kNeverHeard && run > earlier && (run - earlier) % kRunsPerPass == 0 &&
         run - earlier < 1'000 * kRunsPerPass;
}

class Account {
 public:
  void add(Stretch stretch);

  // Whether a report that tells of this time follows on from one that is here.
  bool leads_to(std::uint64_t run, std::int64_t told) const;

  // Whether a process that ran at `time` went on to take up this edition, and so told what that removed.
  bool saw_change(std::int64_t time, std::uint32_t edition) const;

  // The parts of another's stretch that would add to this.
  std::vector<Stretch> lacks_of(const Stretch& stretch) const;

  // Drops what has expired, and the short stretches before `exact_from`.
  void trim(std::int64_t expired_before);
  std::int64_t exact_from() const;  // 0 unless the node has come and gone more often than is kept

  const std::vector<Stretch>& stretches() const { return stretches_; }
  std::vector<Stretch> by_time() const;

 private:
  using Place = std::vector<Stretch>::const_iterator;
  Place first_reaching(std::uint64_t run, std::int64_t time) const;

  std::vector<Stretch> stretches_;  // by run, and then by time
};

using Accounts = std::map<std::string, Account>;  // by the node's name
using StoredAccounts = google::protobuf::RepeatedPtrField<pb::AsRunAccount>;

void merge(const Accounts& more, Accounts& into);
Accounts decode_accounts(const StoredAccounts& stored);
void encode_accounts(const Accounts& accounts, StoredAccounts& stored);

}  // namespace fabric::as_run
