// Pictures whose phase of capture moves by less than a sender's rounding, or creeps.
#include "node/edge/audio_delay.h"
#include "tests/known_issue.h"
#include "tests/node/edge/scripted_sender.h"

namespace fabric::scripted {
namespace {

// Returns how many frames' sound was marked.
std::int64_t expect_in_step_and_no_black(Studio& studio, Nanos until) {
  const std::vector<Played> frames = studio.play(until);
  expect_nothing_wrong(frames);
  EXPECT_EQ(std::ranges::count(frames, false, [](const Played& each) { return each.picture.has_value(); }),
            0);
  return marked(frames);
}

TEST(Creep, OfAPictureAloneMarksNothing) {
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
      ASSERT_EQ(studio.count("edge_stream_slips"), 0) << rate << ' ' << phase.count();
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
      const auto while_learning = studio.count("edge_stream_slips");
      EXPECT_EQ(marked(studio.play(12s)), 0);
      EXPECT_EQ(studio.count("edge_stream_slips"), while_learning);
    }
  }
}

TEST(Creep, IsFollowedThroughSlightNoise) {
  for (const int ppm : {-100, -20, 20, 100}) {
    SCOPED_TRACE(ppm);
    Studio studio;
    send_creeping(studio, ppm, 12s, 14s);
    add_noise(studio, 1, 30, 1);
    studio.play(2s);
    EXPECT_EQ(expect_in_step_and_no_black(studio, 14s), 0);
  }
}

