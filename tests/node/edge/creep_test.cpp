// Pictures whose phase of capture moves by less than a sender's rounding, or creeps.
#include "node/edge/audio_delay.h"
#include "tests/known_issue.h"
#include "tests/node/edge/scripted_sender.h"

namespace fabric::scripted {
namespace {

// Returns how many frames' sound was marked.
std::int64_t expect_in_step_and_no_black(Studio& studio, Nanos until) {
  const Rate rate = studio.plant.house_rate;
  const std::vector<Played> frames = studio.play(until);
  expect_nothing_wrong(frames, rate);
  EXPECT_EQ(std::ranges::count(frames, false, [](const Played& each) { return each.picture.has_value(); }),
            0);
  return marked(frames);
}

TEST(Creep, OfAFreeRunningCameraIsFollowedWithNothingMarked) {
  for (const char* source : {"", kLocked, ", input_buffer = '40ms'", ", input_buffer = '800ms'"}) {
    for (const char* rate : {"25", "50"}) {
      for (const int ppm : {-100, -20, 3, 20, 100}) {
        SCOPED_TRACE(testing::Message() << source << ' ' << rate << ' ' << ppm);
        Studio studio(source, rate);
        send_creeping(studio, ppm, 14s, 16s);
        studio.play(1800ms);
        EXPECT_EQ(expect_in_step_and_no_black(studio, 16s), 0);
      }
    }
  }
}

TEST(Creep, OfAnySpeedPlaysNothingOutOfStepAndAllPlaysSoonAfterIt) {
  for (const char* source : {"", kLocked}) {
    for (const int ppm : {-2500, -1500, -400, 200, 400, 700, 1000, 1500, 2500}) {
      SCOPED_TRACE(testing::Message() << source << ' ' << ppm);
      Studio studio(source);
      send_creeping(studio, ppm, 8s, 20s);
      expect_nothing_wrong(studio.play(10s));
      EXPECT_EQ(expect_in_step_and_no_black(studio, 20s), 0);
    }
  }
}

TEST(Creep, IsNotFoundInASteadySenderAtAnyRateOrPhase) {
  for (const char* rate : {"23.98", "29.97", "59.94"}) {
    for (Nanos phase = 0us; phase < 30us; phase += 1700ns) {
      Studio studio("", rate);
      studio.both({.from = phase * 3000, .until = 2s, .phase = phase});
      studio.play(2s);
      ASSERT_EQ(studio.count("edge_samples_nudged"), 0) << rate << ' ' << phase.count();
    }
  }
}

// Makes one picture's timestamp in so many late by `ticks`, and another as early.
void add_noise(Studio& studio, std::uint64_t seed, std::uint64_t one_in, std::uint32_t ticks) {
  SeededDraws draws(seed);
  std::map<std::uint32_t, std::uint64_t> lots;
  for (auto& [at, sent] : studio.arrivals) {
    if (sent.first != Studio::kVideo) continue;
    const std::uint32_t stamp = wire::get32(&sent.second[4]);
    const std::uint64_t lot = lots.try_emplace(stamp, draws.next() % one_in).first->second;
    if (lot < 2) wire::put32(&sent.second[4], lot == 0 ? stamp + ticks : stamp - ticks);
  }
}

TEST(Creep, IsNotFoundInSlightNoise) {
  for (const char* rate : {"25", "29.97", "59.94"}) {
    for (std::uint64_t seed = 0; seed < 12; ++seed) {
      SCOPED_TRACE(testing::Message() << rate << ' ' << seed);
      Studio studio("", rate);
      studio.both({.until = 12s});
      add_noise(studio, seed, 3 + seed, 1);
      studio.play(2s);
      const auto while_learning = studio.count("edge_samples_nudged");
      EXPECT_EQ(marked(studio.play(12s)), 0);
      EXPECT_EQ(studio.count("edge_samples_nudged"), while_learning);
    }
  }
}

TEST(Creep, IsFollowedThroughSlightNoise) {
  for (const int ppm : {-100, -20, 20, 100}) {
    SCOPED_TRACE(ppm);
    Studio studio;
    send_creeping(studio, ppm, 12s, 14s);
    add_noise(studio, 1, 30, 1);  // too seldom to pass for rounding
    studio.play(2s);
    EXPECT_EQ(marked(studio.play(14s)), 0);
    EXPECT_NEAR(studio.count("edge_samples_nudged"), std::abs(ppm) * 0.48, 2);
  }
}

TEST(Phase, KnownIssueALoneStrayTimestampMarksNothing) {
  const test::KnownIssue issue("marked(");
  Studio studio;
  studio.both({.until = 12s});
  add_noise(studio, 1, 100, 9);
  studio.play(2s);
  EXPECT_EQ(marked(studio.play(12s)), 0);
}

TEST(Creep, CostsNoPictureThatASlowerLegFills) {
  Studio studio("", "25", ", interlaced = true");
  bind_two_legs(studio);
  send_creeping(studio, 100, 6s, 6s);
  int number = 0;
  for (const auto& [at, sent] : std::exchange(studio.arrivals, {})) {
    studio.arrivals.insert({at + 35ms, {sent.first + kSecond, sent.second}});
    if (sent.first != Studio::kVideo || at < kBegin + 2s || ++number % 7 != 0)
      studio.arrivals.insert({at, sent});
  }
  studio.play(1s);
  EXPECT_EQ(expect_in_step_and_no_black(studio, 6s), 0);
  EXPECT_NEAR(studio.count("edge_samples_nudged"), 19, 1);
}

// The camera's crystal times its sound too, and PTP stamps both, so its content needs no move at all.
std::vector<Played> play_free_running(const char* source, int one_in) {
  Studio studio(source);
  studio.both({.until = 60s});
  for (auto& [at, sent] : std::exchange(studio.arrivals, {})) {
    const std::int64_t rate = sent.first == Studio::kVideo ? kVideoClockRate : kSampleRate;
    const std::uint32_t stamp = wire::get32(&sent.second[4]);
    const auto first = static_cast<std::uint32_t>(scale_floor(epoch_ns(kBegin), rate, kNanosPerSecond));
    wire::put32(&sent.second[4], stamp + wrapped_lead(stamp, first) / one_in);
    studio.arrivals.insert({at + (at - kBegin) / one_in, std::move(sent)});
  }
  return studio.play(59s);
}

TEST(Creep, OfPictureAndSoundTogetherDoesNotPartThem) {
  for (const char* source : {"", kLocked}) {
    for (const int one_in : {-50'000, -20'000, 20'000, 50'000}) {
      SCOPED_TRACE(testing::Message() << source << ' ' << one_in);
      const std::vector<Played> frames = play_free_running(source, one_in);
      int worst = 0;
      for (const Played& frame : frames)
        worst = std::max(worst, frame.clean() ? std::abs(frame.sync_error()) : 0);
      EXPECT_LE(worst, 3);
      EXPECT_LT(marked(frames), std::ssize(frames) / 8);
    }
  }
}

TEST(Creep, KnownIssueOfPictureAndSoundTogetherLeavesThemWithinASample) {
  const test::KnownIssue issue("sync_error()");
  expect_nothing_wrong(play_free_running("", 20'000));
}

TEST(Creep, LeavesDelayedSoundPlaying) {
  Studio studio;
  send_creeping(studio, 100, 6s, 6s);
  edge::AudioDelay delay(*studio.edges.input(1), studio.plant.flows[1].format);
  delay.set({{kBegin + 1s, 4800}});
  Packet sound(4 * 48);
  for (PlantTime time = kBegin + 1s; time < kBegin + 5s; time += 1ms) {
    studio.deliver(time + 1ms);
    ASSERT_TRUE(delay.samples(sample_at(time), {}, sound));
    ASSERT_TRUE(time < kBegin + 3s ||
                delay.cohort(time).is_in_step_with(studio.edges.input(0)->cohort(time)));
  }
}

TEST(Phase, ThatMovesByLessThanRoundingIsFollowedWithNoBlack) {
  for (const char* source : {"", kLocked}) {
    for (const Nanos phase : {-1000us, -500us, -60us, 45us, 200us, 500us, 990us}) {
      SCOPED_TRACE(testing::Message() << source << ' ' << phase / 1us);
      Studio studio(source);
      studio.video({.until = 2s});
      studio.video({.from = 2s, .phase = phase});
      studio.audio({});
      studio.play(1s);
      expect_in_step_and_no_black(studio, 3s);
      EXPECT_EQ(expect_in_step_and_no_black(studio, 6s), 0);
    }
  }
}

TEST(Phase, OfTimestampsThatAreRoundedOrUnevenMarksNothing) {
  for (const char* rate : {"24", "25", "29.97", "59.94"}) {
    for (const std::uint32_t jitter : {0, 2, 5, 10, 80}) {
      SCOPED_TRACE(testing::Message() << rate << ' ' << jitter);
      SeededDraws draws(jitter);
      Studio studio("", rate);
      studio.both({.until = 20s});
      std::map<std::uint32_t, std::uint32_t> errors;
      for (auto& [at, sent] : studio.arrivals) {
        if (sent.first != Studio::kVideo) continue;
        const std::uint32_t stamp = wire::get32(&sent.second[4]);
        errors.try_emplace(stamp, jitter == 0 ? stamp % 90 : draws.next() % jitter);
        wire::put32(&sent.second[4], stamp - errors[stamp]);
      }
      studio.play(2s);
      EXPECT_EQ(marked(studio.play(20s)), 0);
    }
  }
}

TEST(Phase, KnownIssueATinyStepOfTimestampsIsTakenOffThoughThePathChangesAsMuch) {
  const test::KnownIssue issue("sync_error()");
  Studio studio(kLocked);
  studio.video({.until = 2s, .delay = 1ms});
  studio.video({.from = 2s, .clock = 200us, .delay = 1200us});
  studio.audio({});
  expect_nothing_wrong(studio.play(5s));
}

}  // namespace
}  // namespace fabric::scripted
