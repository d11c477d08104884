#include "host/runtime/true_clock.h"

#include <gtest/gtest.h>

#include <fstream>

#include "host/runtime/stamp_clock.h"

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

TEST(StampClock, ReadsStampsFromBothSidesOfAStepOfTheDate) {
  for (const Nanos step : std::initializer_list<Nanos>{200ms, -200ms, 1s, -1s, 1h}) {
    SCOPED_TRACE(step.count());
    const TrueTime at{1'800'000'000s};
    const auto stamp = [&](TrueTime time) {
      return time.time_since_epoch() - 37s + (time >= at ? step : 0ns);
    };
    StampClock stamps;
    stamps.update(at - 5ms, 37s);
    for (const Nanos later : std::initializer_list<Nanos>{5ms, 2s, 2h}) {
      const TrueTime now = at + later;
      stamps.update(now, 37s - step);
      for (const TrueTime came : {now - 9ms, now - 1ms}) EXPECT_EQ(stamps.read(now, stamp(came)), came);
    }
  }
}

}  // namespace
}  // namespace fabric::runtime
