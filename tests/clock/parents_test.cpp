// A node's choice between two parents, their disputes, and what is logged of them.
#include <gmock/gmock.h>
#include <spdlog/sinks/ostream_sink.h>
#include <spdlog/spdlog.h>

#include <sstream>

#include "tests/clock/plants.h"

namespace fabric::test {
namespace {

Plant with_routers(const std::string& routers_and_links) {
  return parse_plant(R"(
    house_rate = 50
    tick = "2ms"
    defaults.process.clock = { max_offset = "5ms", max_drift_ppm = 20, max_wander_ppb_per_s = 10 }
    lists.plane = ["red", "blue"]
    registry = [{ name = "registry" }]
    node = [{ name = "{booth,venue}" }]
    source = [{ name = "mic{1..2}", node = "{booth,venue}", audio = true }]
  )" + routers_and_links);
}

Plant planes_that_meet_at_nodes() {
  return with_routers(R"(
    router = [{ name = "{room,venue}-{red,blue}" }]
    link = [{ each = "plane", a = "room-{plane}", b = "{booth,registry}", plane = "{plane}" },
            { each = "plane", a = "venue-{plane}", b = "venue", plane = "{plane}" },
            { each = "plane", a = "venue-{plane}", b = "room-{plane}", plane = "{plane}", delay = "5ms" }])");
}

TEST(Parents, ALopsidedPlaneIsLeftThoughTheOthersTimeHasPassedANode) {
  for (const Nanos by : {20us, 28us, 36us, 44us}) {
    Network network(planes_that_meet_at_nodes());
    network.allowance = 40ms;
    settle(network, 5s);
    network.way("room-red", "venue-red").impairment.delay += by;
    EXPECT_EQ(network.run(5s).leaked, 0U);
    expect_clean(network.run(3s));
  }
}

TEST(Parents, ADisputeEndsThoughTheRootHasMovedFurtherFromOne) {
  Network network(with_routers(R"(
    router = [{ name = "core-{blue,red}" }, { name = "{venue,room,mid}-{red,blue}" }]
    link = [{ a = "core-red", b = "core-blue", media = false },
            { a = "core-red", b = "venue-red", plane = "red", delay = "5ms" },
            { a = "mid-blue", b = "{core,venue}-blue", plane = "blue" },
            { a = "mid-red", b = "{core,room}-red", plane = "red" },
            { a = "core-blue", b = "room-blue", plane = "blue" },
            { each = "plane", a = "room-{plane}", b = "{booth,registry}", plane = "{plane}" },
            { each = "plane", a = "venue-{plane}", b = "venue", plane = "{plane}" }])"));
  network.allowance = 40ms;
  settle(network, 5s);
  const auto tilt = [&](Nanos by) {
    network.way("core-red", "venue-red").impairment.delay += by;
    network.way("venue-red", "core-red").impairment.delay -= by;
  };
  tilt(50us);
  EXPECT_EQ(network.run(6s).leaked, 0U);
  network["core-blue"].clock.reset();
  EXPECT_EQ(network.run(2s).proven, 0U);
  network["core-blue"].start(network.now());
  EXPECT_EQ(network.run(4s).proven, 0U);
  tilt(-50us);
  EXPECT_EQ(network.run(6s).leaked, 0U);
  expect_clean(network.run(3s));
}

TEST(ClockLog, TellsOfParentsPathsAndDisputesAndIsQuietInCalm) {
  std::ostringstream lines;
  spdlog::default_logger()->sinks().push_back(std::make_shared<spdlog::sinks::ostream_sink_st>(lines));
  Network network(two_planes());
  const auto told_after = [&](Nanos there, Nanos back) {
    network.way("core-red", "west-red").impairment.delay += there;
    network.way("west-red", "core-red").impairment.delay += back;
    lines.str("");
    network.run(8s);
    return lines.str();
  };
  EXPECT_THAT(told_after(0us, 0us), testing::HasSubstr("takes the time from core-red"));
  EXPECT_EQ(told_after(0us, 0us), "");
  EXPECT_THAT(told_after(1ms, 1ms), testing::HasSubstr("west-red is symmetric at a round trip of 1200"));
  EXPECT_THAT(told_after(50us, -50us), testing::HasSubstr("west-red and another parent disagree"));
  EXPECT_THAT(told_after(-50us, 50us), testing::HasSubstr("west-red is no longer in dispute"));
  EXPECT_THAT(told_after(300us, 0us), testing::ContainsRegex("west-red may differ by (299|30[01]) us"));
  spdlog::default_logger()->sinks().pop_back();
}

}  // namespace
}  // namespace fabric::test
