#include "plant/time_zone.h"

#include <gtest/gtest.h>

namespace fabric {
namespace {

constexpr Rate kFifty{50, 1};

PlantTime at_utc(std::chrono::year_month_day day, Nanos time) {
  return PlantTime{std::chrono::sys_days(day).time_since_epoch() + time + 37s};
}

// How long from `now` until the clock next reads this.
std::optional<Nanos> wait_for(const TimeZone& zone, std::chrono::seconds reading, PlantTime now) {
  const auto frame = zone.next_frame({reading.count()}, now, kFifty);
  return frame ? std::optional(frame_start(*frame, kFifty) - now) : std::nullopt;
}

TEST(TimeZone, ShowsTheWallClockAndNotTai) {
  const PlantTime noon = at_utc(2027y / 7 / 1, 12h + 40ms);
  EXPECT_EQ(TimeZone().name(), "UTC");
  EXPECT_EQ(TimeZone().format("%F %H:%M:%E3S", noon), "2027-07-01 12:00:00.040");
  EXPECT_EQ(timecode_text(TimeZone("Europe/London").time_of_day(frame_at(noon, kFifty), kFifty)),
            "13:00:00:02");
  EXPECT_EQ(TimeZone("Asia/Kathmandu").format("%T%Ez", noon), "17:45:00+05:45");
}

TEST(TimeZone, AReadingIsTheNextOneUnlessItHasJustPassed) {
  const TimeZone tokyo("Asia/Tokyo");
  const PlantTime half_past_midnight = at_utc(2027y / 1 / 5, 15h + 30min);
  EXPECT_EQ(wait_for(tokyo, 20h, half_past_midnight), 19h + 30min);
  EXPECT_EQ(wait_for(tokyo, 23h + 45min, half_past_midnight), -45min);
  EXPECT_EQ(wait_for(tokyo, 23h, half_past_midnight), 22h + 30min);
  EXPECT_EQ(half_past_midnight - tokyo.last_time(23h + 1ms, half_past_midnight), 90min - 1ms);
}

TEST(TimeZone, FollowsTheClocksForwardAndBack) {
  const TimeZone london("Europe/London");
  const PlantTime spring = at_utc(2027y / 3 / 28, 0h);
  EXPECT_EQ(wait_for(london, 3h, spring), 2h);
  EXPECT_EQ(wait_for(london, 90min, spring), std::nullopt);
  EXPECT_EQ(wait_for(london, 90min, spring + 12h), 12h + 30min);

  const PlantTime autumn = at_utc(2027y / 10 / 31, 0h);  // the first 01:00
  EXPECT_EQ(wait_for(london, 90min, autumn), 30min);
  EXPECT_EQ(wait_for(london, 90min, autumn + 40min), 50min);
  EXPECT_EQ(wait_for(london, 90min, autumn + 100min), -10min);
  EXPECT_EQ(london.last_time(90min, autumn + 80min), autumn + 30min);
}

TEST(TimeZone, EveryFrameHasItsOwnReadingThatNamesItAgainAtAnyRate) {
  const TimeZone zone("America/New_York");
  const PlantTime now = at_utc(2027y / 1 / 6, 4h + 59min + 30s);
  for (const Rate rate : {Rate{25, 1}, Rate{30'000, 1001}, Rate{60'000, 1001}, Rate{120, 1}}) {
    for (FrameNumber frame = frame_at(now, rate) + 1; frame_start(frame, rate) < now + 1min; ++frame) {
      const TimeOfDay reading = zone.time_of_day(frame, rate);
      ASSERT_LT(reading.frame, whole_frames_per_second(rate));
      ASSERT_EQ(timecode_text(reading).substr(0, 8), zone.format("%T", frame_start(frame, rate)));
      ASSERT_EQ(zone.next_frame(reading, now, rate), frame);
    }
  }
}

TEST(TimeZone, OnlyAZonesNameIsTaken) {
  for (const char* name :
       {"", "London", "localtime", "/etc/localtime", "Europe/../UTC", "right/UTC", "Europe"})
    EXPECT_THROW(TimeZone{name}, std::invalid_argument) << name;
}

}  // namespace
}  // namespace fabric
