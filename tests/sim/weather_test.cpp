#include "lab/sim/weather.h"

#include <gmock/gmock.h>

#include <set>

#include "host/faults/json_fields.h"

namespace fabric::lab {
namespace {

constexpr TrueTime kDawn{1000h};

WanLines lines_of(Wan wan) {
  wan.sides = {0, 1, 1, Wan::kNoSide};
  WanLines lines(1);
  lines.add(wan, kDawn + 1h);
  return lines;
}

TEST(Wan, CarriesOnlyWhatChangesSidesWhileItLasts) {
  WanLines lines = lines_of({.delay = 30ms});
  EXPECT_EQ(lines.pass(0, 1, kDawn, 100), kDawn + 30ms);
  EXPECT_EQ(lines.pass_reliably(2, 0, kDawn, 100), kDawn + 30ms);
  EXPECT_EQ(lines.pass(1, 2, kDawn, 100), kDawn);
  EXPECT_EQ(lines.pass(0, 3, kDawn, 100), kDawn);
  EXPECT_EQ(lines.pass(0, 1, kDawn + 1h, 100), kDawn + 1h);
}

TEST(Wan, LosesItsShareInBurstsOfTheMeanLength) {
  WanLines lines = lines_of({.loss = 0.02, .burst = 20ms});
  double lost = 0;
  double bursts = 0;
  bool losing = false;
  for (Nanos at{0}; at < 2000s; at += 1ms) {
    const bool was_losing = std::exchange(losing, !lines.pass(0, 1, kDawn + at, 100));
    lost += losing ? 1 : 0;
    bursts += losing && !was_losing ? 1 : 0;
  }
  EXPECT_NEAR(lost / 2e6, 0.02, 0.002);
  EXPECT_NEAR(lost / bursts, 20, 2);
}

TEST(Wan, ALostControlMessageCostsRoundTrips) {
  WanLines lines = lines_of({.delay = 9ms, .loss = 0.1});
  std::map<Nanos, int> trips;
  for (TrueTime sent = kDawn; sent < kDawn + 1000s; sent += 1s)
    ++trips[lines.pass_reliably(0, 1, sent, 100) - sent];
  EXPECT_NEAR(trips[9ms], 900, 30);
  EXPECT_NEAR(trips[29ms], 90, 30);
}

TEST(Wan, QueuesAtItsRateAndDropsWhatWouldWaitTooLong) {
  for (const bool shared : {false, true}) {
    WanLines lines = lines_of(
        {.lines = shared ? Wan::Lines::by_sides : Wan::Lines::by_processes, .bits_per_s = 8e6, .queue = 4ms});
    for (int sent = 1; sent <= 5; ++sent) EXPECT_EQ(lines.pass(0, 1, kDawn, 1000), kDawn + sent * 1ms);
    EXPECT_EQ(lines.pass(0, 1, kDawn, 1000), std::nullopt);
    EXPECT_EQ(lines.pass(0, 2, kDawn, 1000).has_value(), !shared);
    EXPECT_EQ(lines.pass(1, 0, kDawn, 1000), kDawn + 1ms);
  }
}

TEST(Wan, ReroutesBothWaysAlike) {
  WanLines lines = lines_of({.delay = 10ms, .reroute_every = 10s, .reroute = 5ms});
  std::set<Nanos> delays;
  for (TrueTime sent = kDawn; sent <= kDawn + 100s; sent += 1s) {
    EXPECT_EQ(lines.pass(0, 1, sent, 100), lines.pass(1, 0, sent, 100));
    delays.insert(lines.pass_reliably(0, 1, sent, 100) - sent);
  }
  EXPECT_EQ(delays.size(), 11U);
  EXPECT_THAT(delays, testing::Each(testing::AllOf(testing::Ge(10ms), testing::Le(15ms))));
}

HostTraces traces_with(const std::string& lane) {
  return read_host_traces(
      parse_json(R"({"machines":[{"length_s":1,"cpus":[[],[]],"out":[],"in":)" + lane + "}]}"));
}

TEST(HostTrace, PlaysRoundAndRoundUntilItsEnd) {
  const HostReplay host{{4, 5, 6}, traces_with("[1000,300,200,500]").at(0), kDawn, kDawn + 2110ms};
  const Standstills& in = host.trace->in;
  EXPECT_THAT(host.on_cpu(0), testing::ElementsAre(4, 6));
  const std::pair<Nanos, Nanos> rows[] = {{99ms, 99ms},     {100ms, 130ms},   {125ms, 170ms},  {171ms, 171ms},
                                          {1110ms, 1130ms}, {2105ms, 2110ms}, {2115ms, 2115ms}};
  for (const auto& [due, released] : rows) EXPECT_EQ(host.release(in, kDawn + due), kDawn + released);
  EXPECT_EQ(host.first_after(in, kDawn + 120ms).value().from, kDawn + 1100ms);
  EXPECT_FALSE(host.first_after(in, kDawn + 2100ms));
}

TEST(HostTrace, BadOnesAreRefused) {
  for (const char* lane :
       {"[1]", "[1,-1]", "[0,1]", "[1,1.5]", "[9000,2000]", "[9223372036854775807,1]", "3"})
    EXPECT_THROW(traces_with(lane), std::invalid_argument) << lane;
}

TEST(HostStalls, DrawnOnesComeAsOftenAsAskedAndDifferByHost) {
  Dice dice(1);
  const auto hosts = HostStalls{{{0, 1}, {2}}, Pauses{10s, 5ms, 30ms}}.draw(dice, kDawn, kDawn + 1h);
  const Standstills& stops = hosts.at(0)->trace->cpus.at(0);
  EXPECT_NEAR(stops.size(), 360, 60);
  for (const auto& [from, until] : stops)
    EXPECT_THAT(until - from, testing::AllOf(testing::Ge(5ms), testing::Le(30ms)));
  EXPECT_NE(stops.at(0).from, hosts.at(1)->trace->cpus.at(0).at(0).from);
}

}  // namespace
}  // namespace fabric::lab
