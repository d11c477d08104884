// One fault after another on the same link. Neither added delay nor noise may make it pass for symmetric.
#include "tests/clock/plants.h"
#include "tests/known_issue.h"

namespace fabric::test {
namespace {

// The link of two_sites(). No frame may play misaligned, whatever it is put through.
class OneLink : public Network {
 public:
  explicit OneLink(std::uint64_t seed = 0, Nanos delay = 5ms)
      : Network(two_sites(std::to_string(delay / 1ms) + "ms", seed), seed) {
    allowance = delay + 35ms;
    observer = id("desk");
    settle(*this, 4s);
  }

  void pass(Nanos span) { EXPECT_EQ(run(span).leaked, 0U); }

  void change(Nanos there, Nanos back, Nanos then = 3s) {
    lengthen(*this, there, back);
    pass(then);
  }

  void creep(Nanos there, Nanos back, int times) {
    for (int time = 0; time < times; ++time) change(there, back, 300ms);
  }

  // That PTP is not told of.
  void jitter(Nanos most, Nanos then) {
    for (Host::Way* each : {&way("home", "away"), &way("away", "home")}) {
      each->ptp_aware = false;
      each->impairment.jitter = most;
    }
    pass(then);
  }

  void step(Nanos by) {
    for (const char* name : {"away", "camera"}) (*this)[name].step(now(), by);
  }

  void restart() {
    for (const char* name : {"home", "away"}) (*this)[name].start(now());
    pass(5s);
  }

