// Limits bind real runs, and the host is blamed only for what it may have done.
#include "lab/drill/outcome.h"

#include <gmock/gmock.h>

namespace fabric::lab {
namespace {

// Of 1,000 frames.
std::string outcome_with(const std::string& limits, std::uint64_t lost, std::uint64_t in_stalls,
                         Leeway leeway, std::uint64_t unchecked = 0) {
  const Verdict verdict{.frames = 1'000,
                        .clean = 1'000 - lost,
                        .unexcused = lost,
                        .spared = {.clean = 1'000 - lost + in_stalls, .unexcused = lost - in_stalls},
                        .unchecked_frames = unchecked};
  boost::json::object report = to_json(verdict);
  report["simulated"] = false;
  conclude(parse_drill("plant = 'small'\n" + limits, "my.toml"), leeway, report);
  return report.at("outcome").as_string().c_str();
}

TEST(Outcome, AMissedLimitFailsUnlessStallsAccountForAllOfIt) {
  const std::string limit = "at_least.clean_share = 0.999";
  EXPECT_EQ(outcome_with(limit, 1, 0, Leeway::none), "passed");
  EXPECT_EQ(outcome_with(limit, 5, 5, Leeway::none), "failed");
  EXPECT_EQ(outcome_with(limit, 5, 3, Leeway::stalls), "failed");
  EXPECT_EQ(outcome_with(limit, 5, 4, Leeway::stalls), "inconclusive");
  EXPECT_EQ(outcome_with(limit, 5, 0, Leeway::any), "inconclusive");
  EXPECT_EQ(outcome_with("at_least.clean_shore = 1", 0, 0, Leeway::any), "failed");
}

TEST(Outcome, ARealRunWithNoLimitsMustStillPlay) {
  EXPECT_EQ(outcome_with("", 10, 0, Leeway::stalls), "passed");
  EXPECT_EQ(outcome_with("", 600, 20, Leeway::stalls), "failed");
  EXPECT_EQ(outcome_with("at_most.unexcused_share = 0.7", 600, 20, Leeway::stalls), "passed");
}

TEST(Outcome, ARunWithUncheckedFramesIsNoPass) {
  EXPECT_EQ(outcome_with("", 0, 0, Leeway::none, 1), "inconclusive");
}

}  // namespace
}  // namespace fabric::lab