TEST(Phase, ALoneStrayTimestampMarksNothing) {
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

TEST(Creep, OfPictureAndSoundTogetherLeavesThemWithinASampleForAMinute) {
  expect_nothing_wrong(play_free_running("", 20'000));
}

// In samples, for pictures that were captured on the grid of their crystal. A frame may begin between
// samples.
double worst_error(const std::vector<Played>& frames, Rate rate) {
  const double each = static_cast<double>(kSampleRate * rate.den) / rate.num;
  double worst = 0;
  for (const Played& played : frames) {
    const auto first = static_cast<std::uint32_t>(first_sample(played.frame, rate).value);
    const double pictures_delay = std::round(wrapped_lead(first, played.picture.value_or(0)) / each) * each;
    if (played.clean())
      worst = std::max(worst, std::abs(pictures_delay - wrapped_lead(first, played.sound.value_or(0))));
  }
  return worst;
}

TEST(Creep, OfPictureAndSoundTogetherLeavesThemWithinASampleAndMarksNothing) {
  for (const char* source : {"", kLocked, ", input_buffer = '800ms'"}) {
    for (const char* rate : {"25", "59.94"}) {
      for (Nanos late = 0us; const int ppm : {-100, -50, -23, -20, 20, 27, 50, 100}) {
        SCOPED_TRACE(testing::Message() << source << ' ' << rate << ' ' << ppm);
        Studio studio(source, rate);
        studio.both({.until = 30s, .ppm = ppm, .late = late += 7us});
        const Rate house = studio.plant.house_rate;
        EXPECT_LE(worst_error(studio.play(3s), house), 2);  // until the sound has shown that it creeps too
        EXPECT_LE(studio.count("edge_stream_slips"), 4);
        const std::vector<Played> frames = studio.play(30s);
        EXPECT_LE(worst_error(frames, house), 1);
        EXPECT_EQ(marked(frames), 0);
        EXPECT_NEAR(wrapped_lead(frames.back().sound.value_or(0), frames.front().sound.value_or(0)),
                    first_sample(frames.back().frame, house) - first_sample(frames.front().frame, house), 1);
        EXPECT_FALSE(frames.back().resampled);
      }
    }
  }
}

TEST(Creep, OfPictureAndSoundThatBeginOnWholeSamplesIsInStepFromTheStart) {
  for (const int ppm : {-50, -20, 20, 50}) {
    Studio studio;
    studio.both({.ppm = ppm});
    expect_nothing_wrong(studio.play(6s));
  }
}

TEST(Creep, OfPictureAndSoundThatBeginBetweenSamplesIsInStepFromTheStart) {
  Studio studio(kLocked);
  studio.both({.until = 2s, .ppm = 91, .late = 19'935ns});
  EXPECT_LE(worst_error(studio.play(2s), studio.plant.house_rate), 1);
}

TEST(Creep, OfPictureAndSoundTogetherLosesNothingThatASlowerLegFills) {
  for (const int ppm : {-100, 100}) {
    SCOPED_TRACE(ppm);
    Studio studio;
    bind_two_legs(studio);
    studio.both({.until = 10s, .ppm = ppm});
    int number = 0;
    for (const auto& [at, sent] : std::exchange(studio.arrivals, {})) {
      studio.arrivals.insert({at + 35ms, {sent.first + kSecond, sent.second}});
      if (at < kBegin + 2s || ++number % 7 != 0) studio.arrivals.insert({at, sent});
    }
    studio.play(2s);
    EXPECT_EQ(expect_in_step_and_no_black(studio, 10s), 0);
  }
}

TEST(Creep, OfPictureAndSoundTogetherStaysInStepThroughASlip) {
  for (const int ppm : {-250, 250}) {
    SCOPED_TRACE(ppm);
    Studio studio(", input_buffer = '20ms'", "50");
    studio.both({.until = 200s, .ppm = ppm});
    studio.play(3s);
    const std::vector<Played> frames = studio.play(199s);
    expect_nothing_wrong(frames);
    EXPECT_GT(marked(frames), 0);
    EXPECT_LE(marked(frames), 10);
  }
}

TEST(Creep, OfSoundAloneIsFollowed) {
  for (const char* source : {"", kLocked}) {
    for (const int ppm : {-50, 50}) {
      SCOPED_TRACE(testing::Message() << source << ' ' << ppm);
      Studio studio(source);
      studio.audio({.until = 20s, .ppm = ppm});
      studio.video({.until = 20s});
      studio.play(2s);
      const std::vector<Played> frames = studio.play(20s);
      for (const Played& frame : frames) {
        const auto first = static_cast<std::uint32_t>(sample_at(kBegin).value);
        const double behind = wrapped_lead(frame.sound.value_or(0), first) * 1e-6 * ppm;
        ASSERT_LE(frame.clean() ? std::abs(frame.sync_error() + std::floor(behind)) : 0, 1);
      }
      EXPECT_EQ(marked(frames), 0);
    }
  }
}

TEST(Creep, KeepsNoErrorAfterSmallSteps) {
  for (const char* source : {"", kLocked}) {
    for (const bool of_both : {false, true}) {
      for (const int ppm : {-100, -30, 30, 100}) {
        for (const Nanos step : {-300us, 200us, -1200us}) {
          SCOPED_TRACE(testing::Message() << source << ' ' << of_both << ' ' << ppm << ' ' << step / 1us);
          Studio studio(source);
          for (int i = 0; i < 12; ++i) {
            Stretch stretch{
                .from = i * 4s, .until = (i + 1) * 4s, .clock = step * i, .delay = 3ms, .ppm = ppm};
            studio.video(stretch);
            if (!of_both) stretch.clock = 0ns;
            studio.audio(stretch);
          }
          expect_nothing_wrong(studio.play(46s));
          EXPECT_EQ(expect_in_step_and_no_black(studio, 48s), 0);
        }
      }
    }
  }
}

TEST(Creep, KeepsNoErrorAfterStepsOfASampleOrTwo) {
  for (const int ppm : {-50, 50}) {
    SCOPED_TRACE(ppm);
    Studio studio;
    for (int i = 0; i < 8; ++i)
      studio.both({.from = i * 3s, .until = (i + 1) * 3s, .clock = 30us * i, .delay = 3ms, .ppm = ppm});
    studio.play(3s);
    expect_nothing_wrong(studio.play(23s));
    EXPECT_EQ(expect_in_step_and_no_black(studio, 24s), 0);
  }
}

TEST(Creep, PlaysSoonAfterASmallStepAgainstIt) {
  Studio studio;
  const Stretch before{.until = 5600ms, .offset = kRandom, .delay = 3ms, .ppm = 20};
  Stretch after = before;
  after.from = std::exchange(after.until, 13s);
  after.clock = -63us;
  studio.both(before);
  studio.both(after);
  for (const Nanos at : {100ms, 5100ms, 10100ms}) {
    for (const Essence essence : {Essence::video, Essence::audio})
      studio.report(essence, at < after.from ? before : after, at);
  }
  studio.play(3s);
  const std::vector<Played> frames = studio.play(12s);
  expect_nothing_wrong(frames);
  ASSERT_TRUE(frames.back().clean());
  EXPECT_LE(marked(frames), 25) << "until the next reports";
}

TEST(Creep, KeepsNoErrorAfterShortOutages) {
  for (const char* source : {"", kLocked}) {
    for (const EdgeSocket spared : {Studio::kVideo, Studio::kAudio, Studio::kData}) {
      for (const int ppm : {-100, -30, 30, 100}) {
        SCOPED_TRACE(testing::Message() << source << ' ' << spared << ' ' << ppm);
        Studio studio(source);
        studio.both({.until = 48s, .ppm = ppm});
        std::erase_if(studio.arrivals, [&](const auto& each) {
          const Nanos at = each.first - kBegin;
          return each.second.first != spared && at % 4s < at / 4s * 130ms;
        });
        expect_nothing_wrong(studio.play(46s));
        EXPECT_EQ(expect_in_step_and_no_black(studio, 48s), 0);
      }
    }
  }
}

TEST(Creep, OfPictureAndSoundTogetherMarksNothingThroughSlightNoise) {
  for (const std::uint64_t one_in : {3, 30}) {
    for (const int ppm : {-100, -20, 20, 100}) {
      SCOPED_TRACE(testing::Message() << one_in << ' ' << ppm);
      Studio studio;
      studio.both({.until = 20s, .ppm = ppm});
      add_noise(studio, 1, one_in, 1);
      studio.play(3s);
      EXPECT_EQ(expect_in_step_and_no_black(studio, 20s), 0);
    }
  }
}

TEST(Creep, ThroughUnevenTimestampsPlaysNothingOutOfStep) {
  Studio studio;
  send_creeping(studio, 100, 6s, 6s);
  add_noise(studio, 1, 3, 9);
  expect_nothing_wrong(studio.play(6s));
}

TEST(Creep, DoesNotInterruptSoundThatArrivalPlaces) {
  Studio studio(kByArrival);
  studio.video({.ppm = 50});
  studio.audio({.offset = kRandom});
  studio.play(1s);
  const std::vector<Played> frames = studio.play(6s);
  expect_nothing_wrong(frames, 2 * 48);
  EXPECT_EQ(marked(frames), 0);
}

// Every so often its timestamps take another error, of up to `most` either way.
void send_wobbling_sound(Studio& studio, int ppm, std::uint64_t seed, Nanos every, Nanos most,
                         Nanos from = 1s) {
  SeededDraws draws(seed);
  studio.video({.until = 10s, .ppm = ppm});
  for (Nanos at = 0s; at < 10s; at += every) {
    const Nanos error = at < from || at > 8s ? 0ns : Nanos(draws.next() % (2 * most.count())) - most;
    studio.audio({.from = at, .until = at + every, .clock = error, .ppm = ppm});
  }
}

TEST(Creep, IsNotFoundInSoundThatWobbles) {
  for (const Nanos every : {1ms, 50ms}) {
    for (std::uint64_t seed = 0; seed < 12; ++seed) {
      SCOPED_TRACE(testing::Message() << every / 1ms << ' ' << seed);
      Studio studio;
      send_wobbling_sound(studio, 0, seed, every, 20us + seed * 6us);
      expect_nothing_wrong(studio.play(9800ms), 2);
      EXPECT_EQ(expect_in_step_and_no_black(studio, 10s), 0);
    }
  }
}

TEST(Creep, InSoundThatWobblesPlaysNothingOutOfStep) {
  for (const char* source : {"", kLocked}) {
    for (const Nanos most : {22us, 50us}) {
      SCOPED_TRACE(testing::Message() << source << ' ' << most / 1us);
      Studio studio(source);
      send_wobbling_sound(studio, 100, 1, 1ms, most);
      studio.play(2s);
      expect_nothing_wrong(studio.play(10s));
    }
  }
}

TEST(NoisySound, IsNotPlayedWhereItsFirstTimestampPutIt) {
  for (const Nanos every : {1ms, 21ms, 100ms}) {
    for (std::uint64_t seed = 0; seed < 4; ++seed) {
      SCOPED_TRACE(testing::Message() << every / 1ms << ' ' << seed);
      Studio studio;
      send_wobbling_sound(studio, 0, seed, every, 300us, 0s);
      studio.play(1s);
      expect_nothing_wrong(studio.play(10s));
    }
  }
}

TEST(NoisySound, PlaysNothingOutOfStepBeforeItIsFound) {
  Studio studio;
  send_wobbling_sound(studio, 0, 1, 700ms, 100us, 0s);
  expect_nothing_wrong(studio.play(3s));
}

TEST(NoisySound, PlaysOnceItIsSteady) {
  Studio studio;
  send_wobbling_sound(studio, 100, 1, 1ms, 50us);
  studio.play(9s);
  EXPECT_EQ(marked(studio.play(10s)), 0);
}

TEST(Drawn, FreeRunningCamerasStayInStepThroughLossOutagesAndSteps) {
  for (int seed = 0; seed < drawn_seeds() / 3; ++seed) {
    SeededDraws draws(seed);
    const auto below = [&](int limit) { return static_cast<int>(draws.next() % limit); };
    const char* source = std::array{"", kLocked, ", input_buffer = '400ms'"}.at(below(3));
    const char* rate = std::array{"23.98", "25", "29.97", "50", "59.94"}.at(below(5));
    Studio studio(source, rate);
    Stretch stretch{.until = 0s, .delay = 3ms, .ppm = 20 + below(80), .late = below(100'000) * 1ns};
    if (below(2) == 0) stretch.ppm = -stretch.ppm;
    const bool steps = below(2) == 0;
    const Nanos outage = below(2) == 0 ? 0ms : below(1500) * 1ms;
    const bool loses = below(2) == 0;
    SCOPED_TRACE(testing::Message() << "seed " << seed << source << ' ' << rate << ' ' << stretch.ppm
                                    << " ppm, steps " << steps << ", loses " << loses << ", outage "
                                    << outage / 1ms);
    while (stretch.until < 30s) {
      stretch.from = std::exchange(stretch.until, stretch.until + 6s);
      studio.both(stretch);
      if (steps)
        stretch.clock += below(2) == 0 ? 100us + below(500'000) * 1ns : -100us - below(2'000'000) * 1ns;
    }
    for (auto& [at, sent] : std::exchange(studio.arrivals, {})) {
      const bool lost = (at - kBegin - 3s) % 6s < outage || (loses && below(200) == 0);
      if (at < kBegin + 4s || at > kBegin + 25s || !lost)
        studio.arrivals.insert({at + below(300) * 1us, std::move(sent)});
    }
    const Rate house = studio.plant.house_rate;
    studio.play(4s);
    EXPECT_LE(worst_error(studio.play(28s), house), 1);
    EXPECT_EQ(marked(studio.play(30s)), 0);
  }
}

TEST(Creep, OfAPictureAloneLeavesDelayedSoundPlaying) {
  Studio studio;
  send_creeping(studio, 100, 6s, 6s);
  edge::AudioDelay delay(*studio.edges.input(1), studio.plant.flows[1].format);
  delay.set({{kBegin + 1s, 4800}});
  Packet sound(4 * 48);
  Nanos lost{0};
  for (PlantTime time = kBegin + 1s; time < kBegin + 5s; time += 1ms) {
    studio.deliver(time + 1ms);
    if (!delay.samples(sample_at(time), {}, sound)) lost += 1ms;
    ASSERT_TRUE(time < kBegin + 3s ||
                delay.cohort(time).is_in_step_with(studio.edges.input(0)->cohort(time)));
  }
  EXPECT_EQ(lost, 0ns);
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

TEST(Phase, OfTimestampsThatAreRoundedOrUnevenMarksNothingIfThereAreReports) {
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
      for (const Essence essence : {Essence::video, Essence::audio}) studio.report(essence, {}, 1s);
      studio.play(2s);
      const std::vector<Played> frames = studio.play(20s);
      expect_nothing_wrong(frames, 48);
      EXPECT_EQ(marked(frames), 0);
    }
  }
}

TEST(Phase, LimitAStepAsThePathChangesSendsWhatANewPhaseDoes) {
  Studio stepped;
  Studio moved;
  stepped.video({.from = 2s, .clock = 200us, .delay = 1200us});
  moved.video({.from = 2s, .delay = 1ms, .phase = 200us});
  EXPECT_TRUE(headers_of(stepped) == headers_of(moved));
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
