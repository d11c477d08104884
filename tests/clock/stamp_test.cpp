#include "clock/stamp.h"

#include <gtest/gtest.h>

#include "base/wire/trunk.h"
#include "tests/plant/small_plant.h"

namespace fabric {
namespace {

using enum Agreement;

struct Fields : ClockStamp::Fields {
  ProcessId clock = 0;
};

constexpr Nanos kWrap{std::int64_t{1} << (ClockStamp::kTimeBits + ClockStamp::kTimeShift)};
constexpr PlantTime kEnd{1'800'000'000s};

Fields good(ProcessId clock, Nanos bound = 5us) {
  return {{.tenure = 7, .previous_tenure = 6, .bound = bound, .bridge = 1s, .confirmed = kEnd + 1ms}, clock};
}

Fields next_tenure(Fields fields, unsigned tenure, Nanos bridge) {
  fields.previous_tenure = fields.tenure;
  fields.tenure = tenure;
  fields.bridge = bridge;
  return fields;
}

class Ledger : public testing::Test {
 protected:
  Ledger() { ledger.advance(kEnd); }

  StampSpan span(std::initializer_list<Fields> packets) {
    StampSpan all(packets.size() > 0 ? packets.begin()->clock : 0);
    for (const Fields& fields : packets) {
      all.add(ClockStamp::of(fields));
      ledger.note(fields.clock, ClockStamp::of(fields), Plane::red);
    }
    return all;
  }
  Agreement judge(const StampSpan& a, const StampSpan& b, PlantTime end = kEnd) const {
    const Agreement agreement = ledger.judge(a, b, end - 20ms, end);
    EXPECT_EQ(ledger.judge(b, a, end - 20ms, end), agreement);
    return agreement;
  }

  ClockLedger ledger{Plant{.processes = std::vector<Process>(3)}};
};

TEST_F(Ledger, ALockedSendersBoundCountsOnItsOwnNodeAndAcrossClocks) {
  const auto locked = [](Nanos bound) {
    StampSpan one(1);
    one.add(ClockStamp::of(good(1)).widened(bound));
    return one;
  };
  const StampSpan local = span({good(1)});
  EXPECT_EQ(judge(locked(1us), local), proven);
  EXPECT_EQ(judge(locked(9us), local), assumed);
  EXPECT_EQ(judge(locked(1us), span({good(2, 8us)})), proven);
  EXPECT_EQ(judge(locked(4us), span({good(2, 12us)})), too_wide);
}

TEST_F(Ledger, OneClockNeedsNoBound) {
  EXPECT_EQ(judge(span({{{.bound = 1s}, 1}}), span({{{.run = 3, .tenure = 9}, 1}})), proven);
}

TEST_F(Ledger, AClockThatHasJumpedIsAnotherClock) {
  const Fields before{{.bound = 1s}, 1};
  const Fields after{{.pass = 1, .bound = 1s}, 1};
  EXPECT_EQ(judge(span({before}), span({after})), too_wide);
  EXPECT_EQ(judge(span({before}), span({before, after})), too_wide);
  EXPECT_EQ(judge(span({after}), span({after})), proven);

  Fields settled = good(1);
  settled.pass = 15;
  EXPECT_EQ(judge(span({settled}), span({good(2)})), proven);
}

TEST_F(Ledger, TwoBoundsAndAStepMustFitInOneSample) {
  EXPECT_EQ(judge(span({good(0, 8350ns)}), span({good(1, 8350ns)})), proven);
  EXPECT_EQ(judge(span({good(0, 8350ns)}), span({good(1, 8500ns)})), too_wide);
  EXPECT_EQ(judge(span({good(0)}), span({good(1), good(1, 12us), good(1)})), too_wide);
}

TEST_F(Ledger, ALaterPacketConfirms) {
  Fields early = good(1);
  early.confirmed = kEnd - 1ns;
  const StampSpan video = span({good(0)});
  const StampSpan audio = span({early});
  EXPECT_EQ(judge(video, audio), unconfirmed);
  span({good(1), early});
  EXPECT_EQ(judge(video, audio), proven);
}

TEST_F(Ledger, ALaterRunConfirmsNothingOfAnEarlier) {
  Fields before = good(1);
  before.confirmed = kEnd - 5ms;
  Fields after = good(1);
  after.run = 1;
  const StampSpan audio = span({before});
  span({after});
  EXPECT_EQ(judge(span({good(0)}), audio), unconfirmed);
  EXPECT_EQ(judge(span({good(0)}), span({before, after})), too_wide);
}

TEST_F(Ledger, ARestartedProcessConfirmsNothingOfTheOneBefore) {
  Fields before = good(1);
  before.confirmed = kEnd - 5ms;
  Fields after = good(1);
  after.pass = 0x1238;
  const StampSpan audio = span({before});
  span({after});
  EXPECT_EQ(judge(span({good(0)}), audio), unconfirmed);
}

TEST_F(Ledger, ErasMeetOnlyByABridge) {
  const Fields bridged = next_tenure(good(1), 8, 3us);
  EXPECT_EQ(judge(span({good(0)}), span({bridged})), proven);
  EXPECT_EQ(judge(span({good(0)}), span({good(1), bridged})), proven);
  EXPECT_EQ(judge(span({next_tenure(good(0), 8, 3us)}), span({bridged, good(1)})), proven);
  EXPECT_EQ(judge(span({next_tenure(good(0), 9, 3us)}), span({bridged})), proven);
  EXPECT_EQ(judge(span({good(0)}), span({next_tenure(good(1), 8, 7us)})), too_wide);
  EXPECT_EQ(judge(span({good(0)}), span({next_tenure(bridged, 9, 0us)})), too_wide);
}

TEST_F(Ledger, AFrameThatSpansTwoTenuresCountsTheBridgeOnce) {
  const auto both_tenures = [&](ProcessId clock, Nanos bridge) {
    return span({good(clock), next_tenure(good(clock), 8, bridge)});
  };
  EXPECT_EQ(judge(both_tenures(0, 6us), both_tenures(1, 6us)), proven);
  EXPECT_EQ(judge(span({next_tenure(good(0), 8, 6us)}), both_tenures(1, 6us)), proven);
  EXPECT_EQ(judge(both_tenures(0, 7us), both_tenures(1, 6us)), too_wide);
  EXPECT_EQ(judge(span({next_tenure(good(0), 8, 7us)}), both_tenures(1, 1us)), too_wide);
}

TEST_F(Ledger, ConfirmationWorksAcrossTheWrap) {
  const PlantTime wrap = kEnd - kEnd.time_since_epoch() % kWrap + kWrap;
  for (PlantTime end = wrap - 50ms; end < wrap + 50ms; end += 1ms) {
    ledger.advance(end);
    const auto through = [&](ProcessId clock, Nanos after_end) {
      Fields fields = good(clock);
      fields.confirmed = end + after_end;
      return span({fields});
    };
    EXPECT_EQ(judge(through(0, 500us), through(1, -100us), end), unconfirmed);
    EXPECT_EQ(judge(through(0, 500us), through(1, 500us), end), proven);
  }
}

TEST_F(Ledger, AConfirmationOneWrapOldConfirmsNothing) {
  span({good(1)});
  const PlantTime end = kEnd + kWrap - 1s;
  ledger.advance(end);
  Fields video = good(0);
  Fields audio = good(1);
  video.confirmed = end + 1ms;
  audio.confirmed = end - 1ms;
  EXPECT_EQ(judge(span({video}), span({audio}), end), unconfirmed);
}

class StampConfirmations : public Ledger {
 protected:
  using Gate = ClockStamp::Gate;

  void hear(ProcessId clock, Plane plane, std::initializer_list<Gate> gates = {}) {
    ClockStamp stamp = ClockStamp::of(good(clock));
    spans.at(clock).add(stamp);
    for (const Gate& gate : gates) gate.pass(stamp.bytes);
    ledger.note(clock, stamp, plane);
  }
  bool plays(bool suspect = false) const {
    return ledger.judge(spans[0], spans[1], kEnd - 20ms, kEnd, suspect) == proven;
  }

  std::array<StampSpan, 2> spans{StampSpan(0), StampSpan(1)};
};

TEST_F(StampConfirmations, GoNoFurtherThanTheLeastCheckedLink) {
  hear(0, Plane::red);
  hear(1, Plane::red, {Gate(0, kEnd - 1ms), Gate(0, kEnd + 5ms)});
  EXPECT_FALSE(plays());
  hear(1, Plane::red, {Gate(ClockStamp::void_), Gate(0, kEnd + 5ms)});
  EXPECT_FALSE(plays());
  hear(1, Plane::red, {Gate(0, kEnd + 200us), Gate(0, kEnd + 5ms)});
  EXPECT_TRUE(plays(true));
}

TEST_F(StampConfirmations, ByDifferentPlanesWillDoUntilALinkObjects) {
  hear(0, Plane::red);
  hear(1, Plane::blue);
  EXPECT_TRUE(plays());
  EXPECT_FALSE(plays(true));
  hear(1, Plane::red, {Gate(ClockStamp::objected, kEnd - 1ms)});
  EXPECT_FALSE(plays());
  hear(0, Plane::blue);
  EXPECT_TRUE(plays(true));
}

TEST_F(StampConfirmations, ThatAreWithheldNeitherConfirmNorEndAnObjection) {
  ClockStamp withheld = ClockStamp::of(good(1));
  withheld.bytes[wire::kFlawsAt] |= wire::kWithheld;
  hear(0, Plane::red);
  ledger.note(1, withheld, Plane::red);
  EXPECT_FALSE(plays());
  hear(1, Plane::blue);
  hear(1, Plane::red, {Gate(ClockStamp::objected, kEnd - 1ms)});
  ledger.note(1, withheld, Plane::red);
  EXPECT_FALSE(plays());
}

TEST_F(StampConfirmations, HoldBeyondABrokenLinkOutwardIfBothHaveCrossedIt) {
  const Gate outward = Gate::broken(true, true);
  const Gate inward = Gate::broken(false, true);
  hear(0, Plane::red, {inward});
  hear(1, Plane::red, {inward});
  EXPECT_FALSE(plays());
  hear(0, Plane::red, {outward, inward});
  hear(1, Plane::red);
  EXPECT_FALSE(plays());
  hear(1, Plane::red, {outward});
  EXPECT_FALSE(plays());
  hear(1, Plane::red, {outward, inward});
  EXPECT_TRUE(plays(true));
}

TEST_F(StampConfirmations, ThatAreThinWillDoUntilALinkObjects) {
  hear(0, Plane::red);
  hear(1, Plane::red, {Gate(ClockStamp::thin)});
  EXPECT_TRUE(plays());
  EXPECT_FALSE(plays(true));
  hear(1, Plane::blue, {Gate(ClockStamp::objected | ClockStamp::void_)});
  EXPECT_FALSE(plays());
}

TEST_F(StampConfirmations, PassASourcesBluntLinkOnlyUnderAWideBound) {
  const auto under_a_tolerance = [&](ProcessId clock, Nanos bound) {
    ClockStamp stamp = ClockStamp::of(good(clock, bound));
    StampSpan behind(clock);
    behind.add(stamp);
    Gate(ClockStamp::void_).sparing_wide_stamps(true).pass(stamp.bytes);
    ledger.note(clock, stamp, Plane::red);
    return ledger.judge(spans[0], behind, kEnd - 20ms, kEnd, false, 1ms);
  };
  hear(0, Plane::red);
  EXPECT_EQ(under_a_tolerance(1, 5us), unconfirmed);
  EXPECT_EQ(under_a_tolerance(2, 200us), proven);
}

TEST_F(Ledger, AForeignStreamIsNeverProven) {
  const StampSpan own = span({good(0)});
  StampSpan foreign;
  foreign.add(ClockStamp::of(good(0)).as_assumed());
  EXPECT_EQ(judge(foreign, foreign), assumed);
  EXPECT_EQ(judge(own, foreign), assumed);
  EXPECT_EQ(judge(span({good(1)}), foreign), assumed);
}

TEST_F(Ledger, OnlyAStreamPlacedByArrivalPlaysWhileTheClocksAreWithinAMillisecond) {
  StampSpan foreign;
  foreign.add(ClockStamp::of(good(0)).as_assumed());
  span({good(0)});
  const auto by_arrival = [&](const StampSpan& other) {
    return ledger.judge(foreign, other, kEnd - 20ms, kEnd, false, 0ns, true);
  };
  const StampSpan loose = span({good(1, 850us)});
  EXPECT_EQ(by_arrival(loose), assumed);
  EXPECT_EQ(judge(foreign, loose), too_wide);
  EXPECT_EQ(by_arrival(span({good(2, 1ms)})), too_wide);
}

TEST(ClocksTooWide, OnlyArrivalWidensARoutesBudget) {
  const Plant plant = small_plant(R"(source = [{ name = "cam" },
    { name = "evident", node = "in2", spare = true },
    { name = "arriving", node = "in2", spare = true, sync_by_arrival = true }])");
  const auto too_wide_with = [&](SourceId source, Nanos bound) {
    const std::array route{plant.source_levels.flows(0)[0],
                           with_channels(plant.source_levels.flows(source)[1], ChannelRange{0, 0})};
    return has_clocks_too_wide(plant, route, 0ns, [&](ProcessId) { return bound; });
  };
  EXPECT_FALSE(too_wide_with(1, 5us));
  EXPECT_TRUE(too_wide_with(1, 400us));
  EXPECT_FALSE(too_wide_with(2, 400us));
  EXPECT_TRUE(too_wide_with(2, 600us));
}

TEST_F(Ledger, AToleranceIsMetByABoundThatIsRoundedUp) {
  const StampSpan picture = span({good(0)});
  for (Nanos bound = 17us; bound < 10ms; bound += bound / 20) {
    const StampSpan sound = span({good(1, bound)});
    const Nanos apart = ledger.most_apart(picture, sound, kEnd - 20ms);
    ASSERT_GE(apart, bound + 9us);
    ASSERT_LE(apart, bound * 9 / 8 + 10us);
    ASSERT_EQ(judge(picture, sound), too_wide);
    ASSERT_EQ(ledger.judge(picture, sound, kEnd - 20ms, kEnd, false, apart), proven);
    ASSERT_EQ(ledger.judge(picture, sound, kEnd - 20ms, kEnd, false, apart - 1ns), too_wide);
  }
}

TEST_F(Ledger, AWideStampConfirmsOnlyAsWellAsItsOwnBound) {
  const StampSpan picture = span({good(0)});
  Fields early = good(1);
  early.confirmed = kEnd - 1ms;
  const StampSpan sound = span({early});
  span({good(1, 300us)});
  EXPECT_EQ(judge(picture, sound), unconfirmed);
  EXPECT_EQ(ledger.judge(picture, sound, kEnd - 20ms, kEnd, false, 100us), too_wide);
  EXPECT_EQ(ledger.judge(picture, sound, kEnd - 20ms, kEnd, false, 500us), proven);
}

TEST_F(Ledger, AForeignStreamsCohortCostsItNoBridge) {
  const auto foreign = [](ProcessId node, const Fields& fields, Cohort cohort) {
    StampSpan stamps(node);
    stamps.add(ClockStamp::of(fields).as_assumed(cohort));
    return stamps;
  };
  const Fields later = next_tenure(good(0), 47, 1us);
  span({later});
  for (const Cohort cohort : {Cohort{}, Cohort{1, 0}, Cohort{15, 15}, Cohort{31, 15}}) {
    const StampSpan stamps = foreign(0, later, cohort);
    EXPECT_EQ(judge(stamps, span({good(1)})), assumed);
    EXPECT_EQ(judge(span({good(1)}), stamps), assumed);
    EXPECT_EQ(stamps.is_out_of_step_with(foreign(0, good(0), {15, 14})), cohort.family == 15);
    EXPECT_FALSE(stamps.is_out_of_step_with(foreign(0, good(0), cohort)));
    EXPECT_FALSE(stamps.is_out_of_step_with(foreign(1, good(0), {15, 14})));
  }
}

TEST_F(Ledger, NothingIsProvenOfAnUnknownClockOrOfNoPackets) {
  EXPECT_EQ(judge(span({good(0)}), span({good(999)})), unconfirmed);
  EXPECT_EQ(judge(span({good(0)}), span({})), unconfirmed);
  Fields restarted = good(0);
  restarted.pass = 0x4000;
  EXPECT_EQ(judge(span({good(0)}), span({good(0), restarted})), too_wide);
}

}  // namespace
}  // namespace fabric
