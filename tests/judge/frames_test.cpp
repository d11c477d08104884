// The judge must pass good outputs, and catch each kind of bad one.
#include <boost/json.hpp>
#include <thread>

#include "tests/judge/stage.h"

namespace fabric::lab {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;
using Kind = FaultNote::Kind;

TEST(Frames, GoodOutputsAreCleanAtEveryRate) {
  for (const char* rate : {"25", "50", "29.97", "59.94"}) {
    Stage stage({.strict = true}, rate);
    EXPECT_FALSE(stage.judge().all_playing());
    stage.play(40);
    EXPECT_TRUE(stage.judge().all_playing());
    const Verdict verdict = stage.finish();
    EXPECT_THAT(kinds(verdict), IsEmpty()) << rate;
    EXPECT_EQ(verdict.frames, 120U);
    EXPECT_EQ(verdict.clean, 120U);
    EXPECT_LT(verdict.worst_skew, 5ns);
  }
}

struct BadFrame {
  std::string name;
  std::string destination;
  Change change;
  std::string violation;
  std::string cause;
};

const BadFrame kBadFrames[] = {
    {"AudioTwoSamplesOff", "mon1", [](Shot& s) { s.slip[1] = 2; }, "misaligned", "misaligned"},
    {"AudioClockTwoSamplesOff", "mon3", [](Shot& s) { s.clock_error[1] = -41'667ns; }, "misaligned",
     "misaligned"},
    {"AudioClockJustOverOneSampleOff", "mon3", [](Shot& s) { s.clock_error[1] = 20'900ns; }, "misaligned",
     "misaligned"},
    {"OneSampleRepeated", "mon3", [](Shot& s) { s.slip[1] = -1, s.clock_error[1] = 5us; }, "slipped",
     "slipped"},
    {"PictureAFrameLate", "mon1", [](Shot& s) { s.slip[0] = -1; }, "misaligned", "misaligned"},
    {"DataAFrameLate", "mon1", [](Shot& s) { s.slip[2] = -1; }, "misaligned", "misaligned"},
    {"WholeFrameRepeated", "mon1",
     [](Shot& s) {
       s.slip = {-1, -960, -1};
     },
     "slipped", "slipped"},
    {"WrittenLate", "mon1", [](Shot& s) { s.written_after_due = 5100us; }, "late", "late"},
    {"Skipped", "mon1", [](Shot& s) { s.skip = true; }, "muted", "skipped"},
    {"MarkedWithNoFault", "mon1", lose, "muted", "marked_missing"},
    {"OnePictureBitWrong", "mon1", [](Shot& s) { s.damage = [](MutableBytes b) { b[1000] ^= 1; }; },
     "corrupt", "corrupt"},
    {"PicturePacketRepeated", "mon1",
     [](Shot& s) { s.damage = [](MutableBytes b) { std::copy_n(&b[320], 192, &b[512]); }; }, "corrupt",
     "corrupt"},
    {"AudioPacketRepeated", "mon1",
     [](Shot& s) { s.damage = [](MutableBytes b) { std::copy_n(&b[2144], 96, &b[2240]); }; }, "corrupt",
     "corrupt"},
    {"SoundUnderAMark", "mon1", [](Shot& s) { lose(s), s.damage = [](MutableBytes b) { b[3000] = 1; }; },
     "corrupt", "corrupt"},
    {"LevelOutsideItsSlot", "mon1", [](Shot& s) { s.damage = [](MutableBytes b) { b[39] = 0xFF; }; },
     "corrupt", "corrupt"},
    {"WrongDueTime", "mon1", [](Shot& s) { s.damage = [](MutableBytes b) { b[18] ^= 1; }; }, "mislabelled",
     "mislabelled"},
    {"WrongSourceLabel", "mon1", [](Shot& s) { s.damage = [](MutableBytes b) { b[32] ^= 1; }; },
     "mislabelled", "mislabelled"},
};

class OneBadFrame : public testing::TestWithParam<BadFrame> {};

TEST_P(OneBadFrame, IsCaughtAndNotCountedClean) {
  Stage stage;
  stage.play(20, on(GetParam().destination, 10, 11, GetParam().change));
  const Verdict verdict = stage.finish();
  ASSERT_THAT(kinds(verdict), ElementsAre(GetParam().violation));
  EXPECT_EQ(verdict.violations[0].where, GetParam().destination);
  EXPECT_NEAR(verdict.violations[0].at_s, 0.201, 1e-4);
  EXPECT_THAT(verdict.unclean, ElementsAre(Pair(GetParam().cause, 1)));
  EXPECT_EQ(verdict.clean, 59U);
  EXPECT_DOUBLE_EQ(verdict.worst_destination_clean, 0.95);
}

INSTANTIATE_TEST_SUITE_P(Frames, OneBadFrame, testing::ValuesIn(kBadFrames),
                         [](const auto& row) { return row.param.name; });

TEST(Frames, JustWithinBothLimitsIsClean) {
  Stage stage;
  stage.play(20,
             on("mon3", 5, 15, [](Shot& s) { s.clock_error[1] = 20'800ns, s.written_after_due = 4900us; }));
  EXPECT_EQ(stage.finish().clean, 60U);
}

TEST(Frames, AFrameWrittenTwiceIsCaught) {
  Stage stage;
  stage.play(20, on("mon1", 10, 11, [](Shot& s) { s.twice = true; }));
  EXPECT_THAT(kinds(stage.finish()), ElementsAre("repeated"));
}

TEST(Frames, AnOutputThatStopsIsCountedToTheEnd) {
  Stage stage;
  stage.play(100, on("mon2", 50, 100, [](Shot& s) { s.skip = true; }));
  const Verdict verdict = stage.finish();
  EXPECT_THAT(kinds(verdict), ElementsAre("muted"));
  EXPECT_THAT(verdict.unclean, ElementsAre(Pair("skipped", 50)));
}

TEST(Frames, WhereTimingIsNoPromiseOnlyALastingMuteIsAViolation) {
  for (const std::int64_t frames : {90, 110}) {
    Stage stage({.strict = false});
    stage.play(130, on("mon1", 10, 10 + frames, lose));
    const Verdict verdict = stage.finish();
    EXPECT_EQ(verdict.violations.size(), frames > 100 ? 1U : 0U);
    EXPECT_EQ(verdict.unexcused, frames);
  }
}

TEST(Frames, TheJudgesOwnStallIsReportedApartAndIsNotClean) {
  Stage stage;
  stage.play(10);
  stage.judge_looks = false;
  stage.play(22);
  stage.judge_looks = true;
  stage.play(30);
  const Verdict verdict = stage.finish();
  EXPECT_THAT(kinds(verdict), IsEmpty());
  EXPECT_THAT(verdict.unclean, ElementsAre(Pair("judge_stalled", 3 * 8), Pair("judge_unread", 3 * 4)));
}

TEST(Frames, ARunThatTheJudgeMostlyMissedFails) {
  Stage stage({.strict = false});
  stage.play(10);
  stage.judge_looks = false;
  stage.play(60);
  stage.judge_looks = true;
  stage.play(70);
  const Verdict verdict = stage.finish();
  EXPECT_THAT(kinds(verdict), ElementsAre("unchecked"));
  EXPECT_EQ(verdict.unchecked_frames, 3 * 42U);
}

// A simulated node is watched after each wake-up, so however long it slept, the judge missed nothing.
TEST(Frames, InVirtualTimeALateFrameIsNeverPutDownToTheJudge) {
  Stage stage;
  stage.play(10);
  stage.judge_looks = false;
  stage.play(11);
  stage.judge().scan(stage.due(10) + 8ms, stage.plant().process_ids.at("out"));
  EXPECT_THAT(stage.finish().unclean, ElementsAre(Pair("late", 3)));
}

TEST(Frames, OneRouterDownExcusesNothingButBothPlanesDo) {
  for (const bool both : {false, true}) {
    Stage stage;
    stage.fault(Kind::down, {"red1"}, 5, 15);
    stage.fault(Kind::down, {both ? "blue1" : "red2"}, 5, 15);
    stage.play(20, on("mon1", 8, 12, lose));
    EXPECT_EQ(stage.finish().violation_counts["lost_frames"], both ? 0U : 1U);
  }
}

TEST(Frames, ARestartedNodeMayWaitForAFullDiskButNotForASlowOne) {
  for (const Nanos slowed_by : {0ms, 100ms}) {
    Stage stage;
    stage.fault(Kind::down, {"out", "reg1", "reg2"}, 5, 15);
    const ProcessId third = stage.plant().process_ids.at("reg3");
    stage.judge().note({Kind::disk, stage.due(4), stage.due(600), {third}, {}, {}, slowed_by});
    stage.play(620, on("mon1", 5, 600, lose));
    EXPECT_EQ(stage.finish().violation_counts["lost_frames"], slowed_by > 0ns ? 2U : 0U);
  }
}

TEST(Frames, ADelayExcusesOnlyRoutesWithTooLittleSlack) {
  for (const Nanos amount : {10ms, 40ms}) {
    Stage stage;
    FaultNote clump{.kind = Kind::delay, .from = stage.due(5), .until = stage.due(15), .amount = amount};
    for (const Port& port : stage.plant().processes[stage.plant().process_ids.at("out")].ports)
      clump.links.push_back(port.link);
    stage.judge().note(clump);
    stage.play(30, on("mon1", 8, 22, lose));
    EXPECT_EQ(stage.finish().unexcused, amount == 10ms ? 14U : 2U);  // it has two frames to recover
  }
}

TEST(Frames, AClockFaultExcusesMutingOnlyAnotherClocksAudio) {
  const auto judged = [](const std::string& destination, std::size_t level, std::int64_t until) {
    Stage stage({.strict = true, .clock_mute_within = 200ms});
    stage.fault(Kind::clock, {"in2"}, 5, 100);
    stage.play(30, on(destination, 6, until, [&](Shot& s) { s.marks[level] = Mark::clock_bound; }));
    return kinds(stage.finish());
  };
  EXPECT_THAT(judged("mon3", 1, 12), IsEmpty());
  EXPECT_THAT(judged("mon3", 1, 20), ElementsAre("lost_frames"));
  EXPECT_THAT(judged("mon3", 0, 12), ElementsAre("muted_picture"));
  EXPECT_THAT(judged("mon1", 1, 12), ElementsAre("muted_one_clock"));
}

TEST(Frames, AStepExcusesAMarkOnOneClockAndLatenessButNeverMisalignment) {
  const auto judged = [](Nanos step, const Change& change) {
    Stage stage;
    const ProcessId node = stage.plant().flows[stage.plant().destinations[0].first_route[0]].node;
    stage.judge().note({Kind::clock, stage.due(8), stage.due(100), {node}, {}, {}, step});
    stage.play(30, on("mon1", 10, 11, change));
    return kinds(stage.finish());
  };
  const Change mute = [](Shot& s) { s.marks[1] = Mark::clock_bound; };
  const Change early = [](Shot& s) { s.clock_error.fill(-1s); };
  EXPECT_THAT(judged(15ms, [](Shot& s) { s.clock_error[1] = 15ms; }), ElementsAre("misaligned"));
  EXPECT_THAT(judged(15ms, mute), IsEmpty());
  EXPECT_THAT(judged(900us, mute), ElementsAre("muted_one_clock"));
  EXPECT_THAT(judged(1s, early), IsEmpty());
  EXPECT_THAT(judged(900us, early), ElementsAre("lost_frames"));
}

TEST(Frames, ItsOwnThreadsReadTheRing) {
  Stage stage;
  stage.judge_looks = false;
  stage.judge().watch([&stage] { return stage.due(0); }, 2);
  stage.play(1, on("mon3", 0, 1, [](Shot& s) { s.slip[1] = 2; }));
  while (!stage.judge().all_playing()) std::this_thread::sleep_for(1ms);
  const Verdict verdict = stage.finish();
  EXPECT_EQ(verdict.clean, 2U);
  EXPECT_EQ(verdict.misaligned, 1U);
}

TEST(Frames, TheListOfViolationsIsBoundedAndTheCountIsNot) {
  Stage stage;
  stage.play(100, on("mon1", 0, 100, [](Shot& s) { s.slip[1] = s.number % 2 * 2; }));
  const auto report = to_json(stage.finish());
  EXPECT_EQ(report.at("violations").as_array().size(), 10U);
  EXPECT_EQ(report.at("violation_counts").at("misaligned"), 50);
  EXPECT_EQ(report.at("frames").at("misaligned"), 50);
}

}  // namespace
}  // namespace fabric::lab