  bool plays() {
    pass(6s);
    const Tally tally = run(2s);
    EXPECT_EQ(tally.leaked, 0U);
    return tally.proven > 0 && tally.muted == 0;
  }
};

TEST(Jitter, HidesNoStep) {
  for (const Nanos jitter : {6us, 10us, 14us, 20us, 40us}) {
    for (const Nanos step : {22us, -25us, 30us, 100us, -1000us}) {
      SCOPED_TRACE(testing::Message() << jitter / 1us << " us, and a step of " << step / 1us);
      OneLink link;
      link.jitter(jitter, 6s);
      link.step(step);
      link.pass(3s);
      link.jitter(0us, 0s);
      EXPECT_TRUE(link.plays());
    }
  }
}

// One end may be measured afresh, and confirm, while the other still has its line from across the step.
TEST(Jitter, ThatEndsJustAfterAStepHidesNothing) {
  for (std::uint64_t seed = 520; seed < 560; ++seed) {
    SCOPED_TRACE(seed);
    OneLink link(seed);
    Dice dice(seed, 5);
    const Nanos jitter = dice.between(8us, 80us);
    link.jitter(jitter, dice.between(1s, 4s));
    link.step((seed % 2 == 0 ? 1 : -1) * dice.between(jitter / 2, 3 * jitter));
    link.pass(dice.between(0ms, 700ms));
    link.jitter(0us, 2s);
  }
}

TEST(Jitter, AfterARerouteLeavesNoMute) {
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    OneLink link(seed);
    const Nanos by = seed % 2 == 0 ? 100us : -100us;
    link.change(by, by);
    link.jitter(2ms, 3s);
    link.jitter(0ms, 4s);
    EXPECT_TRUE(link.plays()) << seed;
  }
}

TEST(Jitter, DuringReroutesLeavesNoMute) {
  for (const Nanos jitter : {6us, 10us, 30us, 100us}) {
    for (std::uint64_t seed = 0; seed < 8; ++seed) {
      OneLink link(seed);
      for (int time = 0; time < 4; ++time) {
        link.jitter(jitter, 4s);
        link.change(1ms, 1ms, 2s);
        link.jitter(0us, 6s);
      }
      EXPECT_TRUE(link.plays()) << jitter / 1us << " us, seed " << seed << ": " << link["away"].disk;
    }
  }
}

TEST(Symmetry, AQueueThatMakesAnEarlierRoundTripIsMuted) {
  for (const Nanos between : {0s, 1s, 30s}) {
    for (const bool restarts : {false, true}) {
      SCOPED_TRACE(testing::Message() << between / 1s << " s between the two ways, restarts " << restarts);
      OneLink link;
      link.change(-1ms, 0ms, between);
      link.change(0ms, -1ms);
      EXPECT_TRUE(link.plays());
      if (restarts) link.restart();
      link.change(2ms, 0ms);
      if (restarts) link.restart();
      EXPECT_FALSE(link.plays());
      link.change(-2ms, 0ms);
      EXPECT_TRUE(link.plays());
    }
  }
}

TEST(Symmetry, AQueueThatCreepsThroughAnEarlierRoundTripIsMuted) {
  for (const Nanos other_way : {0us, -50us}) {
    OneLink link;
    link.change(other_way, -50us);
    link.creep(1us, 0us, 125);
    link.creep(-1us, 0us, 125);
    link.change(-other_way, 50us);
    EXPECT_TRUE(link.plays());
  }
}

TEST(Symmetry, AQueueAfterAnUnseenFallIsMuted) {
  OneLink link;
  link.change(-1ms, -1ms, 0s);
  link.restart();
  link.change(2ms, 0ms);
  EXPECT_FALSE(link.plays());
  link.change(-2ms, 0ms);
  link.change(1ms, 1ms);
  EXPECT_TRUE(link.plays());
}

TEST(Symmetry, OneWayGainsAndTheOtherThenLosesAsMuch) {
  for (const Nanos by : {50us, -50us, 1000us}) {
    OneLink link;
    link.change(by, 0us);
    link.change(0us, -by);
    link.restart();
    EXPECT_FALSE(link.plays());
    link.change(-by, 0us);
    link.change(0us, by);
    EXPECT_TRUE(link.plays());
  }
}

TEST(Symmetry, WhatIsKnownOutlastsALostFileAndAStep) {
  for (const char* loses : {"home", "away"}) {
    OneLink link;
    link.change(60us, 0us);
    link.change(0us, -60us);
    link[loses].disk.clear();
    link[loses].start(link.now());
    EXPECT_FALSE(link.plays());
  }
  OneLink link;
  link.change(60us, 0us);
  link.change(0us, -60us);
  link.step(100us);
  link.change(1ms, 0ms, 2s);
  link.change(-1ms, 0ms);
  EXPECT_FALSE(link.plays());
}

TEST(Symmetry, AnEndThatLosesItsFileBetweenOppositeChangesStaysMuted) {
  for (const char* loses : {"home", "away"}) {
    OneLink link;
    link.change(1ms, 1ms);
    link.change(1ms, 0ms);
    link[loses].disk.clear();
    link[loses].start(link.now());
    link.pass(5s);
    link.change(0ms, -1ms);
    EXPECT_FALSE(link.plays()) << loses;
  }
}

TEST(Symmetry, AStepOnALopsidedLinkDoesNotEvenItOut) {
  for (const Nanos step : {30us, -30us, 60us, -60us}) {
    for (const auto& [there, back] : {std::pair{500us, 500us}, {-30us, -30us}, {60us, 0us}}) {
      OneLink link;
      link.change(60us, 0us, 5s);
      link.step(step);
      link.pass(5s);
      link.change(there, back);
      EXPECT_FALSE(link.plays()) << step / 1us << " us, and then " << there / 1us;
    }
  }
}

TEST(Symmetry, AQueueThatMovesToTheOtherWayLeavesNoMute) {
  for (const Nanos queue : {50us, 1000us}) {
    for (const Nanos gap : {-300ms, -50ms, 0ms, 50ms, 300ms}) {
      OneLink link;
      link.change(queue, 0us);
      gap < 0ms ? link.change(0us, queue, -gap) : link.change(-queue, 0us, gap);
      gap < 0ms ? link.change(-queue, 0us) : link.change(0us, queue);
      link.change(0us, -queue);
      EXPECT_TRUE(link.plays()) << queue / 1us << " us, " << gap / 1ms << " ms";
    }
  }
}

TEST(Symmetry, ACreepAndAnOppositeChangeInTheOtherWayDoNotCancel) {
  for (const bool creeps_first : {true, false}) {
    OneLink link;
    creeps_first ? link.creep(1us, 0us, 60) : link.change(60us, 0us);
    ASSERT_FALSE(link.plays());
    creeps_first ? link.change(0us, -60us) : link.creep(0us, -1us, 60);
    EXPECT_FALSE(link.plays());
    link.restart();
    EXPECT_FALSE(link.plays());
  }
}

using Cover = std::function<void(OneLink&, Nanos there, Nanos back)>;

// One way grows, and the other then loses as much. One of the two changes is made under cover.
bool opposite_changes_cancel(const Cover& covered, Nanos by, bool covers_first) {
  OneLink link;
  covers_first ? covered(link, by, 0us) : lengthen(link, by, 0us);
  EXPECT_FALSE(link.plays());
  covers_first ? lengthen(link, 0us, -by) : covered(link, 0us, -by);
  return link.run(10s).leaked > 0;
}

Cover restart_of(const std::vector<const char*>& names) {
  return [names](OneLink& link, Nanos there, Nanos back) {
    lengthen(link, there, back);
    for (const char* name : names) link[name].start(link.now());
  };
}

Cover jitter_for(Nanos span) {
  return [span](OneLink& link, Nanos there, Nanos back) {
    link.jitter(2ms, span / 2);
    link.change(there, back, span / 2);
    link.jitter(0ms, 0s);
  };
}

TEST(Symmetry, AChangeWhileOneEndRestartsIsNotCancelledByTheOtherWay) {
  for (const char* name : {"home", "away"}) {
    for (const bool first : {true, false})
      EXPECT_FALSE(opposite_changes_cancel(restart_of({name}), 60us, first)) << name << ", " << first;
  }
}

TEST(Symmetry, AChangeInHeavyJitterIsNotCancelledByTheOtherWay) {
  for (const bool first : {true, false}) {
    EXPECT_FALSE(opposite_changes_cancel(jitter_for(8s), 60us, first)) << first;
    EXPECT_FALSE(opposite_changes_cancel(jitter_for(40s), 1ms, first)) << first;
  }
}

TEST(Symmetry, OppositeChangesInHeavyJitterLeaveNoMuteOnceUndone) {
  OneLink link;
  jitter_for(40s)(link, 1ms, 0ms);
  link.pass(8s);
  link.change(0ms, -1ms);
  link.change(-1ms, 0ms);
  link.change(0ms, 1ms);
  EXPECT_TRUE(link.plays());
}

TEST(Symmetry, AStepJustAfterAnEqualRerouteLeavesNoMute) {
  for (const Nanos step : {30us, -30us, 700us}) {
    for (const Nanos after : {20ms, 50ms, 90ms}) {
      OneLink link;
      link.change(abs(step), abs(step), after);
      link.step(step);
      EXPECT_TRUE(link.plays()) << step / 1us << " us, after " << after / 1ms << " ms";
    }
  }
}

// One way that grows by twice as much gives the same stamps, and must be muted.
TEST(Symmetry, KnownIssueAStepAtTheInstantOfAnEqualRerouteMutes) {
  OneLink link;
  link.change(100us, 100us, 0s);
  link.step(100us);
  const bool plays = link.plays();
  const KnownIssue issue("plays");
  EXPECT_TRUE(plays);
}

TEST(Symmetry, KnownIssueAChangeWhileBothEndsRestartIsCancelledByTheOtherWay) {
  const bool misaligned = opposite_changes_cancel(restart_of({"home", "away"}), 60us, true);
  const KnownIssue issue("misaligned");
  EXPECT_FALSE(misaligned);
}

TEST(Symmetry, KnownIssueAChangeWhileOneEndRestartsIsCancelledOnceTheLinkIsRerouted) {
  bool misaligned = false;
  for (const char* name : {"home", "away"}) {
    OneLink link;
    link.change(1ms, 1ms);
    restart_of({name})(link, 1ms, 0ms);
    link.pass(5s);
    link.change(0ms, -1ms);
    lengthen(link, 1ms, 1ms);
    misaligned = link.run(10s).leaked > 0 || misaligned;
  }
  const KnownIssue issue("misaligned");
  EXPECT_FALSE(misaligned);
}

TEST(Symmetry, KnownIssueAStepBetweenOppositeChangesCancelsThem) {
  bool misaligned = false;
  for (const Nanos step : {1ms, -1ms}) {
    OneLink link;
    link.change(1ms, 0ms);
    link.step(step);
    link.pass(4s);
    lengthen(link, 0ms, -1ms);
    misaligned = link.run(10s).leaked > 0 || misaligned;
  }
  const KnownIssue issue("misaligned");
  EXPECT_FALSE(misaligned);
}

TEST(Symmetry, RestartsOfEachEndInTurnDoNotMuteALinkThatHasEvenedOut) {
  for (const auto& [first, second] : {std::pair{"home", "away"}, {"away", "home"}}) {
    for (const Nanos by : {60us, 1000us}) {
      SCOPED_TRACE(testing::Message() << first << " first, " << by / 1us << " us");
      OneLink link;
      restart_of({first})(link, by, 0ms);
      link.pass(5s);
      link.change(0ms, by);
      EXPECT_TRUE(link.plays());
      link[second].start(link.now());
      EXPECT_TRUE(link.plays());
    }
  }
}

TEST(Symmetry, AFallWhileAnEndRestartsIsNotTakenForTheDrainOfAQueue) {
  for (const char* name : {"home", "away"}) {
    OneLink link;
    link.change(2ms, 0ms);
    restart_of({name})(link, 0ms, -1ms);
    link.pass(5s);
    link.change(0ms, 1ms);
    EXPECT_FALSE(link.plays()) << name;
    link.change(-2ms, 0ms);
    EXPECT_TRUE(link.plays()) << name;
  }
}

// The other end still tells the figure from before a reroute that it missed, and a queue then makes it again.
TEST(Symmetry, AnEndThatMissedAQueueIsNotReassuredByAnOldFigure) {
  for (const auto& [first, second] : {std::pair{"home", "away"}, {"away", "home"}}) {
    OneLink link;
    restart_of({first})(link, -1ms, 0ms);
    link.pass(5s);
    link.change(0ms, -1ms);
    restart_of({second})(link, 1ms, 0ms);
    link.pass(5s);
    link.change(1ms, 0ms);
    EXPECT_FALSE(link.plays()) << first;
  }
}

TEST(Symmetry, KnownIssueAFallThatAnEndMissesMutesALinkThatEvensOut) {
  OneLink link;
  link.change(2ms, 0ms);
  restart_of({"away"})(link, 0ms, -1ms);
  link.pass(5s);
  link.change(0ms, 3ms);
  const bool plays = link.plays();
  const KnownIssue issue("plays");
  EXPECT_TRUE(plays);
}

// A step between two growths of one way gives the same stamps, and must be muted.
TEST(Symmetry, KnownIssueAQueueThatMovesAndIsThenMatchedMutes) {
  OneLink link;
  link.change(1ms, 0ms);
  link.change(-1ms, 1ms);
  link.change(1ms, 0ms);
  const bool plays = link.plays();
  const KnownIssue issue("plays");
  EXPECT_TRUE(plays);
}

// A step of 560 us, as the other way grows, gives the same stamps.
TEST(Symmetry, LimitAChangeInAStepIsTakenToBeInTheWayThatThenFalls) {
  const auto step = [](OneLink& link, Nanos there, Nanos back) {
    lengthen(link, there, back);
    link.step(500us);
  };
  EXPECT_TRUE(opposite_changes_cancel(step, 60us, true));
}

// Over four minutes, oscillators within their stated wander could make either way seem the one that crept.
TEST(Symmetry, LimitACreepSlowerThanWanderIsTakenToBeInTheWayThatThenFalls) {
  OneLink link;
  for (int time = 0; time < 60; ++time) link.change(1us, 0us, 4s);
  ASSERT_FALSE(link.plays());
  lengthen(link, 0us, -60us);
  EXPECT_GT(link.run(5s).leaked, 0U);
}

// One way grows, either loses as much, and both go back. Each change is sudden, creeps, or comes in a cut.
void plays_just_while_even(OneLink& link, std::uint64_t seed) {
  Dice dice(seed, 3);
  const int parts = 60;
  const Nanos part = dice.chance(0.6) ? dice.between(800ns, 2us) : dice.between(2us, 30us);
  const auto move = [&](bool outward, int sign) {
    const Nanos there = outward ? sign * part : 0ns;
    const Nanos back = sign * part - there;
    const std::uint64_t how = dice.below(5);
    const Nanos pause = how < 2 ? 0ms : dice.between(10ms, how == 2 ? 60ms : 200ms);
    link.cut("home", "away", how == 2);
    for (int time = 0; time < parts; ++time) link.change(there, back, pause);
    link.cut("home", "away", false);
    link.pass(dice.chance(0.5) ? dice.between(400ms, 2s) : dice.between(2s, 10s));
  };
  const bool first = dice.chance(0.5);
  const bool second = dice.chance(0.5);
  move(first, 1);
  move(second, -1);
  EXPECT_EQ(link.plays(), first == second);
  if (first == second) return;
  move(second, 1);
  move(first, -1);
  EXPECT_TRUE(link.plays());
}

TEST(Symmetry, DrawnCreepsPlayJustWhileTheyAreSymmetric) {
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    OneLink link(seed);
    plays_just_while_even(link, seed);
  }
}

