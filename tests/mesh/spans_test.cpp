#include "mesh/spans.h"

#include <gmock/gmock.h>

namespace fabric {
namespace {

using testing::FieldsAre;

TEST(SpansSent, SayNoMorePacketsThanTheSpanHas) {
  SpansSent sent;
  for (const PacketSpan& each : {PacketSpan{~0U, 4, 5}, {6, 9, 3}, {~0U - 1, ~0U, 1}}) sent.add(1, each);
  for (int twice = 0; twice < 2; ++twice) sent.add(2, {10, 20, 10});
  const SpansSent::ByStream spans = sent.take();
  EXPECT_THAT(spans.at(1), FieldsAre(~0U, 9, 8));
  EXPECT_THAT(spans.at(2), FieldsAre(10, 20, 10));
  EXPECT_TRUE(sent.take().empty());
}

TEST(SpansHeard, CountASpanOnlyOnceItsStreamHasPassedIt) {
  SpansHeard heard;
  heard.note_run({.first = ~0U, .count = 3});
  heard.note_sent(0, {~0U, 9, 10});
  EXPECT_THAT(heard.settle(), FieldsAre(0, 0));
  heard.note_run({.first = 5, .count = 20});
  heard.note_run({.first = 3, .count = 1});
  EXPECT_THAT(heard.settle(), FieldsAre(10, 8));
  EXPECT_THAT(heard.settle(), FieldsAre(0, 0));
}

TEST(SpansHeard, CountNothingFromBeforeTheyListenedAndStartAgainAfterAStepBack) {
  SpansHeard heard;
  heard.note_run({.first = 1005, .count = 5});
  heard.note_sent(0, {1000, 1010, 10});
  EXPECT_THAT(heard.settle(), FieldsAre(0, 0));
  SpansHeard::Count count;
  for (std::uint32_t first = 0; first < 100; first += 10) {
    heard.note_run({.first = first, .count = 10});
    heard.note_sent(0, {first, first + 10, 10});
    count = heard.settle();
    EXPECT_EQ(count.come, count.sent);
  }
  EXPECT_EQ(count.sent, 10);
}

}  // namespace
}  // namespace fabric
