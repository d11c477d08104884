// Restarts with another plant file, which may name other replicas.
#include <gmock/gmock.h>

#include "registry/log/bequest.h"
#include "tests/registry/log/cluster.h"

namespace fabric::log {
namespace {

using testing::IsEmpty;

void restart_as(Cluster& cluster, std::uint64_t origin, const Roster& roster) {
  for (Replica id = 0; id < Cluster::kMostReplicas; ++id) cluster.stop(id);
  cluster.set_origin(origin);
  cluster.set_roster(roster);
  for (const Replica id : roster) cluster.start(id);
}

bool elects_anyone(Cluster& cluster) {
  return cluster.run_until([&] { return cluster.leader().has_value(); }, 3s);
}

TEST(Origin, AMinorityOfTheVotersElectsNobodyAndMayGoBack) {
  for (const Roster& roster : {Roster{0}, Roster{0, 3, 4}}) {
    Cluster cluster(1);
    cluster.commit(cluster.await_leader(), 5);
    ASSERT_TRUE(cluster.settle());
    cluster.stop(0);
    cluster.commit(cluster.await_leader(), 5);
    restart_as(cluster, 1, roster);
    EXPECT_FALSE(elects_anyone(cluster));
    EXPECT_TRUE(cluster.log(0).status().voters_left_out);
    restart_as(cluster, 0, {0, 1, 2});
    ASSERT_TRUE(cluster.settle());
    EXPECT_THAT(cluster.violations(0), IsEmpty());
  }
}

TEST(Origin, OneThatTriesItAloneComesBackToWhatTheOthersConfirmed) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    Cluster cluster(seed);
    const Replica leader = cluster.await_leader();
    ASSERT_TRUE(cluster.settle());
    const Replica stray = (leader + 1) % 3;
    for (const Roster& roster : {Roster{stray}, Roster{0, 1, 2}}) {
      cluster.stop(stray);
      cluster.set_origin(roster.size() == 1 ? 1 : 0);
      cluster.set_roster(roster);
      cluster.start(stray);
      cluster.run(1s);
      if (roster.size() == 1) cluster.commit(leader, 5);
    }
    ASSERT_TRUE(cluster.settle());
    EXPECT_THAT(cluster.violations(stray), IsEmpty());
  }
}

TEST(Origin, WhatOneConfirmsAfterItsRecoveryOutranksTheLaterTermsOfThoseWhoReturn) {
  const Roster five{0, 1, 2, 3, 4};
  Cluster cluster(1, {.roster = five});
  const Replica lone = cluster.await_leader();
  cluster.commit(lone, 5);
  ASSERT_TRUE(cluster.settle());
  cluster.stop(lone);
  cluster.stop(cluster.await_leader());
  cluster.await_leader();
  restart_as(cluster, 1, {lone});
  ASSERT_FALSE(elects_anyone(cluster));
  cluster.start_epoch(lone);
  cluster.commit(cluster.await_leader(), 5);
  const std::vector<std::string> confirmed = cluster.state(lone);
  restart_as(cluster, 0, five);
  ASSERT_TRUE(cluster.settle());
  for (const Replica id : five) EXPECT_EQ(cluster.state(id), confirmed);
}

TEST(Origin, AnHeirThatLaggedGetsEveryEntryAndTheOthersCannotGoOnWithoutIt) {
  const LineageReader one_life{[](auto) { return 1U; }, [](auto) { return 1U; }};
  for (const std::size_t snapshot_entries : {3, 1000}) {
    Cluster cluster(1, {.snapshot_entries = snapshot_entries});
    ASSERT_TRUE(cluster.settle());
    cluster.stop(0);
    cluster.commit(cluster.await_leader(), 10);
    restart_as(cluster, 1, {});
    EXPECT_FALSE(bequeath({{"0", &cluster.disk(0)}}, "0", one_life));
    ASSERT_TRUE(bequeath({{"0", &cluster.disk(0)}, {"1", &cluster.disk(1)}}, "0", one_life));
    restart_as(cluster, 1, {0});
    cluster.commit(cluster.await_leader(), 5);
    for (const Roster& others : {Roster{1, 2}, Roster{1}}) {
      restart_as(cluster, 1 + others.size(), others);
      EXPECT_FALSE(elects_anyone(cluster));
    }
    restart_as(cluster, 0, {0, 1, 2});
    ASSERT_TRUE(cluster.settle());
    EXPECT_THAT(cluster.violations(2), IsEmpty());
  }
}

