// A second node's edges take up what the first has made of its streams.
#include "control/hand_over_state.pb.h"
#include "tests/node/edge/scripted_sender.h"

namespace fabric::scripted {
namespace {

// The successor hears all from `begins` on. Returns whether it was ready in the end.
bool rehearse(Studio& old, Studio& successor, Nanos begins) {
  old.play(begins);
  successor.play(begins);
  successor.arrivals = old.arrivals;
  successor.elsewhere = old.elsewhere;
  bool ready = false;
  for (Nanos time = begins + 100ms; time < begins + 1500ms; time += 100ms) {
    old.play(time);
    successor.play(time);
    pb::HandOverState handed;
    old.edges.write_hand_over(old.now, handed);
    ready = !successor.edges.inputs().inherit(successor.now, handed);
  }
  return ready;
}

void expect_play_alike(Studio& old, Studio& successor, Nanos until) {
  const std::vector<Played> wanted = old.play(until);
  const std::vector<Played> frames = successor.play(until);
  const auto all_of = [](const Played& frame) {
    return std::tuple(frame.picture, frame.sound, frame.assumed);
  };
  for (std::size_t i = 0; i < wanted.size(); ++i) ASSERT_EQ(all_of(frames.at(i)), all_of(wanted[i])) << i;
}

TEST(HandOver, KeepsToTheSenderThatWasPlaying) {
  Studio old;
  Studio successor;
  old.both({.delay = 500us});
  old.both({.from = 1s, .offset = 0x4000'0000, .ssrc = 2, .peer = 2});
  EXPECT_TRUE(rehearse(old, successor, 2s + 300us));
  expect_play_alike(old, successor, 5s);
}

TEST(HandOver, KeepsALockedSendersStepsAndItsDoubt) {
  for (const Nanos step : {-10ms, -40ms, -250ms}) {
    SCOPED_TRACE(step / 1ms);
    Studio old(kLocked);
    Studio successor(kLocked);
    old.both({.until = 1s});
    old.both({.from = 1s, .until = 9s, .clock = step});
    EXPECT_TRUE(rehearse(old, successor, 2s));
    expect_play_alike(old, successor, 8s);
  }
}

// As `fabric restart` does, it goes ahead as soon as the successor is ready.
void hand_over_at_once(Studio& old, Studio& successor, Nanos begins) {
  old.play(begins);
  successor.play(begins);
  successor.arrivals = old.arrivals;
  for (Nanos time = begins + 100ms; time < begins + 1500ms; time += 40ms) {
    old.play(time);
    successor.play(time);
    pb::HandOverState handed;
    old.edges.write_hand_over(old.now, handed);
    if (!successor.edges.inputs().inherit(successor.now, handed)) return;
  }
  FAIL() << "the successor was never ready";
}

TEST(HandOver, KeepsLipSyncWhileThePhaseCreeps) {
  for (const int ppm : {-100, 20, 100}) {
    SCOPED_TRACE(ppm);
    Studio old;
    Studio successor;
    send_creeping(old, ppm, 9s, 9s);
    hand_over_at_once(old, successor, 4s);
    const std::vector<Played> frames = successor.play(8s);
    expect_nothing_wrong(frames);
    EXPECT_EQ(marked(frames), marked(old.play(8s)));
  }
}

TEST(HandOver, KeepsThePlaceOfRoundedPictures) {
  Studio old("", "29.97");
  Studio successor("", "29.97");
  old.both({.until = 9s});
  const auto zero = static_cast<std::uint32_t>(epoch_ns(kBegin) / 1'000'000 * 90);
  for (auto& [time, each] : old.arrivals) {
    if (each.first != Studio::kVideo) continue;
    wire::put32(&each.second[4], zero + (wire::get32(&each.second[4]) - zero + 45) / 90 * 90);
  }
  EXPECT_TRUE(rehearse(old, successor, 4s));
  expect_play_alike(old, successor, 7s);
  EXPECT_EQ(marked(successor.play(8s)), 0);
}

TEST(HandOver, LeavesASmallStepToBeJudgedByTheNextReports) {
  for (const Nanos step : {-1500us, 1500us}) {
    for (const Nanos begins : {1950ms, 2500ms, 5000ms}) {
      SCOPED_TRACE(testing::Message() << step / 1us << ' ' << begins / 1ms);
      Studio old;
      Studio successor;
      const Stretch picture{.until = 8s, .clock = 110s};
      const Stretch before{.until = 2s, .clock = 330s};
      const Stretch after{.from = 2s, .until = 8s, .clock = 330s + step};
      old.video(picture);
      for (const auto& [sound, at] : {std::pair(before, 100ms), {after, 5100ms}}) {
        old.audio(sound);
        old.report(Essence::video, picture, at);
        old.report(Essence::audio, sound, at);
      }
      hand_over_at_once(old, successor, begins);
      expect_nothing_wrong(successor.play(6s));
      const std::vector<Played> frames = successor.play(7s);
      expect_nothing_wrong(frames);
      EXPECT_EQ(marked(frames), 0);
    }
  }
}

TEST(HandOver, KeepsMarkingSoundThatNoiseHasMisplaced) {
  Studio old;
  Studio successor;
  old.video({});
  for (Nanos at = 0s; const Nanos error : {125us, -125us, 250us}) {
    old.audio({.from = at, .until = at + 100ms, .clock = error});
    at += 100ms;
  }
  old.audio({.from = 300ms});
  hand_over_at_once(old, successor, 2s);
  const std::vector<Played> frames = successor.play(5s);
  EXPECT_EQ(marked(frames), std::ssize(frames));
}

TEST(HandOver, MarksNothingOfAFreeRunningCamera) {
  for (const int ppm : {-100, -20, 20, 100}) {
    for (Nanos begins = 6s; begins < 7s; begins += 170ms) {
      SCOPED_TRACE(testing::Message() << ppm << ' ' << begins / 1ms);
      Studio old;
      Studio successor;
      old.both({.until = 13s, .ppm = ppm});
      hand_over_at_once(old, successor, begins);
      const std::vector<Played> frames = successor.play(12s);
      expect_nothing_wrong(frames);
      EXPECT_EQ(marked(frames), 0);
    }
  }
}

TEST(HandOver, KeepsLipSyncAfterPicturesHaveMovedToAnotherPhase) {
  Studio old;
  Studio successor;
  old.video({.until = 1s});
  old.video({.from = 1s, .phase = 15ms});
  old.audio({});
  hand_over_at_once(old, successor, 3s);
  const std::vector<Played> frames = successor.play(5900ms);
  expect_nothing_wrong(frames);
  EXPECT_EQ(marked(frames), 0);
}

TEST(HandOver, KeepsSoundMarkedWhoseLipSyncIsDisputed) {
  for (Nanos begins = 2500ms; begins < 3s; begins += 100ms) {
    SCOPED_TRACE(begins / 1ms);
    Studio old;
    Studio successor;
    old.video({.until = 1s, .clock = -80ms});
    old.video({.from = 1s});
    old.audio({});
    hand_over_at_once(old, successor, begins);
    for (const Played& frame : successor.play(5900ms)) ASSERT_FALSE(frame.clean());
  }
}

TEST(HandOver, KeepsALockedStepThatOnlyThePictureMeasured) {
  Studio old(kLocked);
  Studio successor(kLocked);
  old.both({.until = 1s});
  old.both({.from = 1s, .clock = -10ms});
  for (auto& [at, sent] : std::exchange(old.arrivals, {})) {
    const bool hurries = sent.first == Studio::kVideo && at > kBegin + 1s && at < kBegin + 1300ms;
    const bool delayed = sent.first == Studio::kVideo && !hurries;
    old.arrivals.insert({at + (delayed ? 10ms : 0ms), std::move(sent)});
  }
  hand_over_at_once(old, successor, 3s);
  expect_nothing_wrong(old.play(5900ms));
  expect_nothing_wrong(successor.play(5900ms));
}

TEST(HandOver, KeepsTheReportsForAStreamThatThenStartsAgain) {
  Studio old;
  Studio successor;
  const Stretch picture{.offset = kRandom, .delay = 60ms};
  old.video(picture);
  old.audio({.until = 4s});
  old.audio({.from = 4s, .ssrc = 9});
  old.report(Essence::video, picture, 500ms);
  old.report(Essence::audio, {}, 500ms);
  hand_over_at_once(old, successor, 2s);
  expect_nothing_wrong(successor.play(5s));
  EXPECT_EQ(marked(successor.play(5900ms)), 0);
}

TEST(HandOver, KeepsAnotherSenderOnTheSecondLegOffTheAir) {
  Studio old;
  Studio successor;
  bind_two_legs(old);
  bind_two_legs(successor);
  old.both({.until = 2s});
  send_second(old, {.from = 500ms, .until = 7s, .offset = 0x4000'0000, .ssrc = 9});
  EXPECT_TRUE(rehearse(old, successor, 4s));
  expect_play_alike(old, successor, 6500ms);
}

TEST(HandOver, KeepsALegThatDidNotStepWithTheOther) {
  Studio old;
  Studio successor;
  bind_two_legs(old);
  bind_two_legs(successor);
  old.both({.until = 7s, .delay = 1ms});
  send_second(old, {.until = 2s});
  send_second(old, {.from = 2s, .until = 7s, .clock = 10ms});
  EXPECT_TRUE(rehearse(old, successor, 3s));
  expect_play_alike(old, successor, 6500ms);
  const std::vector<Played> frames = successor.play(6900ms);
  expect_nothing_wrong(frames);
  EXPECT_EQ(marked(frames), 0);
}

TEST(HandOver, KeepsLegsApartThatHaveSinceSteppedAlike) {
  Studio old;
  Studio successor;
  bind_two_legs(old);
  bind_two_legs(successor);
  old.both({.until = 4s, .delay = 1ms});
  old.both({.from = 4s, .until = 9s, .clock = 80ms, .delay = 1ms});
  send_second(old, {.until = 2s});
  send_second(old, {.from = 2s, .until = 4s, .clock = 10ms});
  send_second(old, {.from = 4s, .until = 9s, .clock = 90ms});
  EXPECT_TRUE(rehearse(old, successor, 5s));
  expect_play_alike(old, successor, 8s);
  const std::vector<Played> frames = successor.play(8900ms);
  expect_nothing_wrong(frames);
  EXPECT_EQ(marked(frames), 0);
}

TEST(HandOver, GoesAheadOnTheSlowerLegAlone) {
  for (Nanos skew = 40ms; skew <= 90ms; skew += 10ms) {
    SCOPED_TRACE(skew / 1ms);
    Studio old;
    Studio successor;
    bind_two_legs(old);
    bind_two_legs(successor);
    old.both({.until = 2s});
    send_second(old, {.until = 9s, .delay = skew});
    EXPECT_TRUE(rehearse(old, successor, 4s));
    expect_play_alike(old, successor, 8s);
  }
}

TEST(HandOver, KeepsTheDoubtOfALegThatHasLostPackets) {
  Studio old;
  Studio successor;
  bind_two_legs(old);
  bind_two_legs(successor);
  old.both({});
  send_second(old, {.until = 1s});
  send_second(old, {.from = 1100ms});
  EXPECT_TRUE(rehearse(old, successor, 2s));
  EXPECT_EQ(successor.trouble(1), (InputTrouble{InputFault::weak_leg, 2}));
}

TEST(HandOver, KeepsALegShutOutThatItCannotCompare) {
  Studio old;
  Studio successor;
  bind_two_legs(old);
  bind_two_legs(successor);
  old.video({.until = 7s});
  old.audio({.until = 2s});
  old.audio({.from = 500ms,
             .until = 7s,
             .clock = 10ms,
             .ssrc = 9,
             .socket = Studio::kAudio + kSecond,
             .other_sound = 7});
  rehearse(old, successor, 2200ms);
  for (const Played& frame : successor.play(6s)) EXPECT_FALSE(frame.sound);
}

TEST(HandOver, CutsSoundIntoTheSamePacketsWhicheverFrameItBeganWith) {
  constexpr Rate kRate{60'000, 1001};
  constexpr FrameNumber kFirst{107'892'107'893};
  const Packet picture(EdgeBench().plant.flows[0].format.max_frame_bytes());
  const Packet sound = words(801, 0, 1);
  for (int later = 1; later < 6; ++later) {
    EdgeBench old("59.94");
    EdgeBench successor("59.94");
    pb::HandOverState handed;
    for (FrameNumber frame = kFirst; frame < kFirst + 12; ++frame) {
      const std::size_t samples = first_sample(frame + 1, kRate) - first_sample(frame, kRate);
      const OutputLevel levels[] = {{0, Mark::none, picture},
                                    {1, Mark::none, Bytes(sound).first(4 * samples)},
                                    {kNoFlow, Mark::unrouted}};
      const PlantTime due = frame_due(frame, kRate, 40ms);
      for (EdgeBench* bench : {&old, &successor}) {
        if (bench == &successor && frame < kFirst + later) continue;
        bench->edges.write({.frame = frame, .due = due, .levels = levels});
        bench->edges.send(due + 5ms);
      }
      handed.Clear();
      old.edges.write_hand_over(due + 5ms, handed);
      successor.edges.rehearse_sending(handed);
    }
    EXPECT_TRUE(successor.edges.take_up_sending(handed)) << later;
  }
}

TEST(HandOver, SendsTheRestOfASlowFrameOnceTheRehearsalsRingsAreGone) {
  constexpr FrameNumber kFrame{1'800'000'000};
  const PlantTime due = frame_due(kFrame, {1, 1}, 40ms);
  EdgeBench old("1");
  EdgeBench successor("1");
  std::map<EdgeBench*, Packet> rings;
  for (EdgeBench* bench : {&old, &successor}) {
    const Bytes ring = rings[bench] = words(kSampleRate, 1, 1);
    const OutputLevel levels[] = {{0, Mark::none, ring.first(old.plant.flows[0].format.max_frame_bytes())},
                                  {1, Mark::none, ring},
                                  {kNoFlow, Mark::unrouted}};
    bench->edges.write({.frame = kFrame, .due = due, .levels = levels});
    bench->edges.send(due + 200ms);
    bench->io.sent.clear();
  }
  pb::HandOverState handed;
  old.edges.write_hand_over(due + 200ms, handed);
  ASSERT_TRUE(successor.edges.take_up_sending(handed));

  successor.edges.copy_rehearsed();
  std::ranges::fill(rings[&successor], 0);
  for (EdgeBench* bench : {&old, &successor}) bench->edges.send(due + 3s);
  for (const EdgeSocket port : {EdgeBench::kVideo, EdgeBench::kAudio}) {
    ASSERT_FALSE(old.io.sent[port].empty());
    EXPECT_TRUE(successor.io.sent[port] == old.io.sent[port]);
  }
}

}  // namespace
}  // namespace fabric::scripted
