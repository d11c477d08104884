#include "registry/core/floods.h"

#include <gtest/gtest.h>

#include "tests/known_issue.h"

namespace fabric::registry {
namespace {

// Of salvos of 500 routes, for 10 s.
int salvos_passed(Floods& floods, SteadyTime& now, Nanos gap, bool is_strained) {
  int passed = 0;
  for (const SteadyTime end = now + 10s; now < end; now += gap) {
    const auto key = static_cast<SalvoKey>(now.time_since_epoch().count());
    passed += floods.refuses(now, {"ada", key, 500, is_strained}) ? 0 : 1;
  }
  return passed;
}

TEST(Floods, AreHeldOnlyOnceThePlantIsStrainedAndThenUntilTheyEnd) {
  Floods floods;
  SteadyTime now{1h};
  EXPECT_EQ(salvos_passed(floods, now, 100ms, false), 100);
  EXPECT_EQ(salvos_passed(floods, now, 100ms, true), 10);
  EXPECT_FALSE(floods.refuses(now, {"bob", 1, 90'000, true, true}));
  EXPECT_EQ(salvos_passed(floods, now, 100ms, false), 10);
  now += 1s;
  EXPECT_EQ(salvos_passed(floods, now, 500ms, true), 20);
}

TEST(Floods, ResendsDoNotKeepAUserHeld) {
  Floods floods;
  SteadyTime now{1h};
  ASSERT_FALSE(floods.refuses(now, {"ada", 1, 9000, true}));
  ASSERT_TRUE(floods.refuses(now, {"ada", 2, 9000, true, true}));
  for (int resend = 0; resend < 9; ++resend) floods.refuses(now += 100ms, {"ada", 2, 9000, true, true});
  EXPECT_FALSE(floods.refuses(now + 100ms, {"ada", 2, 9000, true, true}));
}

// Match day has a salvo of 500 every 2 s, at random, so four can come within half a second.
TEST(Floods, KnownIssueABunchOfMatchDaysSalvosIsNoFlood) {
  const test::KnownIssue issue("is refused");
  Floods floods;
  SteadyTime now{1h};
  for (SalvoKey salvo = 1; salvo <= 4; ++salvo)
    EXPECT_FALSE(floods.refuses(now += 150ms, {"automation", salvo, 500, true, true}))
        << salvo << " is refused";
}

}  // namespace
}  // namespace fabric::registry
