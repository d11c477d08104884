// `single` means that a plane would carry the route alone, which none does while frames are being lost.
#include "tests/known_issue.h"
#include "tests/registry/diagnosis/small_plant.h"

namespace fabric::test {
namespace {

// Too far for a lost packet to be fetched again.
constexpr std::string_view kFarVenue = R"(
  lists.plane = "{red,blue}"
  router = [{ name = "{core,venue}-{red,blue}" }]
  node = [{ name = "{in,out}" }]
  source = [{ name = "cam", node = "in", video = "small" }]
  destination = [{ name = "mon", node = "out", video = "small", link_offset = "60ms", route = "cam" }]
  link = [{ each = "plane", a = "core-{plane}", b = "{reg,out}", plane = "{plane}" },
          { each = "plane", a = "venue-{plane}", b = "in", plane = "{plane}" },
          { each = "plane", a = "core-{plane}", b = "venue-{plane}", plane = "{plane}", delay = "30ms" }])";

TEST(LossyPlane, TheLastPlaneIsNoProtectionWhileItLosesFrames) {
  SmallPlant rig{std::string(kFarVenue)};
  rig.impair("core-blue", "venue-blue", {.loss = 0.05});
  rig.stop("venue-red");
  rig.run(12s);
  for (int read = 0; read < 20; ++read) {
    rig.run(230ms);
    ASSERT_GT(rig.row("mon").lost_frames, 0U);
    EXPECT_EQ(rig.row("mon").protection, Protection::none);
  }
}

TEST(LossyPlane, ItIsNoProtectionBetweenRareBursts) {
  SmallPlant rig{std::string(kFarVenue)};
  for (Nanos start = 1s; start < 40s; start += 6s) {
    rig.sim.inject({.kind = FaultKind::link_impair,
                    .start = rig.sim.now() + start,
                    .end = rig.sim.now() + start + 25ms,
                    .targets = {rig.process("core-blue")},
                    .peers = {rig.process("venue-blue")},
                    .impairment = {.loss = 1}});
  }
  rig.run(30s);
  const Protection shown = rig.row("mon").protection;
  rig.stop("venue-red");
  ASSERT_GT(rig.marked_in(10s), 0U);
  EXPECT_NE(shown, Protection::both) << "between two bursts";
}

// Both links to a venue lose packets.
class LossyPair : public SmallPlant {
 public:
  LossyPair(double loss, Nanos link_offset, std::string_view picture = "cam")
      : SmallPlant(fmt::format(R"(
          lists.plane = "{{red,blue}}"
          router = [{{ name = "{{core,venue}}-{{red,blue}}" }}]
          node = [{{ name = "{{in,studio,out}}" }}]
          formats.large = {{ width = 320, height = 180 }}
          source = [{{ name = "cam", node = "in", video = "large", audio = "mono" }},
                    {{ name = "graphics", node = "studio", video = "large" }}]
          link = [{{ each = "plane", a = "core-{{plane}}", b = "{{reg,studio,out}}", plane = "{{plane}}" }},
                  {{ each = "plane", a = "venue-{{plane}}", b = "in", plane = "{{plane}}" }},
                  {{ each = "plane", a = "core-{{plane}}", b = "venue-{{plane}}", plane = "{{plane}}", delay = "30ms" }}]
          [[destination]]
          name = "mon"
          node = "out"
          video = "large"
          audio = "mono"
          link_offset = "{}ms"
          route = {{ video = "{}", audio = "cam" }})",
                               link_offset / 1ms, picture)) {
    impair("core-red", "venue-red", {.loss = loss});
    impair("core-blue", "venue-blue", {.loss = loss});
    run(15s);
  }

  int readings_of(Protection protection) {  // in 20
    int found = 0;
    for (int read = 0; read < 20; ++read) {
      run(230ms);
      found += row("mon").protection == protection ? 1 : 0;
    }
    return found;
  }
};

TEST(LossyPlane, ProtectsIfTheLinkOffsetLeavesTimeToRepairIt) {
  LossyPair rig(0.01, 400ms);
  EXPECT_EQ(rig.readings_of(Protection::both), 20);
  rig.stop("venue-red");
  EXPECT_EQ(rig.marked_in(10s), 0U);
  EXPECT_EQ(rig.readings_of(Protection::single), 20);
}

TEST(LossyPlane, IsNoProtectionWithTimeForOnlyOneRequest) {
  EXPECT_EQ(LossyPair(0.01, 105ms).readings_of(Protection::none), 20);  // which loses a frame only in minutes
  LossyPair rig(0.01, 100ms);
  EXPECT_EQ(rig.readings_of(Protection::none), 20);
  rig.stop("venue-red");
  EXPECT_GT(rig.marked_in(10s), 0U);
}

TEST(LossyPlane, StopsProtectingWhenItsLossGrows) {
  LossyPair rig(0.01, 400ms);
  rig.impair("in", "venue-blue", {.loss = 0.25});
  rig.run(1500ms);
  EXPECT_EQ(rig.readings_of(Protection::single), 20);
}

TEST(LossyPlane, IsNoProtectionForTwoClocks) {
  EXPECT_EQ(LossyPair(0.03, 400ms, "graphics").readings_of(Protection::none), 20);
}

TEST(LossyPlane, CarriesTwoClocksIfItsLossesAreLightAndSingle) {
  LossyPair rig(0.001, 250ms, "graphics");
  rig.stop("venue-red");
  EXPECT_EQ(rig.marked_in(20s), 0U);
  for (int turn = 0; turn < 8; ++turn) EXPECT_EQ(rig.readings_of(Protection::single), 20);
}

TEST(LossyPlane, KnownIssueItIsProtectionWhileItPlaysTwoClocks) {
  const KnownIssue issue("it read none");
  LossyPair rig(0.005, 400ms, "graphics");
  rig.run(370ms);  // about once in ten minutes such loss does mute it, as in the next test
  rig.stop("venue-red");
  ASSERT_EQ(rig.marked_in(10s), 0U);
  EXPECT_EQ(rig.readings_of(Protection::none), 0) << "it read none";
}

TEST(LossyPlane, KnownIssueAloneItMutesNoSoundOfASecondClock) {
  const KnownIssue issue("frames were muted");
  LossyPair rig(0.05, 400ms, "graphics");
  rig.stop("venue-red");
  EXPECT_EQ(rig.marked_in(60s), 0U) << "frames were muted";
}

}  // namespace
}  // namespace fabric::test
