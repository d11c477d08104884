// Framing and gathering, which need no plant.
#include <gmock/gmock.h>

#include "panels/press.h"
#include "panels/swp08_wire.h"
#include "panels/tsl.h"
#include "tests/known_issue.h"
#include "tests/panels/hex.h"

namespace fabric::panels {
namespace {

using test::unhex;
using testing::ElementsAre;
using Found = swp08::Deframer::Found;

std::vector<Found> found_in(std::string_view bytes) {
  swp08::Deframer deframer;
  std::vector<Found> found;
  for (const char byte : bytes) found.push_back(deframer.add(byte));
  std::erase(found, Found::nothing);
  return found;
}

// The frames are as Companion sends them.
TEST(Swp08Wire, DoublesADleInEitherForm) {
  const swp08::Point point{{}, 16, 3};
  EXPECT_EQ(swp08::Writer(swp08::Command::connect, false).point(point).framed(),
            unhex("1002 02 00 00 1010 03 05 E6 1003"));
  EXPECT_EQ(swp08::Writer(swp08::Command::connect, true).point(point).framed(),
            unhex("1002 82 00 00 00 1010 00 03 07 64 1003"));
}

TEST(Swp08Wire, ReadsTheHighBitsOfTheShortForm) {
  const std::string message = unhex("02 21 67 7F 05");
  const swp08::Point point = swp08::Reader(message).point(true);
  EXPECT_THAT((std::array{point.place.matrix, point.place.level, point.destination, point.value}),
              ElementsAre(2, 1, 895, 901));
}

TEST(Swp08Wire, FindsTheNextFrameAfterAnyDamage) {
  for (const std::string& bad :
       {unhex("1002 61 01 9F 1003"), unhex("1002 61 02 9D 1003"), unhex("1002 1003"), unhex("1002 61"),
        unhex("1002 61 1077"), unhex("1002") + std::string(999, 'x')})
    EXPECT_THAT(found_in(bad + unhex("1002 61 01 9E 1003 1006")),
                ElementsAre(Found::damage, Found::message, Found::acknowledgement));
}

TEST(Tsl, WritesAndReadsADisplay) {
  const tsl::Display display{0, 5, {0x10}};
  const std::string packet = tsl::write(display, "CAM1");
  EXPECT_EQ(packet, unhex("0e00 00 00 0000 0500 d000 0400 43414d31"));
  EXPECT_THAT(tsl::parse(packet), testing::Optional(ElementsAre(display)));
  EXPECT_EQ(tsl::write(display, "é"), unhex("0c00 00 01 0000 0500 d000 0200 e900"));
  EXPECT_FALSE(tsl::parse(packet.substr(0, 15)));
  EXPECT_FALSE(tsl::parse(unhex("0e00 00 00 0000 0500 d000 0500 43414d31")));
}

TEST(Tsl, UndoesDoublingOnAStream) {
  tsl::Deframer deframer;
  std::optional<std::string> packet;
  for (const char byte : unhex("77 fe fe02 0a00 00 00 0000 fefe02 d000 0000")) packet = deframer.add(byte);
  EXPECT_THAT(tsl::parse(packet.value_or("")),
              testing::Optional(ElementsAre(tsl::Display{0, 0x02FE, {0x10}})));
}

TEST(Tsl, ReadsAStreamThatIsNotWrapped) {
  tsl::Deframer deframer;
  std::vector<std::string> packets;
  const std::string one = tsl::write({0, 0x02FE, {0x10}}, "CAM1"), two = tsl::write({0, 6, {0x10}}, "");
  for (const char byte : one + two) {
    if (const auto packet = deframer.add(byte)) packets.push_back(*packet);
  }
  EXPECT_THAT(packets, ElementsAre(one, two));
}

TEST(Tsl, ReadsADatagramThatIsFramedAsForAStream) {
  EXPECT_TRUE(tsl::parse(unhex("fe02 0a00 00 00 0000 0500 d000 0000")));
}

// The sizes of the takes that one press of three levels becomes.
std::vector<std::size_t> takes_of_press(Press& press, Time now, Nanos pace) {
  std::vector<std::size_t> sizes;
  for (const Number level : {0, 1, 2}) {
    sizes.push_back(press.add(now, {7, level, 4}, std::array<Number, 3>{0, 1, 2}).size());
    now += pace;
    if (now >= press.due() || level == 2) sizes.push_back(press.finish().size());
  }
  std::erase(sizes, 0);
  return sizes;
}

TEST(Press, IsOneTakeFromANearPanelOrAFarOne) {
  Press near(0ms), far(40ms);
  EXPECT_THAT(takes_of_press(near, Time{1h}, 3ms), ElementsAre(3));
  EXPECT_THAT(takes_of_press(far, Time{1h}, 42ms), ElementsAre(3));
}

TEST(Press, LearnsThePaceOfAPanelThatIsSlowerThanItsRoundTrip) {
  Press press(0ms);
  EXPECT_THAT(takes_of_press(press, Time{1h}, 42ms), ElementsAre(1, 2));
  EXPECT_THAT(takes_of_press(press, Time{2h}, 42ms), ElementsAre(3));
}

TEST(Press, DoesNotWaitOnceEveryLevelHasComeTogether) {
  Press press(40ms);
  for (const Number level : {0, 1}) press.add(Time{1h}, {7, level, 4}, std::array<Number, 2>{0, 1});
  EXPECT_EQ(press.due(), Time{1h});
}

// In virtual time. Only a silence shows that no other level is coming.
TEST(Press, KnownIssueABreakawayIsTakenWithinFiveMilliseconds) {
  const test::KnownIssue issue("it waits for more levels");
  Press press(0ms);
  ASSERT_TRUE(press.add(Time{1h}, {7, 1, 4}, std::array<Number, 2>{0, 1}).empty());
  EXPECT_LE(press.due(), Time{1h} + 5ms) << "it waits for more levels";
}

TEST(Press, EndsThoughAControllerNeverPauses) {
  for (const Number destinations : {1, 1000}) {
    Press press(0ms);
    Number sent = 0;
    while (
        press.add(Time{1h} + sent * 5ms, {sent % destinations, 0, sent}, std::array<Number, 2>{0, 1}).empty())
      ++sent;
    EXPECT_EQ(sent, destinations == 1 ? 1 : 21);
  }
}

}  // namespace
}  // namespace fabric::panels
