// A link offset that changes on air, heard of late by the judge or by the node.
#include <fmt/format.h>

#include "lab/judge/as_run_log.h"
#include "tests/judge/stage.h"

namespace fabric::lab {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using Kind = FaultNote::Kind;

constexpr std::int64_t kFirstSlewed = 110;  // so the change was made on frame 10

void announce_offset(Stage& stage, std::int64_t first, Nanos offset, std::int64_t sent = 10) {
  const std::string change = fmt::format(R"("link_offset_change": {{"frame": {}, "to_ms": {}}})",
                                         stage.absolute(first), offset / 1ms);
  stage.record("POST", "/api/v1/admin/plant/link-offsets", "{}", sent, 200,
               fmt::format(R"({{"outcome": "accepted", "link_offsets": [{{"name": "mon1", {0}}},
                               {{"name": "mon2", {0}}}, {{"name": "mon3", {0}}}]}})",
                           change));
}

void output_with(Shot& shot, Nanos offset) {
  shot.link_offset = offset;
  shot.written_after_due = offset - 44ms;
}

Nanos slewed_up(std::int64_t frame, std::int64_t first, Nanos offset) {
  return std::clamp<Nanos>(40ms + 1250us * (frame + 1 - first), 40ms, offset);
}

// The offset rises to 100 ms, and the node hears of that on frame `hears`.
Change rise_heard_on(
    std::int64_t hears, const Change& also = [](Shot&) {}) {
  return [=](Shot& shot) {
    if (shot.number >= hears) output_with(shot, slewed_up(shot.number, kFirstSlewed, 100ms));
    also(shot);
  };
}

std::vector<std::string> told_afterwards(
    std::int64_t first, Nanos offset, const Change& also = [](Shot&) {}) {
  Stage stage;
  stage.play(200, rise_heard_on(0, also));
  announce_offset(stage, first, offset);
  return kinds(stage.finish());
}

TEST(OffsetChanges, FramesAreHeldToOneThatTheJudgeHearsOfAfterThem) {
  EXPECT_THAT(told_afterwards(kFirstSlewed, 100ms), IsEmpty());
  EXPECT_THAT(told_afterwards(kFirstSlewed + 1, 100ms), ElementsAre("mislabelled"));
  EXPECT_THAT(told_afterwards(kFirstSlewed, 99ms), ElementsAre("mislabelled"));
  EXPECT_THAT(told_afterwards(kFirstSlewed, 100ms,
                              on("mon1", 150, 151, [](Shot& shot) { shot.written_after_due += 10ms; })),
              ElementsAre("late"));
}

TEST(OffsetChanges, OneThatIsNeverAnnouncedIsMislabelled) {
  Stage stage;
  stage.play(200, rise_heard_on(0));
  EXPECT_EQ(stage.finish().unclean["mislabelled"], 3 * 87U);  // the last three are due after the end
}

// A rise is asked for, and answered with `status`. Ten frames into it, a fall to 40 ms begins `from_ms`.
std::vector<std::string> with_unseen_rise(const char* asked, int status, double from_ms) {
  Stage stage;
  stage.record("POST", "/api/v1/admin/plant/link-offsets",
               fmt::format(R"({{"link_offsets": {{"mon1": "{}"}}}})", asked), 10, status, "");
  stage.record("POST", "/api/v1/admin/plant/link-offsets", "{}", 20, 200,
               fmt::format(R"({{"outcome": "accepted", "link_offsets": [{{"name": "mon1",
                               "link_offset_change": {{"frame": {}, "from_ms": {}, "to_ms": 40}}}}]}})",
                           stage.absolute(kFirstSlewed + 10), from_ms));
  stage.play(200, on("mon1", kFirstSlewed, kFirstSlewed + 20, [](Shot& shot) {
               output_with(shot, 52500us - 1250us * std::abs(shot.number - kFirstSlewed - 9));
             }));
  return kinds(stage.finish());
}

TEST(OffsetChanges, OneWhoseAnswerIsLostIsKnownByWhereTheNextBegins) {
  EXPECT_THAT(with_unseen_rise("100ms", 0, 52.5), IsEmpty());
  EXPECT_THAT(with_unseen_rise("100ms", 0, 51.25), ElementsAre("mislabelled"));
  EXPECT_THAT(with_unseen_rise("100ms", 400, 52.5), ElementsAre("mislabelled"));
  EXPECT_THAT(with_unseen_rise("50ms", 0, 52.5), ElementsAre("mislabelled"));
  EXPECT_THAT(with_unseen_rise("auto", 0, 52.5), ElementsAre("mislabelled"));
}

struct Outage {
  Kind kind = Kind::partition;
  std::vector<std::string> processes{"out"};
  std::int64_t from = 5;
  std::int64_t until = 200;
};

Verdict after_outage(const Outage& outage, const Change& node) {
  Stage stage;
  announce_offset(stage, kFirstSlewed, 100ms);
  stage.fault(outage.kind, outage.processes, outage.from, outage.until);
  stage.play(350, node);
  return stage.finish();
}

TEST(OffsetChanges, ANodeKeepsTheOldOffsetOnlyWhileFaultsKeepTheChangeFromIt) {
  EXPECT_THAT(kinds(after_outage({}, rise_heard_on(210))), IsEmpty());
  EXPECT_THAT(kinds(after_outage({Kind::disk, {"reg1", "reg2"}}, rise_heard_on(210))), IsEmpty());

  EXPECT_EQ(after_outage({Kind::down, {"reg1"}}, rise_heard_on(210)).unexcused, 3 * 100U);
  EXPECT_EQ(after_outage({.processes = {"in1"}}, rise_heard_on(210)).unexcused, 3 * 100U);
  EXPECT_EQ(after_outage({.from = 80}, rise_heard_on(210)).unexcused, 3 * 100U);  // it had time to hear
  EXPECT_GT(after_outage({}, rise_heard_on(320)).unexcused, 0U);  // and here too, once it was back
}

