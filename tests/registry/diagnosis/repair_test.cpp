// A route with slack stays clean on a lossy link, whatever befalls other routes or the length of its path.
#include "tests/registry/diagnosis/small_plant.h"

namespace fabric::test {
namespace {

constexpr std::string_view kLossy = R"(
  formats.medium = { width = 320, height = 180 }
  defaults.destination = { node = "out", plane = "red", link_offset = "400ms" }
  router = [{ name = "{hub,far}" }]
  node = [{ name = "{remote,other,out}" }]
  link = [{ a = "hub", b = "{reg,other,out}", plane = "red" }, { a = "far", b = "remote", plane = "red" },
          { a = "hub", b = "far", plane = "red", delay = "2ms", loss = 0.01 }]
  source = [{ name = "guest", node = "remote", video = "medium", audio = "mono" },
            { name = "crowd", node = "other", video = "medium" }]
  destination = [{ name = "mon", video = "medium", audio = "mono", route = "guest" },
                 { name = "wall", video = "medium", route = "crowd" }]
)";

TEST(Repair, AnAbsentSourceCostsOtherRoutesNothingAndIsNotAskedForEver) {
  SmallPlant rig(kLossy);
  rig.stop("other");
  EXPECT_LE(rig.marked_in(2s), 100 - 19);  // the wall's own, once its link offset has passed
  EXPECT_EQ(rig.marked_in(4s), 200);
  EXPECT_LT(rig.counted_in(2s, "packets_asked_again"), 2000);
  EXPECT_EQ(rig.row("mon").status, Liveness::live);
}

TEST(Repair, PacketsOnALongerPathAreNotTakenForLost) {
  for (const Nanos delay : {15ms, 40ms}) {
    SmallPlant rig(kLossy);
    rig.impair("hub", "far", {.delay = delay});
    rig.run(2s);
    EXPECT_EQ(rig.marked_in(4s), 0) << delay / 1ms;
    EXPECT_LT(rig.counted_in(2s, "packets_asked_again"), 2000) << delay / 1ms;
  }
}

TEST(Repair, NorAreThoseThatComeInClumps) {
  std::string text(kLossy);
  SmallPlant rig(text.replace(text.find("320, height = 180"), 17, "640, height = 360"));
  rig.impair("hub", "far", {.clump = 60ms});
  rig.run(1s);
  EXPECT_EQ(rig.marked_in(4s), 0);
}

TEST(Repair, AStalledSourceIsNotAskedForWhatItIsAboutToSend) {
  std::string text(kLossy);
  SmallPlant rig(text.erase(text.find(", loss = 0.01"), 13));
  rig.run(1s);
  const std::uint64_t marked = rig.counter(rig.process("out"), "frames_marked");
  rig.sim.set_paused(rig.process("remote"), true);
  EXPECT_EQ(rig.counted_in(60ms, "packets_asked_again"), 0);
  rig.sim.set_paused(rig.process("remote"), false);
  EXPECT_EQ(rig.counted_in(1s, "packets_asked_again"), 0);
  EXPECT_EQ(rig.counter(rig.process("out"), "frames_marked"), marked);
}

TEST(Repair, WhatARestartedSourceNeverSentHoldsUpNoLaterRepair) {
  std::string text(kLossy);
  SmallPlant rig(text.replace(text.find("320, height = 180"), 17, "640, height = 360"));
  rig.sim.kill(rig.process("remote"), false);
  rig.sim.start(rig.process("remote"));
  rig.run(1500ms);
  EXPECT_EQ(rig.marked_in(3s), 0);
}

TEST(Repair, AFlowThatMovesToAnotherCoreRouterLeavesNoHoleInItsPlane) {
  SmallPlant rig(R"(
    defaults.destination = { audio = "mono", link_offset = "100ms" }
    router = [{ name = "{venue,core1,core2,border,access,blue}" }]
    node = [{ name = "{in,out,other}" }]
    link = [{ a = "access", b = "{reg,out,other,border}", plane = "red" }, { a = "venue", b = "in", plane = "red" },
            { a = "{venue,border}", b = "core{1..2}", plane = "red", delay = "5ms" },
            { a = "blue", b = "{reg,in,out,other}", plane = "blue", delay = "5ms" }]
    source = [{ name = "cam{1..8}", node = "in", audio = "mono" }]
    destination = [{ name = "mon{1..8}", node = "out", route = "cam{1..8}" }, { name = "wall{1..8}", node = "other" }])");
  for (int i = 1; i <= 8; ++i) {
    const std::string n = std::to_string(i);
    rig.submit(rig.process("reg"), {.id = n, .routes = {rig.route("wall" + n, "cam" + n)}});
  }
  rig.run(2s);
  rig.submit(
      rig.process("reg"),
      {.id = "drain", .intent = ask::Drain{"core1", {rig.status(rig.process("reg"))->revision(), ""}}});
  EXPECT_EQ(rig.counted_in(2s, "packets_lost_red"), 0);
  EXPECT_EQ(rig.status(rig.process("reg"))->process(rig.process("core1")).drain, Drain::drained);
}

TEST(SlowRates, AHealthySourceIsPresentAndItsOutputLive) {
  for (const int rate : {1, 2, 4}) {
    SmallPlant rig(R"(
      router = [{ name = "hub" }]
      node = [{ name = "{in,out}" }]
      link = [{ a = "hub", b = "{reg,in,out}" }]
      source = [{ name = "cam", node = "in", video = "small", data = true }]
      destination = [{ name = "mon", node = "out", video = "small", data = true, route = "cam" }])",
                   rate);
    for (int read = 0; read < 20; ++read) {
      rig.run(130ms);
      EXPECT_EQ(rig.row("mon").status, Liveness::live) << rate;
      EXPECT_EQ(rig.status(rig.process("reg"))->source(0), Presence::present) << rate;
    }
  }
}

}  // namespace
}  // namespace fabric::test
