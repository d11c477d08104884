// What a replica does while its oscillator is wrong.
#include <gtest/gtest.h>

#include "tests/registry/core/rig.h"

namespace fabric::test {
namespace {

// The rig's oscillators are perfect, so plant time is true time.
class ReplicaTime : public testing::TestWithParam<Nanos>, public Rig {
 protected:
  static constexpr Nanos kSlack = 10ms;

  void SetUp() override { start(); }

  PlantTime time() const { return PlantTime{sim.now().time_since_epoch()}; }
  void step(ProcessId replica) {
    sim.inject(
        {.kind = FaultKind::clock_step, .start = sim.now(), .targets = {replica}, .amount = GetParam()});
  }

  void expect_true_dates(ProcessId replica) {
    bool confirmed = false;
    for (const TrueTime end = sim.now() + 2s; sim.now() < end; run(7ms)) {
      const PlantTime sent = time();
      const auto read = status(replica);
      confirmed = read->confirmed();
      ASSERT_LE(read->time() - time(), kSlack);
      ASSERT_TRUE(!confirmed || read->time() >= sent - kSlack);
    }
    EXPECT_TRUE(confirmed);
  }
};

TEST_P(ReplicaTime, NoStatusIsDatedByASteppedClock) {
  for (const ProcessId replica : {follower(), leader()}) {
    step(replica);
    expect_true_dates(replica);
  }
}

TEST_P(ReplicaTime, AStepCannotHideInAStall) {
  const ProcessId replica = follower();
  sim.set_paused(replica, true);
  run(100ms);
  step(replica);
  run(200ms);
  sim.set_paused(replica, false);
  expect_true_dates(replica);
}

TEST_P(ReplicaTime, ALeaderThatHasSteppedPutsNoTakeOffForLong) {
  const ProcessId replica = leader();
  step(replica);
  run(GetParam() > 1s ? 400ms : 0ms);  // after such a gap it has first to find its quorum again
  for (const char* source : {"cam2", "cam3", "cam4"}) {
    const Answer answer = submit(replica, {.id = source, .routes = {route("mon1", source)}});
    ASSERT_EQ(answer->outcome, Outcome::accepted) << answer->reason;
    EXPECT_LE(answer->asked - time(), kSlack);
    run(300ms);
    EXPECT_EQ(playing("mon1"), std::string(source) + " " + source);
  }
}

TEST_P(ReplicaTime, ALeaderThatHasSteppedRefusesNoTimelyCancel) {
  const Answer answer = submit({.id = "a", .frame = frame_in(500ms), .routes = {route("mon1", "cam2")}});
  ASSERT_EQ(answer->outcome, Outcome::accepted);
  step(leader());
  run(280ms);
  EXPECT_EQ(cancel("a")->outcome, Outcome::accepted);
  run(1s);
  EXPECT_EQ(playing("mon1"), "cam1 cam1");
}

TEST_P(ReplicaTime, EventsAreNotDatedAhead) {
  const ProcessId replica = follower();
  sim.inject({.kind = FaultKind::essence_loss,
              .start = sim.now(),
              .targets = {process("in")},
              .flows = {route("mon1", "cam1").flows}});
  run(100ms);
  step(replica);
  std::size_t seen = 0;
  for (int round = 0; round < 40; ++round, run(50ms)) {
    const registry::Annals annals = registry(replica).annals();
    const auto& events = annals.of(registry::Topic::flow);
    for (; seen < events.end(); ++seen) EXPECT_LE(events[seen].time - time(), kSlack);
  }
  EXPECT_GT(seen, 0U);
}

INSTANTIATE_TEST_SUITE_P(Steps, ReplicaTime,
                         testing::Values(50us, 15ms, 200ms, 1500ms, Nanos{1h}, -15ms, -200ms, -Nanos{1h}));

TEST(StalledReplica, ConfirmsStatusAlmostAtOnce) {
  Rig rig;
  rig.start();
  const ProcessId replica = rig.follower();
  rig.sim.set_paused(replica, true);
  rig.run(50ms);
  rig.sim.set_paused(replica, false);
  const TrueTime resumed = rig.sim.now();
  EXPECT_TRUE(rig.status(replica)->confirmed());
  EXPECT_LT(rig.sim.now() - resumed, 50ms);
}

}  // namespace
}  // namespace fabric::test
