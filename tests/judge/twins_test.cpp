// What the judge makes of two twins' outputs.
#include <gtest/gtest.h>

#include "lab/judge/tape.h"
#include "plant/load.h"
#include "tests/judge/stage.h"

namespace fabric::lab {
namespace {

// One character a frame: a and b are clean frames of two sources, A and B marked ones, l is a late b, x a
// corrupt one, and - none. The answer has ! where the twins differ. A ? names no source.
std::string merge_of(std::string_view first, std::string_view second) {
  const Destination destination{
      .rate = {50, 1}, .link_offset = 40ms, .levels = SharedList(std::vector<Level>(1))};
  const auto tape_of = [&](std::string_view frames) {
    Tape tape(destination);
    for (std::size_t at = 0; at < frames.size(); ++at) {
      const char each = frames[at];
      const bool marked = each == 'A' || each == 'B' || each == '?';
      const Flaw flaw = marked        ? Flaw::marked
                        : each == 'l' ? Flaw::late
                        : each == 'x' ? Flaw::corrupt
                                      : Flaw::none;
      const FlowId flow = each == '?' ? kUnknownFlow : each == 'a' || each == 'A' ? 0 : 1;
      const auto frame = static_cast<std::int64_t>(at + 1);
      const TrueTime due{tape.grid().due(frame)};
      if (each != '-')
        tape.add({.frame = frame, .flaw = flaw, .marked_levels = marked ? 1U : 0U, .due = due, .seen = due},
                 {&flow, 1}, Flaw::skipped);
    }
    return tape;
  };
  Tape tape = tape_of(first);
  tape.merge(tape_of(second));
  std::string frames;
  for (const FrameSpan& run : tape.runs()) {
    const bool old = tape.route(run)[0] == 0;
    const std::map<Flaw, char> letters{{Flaw::none, old ? 'a' : 'b'},
                                       {Flaw::marked, old ? 'A' : 'B'},
                                       {Flaw::late, 'l'},
                                       {Flaw::corrupt, 'x'},
                                       {Flaw::mixed, '!'},
                                       {Flaw::skipped, '-'}};
    frames.append(run.end - run.frame, run.was_read() && !run.route_known ? '?' : letters.at(run.flaw));
  }
  return frames;
}

void expect_merge(std::string_view one, std::string_view other, std::string_view merged) {
  EXPECT_EQ(merge_of(one, other), merged);
  EXPECT_EQ(merge_of(other, one), merged);
}

TEST(MergedTwins, EitherCoversTheOther) {
  expect_merge("aa--Blbbb", "-aabbbb--", "aaabbbbbb");
  expect_merge("", "aab", "aab");
}

TEST(MergedTwins, WhatBothLackIsLost) { expect_merge("a--BBlb", "aa-B--b", "aa-BBlb"); }

TEST(MergedTwins, AnOldSourcePastTheCutSpoilsTheFrame) { expect_merge("aabbb", "aaaab", "aa!!b"); }

TEST(MergedTwins, AnOldSourceThatIsNotSentSpoilsNothing) { expect_merge("aab-b", "aaAAb", "aabBb"); }

TEST(MergedTwins, AnOldSourceComesBackOnlyIfItIsSent) {
  expect_merge("ab", "aAAa", "ab?a");
  expect_merge("abBBB", "a?AAa", "abBBa");
}

TEST(MergedTwins, ACleanCopyDoesNotHideACorruptOne) { expect_merge("bbb", "bxb", "bxb"); }

TEST(MergedTwins, AFallBackToTheOldSourceIsSeen) { expect_merge("ab-b", "aaab", "a!ab"); }

Stage twinned_stage() {
  return Stage(
      {.strict = true}, "50", [](Plant&) {}, true);
}

TEST(JudgedTwins, ProtectionIsFalseOnlyIfEachHasALossyPlane) {
  const auto judged = [](std::initializer_list<const char*> nodes, bool twin_is_dead = false) {
    Stage stage = twinned_stage();
    if (twin_is_dead) stage.fault(FaultNote::Kind::down, {"in2"}, 5, 200);
    FaultNote loss{.kind = FaultNote::Kind::loss, .from = stage.due(5), .loss = 0.4};
    for (const char* node : nodes)
      loss.links.push_back(stage.plant().processes[stage.plant().process_ids.at(node)].ports[0].link);
    stage.judge().note(loss);
    stage.play(200);
    stage.status(190, "live", "cam1", "both", "");  // mon3 has no twin
    return kinds(stage.finish());
  };
  EXPECT_THAT(judged({"out", "in2"}), testing::Contains("false_protection"));
  EXPECT_THAT(judged({"out"}, true), testing::Contains("false_protection"));
  EXPECT_THAT(judged({"out"}), testing::Not(testing::Contains("false_protection")));
}

TEST(JudgedTwins, ATakeWasStoppedUnplayedOnlyIfBothWereDown) {
  const auto judged = [](bool both) {
    Stage stage = twinned_stage();
    stage.post("a", 10, "accepted", 80, {{"mon1", "cam2"}});
    stage.fault(FaultNote::Kind::down, {"out"}, 30, 200);
    if (both) stage.fault(FaultNote::Kind::down, {"in2"}, 30, 200);
    stage.change_lock("locks", "mon1", 120);
    stage.play(300, [](Shot& shot) {
      shot.skip = shot.number >= 30 && shot.number < 200;
      if (shot.destination == "mon1" && shot.number == 200) shot.show("cam2");
    });
    return kinds(stage.finish());
  };
  EXPECT_THAT(judged(true), testing::Contains("started_on_stopped"));
  EXPECT_THAT(judged(false), testing::Not(testing::Contains("started_on_stopped")));
}

}  // namespace
}  // namespace fabric::lab
