#include "node/edge/sender_check.h"

#include <gtest/gtest.h>

namespace fabric::edge {
namespace {

constexpr PlantTime kStart{1'800'000'000s};
constexpr Identity kOwn{1, EdgePeer{7} << 16 | 5000};
constexpr Identity kRestarted{2, EdgePeer{7} << 16 | 5002};
constexpr Identity kElsewhere{3, EdgePeer{8} << 16 | 5000};

SenderCheck knowing_its_own() {
  SenderCheck check;
  EXPECT_FALSE(check.admits(kStart, kOwn));
  check.note_verdict(kOwn, PortVerdict::unclaimed);
  EXPECT_TRUE(check.admits(kStart, kOwn));
  return check;
}

TEST(SenderCheck, PlaysTheSameHostAndNoOtherIfNoRegistryAnswers) {
  SenderCheck check = knowing_its_own();
  for (const Identity& sender : {kRestarted, kElsewhere}) EXPECT_FALSE(check.admits(kStart, sender));
  EXPECT_TRUE(check.admits(kStart + kLongestLookUp, kRestarted));
  EXPECT_FALSE(check.admits(kStart + 1h, kElsewhere));
}

TEST(SenderCheck, KeepsOutOneThatWasRefusedUntilItsOwnSenderAloneHasThePort) {
  SenderCheck check = knowing_its_own();
  EXPECT_FALSE(check.admits(kStart, kRestarted));
  for (const PortVerdict verdict : {PortVerdict::contested, PortVerdict::unclaimed}) {
    check.note_verdict(kRestarted, verdict);
    EXPECT_FALSE(check.admits(kStart + 1h, kRestarted));
  }
  EXPECT_EQ(check.strangers(), std::vector{kRestarted});
  check.note_verdict(kRestarted, PortVerdict::own);
  EXPECT_TRUE(check.admits(kStart + 1h, kRestarted));
}

TEST(SenderCheck, ALateVerdictStopsARivalThatPlayedWithoutOne) {
  SenderCheck check = knowing_its_own();
  EXPECT_FALSE(check.admits(kStart, kRestarted));
  EXPECT_TRUE(check.admits(kStart + kLongestLookUp, kRestarted));
  EXPECT_EQ(check.known(), std::vector{kOwn});
  for (const PortVerdict verdict : {PortVerdict::unread, PortVerdict::unclaimed, PortVerdict::contested}) {
    const bool stops = verdict == PortVerdict::contested;
    EXPECT_EQ(check.note_verdict(kRestarted, verdict), stops);
    EXPECT_EQ(check.admits(kStart + 1h, kRestarted), !stops);
  }
}

TEST(SenderCheck, ANamedSourcesLastDeviceIsAStrangerOnceItIsBoundAfresh) {
  SenderCheck check = knowing_its_own();
  check.start_again();
  EXPECT_FALSE(check.admits(kStart, kOwn));
  check.note_verdict(kOwn, PortVerdict::contested);
  EXPECT_FALSE(check.admits(kStart + 1h, kOwn));
}

TEST(SenderCheck, WaitsForOtherSendersSdpsOnlyAsLongAsOneFetchTakes) {
  SenderCheck check = knowing_its_own();
  EXPECT_FALSE(check.admits(kStart, kRestarted));
  check.note_verdict(kRestarted, PortVerdict::unread);
  EXPECT_FALSE(check.admits(kStart + 2s, kRestarted));
  EXPECT_TRUE(check.admits(kStart + 3s, kRestarted));
  EXPECT_TRUE(check.note_verdict(kRestarted, PortVerdict::contested));
}

TEST(SenderCheck, RecallsWhichDeviceASenderLastPlayedAs) {
  constexpr StreamTag kEarlier = 10;
  constexpr StreamTag kLater = 20;
  SenderCheck before = knowing_its_own();
  before.set_stream(kEarlier, false);
  before.start_again();
  before.set_stream(kLater, false);
  EXPECT_FALSE(before.admits(kStart, kOwn));
  before.note_verdict(kOwn, PortVerdict::own);
  for (const StreamTag stream : {kEarlier, kLater}) {
    SenderCheck check;
    check.recall(before.admissions());
    check.set_stream(stream, false);
    EXPECT_FALSE(check.admits(kStart, kOwn));
    EXPECT_EQ(check.admits(kStart + kLongestLookUp, kOwn), stream == kLater);
  }
}

TEST(SenderCheck, InDoubtPlaysOnlyASenderThatItKnewOrThatIsRegistered) {
  SenderCheck check = knowing_its_own();
  check.set_stream(10, true);
  check.start_again();
  for (const Identity& sender : {kRestarted, kOwn}) {
    EXPECT_FALSE(check.admits(kStart, sender));
    EXPECT_EQ(SenderCheck(check).admits(kStart + 1h, sender), sender == kOwn) << "with no verdict";
    check.note_verdict(sender, PortVerdict::unclaimed);
    EXPECT_EQ(check.admits(kStart, sender), sender == kOwn);
  }
  check.note_verdict(kRestarted, PortVerdict::own);
  EXPECT_TRUE(check.admits(kStart, kRestarted));
}

}  // namespace
}  // namespace fabric::edge
