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

TEST(Repair, WhatARestartedSourceNeverSentHoldsUpNoLaterRepair) {
  std::string text(kLossy);
  SmallPlant rig(text.replace(text.find("320, height = 180"), 17, "640, height = 360"));
  rig.sim.kill(rig.process("remote"), false);
  rig.sim.start(rig.process("remote"));
  rig.run(1500ms);
  EXPECT_EQ(rig.marked_in(3s), 0);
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
