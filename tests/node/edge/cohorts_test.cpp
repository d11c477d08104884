// Which spares may play together, where a node has more than one camera.
#include "node/edge/audio_delay.h"
#include "tests/node/edge/scripted_sender.h"

namespace fabric::scripted {
namespace {

// After the first source's three flows come sources of one flow each, with ports from 40.
class Spares : public Studio {
 public:
  explicit Spares(const std::vector<Essence>& more) : Studio(sources(more)) {
    for (FlowId flow = 0; flow < 3 + more.size(); ++flow) edges.inputs().pair(flow, flow, false);
  }

  static EdgeSocket socket_of(FlowId flow) { return 10 + 10 * flow; }

  void data() {
    const Packet empty(8);
    for (FrameNumber frame = frame_at(kBegin, {25, 1}) + 1; frame_start(frame, {25, 1}) < kBegin + 6s;
         ++frame) {
      const wire::RtpHeader header{.marker = true,
                                   .payload_type = usual_payload_type(Essence::data),
                                   .sequence = static_cast<std::uint16_t>(frame.value),
                                   .timestamp = static_cast<std::uint32_t>(frame.value * 3600)};
      arrivals.insert({frame_start(frame, {25, 1}) + 1ms, {kData, rtp_packet(header, empty)}});
    }
  }

  Cohort cohort_of(FlowId flow) { return edges.input(flow)->cohort(now); }
  bool are_kept_apart(FlowId one, FlowId other) {
    return cohort_of(one).is_out_of_step_with(cohort_of(other));
  }

