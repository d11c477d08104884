#include "base/time/rate.h"
#include "tests/clock/plants.h"

namespace fabric::test {
namespace {

// Two leaders at opposite ends, 30 us and 9 ppb apart, and one clock in between that keeps neither's time.
Plant with_leaders() {
  Plant plant = two_planes();
  plant.processes[plant.process_ids.at("west-red")].clock = {.priority = 1};
  plant.processes[plant.process_ids.at("east-blue")].clock = {
      .offset = 30us, .drift_ppm = 0.009, .priority = 2};
  return plant;
}

class Leaders : public testing::Test {
 protected:
  void SetUp() override {
    network.allowance = 16ms;
    settle(network, 30s);
  }

  void rank(const std::string& name, std::uint8_t priority, bool insist) {
    network[name].clock->set_rank(network[name].local(), priority, insist);
  }

  Nanos from_oscillator_of(const std::string& name) {
    const Nanos own =
        network[name].oscillator.read(network.now()).time_since_epoch() - network.now().time_since_epoch();
    return abs(network.plant_offset("core") - own);
  }

  // Returns the fastest that plant time moved against true time, in ppm over any 2 s.
  double run_clean(Nanos span) {
    double fastest = 0;
    for (Nanos done{0}; done < span; done += 2s) {
      const Nanos before = network.plant_offset("core-red");
      expect_clean(network.run(2s));
      fastest = std::max(fastest,
                         static_cast<double>(abs(network.plant_offset("core-red") - before).count()) / 2000);
    }
    return fastest;
  }

  Network network{with_leaders()};
};

TEST_F(Leaders, ThePlantKeepsTheLeadersTimeAndCountsFromTheCentre) {
  EXPECT_EQ(network.state("east").leader, network.id("west-red"));
  EXPECT_EQ(network.state("east").root, network.id("core-red"));
  run_clean(200s);
  EXPECT_LT(from_oscillator_of("west-red"), 3us);
}

TEST_F(Leaders, ANewLeaderContinuesTheTimescale) {
  network["west-red"].clock.reset();
  EXPECT_LT(run_clean(40s), 0.3);
  EXPECT_GT(from_oscillator_of("east-blue"), 20us);
}

TEST_F(Leaders, AChangeOfLeaderShowsBehindAnUnchangedParent) {
  const ProcessId parent = network.state("registry").parents.at(0);
  rank("west-red", 200, false);
  run_clean(4s);
  EXPECT_EQ(network.state("registry").leader, network.id("east-blue"));
  EXPECT_EQ(network.state("registry").parents.at(0), parent);
}

TEST_F(Leaders, OneThatInsistsMovesThePlantBySlewAndBackAgain) {
  rank("east-blue", 0, true);
  EXPECT_NEAR(run_clean(80s), 1, 0.15);
  EXPECT_LT(from_oscillator_of("east-blue"), 3us);

  rank("east-blue", 2, false);
  rank("west-red", 1, true);
  EXPECT_NEAR(run_clean(80s), 1, 0.15);
  EXPECT_LT(from_oscillator_of("west-red"), 3us);
  EXPECT_EQ(network.total("clock_time_steps"), 0U);
}

TEST_F(Leaders, ARestartedLeaderMovesNothing) {
  network["west-red"].start(network.now());
  EXPECT_LT(run_clean(20s), 0.3);
  EXPECT_EQ(network.state("east").leader, network.id("west-red"));
}

TEST_F(Leaders, TheRootCanBeLostDuringASlew) {
  rank("east-blue", 0, true);
  run_clean(6s);
  network["core-red"].clock.reset();
  run_clean(80s);
  EXPECT_LT(from_oscillator_of("east-blue"), 3us);
}

TEST_F(Leaders, AClockThatMissesTheSlewsCountsThemInItsBound) {
  network.isolate("west");
  rank("east-blue", 0, true);
  EXPECT_EQ(network.run(40s).out_of_bound, 0U);
  EXPECT_GT(abs(network.plant_offset("west") - network.plant_offset("east")), 10us);
}

TEST(Launch, ProcessesMayStartInAnyOrder) {
  for (std::uint64_t seed = 0; seed < 30; ++seed) {
    SCOPED_TRACE(seed);
    Network network(two_planes(seed), seed);
    network.allowance = 16ms;
    Dice dice(seed);
    for (ProcessId id = 0; id < network.plant().processes.size(); ++id) {
      network[id].paused_until = kStart + dice.between(0s, 2s);
    }
    EXPECT_EQ(network.run(2s).leaked, 0U);
    EXPECT_LT(network.run_until_locked(), 2s);
    expect_recovery(network);
  }
}

TEST(Launch, PlanesThatMeetOnlyAtNodesShareOneTime) {
  Network network(two_planes());
  network.allowance = 16ms;
  network.cut("core-red", "core-blue");
  settle(network);
  EXPECT_EQ(network.state("east-blue").root, network.state("east-red").root);
  network["core-red"].clock.reset();
  expect_clean(network.run(5s));
}

TEST(Launch, AProcessWithNoLinksKeepsItsOwnTime) {
  Plant plant;
  plant.processes.push_back({.name = "alone", .role = Role::node});
  Network network(plant);
  EXPECT_LT(network.run_until_locked(), 1s);
  EXPECT_EQ(network[0].clock->plant_time(LocalTime{1'800'000'005s}), PlantTime{1'800'000'005s});
}

TEST(SlewedClock, LocalTimeUndoesPlantTimeAndThePastStaysPut) {
  Network network(two_planes());
  settle(network);
  Host& host = network["west"];
  host.step(network.now(), 2ms);
  for (int round = 0; round < 200; ++round) {
    const LocalTime earlier = host.local();
    const PlantTime shown = host.clock->plant_time(earlier);
    network.run(14ms);
    EXPECT_EQ(host.clock->plant_time(earlier), shown);
    EXPECT_GT(host.clock->plant_time(host.local()), shown);
    for (const PlantTime time : {shown - 30ms, shown, shown + 40ms, shown + 1s}) {
      const Nanos late = host.clock->plant_time(host.clock->local_time(time)) - time;
      EXPECT_TRUE(late >= 0ns && late <= 3ns) << late.count();
    }
  }
}

}  // namespace
}  // namespace fabric::test
