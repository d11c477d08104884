#include "host/runtime/true_clock.h"

#include <gtest/gtest.h>

#include <fstream>

namespace fabric::runtime {
namespace {

TEST(TrueClock, IsTai) { EXPECT_EQ(realtime_to_true(), 37s); }

// As for a process that starts after the host's date was put back an hour.
TEST(TrueClock, FollowsThePlantsAnchorUnlessThatIsFromAnotherBoot) {
  const auto dir = std::filesystem::path(testing::TempDir()) / ("fabric-anchor-" + std::to_string(getpid()));
  std::filesystem::create_directories(dir);
  save_time_anchor(dir);
  std::int64_t anchor = 0;
  std::string this_boot;
  std::ifstream(dir / "time-anchor") >> anchor >> this_boot;
  const auto adopt = [&](Nanos ahead, const std::string& boot) {
    std::ofstream(dir / "time-anchor") << anchor + ahead.count() << ' ' << boot;
    adopt_time_anchor(dir);
  };

  const TrueTime before = true_now();
  adopt(1h, "another-boot");
  EXPECT_LT(true_now() - before, 1h);
  adopt(1h, this_boot);
  EXPECT_GE(true_now() - before, 1h);
  EXPECT_EQ(realtime_to_true(), 1h + 37s) << "kernel stamps are moved likewise";

  adopt(0h, this_boot);
  std::filesystem::remove_all(dir);
}

}  // namespace
}  // namespace fabric::runtime
