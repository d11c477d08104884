// Any picture beside any sound, judged by when each was really captured.
#include <fmt/format.h>

#include "node/edge/audio_delay.h"
#include "tests/known_issue.h"
#include "tests/node/edge/scripted_sender.h"

namespace fabric::scripted {
namespace {

// Three cameras with sound, and a sound desk.
class Venue : public Studio {
 public:
  static constexpr FlowId kPictures[] = {0, 3, 5};
  static constexpr FlowId kSounds[] = {1, 4, 6, 7};

  explicit Venue(const std::array<bool, 4>& locked = {}) : Studio(sources(locked)) {}

  void send(FlowId flow, Stretch stretch, bool reported = false) {
    const Essence essence = plant.flows[flow].format.essence;
    stretch.socket = 10 + 10 * flow;
    essence == Essence::video ? video(stretch) : audio(stretch);
    for (Nanos at = stretch.from + 300ms; reported && at < stretch.until; at += 500ms)
      report(essence, stretch, at);
  }

  // Its media is held up at `from`. It then catches up at once, or stays that late.
  void stall(FlowId flow, Nanos from, Nanos length, bool catches_up) {
    for (auto& [at, sent] : std::exchange(arrivals, {})) {
      const bool held = sent.first == 10 + 10 * flow && at >= kBegin + from;
      const PlantTime later = catches_up ? std::max(at, kBegin + from + length) : at + length;
      arrivals.insert({held ? later : at, std::move(sent)});
    }
  }

  // The sample on which that flow's part of the last whole frame was captured.
  std::optional<std::uint32_t> captured(FlowId flow) {
    const Format& format = plant.flows[flow].format;
    const bool is_picture = format.essence == Essence::video;
    Packet bytes(is_picture ? format.max_frame_bytes() : 4 * 48);
    const bool plays = is_picture
                           ? edges.input(flow)->picture(last_frame(), {}, bytes)
                           : edges.input(flow)->samples(first_sample(last_frame(), format.rate), {}, bytes);
    return plays ? std::optional(wire::get32(bytes.data())) : std::nullopt;
  }

  // How many samples out a destination plays the two, unless it marks either.
  std::optional<int> error(FlowId picture, FlowId sound) {
    const PlantTime start = frame_start(last_frame(), plant.house_rate);
    const Stamped first{picture, edges.input(picture)->cohort(start)};
    const Stamped second{sound, edges.input(sound)->cohort(start)};
    const std::optional<std::uint32_t> seen = captured(picture);
    const std::optional<std::uint32_t> heard = captured(sound);
    if (!seen || !heard || first.cohort.is_out_of_step_with(second.cohort) ||
        !is_vouched_for(plant, first, second, true))
      return std::nullopt;
    return wrapped_lead(*heard, *seen);
  }

  // Stops just after the start of each frame, as capture does.
  void expect_no_pair_wrong(Nanos until) {
    for (FrameNumber frame = frame_at(std::max(now, kBegin), plant.house_rate) + 1; now < kBegin + until;
         ++frame) {
      deliver(frame_start(frame, plant.house_rate) + 1ms);
      for (const FlowId picture : kPictures) {
        for (const FlowId sound : kSounds) {
          ASSERT_LE(std::abs(error(picture, sound).value_or(0)), 1)
              << "flows " << picture << " and " << sound << " at " << (now - kBegin) / 1ms << " ms";
        }
      }
    }
  }

 private:
  FrameNumber last_frame() const { return frame_at(now - plant.flows[0].lag, plant.house_rate); }