TEST(Symmetry, DrawnCreepsAreMeasuredInSlightJitterAndSoonAfterAStep) {
  for (std::uint64_t seed = 0; seed < 30; ++seed) {
    SCOPED_TRACE(seed);
    OneLink jittery(seed);
    jittery.jitter(5us, 60s);
    plays_just_while_even(jittery, seed);
    OneLink stepped(seed);
    stepped.step(100us);
    stepped.pass(2s);
    plays_just_while_even(stepped, seed);
  }
}

// Neither may be entered as a change of path.
TEST(Symmetry, AStepOrAChangeOfRateInAQueueLeavesNoMute) {
  for (std::uint64_t seed = 0; seed < 30; ++seed) {
    OneLink link(seed);
    Dice dice(seed, 4);
    const Nanos queue = dice.between(50us, 1ms);
    const double ppm = (seed % 2 == 0 ? 1 : -1) * std::pow(100, dice.fraction()) / 5;
    link.change(queue, 0us, dice.between(500ms, 4s));
    if (seed % 3 == 0) {
      link.step(dice.between(-60us, 60us));
    } else {
      link["away"].oscillator.change_rate(link.now(), ppm);
    }
    link.pass(dice.between(500ms, 4s));
    if (seed % 3 == 1) link["away"].oscillator.change_rate(link.now(), -ppm);
    link.change(-queue, 0us, 6s);
    EXPECT_GT(link.run(1s).proven, 0U) << seed;
  }
}

