#include "tests/clock/plants.h"
#include "tests/known_issue.h"

namespace fabric::test {
namespace {

// Real stamps are sometimes late, and then one more exchange is needed.
constexpr Nanos kRoomyAllowance = 16ms;

class TwoPlanes : public testing::Test {
 protected:
  void SetUp() override {
    network.allowance = kRoomyAllowance;
    settle(network);
  }

  Network network{two_planes()};
};

TEST_F(TwoPlanes, ALinkWhoseMessagesAreMostlyALittleLateIsNotMeasuredAfresh) {
  network.way("west", "west-red").sluggish = 0.7;
  const Tally tally = network.run(10s);
  EXPECT_EQ(network.total("clock_link_jumps"), 0U);
  EXPECT_EQ(tally.muted, 0U);
  EXPECT_EQ(tally.out_of_bound, 0U);
}

TEST_F(TwoPlanes, AStepAmongMessagesThatAreALittleLateNeverLeaks) {
  for (const Nanos size : {5us, -5us, 9us, -9us, 22us, -22us}) {
    SCOPED_TRACE(size.count());
    network.way("west", "west-red").sluggish = network.way("west", "west-blue").sluggish = 0.7;
    EXPECT_EQ(network.run(300ms).leaked, 0U);
    network["west"].step(network.now(), size);
    EXPECT_EQ(network.run(300ms).leaked, 0U);
    network.way("west", "west-red").sluggish = network.way("west", "west-blue").sluggish = 0;
    expect_recovery(network);
  }
}

class StepIn : public testing::TestWithParam<const char*> {};

TEST_P(StepIn, NeverLeaksAtAnySizeOrPhase) {
  Network network(two_planes(1), 1);
  network.allowance = kRoomyAllowance;
  settle(network);
  Dice dice(7);
  for (const Nanos size :
       std::initializer_list<Nanos>{1us, 2500ns, 3500ns, 5us, 9us, 15us, 22us, 100us, 3ms}) {
    for (const int sign : {1, -1}) {
      SCOPED_TRACE(sign * size.count());
      network[GetParam()].step(network.now() + dice.between(0ms, 20ms), sign * size);
      expect_recovery(network);
    }
  }
  EXPECT_EQ(network.total("clock_time_steps"), 0U);
}

TEST_P(StepIn, WhileItsLinksAreMeasuredAfreshCostsNoMoreThanAnother) {
  Network network(two_planes(4), 4);
  network.allowance = kRoomyAllowance;
  settle(network);
  Dice dice(8);
  for (const Nanos second : std::initializer_list<Nanos>{2us, -3us, 4us, -5us, 5us, -7us, 40us}) {
    SCOPED_TRACE(second.count());
    network[GetParam()].step(network.now(), 30us);
    EXPECT_EQ(network.run(dice.between(150ms, 500ms)).leaked, 0U);
    network[GetParam()].step(network.now(), second);
    expect_recovery(network);
  }
}

TEST_P(StepIn, ThatIsTooSmallToNoticeHardlyWidensABound) {
  Network network(two_planes(6), 6);
  network.allowance = kRoomyAllowance;
  settle(network);
  Dice dice(9);
  for (const Nanos size : {1500ns, -2000ns, 2400ns, -2400ns}) {
    SCOPED_TRACE(size.count());
    network[GetParam()].step(network.now() + dice.between(0ms, 50ms), size);
    const Tally tally = network.run(4s);
    EXPECT_EQ(tally.leaked, 0U);
    EXPECT_LT(tally.worst_bounds, 10us);
  }
}

// It would make the first round trip too short, and all later ones would count as a change of path.
TEST_P(StepIn, BeforeAnyRoundTripIsKnownLeavesNoTrace) {
  for (const Nanos at : {90ms, 170ms, 260ms, 370ms}) {
    SCOPED_TRACE(at.count());
    Network network(two_planes(5), 5);
    network.allowance = kRoomyAllowance;
    network[GetParam()].step(network.now() + at, 30us);
    settle(network);
    const Tally tally = network.run(2s);
    expect_clean(tally);
    EXPECT_LT(tally.worst_bounds, 8us);
  }
}

TEST_P(StepIn, IsUndoneWhenItIsHuge) {
  for (const Nanos size : std::initializer_list<Nanos>{50ms, -50ms, 700ms, -700ms, 1h, -1h}) {
    SCOPED_TRACE(size.count());
    Network network(two_planes(2), 2);
    network.allowance = kRoomyAllowance;
    settle(network, 1s);
    const Nanos before = network.plant_offset("east");
    network[GetParam()].step(network.now(), size);
    expect_recovery(network);
    EXPECT_LT(abs(network.plant_offset(GetParam()) - before), 1ms);
  }
}

TEST_P(StepIn, RateNeverLeaks) {
  Network network(two_planes(3), 3);
  network.allowance = kRoomyAllowance;
  settle(network);
  for (const double ppm : {0.3, -1.0, 3.0, -10.0, 100.0}) {
    SCOPED_TRACE(ppm);
    network[GetParam()].oscillator.change_rate(network.now(), ppm);
    EXPECT_EQ(network.run(12s).leaked, 0U);
    expect_clean(network.run(2s));
  }
}

INSTANTIATE_TEST_SUITE_P(Each, StepIn, testing::Values("west", "west-red", "core-red"));

TEST_F(TwoPlanes, AStepInARouterMutesNothing) {
  for (const char* router : {"west-red", "core-red", "core-blue"}) {
    network[router].step(network.now(), 100us);
    expect_clean(network.run(5s));
  }
}

TEST_F(TwoPlanes, AnyOneLinkCanGo) {
  for (const Link& link : network.plant().links) {
    const std::string& a = network.plant().processes[link.a].name;
    const std::string& b = network.plant().processes[link.b].name;
    SCOPED_TRACE(testing::Message() << a << " to " << b);
    network.cut(a, b);
    expect_clean(network.run(2s));
    network.cut(a, b, false);
    expect_clean(network.run(2s));
  }
}

TEST_F(TwoPlanes, TheRootCanStallForAnyTime) {
  for (const Nanos stall : {30ms, 300ms, 450ms, 600ms, 900ms, 1100ms, 3000ms}) {
    SCOPED_TRACE(stall.count());
    network[network.state("west").root].paused_until = network.now() + stall;
    expect_clean(network.run(stall + 4s));
  }
}

TEST_F(TwoPlanes, ARestartedSourceRejoins) {
  network["west"].start(network.now());
  EXPECT_LT(network.run_until_locked(), 1s);
  expect_recovery(network);
}

TEST_F(TwoPlanes, OnePathTurningAsymmetricIsAvoided) {
  network.way("core-red", "west-red").impairment.delay += 60us;
  expect_clean(network.run(5s));
  EXPECT_EQ(network.state("west").parents.at(0), network.id("west-blue"));
}

TEST_F(TwoPlanes, EveryPathTurningAsymmetricMutesUntilItIsOver) {
  for (const Nanos change : {60us, -60us}) {
    const auto shift = [&](Nanos by) {
      for (const char* plane : {"red", "blue"}) {
        network.way(std::string("core-") + plane, std::string("west-") + plane).impairment.delay += by;
      }
    };
    shift(change);
    EXPECT_EQ(network.run(5s).leaked, 0U);
    EXPECT_GT(network.state("west").bound, 30us);
    shift(-change);
    expect_recovery(network);
  }
}

TEST_F(TwoPlanes, AsymmetryThatCreepsInNeverLeaks) {
  for (int step = 0; step < 300; ++step) {
    network.way("core-red", "west-red").impairment.delay -= 200ns;
    network.way("core-blue", "west-blue").impairment.delay -= 200ns;
    ASSERT_EQ(network.run(100ms).leaked, 0U);
  }
  EXPECT_GT(network.state("west").bound, 25us);
}

TEST_F(TwoPlanes, APathThatGrowsAlikeBothWaysIsUsedAgain) {
  network.cut("core-blue", "west-blue");
  network.way("core-red", "west-red").impairment.delay += 3ms;
  network.way("west-red", "core-red").impairment.delay += 3ms;
  expect_recovery(network);
}

TEST_F(TwoPlanes, LossOnEveryLinkMutesNothing) {
  for (ProcessId id = 0; id < network.plant().processes.size(); ++id) {
    for (Host::Way& way : network[id].ways) way.impairment.loss = 0.01;
  }
  expect_clean(network.run(30s));
}

std::uint64_t muted_by_loss_on_every_link(std::uint64_t seed) {
  Network network(two_planes(seed), seed);
  settle(network);
  for (ProcessId id = 0; id < network.plant().processes.size(); ++id) {
    for (Host::Way& way : network[id].ways) way.impairment.loss = 0.01;
  }
  return network.run(30s).muted;
}

// At their usual pace, sources would have about 90 pairs of frames muted.
TEST(LossOnEveryLink, SeldomMutesWhateverTheSeed) {
  std::uint64_t muted = 0;
  for (std::uint64_t seed = 0; seed < 10; ++seed) muted += muted_by_loss_on_every_link(seed);
  EXPECT_LE(muted, 20U);
}

TEST(LossOnEveryLink, KnownIssueMutesWithSomeSeeds) {
  const test::KnownIssue issue("frames were muted");
  for (std::uint64_t seed = 0; seed < 100; ++seed)
    ASSERT_EQ(muted_by_loss_on_every_link(seed), 0U) << "frames were muted with seed " << seed;
}

TEST_F(TwoPlanes, TheBoundGrowsInHoldoverAndStaysTrue) {
  network.isolate("west");
  const Tally tally = network.run(120s);
  EXPECT_EQ(tally.out_of_bound, 0U);
  EXPECT_EQ(tally.leaked, 0U);
  EXPECT_TRUE(network.state("west").holdover);
  EXPECT_GT(network.state("west").bound, 100us);
  network.isolate("west", false);
  expect_recovery(network);
  EXPECT_EQ(network.total("clock_time_steps"), 0U);
}

TEST_F(TwoPlanes, ASiteThatWasCutOffGivesWayToThePlant) {
  const ProcessId root = network.state("east").root;
  const auto cut_site = [&](bool cut) {
    network.cut("core-red", "west-red", cut);
    network.cut("core-blue", "west-blue", cut);
  };
  cut_site(true);
  EXPECT_EQ(network.run(100s).leaked, 0U);
  EXPECT_NE(network.state("west").root, root);
  cut_site(false);
  expect_recovery(network);
  EXPECT_EQ(network.state("west").root, root);
  EXPECT_EQ(network.total("clock_time_steps"), 0U);
}

// Also where the root gives way, or a router starts, while the queues stand.
TEST_F(TwoPlanes, AQueueOnEveryPathMovesNoClock) {
  const auto queue = [&](Nanos by) {
    network.way("core-red", "west-red").impairment.delay += by;
    network.way("core-blue", "west-blue").impairment.delay += by;
  };
  const auto run_steadily = [&](Nanos span) {
    for (; span > 0ns; span -= 100ms) {
      ASSERT_EQ(network.run(100ms).leaked, 0U);
      ASSERT_LT(abs(network.plant_offset("west") - network.plant_offset("east")), 200us);
    }
  };
  queue(34ms);
  run_steadily(3s);
  network["west-red"].start(network.now());
  run_steadily(3s);
  network.cut("core-red", "west-red");
  network.cut("core-blue", "west-blue");
  run_steadily(3s);
  network.cut("core-red", "west-red", false);
  network.cut("core-blue", "west-blue", false);
  queue(-34ms);
  expect_recovery(network);
  EXPECT_EQ(network["west"].counter("clock_time_steps"), 0U);
}

TEST(TwoParents, CatchAnAsymmetryThatWasNeverDeclared) {
  Network network(on_many_machines(two_planes()));
  network.way("west-red", "west").impairment.delay += 60us;
  settle(network);
  const Tally tally = network.run(10s);
  EXPECT_EQ(tally.leaked, 0U);
  EXPECT_GT(network.state("west").bound, 30us);
}

// On one host the plant file gives the whole delay, so the longer link need not widen the bound.
TEST(TwoParents, KeepTimeOnOneHostThoughOneLinkIsLongerOneWay) {
  Network network(two_planes());
  network.way("west-red", "west").impairment.delay += 60us;
  settle(network);
  const Tally tally = network.run(10s);
  EXPECT_EQ(tally.leaked, 0U);
  EXPECT_EQ(tally.out_of_bound, 0U);
}

class Jitter : public testing::TestWithParam<int> {};

TEST_P(Jitter, ThatIsNotCorrectedWidensTheBoundHonestly) {
  for (std::uint64_t seed = 0; seed < 5; ++seed) {
    Plant plant = two_planes(seed);
    for (Link& link : plant.links) {
      link.ptp_aware = false;
      link.injected.a_to_b.jitter = link.injected.b_to_a.jitter = link.a_to_b.spread = link.b_to_a.spread =
          Nanos{GetParam() * 1us};
    }
    Network network(plant, seed);
    ASSERT_LT(network.run_until_locked(), 5s);
    const Tally tally = network.run(10s);
    EXPECT_EQ(tally.out_of_bound, 0U);
    EXPECT_EQ(tally.leaked, 0U);
    EXPECT_FALSE(network.state("west").holdover);
  }
}

INSTANTIATE_TEST_SUITE_P(Microseconds, Jitter, testing::Values(3, 10, 50, 500, 3000));

}  // namespace
}  // namespace fabric::test
