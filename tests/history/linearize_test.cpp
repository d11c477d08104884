#include "lab/history/linearize.h"

#include <gtest/gtest.h>

namespace fabric::lab {
namespace {

using enum Step::Kind;

Step step(Step::Kind kind, int from, int until, std::size_t take) {
  return {kind, TrueTime{1ms * from}, TrueTime{1ms * until}, take};
}

Step shows(const char* source, int from, int until) {
  return {read, TrueTime{1ms * from}, TrueTime{1ms * until}, 0, source};
}

bool explained(const std::vector<LevelTake>& takes, const std::vector<Step>& steps) {
  return find_unexplained("first", takes, steps) == nullptr;
}

TEST(Linearize, AReadDuringATakeMayShowEitherSourceButNotGoBack) {
  const std::vector<LevelTake> takes{{"a", {1}, true}};
  EXPECT_TRUE(explained(takes, {step(commit, 0, 10, 0), shows("first", 1, 2), shows("a", 3, 4)}));
  EXPECT_FALSE(explained(takes, {step(commit, 0, 10, 0), shows("a", 1, 2), shows("first", 3, 4)}));
}

TEST(Linearize, AnAcknowledgedTakeIsNeverLost) {
  EXPECT_FALSE(explained({{"a", {1}, true}}, {step(commit, 0, 10, 0), shows("first", 11, 12)}));
}

TEST(Linearize, OverlappingTakesOnOneFrameSettleEitherWayButOnlyOne) {
  const std::vector<LevelTake> takes{{"a", {1}, true}, {"b", {1}, true}};
  const Step a = step(commit, 0, 10, 0);
  const Step b = step(commit, 5, 15, 1);
  EXPECT_TRUE(explained(takes, {a, b, shows("a", 20, 21)}));
  EXPECT_TRUE(explained(takes, {a, b, shows("b", 20, 21)}));
  EXPECT_FALSE(explained(takes, {a, b, shows("b", 20, 21), shows("a", 22, 23)}));
}

TEST(Linearize, ALaterImmediateTakeIsNeverPlacedEarlier) {
  EXPECT_FALSE(
      explained({{"a", {2}, true}, {"b", {1}, true}}, {step(commit, 0, 1, 0), step(commit, 2, 3, 1)}));
}

TEST(Linearize, ATakeTakesOverOnlyFromAnUnplayedOneThatHasNoAnswerYet) {
  const auto takes_over = [](bool unplayed, int answered) {
    return explained(
        {{"a", {2}, true, {}, unplayed}, {"b", {1}, true}},
        {step(commit, 0, answered, 0), shows("a", 1, 2), step(commit, 5, 6, 1), shows("b", 20, 21)});
  };
  EXPECT_TRUE(takes_over(true, 10));
  EXPECT_FALSE(takes_over(false, 10));
  EXPECT_FALSE(takes_over(true, 4));
}

TEST(Linearize, AScheduledTakeCountsFromItsFrameUnlessCancelled) {
  const std::vector<LevelTake> takes{{"a", {9}, false}};
  const Step logged = step(commit, 0, 1, 0);
  const Step due = step(come_due, 50, 51, 0);
  EXPECT_TRUE(explained(takes, {logged, due, shows("first", 10, 11), shows("a", 60, 61)}));
  EXPECT_FALSE(explained(takes, {logged, due, shows("a", 10, 11)}));
  EXPECT_FALSE(explained(takes, {logged, due, step(withdraw, 20, 21, 0), shows("a", 60, 61)}));
}

}  // namespace
}  // namespace fabric::lab
