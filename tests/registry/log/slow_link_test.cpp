// Links on which one message takes longer than an election.
#include <gmock/gmock.h>

#include "tests/registry/log/cluster.h"

namespace fabric::log {
namespace {

using testing::IsEmpty;

constexpr Nanos kAt20Megabits = 400ns;
constexpr Nanos kAt1Megabit = 8us;

void fill(Cluster& cluster, Replica leader, int entries, std::size_t bytes, Nanos apart) {
  for (int made = 0; made < entries; ++made) {
    ASSERT_TRUE(cluster.propose(leader, bytes));
    cluster.run(apart);
  }
}

TEST(SlowLink, ASnapshotGetsThroughWhileTheQuorumNeedsIt) {
  for (const Nanos per_byte : {kAt20Megabits, kAt1Megabit}) {
    Cluster cluster(1, {.snapshot_entries = 500});
    fill(cluster, cluster.await_leader(), 2000, 2000, 1ms);
    ASSERT_TRUE(cluster.settle());
    for (Replica id = 0; id < 3; ++id) cluster.stop(id);
    cluster.disk(0).erase();
    cluster.per_byte[0] = per_byte;
    for (Replica id = 0; id < 3; ++id) cluster.start(id);
    ASSERT_TRUE(cluster.settle(2 * per_byte * 4'000'000));
    EXPECT_THAT(cluster.violations(0), IsEmpty());
  }
}

TEST(SlowLink, AFollowerThatHearsOfCommitsButLacksThemDoesNotKeepUp) {
  Cluster cluster(1);
  const Replica leader = cluster.await_leader();
  const Replica far = (leader + 1) % 3;
  cluster.commit(leader, 1);
  cluster.run(100ms);
  ASSERT_TRUE(cluster.log(far).keeps_up());
  cluster.per_byte[far] = 20us;
  fill(cluster, leader, 100, 10'000, 10ms);
  EXPECT_TRUE(cluster.run_until([&] { return !cluster.log(far).keeps_up(); }, 30s));
  EXPECT_TRUE(cluster.run_until([&] { return cluster.log(far).keeps_up(); }, 120s));
}

TEST(SlowLink, ALargeEntryCausesNoElection) {
  Cluster cluster(1);
  const Replica leader = cluster.await_leader();
  const Term term = cluster.log(leader).status().term;
  for (Replica id = 0; id < 3; ++id) cluster.per_byte[id] = kAt20Megabits;
  fill(cluster, leader, 3, 900'000, 1s);
  EXPECT_EQ(cluster.acknowledged.size(), 3);
  EXPECT_EQ(cluster.log(leader).status().term, term);
}

TEST(SlowLink, ALeaderThatFailsBehindALargeEntryIsReplaced) {
  Cluster cluster(1);
  const Replica leader = cluster.await_leader();
  cluster.lose = [](Replica, Replica, const std::string& message) { return message.size() > 100'000; };
  fill(cluster, leader, 1, 200'000, 1ms);
  cluster.stop(leader);
  EXPECT_TRUE(cluster.settle(400ms));
}

// The snapshot takes 1.6 s, in which the leader makes three more.
TEST(SlowLink, AFollowerDoesNotChaseSnapshotsForEver) {
  Cluster cluster(1, {.snapshot_entries = 500});
  const Replica leader = cluster.await_leader();
  const Replica late = (leader + 1) % 3;
  cluster.stop(late);
  fill(cluster, leader, 2000, 2000, 1ms);
  cluster.per_byte[late] = kAt20Megabits;
  cluster.start(late);
  fill(cluster, leader, 5000, 0, 1ms);
  EXPECT_TRUE(cluster.log(late).serving());
  EXPECT_TRUE(cluster.log(late).keeps_up());
}

}  // namespace
}  // namespace fabric::log
