// Status answers are held against the outputs and the faults.
#include "tests/judge/stage.h"

namespace fabric::lab {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Kind = FaultNote::Kind;

TEST(Status, LiveOnASourceThatDoesNotPlayIsFalse) {
  for (const std::string wanted : {"cam1", "cam2"}) {
    Stage stage;
    stage.play(50);
    stage.status(40, "live", wanted);
    EXPECT_EQ(stage.finish().violation_counts["false_live"], wanted == "cam1" ? 0U : 1U);
  }
}

TEST(Status, AFixedLinkOffsetMayMoveOnlyIfAChangeWasAskedFor) {
  for (const bool asked : {false, true}) {
    Stage stage;
    stage.play(50);
    if (asked)
      stage.record("POST", "/api/v1/admin/plant/link-offsets", "{}", 30, 504, R"({"outcome": "unknown"})");
    stage.record("GET", "/api/v1/destinations", "", 40, 200,
                 R"([{"name": "mon1", "status": "pending", "link_offset_change": {"to_ms": 90, "frame": )" +
                     std::to_string(stage.absolute(140)) + "}}]");
    EXPECT_EQ(stage.finish().violation_counts["mislabelled"], asked ? 0U : 1U);
  }
}

TEST(Status, LiveEndsThreeSecondsAfterTheAudioDoes) {
  for (const std::int64_t asked : {155, 165}) {
    Stage stage;
    stage.play(170, [](Shot& shot) {
      if (shot.destination == "mon1" && shot.number >= 10) shot.marks[1] = Mark::missing;
    });
    stage.status(asked, "live", "cam1");
    EXPECT_EQ(stage.finish().violation_counts["false_live"], asked == 165 ? 1U : 0U);
  }
}

TEST(Status, LiveOnTheOldSourceAfterAnAcknowledgedTakeIsFalse) {
  Stage stage;
  stage.post("a", 10, "accepted", 10, {{"mon1", "cam2"}});
  stage.play(30, [](Shot& shot) {
    if (shot.destination == "mon1" && shot.number == 10) shot.show("cam2");
  });
  stage.status(20, "live", "cam1");
  EXPECT_THAT(kinds(stage.finish()), ElementsAre("false_live"));
}

TEST(Status, ADeadNodeMustBeStaleAndListedAfterTwelveSeconds) {
  const auto judged = [](std::int64_t asked, std::string_view word) {
    Stage stage;
    stage.fault(Kind::down, {"out"}, 10, 1000);
    stage.play(640, [](Shot& shot) { shot.skip = shot.number >= 10; });
    stage.status(asked, word, "cam1", "none", "stale");
    return kinds(stage.finish());
  };
  EXPECT_THAT(judged(600, "marked"), IsEmpty());
  EXPECT_THAT(judged(620, "stale"), IsEmpty());
  EXPECT_THAT(judged(620, "marked"), ElementsAre("late_stale"));
  EXPECT_THAT(judged(620, ""), ElementsAre("unlisted"));
}

TEST(Status, AReplicaWithNoQuorumMustNotSayLive) {
  Stage stage;
  stage.fault(Kind::partition, {"reg1", "out"}, 10, 100);
  stage.play(50);
  stage.status(40, "live", "cam1");
  EXPECT_THAT(kinds(stage.finish()), ElementsAre("live_without_quorum"));
}

TEST(Status, ProtectionMustFollowThePlanes) {
  const auto judged = [](std::int64_t asked, std::string_view protection) {
    Stage stage;
    stage.fault(Kind::down, {"red2"}, 10, 200);
    stage.play(480);
    stage.status(asked, "live", "cam1", protection);
    return kinds(stage.finish());
  };
  EXPECT_THAT(judged(190, "single"), IsEmpty());
  EXPECT_THAT(judged(190, "both"), ElementsAre("false_protection"));
  EXPECT_THAT(judged(470, "both"), IsEmpty());
  EXPECT_THAT(judged(470, "single"), ElementsAre("protection_not_restored"));
}

TEST(Status, NeverSayingLiveDoesNotPass) {
  Stage stage;
  stage.play(300);
  stage.status(290, "pending", "cam1");
  EXPECT_THAT(kinds(stage.finish()), ElementsAre("not_live"));
}

TEST(Status, OnlyAPlantThatFilledItsCpusMayHaveShedAPlane) {
  const auto judged = [](std::optional<std::int64_t> full_until) {
    Stage stage({.strict = false});
    if (full_until) stage.judge().note_full_cpus({stage.due(0), stage.due(*full_until)});
    stage.play(300);
    stage.status(290, "live", "cam1", "single");
    return kinds(stage.finish());
  };
  EXPECT_THAT(judged(100), IsEmpty());
  EXPECT_THAT(judged(30), ElementsAre("protection_not_restored"));
  EXPECT_THAT(judged(std::nullopt), ElementsAre("protection_not_restored"));
}

}  // namespace
}  // namespace fabric::lab
