// Legs are merged before anything is timed, and a sender is known by what runs on.
#include "plant/networks.h"
#include "tests/node/edge/scripted_sender.h"

namespace fabric::scripted {
namespace {

// One sender, with a step of its picture's timestamps, its sound's or both, and two legs that lose packets.
class DrawnLegs {
 public:
  explicit DrawnLegs(int seed) : draws_(seed) {}

  std::int64_t below(std::int64_t limit) { return static_cast<std::int64_t>(draws_.next() % limit); }

  void send(Studio& studio, bool locked) {
    const Nanos step = (below(2) * 2 - 1) * (3 + below(1 << (4 + below(8)))) * 1ms;
    const std::int64_t which =
        locked && (step > 0ns || step < -900ms) ? 3 : below(4);  // which a lock refuses
    const Nanos at = 2s + below(1000) * 1ms;
    studio.both({.until = at});
    studio.video({.from = at, .clock = which == 0 || which == 2 ? step : 0ns});
    studio.audio({.from = at, .clock = which == 1 || which == 2 ? step : 0ns});
    stepped_at = kBegin + at;
  }

  // Moves the sender's packets to two legs, and gives `merged` each one that either brings.
  void split(Studio& two, Studio& merged) {
    const std::int64_t room = std::min(two.plant.flows[0].input_buffer / 2 / 1ms, 30L);
    const std::array skews{below(2) * below(room) * 1ms, below(2) * below(room) * 1ms};
    const std::int64_t one_in = 5 + below(200);
    const std::int64_t out = below(2);
    const PlantTime out_from =
        below(2) == 0 ? stepped_at - below(200) * 1ms : kBegin + (1000 + below(3000)) * 1ms;
    const PlantTime out_until = out_from + (below(3) == 0 ? 9000 : below(500)) * 1ms;
    const auto renumbered = static_cast<std::uint16_t>(below(2) * below(65'536));
    const auto ssrc = static_cast<std::uint32_t>(1 + below(2));
    for (const auto& [time, sent] : std::exchange(two.arrivals, {})) {
      std::int64_t loser = time > kBegin + 1s && below(one_in) == 0 ? below(2) : -1;
      if (time >= out_from && time < out_until) loser = out;
      Packet copy = sent.second;
      wire::put16(&copy[2], wire::rtp_sequence(copy.data()) + renumbered);
      wire::put32(&copy[8], ssrc);
      if (loser != 0) two.arrivals.insert({time + skews[0], sent});
      if (loser != 1) two.arrivals.insert({time + skews[1], {sent.first + kSecond, copy}});
      merged.arrivals.insert({time + std::min(skews[0], skews[1]), sent});
    }
  }

  PlantTime stepped_at;

 private:
  SeededDraws draws_;
};

// A packet that fills a gap at the step itself is not used, so the two may mark other frames there.
TEST(Drawn, TwoLegsPlayWhatOneWouldGivenTheMergedPackets) {
  for (int seed = 0; seed < drawn_seeds() && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    DrawnLegs drawn(seed);
    const bool locked = drawn.below(4) == 0;
    const char* rate = std::array{"25", "50", "59.94"}[drawn.below(3)];
    const char* picture = drawn.below(2) == 0 ? "" : ", interlaced = true";
    Studio two(locked ? kLocked : "", rate, picture);
    Studio one(locked ? kLocked : "", rate, picture);
    bind_two_legs(two);
    drawn.send(two, locked);
    drawn.split(two, one);
    const std::vector<Played> frames = two.play(5900ms);
    const std::vector<Played> wanted = one.play(5900ms);
    const Rate house = one.plant.house_rate;
    for (std::int64_t i = 0; i < std::ssize(frames); ++i) {
      const Nanos since_step = frame_start(frame_at(kBegin, house) + i, house) - drawn.stepped_at;
      if (since_step > -80ms && since_step < 400ms && !(frames[i].clean() && wanted[i].clean())) continue;
      ASSERT_EQ(frames[i].picture, wanted[i].picture) << "frame " << i << ", " << since_step / 1ms << " ms";
      ASSERT_EQ(frames[i].sound, wanted[i].sound) << "frame " << i << ", " << since_step / 1ms << " ms";
    }
    expect_nothing_wrong(frames, house.den == 1 ? 1 : 2);
  }
}

TEST(Drawn, MeasuredStepsNeverMoveLipSync) {
  for (int seed = 0; seed < drawn_seeds() && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    DrawnLegs drawn(seed);
    const bool locked = drawn.below(3) == 0;
    Studio studio(locked ? kLocked : "");
    for (const auto send : {&send_picture, &send_sound}) {
      Stretch stretch{.until = 2s};
      for (int steps = 0; steps < 3; ++steps) {
        send(studio, stretch);
        stretch.from = stretch.until;
        stretch.until = steps == 2 ? 7s : stretch.from + (300 + drawn.below(700)) * 1ms;
        const Nanos last = stretch.clock;
        while (abs(stretch.clock - last) < 3ms)
          stretch.clock = (locked ? 0ms : 100ms) - drawn.below(200) * 1ms;
      }
      send(studio, stretch);
    }
    expect_nothing_wrong(studio.play(6s));
    const std::vector<Played> frames = studio.play(6900ms);
    expect_nothing_wrong(frames);
    EXPECT_EQ(marked(frames), 0);
  }
}

// The sound's step comes in a stall, and so looks like a pause. Or it is too small to tell from one.
TEST(Step, OfBothStreamsThatOnlyThePictureMeasuresShiftsNothingForGood) {
  for (const Nanos step : {1500us, 10'000us}) {
    SCOPED_TRACE(step / 1us);
    Studio studio;
    studio.both({.until = 2s});
    studio.video({.from = 2s, .clock = step});
    studio.audio({.from = 2s, .clock = step});
    for (auto& [at, sent] : std::exchange(studio.arrivals, {})) {
      const bool stalls = sent.first == Studio::kAudio && at > kBegin + 2s && at < kBegin + 2015ms;
      studio.arrivals.insert({stalls ? kBegin + 2015ms : at, std::move(sent)});
    }
    studio.play(3s);
    const std::vector<Played> frames = studio.play(5s);
    expect_nothing_wrong(frames);
    EXPECT_EQ(marked(frames), 0);
  }
}

TEST(Legs, WithTheSameContentUnderOtherTimestampsProtectEachOther) {
  for (const Nanos clock : {-40ms, 10ms, 5000ms}) {
    SCOPED_TRACE(clock / 1ms);
    Studio studio;
    bind_two_legs(studio);
    studio.both({.until = 5s});
    send_second(studio, {.until = 8s, .clock = clock, .delay = 5ms, .ssrc = 9, .renumbered = 777});
    studio.play(4900ms);
    for (const FlowId flow : {0, 1}) EXPECT_FALSE(studio.edges.input(flow)->unprotected(studio.now));
    const std::vector<Played> frames = studio.play(7s);
    expect_nothing_wrong(frames);
    EXPECT_EQ(marked(frames), 0);
  }
}

TEST(Legs, ThatLoseInTurnAndShareNoPacketCarryTheStreamTogether) {
  for (const int run : {1, 3, 50, 700}) {
    for (int variant = 0; variant < (run < 50 ? 4 : 2); ++variant) {
      SCOPED_TRACE(testing::Message() << run << " packets, variant " << variant);
      Studio studio;
      bind_two_legs(studio);
      studio.both({});
      send_second(studio, {.delay = variant % 2 * 20ms, .ssrc = 1U + variant / 2});
      std::erase_if(studio.arrivals, [&](const auto& each) {
        return (wire::rtp_sequence(each.second.second.data()) / run % 2 == 0) ==
               (each.second.first < kSecond);
      });
      studio.play(1s);
      const std::vector<Played> frames = studio.play(5s);
      expect_nothing_wrong(frames);
      EXPECT_EQ(marked(frames), 0);
      EXPECT_TRUE(studio.edges.input(1)->unprotected(studio.now));
    }
  }
}

// Sound is left in its sockets for 15 ms, and then each is read to its end.
std::vector<Played> play_with_the_slower_first_renumbered(std::uint16_t by, const char* source) {
  Studio studio(source);
  bind_two_legs(studio);
  studio.both({.until = 2s, .delay = 5ms});
  studio.both({.from = 2s, .delay = 5ms, .renumbered = by});
  send_second(studio, {});
  studio.play(1s);
  return studio.play(5900ms);
}

TEST(Legs, OneThatIsRenumberedBehindItsTwinCostsNothing) {
  for (const char* source : {"", kLocked}) {
    for (const std::uint16_t by : {5000, 30'000, 50'000}) {
      SCOPED_TRACE(by);
      const std::vector<Played> frames = play_with_the_slower_first_renumbered(by, source);
      expect_nothing_wrong(frames);
      EXPECT_EQ(marked(frames), 0);
    }
  }
}

TEST(Legs, OneWhoseNumbersGoBackAFewBehindItsTwinShiftsNoLipSync) {
  for (const int by : {-60, -14, -2}) {
    SCOPED_TRACE(by);
    const std::vector<Played> frames = play_with_the_slower_first_renumbered(by, "");
    expect_nothing_wrong(frames);
    EXPECT_TRUE(frames.back().clean());
  }
}

TEST(SkippedNumbers, OfALegBehindItsTwinShiftNoLipSync) {
  expect_nothing_wrong(play_with_the_slower_first_renumbered(30, ""));
}

TEST(SkippedNumbers, InAnOutageShiftNoLipSync) {
  Studio studio;
  studio.video({});
  studio.audio({.until = 2s});
  studio.audio({.from = 2600ms, .renumbered = 20});
  expect_nothing_wrong(studio.play(5900ms));
}

// Holds up all that is sent to a socket from then on, and lets it go at once.
void stall(Studio& studio, EdgeSocket socket, Nanos from, Nanos until) {
  for (auto& [at, sent] : std::exchange(studio.arrivals, {})) {
    const bool held = sent.first == socket && at > kBegin + from && at < kBegin + until;
    studio.arrivals.insert({held ? kBegin + until : at, std::move(sent)});
  }
}

TEST(SkippedNumbers, InAnOutageCostNoMoreThanTheOutage) {
  const auto play = [](std::uint16_t by) {
    Studio studio;
    studio.video({});
    studio.audio({.until = 2s});
    studio.audio({.from = 2600ms, .renumbered = by});
    return marked(studio.play(5900ms));
  };
  for (const std::uint16_t by : {1, 3, 20, 70, 100, 500}) EXPECT_EQ(play(by), play(0)) << by;
}

// After the outage, one stream has skipped numbers or stepped back. Its first packets may wait in a queue.
TEST(Drawn, ASkipInAnOutageIsToldFromAStepThoughAQueueDelaysIt) {
  for (int seed = 0; seed < drawn_seeds() && !HasFailure(); ++seed) {
    DrawnLegs drawn(seed);
    Studio studio(drawn.below(4) == 0 ? kLocked : "");
    const bool of_sound = drawn.below(4) != 0;
    const bool steps = of_sound && drawn.below(4) == 0;
    const Nanos back = 2s + drawn.below(900) * 1ms;
    const std::int64_t by = 1 + drawn.below(2 << drawn.below(7));
    const Nanos queue = drawn.below(2) * drawn.below(60) * 1ms;
    SCOPED_TRACE(testing::Message() << seed << ": sound " << of_sound << ", steps " << steps << " by " << by
                                    << " at " << back / 1ms << " ms, queue " << queue / 1ms << " ms");
    const auto send = of_sound ? &send_sound : &send_picture;
    (of_sound ? &send_picture : &send_sound)(studio, {});
    send(studio, {.until = 2s});
    send(studio, {.from = back,
                  .clock = steps ? -(2 + by) * 1ms : 0ms,
                  .renumbered = static_cast<std::uint16_t>(steps ? 0 : by)});
    stall(studio, of_sound ? Studio::kAudio : Studio::kVideo, back, back + queue);
    expect_nothing_wrong(studio.play(4500ms));
    const std::vector<Played> frames = studio.play(5900ms);
    expect_nothing_wrong(frames);
    EXPECT_EQ(marked(frames), 0);
  }
}

// Either leg may be the slower, and either or both may skip. One that skips may lose some packets first.
TEST(Drawn, SkipsOnTwoLegsShiftNoLipSync) {
  for (int seed = 0; seed < drawn_seeds() && !HasFailure(); ++seed) {
    DrawnLegs drawn(seed);
    Studio studio(drawn.below(4) == 0 ? kLocked : "");
    bind_two_legs(studio);
    const std::int64_t slower = drawn.below(2);
    const Nanos skew = drawn.below(30) * 1ms;
    const std::int64_t skips = drawn.below(3);
    const auto by = static_cast<std::uint16_t>(1 + drawn.below(2 << drawn.below(7)));
    const Nanos at = 2s + drawn.below(500) * 1ms;
    const Nanos out = drawn.below(2) * drawn.below(2 << drawn.below(9)) * 1ms;
    SCOPED_TRACE(testing::Message() << seed << ": leg " << slower << " is " << skew / 1ms << " ms slower, "
                                    << skips << " skips " << by << " after " << out / 1ms << " ms");
    for (const int leg : {0, 1}) {
      const Nanos delay = leg == slower ? skew : 0ms;
      const bool runs_on = skips == 1 - leg;
      send_second(studio, {.until = runs_on ? 6s : at, .delay = delay}, leg * kSecond);
      if (!runs_on) send_second(studio, {.from = at + out, .delay = delay, .renumbered = by}, leg * kSecond);
    }
    expect_nothing_wrong(studio.play(4500ms));
    const std::vector<Played> frames = studio.play(5900ms);
    expect_nothing_wrong(frames);
    EXPECT_EQ(marked(frames), 0);
  }
}

// The packets are also those of a picture whose old timestamps were wrong.
TEST(Step, OfALatePictureByAboutItsLatenessShiftsNoLipSync) {
  Studio studio("", "50");
  studio.video({.until = 2s, .delay = 30ms});
  studio.video({.from = 2s, .clock = 30ms, .delay = 30ms});
  studio.audio({});
  expect_nothing_wrong(studio.play(5900ms));
}

// Two senders whose packets come at the same times with the same headers. One's stream is late and steps
// wrong, and the other's is on time and is put right.
void send_disputed_step(Studio& studio, bool of_sound, Nanos step, bool put_right, Nanos until) {
  const auto send = of_sound ? &send_sound : &send_picture;
  const Nanos delay = put_right ? 0ns : step;
  send(studio, {.from = -delay, .until = 2s - delay, .clock = delay - step, .delay = delay});
  send(studio, {.from = 2s - delay, .until = until - delay, .clock = delay, .delay = delay});
}

TEST(Step, ThatMayHaveBeenACorrectionMarksTheSoundUntilItsStreamRestartsOrStepsBack) {
  for (const Nanos step : {80ms, 120ms, 200ms}) {
    for (int variant = 0; variant < 8; ++variant) {
      SCOPED_TRACE(testing::Message() << step / 1ms << " ms, variant " << variant);
      const bool of_sound = variant % 2 == 0;
      const bool put_right = variant / 2 % 2 == 0;
      const Nanos delay = put_right ? 0ns : step;
      Studio studio;
      send_disputed_step(studio, of_sound, step, put_right, 6s);
      // The other stream's restart settles nothing.
      const auto other = of_sound ? &send_picture : &send_sound;
      other(studio, {.until = 4s});
      other(studio, {.from = 4200ms, .until = 9s, .ssrc = 2});
      const bool restarts = put_right || variant / 4 == 0;
      (of_sound ? &send_sound : &send_picture)(
          studio, {.from = 6s - delay, .until = 9s, .delay = delay, .ssrc = restarts ? 2U : 1U});
      const std::vector<Played> before = studio.play(3800ms);
      if (!put_right) expect_nothing_wrong(before);
      for (const Played& frame : studio.play(5900ms)) ASSERT_FALSE(frame.clean());
      EXPECT_NE(studio.trouble(1).fault, InputFault::none);
      expect_nothing_wrong(studio.play(8s));
      const std::vector<Played> after = studio.play(8900ms);
      expect_nothing_wrong(after);
      EXPECT_EQ(marked(after), 0);
    }
  }
}

TEST(Step, ThatBringsSoundWithinReachOfItsPictureIsBelieved) {
  for (const bool of_sound : {false, true}) {
    Studio studio;
    send_disputed_step(studio, of_sound, 800ms, true, 7s);
    (of_sound ? &send_picture : &send_sound)(studio, {.until = 7s});
    studio.play(5500ms);
    const std::vector<Played> frames = studio.play(6500ms);
    expect_nothing_wrong(frames);
    EXPECT_EQ(marked(frames), 0);
  }
}

// What a sender has of one stream when it wakes from a stall: its start, and its end.
struct Kept {
  Nanos oldest{0};
  Nanos newest{0};
};

// It stalls at 2 s, and then sends what it has kept at once, numbered as if nothing were missing.
void send_through_a_stall(Studio& studio, Nanos stall, Kept picture, Kept sound) {
  const Nanos wakes = 2s + stall;
  const auto send_one = [&](const auto& send, Kept kept, Nanos packet_time) {
    const auto renumbered = static_cast<std::uint16_t>((kept.oldest + kept.newest - stall) / packet_time);
    send(studio, {.until = 2s + kept.oldest});
    send(studio, {.from = wakes - kept.newest, .until = 11s, .renumbered = renumbered});
  };
  send_one(send_picture, picture, 40ms / studio.packets_per_picture);
  send_one(send_sound, sound, 1ms);
  for (const auto& [time, sent] : std::exchange(studio.arrivals, {}))
    studio.arrivals.insert({time > kBegin + 2s ? std::max(time, kBegin + wakes) : time, sent});
}

TEST(Step, OverWhatAStalledSenderDroppedLeavesItsSoundPlaying) {
  const std::vector<Kept> ways{{0ms, 0ms},   {40ms, 0ms},   {40ms, 80ms},
                               {0ms, 320ms}, {40ms, 320ms}, {480ms, 0ms}};
  for (const auto& [stall, source] :
       {std::pair{800ms, ""}, {3000ms, ""}, {3000ms, ", input_buffer = '600ms'"}}) {
    for (std::size_t each = 0; each < ways.size() * ways.size(); ++each) {
      SCOPED_TRACE(testing::Message() << stall / 1ms << " ms, variant " << each << source);
      Studio studio(source);
      send_through_a_stall(studio, stall, ways[each / ways.size()], ways[each % ways.size()]);
      expect_nothing_wrong(studio.play(9s));
      const std::vector<Played> after = studio.play(10500ms);
      expect_nothing_wrong(after);
      EXPECT_EQ(marked(after), 0);
    }
  }
}

// The packets are those of a step of -20 ms in an outage, on a path that stays as it was.
TEST(SkippedNumbers, LimitThatComeWithAPathAsMuchSlowerAreTakenForAStep) {
  Studio studio;
  studio.video({});
  studio.audio({.until = 2s});
  studio.audio({.from = 2600ms, .delay = 20ms, .renumbered = 20});
  const Played last = studio.play(5900ms).back();
  ASSERT_TRUE(last.clean() && last.assumed);
  EXPECT_NEAR(last.sync_error(), -20 * 48, 1);
}

// The packets are those of a punctual picture whose timestamps were 800 ms wrong, and are put right.
TEST(Step, LimitThatHidesMoreLatenessThanTheBufferHoldsIsBelieved) {
  Studio studio;
  send_disputed_step(studio, false, 800ms, false, 7s);
  studio.audio({.until = 7s});
  const Played last = studio.play(6500ms).back();
  ASSERT_TRUE(last.clean() && last.assumed);
  EXPECT_NEAR(last.sync_error(), 800 * 48, 1);
}

TEST(Legs, ATwinThatDifferedInOnePacketPlaysIfTheFirstStopsSoonAfter) {
  Studio studio;
  bind_two_legs(studio);
  studio.both({.until = 2200ms});
  send_second(studio, {});
  std::ranges::find_if(studio.arrivals, [](const auto& each) {
    return each.first > kBegin + 2s && each.second.first == Studio::kAudio + kSecond;
  })->second.second.back() ^= 1;
  expect_nothing_wrong(studio.play(5s));
  EXPECT_EQ(marked(studio.play(5900ms)), 0);
}

TEST(Reports, HoldWhileTheTimestampsRunOnUnderOtherNumbersSsrcsOrLegs) {
  for (const Stretch& after : {Stretch{.ssrc = 9}, Stretch{.renumbered = 30'000}}) {
    for (const bool two_legs : {false, true}) {
      SCOPED_TRACE(testing::Message() << after.ssrc << ", " << two_legs);
      Studio studio;
      if (two_legs) bind_two_legs(studio);
      for (const EdgeSocket leg : {EdgeSocket{0}, kSecond}) {
        if (leg != 0 && !two_legs) continue;
        for (Stretch stretch : {Stretch{.until = 2s}, after}) {
          stretch.from = stretch.until == 2s ? 0ms : 2300ms;
          stretch.delay = leg == 0 ? 5ms : 0ms;
          stretch.socket = Studio::kAudio + leg;
          studio.audio(stretch);
          stretch.delay += 60ms;
          stretch.offset = kRandom;
          stretch.socket = Studio::kVideo + leg;
          studio.video(stretch);
        }
      }
      studio.report(Essence::video, {.offset = kRandom}, 500ms);
      studio.report(Essence::audio, {}, 500ms);
      studio.play(1500ms);
      expect_nothing_wrong(studio.play(4s));
      const std::vector<Played> frames = studio.play(5900ms);
      expect_nothing_wrong(frames);
      EXPECT_EQ(marked(frames), 0);
    }
  }
}

TEST(Step, IsTakenOffThoughTheNetworkDuplicatesEveryPacket) {
  for (const Nanos step : {-97ms, 45ms}) {
    SCOPED_TRACE(step / 1ms);
    Studio studio;
    for (const Nanos delay : {0us, 2500us}) {
      studio.video({.delay = delay});
      studio.audio({.until = 2s, .delay = delay});
      studio.audio({.from = 2s, .clock = step, .delay = delay});
    }
    expect_nothing_wrong(studio.play(2400ms));
    const std::vector<Played> frames = studio.play(5900ms);
    expect_nothing_wrong(frames);
    EXPECT_EQ(marked(frames), 0);
  }
}

TEST(Legs, ReadInTurnsAreStillCompared) {
  for (Nanos skew = -14ms; skew <= 14ms; skew += 1ms) {
    for (const std::int64_t other_sound : {0, 1}) {
      Studio studio;
      bind_two_legs(studio);
      studio.audio({.until = 90ms, .delay = 14ms});
      studio.audio({.until = 90ms,
                    .delay = 14ms + skew,
                    .ssrc = 9,
                    .socket = Studio::kAudio + kSecond,
                    .other_sound = other_sound});
      std::multimap<std::pair<std::int64_t, EdgeSocket>, std::pair<PlantTime, Packet>> reads;
      for (const auto& [time, sent] : studio.arrivals)
        reads.insert({{(time - kBegin) / 15ms, sent.first}, {time, sent.second}});
      for (const auto& [read, sent] : reads) studio.edges.on_packet(sent.first, read.second, sent.second);
      studio.now = kBegin + 120ms;
      EXPECT_EQ(studio.trouble(1).fault == InputFault::unlike_legs, other_sound != 0) << skew / 1ms;
      EXPECT_EQ(studio.edges.input(1)->unprotected(studio.now), other_sound != 0) << skew / 1ms;
    }
  }
}

TEST(Legs, AFasterTwinWhoseContentPartsAirsNoneOfIt) {
  for (Nanos at = 2s; at < 2080ms; at += 7ms) {
    SCOPED_TRACE(at / 1ms);
    Studio studio;
    bind_two_legs(studio);
    studio.both({.delay = 30ms});
    send_second(studio, {.until = at, .ssrc = 9});
    send_second(studio, {.from = at, .clock = -1ms, .phase = 1ms, .ssrc = 9, .other_sound = 7});
    studio.play(1s);
    const std::vector<Played> frames = studio.play(5900ms);
    expect_nothing_wrong(frames);
    EXPECT_LE(marked(frames), 2);
    EXPECT_EQ(studio.trouble(1), (InputTrouble{InputFault::unlike_legs, 2}));
  }
}

TEST(Legs, ALockedTwinCarriesOnIfTheOthersClockGoesWrong) {
  for (const EdgeSocket wrong : {EdgeSocket{0}, kSecond}) {
    for (const Nanos clock : {10ms, 37'000ms, -37'000ms}) {
      SCOPED_TRACE(testing::Message() << wrong << ", " << clock / 1ms << " ms");
      Studio studio(kLocked);
      bind_two_legs(studio);
      send_second(studio, {.until = 2s, .paced = false}, wrong);
      send_second(studio, {.from = 2s, .clock = clock, .paced = false}, wrong);
      send_second(studio, {.delay = 5ms, .ssrc = 9, .paced = false}, kSecond - wrong);
      studio.play(1s);
      const std::vector<Played> frames = studio.play(5s);
      expect_nothing_wrong(frames);
      EXPECT_EQ(marked(frames), 0);
      EXPECT_EQ(studio.trouble(1), (InputTrouble{InputFault::weak_leg, wrong == 0 ? 1 : 2}));
    }
  }
}

// An assumption: these packets are also those of a true second leg, and a stray that comes later.
TEST(Legs, LimitWithNoAddressStatedTheFirstSenderHeardStaysOnAir) {
  for (const Hosts& stated : {Hosts{}, Hosts{1}}) {
    Studio studio;
    bind_two_legs(studio, 0, kSecond, stated);
    send_second(studio, {.other_sound = 7});
    studio.both({.from = 1s, .ssrc = 9, .peer = 1 << 16});
    studio.play(3s);
    EXPECT_EQ(studio.play(4s).back().sync_error(), stated.empty() ? 7 : 0);
    EXPECT_EQ(studio.trouble(1), (InputTrouble{InputFault::unlike_legs, stated.empty() ? 1 : 2}));
    EXPECT_TRUE(studio.edges.input(1)->unprotected(studio.now));
  }
}

TEST(Legs, AnotherSenderOnTheSecondStartsAfreshIfThatLegStatesItsAddress) {
  Studio studio;
  studio.edges.inputs().bind(1, {{{"127.0.0.1", 20}, 97}, {{"127.0.0.1", 120}, 97, 0, {2}}});
  studio.video({});
  studio.audio({.until = 2s});
  studio.audio({.from = 500ms, .ssrc = 9, .socket = 120, .peer = 2 << 16, .other_sound = 7});
  EXPECT_EQ(studio.play(2s).back().sync_error(), 0);
  EXPECT_EQ(studio.play(4s).back().sync_error(), 7);
}

TEST(Legs, OnOnePortBothComeThroughARestart) {
  Studio studio;
  bind_two_legs(studio, 0, 0);
  for (const std::uint32_t ssrc : {1, 2}) {
    studio.both({.until = 1s, .delay = ssrc * 10ms, .ssrc = ssrc});
    studio.both({.from = 1100ms, .until = ssrc == 1 ? 4s : 6s, .delay = ssrc * 10ms, .ssrc = 2 + ssrc});
  }
  studio.play(2s);
  EXPECT_EQ(marked(studio.play(5s)), 0);
}

// Only reports relate the picture to the sound, which comes 60 ms sooner.
void send_reported(Studio& studio, Stretch stretch) {
  const Nanos delay = stretch.delay;
  for (const Essence essence : {Essence::video, Essence::audio}) {
    stretch.offset = essence == Essence::video ? kRandom : 5 * kRandom;
    stretch.delay = delay + (essence == Essence::video ? 60ms : 0ms);
    essence == Essence::video ? studio.video(stretch) : studio.audio(stretch);
    if (stretch.from == 0s) studio.report(essence, stretch, 0s);
  }
}

TEST(Sender, ThatMovesToAnotherAddressLosesNothing) {
  for (const int legs : {1, 2}) {
    Studio studio;
    if (legs == 2) bind_two_legs(studio);
    send_reported(studio, {.until = 2s});
    send_reported(studio, {.from = 2s, .until = 2400ms, .peer = 2});
    send_reported(studio, {.from = 2400ms, .until = 4s, .peer = 3 << 16});
    send_reported(studio, {.from = 4s});
    studio.play(1s);
    const std::vector<Played> frames = studio.play(5500ms);
    expect_nothing_wrong(frames);
    EXPECT_EQ(marked(frames), 0);
    EXPECT_EQ(studio.count("edge_stream_starts"), 2);
  }
}

TEST(Sender, ThatMovesAcrossAGapAnOverlapOrToAnotherPathKeepsItsLipSync) {
  for (const Nanos gap : {-500ms, -3ms, 0ms, 10ms, 300ms, 1500ms}) {
    for (const Nanos delay : {0ms, 20ms, 40ms}) {
      SCOPED_TRACE(testing::Message() << gap / 1ms << " ms, delay " << delay / 1ms);
      Studio studio;
      send_reported(studio, {.until = 2s, .delay = 20ms});
      send_reported(studio, {.from = 2s + gap, .delay = delay, .peer = 2});
      studio.play(1s);
      expect_nothing_wrong(studio.play(4500ms));
      const std::vector<Played> frames = studio.play(5500ms);
      expect_nothing_wrong(frames);
      EXPECT_EQ(marked(frames), 0);
      EXPECT_EQ(studio.count("edge_stream_starts"), 2);
    }
  }
}

TEST(SecondSender, WithTheSameSsrcNumbersAndTimestampsNeverPlaysWhileTheFirstRuns) {
  for (const Nanos delay : {0us, 8'500us, 9'500us, 10'500us, 30'000us}) {
    for (Nanos from = 2s; from < 2040ms; from += 9ms) {
      SCOPED_TRACE(testing::Message() << delay / 1us << " us, from " << from / 1ms);
      Studio studio;
      studio.both({.delay = 10ms});
      studio.video({.from = from, .clock = -1ms, .delay = delay - 1ms, .phase = 1ms, .peer = 2});
      studio.audio({.from = from, .delay = delay, .peer = 2, .other_sound = 7});
      studio.play(1s);
      const std::vector<Played> frames = studio.play(5s);
      expect_nothing_wrong(frames);
      EXPECT_EQ(marked(frames), 0);
    }
  }
}

TEST(SourceFilter, CountsWhatItDropsAndNamesItsAddressWhileNothingPlays) {
  Studio studio;
  studio.edges.inputs().bind(1, {{{"127.0.0.1", Studio::kAudio}, 97, 0, {1}}});
  const std::string stranger = "192.0.2.9";
  studio.audio({.until = 2s, .peer = EdgePeer{hosts_of({&stranger, 1})[0]} << 16});
  studio.audio({.from = 1s, .ssrc = 2, .peer = 1 << 16});
  studio.play(900ms);
  EXPECT_EQ(studio.trouble(1), (InputTrouble{InputFault::filtered, 0xC000'0209}));
  studio.play(2500ms);
  EXPECT_EQ(studio.trouble(1), InputTrouble{});
  EXPECT_EQ(studio.count("edge_packets_filtered"), 2000);
}

}  // namespace
}  // namespace fabric::scripted
