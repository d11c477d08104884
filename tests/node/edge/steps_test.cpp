// A step of a sender's timestamps or phase that comes together with something else.
#include "tests/node/edge/scripted_sender.h"

namespace fabric::scripted {
namespace {

// The sender's picture (0), sound (1) or both (2) step at 2 s. Each leg has nothing during its gap.
struct Way {
  Nanos delay{0};
  Nanos gap_from = 2s;
  Nanos gap_until = 2s;
  EdgeSocket socket = 0;
};

void send_step(Studio& studio, Nanos step, int which, const Way& way) {
  Stretch before{.until = way.gap_from, .delay = way.delay};
  Stretch after{.from = way.gap_until, .until = 7s, .delay = way.delay};
  before.socket = after.socket = Studio::kVideo + way.socket;
  after.clock = which == 1 ? 0ns : step;
  studio.video(before);
  studio.video(after);
  before.socket = after.socket = Studio::kAudio + way.socket;
  after.clock = which == 0 ? 0ns : step;
  studio.audio(before);
  studio.audio(after);
}

void expect_in_step_throughout(Studio& studio) {
  expect_nothing_wrong(studio.play(5s));
  const std::vector<Played> after = studio.play(6500ms);
  expect_nothing_wrong(after);
  EXPECT_EQ(marked(after), 0);
}

TEST(Step, DuringALossIsSeen) {
  for (const char* source : {"", kLocked}) {
    for (const Nanos step : {-3ms, -10ms, -40ms}) {
      for (const Nanos loss : {20ms, 100ms, 400ms, 900ms}) {
        for (int which = 0; which < 3; ++which) {
          SCOPED_TRACE(testing::Message()
                       << source << ' ' << step / 1ms << ' ' << loss / 1ms << ' ' << which);
          Studio studio(source);
          send_step(studio, step, which, {.gap_until = 2s + loss});
          expect_in_step_throughout(studio);
          EXPECT_TRUE(studio.play(6800ms).back().assumed);
        }
      }
    }
  }
}

TEST(Step, DuringALongOutageIsNotProven) {
  for (const Nanos step : {-10ms, 10ms}) {
    Studio studio(kLocked);
    send_step(studio, step, 1, {.delay = 15ms, .gap_until = 3500ms});
    for (const Played& frame : studio.play(6s))
      ASSERT_TRUE(!frame.clean() || frame.assumed || frame.sync_error() == 0) << step / 1ms;
  }
}

// Restamps all that is sent to a socket from its `first` packet on, and loses one.
void step_from(Studio& studio, EdgeSocket socket, int first, std::int64_t ticks, int lost = -1) {
  int number = 0;
  for (auto each = studio.arrivals.begin(); each != studio.arrivals.end();) {
    auto& [to, packet] = each->second;
    if (to == socket && number >= first) wire::put32(&packet[4], wire::get32(&packet[4]) + ticks);
    each = to == socket && number++ == lost ? studio.arrivals.erase(each) : std::next(each);
  }
}

TEST(Step, OfAPictureIsTakenOffWhereverItComesAndWhateverIsLost) {
  for (const int frames : {-10, -2, -1, 1, 2, 10, 25}) {
    for (int variant = 0; variant < 40; ++variant) {
      SCOPED_TRACE(testing::Message() << frames << " frames, variant " << variant);
      Studio studio("", "25", variant < 20 ? "" : ", interlaced = true");
      studio.both({.until = 7s});
      const int first = 200 + variant % 4;
      const int lost = variant / 4 % 5;
      step_from(studio, Studio::kVideo, first, 3600 * frames, lost == 4 ? -1 : first - 1 + lost);
      expect_in_step_throughout(studio);
    }
  }
}

TEST(Step, OfSoundByWholePacketsIsNoChangeOfItsFormat) {
  for (const Nanos from : {2001ms, 2004ms}) {
    SCOPED_TRACE(from / 1ms);
    Studio studio;
    studio.both({.until = 7s});
    step_from(studio, Studio::kAudio, 2000, 144);  // as if the packet before had one byte to a sample
    // The packets after the step are late, so their arrival hardly shows it.
    for (auto& [at, sent] : std::exchange(studio.arrivals, {})) {
      const bool held = at > kBegin + from && at < kBegin + 2004ms;
      studio.arrivals.insert({held ? kBegin + 2004ms : at, std::move(sent)});
    }
    expect_in_step_throughout(studio);
  }
}

TEST(OddPacket, ThatIsAWholePictureLeavesLipSyncAlone) {
  for (const std::int64_t ticks : {-3600, -1800, 1799, 1800, 1801, 3600}) {
    SCOPED_TRACE(ticks);
    Studio studio;
    studio.packets_per_picture = 1;
    studio.both({.until = 7s});
    step_from(studio, Studio::kVideo, 50, ticks);
    step_from(studio, Studio::kVideo, 51, -ticks);
    expect_in_step_throughout(studio);
  }
}

TEST(Step, OfBothStreamsBringsBackNoEarlierStepOfOne) {
  for (const Nanos own : {-45ms, -20ms, -5ms, 10ms, 45ms}) {
    for (int variant = 0; variant < 12; ++variant) {
      SCOPED_TRACE(testing::Message() << own / 1ms << " ms, variant " << variant);
      const Nanos common = std::array<Nanos, 3>{60s, -500ms, 130ms}[variant % 3];
      const bool of_sound = variant / 3 % 2 == 0;
      const Nanos still = variant / 6 == 0 ? own : 0ns;  // or else the second step puts the first right
      Studio studio;
      for (const auto& [from, until, both, one] : {std::tuple<Nanos, Nanos, Nanos, Nanos>(0s, 2s, 0s, 0s),
                                                   {2s, 5s, 0s, own},
                                                   {5s, 9s, common, still}}) {
        studio.video({.from = from, .until = until, .clock = 777s + both + (of_sound ? 0ns : one)});
        studio.audio({.from = from, .until = until, .clock = 777s + both + (of_sound ? one : 0ns)});
      }
      studio.play(7s);
      const std::vector<Played> frames = studio.play(8500ms);
      expect_nothing_wrong(frames);
      EXPECT_EQ(marked(frames), 0);
    }
  }
}

TEST(Step, OfBothStreamsSoonAfterOneOfTheSoundLeavesThatOff) {
  for (const Nanos later : {200ms, 800ms}) {
    Studio studio;
    studio.video({.until = 3s + later, .clock = 777s});
    studio.video({.from = 3s + later, .until = 8s, .clock = 837s});
    studio.audio({.until = 3s, .clock = 777s});
    studio.audio({.from = 3s, .until = 3s + later, .clock = 777s - 45ms});
    studio.audio({.from = 3s + later, .until = 8s, .clock = 837s - 45ms});
    studio.play(6s);
    const std::vector<Played> frames = studio.play(7500ms);
    expect_nothing_wrong(frames);
    EXPECT_EQ(marked(frames), 0);
  }
}

TEST(Step, OfOneStreamStaysOffThroughARestartOfTheOther) {
  for (const Nanos step : {-150ms, -45ms, 30ms, 150ms}) {
    for (const Nanos at : {2000ms, 4800ms, 5100ms, 5300ms, 5700ms}) {
      for (const bool of_sound : {true, false}) {
        SCOPED_TRACE(testing::Message() << step / 1ms << " ms at " << at / 1ms << ", " << of_sound);
        Studio studio;
        const auto steps = of_sound ? &send_sound : &send_picture;
        const auto restarts = of_sound ? &send_picture : &send_sound;
        steps(studio, {.until = at});
        steps(studio, {.from = at, .until = 9s, .clock = step});
        restarts(studio, {.until = 5s});
        restarts(studio, {.from = 5060ms, .until = 9s, .ssrc = 2});
        studio.play(7500ms);
        const std::vector<Played> frames = studio.play(8500ms);
        expect_nothing_wrong(frames);
        EXPECT_EQ(marked(frames), 0);
      }
    }
  }
}

TEST(Step, ReachesALegThatIsSlowerOrDown) {
  const Way down{.gap_from = 1500ms, .gap_until = 3s};
  const Way ends{.gap_from = 1900ms, .gap_until = 7s};
  const std::pair<Way, Way> ways[] = {
      {{}, {.delay = 30ms}}, {{}, down}, {down, {.delay = 30ms}}, {ends, {.delay = 30ms}}};
  for (const Nanos step : {-250ms, -40ms, -10ms, 10ms, 40ms, 250ms}) {
    for (int variant = 0; variant < 12; ++variant) {
      SCOPED_TRACE(testing::Message() << step / 1ms << " ms, variant " << variant);
      auto [first, second] = ways[variant / 3];
      second.socket = kSecond;
      Studio studio;
      bind_two_legs(studio);
      send_step(studio, step, variant % 3, first);
      send_step(studio, step, variant % 3, second);
      // The leg that saw the step goes, so the other must have come through it.
      const bool first_goes = variant / 3 < 2;
      std::erase_if(studio.arrivals, [&](const auto& each) {
        return variant / 3 < 3 && each.first > kBegin + 4s && (each.second.first < kSecond) == first_goes;
      });
      expect_in_step_throughout(studio);
    }
  }
}

// `play` fails on a picture whose fields are of different frames.
TEST(Phase, OfAnInterlacedSenderThatChangesIsFollowed) {
  for (int variant = 0; variant < 8; ++variant) {
    for (Nanos phase = -38ms; phase < 39ms; phase += 6ms) {
      SCOPED_TRACE(testing::Message() << phase / 1ms << " ms, variant " << variant);
      Studio studio(variant % 2 == 0 ? "" : kLocked, "25", ", interlaced = true");
      const bool paced = variant < 4;
      const bool abandons = variant / 2 % 2 == 1;  // a frame, after its first field
      studio.video({.until = 2s, .paced = paced});
      if (abandons) studio.arrivals.erase(std::prev(studio.arrivals.end(), 2), studio.arrivals.end());
      const auto [time, last] = *studio.arrivals.rbegin();
      const FrameNumber first = frame_at(time - phase, {25, 1}) + 1;
      const std::int64_t next = wire::rtp_sequence(last.second.data()) + 1;
      studio.video({.from = frame_start(first - 1, {25, 1}) - kBegin,
                    .phase = phase,
                    .renumbered = static_cast<std::uint16_t>(next - 4 * first.value),
                    .paced = paced});
      studio.audio({});
      studio.play(3500ms);
      const std::vector<Played> after = studio.play(5500ms);
      expect_nothing_wrong(after);
      EXPECT_EQ(marked(after), 0);
    }
  }
}

TEST(SecondSender, LeavesALockedStreamProven) {
  for (const Nanos clock : {3ms, 7ms, -7ms}) {
    Studio studio(kLocked);
    studio.both({});
    studio.both({.from = 1s, .clock = clock, .ssrc = 2, .peer = 2});
    studio.play(500ms);
    const std::vector<Played> frames = studio.play(3s);
    EXPECT_EQ(marked(frames), 0);
    EXPECT_EQ(std::ranges::count(frames, true, &Played::assumed), 0);
    EXPECT_EQ(studio.trouble(1).fault, InputFault::none);
  }
}

// Each packet of sound is up to that late, and keeps its turn. The first after 2 s is as late as any.
void jitter_sound(Studio& studio, Nanos most) {
  SeededDraws draws(1);
  PlantTime last;
  bool stepped = false;
  for (auto& [at, sent] : std::exchange(studio.arrivals, {})) {
    const bool is_sound = sent.first == Studio::kAudio;
    const bool is_first = is_sound && at > kBegin + 2s && !std::exchange(stepped, true);
    if (is_sound)
      last = std::max(last, at + (is_first ? most : most * static_cast<int>(draws.next() % 100) / 100));
    studio.arrivals.insert({is_sound ? last : at, std::move(sent)});
  }
}

TEST(Step, OfAnySizeIsTakenOffThoughThePathJitters) {
  for (const char* source : {"", kLocked}) {
    for (const int samples : {-192, -90, -12, -3, 3, 12, 48, 90, 192, 480}) {
      for (const Nanos jitter : {0ms, 1ms, 4ms}) {
        for (int which = 0; which < 3; ++which) {
          SCOPED_TRACE(testing::Message() << source << ' ' << samples << ' ' << jitter / 1ms << ' ' << which);
          Studio studio(source);
          send_step(studio, Nanos{1s} * samples / kSampleRate, which, {.delay = 10ms});
          jitter_sound(studio, jitter);
          expect_in_step_throughout(studio);
        }
      }
    }
  }
}

TEST(Pause, OfSoundIsNoStepThoughThePathJitters) {
  for (const char* source : {"", kLocked}) {
    for (const Nanos pause : {1ms, 2ms, 4ms, 30ms}) {
      for (const Nanos jitter : {0ms, 1ms}) {
        SCOPED_TRACE(testing::Message() << source << ' ' << pause / 1ms << ' ' << jitter / 1ms);
        Studio studio(source);
        studio.video({.until = 7s});
        studio.audio({.until = 2s});
        studio.audio(
            {.from = 2s + pause, .until = 7s, .renumbered = static_cast<std::uint16_t>(-pause / 1ms)});
        jitter_sound(studio, jitter);
        expect_in_step_throughout(studio);
      }
    }
  }
}

TEST(Wobble, OfSoundsTimestampsLeavesNoErrorBehind) {
  for (int seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    SeededDraws draws(seed);
    const int most = std::array{1, 3, 20}[seed % 3];
    Studio studio(seed % 2 == 0 ? "" : kLocked);
    studio.both({.until = 7s, .delay = 10ms});
    for (auto& [at, sent] : studio.arrivals) {
      if (sent.first != Studio::kAudio || at < kBegin + 2s || at > kBegin + 4s) continue;
      wire::put32(&sent.second[4], wire::get32(&sent.second[4]) + draws.next() % (2 * most + 1) - most);
    }
    jitter_sound(studio, 500us);
    expect_in_step_throughout(studio);
  }
}

TEST(Wobble, OfALockedPicturesTimestampsLeavesNoErrorBehind) {
  for (int seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(seed);
    SeededDraws draws(seed);
    Studio studio(kLocked);
    for (int second = 0; second < 9; ++second)
      studio.video(
          {.from = second * 1s, .until = (second + 1) * 1s, .clock = second < 6 ? second % 2 * 200us : 0us});
    for (auto& [at, sent] : std::exchange(studio.arrivals, {}))
      studio.arrivals.insert({at + 1ms + static_cast<int>(draws.next() % 500) * 1us, std::move(sent)});
    studio.audio({.until = 9s});
    studio.play(7s);
    const std::vector<Played> after = studio.play(8500ms);
    expect_nothing_wrong(after);
    EXPECT_EQ(marked(after), 0);
  }
}

TEST(Pause, OfHalfAPacketIsNoStep) {
  for (const char* source : {"", kLocked}) {
    Studio studio(source);
    studio.video({.until = 7s});
    studio.audio({.until = 2s});
    studio.audio({.from = 2s + 500us, .until = 7s});
    jitter_sound(studio, 1ms);
    expect_in_step_throughout(studio);
  }
}

TEST(Phase, OfALockedPictureThatMovesByLessThanTheJitterIsFollowed) {
  Studio studio(kLocked);
  studio.video({.until = 2s, .delay = 1ms});
  studio.video({.from = 2s, .until = 2800ms, .delay = 800us, .phase = 200us});
  studio.video({.from = 2800ms, .delay = 1ms, .phase = 200us});
  studio.audio({});
  studio.play(4s);
  expect_nothing_wrong(studio.play(5s));
}

}  // namespace
}  // namespace fabric::scripted
