#include "mesh/link_meter.h"

#include <gtest/gtest.h>

#include "plant/load.h"

namespace fabric {
namespace {

struct Fed {
  // One sample every 4 ms. Returns the highest figure meanwhile.
  Nanos feed(Nanos sample, Nanos length) {
    Nanos highest = Nanos::min();
    for (const LocalTime end = now + length; now < end; now += 4ms) {
      figure.add(now, sample, 250ms);
      highest = std::max(highest, figure.value().value_or(Nanos::min()));
    }
    return highest;
  }

  SettledFigure figure;
  LocalTime now;
};

TEST(SettledFigure, ComesSoonAndIsRoundedUp) {
  Fed fed;
  fed.feed(30100us, 100ms);
  EXPECT_FALSE(fed.figure.value());
  fed.feed(30100us, 100ms);
  EXPECT_EQ(fed.figure.value(), 30250us);
}

TEST(SettledFigure, IsZeroForALinkThatIsAsStated) {
  Fed fed;
  EXPECT_EQ(fed.feed(200us, 2s), 0ns);
  EXPECT_EQ(fed.feed(-200us, 2s), 0ns);
}

TEST(SettledFigure, IgnoresABurstAndAStep) {
  Fed fed;
  fed.feed(5ms, 2s);
  EXPECT_EQ(fed.feed(80ms, 600ms), 5ms);
  EXPECT_EQ(fed.feed(5ms, 1s), 5ms);
  fed.feed(-10s, 240ms);
  EXPECT_EQ(fed.feed(5ms, 1s), 5ms);
  EXPECT_EQ(fed.figure.least(), 5ms);
}

TEST(SettledFigure, FollowsALastingChangeEitherWay) {
  Fed fed;
  fed.feed(5ms, 2s);
  fed.feed(40ms, 1100ms);
  EXPECT_EQ(fed.figure.value(), 40ms);
  EXPECT_EQ(fed.figure.least(), 5ms);
  fed.feed(0ms, 1100ms);
  EXPECT_EQ(fed.figure.value(), 0ms);
}

TEST(JitterFigure, FollowsLastingJitterAndIgnoresAPauseAndAStep) {
  JitterFigure figure;
  LocalTime now;
  const auto feed = [&](Nanos least, Nanos span, Nanos length) {
    for (int i = 0; i < length / 4ms; ++i, now += 4ms) figure.add(now, least + span * (i % 5) / 4);
  };
  feed(5ms, 0ms, 3s);
  feed(5ms, 30ms, 300ms);
  feed(7s, 0ms, 1s);
  EXPECT_EQ(figure.value(), 0ms);
  feed(7s, 3ms, 2s);
  EXPECT_EQ(figure.value(), 3ms);
  feed(7s, 0ms, 2500ms);
  EXPECT_EQ(figure.value(), 0ms);
}

// The way in to `a`, whose oscillator is 7 s ahead of the other's.
struct Crossed {
  Crossed() {
    meter.note_course({-7s, true});
    wire::Hello hello;
    hello.set_course_ns(0);
    hello.set_course_trusted(true);
    meter.on_hello(now, 0, hello);
  }

  Nanos excess_after(const clock::Exchange& exchange) {
    for (const LocalTime end = now + 2s; now < end; now += 4ms) meter.note_exchange(now, 0, exchange);
    return meter.way_in(0).value().excess;
  }
  Nanos excess_after(Nanos in, Nanos out, Nanos step = 0ns) {
    return excess_after({.round_trip = in + out, .inward = 7s + in + step, .agreed = step == 0ns});
  }

  Plant plant = parse_plant(R"(
    router = [{ name = "a" }]
    registry = [{ name = "b" }]
    link = [{ a = "a", b = "b" }])");
  LinkMeter meter{plant, plant.process_ids.at("a")};
  LocalTime now;
};

TEST(LinkMeter, GivesEachDirectionWhatItGainsUntilThatIsOver) {
  Crossed link;
  EXPECT_EQ(link.excess_after(5ms, 5ms), 5ms);
  EXPECT_EQ(link.excess_after(5ms, 85ms), 5ms);
  EXPECT_EQ(link.excess_after(25ms, 85ms), 25ms);
  EXPECT_EQ(link.excess_after(105ms, 5ms), 105ms);
  EXPECT_EQ(link.excess_after(5ms, 5ms), 5ms);
}

TEST(LinkMeter, TakesNoOscillatorsStepForDelay) {
  Crossed link;
  EXPECT_EQ(link.excess_after(5ms, 5ms), 5ms);
  EXPECT_EQ(link.excess_after(5ms, 5ms, 1s), 5ms);
  EXPECT_EQ(link.excess_after(45ms, 45ms), 45ms);
  EXPECT_EQ(link.excess_after(45ms, 45ms, -1s), 45ms);
}

TEST(LinkMeter, CountsAQueueThatTheSwitchesReport) {
  Crossed link;
  EXPECT_EQ(link.excess_after({.round_trip = 10ms, .inward = 7s + 5ms, .held = 20ms, .agreed = true}), 25ms);
}

struct Counted {
  // One Sync every 4 ms, of which the first `lost` in each `every` go missing.
  void feed(int count, int lost, int every) {
    for (int i = 0; i < count; ++i, ++next.sequence, next.time += 4ms) {
      if (i % every >= lost) meter.add(next);
    }
  }

