// What a clock that has lost the time, or never had it, takes from its neighbours.
#include "tests/clock/plants.h"

namespace fabric::test {
namespace {

void delay_into_west(Network& network, Nanos by) {
  for (const char* router : {"west-red", "west-blue"}) network.way(router, "west").impairment.delay += by;
}

class HiddenDelay : public testing::TestWithParam<Nanos> {};

TEST_P(HiddenDelay, IsRememberedByWhicheverEndDidNotRestart) {
  Network network(on_many_machines(two_planes()));
  network.allowance = 16ms;
  settle(network);
  delay_into_west(network, GetParam());
  for (const char* name : {"west", "west-red", "west-blue", "west"}) {
    SCOPED_TRACE(name);
    network[name].start(network.now());
    EXPECT_EQ(network.run(3s).leaked, 0U);
  }
  delay_into_west(network, -GetParam());
  expect_recovery(network);
}

TEST_P(HiddenDelay, IsRememberedIfBothEndsRestart) {
  Network network(on_many_machines(two_planes()));
  network.allowance = 16ms;
  settle(network);
  delay_into_west(network, GetParam());
  for (int round = 0; round < 3; ++round) {
    for (const char* name : {"west", "west-red", "west-blue"}) network[name].start(network.now());
    EXPECT_EQ(network.run(3s).leaked, 0U);
  }
  delay_into_west(network, -GetParam());
  expect_recovery(network);
}

// Each end gives the other its figure, which outlasts the loss of one disk after another.
TEST_P(HiddenDelay, IsRememberedIfThePlantRestartsWithOneEndsDisk) {
  Network network(on_many_machines(two_planes()));
  network.allowance = 16ms;
  settle(network);
  delay_into_west(network, GetParam());
  const auto restart_all = [&] {
    for (ProcessId id = 0; id < network.plant().processes.size(); ++id) network[id].start(network.now());
    return network.run(4s).leaked;
  };
  EXPECT_EQ(restart_all(), 0U);
  network["west"].disk.clear();
  EXPECT_EQ(restart_all(), 0U);
  network["west-red"].disk = R"({"west": 1})";
  network["west-blue"].disk.resize(20);
  EXPECT_EQ(restart_all(), 0U);
  delay_into_west(network, -GetParam());
  expect_recovery(network);
}

// Its first round trip then has a doubt as large as the delay.
TEST_P(HiddenDelay, ShowsIfItBeginsWhileALinkIsFirstMeasured) {
  for (const bool core_too : {false, true}) {
    for (const Nanos after : {20ms, 100ms, 300ms}) {
      SCOPED_TRACE(testing::Message() << after.count() << ", core too: " << core_too);
      Network network(on_many_machines(two_planes()));
      network.allowance = 16ms;
      settle(network);
      for (const char* name : {"west", "west-red", "west-blue"}) network[name].start(network.now());
      if (core_too) {
        for (const char* name : {"core-red", "core-blue"}) network[name].start(network.now());
      }
      network.run(after);
      delay_into_west(network, GetParam());
      EXPECT_EQ(network.run(600ms).leaked, 0U);
      network["west"].start(network.now());
      EXPECT_EQ(network.run(6s).leaked, 0U);
      delay_into_west(network, -GetParam());
      expect_recovery(network);
    }
  }
}

TEST_P(HiddenDelay, ShowsAgainstThePlantFileAtLaunch) {
  Plant declared = on_many_machines(two_planes());
  for (Link& link : declared.links) {
    link.a_to_b.steady += 5us;
    link.b_to_a.steady += 5us;
  }
  for (const Plant& plant : {two_planes(), declared}) {
    Network network(plant);
    network.allowance = 16ms;
    delay_into_west(network, GetParam());
    settle(network);
    delay_into_west(network, -GetParam());
    expect_recovery(network);
  }
}

INSTANTIATE_TEST_SUITE_P(OneWay, HiddenDelay, testing::Values(45us, 1ms));

TEST(ARouterWithManyLinks, GetsBackTheFirstRoundTripOfEach) {
  const Plant plant = on_many_machines(parse_plant(R"(
    house_rate = 50
    formats.mono = { channels = 1, encoding = "L16", packet_time = "1ms" }
    defaults.link = { max_asymmetry = "1us" }
    router = [{ name = "hub" }]
    registry = [{ name = "registry" }]
    node = [{ name = "idle{1..40}" }, { name = "{west,east}" }]
    link = [{ a = "hub", b = ["registry", "idle{1..40}", "west", "east"] }]
    source = [{ name = "mic{1..2}", node = "{west,east}", audio = "mono" }]
  )",
                                                   "many-links", 0));
  Network network(plant);
  network.allowance = 16ms;
  settle(network);
  network.way("hub", "west").impairment.delay += 100us;
  for (const char* name : {"hub", "west"}) network[name].start(network.now());
  EXPECT_EQ(network.run(4s).leaked, 0U);
  network.way("hub", "west").impairment.delay -= 100us;
  expect_recovery(network);
}

// Its links were made longer alike both ways, while they were down.
class Recabled : public testing::Test {
 protected:
  void SetUp() override {
    network.allowance = 16ms;
    settle(network);
    network.isolate("west");
    network.run(2s);
    EXPECT_NE(cause("west", 0), "");
    for (const char* router : {"west-red", "west-blue"}) {
      network.way(router, "west").impairment.delay += 100us;
      network.way("west", router).impairment.delay += 100us;
    }
    network.isolate("west", false);
    network.run(5s);
  }

