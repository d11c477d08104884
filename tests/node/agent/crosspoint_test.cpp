#include "node/agent/crosspoint.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "control/abridge.h"
#include "control/codec.h"
#include "control/hand_over_state.pb.h"

namespace fabric {
namespace {

constexpr FlowId kKeep = kKeepFlow;
using Held = std::map<FlowId, int>;

// A destination with two levels, which starts on flows 0 and 1 at frame 100.
class Takes : public testing::Test, private MediaAccess {
 protected:
  Takes() { push({}); }

  static Take take(Revision entry, std::int64_t frame, Flows flows) {
    return {.key = entry,
            .entry = entry,
            .place = {frame},
            .frame = {frame},
            .named_by = entry,
            .flows = std::move(flows)};
  }

  static Take yielding(Take take, bool yields = true) {
    take.yields = yields;
    take.named_by += 100;
    return take;
  }

  static Take rescheduled(Take take, std::int64_t frame) {
    take.frame = {frame};
    take.named_by += 100;
    return take;
  }

  void push(std::initializer_list<Take> takes, Revision revision = 0) {
    Timeline timeline{.revision = revision != 0 ? revision : ++revision_, .base = {0, 1}, .takes = takes};
    pb::Timeline message;
    abridge(0, timeline, 0, &Take::late, message);
    timeline.revision > crosspoint.timeline().revision ? crosspoint.update(timeline)
                                                       : crosspoint.accept_vouching(message);
    crosspoint.adjust_holds();
  }

  // Plays as a node does, and returns the route of the last frame.
  Route play_through(std::int64_t last) {
    Route route;
    for (FrameNumber attention = crosspoint.attention(); next.value <= last;) {
      const FrameNumber frame = next;
      route = *crosspoint.active();
      if (frame >= attention) {
        const RouteChoice choice = crosspoint.choose(frame, false);
        route = *(choice.wait ? crosspoint.choose(frame, true) : choice).route;
      }
      ++next;
      if (frame < attention) continue;
      crosspoint.played(frame);
      crosspoint.adjust_holds();
      attention = crosspoint.attention();
    }
    return route;
  }

  pb::Report report() const {
    pb::Report report;
    crosspoint.report(report);
    return report;
  }

  std::vector<pb::TakeReport> said(TakeState state) const {
    const pb::Report all = report();
    std::vector<pb::TakeReport> found;
    for (const pb::TakeReport& each : all.takes()) {
      if (each.state() == static_cast<std::uint32_t>(state)) found.push_back(each);
    }
    return found;
  }
  std::vector<pb::TakeReport> misses() const { return said(TakeState::missed); }

  MediaAccess& media() { return *this; }

  FrameNumber next{100};
  std::int64_t skipped = 0;  // frames before that one
  Held held;
  std::set<FlowId> absent;
  Destination spec{.link_offset = 40ms};
  TakeCounts counts;
  Crosspoint crosspoint{0, spec, *this, counts};

 private:
  void hold(DestinationId, FlowId flow, FrameNumber) override { ++held[flow]; }
  void release(DestinationId, FlowId flow) override {
    if (--held[flow] == 0) held.erase(flow);
  }
  bool complete(DestinationId, FlowId flow, FrameNumber) const override {
    return held.contains(flow) && !absent.contains(flow);
  }
  FrameNumber next_frame(DestinationId) const override { return next; }
  FrameNumber unwritten_from(DestinationId) const override { return next - skipped; }
  Protection protection(DestinationId, FlowId) const override { return Protection::both; }
  bool capturing(FlowId) const override { return true; }