  LossMeter meter;
  clock::SyncArrival next{.sequence = 65'000};
};

TEST(LossMeter, TellsSingleLossesFromBurstsAndForgetsThem) {
  Counted link;
  link.feed(250, 1, 20);
  EXPECT_EQ(link.meter.figure().ppm(), 50'000);
  EXPECT_EQ(link.meter.figure().burst(), 0ms);
  link.feed(250, 0, 1);
  EXPECT_EQ(link.meter.figure().ppm(), 0);
  link.feed(400'000, 5, 50'000);
  EXPECT_EQ(link.meter.figure().ppm(), 100);
  EXPECT_EQ(link.meter.figure().burst(), 16ms);
}

TEST(LossMeter, CountsNoOutageRestartOrOvertaking) {
  Counted link;
  link.feed(2000, 75, 200);
  for (int i = 0; i < 10; ++i, link.next.sequence += 12'345) link.feed(20, 0, 1);
  for (int i = 0; i < 100; ++i, link.next.sequence += 3) {
    for (const int ahead : {2, 0, 1})
      link.meter.add({static_cast<std::uint16_t>(link.next.sequence + ahead), link.next.time += 4ms});
    EXPECT_EQ(link.meter.figure().ppm(), 0);
  }
}

struct Carried {
  // Five hellos a second, each behind this many datagrams of 10,000 bits.
  void feed(Nanos length, int sent_each, int arrived, bool queued = false) {
    for (const LocalTime end = now + length; now < end;) {
      meter.tally().live_datagrams += arrived;
      meter.tally().bytes += std::int64_t{1250} * arrived;
      meter.on_hello(now += 200ms, sent += sent_each);
      meter.judge_rate(now, queued, 0);
    }
  }

  TrafficMeter meter;
  std::uint32_t sent = ~0U - 3000;
  LocalTime now{1h};
};

TEST(TrafficMeter, ShowsLightLossWithinSecondsAndForgetsIt) {
  Carried link;
  link.feed(2s, 1000, 999);
  EXPECT_EQ(link.meter.loss().ppm(), 1000);
  link.feed(3s, 1000, 1000);
  EXPECT_EQ(link.meter.loss().ppm(), 0);
}

TEST(TrafficMeter, ForgetsLossOnALinkThatFallsIdle) {
  Carried link;
  link.feed(2s, 1000, 900);
  link.feed(5s, 0, 0);
  EXPECT_EQ(link.meter.loss().ppm(), 0);
}

TEST(TrafficMeter, CountsNoDatagramThatAHelloOvertook) {
  Carried link;
  link.feed(1s, 1000, 1000);
  for (int late = 1; late < 20; ++late) {
    link.feed(200ms, 1000, 1000 - late);
    link.feed(200ms, 1000, 1000 + late);
    EXPECT_EQ(link.meter.loss().ppm(), 0);
  }
}

TEST(TrafficMeter, FindsTheRateOfALinkThatDropsEveryHello) {
  Carried link;
  for (int i = 0; i < 15; ++i) {
    link.meter.tally().live_datagrams += 100;
    link.meter.tally().bytes += 125'000;
    link.meter.judge_rate(link.now += 200ms, true, 100'000);
  }
  EXPECT_EQ(link.meter.rate(), 5'000'000);
}

TEST(TrafficMeter, FindsTheRateOnlyOfALinkThatQueuesAndDrops) {
  Carried link;
  link.feed(3s, 1000, 700);
  link.feed(3s, 1000, 1000, true);
  EXPECT_EQ(link.meter.rate(), 0);
  link.feed(3s, 1000, 700, true);
  EXPECT_EQ(link.meter.rate(), 35'000'000);
  link.feed(3s, 500, 500);
  EXPECT_EQ(link.meter.rate(), 35'000'000);
  link.feed(3s, 1000, 1000);
  EXPECT_EQ(link.meter.rate(), 0);
}

}  // namespace
}  // namespace fabric