TEST(Symmetry, AQueueThatDrainsSlowlyLeavesNoMute) {
  OneLink link;
  link.change(60us, 0us);
  link.creep(-1us, 0us, 60);
  EXPECT_TRUE(link.plays());
}

TEST(Symmetry, ARerouteDuringAShortCutIsFollowed) {
  OneLink link;
  link.cut("home", "away");
  link.change(1ms, 1ms, 1500ms);
  link.cut("home", "away", false);
  EXPECT_TRUE(link.plays());
}

// Delays in one way or both, and cuts, which overlap and all pass.
bool plays_after_passing_faults(std::uint64_t seed) {
  OneLink link(seed);
  Dice dice(seed, 2);
  std::multimap<Nanos, std::function<void()>> events;
  for (int fault = 0; fault < 4; ++fault) {
    const Nanos from = dice.between(0s, 6s);
    const Nanos until = from + dice.between(50ms, 4s);
    const Nanos delay = dice.between(50us, 2ms);
    const std::uint64_t ways = dice.below(4);
    for (const int sign : {1, -1}) {
      events.emplace(sign > 0 ? from : until, [=, &link] {
        if (ways == 0) link.cut("home", "away", sign > 0);
        lengthen(link, ways % 2 != 0 ? sign * delay : 0ns, ways / 2 != 0 ? sign * delay : 0ns);
      });
    }
  }
  const TrueTime began = link.now();
  for (const auto& [at, act] : events) {
    link.pass(began + at - link.now());
    act();
  }
  return link.plays();
}

