// Random faults under load. LOG_SEEDS=N runs more seeds.
#include <gmock/gmock.h>

#include <array>

#include "tests/registry/log/cluster.h"

namespace fabric::log {
namespace {

constexpr Replica kReplicas = 3;

class Search {
 public:
  explicit Search(std::uint64_t seed) : cluster_(seed, {.snapshot_entries = 20 + seed % 200}) {}

  std::vector<std::string> run() {
    for (int round = 0; round < 60; ++round) {
      load(cluster_.up_to(cluster_.below(3) == 0 ? 15ms : 300ms));
      fault(static_cast<Replica>(cluster_.below(kReplicas)));
    }
    mend();
    cluster_.run(2s);
    if (!cluster_.settle()) return {"the replicas did not recover"};
    return cluster_.violations(0);
  }

  std::size_t acknowledged() const { return cluster_.acknowledged.size(); }
  std::size_t spoiled_disks = 0;

 private:
  void load(Nanos time) {
    for (const LocalTime end = cluster_.now() + time; cluster_.now() < end;) {
      const auto id = static_cast<Replica>(cluster_.below(kReplicas));
      cluster_.propose(id);
      if (cluster_.below(3) == 0) cluster_.read(id);
      cluster_.run(cluster_.up_to(4ms));
      if (spoiled_ && cluster_.up(*spoiled_) && cluster_.log(*spoiled_).serving()) spoiled_.reset();
    }
  }

  void mend() {
    cluster_.heal();
    cluster_.conditions = {};
    for (Replica id = 0; id < kReplicas; ++id) {
      cluster_.disk(id).set_full(false);
      if (!cluster_.up(id)) cluster_.start(id);
    }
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
        [&] { restart(target); },
        [&] { spoil(target); },
        [&] { spoil(id); },
        [&] { copies_.at(id) = cluster_.disk(id); },
        [&] { cluster_.disk(target).set_full(true); },
        [&] { cluster_.pause(target, cluster_.up_to(400ms)); },
        [&] { cluster_.isolate(target); },
        [&] { cluster_.cut(target, (target + 1 + cluster_.below(2)) % kReplicas); },
        [&] { cluster_.heal(); },
        [&] { worsen(); },
        [&] {
          std::ranges::for_each(std::array<Replica, 3>{0, 1, 2}, [&](Replica each) { restart(each); });
        },
        [&] { cluster_.up(chief) && cluster_.log(chief).transfer(cluster_.now()); },
    };
    const std::size_t choice = cluster_.below(faults.size() + 4);
    choice < faults.size() ? faults[choice]() : mend();
  }

  Cluster cluster_;
  std::array<MemoryStorage, kReplicas> copies_;
  std::optional<Replica> spoiled_;
};

TEST(Search, NothingIsLostOrMisread) {
  const char* wanted = std::getenv("LOG_SEEDS");
  const std::uint64_t seeds = wanted != nullptr ? std::stoull(wanted) : 100;
  std::size_t acknowledged = 0;
  std::size_t spoiled = 0;
  for (std::uint64_t seed = 1; seed <= seeds; ++seed) {
    Search search(seed);
    ASSERT_THAT(search.run(), testing::IsEmpty()) << "seed " << seed;
    acknowledged += search.acknowledged();
    spoiled += search.spoiled_disks;
  }
  EXPECT_GT(acknowledged, 100 * seeds);
  std::printf("%lu seeds: %zu entries acknowledged, %zu disks spoiled\n", seeds, acknowledged, spoiled);
}

}  // namespace
}  // namespace fabric::log
