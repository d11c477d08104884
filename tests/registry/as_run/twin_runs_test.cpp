// What the as-run log makes of two twins' runs of lost frames.
#include "registry/as_run/twin_runs.h"

#include <gtest/gtest.h>

namespace fabric::as_run {
namespace {

const Destination kOutput = [] {
  Destination output{.node = 1, .rate = {50, 1}, .link_offset = 40ms};
  output.twin = 2;
  return output;
}();

pb::Blemish lost(std::int64_t first, std::int64_t last, std::vector<std::uint32_t> gaps = {},
                 bool ended = true) {
  pb::Blemish run;
  run.set_first_frame(first);
  run.set_last_frame(last);
  run.mutable_gaps()->Add(gaps.begin(), gaps.end());
  run.set_ended(ended);
  run.set_cleared(ended);
  return run;
}

TEST(TwinsRuns, ThatLoseFramesByTurnsAreNoOutage) {
  TwinRuns runs;
  runs.add(kOutput, 1, lost(500, 504, {1, 4}));
  EXPECT_TRUE(runs.add(kOutput, 2, lost(501, 503)).of_both.empty());
}

TEST(TwinsRuns, ShareTheSameFramesWhicheverIsToldFirst) {
  const pb::Blemish told[] = {lost(500, 510, {1, 4, 6, 9}), lost(502, 508)};
  for (const int first : {0, 1}) {
    TwinRuns runs;
    runs.add(kOutput, 1 + first, told[first]);
    const auto parts = runs.add(kOutput, 2 - first, told[1 - first]).of_both;
    ASSERT_EQ(parts.size(), 1);
    EXPECT_EQ(parts[0].first_frame(), 504);
    EXPECT_EQ(parts[0].last_frame(), 505);
    EXPECT_TRUE(parts[0].cleared());
  }
}

TEST(TwinsRuns, AreNoNewsWhenToldAgain) {
  TwinRuns runs;
  runs.add(kOutput, 1, lost(500, 900, {}, false));
  EXPECT_EQ(runs.add(kOutput, 2, lost(500, 600, {}, false)).of_both.size(), 1);
  EXPECT_FALSE(runs.add(kOutput, 2, lost(500, 600, {}, false)).run);
  EXPECT_TRUE(runs.add(kOutput, 2, lost(500, 650, {}, false)).of_both.empty());
  EXPECT_EQ(runs.add(kOutput, 2, lost(500, 700)).of_both.size(), 1);
}

TEST(TwinsRuns, FromAJournalThatListsNoGapsKeepTheirCount) {
  pb::Blemish by_fits = lost(500, 510);
  by_fits.set_frames(3);
  pb::Blemish whole = lost(490, 520);
  whole.set_frames(31);
  EXPECT_EQ(part_from(by_fits, 500).value_or(whole).frames(), 3);
  TwinRuns runs;
  runs.add(kOutput, 1, whole);
  EXPECT_EQ(runs.add(kOutput, 2, by_fits).of_both.at(0).frames(), 3);
}

}  // namespace
}  // namespace fabric::as_run
