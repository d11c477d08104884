// Hosts whose CPU time goes to others, so that their processes are late though the plant leaves them idle.
#include <gmock/gmock.h>

#include "tests/registry/core/rig.h"

namespace fabric::test {
namespace {

constexpr std::string_view kTwoWays = R"(
  house_rate = 50
  allow_faults = true
  formats.small = { width = 32, height = 18 }
  defaults.source = { video = "small", node = "in" }
  defaults.destination = { video = "small", link_offset = "200ms" }
  registry = [{ name = "reg{1..3}", host = "room" }]
  router = [{ name = "{hub,spare}", host = "room" }, { name = "{venue-red,venue-blue}", host = "venue" },
            { name = "red", host = "red" }, { name = "blue", host = "blue" }]
  node = [{ name = "in", host = "venue" }, { name = "out", host = "room" }]
  link = [{ a = "{reg1,reg2,reg3,out,red}", b = "hub", plane = "red" },
          { a = "{reg1,reg2,reg3,out,blue}", b = "spare", plane = "blue" },
          { a = "{in,red}", b = "venue-red", plane = "red" },
          { a = "{in,blue}", b = "venue-blue", plane = "blue", delay = "1ms" }]
  source = [{ name = "cam{1..2}" }]
  destination = [{ name = "mon", node = "out", route = "cam1" }]
)";

class StarvedHosts : public testing::Test, protected Rig {
 protected:
  StarvedHosts() : Rig("", kTwoWays) { start(); }

  void keep_stalling(const std::string& name) {
    sim.set_paused(process(name), true);
    sim.at(sim.now() + 25ms, [=, this] { sim.set_paused(process(name), false); });
    sim.at(sim.now() + 25ms + 20us, [=, this] { keep_stalling(name); });
  }

  Strain strain(const std::string& name) { return static_cast<Strain>(counter(process(name), "strain")); }
};

TEST_F(StarvedHosts, ATakeThroughOneIsNotRefused) {
  for (const auto* name : {"venue-red", "venue-blue"}) keep_stalling(name);
  run(5s);
  ASSERT_EQ(strain("venue-red"), Strain::swamped);
  ASSERT_EQ(strain("venue-blue"), Strain::swamped);
  const Answer answer = submit({.id = "a", .routes = {route("mon", "cam2")}});
  EXPECT_EQ(answer->routes.at(0).state, TakeState::accepted) << answer->routes.at(0).reason;
  run(1s);
  EXPECT_EQ(playing("mon"), "cam2");
}

TEST_F(StarvedHosts, AFlowOnOnePlaneKeepsTheOneThatGoesRoundOne) {
  keep_stalling("red");
  run(3s);
  for (const auto* name : {"venue-red", "venue-blue"}) keep_stalling(name);
  run(3s);
  const auto received = [&] {
    return std::pair(counter(process("hub"), "packets_received"),
                     counter(process("spare"), "packets_received"));
  };
  const auto before = received();
  run(1s);
  EXPECT_EQ(received().first, before.first);
  EXPECT_GT(received().second, before.second);
}

}  // namespace
}  // namespace fabric::test
