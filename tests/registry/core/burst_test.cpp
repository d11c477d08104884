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

TEST(BurstAtAFailover, KeepsItsOrder) {
  for (int takes = 25; takes <= 60; takes += 7) {
    Rig rig;
    rig.start();
    rig.submit({.id = "first", .routes = {rig.route("mon2", "cam3")}});
    rig.run(1s);
    rig.sim.inject(
        {.kind = FaultKind::disk_slow, .start = rig.sim.now(), .targets = rig.plant.replicas, .amount = 5ms});
    const ProcessId lost = rig.leader();
    rig.sim.kill(lost, true);
    std::map<ProcessId, std::vector<int>> answered;
    for (const ProcessId via : rig.plant.replicas) {
      if (via == lost) continue;
      rig.on(via, [&rig, &own = answered[via], via, takes](LocalTime now) {
        for (int i = 0; i < takes; ++i) {
          rig.registry(via).submit(
              now, {.id = fmt::format("{}-{}", via, i), .routes = {rig.route("mon1", "cam2")}},
              [&own, i](const Answer& answer) {
                if (answer->outcome == Outcome::accepted) own.push_back(i);
              });
        }
      });
    }
    rig.run(2s);
    for (const auto& [via, own] : answered) {
      EXPECT_EQ(std::ssize(own), takes);
      EXPECT_TRUE(std::ranges::is_sorted(own)) << testing::PrintToString(own);
    }
  }
}

}  // namespace
}  // namespace fabric::test
