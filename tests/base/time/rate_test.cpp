#include "base/time/rate.h"

#include <gtest/gtest.h>

#include <random>

namespace fabric {
namespace {

constexpr Rate kRates[] = {{25, 1}, {50, 1}, {24000, 1001}, {30000, 1001}, {60000, 1001}};
constexpr PlantTime kToday{1'800'000'000s};

TEST(Rate, MatchesKnownFrames) {
  const struct {
    Rate rate;
    std::int64_t index, start;
    std::uint32_t video, audio;
  } rows[] = {{{50, 1}, 90000000001, 1800000000020000000, 2423531272, 2437874624},
              {{30000, 1001}, 53946053947, 1800000000031566667, 2423532313, 2437875180},
              {{60000, 1001}, 107892107893, 1800000000014883334, 2423530811, 2437874379}};
  for (const auto& row : rows) {
    const FrameNumber next = frame_at(kToday, row.rate) + 1;
    EXPECT_EQ(next.value, row.index);
    EXPECT_EQ(epoch_ns(frame_start(next, row.rate)), row.start);
    EXPECT_EQ(static_cast<std::uint32_t>(frame_ticks(next, row.rate).value), row.video);
    EXPECT_EQ(static_cast<std::uint32_t>(first_sample(next, row.rate).value), row.audio);
  }
}

TEST(Rate, FiveFrameCadenceAndTickStepsAreExactToday) {
  const Rate rate{60000, 1001};
  const FrameNumber first{frame_at(kToday, rate).value / 10 * 10};
  const int samples[] = {801, 801, 801, 801, 800};
  for (int i = 0; i < 1000; ++i) {
    EXPECT_EQ(first_sample(first + i + 1, rate) - first_sample(first + i, rate), samples[i % 5]);
    EXPECT_EQ(frame_ticks(first + i + 1, rate) - frame_ticks(first + i, rate), 1501 + i % 2);
  }
}

TEST(Rate, ConversionsInvertEachOther) {
  std::mt19937_64 random(1);
  for (int i = 0; i < 100'000; ++i) {
    const Rate rate = kRates[random() % std::size(kRates)];
    const PlantTime time = kToday + Nanos(random() % (std::uint64_t{1} << 60));
    const FrameNumber frame = frame_at(time, rate);
    ASSERT_LE(frame_start(frame, rate), time);
    ASSERT_GT(frame_start(frame + 1, rate), time);
    ASSERT_EQ(frame_at(frame_start(frame, rate), rate), frame);
    ASSERT_EQ(frame_of(first_sample(frame, rate), rate), frame);
    ASSERT_EQ(frame_of(first_sample(frame, rate) - 1, rate), frame - 1);
    ASSERT_EQ(frame_of(frame_ticks(frame, rate) + (i % 3 - 1), rate), frame);
    ASSERT_EQ(sample_at(sample_time(sample_at(time))), sample_at(time));
    const PlantTime due = frame_due(frame, rate, 40ms);
    ASSERT_EQ(first_frame_due(due, rate, 40ms), frame);
    ASSERT_EQ(first_frame_due(due + 1ns, rate, 40ms), frame + 1);
  }
}

TEST(Rate, UnwrapsOnBothSidesOfAWrap) {
  const RtpTicks wrap{std::int64_t{37'000} << 32};
  EXPECT_EQ(unwrap(std::uint32_t{5}, wrap - 9), wrap + 5);
  EXPECT_EQ(unwrap(std::uint32_t{0xFFFFFFFE}, wrap + 9), wrap - 2);
  EXPECT_EQ(wrapped_lead<std::uint16_t>(1, 65535), 2);
}

}  // namespace
}  // namespace fabric
