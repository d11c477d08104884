// Two legs, and what a stream says is wrong with it.
#include "tests/node/edge/scripted_sender.h"

namespace fabric::scripted {
namespace {

TEST(Legs, ThatCarryDifferentContentProtectNothingAndAreNeverMixed) {
  for (int variant = 0; variant < 6; ++variant) {
    SCOPED_TRACE(variant);
    Studio studio(variant % 2 == 0 ? "" : ", locked_within = '2us'");
    bind_two_legs(studio);
    const Nanos first_delay = variant / 2 * 5ms;
    studio.both({.until = 3s, .delay = first_delay});
    send_second(studio, {.from = 500ms, .clock = -45ms, .phase = 5ms, .ssrc = 9, .other_sound = 7});
    studio.play(1s);
    const std::vector<Played> frames = studio.play(2900ms);
    expect_nothing_wrong(frames);
    EXPECT_EQ(marked(frames), 0);
    for (const FlowId flow : {0, 1}) {
      EXPECT_TRUE(studio.edges.input(flow)->unprotected(studio.now));
      EXPECT_EQ(studio.trouble(flow).fault, InputFault::unlike_legs);
    }
    studio.play(3300ms);
    for (const Played& frame : studio.play(5s)) EXPECT_FALSE(frame.picture || frame.sound);
  }
}

TEST(Legs, ProtectEachOtherWhateverTheirTypesSsrcsAndNumbers) {
  for (int variant = 0; variant < 16; ++variant) {
    SCOPED_TRACE(variant);
    const int type = variant % 2 * 110;
    const bool unlike = variant / 2 % 2 == 1;
    const EdgeSocket second = variant / 8 == 1 && unlike ? 0 : kSecond;
    Studio studio(variant / 4 % 2 == 0 ? "" : ", locked_within = '2us'");
    bind_two_legs(studio, type, second);
    studio.both({.until = 3s});
    send_second(studio,
                {.delay = 5ms,
                 .ssrc = unlike ? 9U : 1U,
                 .renumbered = static_cast<std::uint16_t>(unlike ? 2 : 0),
                 .payload_type = type},
                second);
    studio.play(500ms);
    EXPECT_EQ(marked(studio.play(2900ms)), 0);
    EXPECT_FALSE(studio.edges.input(1)->unprotected(studio.now));
    EXPECT_EQ(studio.count("edge_leg1_packets_lost") + studio.count("edge_leg2_packets_lost"), 0);

    const std::vector<Played> frames = studio.play(5s);
    expect_nothing_wrong(frames);
    EXPECT_EQ(marked(frames), 0);
    EXPECT_TRUE(studio.edges.input(1)->unprotected(studio.now));
    EXPECT_EQ(studio.trouble(0), (InputTrouble{InputFault::weak_leg, 1}));
    EXPECT_GT(studio.count("edge_leg1_packets_lost"), 1500);
    EXPECT_EQ(studio.count("edge_leg2_packets_lost"), 0);
  }
}

TEST(Legs, InThePlantFileEachHaveTheirOwnTypeAndOffset) {
  Studio studio;
  studio.plant.flows.edit()[1].second_input = {
      .address = "127.0.0.1", .port = Studio::kAudio + kSecond, .payload_type = 110};
  studio.plant.flows.edit()[1].second_input->epoch_timestamp = 1'000'000;
  studio.edges.take_edition(studio.plant, 1);
  studio.video({});
  studio.audio({.until = 2s});
  studio.audio({.offset = 1'000'000, .socket = Studio::kAudio + kSecond, .payload_type = 110});
  studio.play(500ms);
  EXPECT_EQ(marked(studio.play(4s)), 0);
}

TEST(Legs, EachCountsItsOwnLossesAtAnySkew) {
  for (const Nanos skew : {0ms, 10ms, 50ms}) {
    Studio studio;
    bind_two_legs(studio);
    studio.both({.until = 7s});
    send_second(studio, {.until = 7s, .delay = skew});
    std::array<std::uint64_t, 2> lost{};
    std::erase_if(studio.arrivals, [&](const auto& each) {
      const bool second = each.second.first > kSecond;
      const bool drop = each.first > kBegin + 1s && each.first < kBegin + 2s &&
                        wire::rtp_sequence(each.second.second.data()) % 10 == (second ? 3 : 7);
      lost[second ? 1 : 0] += drop ? 1 : 0;
      return drop;
    });
    studio.play(500ms);
    EXPECT_EQ(marked(studio.play(3s)), 0);
    EXPECT_TRUE(studio.edges.input(0)->unprotected(studio.now));
    studio.play(6s);
    EXPECT_FALSE(studio.edges.input(0)->unprotected(studio.now));
    EXPECT_EQ(studio.count("edge_leg1_packets_lost"), lost[0]);
    EXPECT_EQ(studio.count("edge_leg2_packets_lost"), lost[1]);
  }
}

TEST(Legs, OneThatIsTooSlowForTheBufferProtectsNothing) {
  Studio studio;
  bind_two_legs(studio);
  studio.both({});
  send_second(studio, {.delay = 300ms});
  studio.play(500ms);
  EXPECT_EQ(marked(studio.play(5s)), 0);
  EXPECT_EQ(studio.trouble(1), (InputTrouble{InputFault::weak_leg, 2}));
}

TEST(Legs, AreSaidToProtectOnlyIfEitherAloneLosesNothing) {
  for (const char* source : {"", kLocked}) {
    for (Nanos skew = 0ms; skew <= 150ms; skew += 10ms) {
      SCOPED_TRACE(testing::Message() << source << ' ' << skew / 1ms << " ms");
      Studio studio(source);
      bind_two_legs(studio);
      studio.both({.until = 5s});
      send_second(studio, {.until = 9s, .delay = skew});
      studio.play(4900ms);
      const bool weak =
          studio.edges.input(0)->unprotected(studio.now) || studio.edges.input(1)->unprotected(studio.now);
      EXPECT_TRUE(weak || marked(studio.play(8s)) == 0);
      EXPECT_TRUE(!weak || skew > 40ms);
    }
  }
}

TEST(Legs, TheSecondNeverPlaysAnotherSenderWhicheverCameFirst) {
  for (const Nanos begins : {0ms, 500ms}) {
    SCOPED_TRACE(begins / 1ms);
    Studio studio;
    bind_two_legs(studio);
    studio.both({.from = begins, .until = 3s});
    send_second(studio, {.from = 250ms,
                         .until = 7s,
                         .offset = 0x4000'0000,
                         .delay = 5ms,
                         .phase = 7ms,
                         .ssrc = 9,
                         .other_sound = 7});
    studio.play(1500ms);
    const std::vector<Played> frames = studio.play(2900ms);
    EXPECT_EQ(marked(frames), 0);
    for (const Played& frame : frames)
      EXPECT_EQ(wrapped_lead(frame.picture.value_or(1),
                             static_cast<std::uint32_t>(sample_at(kBegin - 13ms).value)) %
                    1920,
                0);
    EXPECT_EQ(studio.trouble(0).fault, InputFault::unlike_legs);
    studio.play(3300ms);
    for (const Played& frame : studio.play(6s)) EXPECT_FALSE(frame.picture || frame.sound);
  }
}

TEST(Legs, AStrayOnAnIdleFirstLegCostsNothing) {
  for (const Nanos lasts : {5ms, 200ms, 400ms}) {
    SCOPED_TRACE(lasts / 1ms);
    Studio studio;
    bind_two_legs(studio);
    send_second(studio, {});
    for (const Nanos from : {2s, 3s})
      studio.both({.from = from, .until = from + lasts, .offset = 0x4000'0000, .ssrc = 9});
    studio.play(1s);
    EXPECT_EQ(marked(studio.play(5s)), 0);
  }
}

// Only the true sender's pictures are on the frame grid, and only its sound is in step with them.
void expect_only_the_true_sender(const std::vector<Played>& frames) {
  expect_nothing_wrong(frames);
  for (const Played& frame : frames) {
    const auto grid = static_cast<std::uint32_t>(sample_at(kBegin - 13ms).value);
    EXPECT_EQ(wrapped_lead(frame.picture.value_or(grid), grid) % 1920, 0);
  }
}

TEST(Legs, AStrayThatFitsTheTimelineNeverDisplacesTheSecond) {
  for (int variant = 0; variant < 16; ++variant) {
    SCOPED_TRACE(variant);
    const bool had_sender = variant % 2 == 1;
    const bool same_ssrc = variant / 2 % 2 == 1;
    Studio studio(variant / 4 % 2 == 0 ? "" : kLocked);
    bind_two_legs(studio);
    if (had_sender) studio.both({.until = 1s});
    send_second(studio, {.until = 8s, .delay = 5ms});
    const Nanos lasts = variant / 8 == 0 ? 100ms : had_sender ? 1500ms : 400ms;
    for (const Nanos from : {2s, 4s}) {
      studio.both({.from = from,
                   .until = from + lasts,
                   .clock = -1ms,
                   .phase = 1ms,
                   .ssrc = same_ssrc ? 1U : 9U,
                   .peer = 2,
                   .other_sound = 7});
    }
    studio.play(1s);
    const std::vector<Played> frames = studio.play(7s);
    expect_only_the_true_sender(frames);
    EXPECT_LE(marked(frames), same_ssrc ? 12 : 0);
    EXPECT_EQ(studio.trouble(1).fault, InputFault::weak_leg);
  }
}

TEST(Legs, AnotherCameraIsFoundAtAnyPhase) {
  for (const bool on_first : {true, false}) {
    Studio studio;
    bind_two_legs(studio);
    const Stretch other{.from = 1500ms, .phase = 5ms, .ssrc = 9, .peer = 2, .other_sound = 7};
    studio.both({.until = on_first ? 1s : 6s, .delay = 20ms});
    on_first ? studio.both(other) : void();
    send_second(studio, on_first ? Stretch{.delay = 20ms} : other);
    studio.play(1900ms);
    const std::vector<Played> frames = studio.play(5s);
    expect_only_the_true_sender(frames);
    EXPECT_EQ(marked(frames), 0);
  }
}

TEST(Legs, AStrayThatIsAlikeForAWhileStillLosesOnceTheyDiffer) {
  Studio studio;
  bind_two_legs(studio);
  studio.both({.until = 1s});
  studio.both({.from = 1500ms, .until = 3s, .ssrc = 9, .peer = 2});
  studio.both({.from = 3s, .ssrc = 9, .peer = 2, .other_sound = 7});
  send_second(studio, {.delay = 5ms});
  studio.play(3500ms);
  const std::vector<Played> frames = studio.play(5s);
  expect_nothing_wrong(frames);
  EXPECT_EQ(marked(frames), 0);
}

TEST(Legs, AStepOfOneThatIsShutOutMovesNothing) {
  for (const Nanos step : {-80ms, 30ms, 80ms}) {
    SCOPED_TRACE(step / 1ms);
    Studio studio;
    bind_two_legs(studio);
    studio.both({.delay = 5ms});
    send_second(studio, {.from = 500ms, .until = 3s, .phase = 5ms, .ssrc = 9, .other_sound = 7});
    send_second(studio, {.from = 3s, .clock = step, .phase = 5ms, .ssrc = 9, .other_sound = 7});
    studio.play(2s);
    const std::vector<Played> frames = studio.play(5s);
    expect_only_the_true_sender(frames);
    EXPECT_EQ(marked(frames), 0);
  }
}

// Two devices send one programme. Each may step its timestamps, and one stops at 5 s.
struct Twins {
  Nanos step{0};
  std::array<Nanos, 2> steps_at{8s, 8s};
  Nanos skew = 1ms;  // of the first
  int stops = 0;
  bool first_returns = false;  // as a new sender, so that it is on trial
};

std::vector<Played> play_twins(Studio& studio, const Twins& twins) {
  bind_two_legs(studio);
  if (twins.first_returns) studio.both({.until = 500ms, .delay = 30ms, .ssrc = 7});
  for (const int leg : {0, 1}) {
    const Nanos end = leg == twins.stops ? 5s : 7s;
    const Nanos at = std::min(twins.steps_at[leg], end);
    Stretch stretch{.from = leg == 0 && twins.first_returns ? 1s : 0s,
                    .until = at,
                    .delay = 30ms + (leg == 0 ? twins.skew : 0ns),
                    .ssrc = 1U + leg};
    send_second(studio, stretch, leg * kSecond);
    stretch.from = at;
    stretch.until = end;
    stretch.clock = twins.step;
    send_second(studio, stretch, leg * kSecond);
  }
  studio.play(2500ms);
  return studio.play(6900ms);
}

TEST(Legs, AStepOfOneAloneOrBeforeTheOtherShiftsNoLipSync) {
  const std::array<Nanos, 2> times[] = {{3s, 8s}, {8s, 3s}, {3s, 3600ms}, {3600ms, 3s}};
  for (const Nanos step : {-50ms, -10ms, 10ms, 50ms, 400ms}) {
    for (int variant = 0; variant < 16; ++variant) {
      SCOPED_TRACE(testing::Message() << step / 1ms << " ms, variant " << variant);
      Studio studio;
      const std::vector<Played> frames =
          play_twins(studio, {step, times[variant % 4], variant < 8 ? -30ms : 1ms, variant / 4 % 2});
      expect_nothing_wrong(frames);
      EXPECT_LE(marked(frames), 16);
    }
  }
}

TEST(Legs, ASmallStepForwardOfOneThatIsLockedLeavesNoLastingShift) {
  for (const int leg : {0, 1}) {
    Studio studio(kLocked);
    Twins twins{.step = 10ms, .stops = 1};
    twins.steps_at[leg] = 3s;
    std::vector<Played> frames = play_twins(studio, twins);
    frames.erase(frames.begin(), frames.begin() + 25);
    expect_nothing_wrong(frames);
    EXPECT_LE(marked(frames), 10);
  }
}

// Of the timestamps on some legs.
struct Step {
  Nanos at;
  std::vector<int> legs;
  Nanos picture;
  Nanos sound;
};

// Each leg in turn is the faster, and each stops at 8 s.
void expect_twins_keep_lip_sync(const std::vector<Step>& steps) {
  for (int variant = 0; variant < 4; ++variant) {
    SCOPED_TRACE(variant);
    Studio studio;
    bind_two_legs(studio);
    for (const int leg : {0, 1}) {
      Stretch picture{.delay = leg == variant % 2 ? 1ms : 25ms,
                      .ssrc = 1U + leg,
                      .socket = Studio::kVideo + leg * kSecond};
      Stretch sound = picture;
      sound.socket = Studio::kAudio + leg * kSecond;
      const auto send_until = [&](Nanos until) {
        picture.until = sound.until = until;
        studio.video(picture);
        studio.audio(sound);
        picture.from = sound.from = until;
      };
      for (const Step& step : steps) {
        if (std::ranges::count(step.legs, leg) == 0) continue;
        send_until(step.at);
        picture.clock += step.picture;
        sound.clock += step.sound;
      }
      send_until(leg == variant / 2 ? 8s : 10s);
    }
    expect_nothing_wrong(studio.play(8500ms));
    const std::vector<Played> frames = studio.play(9900ms);
    expect_nothing_wrong(frames);
    EXPECT_EQ(marked(frames), 0);
  }
}

TEST(Legs, AStepOfOneLongAfterALargeStepOfBothShiftsNoLipSync) {
  for (const int leg : {0, 1})
    expect_twins_keep_lip_sync({{2200ms, {0, 1}, 37s, 37s}, {6s, {leg}, 10ms, 10ms}});
}

TEST(Legs, AStepOfBothAfterAStepOfOneShiftsNoLipSync) {
  for (const int leg : {0, 1}) {
    expect_twins_keep_lip_sync({{2400ms, {leg}, 0ms, -30ms}, {6s, {0, 1}, -80ms, -80ms}});
    expect_twins_keep_lip_sync({{2400ms, {leg}, -10ms, -10ms}, {6s, {0, 1}, -80ms, -80ms}});
    expect_twins_keep_lip_sync({{2400ms, {leg}, 130ms, 130ms}, {6s, {0, 1}, 80ms, 80ms}});
  }
}

TEST(Legs, AStepOfBothByJustWhatOneHadSteppedShiftsNoLipSync) {
  for (const Nanos step : {-40ms, 40ms})
    expect_twins_keep_lip_sync({{2400ms, {0}, 0ms, 40ms}, {6s, {0, 1}, step, step}});
}

TEST(Legs, AStepOfOneAfterASmallStepOfEithersPicturesShiftsNoLipSync) {
  for (const int leg : {0, 1})
    expect_twins_keep_lip_sync({{2460ms, {leg}, -10ms, 0ms}, {5460ms, {0}, -30ms, -30ms}});
}

// Each leg's device moves its capture at its own time, and its timestamps stay true.
void expect_lip_sync_through_new_phase(Nanos phase, std::array<Nanos, 2> moves_at) {
  SCOPED_TRACE(testing::Message() << phase / 1ms << " ms at " << moves_at[0] / 1ms << ", "
                                  << moves_at[1] / 1ms);
  Studio studio("", "25", ", interlaced = true");
  bind_two_legs(studio);
  for (const int leg : {0, 1}) {
    Stretch stretch{.delay = 1ms + leg * 2ms, .ssrc = 1U + leg, .socket = Studio::kAudio + leg * kSecond};
    studio.audio(stretch);
    stretch.socket = Studio::kVideo + leg * kSecond;
    stretch.until = moves_at[leg];
    studio.video(stretch);
    stretch.from = std::exchange(stretch.until, 6s);
    stretch.phase = phase;
    studio.video(stretch);
  }
  studio.play(5s);
  const std::vector<Played> frames = studio.play(5900ms);
  expect_nothing_wrong(frames);
  EXPECT_EQ(marked(frames), 0);
}

TEST(Legs, ANewPhaseOfTheSecondAndThenTheFirstShiftsNoLipSync) {
  for (const Nanos phase : {5ms, 11ms, 15ms, 19ms}) {
    for (Nanos at = 2s; at < 2500ms; at += 80ms) {
      for (const Nanos gap : {400ms, 2000ms}) expect_lip_sync_through_new_phase(phase, {at + gap, at});
    }
  }
}

TEST(Legs, ANewPhaseOfTheFirstAndThenTheSecondShiftsNoLipSync) {
  expect_lip_sync_through_new_phase(15ms, {2330ms, 2730ms});
}

TEST(Steps, UnlikeStepsWithinASecondShiftNoLipSync) {
  Studio studio(kByArrival);
  studio.video({.until = 2600ms});
  studio.video({.from = 2600ms, .clock = -40ms});
  studio.audio({.until = 2200ms, .offset = 1'234'567'890});
  studio.audio({.from = 2200ms, .clock = 10ms, .offset = 1'234'567'890});
  const int before = studio.play(2s).back().sync_error();
  EXPECT_EQ(studio.play(5s).back().sync_error(), before);
}

TEST(Steps, ALockedStepOfBothLevelsAfterAStepOfOneShiftsNoLipSync) {
  Studio studio(kLocked);
  studio.video({.until = 4s});
  studio.audio({.until = 2s});
  studio.audio({.from = 2s, .until = 4s, .clock = -10ms});
  studio.video({.from = 4s, .clock = -10ms});
  studio.audio({.from = 4s, .clock = -20ms});
  expect_nothing_wrong(studio.play(5900ms));
}

TEST(Legs, AStepOfTwoThatAreLockedMisalignsNoFrameThoughOneIsLater) {
  Studio studio(kLocked);
  expect_nothing_wrong(play_twins(studio, {.step = 10ms, .steps_at = {3600ms, 3s}, .skew = -1ms}));
}

TEST(Legs, AnInterlacedFirstOnTrialTakesOverInStepAfterAStepOfItsOwn) {
  for (Nanos step = -30ms; step <= 30ms; step += 4ms) {
    for (const Nanos skew : {1ms, -30ms}) {
      SCOPED_TRACE(testing::Message() << step / 1ms << " ms, skew " << skew / 1ms);
      Studio studio("", "25", ", interlaced = true");
      if (abs(step) > 2ms) expect_nothing_wrong(play_twins(studio, {step, {3s, 8s}, skew, 1, true}));
    }
  }
}

TEST(Legs, AStepOfOneJustAfterTheOtherWasOutShiftsNoLipSync) {
  Studio studio;
  bind_two_legs(studio);
  studio.both({.until = 2500ms, .delay = 1ms});
  studio.both({.from = 2700ms, .delay = 1ms});
  send_second(studio, {.until = 3s});
  send_second(studio, {.from = 3s, .clock = 10ms});
  expect_nothing_wrong(studio.play(5s));
}

TEST(Legs, AStrayOnADeadFirstLosesThoughTheSenderHasRestartedOnTheSecond) {
  for (const std::uint32_t offset : {0, 0x4000'0000}) {
    Studio studio;
    bind_two_legs(studio);
    studio.both({.until = 1s});
    send_second(studio, {.until = 2s});
    send_second(studio, {.from = 2s, .until = 7s, .ssrc = 2});
    studio.both(
        {.from = 3s, .until = 7s, .offset = offset, .phase = 5ms, .ssrc = 9, .peer = 2, .other_sound = 7});
    studio.play(4s);
    const std::vector<Played> frames = studio.play(6s);
    expect_only_the_true_sender(frames);
    EXPECT_EQ(marked(frames), 0);
  }
}

TEST(Legs, AStepOnBothIsBridgedOnceTheFirstIsBackFromAnotherAddress) {
  Studio studio;
  bind_two_legs(studio);
  studio.both({.until = 1s});
  studio.both({.from = 2s, .until = 5s, .peer = 2});
  studio.video({.from = 5s, .until = 9s, .clock = 80ms, .peer = 2});
  studio.audio({.from = 5s, .until = 9s, .peer = 2});
  studio.video({.until = 5s, .delay = 1ms, .socket = Studio::kVideo + kSecond});
  studio.video({.from = 5s, .until = 9s, .clock = 80ms, .delay = 1ms, .socket = Studio::kVideo + kSecond});
  studio.audio({.until = 9s, .delay = 1ms, .socket = Studio::kAudio + kSecond});
  studio.play(1s);
  expect_nothing_wrong(studio.play(8s));
  EXPECT_EQ(studio.count("edge_stream_starts"), 2);
}

TEST(Legs, APauseOnBothIsNoReasonToTakeOneWithOtherTimestamps) {
  Studio studio;
  bind_two_legs(studio);
  studio.video({});
  for (const auto& [from, until] : {std::pair(0ms, 3000ms), {3200ms, 6000ms}}) {
    studio.audio({.from = from, .until = until, .delay = 6ms});
    studio.audio({.from = from + (from == 0ms ? 100ms : 0ms),
                  .until = until,
                  .clock = 5s,
                  .ssrc = 9,
                  .socket = Studio::kAudio + kSecond});
  }
  studio.play(1s);
  expect_nothing_wrong(studio.play(5s));
  EXPECT_EQ(studio.count("edge_stream_starts"), 2);
}

TEST(Legs, AnotherSenderOnTheSecondWithTimestampsNearbyNeverPlays) {
  for (const std::uint32_t ssrc : {1, 9}) {
    for (const Nanos clock : {-900ms, -300ms, -180ms, 200ms, 300ms, 900ms}) {
      SCOPED_TRACE(testing::Message() << "SSRC " << ssrc << ", " << clock / 1ms << " ms");
      Studio studio;
      bind_two_legs(studio);
      studio.both({.until = 3s});
      send_second(studio, {.from = 500ms, .clock = clock, .phase = 5ms, .ssrc = ssrc, .other_sound = 7});
      studio.play(400ms);
      const std::vector<Played> frames = studio.play(2900ms);
      expect_only_the_true_sender(frames);
      EXPECT_EQ(marked(frames), 0);
      EXPECT_EQ(studio.trouble(1).fault, InputFault::unlike_legs);
      studio.play(3300ms);
      for (const Played& frame : studio.play(5s)) ASSERT_FALSE(frame.picture || frame.sound);
    }
  }
}

TEST(Legs, AStrayWithTheSendersSsrcAndTimestampsNearbyNeverDisplacesTheSecond) {
  for (const Nanos clock : {-300ms, 200ms, 600ms}) {
    SCOPED_TRACE(clock / 1ms);
    Studio studio;
    bind_two_legs(studio);
    studio.both({.until = 1s});
    send_second(studio, {});
    studio.both({.from = 2s, .clock = clock, .phase = 5ms, .peer = 2, .other_sound = 7});
    studio.play(500ms);
    const std::vector<Played> frames = studio.play(5s);
    expect_only_the_true_sender(frames);
    EXPECT_EQ(marked(frames), 0);
  }
}

TEST(Legs, ASecondThatIsOnlySlowPlaysOnceTheFirstStops) {
  for (const std::uint32_t ssrc : {1, 9}) {
    for (const Nanos delay : {200ms, 300ms, 900ms}) {
      SCOPED_TRACE(testing::Message() << "SSRC " << ssrc << ", " << delay / 1ms << " ms");
      Studio studio;
      bind_two_legs(studio);
      studio.both({.until = 3s});
      send_second(studio, {.until = 9s, .delay = delay, .ssrc = ssrc});
      studio.play(2900ms);
      EXPECT_EQ(studio.trouble(1), (InputTrouble{InputFault::weak_leg, 2}));
      studio.play(6s);
      const std::vector<Played> frames = studio.play(8s);
      expect_nothing_wrong(frames);
      EXPECT_EQ(marked(frames), 0);
    }
  }
}

TEST(Legs, AFirstThatIsOnlySlowNeverRestartsTheStream) {
  for (const Nanos delay : {550ms, 700ms, 900ms}) {
    SCOPED_TRACE(delay / 1ms);
    Studio studio;
    bind_two_legs(studio);
    studio.both({.delay = delay});
    send_second(studio, {});
    studio.play(500ms);
    EXPECT_EQ(marked(studio.play(5s)), 0);
    EXPECT_EQ(studio.count("edge_stream_starts"), 2);
  }
}

TEST(Legs, ASlowSecondPlaysIfTheFirstStopsSoonAfterAStep) {
  for (const Nanos step : {-50ms, 50ms}) {
    for (Nanos at = 2s; at < 2400ms; at += 80ms) {
      SCOPED_TRACE(testing::Message() << step / 1ms << " ms at " << at / 1ms);
      Studio studio;
      bind_two_legs(studio);
      studio.both({.until = at});
      studio.both({.from = at, .until = at + 2s, .clock = step});
      send_second(studio, {.until = at, .delay = 400ms, .ssrc = 9});
      send_second(studio, {.from = at, .until = 9s, .clock = step, .delay = 400ms, .ssrc = 9});
      studio.play(7s);
      EXPECT_EQ(marked(studio.play(8s)), 0);
    }
  }
}

// Whether it plays once the first has stopped.
bool plays_another_sender_of_bursts(const Packet& top, Nanos clock) {
  Studio studio("", "25", ", depth = 10");
  bind_two_legs(studio);
  studio.video({.until = 3s, .paced = false, .top = top});
  studio.video({.from = 500ms,
                .clock = clock,
                .phase = 5ms,
                .ssrc = 9,
                .socket = Studio::kVideo + kSecond,
                .paced = false,
                .top = top});
  studio.play(3300ms);
  return std::ranges::any_of(studio.play(5s), [](const Played& frame) { return frame.picture.has_value(); });
}

TEST(Legs, AnotherSenderOfBurstsNeverPlaysThoughBothAreLetterboxed) {
  for (const Nanos clock : {0ms, -400ms}) EXPECT_FALSE(plays_another_sender_of_bursts({0}, clock));
}

TEST(Legs, AnotherSenderOfBurstsNeverPlaysThoughBothBeginWithOnePattern) {
  for (const Nanos clock : {0ms, -400ms}) EXPECT_FALSE(plays_another_sender_of_bursts({1, 2, 3}, clock));
}

TEST(Rows, ThatAreNumberedPastThePictureCountAsMalformed) {
  Studio studio;
  studio.video({.until = 1s});
  for (auto& [time, arrival] : studio.arrivals)
    arrival.second[wire::kRtpHeaderBytes + wire::kSequenceBytes + 3] += 21;
  studio.play(500ms);
  EXPECT_GT(studio.count("edge_packets_malformed"), 0);
}

TEST(Legs, AFirstThatRestartsAfterTheSecondWithItsOwnTimestampsIsUsed) {
  Studio studio;
  bind_two_legs(studio);
  studio.both({.until = 1s});
  send_second(studio, {.until = 2s});
  send_second(studio, {.from = 2s, .until = 6s, .ssrc = 2});
  send_second(studio, {.from = 6020ms, .until = 9s, .ssrc = 2});
  studio.both({.from = 3s, .until = 9s, .offset = 0x4000'0000, .ssrc = 9});
  studio.play(5500ms);
  EXPECT_EQ(marked(studio.play(8s)), 0);
}

TEST(Legs, AFirstThatComesLateProtectsAndIsThenBelieved) {
  Studio studio;
  bind_two_legs(studio);
  send_second(studio, {.until = 3s, .ssrc = 9});
  send_second(studio, {.from = 3s, .ssrc = 9, .other_sound = 7});
  studio.both({.from = 1s});
  studio.play(3500ms);
  const std::vector<Played> frames = studio.play(5s);
  expect_nothing_wrong(frames);
  EXPECT_EQ(marked(frames), 0);
}

// The second leg plays alone, and a stray from host 2 reaches the first for a second.
void expect_a_long_stray_costs_nothing(const Hosts& stated_host, std::uint32_t offset) {
  Studio studio;
  bind_two_legs(studio, 0, kSecond, stated_host);
  send_second(studio, {});
  studio.both({.from = 2s,
               .until = 3s,
               .clock = -1ms,
               .offset = offset,
               .phase = 1ms,
               .ssrc = 9,
               .peer = 2 << 16,
               .other_sound = 7});
  studio.play(1s);
  const std::vector<Played> frames = studio.play(5s);
  expect_only_the_true_sender(frames);
  EXPECT_EQ(marked(frames), 0);
}

TEST(Legs, ALongStrayOnAnIdleFirstCostsNothingIfItsAddressIsNotTheStatedOne) {
  for (const std::uint32_t offset : {0, 0x4000'0000}) expect_a_long_stray_costs_nothing({1}, offset);
}

TEST(Legs, ALongStrayOnAnIdleFirstCostsNothingIfNoAddressIsStated) {
  expect_a_long_stray_costs_nothing({}, 0x4000'0000);
}

TEST(Legs, TheSecondTakesOverIfOnlyItsTimestampsDiffer) {
  for (const Nanos skew : {-40ms, 0ms, 60ms}) {
    SCOPED_TRACE(skew / 1ms);
    Studio studio;
    bind_two_legs(studio);
    studio.both({.until = 3s, .delay = 40ms});
    send_second(studio, {.until = 8s, .clock = 5s, .delay = 40ms + skew, .ssrc = 9});
    studio.play(900ms);
    EXPECT_EQ(studio.trouble(0).fault, InputFault::unlike_legs);
    std::erase_if(studio.arrivals, [](const auto& each) {
      return each.second.first < kSecond && wire::rtp_sequence(each.second.second.data()) % 7 == 0;
    });
    studio.play(4s);
    const std::vector<Played> frames = studio.play(7s);
    expect_nothing_wrong(frames);
    EXPECT_EQ(marked(frames), 0);
  }
}

TEST(Legs, ASecondWithOtherTimestampsIsNotKnownByContentThatNeverChanges) {
  Studio studio;
  bind_two_legs(studio);
  studio.both({.until = 3s});
  send_second(studio, {.clock = 5s, .ssrc = 9});
  for (auto& [time, sent] : studio.arrivals) {
    const bool is_sound = sent.first % kSecond == Studio::kAudio;
    std::fill(sent.second.begin() + (is_sound ? 12 : std::ssize(sent.second) - 64), sent.second.end(), 0);
  }
  for (const auto& [time, sent] : studio.arrivals) studio.edges.on_packet(time, sent.first, sent.second, 0);
  for (const FlowId flow : {0, 1}) EXPECT_FALSE(studio.edges.inputs().find(flow)->active(kBegin + 6s));
}

TEST(Legs, TheSlowerPlaysInTheEndAtAnySkew) {
  for (Nanos skew = 60ms; skew <= 130ms; skew += 5ms) {
    SCOPED_TRACE(skew / 1ms);
    Studio studio;
    bind_two_legs(studio);
    studio.both({.until = 3s});
    send_second(studio, {.until = 9s, .delay = skew});
    studio.play(6s);
    EXPECT_EQ(marked(studio.play(8s)), 0);
  }
}

TEST(Legs, BothComeThroughAStep) {
  Studio studio;
  bind_two_legs(studio);
  studio.both({.until = 2s});
  studio.both({.from = 2s, .until = 4s, .clock = 500ms});
  send_second(studio, {.until = 2s, .delay = 30ms});
  send_second(studio, {.from = 2s, .clock = 500ms, .delay = 30ms});
  expect_nothing_wrong(studio.play(3s));
  const std::vector<Played> frames = studio.play(6s);
  expect_nothing_wrong(frames);
  EXPECT_EQ(marked(frames), 0);
}

TEST(Trouble, NamesThePictureThatIsSent) {
  for (const SentPicture& sent : {SentPicture{32, 16}, SentPicture{8, 4}, SentPicture{16, 12},
                                  SentPicture{16, 4}, SentPicture{16, 8, 10}, SentPicture{16, 8, 8, true}}) {
    Studio studio;
    studio.sent_format = {.rate = {25, 1},
                          .width = sent.width,
                          .height = sent.height,
                          .depth = sent.depth,
                          .interlaced = sent.interlaced};
    studio.both({});
    for (const Played& frame : studio.play(1s)) EXPECT_FALSE(frame.picture);
    EXPECT_EQ(studio.trouble(0), (InputTrouble{InputFault::wrong_picture, sent.packed()}));
  }
}

TEST(Trouble, NamesTheRateThatIsSent) {
  Studio studio("", "50");
  studio.sent_format.rate = {25, 1};
  studio.both({});
  studio.play(2s);
  EXPECT_EQ(studio.trouble(0), (InputTrouble{InputFault::wrong_rate, 3600}));
}

TEST(Trouble, SoundOfAnotherWidthIsNamedAndNotPlayed) {
  for (const std::size_t size : {24, 72, 192}) {
    Studio studio;
    studio.audio({}, size);
    for (const Played& frame : studio.play(1s)) EXPECT_FALSE(frame.sound);
    EXPECT_EQ(studio.trouble(1),
              (InputTrouble{InputFault::wrong_sound, static_cast<std::int64_t>(size / 12)}));
  }
}

TEST(Trouble, AWrongPayloadTypeIsNamedAndCanBeAdopted) {
  Studio studio;
  studio.video({.payload_type = 112});
  studio.audio({});
  studio.play(1s);
  EXPECT_EQ(studio.trouble(0), (InputTrouble{InputFault::wrong_type, 112}));
  EXPECT_EQ(studio.trouble(1), InputTrouble{});

  Plant next = studio.plant;
  next.flows.edit()[0].input = EdgeAddress{.port = 10, .payload_type = 112};
  studio.edges.take_edition(next, 1);
  expect_nothing_wrong(studio.play(2s));
  EXPECT_EQ(marked(studio.play(3s)), 0);
  EXPECT_EQ(studio.trouble(0), InputTrouble{});
}

}  // namespace
}  // namespace fabric::scripted