  std::string_view cause(const char* name, PortId port) {
    return network[name].clock->neighbour(port).why_not_to_measure(network[name].local());
  }

  void restart_all() {
    for (ProcessId id = 0; id < network.plant().processes.size(); ++id) network[id].start(network.now());
    network.run(4s);
  }

  void measure_at_west() {
    for (PortId port = 0; port < 2; ++port) {
      ASSERT_EQ(cause("west", port), "");
      network["west"].clock->measure_afresh(port);
    }
  }

  Network network{on_many_machines(two_planes())};
};

TEST_F(Recabled, ALinkMutesThroughRestartsUntilOneEndMeasuresItAfresh) {
  restart_all();
  EXPECT_GT(network.run(1s).muted, 0U);
  measure_at_west();
  expect_recovery(network);
  restart_all();
  expect_clean(network.run(2s));
}

TEST_F(Recabled, AnOldDiskGivesWayToTheLaterMeasurement) {
  const std::string old = network["west"].disk;
  measure_at_west();
  expect_recovery(network);
  network["west"].disk = old;
  restart_all();
  expect_clean(network.run(2s));
}

TEST_F(Recabled, ARoundTripThatTheFileDoesNotAllowIsNotTaken) {
  delay_into_west(network, 5ms);
  network.run(5s);
  EXPECT_NE(cause("west", 0).find("longer than the plant file allows"), std::string_view::npos);
}

TEST(ALinkThatIsCrossedSeldom, CanBeMeasuredAfreshAtAnyMoment) {
  Network network(two_planes());
  settle(network);
  const Host& registry = network["registry"];
  for (int turn = 0; turn < 100; ++turn) {
    network.run(14ms);
    ASSERT_EQ(registry.clock->neighbour(0).why_not_to_measure(registry.local()), "");
  }
}

TEST(UndeclaredLatency, MutesNothingThroughRestarts) {
  Network network(on_many_machines(two_planes()));
  network.allowance = 16ms;
  for (ProcessId id = 0; id < network.plant().processes.size(); ++id) {
    for (Host::Way& way : network[id].ways) way.impairment.delay += 300us;
  }
  settle(network);
  const Nanos before = network.run(2s).worst_bounds;
  for (const char* name : {"west", "west-red", "west-blue", "core-blue"}) {
    network[name].start(network.now());
    expect_recovery(network);
  }
  EXPECT_LT(network.run(2s).worst_bounds, before + 1us);
}

// As when the virtual machine that holds it all is suspended.
TEST(AfterTheWholePlantStalls, AProcessThatStartsTakesTheOthersTime) {
  Network network(two_planes());
  network.allowance = 16ms;
  settle(network);
  const Nanos before = network.plant_offset("east");
  for (ProcessId id = 0; id < network.plant().processes.size(); ++id)
    network[id].paused_until = network.now() + 45s;
  network.run(45s + 500ms);
  network["west"].oscillator.step(network.now(), 50ms);
  network["west"].start(network.now());
  EXPECT_EQ(network.run(8s).leaked, 0U);
  for (const char* name : {"west", "east"}) EXPECT_LT(abs(network.plant_offset(name) - before), 2ms) << name;
  expect_clean(network.run(2s));
}

class SteppedWhileCutOff : public testing::TestWithParam<Nanos> {
 protected:
  void SetUp() override {
    network.allowance = 16ms;
    settle(network);
    before = network.plant_offset("east");
  }

