#include "host/runtime/lull.h"

#include <gtest/gtest.h>

namespace fabric::runtime {
namespace {

TEST(Lull, FollowsAStreamOfUrgentTrafficButNotALoneDatagram) {
  const TrueTime start = TrueTime{} + 1h;
  Lull lull(600us);
  lull.note(start, start + 50us);
  EXPECT_LT(lull.until(), start);
  lull.note(start + 200us, start + 300us);
  EXPECT_EQ(lull.until(), start + 900us);
  lull.note(start + 950us, start + 1ms);
  EXPECT_EQ(lull.until(), start + 1600us);
  lull.note(start + 10ms, start + 11ms);
  EXPECT_LT(lull.until(), start + 10ms);
}

}  // namespace
}  // namespace fabric::runtime