// Each file keeps some replicas, with whatever their disks held when they last ran.
TEST(Origin, NoSeriesOfRestartsLosesAnEntry) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(seed);
    Cluster cluster(seed, {.roster = {0, 1, 2, 3, 4, 5}});
    Roster voting = cluster.roster();
    ASSERT_TRUE(cluster.settle());
    for (int turn = 0; turn < 12; ++turn) {
      const std::uint64_t members = 1 + cluster.below(63);
      Roster roster;
      for (Replica id = 0; id < 6; ++id) {
        if ((members >> id & 1U) != 0) roster.push_back(id);
      }
      Roster kept;
      std::ranges::set_intersection(voting, roster, std::back_inserter(kept));
      restart_as(cluster, members, roster);
      const bool elected = elects_anyone(cluster);
      ASSERT_EQ(elected, 2 * kept.size() > voting.size());
      if (!elected) continue;
      voting = roster;
      ASSERT_TRUE(cluster.settle());
      ASSERT_THAT(cluster.violations(roster[0]), IsEmpty());
      if (roster.size() > 2) cluster.stop(roster[cluster.below(roster.size())]);
      cluster.commit(cluster.await_leader(), 3);
    }
  }
}

TEST(Origin, VotersThatWereStoredWithoutNamesAreCountedUntilALeaderNamesThem) {
  bool named = false;
  Cluster cluster(1, {.name_of = [&](Replica id) { return named ? std::to_string(id) : ""; }});
  cluster.commit(cluster.await_leader(), 5);
  named = true;
  restart_as(cluster, 1, {0});
  EXPECT_FALSE(elects_anyone(cluster));
  restart_as(cluster, 0, {0, 1, 2});
  ASSERT_TRUE(cluster.settle());
  restart_as(cluster, 2, {0, 3, 4});
  EXPECT_FALSE(elects_anyone(cluster));
}

TEST(Origin, OrNamedByTheApplicationsEntries) {
  bool named = false;
  Cluster cluster(1, {.name_of = [&](Replica id) { return named ? std::to_string(id) : ""; },
                      .stored_names{.in_entry = [](auto) {
                        return NamesReader::Names{"0", "1", "2"};
                      }}});
  cluster.commit(cluster.await_leader(), 5);
  ASSERT_TRUE(cluster.settle());
  named = true;
  restart_as(cluster, 1, {0, 3, 4});
  EXPECT_FALSE(elects_anyone(cluster));
  restart_as(cluster, 2, {0, 1, 4});
  EXPECT_TRUE(elects_anyone(cluster));
}

TEST(Origin, VotersThatAreRenamedWithTheirLogsStillCount) {
  for (const Replica moved : {1, 2, 3}) {
    Cluster cluster(1);
    ASSERT_TRUE(cluster.settle());
    cluster.stop(0);
    cluster.commit(cluster.await_leader(), 5);
    restart_as(cluster, 1, {});
    for (Replica id = 0; id < moved; ++id) cluster.disk(id + 3) = cluster.disk(id);
    restart_as(cluster, 1, {3, 4, 5});
    ASSERT_EQ(elects_anyone(cluster), moved > 1);
    ASSERT_EQ(cluster.log(3).status().voters_left_out, moved == 1);
    if (moved == 1) continue;
    ASSERT_TRUE(cluster.settle());
    EXPECT_THAT(cluster.violations(3), IsEmpty());
  }
}

TEST(Origin, VotersThatHadLeftDoNotPassForRenamedOnes) {
  Cluster cluster(1, {.roster = {0, 1, 2, 3, 4}});
  ASSERT_TRUE(cluster.settle());
  cluster.set_roster({0, 1, 2});
  for (Replica id = 0; id < 5; ++id) cluster.tell_roster(id);
  cluster.run(2s);
  ASSERT_EQ(cluster.log(0).status().voters, cluster.roster());
  restart_as(cluster, 1, {});
  cluster.disk(3) = cluster.disk(4) = cluster.disk(0);  // as if they had stored the entry that removed them
  restart_as(cluster, 1, {0, 3, 4});
  EXPECT_FALSE(elects_anyone(cluster));
}

}  // namespace
}  // namespace fabric::log