TEST(OffsetChanges, ANodeThatHasShownAChangeMayNotGoBackOnIt) {
  const auto relapse = on("mon1", 112, 114, [](Shot& shot) { output_with(shot, 40ms); });
  EXPECT_EQ(after_outage({}, rise_heard_on(0, relapse)).unexcused, 2U);
}

TEST(OffsetChanges, AnOldOffsetMustBeKeptExactly) {
  const auto flawed = [](const Change& flaw) {
    return kinds(after_outage({}, rise_heard_on(210, on("mon1", 180, 181, flaw))));
  };
  EXPECT_THAT(flawed([](Shot& shot) { shot.written_after_due = 8ms; }), ElementsAre("lost_frames"));
  EXPECT_THAT(flawed([](Shot& shot) { shot.skip = true; }), ElementsAre("lost_frames"));
  EXPECT_THAT(flawed([](Shot& shot) { output_with(shot, 41ms); }), ElementsAre("mislabelled"));
}

// Its instant is that of frame 170 on the old offset, and of 167 on the new.
std::vector<std::string> with_cue_cut_on(std::int64_t frame, std::int64_t hears) {
  Stage stage;
  stage.post("cue", 2, "accepted", 170, {{"mon1", "cam2"}});
  announce_offset(stage, kFirstSlewed, 100ms);
  stage.fault(Kind::partition, {"out"}, 5, 200);
  stage.play(350, rise_heard_on(hears, on("mon1", frame, frame + 1, [](Shot& shot) { shot.show("cam2"); })));
  return kinds(stage.finish());
}

TEST(OffsetChanges, ACueKeepsItsInstantOnEitherOffset) {
  EXPECT_THAT(with_cue_cut_on(170, 210), IsEmpty());
  EXPECT_THAT(with_cue_cut_on(167, 0), IsEmpty());
  EXPECT_THAT(with_cue_cut_on(167, 210), Contains("unnamed_cut"));
  EXPECT_THAT(with_cue_cut_on(170, 0), Contains("unnamed_cut"));
}

TEST(OffsetChanges, TheLogMustDateACutByTheOffsetThatItWasMadeOn) {
  for (const Nanos offset : {40ms, 100ms}) {
    Stage stage;
    announce_offset(stage, kFirstSlewed, 100ms);
    stage.fault(Kind::partition, {"out"}, 5, 200);
    stage.play(350, rise_heard_on(210, on("mon1", 170, 171, [](Shot& shot) { shot.show("cam2"); })));
    stage.finish();
    LogAsRead log{"reg1"};
    for (const char* level : {"video", "audio", "data"})
      log.lines.push_back(
          {stage.absolute(171) * 20ms + offset, "mon1", level, "cut", "cue", "cam2", stage.absolute(170)});
    EXPECT_EQ(stage.judge().audit(log, stage.due(300)).size(), offset == 40ms ? 0U : 3U);
  }
}

TEST(OffsetChanges, TheLogMustHaveEveryFrameThatWasSkippedOnAnOldOffset) {
  for (const std::int64_t cleared : {179, 180}) {
    Stage stage;
    announce_offset(stage, kFirstSlewed, 100ms);
    stage.fault(Kind::partition, {"out"}, 5, 200);
    stage.play(350, rise_heard_on(210, on("mon1", 170, 180, [](Shot& shot) { shot.skip = true; })));
    stage.finish();
    LogAsRead log{"reg1"};
    for (const auto& [result, frame] :
         {std::pair<const char*, std::int64_t>("skipped", 170), {"clear", cleared}})
      log.lines.push_back(
          {stage.absolute(frame + 1) * 20ms + 40ms, "mon1", "", result, "", "", stage.absolute(frame)});
    EXPECT_EQ(stage.judge().audit(log, stage.due(300)).size(), cleared == 180 ? 0U : 1U);
  }
}

// The offset rises to `longer`. The node hears on frame 355 that it has fallen back to 40 ms.
std::uint64_t lost_in_a_fall(Nanos longer, std::int64_t frames, const Change& fate) {
  Stage stage;
  announce_offset(stage, 10, longer, 0);
  announce_offset(stage, 220, 40ms, 120);
  stage.fault(Kind::partition, {"out"}, 115, 350);
  stage.play(400, [&](Shot& shot) {
    if (shot.number < 355) output_with(shot, slewed_up(shot.number, 10, longer));
    on("mon1", 355, 355 + frames, fate)(shot);
  });
  return stage.finish().unexcused;
}

TEST(OffsetChanges, AJumpDownCostsOnlyTheFramesThatWereDueBeforeIt) {
  const auto delay = [](Shot& shot) { shot.written_after_due = 10ms; };
  const auto skip = [](Shot& shot) { shot.skip = true; };
  EXPECT_EQ(lost_in_a_fall(100ms, 3, delay), 0U);
  EXPECT_EQ(lost_in_a_fall(100ms, 4, delay), 1U);
  EXPECT_EQ(lost_in_a_fall(100ms, 3, skip), 3U);
  EXPECT_EQ(lost_in_a_fall(200ms, 8, skip), 0U);
  EXPECT_EQ(lost_in_a_fall(200ms, 9, skip), 1U);
  EXPECT_EQ(lost_in_a_fall(200ms, 1, lose), 1U);
}

}  // namespace
}  // namespace fabric::lab
