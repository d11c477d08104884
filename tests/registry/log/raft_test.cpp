#include <gmock/gmock.h>

#include "registry/log/parts.h"
#include "registry/log/peer.pb.h"
#include "registry/log/timing.h"
#include "tests/registry/log/cluster.h"

namespace fabric::log {
namespace {

using testing::IsEmpty;

Replica next(Replica id) { return (id + 1) % 3; }

void load(Cluster& cluster, Nanos time) {
  for (const LocalTime end = cluster.now() + time; cluster.now() < end; cluster.run(cluster.up_to(4ms))) {
    cluster.propose(cluster.leader().value_or(0));
  }
}

TEST(Raft, AFollowerAppliesAfterOneHopAndTheLeaderAfterTwo) {
  Cluster cluster(1);
  cluster.conditions = {.delay = 3ms, .jitter = 0ms, .fsync = 1ms};
  const Replica leader = cluster.await_leader();
  cluster.run(50ms);
  const LocalTime asked = cluster.now();
  ASSERT_TRUE(cluster.propose(leader));
  EXPECT_FALSE(cluster.propose(next(leader)));
  cluster.run_until([&] { return !cluster.state(next(leader)).empty(); });
  EXPECT_EQ(cluster.now() - asked, 4ms);
  cluster.run_until([&] { return !cluster.acknowledged.empty(); });
  EXPECT_EQ(cluster.now() - asked, 7ms);
}

// The followers have synced an entry that the leader's disk never gets.
TEST(Raft, NobodyAppliesAnEntryBeforeTheLeaderHasSyncedIt) {
  Cluster cluster(1);
  cluster.conditions = {.delay = 3ms, .jitter = 0ms, .fsync = 1ms};
  const Replica leader = cluster.await_leader();
  cluster.run(50ms);
  cluster.conditions.fsync = 500ms;
  ASSERT_TRUE(cluster.propose(leader));
  cluster.run(1ms);
  cluster.conditions.fsync = 1ms;
  cluster.run(400ms);
  for (Replica id = 0; id < 3; ++id) EXPECT_THAT(cluster.state(id), IsEmpty());
  EXPECT_EQ(cluster.disk(next(leader)).load().entries.size(), cluster.disk(leader).load().entries.size() + 1);
  cluster.run_until([&] { return !cluster.state(next(leader)).empty(); });
  EXPECT_EQ(cluster.disk(next(leader)).load().entries.size(), cluster.disk(leader).load().entries.size());
}

// The handover waits for the leader's write, and runs out of time first.
TEST(Raft, AHandoverThatFailsCommitsNothingBeforeTheLeaderHasSyncedIt) {
  for (const Nanos write : {500ms, 60'000ms}) {
    Cluster cluster(1);
    const Replica leader = cluster.await_leader();
    cluster.run(50ms);
    cluster.conditions.fsync = write;
    ASSERT_TRUE(cluster.propose(leader));
    cluster.run(1ms);
    cluster.conditions.fsync = 1ms;
    ASSERT_TRUE(cluster.log(leader).transfer(cluster.now(), next(leader)));
    cluster.run(400ms);
    for (Replica id = 0; id < 3; ++id) EXPECT_THAT(cluster.state(id), IsEmpty());
    EXPECT_THAT(cluster.acknowledged, IsEmpty());
    cluster.run(2s);
    ASSERT_TRUE(cluster.leader());
    EXPECT_EQ(cluster.leader() == leader, write < 1s);
  }
}

TEST(Raft, AnEntryDiesWithALeaderThatHadNotSyncedIt) {
  Cluster cluster(1);
  const Replica leader = cluster.await_leader();
  cluster.run(50ms);
  ASSERT_TRUE(cluster.propose(leader));
  cluster.run(100us);
  cluster.stop(leader);
  cluster.run(20ms);
  EXPECT_EQ(cluster.log(next(leader)).unapplied().size(), 1);
  EXPECT_THAT(cluster.state(cluster.await_leader()), IsEmpty());
}

// As for a follower of version 0.2.0, which does not read them.
TEST(Raft, EntriesCommitThoughEveryEarlyCopyIsLost) {
  Cluster cluster(1);
  const Replica leader = cluster.await_leader();
  cluster.lose = [](Replica, Replica, const std::string& bytes) {
    pb::Message message;
    return message.ParseFromString(bytes) && message.append().early_size() > 0;
  };
  load(cluster, 1s);
  EXPECT_TRUE(cluster.settle());
  EXPECT_GT(cluster.acknowledged.size(), 400);
  EXPECT_THAT(cluster.violations(leader), IsEmpty());
}

TEST(Raft, OneReplicaLeadsAloneAndKeepsItsLog) {
  Cluster cluster(1, {.roster = {0}, .snapshot_entries = 30});
  cluster.commit(cluster.await_leader(), 100);
  cluster.stop(0);
  cluster.start(0);
  cluster.read(cluster.await_leader());
  cluster.run(1ms);
  EXPECT_EQ(cluster.reads_confirmed, 1);
  EXPECT_TRUE(cluster.log(0).has_quorum(cluster.now(), 1s));
  EXPECT_THAT(cluster.violations(0), IsEmpty());
}

TEST(Raft, ANewLeaderIsReadySoonAfterADeath) {
  std::vector<Nanos> took;
  for (std::uint64_t seed = 1; seed <= 200; ++seed) {
    Cluster cluster(seed);
    const Replica leader = cluster.await_leader();
    load(cluster, 50ms + cluster.up_to(20ms));
    if (seed % 2 == 0) cluster.conditions.loss = 0.3;  // so that either follower may be the one behind
    load(cluster, 4ms);
    cluster.conditions.loss = 0;
    cluster.stop(leader);
    const LocalTime died = cluster.now();
    ASSERT_TRUE(cluster.run_until([&] { return cluster.leader().has_value(); }));
    took.push_back(cluster.now() - died);
  }
  std::ranges::sort(took);
  std::printf("median %ld ms, worst %ld ms\n", took[took.size() / 2] / 1ms, took.back() / 1ms);
  EXPECT_LE(took.back(), 125ms);
}

TEST(Raft, AClosedConnectionIsNewsAtOnce) {
  for (const Roster& roster : {Roster{0, 1, 2}, Roster{0, 1, 2, 3, 4}}) {
    Nanos worst{0};
    for (std::uint64_t seed = 1; seed <= 200; ++seed) {
      Cluster cluster(seed, {.roster = roster});
      const Replica leader = cluster.await_leader();
      load(cluster, 50ms + cluster.up_to(20ms));
      cluster.kill(leader);
      const LocalTime died = cluster.now();
      ASSERT_TRUE(cluster.run_until([&] { return cluster.leader().has_value(); }));
      worst = std::max(worst, cluster.now() - died);
    }
    std::printf("%zu replicas: worst %ld ms\n", roster.size(), worst / 1ms);
    EXPECT_LE(worst, 30ms);
  }
}

TEST(Raft, OneBrokenConnectionDeposesNobody) {
  Cluster cluster(1);
  const Replica leader = cluster.await_leader();
  cluster.cut(leader, next(leader));
  cluster.run(5ms);
  cluster.log(next(leader)).on_hang_up(cluster.now(), leader);
  load(cluster, 1s);
  EXPECT_EQ(cluster.leaderships, 1);
}

TEST(Raft, PatienceFollowsTheStallsThatItHasSeen) {
  Cluster cluster(1);
  const Replica leader = cluster.await_leader();
  for (const Nanos stall : {45ms, 80ms, 140ms, 180ms, 180ms}) {
    cluster.pause(leader, stall);
    load(cluster, 1s);
  }
  EXPECT_EQ(cluster.leaderships, 1);
  cluster.run(31s);
  cluster.stop(leader);
  EXPECT_TRUE(cluster.run_until([&] { return cluster.leader().has_value(); }, 100ms));
}

void await_leader_at_all(Cluster& cluster) {
  for (Replica id = 0; id < 3; ++id) cluster.log(id).set_awaited(true);
}

TEST(Raft, AFrozenLeaderIsReplacedWithinAFewRoundTripsIfARequestWaits) {
  Nanos worst{0};
  for (std::uint64_t seed = 1; seed <= 100; ++seed) {
    Cluster cluster(seed);
    const Replica leader = cluster.await_leader();
    cluster.run(kLeastReign);
    load(cluster, 50ms + cluster.up_to(20ms));
    cluster.stop(leader);
    cluster.log(seed % 2 == 0 ? next(leader) : next(next(leader))).set_awaited(true);
    const LocalTime died = cluster.now();
    ASSERT_TRUE(cluster.run_until([&] { return cluster.leader().has_value(); }));
    worst = std::max(worst, cluster.now() - died);
  }
  std::printf("worst %ld ms\n", worst / 1ms);
  EXPECT_LE(worst, 60ms);
}

// A stall of the whole machine, and one of a follower alone, say little of the next leader that falls silent.
TEST(Raft, StrayStallsDoNotMakeARequestWaitLongForAFrozenLeader) {
  Cluster cluster(1);
  const Replica leader = cluster.await_leader();
  cluster.run(kLeastReign);
  for (Replica id = 0; id < 3; ++id) cluster.pause(id, 45ms);
  load(cluster, 500ms);
  cluster.pause(next(leader), 70ms);
  load(cluster, 500ms);
  ASSERT_EQ(cluster.leader(), leader);
  await_leader_at_all(cluster);
  cluster.stop(leader);
  EXPECT_TRUE(cluster.run_until([&] { return cluster.leader().has_value(); }, 70ms));
}

TEST(Raft, LeadersThatKeepStallingAreWaitedFor) {
  Cluster cluster(1);
  cluster.await_leader();
  await_leader_at_all(cluster);
  for (int round = 0; round < 100; ++round) {
    cluster.run(700ms);
    cluster.pause(cluster.await_leader(), 60ms);
  }
  EXPECT_LE(cluster.leaderships - 1, 2);
}

// Every host pauses for 5 to 30 ms about every 10 s, for ten minutes. The first pauses come without warning.
TEST(Raft, WeatherSeldomCausesAnElectionThoughRequestsAlwaysWait) {
  Cluster cluster(1);
  cluster.await_leader();
  await_leader_at_all(cluster);
  int pauses = 0;
  for (int round = 0; round < 1800; ++round) {
    for (Replica id = 0; id < 3; ++id) {
      if (cluster.below(30) != 0) continue;
      pauses += cluster.leader() == id ? 1 : 0;
      cluster.pause(id, 5ms + cluster.up_to(25ms));
    }
    cluster.run(333ms);
  }
  std::printf("%zu elections in %d pauses of the leader\n", cluster.leaderships - 1, pauses);
  EXPECT_LE(cluster.leaderships - 1, pauses / 10);
}

TEST(Raft, AWaitingRequestDeposesNoLeaderThatOthersHearOrThatStalledWithThem) {
  Cluster cluster(1);
  const Replica leader = cluster.await_leader();
  await_leader_at_all(cluster);
  for (const Nanos stall : {15ms, 25ms, 40ms, 120ms}) {
    cluster.run(2 * kSilencePeriod + 1s);
    for (Replica id = 0; id < 3; ++id) cluster.pause(id, stall);
    load(cluster, 600ms);
    EXPECT_EQ(cluster.leaderships, 1) << stall / 1ms;
  }
  cluster.cut(leader, next(leader));
  load(cluster, 1s);
  EXPECT_EQ(cluster.leaderships, 1);
}

TEST(Raft, ASlowLeaderKnowsOfASwifterOneUnlessAllAreSlow) {
  for (const bool disk : {false, true}) {
    for (const bool all : {false, true}) {
      Cluster cluster(1);
      const Replica leader = cluster.await_leader();
      for (int round = 0; round < 60; ++round) {
        for (Replica id = 0; id < 3; ++id) {
          if (all || id != next(leader)) disk ? cluster.slow_disk(id, 15ms) : cluster.pause(id, 35ms);
        }
        load(cluster, 90ms);
      }
      EXPECT_EQ(cluster.log(leader).swifter(), all ? std::nullopt : std::optional(next(leader)));
    }
  }
}

TEST(Raft, ALeaderThatCannotHearIsReplacedAndStepsDown) {
  Cluster cluster(1);
  const Replica deaf = cluster.await_leader();
  cluster.cut(next(deaf), deaf);
  cluster.cut(next(next(deaf)), deaf);
  EXPECT_TRUE(cluster.run_until([&] { return cluster.leader().value_or(deaf) != deaf; }, 135ms));
  cluster.run(100ms);
  EXPECT_FALSE(cluster.log(deaf).leading());
}

TEST(Raft, StallsAndSlowDisksCauseNoElection) {
  Cluster cluster(1);
  cluster.await_leader();
  for (int round = 0; round < 300; ++round) {
    cluster.conditions.fsync = cluster.up_to(round % 10 == 0 ? 300ms : 2ms);
    const auto stalled = 1 + cluster.below(7);
    for (Replica id = 0; id < 3; ++id) {
      if ((stalled >> id & 1U) != 0) cluster.pause(id, stalled == 7 ? 120ms : 20ms + cluster.up_to(20ms));
    }
    load(cluster, 200ms);
  }
  EXPECT_EQ(cluster.leaderships, 1);
}

TEST(Raft, AReturningFollowerDoesNotDisturbTheLeader) {
  Cluster cluster(1);
  cluster.isolate(next(cluster.await_leader()));
  cluster.run(3s);
  cluster.heal();
  load(cluster, 1s);
  EXPECT_TRUE(cluster.settle());
  EXPECT_EQ(cluster.leaderships, 1);
}

TEST(Raft, WorksAcrossContinentsAndOnSlowDisks) {
  for (const Conditions conditions :
       {Conditions{.delay = 100ms, .jitter = 5ms}, Conditions{.fsync = 450ms}}) {
    Cluster cluster(1, {.round_trip = 2 * conditions.delay});
    cluster.conditions = conditions;
    const Replica first = cluster.await_leader();
    cluster.commit(first, 500);
    cluster.stop(first);
    const Replica second = cluster.await_leader();
    cluster.commit(second, 500);
    EXPECT_EQ(cluster.leaderships, 2);
    EXPECT_THAT(cluster.violations(second), IsEmpty());
  }
}

TEST(Raft, ElectsALeaderThoughTheRoundTripIsTenTimesWhatWasDeclared) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    Cluster cluster(seed);
    cluster.conditions.delay = 30ms;
    const Replica leader = cluster.await_leader();
    cluster.commit(leader, 10);
    EXPECT_THAT(cluster.violations(leader), IsEmpty());
  }
}

TEST(Raft, ReadsTakeOneRoundTripAndFailWithoutAQuorum) {
  Cluster cluster(1);
  const Replica leader = cluster.await_leader();
  cluster.run(50ms);
  for (Replica id = 0; id < 3; ++id) cluster.read(id);
  cluster.run(6ms);
  EXPECT_EQ(cluster.reads_confirmed, 3);
  cluster.isolate(leader);
  cluster.read(leader);
  cluster.read(next(leader));
  cluster.run(1s + 10ms);
  EXPECT_EQ(cluster.reads_confirmed, 4);
  EXPECT_EQ(cluster.reads_failed, 1);
  EXPECT_FALSE(cluster.log(leader).has_quorum(cluster.now(), 1s));
  EXPECT_TRUE(cluster.log(next(leader)).has_quorum(cluster.now(), 50ms));
}

TEST(Raft, AFollowerThatIsNotHeardHasNoQuorum) {
  Cluster cluster(1);
  const Replica leader = cluster.await_leader();
  cluster.cut(next(leader), leader);
  cluster.run(500ms);
  EXPECT_FALSE(cluster.log(next(leader)).has_quorum(cluster.now(), 450ms));
}

TEST(Raft, LeadershipIsHandedOverWithoutLoss) {
  Cluster cluster(1);
  const Replica leader = cluster.await_leader();
  cluster.propose(leader);
  ASSERT_TRUE(cluster.log(leader).transfer(cluster.now(), next(leader)));
  EXPECT_TRUE(cluster.run_until([&] { return cluster.leader() == next(leader); }, 40ms));
  EXPECT_EQ(cluster.acknowledged.size(), 1);

  cluster.stop(leader);
  ASSERT_TRUE(cluster.log(next(leader)).transfer(cluster.now(), leader));
  EXPECT_EQ(cluster.await_leader(), next(leader));
}

TEST(Raft, TheLogStaysBoundedAndAFollowerCatchesUpBySnapshot) {
  Cluster cluster(1, {.snapshot_entries = 100});
  const Replica leader = cluster.await_leader();
  cluster.stop(next(leader));
  for (int count = 0; count < 1000; ++count) {
    cluster.propose(leader, 3000);
    cluster.run(2ms);
    const Status status = cluster.log(leader).status();
    ASSERT_LT(status.last - status.first + 1, 250);
    ASSERT_LT(cluster.disk(leader).entry_count(), 150);
  }
  cluster.conditions.loss = 0.1;
  cluster.start(next(leader));
  ASSERT_TRUE(cluster.settle());
  EXPECT_THAT(cluster.violations(next(leader)), IsEmpty());
}

TEST(Raft, AnEntryWaitsForAtMostOnePieceOfASnapshot) {
  Cluster cluster(1, {.snapshot_entries = 1000});
  const Replica leader = cluster.await_leader();
  cluster.conditions = {.delay = 3ms, .jitter = 0ms, .fsync = 2ms};
  cluster.commit(leader, 990);
  for (int count = 0; count < 40; ++count) {
    const LocalTime asked = cluster.now();
    cluster.commit(leader, 1);
    EXPECT_LE(cluster.now() - asked, 14ms);
  }
  EXPECT_LT(cluster.disk(leader).entry_count(), 100);
}

TEST(Raft, AProposalLargerThanAnEntryIsAppliedWholeOrNotAtAll) {
  std::set<bool> endings;
  for (const Nanos wait : {1ms, 5ms, 7ms, 9ms, 12ms, 100ms}) {
    Cluster cluster(1);
    const Replica leader = cluster.await_leader();
    ASSERT_TRUE(cluster.propose(leader, 2 * kMaxEntryBytes));
    cluster.run(wait);
    cluster.stop(leader);
    const Replica successor = cluster.await_leader();
    cluster.commit(successor, 1);
    cluster.start(leader);
    cluster.run(1s);
    endings.insert(cluster.state(successor).size() == 2);
    EXPECT_TRUE(cluster.state(leader) == cluster.state(successor));
    EXPECT_TRUE(cluster.violations(leader).empty());
  }
  EXPECT_EQ(endings.size(), 2);
}

TEST(Parts, ThatALeaderDidNotFinishAreDropped) {
  const std::string large(2'500'000, 'x');
  const std::vector<std::string> cut = cut_into_parts(large);
  ASSERT_EQ(cut.size(), 3);
  Parts parts;
  EXPECT_FALSE(parts.add(cut[0]) || parts.add(cut[1]) || parts.add("") || parts.add(cut[2]));
  EXPECT_EQ(parts.add("small"), "small");
  EXPECT_FALSE(parts.add(cut[0]) || parts.add(cut[0]) || parts.add(cut[1]));
  EXPECT_TRUE(parts.add(cut[2]) == large);
}

TEST(Raft, RefusesEntriesPastItsLimits) {
  Cluster cluster(1);
  const Replica leader = cluster.await_leader();
  EXPECT_FALSE(cluster.log(leader).propose(cluster.now(), ""));
  int accepted = 0;
  while (accepted < 100'000 && cluster.propose(leader)) ++accepted;
  EXPECT_EQ(accepted, 20'000);
}

}  // namespace
}  // namespace fabric::log
