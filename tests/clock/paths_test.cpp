// Paths that change alike both ways, by much or by little at a time.
#include "tests/clock/plants.h"
#include "tests/known_issue.h"

namespace fabric::test {
namespace {

TEST(Reroute, FarBeyondThePlantFileIsFollowedThereAndBack) {
  for (const char* delay : {"0ms", "2ms"}) {
    for (const Nanos by : {90ms, 120ms, 170ms, 295ms}) {
      for (std::uint64_t seed = 0; seed < 3; ++seed) {
        SCOPED_TRACE(testing::Message() << delay << " and " << by / 1ms << " ms, seed " << seed);
        Network network(two_sites(delay, seed), seed);
        network.allowance = 100ms;
        settle(network, 5s);
        for (const Nanos change : {by, -by}) {
          lengthen(network, change, change);
          EXPECT_EQ(network.run(6s).leaked, 0U);
          expect_clean(network.run(8s));
        }
      }
    }
  }
}

// A microsecond at a time.
void creep(Network& network, int times, Nanos pause, Nanos there, Nanos back) {
  network.allowance = 16ms;
  settle(network, 5s);
  for (int time = 0; time < times; ++time) {
    lengthen(network, there, back);
    EXPECT_EQ(network.run(pause).leaked, 0U);
  }
  EXPECT_EQ(network.run(5s).leaked, 0U);
}

// Its stamps are those of a creep in one direction beside a change of rate.
TEST(Creep, KnownIssueAlikeBothWaysMutes) {
  const test::KnownIssue issue("tally.proven");
  for (std::uint64_t seed = 0; seed < 4; ++seed) {
    for (const Nanos pause : {100ms, 500ms}) {
      SCOPED_TRACE(testing::Message() << "seed " << seed << ", every " << pause / 1ms << " ms");
      Network network(two_sites("2ms", seed), seed);
      creep(network, 30, pause, 1us, 1us);
      expect_clean(network.run(10s));
    }
  }
}

TEST(Creep, OnOnePathOfTwoCostsNothing) {
  Network network(parse_plant(R"(
    house_rate = 50
    tick = "2ms"
    defaults.process.clock = { max_offset = "5ms", max_drift_ppm = 20, max_wander_ppb_per_s = 10 }
    registry = [{ name = "registry" }]
    router = [{ name = "{home,away,home2,away2}" }]
    node = [{ name = "{desk,camera}" }]
    source = [{ name = "mic{1..2}", node = "{desk,camera}", audio = true }]
    link = [
      { a = "home", b = "{registry,desk}", plane = "red" }, { a = "away", b = "camera", plane = "red" },
      { a = "home2", b = "desk", plane = "blue" }, { a = "away2", b = "camera", plane = "blue" },
      { a = "home", b = "away", plane = "red", delay = "2ms" }, { a = "home2", b = "away2", plane = "blue", delay = "2ms" },
      { a = "home", b = "home2", media = false },
    ])"));
  creep(network, 30, 500ms, 1us, 1us);
  expect_clean(network.run(10s));
}

TEST(Creep, InOneDirectionStaysWithinTheBound) {
  for (std::uint64_t seed = 0; seed < 4; ++seed) {
    for (const Nanos pause : {100ms, 500ms, 2000ms}) {
      SCOPED_TRACE(testing::Message() << "seed " << seed << ", every " << pause / 1ms << " ms");
      Network network(two_sites("2ms", seed), seed);
      creep(network, 50, pause, 1us, 0us);
      const Tally tally = network.run(5s);
      EXPECT_EQ(tally.proven, 0U);
      EXPECT_EQ(tally.out_of_bound, 0U);
    }
  }
}

TEST(Creep, ThatHasGoneExcusesNoLaterDelayInOneDirection) {
  for (std::uint64_t seed = 0; seed < 4; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    Network network(two_sites("2ms", seed), seed);
    creep(network, 30, 100ms, 1us, 1us);
    lengthen(network, -30us, 0us);
    network.run(1s);
    lengthen(network, 0us, -30us);
    network.run(8s);
    expect_clean(network.run(2s));
    lengthen(network, 60us, 0us);
    EXPECT_EQ(network.run(5s).leaked, 0U);
    EXPECT_EQ(network.run(5s).proven, 0U);
  }
}

// One of the two changes of rate keeps the measured offset on its course.
TEST(Creep, InOneDirectionIsNotHiddenByAChangeOfRate) {
  for (const double ppm : {-4.0, 4.0}) {
    SCOPED_TRACE(ppm);
    Network network(two_sites("2ms", 0));
    network.allowance = 16ms;
    settle(network, 5s);
    network["away"].oscillator.change_rate(network.now(), ppm);
    for (int time = 0; time < 400; ++time) {
      lengthen(network, 200ns, 0us);
      EXPECT_EQ(network.run(25ms).leaked, 0U);
    }
    network["away"].oscillator.change_rate(network.now(), -ppm);
    EXPECT_EQ(network.run(10s).leaked, 0U);
  }
}

// Over two minutes, an oscillator within its stated wander could hide all of it being in one direction.
TEST(Creep, KnownIssueThatIsSlowerThanWanderMutes) {
  const test::KnownIssue issue("tally.proven");
  Network network(two_sites("2ms", 0));
  creep(network, 30, 4s, 1us, 1us);
  expect_clean(network.run(5s));
}

// Every stamp is what it would be with an even path, and a far oscillator that was 40 us ahead.
TEST(Asymmetry, LimitThatWasAlwaysThereIsNotSeen) {
  Network network(two_sites("2ms", 0));
  network.allowance = 16ms;
  lengthen(network, 40us, -40us);
  network.run_until_locked();
  EXPECT_GT(network.run(5s).leaked, 0U);
}

// Every stamp is what it would be if the path was as before, and both far clocks had stepped by 50 us.
TEST(Asymmetry, LimitThatKeepsTheRoundTripIsTakenForAStep) {
  Network network(two_sites("2ms", 0));
  network.allowance = 16ms;
  network.observer = network.id("desk");
  settle(network, 5s);
  lengthen(network, 50us, -50us);
  const Tally at_first = network.run(500ms);
  EXPECT_EQ(at_first.leaked, 0U);
  EXPECT_GT(at_first.muted, 0U);
  EXPECT_GT(network.run(5s).leaked, 0U);
}

// Every stamp is what it would be if the path had grown by 40 us each way, and no clock had stepped.
TEST(Asymmetry, LimitThatComesWithAStepOfHalfItsSizeIsNotSeen) {
  Network network(two_sites("2ms", 0));
  network.allowance = 16ms;
  settle(network, 5s);
  lengthen(network, 0us, 80us);
  for (const char* name : {"away", "camera"}) network[name].step(network.now(), 40us);
  EXPECT_GT(network.run(5s).leaked, 0U);
}

}  // namespace
}  // namespace fabric::test
