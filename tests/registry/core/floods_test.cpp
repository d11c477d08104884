#include "registry/core/floods.h"

#include <gtest/gtest.h>

#include <random>

#include "plant/load.h"

namespace fabric::registry {
namespace {

constexpr ProcessId kStrained[] = {7};
constexpr std::size_t kSmallPlant = 100;
constexpr std::size_t kLarkspur = 9000;

// Its routes all pass `through`.
Floods::Demand demand(std::string who, SalvoKey key, std::int64_t routes, bool is_strained,
                      bool others_wait = false, ProcessId through = kStrained[0]) {
  return {std::move(who),
          key,
          time_to_earn(routes, kSmallPlant),
          std::span(kStrained).first(is_strained ? 1 : 0),
          others_wait,
          [through](const std::set<ProcessId>& spared) { return spared.contains(through); }};
}

// Of salvos of 500 routes, for 10 s.
int salvos_passed(Floods& floods, SteadyTime& now, Nanos gap, bool is_strained,
                  ProcessId through = kStrained[0]) {
  int passed = 0;
  for (const SteadyTime end = now + 10s; now < end; now += gap) {
    const auto key = static_cast<SalvoKey>(now.time_since_epoch().count());
    passed += floods.refuses(now, demand("ada", key, 500, is_strained, false, through)) ? 0 : 1;
  }
  return passed;
}

TEST(Floods, AreHeldOnlyOnceThePlantIsStrainedAndThenUntilTheyEnd) {
  Floods floods;
  SteadyTime now{1h};
  EXPECT_EQ(salvos_passed(floods, now, 100ms, false), 100);
  EXPECT_EQ(salvos_passed(floods, now, 100ms, true), 10);
  EXPECT_FALSE(floods.refuses(now, demand("bob", 1, 90'000, true, true)));
  EXPECT_EQ(salvos_passed(floods, now, 100ms, false), 10);
  now += 1s;
  EXPECT_EQ(salvos_passed(floods, now, 500ms, true), 20);
}

TEST(Floods, AreHeldOnlyWhereTheyStrain) {
  Floods floods;
  SteadyTime now{1h};
  EXPECT_EQ(salvos_passed(floods, now, 100ms, true, 8), 100);
  EXPECT_EQ(salvos_passed(floods, now, 100ms, true), 10);
  EXPECT_EQ(salvos_passed(floods, now, 100ms, true, 8), 100);
}

TEST(Floods, ResendsDoNotKeepAUserHeld) {
  Floods floods;
  SteadyTime now{1h};
  ASSERT_FALSE(floods.refuses(now, demand("ada", 1, 9000, true)));
  ASSERT_TRUE(floods.refuses(now, demand("ada", 2, 9000, true, true)));
  for (int resend = 0; resend < 9; ++resend) floods.refuses(now += 100ms, demand("ada", 2, 9000, true, true));
  EXPECT_FALSE(floods.refuses(now + 100ms, demand("ada", 2, 9000, true, true)));
}

// An hour of it, all through one strained process: a salvo of 500 every 2 s at random, and 350 routes a
// second in small ones, five times as many for one second in fifteen.
int refusals_on_match_day(std::size_t destinations) {
  Floods floods;
  std::mt19937 dice(1);
  int refused = 0;
  for (int step = 0; step < 360'000; ++step) {
    const std::int64_t routes = (step % 1500 < 100 ? 18 : 4) + (dice() % 200 == 0 ? 500 : 0);
    Floods::Demand asked = demand("automation", step, 0, true, true);
    asked.cost = time_to_earn(routes, destinations);
    refused += floods.refuses(SteadyTime{1h + 10ms * step}, asked) ? 1 : 0;
  }
  return refused;
}

TEST(Floods, MatchDayIsNoneOnAPlantOfItsSize) {
  EXPECT_EQ(refusals_on_match_day(kLarkspur), 0);
  EXPECT_GT(refusals_on_match_day(kSmallPlant), 3600);
}

TEST(Floods, ATakeBurdensItsEndsAndItsWay) {
  const Plant plant = parse_plant(R"(
    house_rate = 50
    formats.small = { width = 32, height = 18 }
    registry = [{ name = "reg" }]
    router = [{ name = "{hub,spur}" }]
    node = [{ name = "{in,out,other}" }]
    link = [{ a = "{reg,in,out,spur}", b = "hub" }, { a = "other", b = "spur" }]
    source = [{ name = "cam", node = "in", video = "small" }]
    destination = [{ name = "mon", node = "out", video = "small", link_offset = "40ms" }]
  )");
  const Paths paths(plant);
  const SalvoRequest take{.routes = {{0, plant.sources[0].flows}}};
  std::set<std::string> burdened;
  for (const auto& [name, id] : plant.process_ids) {
    if (burdens_any(plant, paths, take, {id})) burdened.insert(name);
  }
  EXPECT_EQ(burdened, (std::set<std::string>{"hub", "in", "out"}));
}

}  // namespace
}  // namespace fabric::registry
