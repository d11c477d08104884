#include "node/core/plane_trust.h"

#include <gtest/gtest.h>

#include "control/hand_over_state.pb.h"
#include "tests/known_issue.h"

namespace fabric {
namespace {

// One packet a millisecond. The other plane brings whatever the source sends.
class PlaneTrustTest : public testing::Test {
 protected:
  struct Stream {
    PlaneTrust::Watch watch;
    PacketNumber latest;
    ProcessId origin = 0;
  };
  enum class Fate : std::uint8_t { comes, lost, unsent };

  static Stream over(std::initializer_list<LinkId> links, ProcessId origin = 0) {
    return {.watch = {.links = links}, .origin = origin};
  }

  void pass(Stream& stream, Nanos time, Fate fate = Fate::comes) {
    const std::vector<std::uint8_t> samples(packing_.packet_bytes());
    for (; time > 0ns; time -= 1ms, ++next_) {
      const auto number = static_cast<std::uint32_t>(next_.value);
      feed_.keep_near(next_);
      if (fate != Fate::unsent)
        feed_.store({.data = samples.data(), .first = number, .packet_bytes = 96, .count = 1});
      if (fate == Fate::comes) deliver(stream, next_, next_ + 1);
      trust_.charge(now(), stream.origin, Plane::red, stream.watch,
                    stream.watch.leg.settle(feed_, next_ - 60, {}, &stream.watch.drops));
    }
  }

  void deliver(Stream& stream, PacketNumber first, PacketNumber end) const {
    stream.latest = first == stream.latest + 1
                        ? end - 1
                        : stream.watch.leg.note_live(packing_, stream.latest, {first, end});
  }

  PlantTime now() const { return packing_.packet_start(next_); }
  bool trusted(Stream& stream) {
    return !trust_.is_losing(now(), stream.origin, Plane::red) &&
           trust_.is_proven(now(), stream.watch, packing_, stream.latest);
  }