  static std::string sources(const std::array<bool, 4>& locked) {
    const auto keys = [&](int source) { return locked[source] ? kLocked : ""; };
    return fmt::format(
        "{} }}, {{ name = 'b', node = 'n', video = {{ format = 'v', input = 40 }}, audio.input = 50{} }}, "
        "{{ name = 'c', node = 'n', video = {{ format = 'v', input = 60 }}, audio.input = 70{} }}, "
        "{{ name = 'desk', node = 'n', audio.input = 80{} }}, {{ name = 'own', node = 'n', video = 'v', "
        "audio = true",
        keys(0), keys(1), keys(2), keys(3));
  }
};

TEST(Drawn, PairsPlayOnlyInStepAndSoundAloneAlwaysPlays) {
  enum Evidence : std::uint8_t { epoch, own_clock, reports, nothing };
  for (int seed = 0; seed < drawn_seeds() && !HasFailure(); ++seed) {
    SeededDraws draws(seed);
    const auto below = [&](std::int64_t limit) { return static_cast<std::int64_t>(draws.next() % limit); };
    const bool locked = below(4) == 0;
    const bool spares = below(2) == 0;
    Venue venue({locked, locked, locked, locked});
    std::string story = fmt::format("seed {}, locked {}, spares {}", seed, locked, spares);
    std::set<FlowId> shown;
    for (const FlowId sound : Venue::kSounds) {
      const FlowId first = sound == 7 ? sound : sound - 1;
      const auto evidence = locked ? epoch : static_cast<Evidence>(below(4));
      const Nanos phase = below(2) * below(40) * 1ms;
      const Nanos stall = below(2) * below(3500) * 1ms;
      const bool catches_up = locked || below(2) == 0;
      const std::int64_t unstalled = first + below(4);
      const std::int64_t restarted = first + below(6);
      story += fmt::format("\n{}: evidence {}, phase {}, stall {} but for {}, catches up {}, {} restarts",
                           first, int{evidence}, phase / 1ms, stall / 1ms, unstalled, catches_up, restarted);
      for (FlowId flow = first; flow <= sound; ++flow) {
        Stretch stretch{
            .until = flow == restarted ? 1500ms : 9s,
            .clock = evidence == epoch ? 0s : (evidence == own_clock ? sound + 1 : flow + 1) * 110s,
            .delay = locked ? 0ms : below(2) * below(150) * 1ms,
            .phase = phase};
        venue.send(flow, stretch, evidence == reports);
        std::tie(stretch.from, stretch.until, stretch.ssrc) = std::tuple(1700ms, 9s, 2);
        if (flow == restarted) venue.send(flow, stretch, evidence == reports);
        if (flow != unstalled) venue.stall(flow, 3s, stall, catches_up);
        if (spares) venue.edges.inputs().pair(flow, sound == 7 ? Venue::kPictures[below(3)] : first, false);
      }
      if (sound != 7 && evidence != nothing && (catches_up || unstalled > sound)) shown.insert(sound);
    }
    SCOPED_TRACE(story);
    venue.expect_no_pair_wrong(8800ms);
    if (HasFailure()) break;
    for (const FlowId sound : Venue::kSounds) EXPECT_TRUE(venue.captured(sound)) << sound;
    for (const FlowId sound : shown) EXPECT_TRUE(venue.error(sound - 1, sound)) << sound;
  }
}

TEST(Breakaway, OfTwoInputsPlaysIfTheyLieOnTheSameFrame) {
  Venue venue;
  for (const FlowId flow : {0, 1, 3, 4, 5, 6}) venue.send(flow, {.delay = flow < 5 ? flow * 1ms : 120ms});
  venue.expect_no_pair_wrong(2s);
  EXPECT_EQ(venue.error(0, 4), 0);
  EXPECT_EQ(venue.error(5, 6), 0);
  EXPECT_FALSE(venue.error(5, 4));
}

TEST(Breakaway, BesideThePlantsOwnFlowPlaysOnlyALockedStreamAtItsOwnTime) {
  Venue venue({true, true, false, false});
  for (const FlowId flow : {0, 1, 3, 4, 5, 6}) venue.send(flow, {.phase = flow == 3 ? 13ms : 0ms});
  venue.play(2s);
  const auto stamped = [&](FlowId flow) { return Stamped{flow, venue.edges.input(flow)->cohort(venue.now)}; };
  for (const FlowId picture : Venue::kPictures) {
    EXPECT_EQ(is_vouched_for(venue.plant, stamped(picture), {9}, true), picture == 0);
    EXPECT_EQ(is_vouched_for(venue.plant, {8}, stamped(picture + 1), true), picture == 0);
  }
}

TEST(Locked, SoundGoesBackToItsOwnTimeOnceItLeavesAPictureOffTheGrid) {
  Venue venue({true, true, true, true});
  for (const FlowId flow : {0, 1, 3}) {
    venue.send(flow, {.phase = flow == 0 ? 13ms : 0ms});
    venue.edges.inputs().pair(flow, flow == 1 ? 0 : flow, false);
  }
  venue.expect_no_pair_wrong(2s);
  EXPECT_EQ(venue.error(0, 1), 0);
  venue.edges.inputs().pair(1, 1, false);
  venue.expect_no_pair_wrong(3s);
  EXPECT_EQ(venue.error(3, 1), 0);
}

TEST(Locked, SpareOffTheGridPlaysBesideNoOtherSoundAsItsStallEnds) {
  for (Nanos stall = 1700ms; stall < 1740ms; stall += 1ms) {
    Venue venue({true, true, true, true});
    for (const FlowId flow : {0, 1, 3, 4}) {
      venue.send(flow, {.until = 3s, .phase = flow == 0 ? 30ms : 0ms});
      venue.edges.inputs().pair(flow, flow < 3 ? 0 : 3, false);
    }
    for (const FlowId flow : {0, 1}) venue.stall(flow, 1s, stall, true);
    venue.expect_no_pair_wrong(2900ms);
  }
}

TEST(LipSync, OutlastsARestartOfOneStreamWhileTheOtherIsLost) {
  for (const FlowId lost : {0, 1}) {
    Venue venue;
    venue.send(lost, {.until = 1s});
    venue.send(lost, {.from = 4s});
    venue.send(1 - lost, {.until = 2500ms});
    venue.send(1 - lost, {.from = 3s, .delay = 70ms, .ssrc = 2});
    venue.expect_no_pair_wrong(5s);
    EXPECT_EQ(venue.error(0, 1), 0);
  }
}

TEST(LipSync, ComesBackOnceAQueueThatGrewSlowlyHasDrained) {
  Venue venue;
  venue.send(1, {.until = 45s});
  for (auto& [at, sent] : std::exchange(venue.arrivals, {}))
    venue.arrivals.insert({std::max(at, std::min(at + (at - kBegin) / 250, kBegin + 40s)), std::move(sent)});
  venue.send(0, {.until = 45s});
  venue.expect_no_pair_wrong(44s);
  EXPECT_EQ(venue.error(0, 1), 0);
}

TEST(Reports, OfASenderThatIsFarBehindItsOwnClockRelateItsStreams) {
  Venue venue;
  for (const FlowId flow : {0, 1}) {
    venue.send(flow, {.until = 8s, .clock = (flow + 1) * 110s, .delay = flow * 30ms}, true);
    venue.stall(flow, 0s, 3s, false);
  }
  venue.expect_no_pair_wrong(7s);
  EXPECT_EQ(venue.error(0, 1), 0);
}

TEST(Reports, ThatPutSharedSoundAMillisecondFromASecondPictureMarkItThere) {
  for (const Nanos phase : {0ms, 1ms, 2ms}) {
    Venue venue;
    for (const FlowId flow : {0, 3, 7}) {
      venue.send(flow, {.until = 2s, .clock = (flow + 1) * 110s, .phase = flow == 3 ? phase : 0ms}, true);
      venue.edges.inputs().pair(flow, flow == 7 ? 0 : flow, false);
    }
    venue.expect_no_pair_wrong(1500ms);
    EXPECT_EQ(venue.error(0, 7), 0);
    EXPECT_EQ(venue.error(3, 7).has_value(), phase == 0ms);
  }
}

TEST(Step, OfAPictureByWholeFramesIsTakenOffThoughItsFirstPacketIsLate) {
  for (const Nanos step : {40ms, 80ms}) {
    Venue venue;
    venue.send(0, {.until = 2s});
    venue.send(0, {.from = 2s, .clock = step});
    venue.send(1, {});
    venue.stall(0, 2027ms, step * 3 / 4, true);
    venue.expect_no_pair_wrong(5s);
    EXPECT_EQ(venue.error(0, 1), 0);
  }
}

TEST(DelayedSound, IsMarkedUntilItHasCaughtUpWithAMoveOfItsPicture) {
  constexpr int kDelay = 19'200;
  Venue venue;
  venue.send(0, {.until = 2s, .clock = 110s});
  venue.send(0, {.from = 2100ms, .clock = 110s, .delay = 80ms, .ssrc = 2});
  venue.send(1, {.clock = 110s});
  edge::AudioDelay delay(*venue.edges.input(1), venue.plant.flows[1].format);
  delay.set({{kBegin, kDelay}});
  int played = 0;
  for (PlantTime time = kBegin + 987ms; time < kBegin + 5s; time += 1ms) {
    venue.deliver(time + 1ms);
    Packet sound(4 * 48);
    const bool heard = delay.samples(sample_at(time), {}, sound);
    const std::optional<std::uint32_t> seen = venue.captured(0);
    if (!heard || !seen || time.time_since_epoch() % 40ms != 0ns ||
        !is_vouched_for(venue.plant, {0, venue.edges.input(0)->cohort(time)}, {1, delay.cohort(time)}, true))
      continue;
    ++played;
    ASSERT_EQ(wrapped_lead(*seen, wire::get32(sound.data())), kDelay) << (time - kBegin) / 1ms;
  }
  EXPECT_GT(played, 60);
}

TEST(LipSync, LimitRandomTimestampsThatLieCloseSendWhatOneClockDoes) {
  Studio random;
  Studio one_clock;
  random.audio({.from = 0s, .until = 2s, .clock = 110'090ms, .delay = 90ms});
  one_clock.audio({.from = 90ms, .until = 2090ms, .clock = 110s, .renumbered = 65'536 - 90});
  EXPECT_TRUE(headers_of(random) == headers_of(one_clock));
}

TEST(LipSync, KnownIssueRandomTimestampsThatHappenToLieCloseAreNoEvidence) {
  const test::KnownIssue issue("flows 0 and 1");
  Venue venue;
  venue.send(0, {.clock = 110s});
  venue.send(1, {.clock = 110'090ms});
  venue.expect_no_pair_wrong(2s);
}

TEST(LipSync, KnownIssueComesBackAfterOneStreamsTimestampsAreCorrected) {
  const test::KnownIssue issue("venue.error(0, 1)");
  Venue venue;
  venue.send(0, {.until = 1s, .clock = -80ms});
  venue.send(0, {.from = 1s});
  venue.send(1, {});
  venue.play(5s);
  ASSERT_TRUE(venue.captured(0) && venue.captured(1));
  EXPECT_EQ(venue.error(0, 1), 0);
}

TEST(Breakaway, OfCommentaryThatIsStampedFromTheEpochPlaysIfItComesWithItsPicture) {
  for (const Nanos clock : {0s, -37s}) {
    for (const Nanos delay : {0ms, 15ms, 45ms}) {
      Venue venue;
      for (const FlowId flow : {0, 7}) venue.send(flow, {.clock = clock, .delay = delay});
      venue.expect_no_pair_wrong(2s);
      EXPECT_EQ(venue.error(0, 7), 0);
    }
  }
}

TEST(Breakaway, KnownIssueOfCommentaryThatComesAFrameLaterPlaysToo) {
  const test::KnownIssue issue("venue.error(0, 7)");
  Venue venue;
  venue.send(0, {});
  venue.send(7, {.delay = 30ms});
  venue.expect_no_pair_wrong(2s);
  ASSERT_TRUE(venue.captured(0) && venue.captured(7));
  EXPECT_EQ(venue.error(0, 7), 0);
}

TEST(Breakaway, OfTwoCamerasOnUtcPlaysIfTheyLieOnTheSameFrame) {
  Venue venue;
  for (const FlowId flow : {0, 1, 3, 4}) venue.send(flow, {.clock = -37s});
  venue.expect_no_pair_wrong(2s);
  ASSERT_TRUE(venue.captured(0) && venue.captured(0) == venue.captured(4));
  EXPECT_EQ(venue.error(0, 4), 0);
}

}  // namespace
}  // namespace fabric::scripted
