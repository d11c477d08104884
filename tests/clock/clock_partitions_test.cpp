// Clocks that step together, steps that come back, doubts that outlive their witness, and long links.
#include <fmt/format.h>

#include "plant/load.h"
#include "tests/clock/plants.h"

namespace fabric::test {
namespace {

using Names = std::vector<std::string>;

// Long enough for an exchange between routers, its stamp, and the way across the plant.
constexpr Nanos kConfirmationAllowance = 36ms;

void step_all(Network& network, const Names& names, Nanos by) {
  for (const std::string& name : names) network[name].step(network.now(), by);
}

class Together : public testing::TestWithParam<Names> {
 protected:
  void SetUp() override {
    network.allowance = kConfirmationAllowance;
    network.observer = network.id("core");
    settle(network);
  }

  Network network{two_planes(4), 4};
  Dice dice{11};
};

TEST_P(Together, AStepNeverLeaks) {
  for (const Nanos size : std::initializer_list<Nanos>{22us, -30us, 400us, -3ms}) {
    SCOPED_TRACE(size.count());
    network.run(dice.between(0ms, 20ms));
    step_all(network, GetParam(), size);
    expect_recovery(network);
  }
}

TEST_P(Together, AStepThatComesBackNeverLeaks) {
  for (const Nanos span : {10ms, 24ms, 60ms, 100ms, 300ms, 700ms}) {
    for (const Nanos size : {30us, -900us}) {
      SCOPED_TRACE(fmt::format("{} ns for {} ms", size.count(), span / 1ms));
      network.run(dice.between(0ms, 20ms));
      step_all(network, GetParam(), size);
      EXPECT_EQ(network.run(span).leaked, 0U);
      step_all(network, GetParam(), -size);
      expect_recovery(network);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Clocks, Together,
                         testing::Values(Names{"west"}, Names{"west", "west-red"},
                                         Names{"west", "west-red", "west-blue"},
                                         Names{"west", "west-red", "west-blue", "core-red"},
                                         Names{"west", "east"}, Names{"core-red", "core-blue"},
                                         Names{"core", "core-red", "registry"}));

TEST(ClockPartitions, AVenueThatStepsWhileItsOtherPlaneIsDeadNeverLeaks) {
  Network network(two_planes());
  network.allowance = kConfirmationAllowance;
  network.observer = network.id("core");
  settle(network);
  network["west-blue"].clock.reset();
  expect_clean(network.run(2s));
  step_all(network, {"west", "west-red"}, 30us);
  expect_recovery(network);
}

TEST(ClockPartitions, InACrowdOnlyWordOfSilenceIsRepeatedSlowlyOverANarrowLink) {
  const Plant plant = parse_plant(R"(
    registry = [{ name = "r" }]
    router = [{ name = "hub" }]
    node = [{ name = "n" }]
    link = [{ a = "{r,n}", b = "hub", capacity = "20Mbit/s" }])");
  const ProcessId self = plant.process_ids.at("n");
  const clock::Ranking ranking(plant);
  clock::ClockPartitions partitions(plant, self, ranking);
  LocalTime now{1s};
  clock::Testimony own{.witness = self, .blind = 1};
  const auto is_sent_after = [&](Nanos pause) {
    ++own.serial;
    partitions.hear(now += pause, {}, own, std::nullopt);
    return partitions.relay(now, {});
  };
  EXPECT_TRUE(is_sent_after(0ms));
  EXPECT_TRUE(is_sent_after(4ms));

  for (std::uint32_t episode = 1; episode < 600; ++episode)
    partitions.hear(now, {}, {.witness = self, .episode = episode, .silent = true}, 0);
  partitions.relay(now, {});
  EXPECT_TRUE(is_sent_after(4ms));
  own.silent = true;
  EXPECT_FALSE(is_sent_after(4ms));
  EXPECT_TRUE(is_sent_after(clock::kTestimonyPeriod));
  own.blind = 3;
  EXPECT_TRUE(is_sent_after(4ms));
  own.slipped = 1;
  EXPECT_TRUE(is_sent_after(4ms));
  EXPECT_TRUE(is_sent_after(4ms));
}

TEST(ClockPartitions, LarkspursVenuesStepWithoutALeakOrAMuteElsewhere) {
  Network network(larkspur());
  network.allowance = 32ms;  // its link offset, less the time that a frame may be written ahead
  network.observer = network.id("room3-node12");
  settle(network, 1s);
  for (const auto& [venue, size] : {std::pair{"venue1", 30us}, {"venue4", -30us}}) {
    Names names;
    for (const Process& process : network.plant().processes) {
      if (process.site == venue) names.push_back(process.name);
    }
    step_all(network, names, size);
    const Tally tally = network.run(500ms);
    EXPECT_EQ(tally.leaked, 0U) << venue;
    EXPECT_LE(tally.muted, 25U * (4 * 20 + 6)) << "only the pairs that its four nodes are in";
    EXPECT_EQ(network.run(2s).leaked, 0U) << venue;
    expect_clean(network.run(200ms));
  }
}

class Lopsided : public testing::TestWithParam<const char*> {};

TEST_P(Lopsided, StaysInDoubtWhenItsWitnessIsLost) {
  Network network(on_many_machines(two_planes()));
  network.allowance = 16ms;
  network.way("core-red", "west-red").impairment.delay += 200us;
  settle(network);
  network[GetParam()].clock.reset();
  EXPECT_EQ(network.run(10s).leaked, 0U);
  network["west"].start(network.now());
  EXPECT_EQ(network.run(4s).leaked, 0U);
  EXPECT_GT(network.state("west").bound, 90us);

  // The link is mended, and both its ends forget it.
  for (const char* name : {GetParam(), "core-red", "west-red"}) network[name].start(network.now());
  network.way("core-red", "west-red").impairment.delay -= 200us;
  EXPECT_EQ(network.run(4s).leaked, 0U);
  expect_clean(network.run(2s));
}

INSTANTIATE_TEST_SUITE_P(By, Lopsided, testing::Values("west-blue", "core-blue"));

Plant one_long_link(const std::string& link, std::uint64_t seed = 0) {
  return parse_plant(fmt::format(R"(
    house_rate = 50
    tick = "2ms"
    defaults.process.clock = {{ max_offset = "5ms", max_drift_ppm = 20, max_wander_ppb_per_s = 10 }}
    registry = [{{ name = "registry" }}]
    router = [{{ name = "{{home,away}}" }}]
    node = [{{ name = "{{desk,camera}}" }}]
    link = [{{ a = "home", b = ["registry", "desk"] }}, {{ a = "away", b = "camera" }}, {{ a = "home", b = "away", {} }}]
    source = [{{ name = "mic{{1..2}}", node = "{{desk,camera}}", audio = true }}]
  )",
                                 link),
                     "long-link", seed);
}

class LongLink : public testing::TestWithParam<int> {};

TEST_P(LongLink, ProvesAlignment) {
  for (std::uint64_t seed = 0; seed < 6; ++seed) {
    SCOPED_TRACE(seed);
    Network network(one_long_link(fmt::format(R"(delay = "{}ms")", GetParam()), seed), seed);
    network.allowance = 100ms;
    settle(network, 4s);
    expect_clean(network.run(20s));
  }
}

TEST_P(LongLink, PlaysAgainAfterAReroute) {
  Network network(one_long_link(fmt::format(R"(delay = "{}ms")", GetParam())));
  network.allowance = 100ms;
  settle(network, 4s);
  for (const Nanos span : {50ms, 400ms, 900ms, 3000ms}) {
    SCOPED_TRACE(span.count());
    for (const Nanos by : {4ms, -4ms}) {
      network.way("home", "away").impairment.delay += by;
      network.way("away", "home").impairment.delay += by;
      EXPECT_EQ(network.run(by > 0ns ? span : 8s).leaked, 0U);
    }
    expect_clean(network.run(2s));
  }
  EXPECT_EQ(network.total("clock_oscillator_steps"), 0U);
}

INSTANTIATE_TEST_SUITE_P(Milliseconds, LongLink, testing::Values(20, 80, 140, 300));

TEST(UnstatedAsymmetry, IsAllThatARealRoundTripCouldHide) {
  for (const char* keys : {R"(delay = "9ms")", R"(delay = "9ms", latency = "1ms")"}) {
    for (const bool stated : {false, true}) {
      SCOPED_TRACE(fmt::format("{}, {}", keys, stated));
      Network network(
          on_many_machines(one_long_link(std::string(keys) + (stated ? R"(, max_asymmetry = "1us")" : ""))));
      network.allowance = 16ms;
      settle(network);
      expect_clean(network.run(2s));  // an injected delay hides nothing

      Network real(network.plant());
      real.allowance = 16ms;
      real.way("home", "away").impairment.delay += 300us;
      real.way("away", "home").impairment.delay += stated ? 300us : 100us;
      settle(real);
      const Tally tally = real.run(2s);
      EXPECT_EQ(tally.out_of_bound, 0U);
      EXPECT_EQ(tally.proven > 0, stated);
    }
  }
}

TEST(Steps, AreCountedOnlyWhenTheyHappen) {
  for (const Nanos jitter : {10us, 50us, 500us}) {
    Network network(one_hub());
    settle(network);
    for (int round = 0; round < 6; ++round) {
      for (ProcessId id = 0; id < network.plant().processes.size(); ++id) {
        for (Host::Way& way : network[id].ways) {
          way.ptp_aware = false;
          way.impairment.jitter = round % 2 == 0 ? jitter : 0ns;
        }
      }
      network.run(3s);
    }
    EXPECT_GT(network.total("clock_link_jumps"), 0U);
    EXPECT_EQ(network.total("clock_oscillator_steps"), 0U) << jitter.count();
    network.run(4s);
    network["west"].step(network.now(), 2ms);
    network.run(1s);
    EXPECT_EQ(network["west"].counter("clock_oscillator_steps"), 1U);
  }
}

TEST(Steps, ForwardHoldTheMediaOnceALinkHasShownThem) {
  for (const Nanos size : {12ms, 60ms, 240ms}) {
    Network network(two_planes());
    settle(network);
    Host& west = network["west"];
    const Nanos before = network.plant_offset("west");
    west.step(network.now(), size);
    for (Nanos since{0}; since < 2s; since += 2ms) {
      network.run(2ms);
      if (!west.playing()) continue;
      const PlantTime captured = west.clock->plant_time(west.clock->surely_passed(west.local()));
      const Nanos early = captured.time_since_epoch() - network.now().time_since_epoch() - before;
      ASSERT_LT(early, since < 10ms ? 11ms : 1ms) << size.count() << " ns, " << since / 1ms << " ms ago";
    }
    EXPECT_TRUE(west.playing());
  }
}

}  // namespace
}  // namespace fabric::test
