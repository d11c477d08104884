// Senders whose timestamps, reports and paths misbehave.
#include "tests/known_issue.h"
#include "tests/node/edge/scripted_sender.h"

namespace fabric::scripted {
namespace {

void expect_recovers(Studio& studio, Nanos by = 4500ms, int tolerance = 1) {
  expect_nothing_wrong(studio.play(by), tolerance);
  const std::vector<Played> after = studio.play(6s);
  expect_nothing_wrong(after, tolerance);
  EXPECT_EQ(marked(after), 0);
}

TEST(LipSync, FollowsTimestampsFromAnyOneClockHoweverTheStreamsArrive) {
  for (const Nanos clock : {0s, -37s, -1'799'000'000s}) {
    for (const Nanos late : {-250ms, -120ms, 120ms, 300ms}) {
      SCOPED_TRACE(testing::Message() << clock.count() << ' ' << late.count());
      Studio studio;
      studio.video({.clock = clock, .delay = std::max(late, 0ns)});
      studio.audio({.clock = clock, .delay = std::max(-late, 0ns)});
      expect_recovers(studio, 2s);
    }
  }
}

TEST(LipSync, SoundThatTheBufferCannotHoldIsMutedUntilTheBufferIsRaised) {
  for (const bool picture_late : {true, false}) {
    Studio studio;
    studio.video({.delay = picture_late ? 700ms : 0ms});
    studio.audio({.delay = picture_late ? 0ms : 700ms});
    expect_nothing_wrong(studio.play(2s));
    const Played last = studio.play(2200ms).back();
    EXPECT_TRUE(last.picture && !last.sound);
    const InputTrouble trouble = studio.trouble(1);
    EXPECT_EQ(trouble.fault, picture_late ? InputFault::early : InputFault::late);

    studio.edges.take_edition(Studio(", input_buffer = '" + std::to_string(trouble.detail) + "ms'").plant, 1);
    expect_recovers(studio);
  }
}

TEST(LipSync, APathThatGetsSlowerMovesNothing) {
  Studio studio(kByArrival);
  studio.video({.until = 2s, .offset = kRandom});
  studio.video({.from = 2s, .offset = kRandom, .delay = 150ms});
  studio.audio({.delay = -1ms});
  expect_recovers(studio);
  EXPECT_GE(studio.count("edge_stream_slips"), 1);
}

TEST(LipSync, SoundOnAClockOfItsOwnIsBroughtBackWhateverItsTimestampsCountFrom) {
  for (const std::uint32_t offset : {0U, kRandom}) {
    Studio studio(kByArrival);
    studio.audio({.until = 100s, .offset = offset});
    for (auto& [time, packet] : std::exchange(studio.arrivals, {}))
      studio.arrivals.insert({time + (time - kBegin) / 250, std::move(packet)});
    studio.video({.until = 100s});
    studio.play(95s);
    // What was sent 380 ms late was captured that late too, and is to play with the picture of its time.
    const std::vector<Played> frames = studio.play(97s);
    EXPECT_LE(marked(frames), 2);
    for (const Played& frame : frames) {
      EXPECT_TRUE(!frame.clean() || std::abs(frame.sync_error() + 380 * 48) < 110 * 48) << frame.sync_error();
    }
  }
}

TEST(LipSync, SurvivesAStepOfEitherOrBothStreamsTimestamps) {
  for (const Nanos step : {5ms, 15ms, 30ms, 40ms, 100ms, 500ms, 990ms, 5'010ms, 3'600'000ms}) {
    for (int variant = 0; variant < 24; ++variant) {
      const Nanos clock = variant % 2 == 0 ? step : -step;
      const std::uint32_t offset = variant / 2 % 2 * kRandom;
      const auto renumbered = static_cast<std::uint16_t>(variant / 4 % 2 * 20'000);
      const int which = variant / 8;
      SCOPED_TRACE(testing::Message() << clock / 1ms << " ms, variant " << variant);
      Studio studio(kByArrival);
      studio.video({.until = 2s, .offset = offset});
      studio.audio({.until = 2s, .delay = -1ms});
      studio.video(
          {.from = 2s, .clock = which == 1 ? 0ns : clock, .offset = offset, .renumbered = renumbered});
      studio.audio({.from = 2s, .clock = which == 2 ? 0ns : clock, .delay = -1ms, .renumbered = renumbered});
      studio.play(1s);
      const std::vector<Played> around = studio.play(3s);
      expect_nothing_wrong(around);
      EXPECT_GE(marked(around), which == 2 && step < 20ms ? 0 : 1);  // such pictures keep their frames
      EXPECT_GE(studio.count("edge_stream_jumps"), 1);
      expect_recovers(studio, 3s);
    }
  }
}

TEST(LipSync, SurvivesASmallStepOfThePictureWheneverItComes) {
  for (Nanos at = 2s; at < 2600ms; at += 40ms) {
    SCOPED_TRACE(at / 1ms);
    Studio studio;
    studio.video({.until = at});
    studio.video({.from = at, .clock = 15ms});
    studio.audio({});
    expect_recovers(studio, 3500ms);
  }
}

TEST(WrongRate, OfPicturesIsMarkedAndNamedUntilItIsPutRight) {
  for (const Rate rate : {Rate{24, 1}, Rate{30'000, 1001}, Rate{50, 1}, Rate{25'000, 1001}}) {
    SCOPED_TRACE(rate.num);
    Studio studio;
    studio.sent_format.rate = rate;
    studio.video({.until = 3s});
    studio.sent_format.rate = {25, 1};
    studio.video({.from = 3s, .ssrc = 2});
    studio.audio({});
    studio.play(700ms);
    for (const Played& frame : studio.play(3s)) EXPECT_FALSE(frame.picture);
    EXPECT_EQ(studio.trouble(0).fault, InputFault::wrong_rate);
    expect_recovers(studio);
  }
}

TEST(WrongRate, OfOneInAThousandIsMarkedAtAnyRate) {
  const std::tuple<const char*, Rate, Rate> rates[] = {{"60", {60, 1}, {60'000, 1001}},
                                                       {"59.94", {60'000, 1001}, {60, 1}},
                                                       {"29.97", {30'000, 1001}, {30, 1}}};
  for (const auto& [name, right, wrong] : rates) {
    SCOPED_TRACE(name);
    Studio studio("", name);
    studio.sent_format.rate = wrong;
    studio.video({.until = 3s});
    studio.sent_format.rate = right;
    studio.video({.from = 3s, .ssrc = 2});
    studio.play(700ms);
    for (const Played& frame : studio.play(3s)) EXPECT_FALSE(frame.picture);
    EXPECT_EQ(studio.trouble(0).fault, InputFault::wrong_rate);
    studio.play(4s);
    for (const Played& frame : studio.play(6s)) EXPECT_TRUE(frame.picture);
  }
}

TEST(SharedSound, StaysWhereItIsIfItsPictureIsTooFarFromIt) {
  for (const Nanos late : {-700ms, -400ms, -200ms, 100ms, 280ms, 400ms, 700ms}) {
    SCOPED_TRACE(late / 1ms);
    Studio studio;
    studio.edges.inputs().pair(0, 0, false);
    studio.edges.inputs().pair(1, 0, true);
    studio.audio({.until = 9s, .delay = std::max(-late, 0ns)});
    studio.video({.from = 2s, .until = 9s, .delay = std::max(late, 0ns)});
    studio.play(1500ms);
    const std::vector<Played> frames = studio.play(8s);
    expect_nothing_wrong(frames);
    EXPECT_TRUE(frames.back().sound);
    if (abs(late) < 300ms) {
      EXPECT_TRUE(frames.back().picture);
      continue;
    }
    for (const Played& frame : frames) EXPECT_TRUE(frame.sound && !frame.picture);
    EXPECT_EQ(studio.trouble(0).fault, late > 0ns ? InputFault::late : InputFault::early);
  }
}

TEST(SharedSound, ThatWasMutedBeforeItWasSharedLeavesThePictureOnAir) {
  Studio studio;
  studio.edges.inputs().pair(0, 0, false);
  studio.edges.inputs().pair(1, 0, false);
  studio.video({});
  studio.audio({.delay = 600ms});
  studio.play(2s);
  studio.edges.inputs().pair(1, 0, true);
  for (const Played& frame : studio.play(5s)) EXPECT_TRUE(frame.picture);
}

TEST(Drift, KnownIssueLeavesTheWholeBufferForAStall) {
  const test::KnownIssue issue("at 2000 ppm");
  for (const int ppm : {0, 2000}) {
    Studio studio("", "50");
    studio.video({.until = 30s, .paced = false});
    for (auto& [at, sent] : std::exchange(studio.arrivals, {})) {
      const Nanos due = at - kBegin + (at - kBegin) * ppm / 1'000'000;
      const Nanos stalled = due < 1s ? due : std::max<Nanos>(due, due / 1s * 1s + 70ms);
      studio.arrivals.insert({kBegin + stalled, std::move(sent)});
    }
    studio.play(1s);
    for (const Played& frame : studio.play(29s)) ASSERT_TRUE(frame.picture) << "at " << ppm << " ppm";
  }
}

TEST(WrongRate, KnownIssueIsNotFoundInTimestampsOfTimescale600) {
  const test::KnownIssue issue("frame.picture");
  Studio studio("", "29.97");
  studio.video({.until = 10s});
  for (auto& [time, each] : studio.arrivals)
    wire::put32(&each.second[4], wire::get32(&each.second[4]) / 150 * 150);
  studio.play(6s);
  for (const Played& frame : studio.play(9s)) ASSERT_TRUE(frame.picture);
}

TEST(WrongRate, OfOneInAThousandIsFoundThoughTimestampsAreRounded) {
  for (const Rate sent : {Rate{60, 1}, Rate{60'000, 1001}}) {
    Studio studio("", "59.94");
    studio.sent_format.rate = sent;
    studio.video({.until = 50s});
    for (auto& [time, each] : studio.arrivals) {
      const std::uint32_t since =
          wire::get32(&each.second[4]) - static_cast<std::uint32_t>(epoch_ns(kBegin) / 1'000'000 * 90);
      wire::put32(&each.second[4], since / 90 * 90);
    }
    studio.play(10s);
    for (const Played& frame : studio.play(49s)) ASSERT_EQ(frame.picture.has_value(), sent.den == 1001);
  }
}

TEST(Spare, TwoThatAreTakenTogetherAtOnceNeverPlayOutOfStep) {
  for (const Nanos late : {-90ms, -7ms, 3ms, 90ms}) {
    for (Nanos taken = 2100ms; taken < 2600ms; taken += 47ms) {
      SCOPED_TRACE(testing::Message() << late / 1ms << " ms late, taken at " << taken / 1ms);
      Studio studio;
      studio.edges.inputs().pair(0, 0, false);
      studio.edges.inputs().pair(1, 1, false);
      studio.video({.delay = std::max(-late, 0ns)});
      studio.audio({.delay = std::max(late, 0ns)});
      expect_nothing_wrong(studio.play(taken));  // a destination may have both before their node knows
      studio.edges.inputs().pair(1, 0, false);
      expect_nothing_wrong(studio.play(taken + 120ms));
      expect_recovers(studio, 4s);
    }
  }
}

TEST(Spare, OfAPictureTakesTheSameFrameWhereverInAPictureItIsJoined) {
  std::set<Nanos> delays;
  for (Nanos joined = 100ms; joined < 140ms; joined += 5ms) {
    Studio studio;
    studio.video({.until = 2s, .delay = 2ms});
    studio.arrivals.erase(studio.arrivals.begin(), studio.arrivals.lower_bound(kBegin + joined));
    studio.play(1s);
    const edge::ForeignStream& stream = *studio.edges.inputs().find(0);
    delays.insert(stream.origin() - stream.stamped_origin());
  }
  EXPECT_EQ(delays.size(), 1);
}

TEST(Spare, TwoThatOnlyArrivalRelatesPlayTogetherUnpaired) {
  Studio studio(kByArrival);
  studio.edges.inputs().pair(0, 0, false);
  studio.edges.inputs().pair(1, 1, false);
  studio.video({.offset = kRandom});
  studio.audio({.offset = 5 * kRandom, .delay = 7ms});
  studio.play(500ms);
  EXPECT_EQ(marked(studio.play(4s)), 0);
}

TEST(Spare, ThatFollowsPlaysOnAfterAStepOfItsOwn) {
  Studio studio;
  studio.edges.inputs().pair(0, 0, false);
  studio.edges.inputs().pair(1, 0, false);
  studio.video({.until = 8s});
  studio.audio({.until = 3s});
  studio.audio({.from = 3s, .until = 8s, .clock = 80ms});
  expect_nothing_wrong(studio.play(3500ms));
  EXPECT_EQ(marked(studio.play(7s)), 0);
}

TEST(SharedSound, AndASharedPictureThatAreTooFarApartBothStayWhereTheyAre) {
  Studio studio;
  studio.edges.inputs().pair(0, 0, false);
  studio.edges.inputs().pair(1, 0, true, true);
  studio.audio({});
  studio.video({.from = 1s, .delay = 600ms});
  studio.play(2s);
  for (const Played& frame : studio.play(5s)) EXPECT_TRUE(frame.picture && !frame.sound);
  Packet sound(4);
  EXPECT_TRUE(studio.edges.input(1)->samples(sample_at(kBegin + 4900ms), {}, sound));
}

TEST(Spare, OfSoundIsKeptInStepWithAPictureOfAnotherRate) {
  for (const Nanos buffer : {100ms, 120ms, 140ms}) {
    SCOPED_TRACE(buffer / 1ms);
    Studio studio;
    Flow& sound = studio.plant.flows.edit()[1];
    sound.format.rate = {50, 1};
    sound.input_buffer = buffer;
    studio.edges.inputs().find(1)->reset(sound, {{{"127.0.0.1", Studio::kAudio}, 97}});
    studio.edges.inputs().pair(0, 0, false);
    studio.edges.inputs().pair(1, 0, false);
    studio.video({});
    studio.audio({.delay = 90ms});
    expect_recovers(studio, 3s);
  }
}

TEST(LentPicture, NeverChangesWhileItIsHeld) {
  Studio studio(kLocked);
  studio.both({});
  studio.play(1s);
  const std::size_t size = studio.sent_format.max_frame_bytes();
  const FrameNumber frame = frame_at(kBegin + 900ms, {25, 1});
  const auto lent = studio.edges.input(0)->lend_picture(frame);
  ASSERT_TRUE(lent);
  EXPECT_EQ(marked(studio.play(5s)), 0);
  EXPECT_EQ(Packet(lent.get(), lent.get() + size),
            words(size / 4, sample_at(frame_start(frame, {25, 1})).value, 0));
}

TEST(WrongSampling, IsNamedAndNotTakenForAnotherSize) {
  Studio studio;
  const Format& format = studio.sent_format;
  std::uint16_t sequence = 0;
  for (std::uint32_t frame = 0; frame < 25; ++frame) {
    for (std::uint32_t half_row = 0; half_row < 2 * format.height; ++half_row) {
      Packet rgb(8 + format.width / 2 * 3);
      wire::put16(&rgb[2], rgb.size() - 8);
      wire::put16(&rgb[4], half_row / 2);
      wire::put16(&rgb[6], half_row % 2 * format.width / 2);
      const wire::RtpHeader header{.payload_type = 96, .sequence = sequence++, .timestamp = 3600 * frame};
      studio.arrivals.insert({kBegin + frame * 40ms, {Studio::kVideo, rtp_packet(header, rgb)}});
    }
  }
  for (const Played& frame : studio.play(1s)) EXPECT_FALSE(frame.picture);
  EXPECT_EQ(studio.trouble(0).fault, InputFault::wrong_sampling);
}

TEST(WrongRate, OfSoundIsMutedAndNamedUntilItIsPutRight) {
  for (const std::int64_t rate : {32'000, 44'100, 96'000}) {
    SCOPED_TRACE(rate);
    Studio studio(kByArrival);
    studio.audio({.until = Nanos{3s} * rate / kSampleRate, .offset = kRandom});
    for (auto& [time, packet] : std::exchange(studio.arrivals, {}))
      studio.arrivals.insert({kBegin + (time - kBegin) * kSampleRate / rate, std::move(packet)});
    studio.audio({.from = 3s, .ssrc = 2});
    studio.video({});
    studio.play(2200ms);
    for (const Played& frame : studio.play(3s)) EXPECT_FALSE(frame.sound);
    EXPECT_EQ(studio.trouble(1), (InputTrouble{InputFault::wrong_sample_rate, rate}));
    studio.play(3500ms);
    expect_recovers(studio, 5s);
  }
}

TEST(Reports, CountOnTheMediaPortAndAfterAnotherPart) {
  for (const bool on_media_port : {true, false}) {
    Studio studio;
    const Stretch picture{.offset = kRandom, .delay = 130ms};
    const Stretch sound{.offset = 5 * kRandom};
    studio.report(Essence::video, picture, 0s);
    studio.report(Essence::audio, sound, 0s);
    for (auto& [time, sent] : studio.arrivals) {
      if (on_media_port) --sent.first;
      if (!on_media_port) sent.second.insert(sent.second.begin(), {0x80, 201, 0, 1, 0, 0, 0, 1});
    }
    studio.video(picture);
    studio.audio(sound);
    expect_recovers(studio, 1s);
  }
}

TEST(LipSync, ASenderThatLocksToTheEpochIsPutRight) {
  Studio studio(kByArrival);
  studio.video({.until = 2s, .offset = kRandom, .delay = 90ms});
  studio.audio({.until = 2s, .offset = 7 * kRandom});
  studio.video({.from = 2s, .delay = 90ms});
  studio.audio({.from = 2s});
  studio.play(2500ms);
  expect_recovers(studio);
}

TEST(Reports, ThatDoNotFitAreIgnored) {
  struct Lie {
    Nanos wall;
    std::uint32_t timestamp;
    Nanos from, until;
    bool both;
  };
  for (const Lie& lie :
       {Lie{80ms, 0, 3s, 3s, false}, Lie{0s, 4800, 3s, 3s, false}, Lie{60ms, 0, 3s, 9s, true},
        Lie{1h, 0, 2s, 9s, false}, Lie{0s, kRandom, 2s, 9s, false}}) {
    Studio studio;
    const Stretch picture{.offset = kRandom, .delay = 130ms};
    const Stretch sound{.offset = 5 * kRandom};
    studio.video(picture);
    studio.audio(sound);
    for (Nanos at = 0s; at < 6s; at += 1s) {
      const bool lies = at >= lie.from && at <= lie.until;
      studio.report(Essence::video, picture, at == 0s ? at : at + 400ms, lies && lie.both ? lie.wall : 0s);
      studio.report(Essence::audio, sound, at, lies ? lie.wall : 0s, lies ? lie.timestamp : 0);
    }
    expect_recovers(studio, 1s);
  }
}

TEST(Reports, DoNotOverruleTimestampsFromTheEpoch) {
  Studio studio;
  studio.both({});
  for (Nanos at = 0s; at < 6s; at += 1s) {
    studio.report(Essence::video, {}, at);
    studio.report(Essence::audio, {}, at, 50ms);
  }
  expect_recovers(studio, 1s);
}

TEST(Reports, ThatNeverAgreeAreGivenUp) {
  Studio studio(kByArrival);
  const Stretch picture{.offset = kRandom};
  const Stretch sound{.from = 27ms, .offset = 5 * kRandom, .delay = -1ms};
  studio.video(picture);
  studio.audio(sound);
  for (int i = 0; i < 6; ++i) {
    studio.report(Essence::video, picture, i * 1s);
    studio.report(Essence::audio, sound, i * 1s, 90ms - i * 31ms);
  }
  studio.play(2500ms);
  expect_recovers(studio, 2500ms);
  EXPECT_GE(studio.count("edge_reports_ignored"), 3);
}

TEST(Locked, IsProvenOnlyOnTheGrid) {
  for (const char* picture : {"", ", interlaced = true"}) {
    for (const Nanos phase : {0us, 100us, 15'000us, 25'000us, 39'000us}) {
      SCOPED_TRACE(phase.count());
      Studio studio(kLocked, "25", picture);
      studio.video({.phase = phase});
      studio.audio({});
      expect_nothing_wrong(studio.play(1s));
      const std::vector<Played> frames = studio.play(6s);
      expect_nothing_wrong(frames);
      EXPECT_EQ(marked(frames), 0);
      EXPECT_EQ(std::ranges::count(frames, phase != 0us, &Played::assumed), frames.size());
    }
  }
}

TEST(Locked, ThatChangesItsPhaseIsPutBackInStep) {
  Studio studio(kLocked);
  studio.video({.until = 2s});
  studio.video({.from = 2s, .phase = 12ms});
  studio.audio({});
  for (const Played& frame : studio.play(2500ms))
    EXPECT_TRUE(!frame.clean() || frame.assumed || frame.sync_error() == 0);
  expect_recovers(studio, 2500ms);
}

TEST(Locked, IsProvenAgainWhenItsPictureRestartsOnTheGrid) {
  Studio studio(kLocked);
  studio.video({.until = 1s, .phase = 12ms});
  studio.video({.from = 1500ms, .ssrc = 2});
  studio.audio({});
  expect_nothing_wrong(studio.play(5500ms));
  const Played last = studio.play(5800ms).back();
  EXPECT_TRUE(last.clean() && !last.assumed);
}

TEST(Locked, SoundStampedAheadIsNotPlayed) {
  for (const Nanos ahead : {10ms, 100ms, 400ms, 1000ms, 60'000ms}) {
    Studio studio(kLocked);
    studio.video({});
    studio.audio({.until = 2s, .clock = ahead});
    studio.audio({.from = 2s});
    EXPECT_EQ(std::ranges::count_if(studio.play(2s), &Played::clean), 0);
    EXPECT_EQ(studio.trouble(1).fault, InputFault::early);
    studio.io.on_read = [](EdgeSocket) {};
    studio.edges.inputs().read_due(studio.now);
    expect_recovers(studio, 2500ms);
  }
}

TEST(Locked, SoundThatStepsBackIsNoLongerProven) {
  Studio studio(kLocked);
  studio.video({});
  studio.audio({.until = 2s});
  studio.audio({.from = 2s, .clock = -10ms});
  for (const Played& frame : studio.play(6s))
    EXPECT_TRUE(!frame.clean() || frame.assumed || frame.sync_error() == 0);
  EXPECT_EQ(studio.trouble(1).fault, InputFault::unlocked);
}

TEST(Locked, ThatStepsBackAndForthAgainKeepsItsLipSync) {
  for (const Nanos step : {-5ms, -15ms, -30ms, -40ms, -70ms, -250ms}) {
    for (int which = 0; which < 3; ++which) {
      SCOPED_TRACE(testing::Message() << step / 1ms << " ms, variant " << which);
      Studio studio(kLocked);
      studio.both({.until = 1s});
      studio.video({.from = 1s, .until = 3s, .clock = which == 1 ? 0ns : step});
      studio.audio({.from = 1s, .until = 3s, .clock = which == 2 ? 0ns : step});
      studio.both({.from = 3s});
      expect_nothing_wrong(studio.play(2s));
      const std::vector<Played> between = studio.play(2900ms);
      expect_nothing_wrong(between);
      EXPECT_EQ(marked(between), 0);
      EXPECT_TRUE(between.back().assumed);
      expect_recovers(studio);
    }
  }
}

// Paths, clocks, steps, losses, repeats and strangers, all drawn together.
TEST(Drawn, SendersNeverPlayWrongAndAlwaysRecover) {
  for (int seed = 0; seed < drawn_seeds() && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    SeededDraws draws(seed);
    const auto below = [&](std::int64_t limit) { return static_cast<std::int64_t>(draws.next() % limit); };
    const bool locked = below(4) == 0;
    Studio studio(locked ? kLocked : "", std::array{"25", "50", "59.94"}[below(3)],
                  below(2) == 0 ? "" : ", interlaced = true");
    const Rate rate = studio.plant.house_rate;
    const Nanos clock = locked ? 0s : std::array<Nanos, 3>{0s, -37s, -1'000'000'000s}[below(3)];
    Stretch picture{.until = 2s, .clock = clock, .delay = locked ? 0ms : below(150) * 1ms};
    Stretch sound{.until = 2s, .clock = clock, .delay = locked ? 0ms : below(150) * 1ms};
    studio.video(picture);
    studio.audio(sound);
    const Nanos step =
        locked || below(3) == 0 ? 0ms : (below(2) * 2 - 1) * (3 + below(1 << (4 + below(12)))) * 1ms;
    for (Stretch* stretch : {&picture, &sound}) *stretch = {2s, 7s, clock + step, 0, stretch->delay};
    studio.video(picture);
    studio.audio(sound);

    SCOPED_TRACE(testing::Message() << "step " << step / 1ms << " ms, delays " << picture.delay / 1ms
                                    << " and " << sound.delay / 1ms << " ms, clock " << clock / 1s
                                    << " s, rate " << rate.num);
    const auto any_packet = [&] {
      return studio.arrivals.lower_bound(kBegin + 500ms + below(2'500'000) * 1us);
    };
    for (int left = 40; left > 0; --left) {
      const auto [time, sent] = *any_packet();
      auto [socket, packet] = sent;
      const std::int64_t kind = below(5);
      if (kind == 0) studio.arrivals.erase(any_packet());
      if (kind == 1) studio.arrivals.insert({time + below(20) * 1ms, sent});
      if (kind < 2) continue;
      // A copy with another's SSRC, or with a timestamp that its sequence number belies.
      const std::size_t at = kind == 2 ? 8 : 4;
      const std::uint32_t error = (below(2) * 2 - 1) * (20'000 + below(kind == 3 ? 50'000 : 1 << 30));
      wire::put32(&packet[at], wire::get32(&packet[at]) + error);
      studio.arrivals.insert({time + below(3) * 1ms, {socket, packet}});
    }
    expect_recovers(studio, 5s, rate.den == 1 ? 1 : 2);  // a tick is rounded, and then a sample
  }
}

TEST(Drift, RepeatsOrDropsOnePictureAndShowsNoBlack) {
  for (const char* rate : {"25", "50", "59.94"}) {
    for (const int one_in : {400, -400}) {
      SCOPED_TRACE(testing::Message() << rate << ", " << one_in);
      Studio studio("", rate);
      studio.both({.until = 60s});
      for (auto& [time, packet] : std::exchange(studio.arrivals, {}))
        studio.arrivals.insert({time + (time - kBegin) / one_in, std::move(packet)});
      studio.play(1s);
      const std::vector<Played> frames = studio.play(59s);
      expect_nothing_wrong(frames, studio.plant.house_rate.den == 1 ? 1 : 2);
      EXPECT_GE(studio.count("edge_stream_slips"), 1);
      for (std::size_t i = 1; i < frames.size(); ++i) {
        ASSERT_TRUE(frames[i].picture) << i;
        ASSERT_GE(wrapped_lead(frames[i].picture.value_or(0), frames[i - 1].picture.value_or(0)), 0) << i;
      }
    }
  }
}

TEST(Interlaced, PictureWhoseSecondFieldMissesTheBufferIsMovedByAFrame) {
  for (Nanos delay = 0ms; delay < 40ms; delay += 4ms) {
    Studio studio(", input_buffer = '40ms'", "25", ", interlaced = true");
    studio.packets_per_picture = 8;
    studio.video({.delay = delay});
    studio.play(2s);
    for (const Played& frame : studio.play(5s)) ASSERT_TRUE(frame.picture) << delay / 1ms;
  }
}

}  // namespace
}  // namespace fabric::scripted