  const Packing packing_{{.essence = Essence::audio, .channels = 1}};
  PacketNumber next_{1'000'000};
  Feed feed_{packing_, 100ms, next_};
  PlaneTrust trust_;
  Stream old_ = over({1, 2, 3});
};

TEST_F(PlaneTrustTest, ASuccessorKeepsTheDoubtOfALossyPlane) {
  for (int loss = 0; loss < 2; ++loss) {
    pass(old_, 500ms);
    pass(old_, 1ms, Fate::lost);
  }
  pass(old_, 200ms);
  pb::HandOverState handed;
  std::exchange(trust_, {}).write_hand_over(handed);
  trust_.inherit(handed);
  Stream heard_afresh = over({1, 2, 3});
  pass(heard_afresh, 1500ms);
  EXPECT_FALSE(trusted(heard_afresh));
  pass(heard_afresh, 1500ms);
  EXPECT_TRUE(trusted(heard_afresh));
}

TEST_F(PlaneTrustTest, SpellsAreOnRecordForTheirPathAloneEvenAfterAHandOver) {
  for (int spell = 0; spell < 4; ++spell) {
    pass(old_, 4s);
    pass(old_, 20ms, Fate::lost);
  }
  pass(old_, 10s);
  pb::HandOverState handed;
  std::exchange(trust_, {}).write_hand_over(handed);
  trust_.inherit(handed);
  EXPECT_EQ(trust_.loss_spells(now(), Plane::red, over({1, 2, 3}).watch), 4U);
  EXPECT_EQ(trust_.loss_spells(now(), Plane::red, over({1, 4, 3}).watch), 0U);
  EXPECT_EQ(trust_.loss_spells(now() + 284s, Plane::red, old_.watch), 2U);
  EXPECT_EQ(trust_.loss_spells(now() - 1h, Plane::red, old_.watch), 2U);
  EXPECT_EQ(trust_.loss_spells(now() - 55min, Plane::red, old_.watch), 0U);
}

TEST_F(PlaneTrustTest, ALegOverUnknownLinksMustShowItself) {
  pass(old_, 150ms);
  EXPECT_FALSE(trusted(old_));
  pass(old_, 50ms);
  EXPECT_TRUE(trusted(old_));
}

TEST_F(PlaneTrustTest, AProvenLegVouchesForItsLinksAndNoOthers) {
  pass(old_, 1s);
  ASSERT_TRUE(trusted(old_));
  Stream same = over({1, 2}, 1);
  Stream other = over({1, 4}, 1);
  pass(same, 10ms);
  pass(other, 10ms);
  EXPECT_TRUE(trusted(same));
  EXPECT_FALSE(trusted(other));
}

TEST_F(PlaneTrustTest, AYoungLegIsDoubtedBeforeItsGapIsPastUse) {
  pass(old_, 300ms);
  pass(old_, 10ms, Fate::lost);
  pass(old_, 20ms);
  EXPECT_FALSE(trusted(old_));
}

TEST_F(PlaneTrustTest, OneLossIsAnOutageAndTwoMakeEveryFlowOfTheNodeLossy) {
  pass(old_, 1s);
  pass(old_, 10ms, Fate::lost);
  pass(old_, 900ms);
  EXPECT_FALSE(trusted(old_));
  pass(old_, 100ms);
  EXPECT_TRUE(trusted(old_));

  pass(old_, 10ms, Fate::lost);
  pass(old_, 3s);
  EXPECT_TRUE(trust_.is_losing(now(), 0, Plane::red));
  EXPECT_FALSE(trust_.is_losing(now(), 0, Plane::blue));
  EXPECT_FALSE(trust_.is_losing(now(), 1, Plane::red));
  pass(old_, 100ms);
  EXPECT_TRUE(trusted(old_));
}

TEST_F(PlaneTrustTest, AnOldOutageIsNotHeldAgainstANewPath) {
  pass(old_, 10ms);
  pass(old_, 10ms, Fate::lost);
  pass(old_, 1100ms);
  ASSERT_TRUE(trusted(old_));
  old_.watch.links = {1, 4};
  old_.watch.leg.start_again(old_.latest);
  EXPECT_FALSE(trusted(old_));
  pass(old_, 200ms);
  EXPECT_TRUE(trusted(old_));
}

TEST_F(PlaneTrustTest, DoubtOfALinkOutlastsItsWitness) {
  pass(old_, 1s);
  pass(old_, 10ms, Fate::lost);
  pass(old_, 100ms);
  next_ = next_ + 60'000;
  Stream later = over({1, 4}, 1);
  pass(later, 900ms);
  EXPECT_FALSE(trusted(later));
  pass(later, 100ms);
  EXPECT_TRUE(trusted(later));
}

TEST_F(PlaneTrustTest, SilenceProvesNothingButAShortOneIsNotThePlanesFault) {
  pass(old_, 1s);
  pass(old_, 30ms, Fate::unsent);
  pass(old_, 100ms);
  EXPECT_TRUE(trusted(old_));
  pass(old_, 5s, Fate::unsent);
  pass(old_, 100ms);
  EXPECT_FALSE(trusted(old_));
  pass(old_, 100ms);
  EXPECT_TRUE(trusted(old_));
}

TEST_F(PlaneTrustTest, RunsOutOfOrderAndBackfillAreNoLoss) {
  pass(old_, 1s);
  const PacketNumber first = next_;
  pass(old_, 30ms, Fate::lost);
  old_.watch.leg.note_backfill(old_.latest, {first + 5, first + 10});
  deliver(old_, first + 25, first + 30);
  deliver(old_, first + 15, first + 20);
  old_.watch.leg.note_backfill(old_.latest, {first + 10, first + 26});
  deliver(old_, first, first + 5);
  pass(old_, 100ms);
  EXPECT_TRUE(trusted(old_));
}

TEST_F(PlaneTrustTest, ASenderThatWasFarAheadLeavesNoGapForGood) {
  pass(old_, 1s);
  deliver(old_, next_ + 3'600'000, next_ + 3'600'010);
  pass(old_, 1s);
  EXPECT_FALSE(old_.watch.leg.unsettled());
  EXPECT_TRUE(trusted(old_));
}

TEST_F(PlaneTrustTest, LossesCountTogetherThoughATakeCameBetween) {
  Stream next = over({1, 2, 3});
  for (Stream* stream : {&old_, &next}) {
    pass(*stream, 500ms);
    pass(*stream, 1ms, Fate::lost);
    pass(*stream, 2s);
  }
  EXPECT_FALSE(trusted(next));
}

TEST_F(PlaneTrustTest, APlaneIsDoubtedBetweenRareLossesUntilTheNextIsOverdue) {
  pass(old_, 2s);
  ASSERT_TRUE(trusted(old_));
  for (int loss = 0; loss < 10; ++loss) {
    pass(old_, 1ms, Fate::lost);
    pass(old_, 6s);
  }
  EXPECT_FALSE(trusted(old_)) << "between its losses";
  pb::HandOverState handed;
  std::exchange(trust_, {}).write_hand_over(handed);
  trust_.inherit(handed);
  pass(old_, 5s);
  EXPECT_FALSE(trusted(old_));
  pass(old_, 2s);
  EXPECT_TRUE(trusted(old_));
}

TEST_F(PlaneTrustTest, APlaneIsDoubtedBetweenRareBursts) {
  pass(old_, 2s);
  for (int burst = 0; burst < 10; ++burst) {
    pass(old_, 50ms, Fate::lost);
    pass(old_, 6s);
  }
  EXPECT_FALSE(trusted(old_)) << "between its bursts";
  pass(old_, 7s);
  EXPECT_TRUE(trusted(old_));
}

TEST_F(PlaneTrustTest, APlaneIsDoubtedBetweenIrregularLosses) {
  for (const Nanos lull : {2s, 7s, 1s, 4s}) {
    pass(old_, lull);
    pass(old_, 1ms, Fate::lost);
  }
  for (const Nanos lull : {1s, 9s, 2s, 1s, 5s, 4s, 12s}) {
    pass(old_, lull);
    EXPECT_FALSE(trusted(old_)) << lull.count();
    pass(old_, 1ms, Fate::lost);
  }
}

TEST_F(PlaneTrustTest, TheSeamsOfMovesAreNoHabit) {
  pass(old_, 2s);
  for (int move = 0; move < 5; ++move) {
    pass(old_, 3s);
    pass(old_, 10ms, Fate::lost);
    old_.watch.moved_by = next_;
    pass(old_, 1100ms);
    EXPECT_TRUE(trusted(old_)) << move;
  }
}

TEST_F(PlaneTrustTest, APlaneThatKeepsFailingIsDoubtedUntilItsNextOutageIsOverdue) {
  pass(old_, 2s);
  for (int outage = 0; outage < 10; ++outage) {
    pass(old_, 500ms, Fate::lost);
    old_.watch.moved_by = next_;
    pass(old_, 6s);
    EXPECT_EQ(trusted(old_), outage < 4) << outage;
  }
  pass(old_, 8s);
  EXPECT_TRUE(trusted(old_));
}

// Repair may make up for stray losses, so the two doubts are told apart.
TEST_F(PlaneTrustTest, OnlyOutagesMakeAPlaneFlappingAndASuccessorKnowsOfThem) {
  const auto is_flapping = [&] { return trust_.is_flapping(now(), 0, Plane::red); };
  for (const Nanos loss : {1ms, 500ms}) {
    for (int each = 0; each < 6; ++each) {
      pass(old_, loss, Fate::lost);
      pass(old_, 6s);
    }
    EXPECT_FALSE(trusted(old_));
    EXPECT_EQ(is_flapping(), loss == 500ms);
  }
  pb::HandOverState handed;
  std::exchange(trust_, {}).write_hand_over(handed);
  trust_.inherit(handed);
  EXPECT_TRUE(is_flapping());
  pass(old_, 8s);
  EXPECT_FALSE(is_flapping());
}

TEST_F(PlaneTrustTest, KnownIssueAPlaneIsTrustedBetweenRareOutages) {
  const test::KnownIssue issue("between its outages");
  pass(old_, 2s);
  for (int outage = 0; outage < 10; ++outage) {
    pass(old_, 500ms, Fate::lost);
    old_.watch.moved_by = next_;
    pass(old_, 12s);
  }
  EXPECT_FALSE(trusted(old_)) << "between its outages";
}

// As when its link is too narrow for 3 s at a time. The last spell looks just like those before it.
TEST_F(PlaneTrustTest, KnownIssueAPlaneIsTrustedSoonAfterItsLastCongestion) {
  const test::KnownIssue issue("5 s after its last loss");
  pass(old_, 2s);
  for (const Nanos lull : {0s, 4s, 4s, 7s, 14s}) {
    pass(old_, lull);
    for (int loss = 0; loss < 15; ++loss) {
      pass(old_, 195ms);
      pass(old_, 5ms, Fate::lost);
    }
  }
  pass(old_, 5s);
  const bool is_trusted_soon = trusted(old_);
  pass(old_, 25s);
  ASSERT_TRUE(trusted(old_));
  EXPECT_TRUE(is_trusted_soon) << "5 s after its last loss";
}

}  // namespace
}  // namespace fabric