TEST(Symmetry, DelaysAndCutsThatHavePassedLeaveNoMute) {
  for (std::uint64_t seed = 0; seed < 150; ++seed) EXPECT_TRUE(plays_after_passing_faults(seed)) << seed;
}

TEST(Symmetry, AnUnseenFallInTheShorterOfTwoGrownWaysStaysMuted) {
  EXPECT_TRUE(plays_after_passing_faults(204));
}

TEST(Symmetry, AQueueThatMovesToTheOtherWayInALongCutLeavesNoMute) {
  EXPECT_TRUE(plays_after_passing_faults(293));
}

// Among so few lengths, round trips recur all the time. Only a change that keeps the round trip is left out.
TEST(Symmetry, DrawnPathsPlayJustWhileTheyAreSymmetric) {
  for (std::uint64_t seed = 0; seed < 30; ++seed) {
    OneLink link(seed);
    Dice dice(seed, 1);
    const Nanos unit = dice.between(50us, 1ms);
    std::array<int, 2> path{};
    std::string story = "seed " + std::to_string(seed);
    for (int time = 0; time < 8; ++time) {
      std::array<int, 2> by{};
      const std::size_t way = dice.below(2);
      by[way] = static_cast<int>(dice.below(5)) - 2 - path[way];
      if (dice.chance(0.4) && std::abs(path[1 - way] + by[way]) <= 2) by[1 - way] = by[way];
      path = {path[0] + by[0], path[1] + by[1]};
      story += ", " + std::to_string(path[0]) + "/" + std::to_string(path[1]);
      SCOPED_TRACE(story);
      link.change(by[0] * unit, by[1] * unit, 0s);
      ASSERT_EQ(link.plays(), path[0] == path[1]);
    }
  }
}

}  // namespace
}  // namespace fabric::test
