#include "node/core/drop_record.h"

#include <gtest/gtest.h>

namespace fabric {
namespace {

// Of a flow with a packet each millisecond. Returns the time of the last drop.
PlantTime drop_every(DropRecord& record, std::int64_t period, std::int64_t packets, int times) {
  PlantTime at;
  for (std::int64_t end = period; end <= period * times; end += period) {
    at = PlantTime{1h + end * 1ms};
    record.note({end - packets, end, at, (packets - 1) * 1ms});
  }
  return at;
}

TEST(DropRecord, TellsLossThatTheLinksDoNotExplain) {
  for (const std::int64_t period : {1000, 500, 100}) {
    DropRecord record;
    record.expect(0.01);
    const PlantTime now = drop_every(record, period, 10, 30);
    EXPECT_EQ(record.is_as_expected(now), period > 100) << period;
    EXPECT_TRUE(record.is_as_expected(now + 3s));
  }
}

TEST(DropRecord, AnOutageIsUnexpectedButNoBurst) {
  DropRecord record;
  record.expect(0.01);
  const PlantTime now = drop_every(record, 60'000, 200, 1);
  EXPECT_FALSE(record.is_as_expected(now));
  EXPECT_EQ(record.longest(now), 0ns);
}

TEST(DropRecord, RemembersABurstForAWhile) {
  DropRecord record;
  const PlantTime now = drop_every(record, 1000, 41, 1);
  record.note({13'000, 13'001, now + 12s, 0ns});
  EXPECT_EQ(record.longest(now + 12s), 40ms);
  EXPECT_EQ(record.longest(now + 22s), 0ns);
}

}  // namespace
}  // namespace fabric
