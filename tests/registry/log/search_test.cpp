// Random faults under load. LOG_SEEDS=N runs more seeds, and LOG_FIRST=N others.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <array>
#include <bitset>

#include "registry/log/progress.h"
#include "tests/registry/log/cluster.h"

namespace fabric::log {
namespace {

class Search {
 public:
  Search(std::uint64_t seed, const Roster& roster, bool reseats)
      : cluster_(seed, {.roster = roster, .snapshot_entries = 20 + seed % 200}),
        known_(roster.size()),
        reseats_(reseats) {}

  std::vector<std::string> run() {
    for (int round = 0; round < 60; ++round) {
      load(cluster_.up_to(cluster_.below(3) == 0 ? 15ms : 300ms));
      if (reseats_ && cluster_.below(3) == 0) change_roster();
      fault(static_cast<Replica>(cluster_.below(known_)));
    }
    mend();
    cluster_.run(2s);
    if (!cluster_.settle()) return with_logs("the replicas did not recover");
    const Replica first = cluster_.roster().front();
    if (cluster_.log(first).status().voters != cluster_.roster())
      return with_logs("the change of voters did not end");
    return cluster_.violations(first);
  }

  std::size_t acknowledged() const { return cluster_.acknowledged.size(); }
  std::size_t spoiled_disks = 0;
  std::size_t changes = 0;

 private:
  std::vector<std::string> with_logs(const char* cause) {
    std::vector<std::string> lines{fmt::format("{}, toward {}", cause, fmt::join(cluster_.roster(), " "))};
    for (Replica id = 0; id < known_; ++id) {
      const Status log = cluster_.log(id).status();
      lines.push_back(fmt::format("{}: term {}, applied {} of {}, serving {}, leading {}, voters {}", id,
                                  log.term, log.applied, log.last, log.serving, log.leading,
                                  fmt::join(log.voters, " ")));
    }
    return lines;
  }

  void load(Nanos time) {
    for (const LocalTime end = cluster_.now() + time; cluster_.now() < end;) {
      const auto id = static_cast<Replica>(cluster_.below(known_));
      cluster_.propose(id);
      if (reseats_) cluster_.tell_roster(id);
      if (cluster_.below(3) == 0) cluster_.read(id);
      cluster_.run(cluster_.up_to(4ms));
      if (spoiled_ && cluster_.up(*spoiled_) && cluster_.log(*spoiled_).serving()) spoiled_.reset();
    }
  }

  void mend() {
    cluster_.heal();
    cluster_.conditions = {};
    for (Replica id = 0; id < known_; ++id) {
      cluster_.disk(id).set_full(false);
      if (!cluster_.up(id)) cluster_.start(id);
      cluster_.tell_roster(id);
    }
  }

  // As an operator may: a majority stays and is in service, but the change before need not have ended. Those
  // who leave keep running, and newcomers start when they will.
  void change_roster() {
    Roster roster = cluster_.roster();
    const std::size_t before = roster.size();
    for (std::size_t leaving = cluster_.below(before / 2 + 1); leaving > 0; --leaving)
      roster.erase(roster.begin() + static_cast<std::ptrdiff_t>(cluster_.below(roster.size())));
    const auto serves = [&](Replica id) { return cluster_.up(id) && cluster_.log(id).serving(); };
    const std::size_t size = cluster_.below(2) == 0 || roster.size() > 3 ? 5 : 3;
    if (2 * static_cast<std::size_t>(std::ranges::count_if(roster, serves)) <= before ||
        known_ + size - roster.size() > Cluster::kMostReplicas)
      return;
    while (roster.size() < size) {
      roster.push_back(known_++);
      if (cluster_.below(2) == 0) newcomers_.push_back(roster.back());
    }
    changes += roster != cluster_.roster();
    cluster_.set_roster(roster);
    for (const Replica id : std::exchange(newcomers_, {})) cluster_.start(id);
    for (Replica id = 0; id < known_; ++id) cluster_.tell_roster(id);
    if (cluster_.below(2) == 0)
      return load(cluster_.up_to(40ms));  // the next fault may fall at any step of it
    split_as_voters_change();
  }

