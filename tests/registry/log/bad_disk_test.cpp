// The start-up rule, the two losses that packaged engines showed, and forced recovery.
#include <gmock/gmock.h>

#include "registry/log/peer.pb.h"
#include "tests/registry/log/cluster.h"

namespace fabric::log {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// `a` leads at first.
struct BadDisk : testing::Test {
  Cluster cluster{1, {.snapshot_entries = 120}};
  Replica a = cluster.await_leader();
  Replica b = (a + 1) % 3;
  Replica c = (a + 2) % 3;

  void expect_nothing_lost() {
    ASSERT_TRUE(cluster.settle());
    for (const Replica id : {a, b, c}) EXPECT_THAT(cluster.violations(id), IsEmpty());
  }

  void stop_all() {
    for (const Replica id : {a, b, c}) cluster.stop(id);
  }

  void start_all() {
    for (const Replica id : {a, b, c}) cluster.start(id);
  }
};

struct OldDisk : BadDisk, testing::WithParamInterface<std::string> {};

TEST_P(OldDisk, BesideALaggingPeerWaitsForTheThird) {
  cluster.commit(a, 10);
  const MemoryStorage old = cluster.disk(b);
  cluster.stop(c);
  cluster.commit(a, 300);
  stop_all();
  if (GetParam() == "old") cluster.disk(b) = old;
  if (GetParam() == "empty") cluster.disk(b).erase();
  if (GetParam() == "corrupt") cluster.disk(b).corrupt();
  cluster.start(b);
  cluster.start(c);
  cluster.read(b);
  EXPECT_FALSE(cluster.run_until([&] { return cluster.log(b).serving() || cluster.log(c).serving(); }, 5s));
  EXPECT_EQ(cluster.reads_confirmed, 0);
  EXPECT_THAT(cluster.log(b).status().awaited, ElementsAre(a));
  cluster.start(a);
  EXPECT_EQ(cluster.await_leader(), a);
  expect_nothing_lost();
}

INSTANTIATE_TEST_SUITE_P(Disks, OldDisk, testing::Values("old", "empty", "corrupt"),
                         [](const auto& test) { return test.param; });

TEST_F(BadDisk, AnEmptyDiskCannotElectALaggingPeerThatNeverStopped) {
  cluster.isolate(c);
  cluster.commit(a, 300);
  cluster.stop(b);
  cluster.disk(b).erase();
  cluster.heal();
  cluster.isolate(a);
  cluster.start(b);
  EXPECT_FALSE(cluster.run_until([&] { return cluster.log(b).serving() || cluster.log(c).leading(); }, 5s));
  cluster.heal();
  expect_nothing_lost();
}

TEST_F(BadDisk, ARestartedReplicaCannotHelpToProveItself) {
  cluster.stop(c);
  cluster.stop(b);
  cluster.start(b);
  ASSERT_TRUE(cluster.propose(a));
  cluster.run(1s);
  EXPECT_GT(cluster.log(b).status().last, cluster.log(a).applied());
  EXPECT_FALSE(cluster.log(b).serving());
  EXPECT_THAT(cluster.acknowledged, IsEmpty());
  cluster.start(c);
  expect_nothing_lost();
}

// The third replica could still win with a later term, and overwrite it.
TEST_F(BadDisk, TwoCopiesOfAnEarlierTermsEntryDoNotCommitIt) {
  cluster.isolate(a);
  cluster.isolate(b);
  ASSERT_TRUE(cluster.propose(a, 300'000));  // large enough to travel alone
  const Status before = cluster.log(a).status();
  cluster.run(500ms);
  cluster.heal();
  cluster.isolate(b);
  cluster.lose = [&](Replica, Replica, const std::string& bytes) {
    pb::Message message;
    const auto later = [&](const pb::Entry& entry) { return entry.term() > before.term; };
    return message.ParseFromString(bytes) && std::ranges::any_of(message.append().entries(), later);
  };
  cluster.run(1s);
  EXPECT_EQ(cluster.log(c).status().last, before.last);
  EXPECT_THAT(cluster.state(c), IsEmpty());
  EXPECT_THAT(cluster.state(a), IsEmpty());
}

TEST_F(BadDisk, AStaleTailIsNoCopyOfANewEntry) {
  cluster.isolate(a);
  for (int count = 0; count < 5; ++count) ASSERT_TRUE(cluster.propose(a));
  ASSERT_TRUE(cluster.run_until([&] { return cluster.leader().value_or(a) != a; }));
  const Replica second = cluster.leader().value_or(a);
  const Replica third = second == b ? c : b;

  // The deposed leader, whose log is the longer, gets heartbeats and no entries.
  cluster.stop(third);
  cluster.heal();
  cluster.lose = [](Replica, Replica, const std::string& bytes) {
    pb::Message message;
    return message.ParseFromString(bytes) && message.append().entries_size() > 0;
  };
  ASSERT_TRUE(cluster.propose(second));
  cluster.run(1s);
  EXPECT_EQ(cluster.log(a).leader(), second);
  EXPECT_THAT(cluster.acknowledged, IsEmpty());

  cluster.lose = nullptr;
  cluster.start(third);
  expect_nothing_lost();
  EXPECT_EQ(cluster.acknowledged.size(), 1);
  EXPECT_EQ(cluster.discarded.size(), 5);
}

TEST_F(BadDisk, AStaleTailIsReplacedThoughWhatFollowsItComesInSeveralMessagesAtOnce) {
  cluster.conditions.jitter = 0ns;
  cluster.isolate(a);
  ASSERT_TRUE(cluster.propose(a));
  ASSERT_TRUE(cluster.run_until([&] { return cluster.leader().value_or(a) != a; }));
  const Replica second = cluster.leader().value_or(a);
  for (int count = 0; count < 3; ++count) ASSERT_TRUE(cluster.propose(second, 300'000));
  cluster.run(100ms);
  cluster.heal();
  cluster.run(500ms);
  EXPECT_EQ(cluster.state(a).size(), cluster.state(second).size());
  expect_nothing_lost();
}

TEST_F(BadDisk, ALeaderWithAFullDiskStandsAsideAndComesBack) {
  cluster.disk(a).set_full(true);
  cluster.propose(a);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.leader().value_or(a) != a; }, 130ms));
  EXPECT_FALSE(cluster.log(a).serving());
  EXPECT_EQ(cluster.log(a).status().disk_error, "the disk is full");
  cluster.commit(cluster.leader().value_or(a), 200);
  cluster.disk(a).set_full(false);
  expect_nothing_lost();
}

TEST(OnlyCopy, TheDiskIsToldWhenNoOtherNeedHoldAWrite) {
  struct Noting : Storage {
    Stored load() override { return {}; }
    void write(const Batch& batch) override { only_copy = batch.only_copy; }
    bool only_copy = false;
  } disk;
  struct Idle : Application {
    void apply(LocalTime, const Committed&) override {}
    SnapshotPieces snapshot() override { return {}; }
    void restore(LocalTime, Index, std::span<const std::string>) override {}
    void on_leading(LocalTime, bool) override {}
  } application;
  DiskIo io(1);
  const auto log = make_raft({.roster = {0}}, io, disk, application, {});
  for (LocalTime now; !log->leading() && now < LocalTime{1s}; now += 1ms) {
    log->poll(now);
    for (const auto& job : std::exchange(io.jobs, {})) {
      job.work();
      job.done(now);
    }
  }
  ASSERT_TRUE(log->leading());
  EXPECT_TRUE(disk.only_copy);
}

TEST_F(BadDisk, TwoCorruptDisksNeedAForcedRecovery) {
  cluster.commit(a, 10);
  stop_all();
  cluster.disk(a).corrupt();
  cluster.disk(b).corrupt();
  start_all();
  EXPECT_FALSE(cluster.settle(3s));
  EXPECT_THAT(cluster.log(a).status().damage, testing::Not(IsEmpty()));
  cluster.start_epoch(c);
  expect_nothing_lost();
}

TEST_F(BadDisk, AForcedRecoveryWorksAloneAndTheOthersAdoptIt) {
  cluster.commit(a, 200);
  ASSERT_TRUE(cluster.settle());
  const auto kept = cluster.acknowledged;
  cluster.stop(c);
  cluster.commit(a, 50);
  stop_all();
  cluster.acknowledged = kept;  // the rest is what the operator agrees to lose

  cluster.start(c);
  const Epoch epoch = cluster.start_epoch(c);
  cluster.commit(cluster.await_leader(), 20);
  EXPECT_TRUE(cluster.log(c).status().alone);
  cluster.start(a);
  cluster.start(b);
  expect_nothing_lost();
  EXPECT_EQ(cluster.log(a).epoch(), epoch);
  EXPECT_EQ(cluster.state(a).size(), 220);
  EXPECT_FALSE(cluster.log(c).status().alone);

  cluster.stop(c);
  cluster.commit(cluster.await_leader(), 5);
  EXPECT_THAT(cluster.violations(a), IsEmpty());
}

TEST_F(BadDisk, AForcedRecoveryMayComeWhileASnapshotIsBuilt) {
  for (std::size_t entries = 115; entries < 135; ++entries) {
    Cluster single(1, {.roster = {0}, .snapshot_entries = 120});
    single.await_leader();
    for (std::size_t count = 0; count < entries; ++count, single.run(500us)) single.propose(0);
    single.start_epoch(0);
    single.commit(single.await_leader(), 150);
    EXPECT_THAT(single.violations(0), IsEmpty());
  }
}

TEST_F(BadDisk, ARestoreReplacesTheStateOnRunningReplicas) {
  cluster.commit(a, 10);
  cluster.acknowledged.clear();
  cluster.start_epoch(b, {{"one\ntwo\n", "three\n"}});
  cluster.run(1s);
  stop_all();
  start_all();
  expect_nothing_lost();
  EXPECT_THAT(cluster.state(c), ElementsAre("one", "two", "three"));
}

TEST_F(BadDisk, EveryReplicaSetsAsideTheLogThatANewEpochReplaces) {
  cluster.commit(a, 10);
  ASSERT_TRUE(cluster.settle());
  const Index last = cluster.log(a).status().last;
  cluster.acknowledged.clear();
  cluster.start_epoch(b, {{"one\n"}});
  ASSERT_TRUE(cluster.run_until([&] { return cluster.log(a).epoch() != 0 && cluster.log(c).epoch() != 0; }));
  ASSERT_TRUE(cluster.settle());
  for (const Replica id : {a, b, c}) {
    ASSERT_EQ(cluster.disk(id).set_aside().size(), 1);
    const Stored& kept = cluster.disk(id).set_aside().front();
    EXPECT_EQ(kept.ballot.epoch, 0);
    EXPECT_EQ(kept.snapshot.index + kept.entries.size(), last);
  }
}

TEST_F(BadDisk, AnEpochThatCannotBeWrittenHarmsNobody) {
  cluster.commit(a, 10);
  cluster.disk(b).set_full(true);
  cluster.start_epoch(b, {{"one\n"}});
  cluster.run(1s);
  cluster.stop(b);
  cluster.disk(b).set_full(false);
  cluster.start(b);
  expect_nothing_lost();
  EXPECT_EQ(cluster.log(b).epoch(), 0);
}

// The parameter says whether the replica that begins the epoch was the leader.
struct FailedEpoch : BadDisk, testing::WithParamInterface<bool> {
  Replica starter = GetParam() ? a : b;
  Replica other = GetParam() ? b : a;

  void carry_on() {
    cluster.run(1s);
    cluster.commit(cluster.log(c).leading() ? c : other, 10);
  }

  void hang_in_restore() {
    cluster.slow_disk(starter, 2 * kTimeToWriteEpoch);
    cluster.start_epoch(starter, {{"one\n"}});
    cluster.run(kTimeToWriteEpoch);
    cluster.slow_disk(starter, 0s);
  }
};

TEST_P(FailedEpoch, DoesNotBeginWhenTheDiskIsFreed) {
  for (Nanos since = 0ms; since < 5ms; since += 250us) {  // with and without another write under way
    cluster.propose(cluster.await_leader());
    cluster.run(since);
    cluster.disk(starter).set_full(true);
    cluster.start_epoch(starter, {{"one\n"}});
    carry_on();
    EXPECT_EQ(cluster.log(starter).status().epoch_error, "the disk is full");
    cluster.disk(starter).set_full(false);
    cluster.run(1s);
    expect_nothing_lost();
    ASSERT_EQ(cluster.log(starter).epoch(), 0);
  }
  stop_all();
  start_all();
  expect_nothing_lost();
}

TEST_P(FailedEpoch, DoesNotBeginWhenAHungDiskAnswers) {
  cluster.commit(a, 10);
  hang_in_restore();
  carry_on();
  cluster.run(2 * kTimeToWriteEpoch);
  expect_nothing_lost();
}

TEST_P(FailedEpoch, NorIfItsReplicaIsThenCutOff) {
  cluster.commit(a, 10);
  hang_in_restore();
  cluster.isolate(starter);
  cluster.run(2 * kTimeToWriteEpoch);
  EXPECT_FALSE(cluster.log(starter).serving());
  carry_on();
  cluster.heal();
  cluster.run(1s);
  expect_nothing_lost();
}

TEST_P(FailedEpoch, BeginsLateIfNobodyHasCarriedOn) {
  cluster.commit(a, 10);
  ASSERT_TRUE(cluster.settle());
  cluster.stop(c);
  hang_in_restore();
  cluster.run(2 * kTimeToWriteEpoch);
  ASSERT_TRUE(cluster.settle());
  EXPECT_THAT(cluster.state(other), ElementsAre("one"));
}

TEST_P(FailedEpoch, WithAQuorumUndoesNothingWheneverItsReplicaIsCutOff) {
  int carried_on = 0;
  int begun = 0;
  for (int step = 0; step < 80; ++step) {
    Cluster trial(step);
    const Replica leader = trial.await_leader();
    const Replica lone = GetParam() ? leader : (leader + 1) % 3;
    trial.commit(leader, 3);
    trial.start_epoch(lone, {{"one\n"}}, Beginning::with_quorum);
    trial.run(250us * step);
    trial.isolate(lone);
    trial.run(2 * kTimeToWriteEpoch);
    const auto next = trial.leader();
    const bool is_old = next && trial.log(*next).epoch() == 0;
    if (is_old) {
      ASSERT_FALSE(trial.log(lone).serving()) << step;
      trial.commit(*next, 3);
    } else {
      trial.acknowledged.clear();
    }
    ++(is_old ? carried_on : begun);
    trial.heal();
    trial.run(2s);
    ASSERT_TRUE(trial.settle()) << step;
    ASSERT_THAT(trial.violations(lone), IsEmpty()) << step;
    ASSERT_EQ(trial.state(lone).size(), is_old ? 6 : 1) << step;
  }
  EXPECT_GT(carried_on, 6);
  EXPECT_GT(begun, 6);
}

TEST_P(FailedEpoch, NorIfTwoOfFiveAreCutOff) {
  int carried_on = 0;
  for (int step = 0; step < 80; ++step) {
    Cluster five(step, {.roster = {0, 1, 2, 3, 4}});
    const Replica lone = (five.await_leader() + (GetParam() ? 0 : 1)) % 5;
    const Replica mate = (lone + 1) % 5;
    five.start_epoch(lone, {{"one\n"}}, Beginning::with_quorum);
    five.run(250us * step);
    five.lose = [&](Replica from, Replica to, const std::string&) {
      return (from == lone || from == mate) != (to == lone || to == mate);
    };
    five.run(2 * kTimeToWriteEpoch);
    for (Replica id = 0; id < 5; ++id) {
      if (!five.log(id).leading() || five.log(id).epoch() != 0) continue;
      five.commit(id, 3);
      ++carried_on;
    }
    five.lose = nullptr;
    five.run(2s);
    ASSERT_TRUE(five.settle()) << step;
    ASSERT_THAT(five.violations(lone), IsEmpty()) << step;
  }
  EXPECT_GT(carried_on, 6);
}

TEST_P(FailedEpoch, LeavesOneWholeHistoryWheneverItsDiskIsLost) {
  std::set<std::size_t> outcomes;
  for (int step = 0; step < 160; ++step) {
    Cluster trial(step);
    const Replica leader = trial.await_leader();
    const Replica lost = GetParam() ? leader : (leader + 1) % 3;
    trial.commit(leader, 3);
    trial.start_epoch(lost, {{"one\n"}}, step % 2 == 0 ? Beginning::with_quorum : Beginning::forced);
    trial.run(250us * step);
    trial.stop(lost);
    trial.disk(lost).erase();
    trial.run(step % 4 < 2 ? 0s : 3s);
    trial.start(lost);
    trial.run(1s);
    ASSERT_TRUE(trial.settle()) << step;
    outcomes.insert(trial.state(lost).size());
  }
  EXPECT_THAT(outcomes, ElementsAre(1, 3));
}

// Either the others have heard of it, and wait, or what they go on to confirm stands.
TEST_P(FailedEpoch, UndoesNothingWheneverItsReplicaCrashes) {
  int carried_on = 0;
  for (int step = 0; step < 200; ++step) {
    Cluster trial(step);
    const Replica leader = trial.await_leader();
    const Replica crashing = GetParam() ? leader : (leader + 1) % 3;
    trial.commit(leader, 3);
    trial.start_epoch(crashing, {{"one\n"}});
    const Nanos life = 250us * (step / 2);
    trial.run(std::max<Nanos>(life - 1ms, 0ns));
    trial.isolate(crashing);  // what it sends in its last moment never leaves its host
    trial.run(std::min<Nanos>(life, 1ms));
    const bool confirmed = trial.log(crashing).serving() && trial.log(crashing).epoch() != 0;
    trial.stop(crashing);
    trial.heal();
    trial.run(2s);
    if (const auto next = trial.leader(); next && trial.log(*next).epoch() == 0) {
      ASSERT_FALSE(confirmed);
      ++carried_on;
      trial.commit(*next, 3);
    } else {
      trial.acknowledged.clear();
    }
    for (Replica id = 0; id < 3; ++id) {
      if (step % 2 == 0) trial.stop(id);
      if (!trial.up(id)) trial.start(id);
    }
    trial.run(1s);
    ASSERT_TRUE(trial.settle()) << step;
    ASSERT_THAT(trial.violations(crashing), IsEmpty()) << step;
  }
  EXPECT_GT(carried_on, 6);
}

INSTANTIATE_TEST_SUITE_P(, FailedEpoch, testing::Bool());

}  // namespace
}  // namespace fabric::log