  Revision revision_ = 0;
};

TEST_F(Takes, OneWhoseFrameAStallLeftOutFiresOnTheNextThatIsWritten) {
  next = {110};
  skipped = 10;
  push({take(1, 105, {2, 3})});
  EXPECT_EQ(play_through(110), (Route{2, 3}));
  ASSERT_EQ(said(TakeState::cut).size(), 1);
  EXPECT_EQ(said(TakeState::cut).front().frame(), 110);
}

TEST_F(Takes, OneWhoseFrameWasWrittenBeforeAStallMisses) {
  next = {110};
  skipped = 4;
  push({take(1, 105, {2, 3})});
  EXPECT_EQ(play_through(110), (Route{0, 1}));
  EXPECT_EQ(misses().size(), 1);
}

// The other twin, which cut to flows 2 and 3 on frame 105.
Crosspoint::Outlook twin_that_cut(Revision revision) {
  return {.rank = {0, revision, 2}, .route = {2, 3}, .last_cut = {105}, .cuts = {{{105}, 1}}};
}

TEST_F(Takes, ATwinThatMissedOneRecordsTheOthersCut) {
  play_through(107);
  push({take(1, 105, {2, 3})});
  ASSERT_EQ(misses().size(), 1);
  EXPECT_TRUE(crosspoint.follow(0, twin_that_cut(2), next));
  EXPECT_EQ(play_through(108), (Route{2, 3}));
  EXPECT_EQ(report().takes_size(), 0);  // it went as foretold
  EXPECT_FALSE(crosspoint.needs_new_frame());
}

TEST_F(Takes, ATwinThatLacksOnePlaysTheOthersRouteUntilItComes) {
  play_through(107);
  EXPECT_TRUE(crosspoint.follow(0, twin_that_cut(2), next));
  EXPECT_EQ(play_through(200), (Route{2, 3}));
  push({take(1, 105, {2, 3})});
  EXPECT_TRUE(crosspoint.follow(0, twin_that_cut(2), next));
  EXPECT_EQ(report().takes_size(), 0);
  EXPECT_FALSE(crosspoint.needs_new_frame());
}

TEST_F(Takes, ATwinDoesNotStartOnOneThatTheOtherHasNotCut) {
  Crosspoint started{0, spec, media(), counts};
  started.update({.revision = 1, .base = {0, 1}, .takes = {take(1, 90, {2, 3})}});
  EXPECT_TRUE(started.follow(0, {.rank = {0, 1, 1}, .route = {0, 1}, .last_cut = {50}}, next));
  EXPECT_EQ(*started.active(), (Route{0, 1}));
  EXPECT_TRUE(started.needs_new_frame());
}

TEST_F(Takes, ATwinDoesNotFollowOneThatCutBeforeItDid) {
  push({take(2, 106, {4, 5})});
  play_through(107);
  EXPECT_FALSE(crosspoint.follow(0, twin_that_cut(9), next));
  EXPECT_EQ(play_through(108), (Route{4, 5}));
}

TEST_F(Takes, ATwinThatIsBehindCutsOnlyIfBothHoldTheSameFrame) {
  push({take(1, 105, {2, 3})});
  const auto sends = [&](SalvoKey key, std::int64_t frame) {
    return crosspoint.sends_the_same({.route = {0, 1}, .coming = {{key, {frame}}}}, {105}, {2, 3});
  };
  EXPECT_TRUE(sends(1, 105));
  EXPECT_FALSE(sends(1, 104));
  EXPECT_FALSE(sends(1, 106));
  EXPECT_FALSE(sends(2, 105));
}

TEST_F(Takes, AnAbsentSourceLeavesTheOldOnePlayingAfterAStall) {
  next = {110};
  skipped = 10;
  absent = {3};
  push({take(1, 105, {2, 3})});
  EXPECT_EQ(play_through(110), (Route{0, 1}));
  EXPECT_EQ(misses().size(), 1);
}

TEST_F(Takes, ANodeThatHasOutputNothingStartsWithoutATakeThatIsWithdrawn) {
  Crosspoint started{0, spec, media(), counts};
  started.update({.revision = 1, .base = {0, 1}, .takes = {take(1, 90, {2, 3})}});
  started.update({.revision = 2, .base = {0, 1}, .withdrawn = {{1, due_at(spec, {90}), 2}}});
  EXPECT_EQ(*started.active(), (Route{0, 1}));
  pb::Report said;
  started.report(said);
  ASSERT_EQ(said.takes_size(), 1);
  EXPECT_EQ(said.takes(0).state(), static_cast<std::uint32_t>(TakeState::lost));
}

TEST_F(Takes, HoldsAScheduledTakeOnlyShortlyBeforeItsFrameAndThenReleasesTheOldFlows) {
  push({take(1, 200, {2, 3})});
  play_through(150);
  EXPECT_EQ(held, (Held{{0, 1}, {1, 1}}));
  EXPECT_EQ(play_through(199), (Route{0, 1}));
  EXPECT_EQ(held.size(), 4);
  EXPECT_EQ(play_through(200), (Route{2, 3}));
  EXPECT_EQ(held, (Held{{2, 1}, {3, 1}}));
}

TEST_F(Takes, AwaitsMediaOnlyOnItsFrameAndOnlyOnce) {
  absent = {2};
  push({take(1, 105, {2, 3})});
  play_through(103);
  EXPECT_FALSE(crosspoint.awaits_take({104}));
  play_through(104);
  EXPECT_TRUE(crosspoint.awaits_take({105}));
  play_through(105);
  EXPECT_FALSE(crosspoint.awaits_take({106}));
  push({rescheduled(take(1, 105, {2, 3}), 110)});
  play_through(109);
  EXPECT_FALSE(crosspoint.awaits_take({110}));
}

TEST_F(Takes, AHintHoldsBackFramesFromTheEarliestCutThatItExpects) {
  crosspoint.hint(1, {2, 3}, due_at(spec, {100}), due_at(spec, {120}));
  EXPECT_FALSE(crosspoint.choose({119}, false).wait);
  EXPECT_TRUE(crosspoint.choose({120}, false).wait);
  EXPECT_TRUE(crosspoint.choose({122}, false).wait);
  crosspoint.hint(1, {2, 3}, due_at(spec, {101}), due_at(spec, {121}));
  EXPECT_TRUE(crosspoint.choose({120}, false).wait);
}

TEST_F(Takes, AnArmedSalvosHintHoldsThemBackForLongerWhateverFollowsIt) {
  crosspoint.hint(1, {2, 3}, due_at(spec, {100}), due_at(spec, {100}));
  EXPECT_FALSE(crosspoint.choose({115}, false).wait);
  crosspoint.hint(1, {2, 3}, due_at(spec, {100}), due_at(spec, {100}), {}, true);
  crosspoint.hint(1, {2, 3}, due_at(spec, {101}), due_at(spec, {101}));
  EXPECT_TRUE(crosspoint.choose({115}, false).wait);
  EXPECT_FALSE(crosspoint.choose({116}, false).wait);
}

TEST_F(Takes, OnOneFrameTheLaterEntryWins) {
  absent = {2};
  push({take(1, 105, {2, 3}), take(2, 105, {4, kKeep})});
  EXPECT_EQ(play_through(105), (Route{4, 3}));
}

TEST_F(Takes, OneThatMissesWithAnotherBlamesThatOnesMedia) {
  absent = {5};
  push({take(1, 105, {2, kKeep}), take(2, 105, {kKeep, 5})});
  EXPECT_EQ(play_through(105), (Route{0, 1}));
  ASSERT_EQ(misses().size(), 2);
  for (const pb::TakeReport& each : misses()) {
    EXPECT_EQ(each.miss().step(), pb::Miss::MEDIA);
    EXPECT_EQ(each.miss().flow(), 5);
  }
}

TEST_F(Takes, WithoutEveryEssenceItStaysWhollyOldAndNeverFiresLate) {
  absent = {3};
  const Take first = take(1, 105, {2, 3});
  push({first});
  EXPECT_EQ(play_through(105), (Route{0, 1}));
  push({rescheduled(first, 160)});
  play_through(160);
  EXPECT_EQ(Nanos{misses().at(0).starved()}, 1100ms);

  absent.clear();
  EXPECT_EQ(play_through(170), (Route{0, 1}));
  push({rescheduled(first, 175)});
  EXPECT_EQ(misses().size(), 0);
  EXPECT_EQ(play_through(175), (Route{2, 3}));
}

TEST_F(Takes, AForcedTakeWaitsForItsMediaButCutsWithoutIt) {
  absent = {2};
  Take forced = take(1, 100, {2, 3});
  forced.force = true;
  push({forced});
  EXPECT_TRUE(crosspoint.choose(next, false).wait);
  EXPECT_EQ(play_through(100), (Route{2, 3}));
}

TEST_F(Takes, ALatePushFiresNothingButATimelyOneWinsInEitherOrder) {
  Take late = take(1, 105, {2, 3});
  late.late = true;
  push({late}, 10);
  EXPECT_EQ(play_through(105), (Route{0, 1}));
  EXPECT_EQ(misses().size(), 1);

  push({rescheduled(late, 110)}, 12);
  push({rescheduled(take(1, 105, {2, 3}), 110)}, 11);
  push({rescheduled(late, 110)}, 13);
  EXPECT_EQ(play_through(110), (Route{2, 3}));
}

TEST_F(Takes, ARescheduledTakeSkipsWhatALaterOneHasSet) {
  const Take missed = take(1, 90, {2, 3});
  push({missed, take(2, 105, {kKeep, 5})});
  EXPECT_EQ(play_through(105), (Route{0, 5}));
  push({rescheduled(missed, 110), take(2, 105, {kKeep, 5})});
  EXPECT_EQ(play_through(110), (Route{2, 5}));
  EXPECT_FALSE(crosspoint.needs_new_frame());
}

TEST_F(Takes, OneThatIsRescheduledOntoAnothersFrameAndStillStarvesMissesAlone) {
  absent = {2};
  const Take starving = take(1, 103, {2, kKeep});
  push({starving, take(2, 110, {kKeep, 5})});
  play_through(105);
  push({rescheduled(starving, 110), take(2, 110, {kKeep, 5})});
  EXPECT_EQ(play_through(110), (Route{0, 5}));
  ASSERT_EQ(misses().size(), 1);
  EXPECT_EQ(misses().at(0).key(), 1);
  EXPECT_EQ(Nanos{misses().at(0).starved()}, 140ms);
}

TEST_F(Takes, OfSeveralMissedTakesOnlyTheLastAsksForAFrameUnlessItFails) {
  push({take(1, 90, {2, 3}), take(2, 95, {4, 5})});
  ASSERT_EQ(misses().size(), 1);
  EXPECT_EQ(misses().at(0).key(), 2);
  push({take(1, 90, {2, 3})});
  ASSERT_EQ(misses().size(), 1);
  EXPECT_EQ(misses().at(0).key(), 1);
}

TEST_F(Takes, ACancelledTakeThatHasFiredPlaysOnUntilItIsPutBack) {
  push({take(1, 105, {2, 3})});
  play_through(105);
  push({});
  EXPECT_EQ(play_through(120), (Route{2, 3}));
  EXPECT_EQ(report().strays_size(), 1);

  Take back = take(2, 125, {kKeep, kKeep});
  back.repair = true;
  push({back});
  EXPECT_EQ(report().strays_size(), 0);
  EXPECT_EQ(play_through(124), (Route{2, 3}));
  EXPECT_EQ(play_through(125), (Route{0, 1}));
  EXPECT_EQ(held, (Held{{0, 1}, {1, 1}}));
}

// A put-back names no flows, so a withdrawal that comes after it and before its frame still counts.
TEST_F(Takes, APutBackRestoresNoTakeThatHasBeenWithdrawnByItsFrame) {
  const Take whole = take(1, 105, {2, 3});
  push({whole, take(2, 105, {kKeep, 5})});
  EXPECT_EQ(play_through(105), (Route{2, 5}));
  Take back = take(3, 110, {kKeep, kKeep});
  back.repair = true;
  push({whole, back});
  EXPECT_EQ(play_through(109), (Route{2, 5}));
  push({back});
  EXPECT_EQ(play_through(110), (Route{0, 1}));
}

TEST_F(Takes, ARescheduledTakeLeavesALevelThatALaterOneHadToTheRepair) {
  const Take missing = take(1, 105, {2, 3});
  const Take breakaway = take(2, 106, {kKeep, 5});
  absent = {2};
  push({missing, breakaway, take(3, 107, {6, 7})});
  EXPECT_EQ(play_through(108), (Route{6, 7}));
  absent = {};
  Take repair = take(4, 115, {kKeep, kKeep});
  repair.repair = true;
  push({rescheduled(missing, 112), breakaway, repair});
  EXPECT_EQ(play_through(112), (Route{2, 7}));
  EXPECT_EQ(play_through(115), (Route{2, 5}));
  EXPECT_TRUE(said(TakeState::replaced).empty());
}

TEST_F(Takes, AReplacedTakeIsWantedAgainIfWhatReplacedItIsCancelled) {
  play_through(101);
  const Take missed = take(1, 101, {2, 3});
  push({missed, take(2, 105, {4, 5})});
  EXPECT_EQ(play_through(105), (Route{4, 5}));
  EXPECT_EQ(said(TakeState::replaced).size(), 1);
  push({missed});
  EXPECT_EQ(said(TakeState::replaced).size(), 0);
  EXPECT_EQ(misses().size(), 1);
  push({rescheduled(missed, 110)});
  EXPECT_EQ(play_through(110), (Route{2, 3}));
  EXPECT_FALSE(crosspoint.needs_new_frame());
}

TEST_F(Takes, AfterARestartNamesWhatPlayedBeforeOnlyOnTheLevelsThatItHasPlayed) {
  Crosspoint restarted{0, spec, media(), counts};
  restarted.update({.revision = 9,
                    .base = {0, 1},
                    .takes = {take(2, 101, {4, 5})},
                    .withdrawn = {{1, due_at(spec, {50}), 9}}});
  restarted.adjust_holds();
  for (; next.value <= 101; ++next) {
    restarted.choose(next, true);
    restarted.played(next);
    restarted.note_unmarked(1);
  }
  pb::Report words;
  restarted.report(words);
  EXPECT_EQ(decode_flows(words.takes(0).from()), (Flows{kKeep, 1}));
}

TEST_F(Takes, OneThatARestartBeganOnAndThatIsWithdrawnNamesNothingAsBeforeIt) {
  Crosspoint restarted{0, spec, media(), counts};
  restarted.update({.revision = 8, .base = {0, 1}, .takes = {take(1, 40, {2, 3}), take(2, 50, {4, 5})}});
  restarted.played(next);
  restarted.update({.revision = 9,
                    .base = {0, 1},
                    .takes = {take(1, 40, {2, 3})},
                    .withdrawn = {{2, due_at(spec, {50}), 9}}});
  pb::Report words;
  restarted.report(words);
  const pb::TakeReport& word = *words.takes().rbegin();
  ASSERT_EQ(word.state(), static_cast<std::uint32_t>(TakeState::reverted));
  EXPECT_EQ(decode_flows(word.from()), (Flows{kKeep, kKeep}));
}

TEST_F(Takes, OneThatYieldsIsSkippedAndDisplacesNothing) {
  absent = {2};
  const Take missing = take(1, 103, {2, 3});
  const Take saved = yielding(take(2, 105, {4, 5}));
  push({missing, saved});
  EXPECT_EQ(play_through(106), (Route{0, 1}));
  EXPECT_EQ(said(TakeState::skipped).size(), 1);
  EXPECT_EQ(misses().size(), 1);
  EXPECT_FALSE(held.contains(4));
  absent.clear();
  push({rescheduled(missing, 110), saved});
  EXPECT_EQ(play_through(110), (Route{2, 3}));
}

TEST_F(Takes, OneThatYieldedHasMissedIfItsLockHadGoneInTime) {
  const Take saved = yielding(take(1, 105, {2, 3}));
  push({saved});
  play_through(106);
  push({yielding(saved, false)});
  EXPECT_EQ(misses().size(), 1);
}

TEST_F(Takes, ANodeDoesNotStartOnOneThatYields) {
  Crosspoint started{0, spec, media(), counts};
  started.update({.revision = 1, .base = {0, 1}, .takes = {yielding(take(1, 90, {2, 3}))}});
  EXPECT_EQ(*started.active(), (Route{0, 1}));
}

TEST_F(Takes, ASuccessorKnowsThatATakeHadFiredBeforeItWasToldToYield) {
  push({take(1, 105, {2, 3})});
  play_through(106);
  push({yielding(take(1, 105, {2, 3}))});
  EXPECT_EQ(report().strays_size(), 1);
  pb::OutputHandOver handed;
  crosspoint.write_hand_over(handed);
  const auto word_after = [&](const Timeline& timeline) {
    Crosspoint successor{0, spec, media(), counts};
    successor.inherit(handed);
    successor.update(timeline);
    pb::Report said;
    successor.report(said);
    return said.takes().empty() ? std::nullopt : std::optional(said.takes(0));
  };
  const auto word = word_after({.revision = 9, .base = {0, 1}, .withdrawn = {{1, due_at(spec, {105}), 9}}});
  ASSERT_TRUE(word);
  EXPECT_EQ(word->state(), static_cast<std::uint32_t>(TakeState::reverted));
  EXPECT_EQ(word->frame(), 105);
  EXPECT_EQ(decode_flows(word->from()), (Flows{0, 1}));
  // Released, it is a plain cut, and no miss.
  EXPECT_FALSE(word_after({.revision = 9, .base = {0, 1}, .takes = {take(1, 105, {2, 3})}}));
}

TEST_F(Takes, SaysNothingOfAPlainCutAndWhatAnyOtherAired) {
  push({take(1, 105, {2, 3})});
  play_through(105);
  EXPECT_EQ(report().takes_size(), 0);

  push({take(1, 105, {2, 3}), take(2, 110, {6, kKeep}), take(3, 110, {6, 7}), take(4, 110, {4, kKeep})});
  EXPECT_EQ(play_through(110), (Route{4, 7}));
  EXPECT_EQ(said(TakeState::replaced).at(0).key(), 2);
  const auto cuts = said(TakeState::cut);
  ASSERT_EQ(cuts.size(), 2);
  EXPECT_EQ(decode_flows(cuts[0].to()), (Flows{kKeep, 7}));
  EXPECT_EQ(decode_flows(cuts[1].from()), (Flows{2, kKeep}));
}

TEST_F(Takes, AHintJoinsAndHoldsFramesBackButCutsNothingAndExpires) {
  const PlantTime now = due_at(spec, next) - 10ms;
  crosspoint.hint(9, {2, kKeep}, now, now);
  crosspoint.adjust_holds();
  EXPECT_TRUE(held.contains(2));
  EXPECT_TRUE(crosspoint.choose(next, false).wait);
  EXPECT_EQ(play_through(130), (Route{0, 1}));
  EXPECT_EQ(held, (Held{{0, 1}, {1, 1}}));
  EXPECT_EQ(crosspoint.attention(), Crosspoint::kNever);
}

}  // namespace
}  // namespace fabric
