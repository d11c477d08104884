// More work at once than fits in one of the leader's turns, or in one entry that settles takes.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "tests/registry/core/rig.h"

namespace fabric::test {
namespace {

constexpr int kMonitors = 700;

struct Burst : testing::Test, Rig {
  Burst()
      : Rig(R"(source = [{ name = "cam{1..4}" }]
               destination = [{ name = "mon{1..700}", node = "out1", route = "cam1" }])") {
    start();
  }
};

TEST_F(Burst, IsTakenInOrderAndAllOfItIsSettled) {
  const ProcessId via = leader();
  int accepted = 0;
  on(via, [&](LocalTime now) {
    for (const char* source : {"cam2", "cam3"}) {
      for (int i = 1; i <= kMonitors; ++i) {
        registry(via).submit(
            now, {.id = fmt::format("{}-{}", source, i), .routes = {route(fmt::format("mon{}", i), source)}},
            [&](const Answer& answer) { accepted += answer->outcome == Outcome::accepted; });
      }
    }
  });
  run(90ms);  // before any would be forwarded again
  EXPECT_EQ(accepted, 2 * kMonitors);
  run(600ms);
  const auto now = status(follower());
  for (int i = 1; i <= kMonitors; ++i) {
    const std::string name = fmt::format("mon{}", i);
    ASSERT_EQ(playing(name), "cam3 cam3");
    ASSERT_TRUE(now->contents().timelines[plant.destination_ids.at(name)]->takes.empty()) << name;
  }
}

TEST_F(Burst, KeepsItsOrderThroughAChangeOfLeader) {
  const ProcessId via = follower();
  sim.kill(leader(), true);
  std::vector<int> answered;
  on(via, [&](LocalTime now) {
    for (int i = 1; i <= 60; ++i) {
      registry(via).submit(now, {.id = std::to_string(i), .routes = {route(fmt::format("mon{}", i), "cam2")}},
                           [&answered, i](const Answer& answer) {
                             if (answer->outcome == Outcome::accepted) answered.push_back(i);
                           });
    }
  });
  run(2s);
  EXPECT_EQ(answered.size(), 60U);
  EXPECT_TRUE(std::ranges::is_sorted(answered)) << testing::PrintToString(answered);
}

}  // namespace
}  // namespace fabric::test
