// The leader: proving replicas that have started, and changing which of them vote.
// models/startup.pml and models/seats.pml check these rules.
#include "registry/log/raft.h"

namespace fabric::log {

const Seats& Raft::seats() const {
  const Seats* stored = local_.seats_at(local_.last());
  return stored != nullptr && stored->origin == roster_.origin ? *stored : roster_;
}

// A restart under another origin changes the voters with no joint step. Its first election needs every new
// voter, and all must store its first entry. If they include most of the old, the winner therefore has all
// that was committed, and the rest can commit no more. If not, only a new epoch keeps the histories apart.
bool Raft::are_voters_left_out() const {
  if (!former_ || &seats() != &roster_ || local_.last() == 0) return false;
  const Seats& old = former_->seats;
  // Whoever holds a lone voter's log is that voter, by any name.
  if (old.voters.size() == 1 && !old.changing()) return false;
  if (old.names.empty()) return 2 * roster_.voters.size() <= old.voters.size();
  const auto keeps_name = [&](Replica id) {
    const auto name = old.names.find(id);
    return name != old.names.end() && std::ranges::count(roster_.voters, name->second, options_.name_of) != 0;
  };
  const auto renamed = std::ranges::count_if(roster_.voters, [&, mark = former_->mark()](Replica id) {
    return id == self_ ? renamed_from() == mark : peers_.contains(id) && peers_.at(id).renamed_from == mark;
  });
  const auto lacks_most = [&](const Roster& voters) {
    return 2 * (std::ranges::count_if(voters, keeps_name) + renamed) <= std::ssize(voters);
  };
  return lacks_most(old.voters) || (old.changing() && lacks_most(old.before));
}

// A log that has never known this replica's name was another's, whose folder was renamed.
std::string Raft::renamed_from() const {
  if (!former_ || &seats() != &roster_ || former_->names.contains(options_.name_of(self_))) return {};
  return former_->mark();
}

// The application may have forgotten the name of a voter that leaves.
Seats Raft::with_names(Seats next) const {
  const auto& known = seats().names;
  for (const Roster* roster : {&next.voters, &next.before}) {
    for (const Replica id : *roster) {
      std::string name = known.contains(id) ? known.at(id) : options_.name_of(id);
      if (!name.empty()) next.names[id] = std::move(name);
    }
  }
  return next;
}

// Of a term. It states the voters, unless the log has them and their names.
std::string Raft::first_entry(Mandate mandate) const {
  Seats stated = seats();
  if (mandate == Mandate::forced || &seats() == &roster_) {
    stated = roster_;
    stated.unearned = unearned_;
  } else if (!stated.names.empty()) {
    return {};
  }
  stated.replaced = new_epoch_ ? std::optional(new_epoch_->replaced) : std::nullopt;
  return encode(with_names(std::move(stated)));
}

void Raft::set_roster(Roster roster, Nanos round_trip) {
  roster_.voters = std::move(roster);
  roster_at_ = local_.last();
  pulse_.declare(round_trip);
}

bool Raft::has_vote(Replica id) const {
  const Seats* committed = local_.seats_at(commit_);
  return seats().has(id) ||
         (committed != nullptr && committed->origin == roster_.origin && committed->has(id));
}

void Raft::prove_self() {
  if (std::exchange(unproven_, false)) serve_at_ = ready_at_;
}

// One of the voters may have lost, with its disk, a vote for a later term. That election can no longer
// succeed once every voter holds an entry of this one, and then a copy of this log is proof enough.
void Raft::found() {
  const auto holds_entry = [&](Replica id) { return id == self_ || peer(id).progress.synced() >= ready_at_; };
  if (!seats().all(holds_entry)) return;
  founding_ = false;
  prove_self();
  for (auto& [id, follower] : peers_) {
    if (!follower.voted) continue;
    follower.vouched = true;
    follower.witness = ready_at_;
    follower.heartbeat_at = now_;
  }
  advance();
}

// After a forced recovery. It goes on alone until a majority is close behind, and they must then hold all
// that it committed so.
void Raft::seek_company() {
  const auto is_close = [&](Replica id) {
    return id == self_ || (peer(id).witness != 0 && peer(id).progress.synced() >= peer(id).witness);
  };
  if (seats().voters.size() == 1 || !seats().most(is_close)) return;
  alone_ = false;
  deadline_ = now_ + timing_.resign;
  for (auto& [id, follower] : peers_) {
    if (follower.witness == 0) continue;
    follower.vouched = is_close(id);
    follower.witness = local_.last();
    follower.heartbeat_at = now_;
  }
}

// A restarted replica is proven by an entry that was appended after its start and committed without it.
void Raft::vouch_for_peers() {
  if (founding_) return found();
  for (auto& [id, follower] : peers_) {
    if (!follower.unproven || follower.stamp == 0 || follower.vouched || !takes_part(id)) continue;
    if (follower.witness == 0) follower.witness = local_.append(term(), {});
    if (commit_ < follower.witness || alone_) continue;
    follower.vouched = true;
    follower.heartbeat_at = now_;
  }
  if (alone_) seek_company();
}

// A change takes two entries: one that needs both the old majority and the new, and one that ends the old.
// Those who leave go at once, so that a dead one is no longer awaited. A newcomer joins when it has caught
// up.
void Raft::reseat() {
  if (!leading() || local_.seats_index() > commit_) return;
  const Seats& now = seats();
  std::erase_if(unearned_, [&](Replica id) { return hears(id) || !now.has(id); });
  if (!now.changing() && now.voters == roster_.voters && (alone_ || unearned_.empty())) return;
  const auto votes_on = [&](Replica id) { return std::ranges::count(now.voters, id) != 0; };
  if (!roster_.has(self_) || !votes_on(self_)) {
    // The roster may have changed so often that no voter stays. This one then brings its heirs in itself.
    const auto may_inherit = [&](Replica id) { return hears(id) && (roster_.has(id) || !votes_on(self_)); };
    const auto heir = std::ranges::find_if(now.voters, may_inherit);
    if (heir != now.voters.end()) return hand_over(peer(*heir));
    if (!votes_on(self_)) return;
  }
  Seats next{.origin = roster_.origin, .committed = commit_};
  if (alone_) {
    next.voters = roster_.voters;
    next.unearned = unearned_;
  } else if (now.changing()) {
    next.voters = now.voters;
  } else {
    std::ranges::copy_if(roster_.voters, std::back_inserter(next.voters), [&](Replica id) {
      return (now.has(id) && std::ranges::count(unearned_, id) == 0) || hears(id);
    });
    next.before = now.voters;
    // One voter would trust its own disk, however old.
    if (next.voters == next.before || next.voters.size() < 2) return;
    // A disk that has failed shows it only at its next write.
    const auto stores = [&](Replica id) {
      return id == self_ || (hears(id) && peer(id).proven_synced >= std::min(roster_at_, commit_));
    };
    if (!next.most(stores)) return;
  }
  local_.append(term(), encode(with_names(std::move(next))));
}

}  // namespace fabric::log