  void isolate_all(bool cut) {
    for (const Process& process : network.plant().processes) network.isolate(process.name, cut);
  }

  void expect_steady(Nanos span, std::initializer_list<const char*> names) {
    for (; span > 0ns; span -= 100ms) {
      ASSERT_EQ(network.run(100ms).leaked, 0U);
      for (const char* name : names) ASSERT_LT(abs(network.plant_offset(name) - before), 1ms) << name;
    }
  }

  Network network{two_planes()};
  Nanos before{0};
};

TEST_P(SteppedWhileCutOff, TheBestRouterLeavesTheTimeToASoundClock) {
  isolate_all(true);
  network.run(2s);
  network["core-red"].step(network.now(), GetParam());
  network.run(1s);
  isolate_all(false);
  expect_steady(8s, {"west", "east"});
  expect_steady(1s, {"core-red"});
  expect_clean(network.run(2s));
}

TEST_P(SteppedWhileCutOff, EvenIfOnlyRestartedRoutersLieBetween) {
  isolate_all(true);
  network.run(2s);
  network["core-red"].step(network.now(), GetParam());
  network.run(1s);
  for (const char* name : {"core-blue", "west-red", "west-blue", "east-red", "east-blue", "registry"}) {
    network[name].oscillator.step(network.now(), 50ms);  // as after running free for an hour
    network[name].start(network.now());
  }
  isolate_all(false);
  expect_steady(8s, {"west", "east"});
  expect_steady(1s, {"core-red"});
}

// Each part has gone on without the other, and neither had a root to continue from.
TEST_P(SteppedWhileCutOff, ItsPartOfThePlantGivesWay) {
  isolate_all(true);
  network.run(2s);
  for (const char* name : {"core-red", "registry"}) network[name].step(network.now(), GetParam());
  network.run(1s);
  isolate_all(false);
  network.isolate("core-red");
  network.cut("core-red", "registry", false);
  expect_steady(6s, {"west", "east"});
  network.isolate("core-red", false);
  expect_steady(3s, {"west", "east"});
  expect_steady(1s, {"core-red"});
}

TEST_P(SteppedWhileCutOff, APartThatStartsAfreshGivesWay) {
  network.isolate("west-red");
  network.isolate("west");
  network.cut("west", "west-red", false);
  for (const char* name : {"west-red", "west"}) network[name].step(network.now(), GetParam());
  network.run(10ms);
  for (const char* name : {"west-red", "west"}) network[name].start(network.now());
  network.run(4s);
  network.isolate("west-red", false);
  network.isolate("west", false);
  expect_steady(3s, {"core", "east"});
  expect_steady(1s, {"west"});
}

INSTANTIATE_TEST_SUITE_P(By, SteppedWhileCutOff, testing::Values(500ms, -500ms, Nanos{1h}, -Nanos{1h}));

}  // namespace
}  // namespace fabric::test
