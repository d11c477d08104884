// A disk from an earlier life of the plant.
#include "tests/registry/core/operations.h"

namespace fabric::test {
namespace {

using testing::ElementsAre;

class EarlierLife : public Operations {
 protected:
  // The trial has more terms, so its log would win any election.
  void live_twice(bool recover_trial = false) {
    submit(lock("ada", "mon2"));
    for (int round = 0; round < 3; ++round) restart_replicas();
    if (recover_trial) recover(odd);
    trial = sim.disk(odd);
    for (ProcessId id = 0; id < plant.processes.size(); ++id) sim.kill(id, true);
    for (const ProcessId id : plant.replicas) sim.disk(id).erase();
    start();
    real = lock("ada", "mon1");
    ASSERT_EQ(submit(real)->outcome, Outcome::accepted);
    run(100ms);
  }

  void restart_replicas(const std::function<void()>& meanwhile = [] {}) {
    for (const ProcessId id : plant.replicas) sim.kill(id, true);
    meanwhile();
    for (const ProcessId id : plant.replicas) sim.start(id);
    run(4s);
  }

  void recover(ProcessId at) {
    on(at, [this, at](LocalTime now) { registry(at).log().start_epoch(now, 0); });
    run(2s);
  }

  Outcome real_lock_at(ProcessId at) {
    return ask<SalvoResult>(at, [&](LocalTime now, auto done) { registry(at).lookup(now, real.id, done); })
        ->outcome;
  }

  const ProcessId good = plant.replicas[0];
  const ProcessId odd = plant.replicas[2];
  log::MemoryStorage trial;
  SalvoRequest real;
};

TEST_F(EarlierLife, ItsLogIsNeverTheFullerOne) {
  live_twice(true);
  for (const ProcessId id : plant.replicas) sim.kill(id, true);
  sim.disk(odd) = trial;
  for (const ProcessId id : {good, odd}) sim.start(id);
  run(5s);
  EXPECT_EQ(registry(good).fuller_replica(), std::nullopt);
  EXPECT_EQ(registry(odd).fuller_replica(), good);
}

// Its term is the latest, so it would win the election.
TEST_F(EarlierLife, OneThatEndedBeforeItsFirstCommitOverwritesNothing) {
  live_twice();
  pb::Entry first;
  first.set_format(registry::kStoredFormat);
  first.mutable_catalog()->set_lineage(7);
  restart_replicas([&] {
    sim.disk(odd).erase();
    sim.disk(odd).write({.ballot = log::Ballot{0, 99},
                         .first = 1,
                         .entries = {{99, std::make_shared<const std::string>(first.SerializeAsString())}}});
  });
  EXPECT_EQ(real_lock_at(good), Outcome::accepted);
}

TEST_F(EarlierLife, ItIsKeptOutWhileTheOthersServe) {
  live_twice();
  sim.kill(odd, true);
  run(1s);
  sim.disk(odd) = trial;
  sim.start(odd);
  run(4s);
  EXPECT_EQ(real_lock_at(good), Outcome::accepted);
  EXPECT_FALSE(registry(odd).log().serving());
  EXPECT_THAT(registry(good).log().status().strangers, ElementsAre(odd));
  EXPECT_EQ(sim.disk(odd).entry_count(), trial.entry_count());
}

TEST_F(EarlierLife, AfterAPowerCutItOverwritesNothingWhateverItsEpoch) {
  for (const bool recovered : {false, true}) {
    live_twice(recovered);
    restart_replicas([&] { sim.disk(odd) = trial; });
    EXPECT_EQ(real_lock_at(good), Outcome::unknown);
    EXPECT_THAT(registry(good).log().status().awaited, ElementsAre(odd));
    restart_replicas([&] { sim.disk(odd).erase(); });
    EXPECT_EQ(real_lock_at(odd), Outcome::accepted);
  }
}

TEST_F(EarlierLife, AForcedRecoveryDecidesBetweenThem) {
  live_twice(true);
  restart_replicas([&] { sim.disk(odd) = trial; });
  recover(good);
  EXPECT_EQ(real_lock_at(odd), Outcome::accepted);
}

}  // namespace
}  // namespace fabric::test
