// A ring's mark is one byte, and the judge must report every value of it.
#include <boost/json.hpp>

#include "tests/judge/stage.h"

namespace fabric::lab {
namespace {

using testing::ElementsAre;
using testing::MatchesRegex;
using testing::Pair;

void play_mark(Stage& stage, int value) {
  stage.play(20, on("mon3", 10, 11, [=](Shot& shot) { shot.marks[1] = static_cast<Mark>(value); }));
}

TEST(Marks, EachIsCountedUnderANameOfItsOwnHereAndFromAWitness) {
  std::set<std::string> names;
  for (int value = static_cast<int>(Mark::no_routes_yet); value <= static_cast<int>(kLastMark); ++value) {
    Stage present;
    play_mark(present, value);
    const Verdict verdict = present.finish();
    EXPECT_THAT(
        kinds(verdict),
        ElementsAre(Mark(value) == Mark::out_of_step || Mark(value) == Mark::other_stream ? "muted_as_foreign"
                                                                                          : "muted"))
        << value;
    ASSERT_THAT(verdict.unclean, ElementsAre(Pair(MatchesRegex("marked_[a-z_]+"), 1))) << value;
    EXPECT_TRUE(names.insert(verdict.unclean.begin()->first).second) << value;

    Stage witness({.witness = true});
    play_mark(witness, value);
    Judge judge(witness.plant(), {.strict = true});
    judge.hear(witness.judge().testify());
    judge.begin(witness.due(0) - 1ms);
    judge.end(witness.due(20) - 1ms);
    EXPECT_EQ(judge.finish(witness.due(20)).unclean, verdict.unclean) << value;
  }
}

TEST(Marks, OneFrameWithAForeignStreamsMarkFailsARealRunThoughAFaultExcusesAnyOther) {
  for (const Mark mark : {Mark::missing, Mark::out_of_step, Mark::other_stream}) {
    for (const bool with_fault : {false, true}) {
      Stage stage({.strict = false});
      if (with_fault) stage.fault(FaultNote::Kind::down, {"red1", "blue1"}, 5, 15);
      stage.play(20, on("mon1", 10, 11, [=](Shot& shot) {
                   shot.marks[0] = Mark::missing;  // which must not hide it
                   shot.marks[1] = mark;
                 }));
      const Verdict verdict = stage.finish();
      EXPECT_EQ(verdict.violations.size(), mark == Mark::missing ? 0U : 1U) << describe(mark);
    }
  }
}

TEST(Marks, AnyOtherValueIsCorrupt) {
  for (int value = static_cast<int>(kLastMark) + 1; value <= 255; ++value) {
    Stage stage;
    play_mark(stage, value);
    const Verdict verdict = stage.finish();
    EXPECT_THAT(kinds(verdict), ElementsAre("corrupt")) << value;
    EXPECT_THAT(verdict.unclean, ElementsAre(Pair("corrupt", 1))) << value;
  }
}

}  // namespace
}  // namespace fabric::lab
