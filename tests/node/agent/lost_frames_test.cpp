#include "node/agent/lost_frames.h"

#include <gtest/gtest.h>

namespace fabric {
namespace {

constexpr Rate kRate{50, 1};
constexpr FrameNumber kFirst{1000};

bool is_degraded(LostFrames& lost, FrameNumber latest) {
  const Losses losses = lost.review(0, kRate, latest);
  return losses.frames > 0 && !losses.unbroken;
}

TEST(LostFrames, OneStallIsASingleOutage) {
  LostFrames lost;
  lost.note(0, kFirst, kFirst + 40, Mark::none, 0);
  for (int i = 40; i < 45; ++i) lost.note_late(0, kFirst + i);
  EXPECT_FALSE(is_degraded(lost, kFirst + 46));
}

TEST(LostFrames, TwoLossesAreNotOneOutageBecauseTheFramesBetweenWereLate) {
  LostFrames lost;
  lost.note(0, kFirst, kFirst + 1, Mark::missing, 0);
  for (int i = 1; i < 3; ++i) lost.note_late(0, kFirst + i);
  lost.note(0, kFirst + 3, kFirst + 9, Mark::missing, 0);
  EXPECT_TRUE(is_degraded(lost, kFirst + 12));
}

TEST(LostFrames, AnOutputWhoseEveryFrameIsLateIsDegraded) {
  LostFrames lost;
  for (int i = 0; i < 50; ++i) lost.note_late(0, kFirst + i);
  EXPECT_TRUE(is_degraded(lost, kFirst + 49));
}

TEST(LostFrames, ALongRunIsAnOutageOnlyWhileItsLatestFrameIsMarked) {
  LostFrames lost;
  lost.note(0, kFirst, kFirst + 1, Mark::missing, 0);
  lost.note(0, kFirst + 5, kFirst + 50, Mark::missing, 0);
  EXPECT_FALSE(is_degraded(lost, kFirst + 49));
  lost.note_late(0, kFirst + 50);
  EXPECT_TRUE(is_degraded(lost, kFirst + 50));
}

}  // namespace
}  // namespace fabric
