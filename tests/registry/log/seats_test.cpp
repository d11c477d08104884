// Five replicas, and changes of which replicas vote.
#include <gmock/gmock.h>

#include "registry/log/peer.pb.h"
#include "tests/registry/log/cluster.h"

namespace fabric::log {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

void change(Cluster& cluster, const Roster& roster) {
  cluster.set_roster(roster);
  for (const Replica id : roster) cluster.tell_roster(id);
  cluster.run(200ms);
}

void cut_power(Cluster& cluster, const Roster& running) {
  for (const Replica id : running) cluster.stop(id);
  for (const Replica id : running) cluster.start(id);
}

Roster voters(Cluster& cluster) { return cluster.log(cluster.await_leader()).status().voters; }

TEST(Seats, FiveLoseAnyTwoAndNoMore) {
  Cluster cluster(1, {.roster = {0, 1, 2, 3, 4}});
  for (int lost = 0; lost < 2; ++lost) {
    const Replica leader = cluster.await_leader();
    cluster.commit(leader, 20);
    cluster.stop(leader);
  }
  const Replica leader = cluster.await_leader();
  cluster.commit(leader, 20);
  for (const Replica id : cluster.roster()) cluster.read(id);
  cluster.run(13ms);
  EXPECT_EQ(cluster.reads_confirmed, 3);

  Replica follower = 0;
  while (!cluster.up(follower) || follower == leader) ++follower;
  cluster.stop(follower);
  cluster.propose(leader);
  cluster.run(1s);
  for (const Replica id : cluster.roster()) {
    if (!cluster.up(id)) continue;
    EXPECT_EQ(cluster.state(id).size(), 60);
    EXPECT_FALSE(cluster.log(id).has_quorum(cluster.now(), 900ms));
  }
}

TEST(Seats, ADeadReplicaIsNoLongerAwaitedAndItsSuccessorVotesOnlyOnceCaughtUp) {
  Cluster cluster(1, {.snapshot_entries = 50});
  cluster.await_leader();
  cluster.stop(2);
  cluster.commit(cluster.await_leader(), 200);
  change(cluster, {0, 1, 3});
  cut_power(cluster, {0, 1});
  EXPECT_THAT(voters(cluster), ElementsAre(0, 1));

  cluster.slow_disk(3, 1s);
  cluster.start(3);
  cluster.commit(cluster.leader().value_or(0), 200);
  EXPECT_FALSE(cluster.log(3).serving());
  EXPECT_THAT(cluster.log(0).status().voters, ElementsAre(0, 1));
  cluster.slow_disk(3, 0s);
  cluster.run(2s);
  EXPECT_THAT(voters(cluster), ElementsAre(0, 1, 3));
  cluster.stop(0);
  cluster.commit(cluster.await_leader(), 10);
  EXPECT_THAT(cluster.violations(3), IsEmpty());
}

TEST(Seats, ARestoreLeavesAbsentNewcomersWithoutAVote) {
  Cluster cluster(1);
  cluster.commit(cluster.await_leader(), 10);
  change(cluster, {0, 1, 2, 3, 4});
  cluster.start_epoch(0, {{"one\n"}});
  cluster.run(1s);
  ASSERT_THAT(voters(cluster), ElementsAre(0, 1, 2));
  cluster.stop(2);
  cluster.commit(cluster.await_leader(), 10);
  for (const Replica id : {3, 4}) cluster.start(id);
  cluster.run(2s);
  EXPECT_THAT(voters(cluster), ElementsAre(0, 1, 2, 3, 4));
}

TEST(Seats, SoDoesASecondThatComesBeforeTheFirstHasAMajority) {
  for (const bool restarts : {false, true}) {
    Cluster cluster(1);
    cluster.commit(cluster.await_leader(), 10);
    change(cluster, {0, 1, 2, 3, 4});
    cluster.stop(2);
    cluster.start_epoch(0, {{"one\n"}});
    cluster.run(1s);
    if (restarts) {
      cluster.stop(0);
      cluster.start(0);
      cluster.run(1s);
    }
    cluster.start_epoch(0, {{"two\n"}});
    cluster.start(2);
    cluster.run(2s);
    EXPECT_THAT(voters(cluster), ElementsAre(0, 1, 2)) << restarts;
  }
}

TEST(Seats, NoChangeRestsOnAVoterWhoseDiskHasJustFilled) {
  Cluster cluster(1);
  const Replica leader = cluster.await_leader();
  const Replica full = (leader + 1) % 3;
  cluster.commit(leader, 10);
  cluster.run(100ms);
  cluster.disk(full).set_full(true);
  cluster.commit(leader, 1);  // as the entry that changes the plant
  change(cluster, {std::min(leader, full), std::max(leader, full)});
  ASSERT_TRUE(cluster.propose(leader));
  cluster.run(1s);
  EXPECT_EQ(cluster.acknowledged.size(), 12);
}

TEST(Seats, AVoterWhoseDiskHangsDoesNotStand) {
  Cluster cluster(1);
  const Replica leader = cluster.await_leader();
  const Replica hung = (leader + 1) % 3;
  cluster.commit(leader, 1);
  cluster.slow_disk(hung, 1h);
  cluster.commit(leader, 1);
  cluster.run(2s);
  int canvasses = 0;
  cluster.lose = [&](Replica from, Replica, const std::string& bytes) {
    pb::Message message;
    canvasses += from == hung && message.ParseFromString(bytes) && message.has_canvass() ? 1 : 0;
    return false;
  };
  cluster.stop(leader);
  cluster.run(2s);
  EXPECT_EQ(canvasses, 0);
}

TEST(Seats, ALeaderThatLeavesHandsOverFirst) {
  Cluster cluster(1, {.roster = {0, 1, 2, 3, 4}});
  const Replica leader = cluster.await_leader();
  Roster kept = cluster.roster();
  std::erase_if(kept, [&](Replica id) { return id == leader || id == (leader + 1) % 5; });
  cluster.tell_roster(leader);
  change(cluster, kept);
  EXPECT_EQ(voters(cluster), kept);
  EXPECT_EQ(cluster.leaderships, 2);
}

TEST(Seats, AChangeEndsThoughNoVoterStays) {
  Cluster cluster(1);
  cluster.commit(cluster.await_leader(), 10);
  change(cluster, {3, 4, 5});
  for (const Replica id : {0, 1, 2}) cluster.tell_roster(id);
  for (const Replica id : {3, 4, 5}) cluster.start(id);
  cluster.run(1s);
  for (const Replica id : {0, 1, 2}) cluster.stop(id);
  EXPECT_THAT(voters(cluster), ElementsAre(3, 4, 5));
  EXPECT_THAT(cluster.violations(3), IsEmpty());
}

// Replica 0 goes back to when 0, 1 and 2 voted, and 2 never heard that it left.
TEST(Seats, TheOldVotersCannotStartASecondHistory) {
  Cluster cluster(1);
  cluster.commit(cluster.await_leader(), 10);
  const MemoryStorage old = cluster.disk(0);
  cluster.stop(2);
  change(cluster, {0, 1, 3});
  cluster.start(3);
  cluster.run(1s);
  change(cluster, {0, 3, 4});
  cluster.start(4);
  cluster.run(1s);
  cluster.commit(cluster.await_leader(), 10);
  for (const Replica id : {0, 1, 3, 4}) cluster.stop(id);

  cluster.disk(0) = old;
  cluster.set_roster({0, 1, 2});
  for (const Replica id : {0, 1, 2}) cluster.start(id);
  EXPECT_FALSE(cluster.run_until([&] { return cluster.leader().has_value(); }, 5s));
  cluster.set_roster({0, 3, 4});
  cluster.start(3);
  cluster.start(4);
  cluster.await_leader();
  EXPECT_THAT(cluster.violations(0), IsEmpty());
}

TEST(Seats, AfterAForcedRecoveryNewcomersTakeTheLostPlaces) {
  Cluster cluster(1);
  cluster.commit(cluster.await_leader(), 10);
  cluster.settle();
  cluster.stop(1);
  cluster.stop(2);
  cluster.start_epoch(0);
  change(cluster, {0, 3, 4});
  cluster.start(3);
  cluster.start(4);
  EXPECT_THAT(voters(cluster), ElementsAre(0, 3, 4));
  cluster.run(100ms);
  cluster.stop(0);
  EXPECT_THAT(cluster.violations(cluster.await_leader()), IsEmpty());
}

}  // namespace
}  // namespace fabric::log
