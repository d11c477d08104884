// Sound that its reports place, and whose timestamps jump a little, as between the clips of a playlist.
#include "tests/known_issue.h"
#include "tests/node/edge/scripted_sender.h"

namespace fabric::scripted {
namespace {

constexpr Nanos kJoin = 2s;

// Each stream is reported every 5 s, as ffmpeg's are.
void send_picture_and_reports(Studio& studio, Nanos sounds_step = 0ns) {
  const Stretch picture{.until = 8s, .clock = 110s};
  studio.video(picture);
  for (const Nanos at : {100ms, 5100ms}) {
    studio.report(Essence::video, picture, at);
    studio.report(Essence::audio, {.clock = 330s + (at > kJoin ? sounds_step : 0ns)}, at);
  }
}

// Each block of packets leaves as its first is due. Their numbers run on from the clip before.
void send_clip(Studio& studio, Nanos from, Nanos until, Nanos gap, Nanos block) {
  for (Nanos at = from; at < until; at += 1ms) {
    studio.audio({.from = at + gap,
                  .until = at + gap + 1ms,
                  .clock = 330s,
                  .delay = -((at - from) % block),
                  .renumbered = static_cast<std::uint16_t>(at / 1ms - (at + gap) / 1ms)});
  }
}

// `may_wait` allows marks until arrival has borne the jump out, or else until the next reports.
void expect_joins_to_keep_lip_sync(const char* source, bool may_wait) {
  for (const Nanos gap : {-30'000us, -2500us, -125us, 125us, 2500us, 14'500us, 40'000us}) {
    for (const auto& [first, second] :
         {std::pair(1ms, 1ms), {1ms, 24ms}, {21ms, 21ms}, {21ms, 32ms}, {32ms, 1ms}}) {
      SCOPED_TRACE(testing::Message() << gap / 1us << ' ' << first.count() << ' ' << second.count());
      Studio studio(source);
      send_picture_and_reports(studio);
      send_clip(studio, 0s, kJoin, 0ns, first);
      send_clip(studio, kJoin, 8s, gap, second);
      studio.has_splices = abs(gap) < 1ms;
      studio.play(1s);
      const std::vector<Played> frames = studio.play(7s);
      expect_nothing_wrong(frames, studio.has_splices ? 7 : 1);
      expect_nothing_wrong({frames.end() - 45, frames.end()});
      const int waited = first == second && gap > 1ms ? 16 : 79;
      EXPECT_LE(marked(frames), may_wait ? waited : 5);
      EXPECT_EQ(marked({frames.end() - 45, frames.end()}), 0);
    }
  }
}

TEST(Playlist, KeepsLipSyncWhereAClipsSoundEndsEarlyOrLate) { expect_joins_to_keep_lip_sync("", true); }

TEST(Playlist, PlaysOnWhereArrivalIsGoodEnough) { expect_joins_to_keep_lip_sync(kByArrival, false); }

TEST(Playlist, KnownIssueMarksOnlyTheGapOfAJoin) {
  const test::KnownIssue issue("may_wait ? waited : 5");
  expect_joins_to_keep_lip_sync("", false);
}

TEST(Playlist, KeepsLipSyncThroughAClipOfUnderASecond) {
  for (const auto& [first, second] : {std::pair(1000us, 625us),
                                      {-750us, -875us},
                                      {14'500us, 625us},
                                      {-14'500us, -875us},
                                      {625us, -875us},
                                      {625us, -625us}}) {
    for (const Nanos join : {2000ms, 4300ms}) {
      SCOPED_TRACE(testing::Message() << first / 1us << ' ' << second / 1us << ' ' << join / 1ms);
      Studio studio;
      send_picture_and_reports(studio);
      send_clip(studio, 0s, join, 0ns, 21ms);
      send_clip(studio, join, join + 600ms, first, 21ms);
      send_clip(studio, join + 600ms, 8s, first + second, 21ms);
      studio.has_splices = true;
      expect_nothing_wrong(studio.play(6700ms), 2 * kSmallStep);
      const std::vector<Played> frames = studio.play(7800ms);
      expect_nothing_wrong(frames);
      EXPECT_EQ(marked(frames), 0);
    }
  }
}

TEST(Playlist, IsToldFromASmallStepThoughAWobbleFollows) {
  for (const Nanos step : {-1500us, 1500us}) {
    for (const Nanos wobble : {3600ms, 4600ms}) {
      SCOPED_TRACE(testing::Message() << step / 1us << ' ' << wobble / 1ms);
      Studio studio;
      send_picture_and_reports(studio, step);
      studio.audio({.until = kJoin, .clock = 330s});
      studio.audio({.from = kJoin, .until = wobble, .clock = 330s + step});
      studio.audio({.from = wobble, .until = wobble + 300ms, .clock = 330s + step + 500us});
      studio.audio({.from = wobble + 300ms, .until = 8s, .clock = 330s + step});
      expect_nothing_wrong(studio.play(6700ms));
      const std::vector<Played> frames = studio.play(7800ms);
      expect_nothing_wrong(frames);
      EXPECT_EQ(marked(frames), 0);
    }
  }
}

TEST(Playlist, IsNotFoundInTheLossOfPackets) {
  for (int lost = 1; lost < 20; ++lost) {
    SCOPED_TRACE(lost);
    Studio studio;
    send_picture_and_reports(studio);
    studio.audio({.until = 8s, .clock = 330s});
    int number = 0;
    std::erase_if(studio.arrivals, [&](const auto& each) {
      return each.second.first == Studio::kAudio && ++number > 2000 && number <= 2000 + lost;
    });
    studio.play(1s);
    EXPECT_LE(marked(studio.play(5s)), 2);
  }
}

void send_reported_step(Studio& studio, Nanos step) {
  send_picture_and_reports(studio, step);
  studio.audio({.until = kJoin, .clock = 330s});
  studio.audio({.from = kJoin, .until = 8s, .clock = 330s + step});
}

TEST(Playlist, IsToldFromASmallStepByTheNextReports) {
  for (const Nanos step : {-20'000us, -1500us, -125us, 125us, 1500us, 20'000us}) {
    SCOPED_TRACE(step / 1us);
    Studio studio;
    send_reported_step(studio, step);
    expect_nothing_wrong(studio.play(5300ms));
    const std::vector<Played> frames = studio.play(7s);
    expect_nothing_wrong(frames);
    EXPECT_EQ(marked(frames), 0);
  }
}

TEST(Playlist, WhoseOverlapPassedForAStepIsPutRightByTheNextReports) {
  Studio studio;
  send_picture_and_reports(studio);
  studio.audio({.until = kJoin, .clock = 330s});
  studio.audio({.from = kJoin - 2500us, .until = 8s, .clock = 330s, .delay = 2500us, .renumbered = 3});
  const std::vector<Played> frames = studio.play(7900ms);
  expect_nothing_wrong(frames, 3 * 48);
  EXPECT_LT(std::abs(frames.back().sync_error()), 12);
  EXPECT_EQ(marked({frames.end() - 60, frames.end()}), 0);
}

void send_step_of_both(Studio& studio, Nanos step, Nanos at) {
  for (const auto& [essence, clock] : {std::pair(Essence::video, 110s), {Essence::audio, 330s}}) {
    const Stretch before{.until = at, .clock = clock};
    const Stretch after{.from = at, .until = 8s, .clock = clock + step};
    for (const Stretch& each : {before, after})
      essence == Essence::video ? studio.video(each) : studio.audio(each);
    studio.report(essence, before, 100ms);
    studio.report(essence, after, 5100ms);
  }
}

TEST(Playlist, IsNotFoundInAStepOfBothStreams) {
  for (const Nanos step : {-20'000us, -1500us, -500us, 500us, 1500us, 20'000us}) {
    SCOPED_TRACE(step / 1us);
    Studio studio;
    send_step_of_both(studio, step, kJoin);
    expect_nothing_wrong(studio.play(3s));
    const std::vector<Played> frames = studio.play(7s);
    expect_nothing_wrong(frames);
    EXPECT_EQ(marked(frames), 0);
  }
}

TEST(Playlist, IsNotFoundInAStepOfBothStreamsWhosePacketsOvertakeOthers) {
  for (int seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    Studio studio;
    send_step_of_both(studio, 40ms, kJoin + seed * 1ms);
    SeededDraws draws(seed);
    for (auto& [at, sent] : std::exchange(studio.arrivals, {})) {
      const Nanos late(sent.first == Studio::kAudio ? draws.next() % 25'000'000 : 0);
      studio.arrivals.emplace(at + late, std::move(sent));
    }
    expect_nothing_wrong(studio.play(5500ms));
    EXPECT_EQ(marked(studio.play(7s)), 0);
  }
}

TEST(Playlist, IsNotFoundInABigStepAfterOneHiccup) {
  for (const Nanos step : {-80ms, 80ms}) {
    for (Nanos hiccup = 1400ms; hiccup < 1950ms; hiccup += 45ms) {
      SCOPED_TRACE(testing::Message() << step / 1ms << ' ' << hiccup / 1ms);
      Studio studio;
      send_reported_step(studio, step);
      decltype(studio.arrivals) held_up;
      for (const auto& [at, packet] : studio.arrivals)
        held_up.emplace(at < kBegin + hiccup ? at : std::max(at, kBegin + hiccup + 50ms), packet);
      studio.arrivals = held_up;
      studio.play(1s);
      const std::vector<Played> frames = studio.play(6s);
      expect_nothing_wrong(frames);
      EXPECT_LE(marked(frames), step < 0ns ? 4 : 2);  // one back may be a clip that is catching up
    }
  }
}

// Reports come between any two, and lead their packets.
TEST(Playlist, IsNotFoundInTimestampsThatWobble) {
  for (const Nanos wobble : {-250us, 250us}) {
    for (const Nanos from : {2300ms, 2800ms, 3605ms, 4605ms, 4800ms}) {
      SCOPED_TRACE(testing::Message() << wobble / 1us << ' ' << from / 1ms);
      const auto off = [&](Nanos at) { return (at - from) / 500ms % 2 == 0 ? wobble : 0ns; };
      Studio studio;
      send_picture_and_reports(studio, off(5110ms));
      studio.audio({.until = from, .clock = 330s});
      for (Nanos at = from; at < 8s; at += 500ms)
        studio.audio({.from = at, .until = at + 500ms, .clock = 330s + off(at)});
      expect_nothing_wrong(studio.play(from + 800ms));
      const std::vector<Played> frames = studio.play(from + 3s);
      expect_nothing_wrong(frames);
      EXPECT_LE(marked(frames), 5);
    }
  }
}

struct Setting {
  Nanos from;
  Nanos picture;  // how far each clock is out
  Nanos sound;
};

// With `reported_from`, the timestamps have no epoch, and are reported every second.
void send_settings(Studio& studio, const std::vector<Setting>& settings, std::optional<Nanos> reported_from) {
  for (std::size_t i = 0; i < settings.size(); ++i) {
    const auto [from, pictures, sounds] = settings[i];
    const Nanos until = i + 1 < settings.size() ? settings[i + 1].from : 12s;
    const Stretch picture{.from = from, .until = until, .clock = pictures + (reported_from ? 110s : 0s)};
    const Stretch sound{.from = from, .until = until, .clock = sounds + (reported_from ? 330s : 0s)};
    studio.video(picture);
    studio.audio(sound);
    for (Nanos at = reported_from.value_or(until); at < until; at += 1s) {
      if (at < from) continue;
      studio.report(Essence::video, picture, at);
      studio.report(Essence::audio, sound, at);
    }
  }
}

void expect_to_end_in_step(const std::vector<Setting>& settings, std::optional<Nanos> reported_from,
                           const char* source = "") {
  SCOPED_TRACE(testing::Message() << source << " reported from " << reported_from.value_or(-1ms) / 1ms);
  Studio studio(source);
  send_settings(studio, settings, reported_from);
  studio.play(10500ms);
  const std::vector<Played> frames = studio.play(11s);
  expect_nothing_wrong(frames);
  EXPECT_EQ(marked(frames), 0);
}

void expect_to_end_in_step(const std::vector<Setting>& settings) {
  expect_to_end_in_step(settings, std::nullopt);
  expect_to_end_in_step(settings, std::nullopt, kLocked);
  for (const Nanos from : {50ms, 450ms}) expect_to_end_in_step(settings, from);
}

TEST(ClockSteps, BeforeOrAfterAWobbleLeaveSoundInStep) {
  for (const Nanos step : {-500us, 125us, 500us}) {
    for (const Nanos pictures : {step, 0ns}) {
      SCOPED_TRACE(testing::Message() << step / 1us << ' ' << pictures / 1us);
      expect_to_end_in_step({{0s, 0ns, 0ns},
                             {3s, pictures, step},
                             {7s, pictures, step + 125us},
                             {7320ms, pictures, step - 125us},
                             {7600ms, pictures, step}});
      SCOPED_TRACE("after");
      expect_to_end_in_step({{0s, 0ns, 0ns},
                             {3s, 0ns, 125us},
                             {3320ms, 0ns, -125us},
                             {3600ms, 0ns, 0ns},
                             {7s, pictures, step}});
    }
  }
}

TEST(ClockSteps, ThatComeCloseTogetherLeaveSoundInStep) {
  for (const auto& [first, second] :
       {std::pair(1000us, 750us), {500us, 1000us}, {-500us, -250us}, {125us, 250us}, {1500us, 500us}}) {
    for (const Nanos gap : {200ms, 520ms, 800ms}) {
      SCOPED_TRACE(testing::Message() << first / 1us << ' ' << second / 1us << ' ' << gap / 1ms);
      expect_to_end_in_step({{0s, 0ns, 0ns}, {3s, first, first}, {3s + gap, second, second}});
    }
  }
}

// The picture's first step is still being judged as its second comes.
TEST(ClockSteps, ThatAPictureShowsAsOneLeaveSoundInStep) {
  for (const auto& [first, second] : {std::pair(875us, 500us), {-500us, -875us}}) {
    SCOPED_TRACE(first / 1us);
    expect_to_end_in_step({{0s, 0ns, 0ns}, {3020ms, first, first}, {3490ms, second, second}});
  }
}

std::vector<Setting> run_of_steps(int count, Nanos size, Nanos gap) {
  std::vector<Setting> settings{{0s, 0ns, 0ns}};
  for (int i = 1; i <= count; ++i) settings.push_back({3s + (i - 1) * gap, i * size, i * size});
  return settings;
}

TEST(ClockSteps, InARunLeaveSoundInStep) {
  for (const int count : {4, 6, 8}) {
    for (const Nanos size : {-500us, 125us, 500us}) {
      for (const Nanos gap : {90ms, 250ms, 400ms}) {
        SCOPED_TRACE(testing::Message() << count << ' ' << size / 1us << ' ' << gap / 1ms);
        expect_to_end_in_step(run_of_steps(count, size, gap));
        Studio studio;
        send_settings(studio, run_of_steps(count, size, gap), std::nullopt);
        expect_nothing_wrong(studio.play(11s));
      }
    }
  }
}

TEST(ClockSteps, InARunLeaveSoundThatReportsPlaceInStep) {
  Studio studio;
  send_settings(studio, run_of_steps(5, 875us, 120ms), 50ms);
  studio.play(2s);
  expect_nothing_wrong(studio.play(11s));
}

TEST(ClockSteps, InARunLeaveAFreeRunningCameraInStep) {
  Studio studio;
  for (int i = 0; i <= 12; ++i) {
    studio.both({.from = i == 0 ? 0ms : 3s + i * 400ms,
                 .until = i == 12 ? 12s : 3400ms + i * 400ms,
                 .clock = -250us * i,
                 .delay = 15ms,
                 .ppm = -50});
  }
  studio.play(10s);
  expect_nothing_wrong(studio.play(11s));
}

TEST(ClockSteps, InARunLeaveThePicturePlaying) {
  Studio studio;
  send_settings(studio, run_of_steps(5, 375us, 120ms), std::nullopt);
  studio.play(2s);
  const auto black = std::ranges::count(studio.play(8s), std::optional<std::uint32_t>(), &Played::picture);
  EXPECT_LE(black, 5) << "one for each step";
}

TEST(Playlist, IsToldFromASmallStepThatAReportShowsFirst) {
  for (const Nanos step : {-1500us, -500us, 250us, 1500us}) {
    SCOPED_TRACE(step / 1us);
    Studio studio;
    send_reported_step(studio, step);
    studio.report(Essence::audio, {.clock = 330s + step}, kJoin - 3ms);
    expect_nothing_wrong(studio.play(5300ms));
    const std::vector<Played> frames = studio.play(7s);
    expect_nothing_wrong(frames);
    EXPECT_EQ(marked(frames), 0);
  }
}

// The picture's path changes with the first step, so that it takes them for a new phase.
void expect_in_step_though_the_path_changes(Nanos first, Nanos gap, Nanos second, Nanos faster) {
  for (const bool reported : {false, true}) {
    SCOPED_TRACE(testing::Message() << first / 1us << ' ' << gap / 1ms << ' ' << reported);
    Studio studio;
    send_settings(studio, {{0s, 0ns, 0ns}, {3s, first, first}, {3s + gap, second, second}},
                  reported ? std::optional(50ms) : std::nullopt);
    for (auto& [at, sent] : std::exchange(studio.arrivals, {})) {
      const bool is_faster = sent.first == Studio::kVideo && at >= kBegin + 3s;
      studio.arrivals.emplace(at - (is_faster ? faster : 0ns), std::move(sent));
    }
    studio.play(10s);
    const std::vector<Played> frames = studio.play(11s);
    expect_nothing_wrong(frames);
    EXPECT_EQ(marked(frames), 0);
  }
}

TEST(ClockSteps, ThatAPictureTakesForOnePhaseLeaveSoundInStep) {
  expect_in_step_though_the_path_changes(-500us, 350ms, -250us, 250us);
  expect_in_step_though_the_path_changes(250us, 350ms, 500us, -500us);
  expect_in_step_though_the_path_changes(125us, 150ms, 63us, -63us);
}

TEST(ClockSteps, ThatAPictureTakesForTwoPhasesLeaveSoundInStep) {
  Studio studio;
  studio.both({.until = 3s});
  studio.audio({.from = 3s, .until = 3500ms, .clock = 250us});
  studio.audio({.from = 3500ms, .until = 8s, .clock = 500us});
  studio.video({.from = 3s, .until = 3600ms, .clock = 250us, .delay = 250us});
  studio.video({.from = 3600ms, .until = 8s, .clock = 500us, .delay = 500us});
  studio.play(7s);
  expect_nothing_wrong(studio.play(8s));
}

// As from an MKV file: each coded frame's timestamp is rounded to a millisecond.
void send_rounded_sound(Studio& studio, int values = 3) {
  for (Nanos at = 0s; at < 4s; at += 21ms) {
    const auto offset = static_cast<std::uint32_t>(at / 21ms % values * 16);
    studio.audio({.from = at, .until = at + 21ms, .offset = offset});
  }
}

std::int64_t silent(const std::vector<Played>& frames) {
  return std::ranges::count_if(frames, [](const Played& each) { return !each.sound; });
}

TEST(RoundedSound, PlaysWholeIfItIsAloneOrArrivalIsGoodEnough) {
  for (const auto& [alone, values] : {std::pair(true, 2), {true, 3}, {false, 2}, {false, 3}}) {
    Studio studio(alone ? "" : kByArrival);
    if (!alone) studio.video({});
    send_rounded_sound(studio, values);
    studio.play(1s);
    const std::vector<Played> frames = studio.play(3s);
    expect_nothing_wrong(frames, 48);
    EXPECT_EQ(silent(frames), 0);
  }
}

// Its timestamps alone promise a sample, which they cannot keep.
TEST(RoundedSound, PlaysBesideItsPictureOnceBothHaveReported) {
  Studio studio;
  studio.video({});
  send_rounded_sound(studio);
  for (const Essence essence : {Essence::video, Essence::audio}) studio.report(essence, {}, 2050ms);
  for (const Played& frame : studio.play(2s)) ASSERT_FALSE(frame.clean());
  EXPECT_EQ(studio.trouble(1).fault, InputFault::vague);
  studio.play(2200ms);
  const std::vector<Played> frames = studio.play(4s);
  expect_nothing_wrong(frames, 48);
  EXPECT_EQ(marked(frames), 0);
}

TEST(SoundAlone, KeepsMostOfAShortBufferWhateverItsPath) {
  for (Nanos path = 0ms; path < 40ms; path += 3ms) {
    SCOPED_TRACE(path / 1ms);
    Studio studio(", input_buffer = '40ms'");
    studio.audio({.until = 2s, .delay = path});
    for (Nanos at = 2s; at < 4s; at += 1ms)
      studio.audio({.from = at, .until = at + 1ms, .delay = path + 30ms - at % 30ms});
    studio.play(1s);
    EXPECT_EQ(silent(studio.play(3500ms)), 0);
  }
}

TEST(Playlist, IsNotFoundInAStepBehindJitter) {
  for (const Nanos jitter : {1ms, 4ms, 20ms}) {
    for (const Nanos step : {-30'000us, -5000us, -1100us, -125us, 125us, 1100us, 5000us, 30'000us}) {
      SCOPED_TRACE(testing::Message() << jitter / 1ms << ' ' << step / 1us);
      Studio studio;
      send_reported_step(studio, step);
      SeededDraws draws(1);
      PlantTime last;
      for (auto& [at, sent] : std::exchange(studio.arrivals, {})) {
        if (sent.first == Studio::kAudio) last = std::max(last, at + Nanos(draws.next() % jitter.count()));
        studio.arrivals.emplace(sent.first == Studio::kAudio ? last : at, std::move(sent));
      }
      expect_nothing_wrong(studio.play(5300ms), abs(step) < 1ms ? kSmallStep : 1);
      expect_nothing_wrong(studio.play(6s), abs(step) < 1ms ? kSmallStep : 1);
      const std::vector<Played> frames = studio.play(7s);
      expect_nothing_wrong(frames);
      EXPECT_EQ(marked(frames), 0);
    }
  }
}

TEST(Playlist, IsToldFromASmallStepThoughItsPictureRestartsMeanwhile) {
  for (const Nanos step : {-1500us, 1500us}) {
    SCOPED_TRACE(step / 1us);
    Studio studio;
    const Stretch before{.until = 2200ms, .clock = 110s};
    const Stretch after{.from = 2400ms, .until = 8s, .clock = 220s, .ssrc = 2};
    studio.video(before);
    studio.video(after);
    studio.audio({.until = kJoin, .clock = 330s});
    studio.audio({.from = kJoin, .until = 8s, .clock = 330s + step});
    studio.report(Essence::video, before, 100ms);
    studio.report(Essence::audio, {.clock = 330s}, 100ms);
    studio.report(Essence::video, after, 3s);
    studio.report(Essence::audio, {.clock = 330s + step}, 5100ms);
    expect_nothing_wrong(studio.play(5300ms));
    const std::vector<Played> frames = studio.play(7s);
    expect_nothing_wrong(frames);
    EXPECT_EQ(marked(frames), 0);
  }
}

// What arrives is the same, but for the content.
TEST(Playlist, LimitAJoinSendsWhatASmallStepDoes) {
  Studio joined;
  Studio stepped;
  joined.audio({.from = kJoin + 125us, .until = 3s, .delay = 1ms});
  stepped.audio({.from = kJoin, .until = 3s, .clock = 125us, .delay = 1125us});
  EXPECT_TRUE(headers_of(joined) == headers_of(stepped));
}

}  // namespace
}  // namespace fabric::scripted