 private:
  static std::string sources(const std::vector<Essence>& more) {
    std::string text;
    for (FlowId flow = 3; const Essence essence : more) {
      text += " }, { name = 's" + std::to_string(flow) + "', node = 'n', " +
              (essence == Essence::video ? "video.format = 'v', video" : "audio") +
              ".input = " + std::to_string(socket_of(flow));
      ++flow;
    }
    return text;
  }
};

void send_data_and_two_cameras(Spares& studio) {
  studio.video({});
  studio.video({.phase = 3ms, .socket = Spares::socket_of(3)});
  studio.data();
  studio.edges.inputs().pair(2, 0, false);
}

TEST(SharedData, PlaysWithEachCameraThatItIsInStepWith) {
  Spares studio({Essence::video});
  send_data_and_two_cameras(studio);
  studio.play(2s);
  ASSERT_TRUE(studio.edges.inputs().find(2)->active(studio.now));
  EXPECT_FALSE(studio.are_kept_apart(2, 0));
  EXPECT_FALSE(studio.are_kept_apart(2, 3));
}

void add_a_late_camera(Spares& studio) {
  send_data_and_two_cameras(studio);
  studio.video({.delay = 200ms, .socket = Spares::socket_of(4)});
  studio.play(2s);
}

TEST(SharedData, IsMarkedBesideACameraOnAnotherFrame) {
  Spares studio({Essence::video, Essence::video});
  add_a_late_camera(studio);
  EXPECT_FALSE(studio.are_kept_apart(2, 0));
  EXPECT_TRUE(studio.are_kept_apart(2, 4));
}

TEST(SharedData, KnownIssuePlaysWithOnlyOneOfTwoCamerasIfAThirdIsOnAnotherFrame) {
  Spares studio({Essence::video, Essence::video});
  add_a_late_camera(studio);
  EXPECT_FALSE(studio.are_kept_apart(2, 3));
}

TEST(DelayedSound, StaysWithItsPictureWhenAnotherCameraSteps) {
  Spares studio({Essence::video, Essence::audio});
  studio.edges.inputs().pair(1, 0, false);
  studio.edges.inputs().pair(4, 3, false);
  studio.both({.until = 2s});
  studio.both({.from = 2s, .clock = 100ms});
  studio.video({.socket = Spares::socket_of(3)});
  studio.audio({.socket = Spares::socket_of(4)});
  edge::AudioDelay delay(*studio.edges.input(4), studio.plant.flows[4].format);
  delay.set({{kBegin, 19'200}});
  for (Nanos time = 1s; time < 4s; time += 40ms) {
    studio.play(time);
    const PlantTime captured = studio.now - studio.plant.flows[4].lag;
    Packet sound(4 * 48);
    delay.samples(sample_at(captured), {}, sound);
    ASSERT_FALSE(delay.cohort(captured).is_out_of_step_with(studio.edges.input(3)->cohort(captured)));
  }
}

TEST(DelayedSound, ThatIsOutOfStepStaysMarkedAfterItsStreamHasStopped) {
  Spares studio({Essence::video});
  studio.edges.inputs().pair(1, 0, false);
  studio.video({});
  studio.audio({.until = 2s});
  studio.video({.phase = 12ms, .socket = Spares::socket_of(3)});
  studio.play(2s);
  edge::AudioDelay delay(*studio.edges.input(1), studio.plant.flows[1].format);
  delay.set({{kBegin, 24'000}});
  const PlantTime captured = studio.now - studio.plant.flows[1].lag;
  Packet sound(4 * 48);
  delay.samples(sample_at(captured), {}, sound);
  studio.play(4s);  // by when a long input buffer would just have run out
  delay.samples(sample_at(captured + 1900ms), {}, sound);
  ASSERT_EQ(studio.edges.input(1)->cohort(captured + 1900ms), Cohort{});
  EXPECT_TRUE(delay.cohort(captured + 510ms).is_out_of_step_with(studio.cohort_of(3)));
}

// Its reports relate the sound to the first picture, and its timestamps to the second.
void send_sound_and_two_unrelated_pictures(Spares& studio, const Stretch& second) {
  studio.edges.inputs().pair(1, 0, false);
  const Stretch reported{.offset = 1'234'567'890};
  studio.video(reported);
  studio.audio({});
  studio.video(second);
  for (Nanos at = 0s; at < 4s; at += 500ms) {
    studio.report(Essence::video, reported, at);
    studio.report(Essence::audio, {}, at);
  }
  studio.play(3s);
}

TEST(SharedSound, IsMarkedBesideAPictureThatOtherEvidenceRelatesItTo) {
  Spares studio({Essence::video});
  send_sound_and_two_unrelated_pictures(studio,
                                        {.delay = 50ms, .phase = 12ms, .socket = Spares::socket_of(3)});
  EXPECT_TRUE(studio.are_kept_apart(1, 3));
  EXPECT_FALSE(studio.are_kept_apart(1, 0));
}

TEST(SharedSound, PlaysWithTwoUnrelatedPicturesThatItIsInStepWith) {
  Spares studio({Essence::video});
  send_sound_and_two_unrelated_pictures(studio, {.socket = Spares::socket_of(3)});
  EXPECT_FALSE(studio.are_kept_apart(1, 3));
  EXPECT_FALSE(studio.are_kept_apart(1, 0));
}

TEST(SharedSound, IsMarkedOnceSixteenRanksAreUsed) {
  Spares studio(std::vector(17, Essence::audio));
  studio.video({.until = 2s});
  for (FlowId flow = 3; flow < 20; ++flow)
    studio.audio({.until = 2s, .delay = flow * 1ms, .socket = Spares::socket_of(flow)});
  studio.play(1500ms);
  for (FlowId flow = 3; flow < 20; ++flow) EXPECT_TRUE(studio.are_kept_apart(flow, 0));
}

TEST(SharedSound, IsMarkedHoweverManyTimingsThereAre) {
  constexpr FlowId kEnd = 160;
  Spares studio(std::vector(kEnd - 3, Essence::audio));
  for (FlowId flow = 3; flow < kEnd; ++flow)
    studio.audio({.until = 1s, .delay = flow * 100us, .socket = Spares::socket_of(flow)});
  studio.play(900ms);
  for (FlowId flow = 3; flow < kEnd; ++flow) {
    for (FlowId other = 3; other < flow; ++other) ASSERT_TRUE(studio.are_kept_apart(flow, other));
  }
}

TEST(SharedSound, IsMarkedHoweverManyClocksThereAre) {
  constexpr FlowId kEnd = 3 + 2 * 40;
  Spares studio(std::vector(kEnd - 3, Essence::audio));
  for (FlowId flow = 3; flow < kEnd; ++flow) {
    studio.audio({.until = 1s,
                  .clock = (flow + 1) / 2 * 100s,
                  .delay = flow * 100us,
                  .socket = Spares::socket_of(flow)});
  }
  studio.play(900ms);
  for (FlowId flow = 3; flow < kEnd; flow += 2) EXPECT_TRUE(studio.are_kept_apart(flow, flow + 1)) << flow;
  EXPECT_FALSE(studio.are_kept_apart(3, 5));
}

TEST(SharedSound, ThatFoundNoRankIsMarkedThoughItIsPlacedByArrival) {
  Spares studio(std::vector(18, Essence::audio));
  studio.both({.until = 4s, .clock = 100s});
  for (FlowId flow = 3; flow < 21; ++flow)
    studio.audio({.until = 4s, .delay = flow * 1ms, .socket = Spares::socket_of(flow)});
  studio.edges.inputs().pair(1, 0, false);
  studio.edges.inputs().pair(20, 0, false);
  studio.play(1s);
  for (Nanos time = 1s; time < 3s; time += 40ms) {
    EXPECT_EQ(marked(studio.play(time)), 0);
    ASSERT_FALSE(studio.are_kept_apart(20, 0));
    ASSERT_TRUE(studio.are_kept_apart(20, 3));
  }
}

TEST(SharedSound, OfThirtyCamerasKeepsItsCohortAndPlaysWithItsOwnAlone) {
  constexpr FlowId kEnd = 3 + 2 * 30;
  std::vector<Essence> cameras;
  while (3 + cameras.size() < kEnd) cameras.insert(cameras.end(), {Essence::video, Essence::audio});
  Spares studio(cameras);
  for (FlowId flow = 3; flow < kEnd; flow += 2) {
    studio.edges.inputs().pair(flow + 1, flow, false);
    const Nanos from = flow * 7 % 31 * 20ms;
    studio.video({.from = from, .until = 4s, .phase = flow * 500us, .socket = Spares::socket_of(flow)});
    studio.audio({.from = 620ms - from, .until = 4s, .socket = Spares::socket_of(flow + 1)});
  }
  studio.play(1500ms);
  std::map<FlowId, Cohort> first;
  for (Nanos time = 1500ms; time < 3500ms; time += 40ms) {
    studio.play(time);
    for (FlowId sound = 4; sound < kEnd; sound += 2) {
      ASSERT_EQ(first.emplace(sound, studio.cohort_of(sound)).first->second, studio.cohort_of(sound));
      for (FlowId picture = 3; picture < kEnd; picture += 2)
        ASSERT_EQ(studio.are_kept_apart(sound, picture), sound != picture + 1) << sound << ", " << picture;
    }
  }
}

TEST(SharedSound, PlaysWithItsOwnPictureOnceSixteenRanksAreUsed) {
  Spares studio(std::vector(20, Essence::audio));
  studio.edges.inputs().pair(1, 0, false);
  for (FlowId flow = 3; flow < 23; ++flow)
    studio.audio({.until = 4s, .delay = flow * 1ms, .socket = Spares::socket_of(flow)});
  studio.both({.from = 1s, .until = 4s});
  studio.play(1500ms);
  const std::vector<Played> frames = studio.play(3500ms);
  expect_nothing_wrong(frames);
  EXPECT_EQ(marked(frames), 0);
  for (FlowId flow = 3; flow < 23; ++flow) EXPECT_TRUE(studio.are_kept_apart(flow, 0));
}

}  // namespace
}  // namespace fabric::scripted
