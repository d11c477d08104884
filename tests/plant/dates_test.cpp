#include "plant/dates.h"

#include <gtest/gtest.h>

namespace fabric {
namespace {

std::string in_utc(const std::string& text) {
  const auto time = read_date(TimeZone("Europe/London"), text);
  return time ? TimeZone().format("%F %H:%M:%E1S", *time) : "no date";
}

TEST(Dates, AreReadByTheZoneUnlessTheyHaveAnOffset) {
  EXPECT_EQ(in_utc("2027-07-01 14:00"), "2027-07-01 13:00:00.0");
  EXPECT_EQ(in_utc("2027-01-01T14:00:10.5"), "2027-01-01 14:00:10.5");
  EXPECT_EQ(in_utc("2027-07-01 9:00"), "2027-07-01 08:00:00.0");
  EXPECT_EQ(in_utc("2027-07-01"), "2027-06-30 23:00:00.0");
  EXPECT_EQ(in_utc("2027-07-01T14:00:00Z"), "2027-07-01 14:00:00.0");
  EXPECT_EQ(in_utc("2027-10-31 01:30+01:00"), "2027-10-31 00:30:00.0");
}

TEST(Dates, NoneIsGuessed) {
  for (const char* text : {"", "14:00", "2027-02-30 14:00", "2027-07-01 25:00", "01-07-2027 14:00",
                           "2027-07-01 14", "2027-07-01 23:59:60", "infinite-future"})
    EXPECT_EQ(in_utc(text), "no date") << text;
  EXPECT_THROW(in_utc("2027-03-28 01:30"), std::invalid_argument);
  EXPECT_THROW(in_utc("2027-10-31 01:30"), std::invalid_argument);
}

}  // namespace
}  // namespace fabric