  // The leader has just appended an entry of a change, which only its own side will get.
  void split_as_voters_change() {
    const auto chief = cluster_.leader();
    if (!chief) return;
    const std::size_t step = cluster_.below(3) + 1;
    std::bitset<Cluster::kMostReplicas> with_chief(cluster_.below(1U << known_));
    for (const Replica id : cluster_.roster()) with_chief[id] = with_chief[id] || cluster_.below(2) == 0;
    with_chief[*chief] = true;
    cluster_.lose = [=, seen = std::set<std::string>()](Replica from, Replica to,
                                                        const std::string& bytes) mutable {
      pb::Message message;
      message.ParseFromString(bytes);
      for (const pb::Entry& entry : entries_of(message.append())) {
        if (decode_seats(entry.data())) seen.insert(entry.data());
      }
      return seen.size() >= step && with_chief[from] != with_chief[to];
    };
    load(400ms);
    cluster_.lose = nullptr;
  }

  void restart(Replica id) {
    cluster_.stop(id);
    cluster_.start(id);
  }

  // The promise covers one bad disk at a time: the next may go once the last replica has caught up.
  void spoil(Replica id) {
    id = spoiled_.value_or(id);
    spoiled_ = id;
    ++spoiled_disks;
    cluster_.stop(id);
    const auto how = cluster_.below(4);
    if (how == 0) cluster_.disk(id).erase();
    if (how == 1) cluster_.disk(id).corrupt();
    if (how >= 2) cluster_.disk(id) = copies_.at(id);
    cluster_.start(id);
  }

  void worsen() {
    cluster_.conditions = {.delay = cluster_.up_to(5ms),
                           .jitter = cluster_.up_to(20ms),
                           .fsync = cluster_.up_to(30ms),
                           .loss = static_cast<double>(cluster_.below(30)) / 100,
                           .stragglers = static_cast<double>(cluster_.below(10)) / 100};
  }

  void fault(Replica id) {
    const Replica chief = cluster_.leader().value_or(id);
    const Replica target = cluster_.below(2) == 0 ? chief : id;
    const std::vector<std::function<void()>> faults = {
        [&] { cluster_.stop(target); },
        [&] { cluster_.kill(target); },
        [&] { restart(target); },
        [&] { spoil(target); },
        [&] { spoil(id); },
        [&] { copies_.at(id) = cluster_.disk(id); },
        [&] { cluster_.disk(target).set_full(true); },
        [&] { cluster_.pause(target, cluster_.up_to(400ms)); },
        [&] { cluster_.isolate(target); },
        [&] { cluster_.cut(target, (target + 1 + cluster_.below(known_ - 1)) % known_); },
        [&] { cluster_.heal(); },
        [&] { worsen(); },
        [&] {
          for (Replica each = 0; each < known_; ++each) restart(each);
        },
        [&] { cluster_.up(chief) && cluster_.log(chief).transfer(cluster_.now()); },
    };
    const std::size_t choice = cluster_.below(faults.size() + (reseats_ ? 8 : 4));
    choice < faults.size() ? faults[choice]() : mend();
  }

  Cluster cluster_;
  Replica known_;
  bool reseats_;
  Roster newcomers_;
  std::array<MemoryStorage, Cluster::kMostReplicas> copies_;
  std::optional<Replica> spoiled_;
};

void search(const Roster& roster, bool reseats) {
  const char* wanted = std::getenv("LOG_SEEDS");
  const std::uint64_t seeds = wanted != nullptr ? std::stoull(wanted) : 100;
  std::size_t acknowledged = 0;
  std::size_t spoiled = 0;
  std::size_t changes = 0;
  const char* from = std::getenv("LOG_FIRST");
  const std::uint64_t first = from != nullptr ? std::stoull(from) : 1;
  for (std::uint64_t seed = first; seed < first + seeds; ++seed) {
    Search search(seed, roster, reseats);
    EXPECT_THAT(search.run(), testing::IsEmpty()) << "seed " << seed;
    acknowledged += search.acknowledged();
    spoiled += search.spoiled_disks;
    changes += search.changes;
  }
  EXPECT_GT(acknowledged, 100 * seeds);
  EXPECT_GE(changes, reseats ? seeds : 0);
  std::printf("%lu seeds: %zu entries acknowledged, %zu disks spoiled, %zu changes of voters\n", seeds,
              acknowledged, spoiled, changes);
}

TEST(Search, NothingIsLostOrMisread) { search({0, 1, 2}, false); }
TEST(Search, NorWithFiveReplicas) { search({0, 1, 2, 3, 4}, false); }
TEST(Search, NorWhileTheVotersChange) { search({0, 1, 2}, true); }

}  // namespace
}  // namespace fabric::log
