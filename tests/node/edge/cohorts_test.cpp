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

TEST(SharedSound, KnownIssueIsNotMarkedBesideAPictureThatOtherEvidenceRelatesItTo) {
  Spares studio({Essence::video});
  studio.edges.inputs().pair(1, 0, false);
  const Stretch reported{.offset = 1'234'567'890};
  studio.video(reported);
  studio.audio({});
  studio.video({.delay = 50ms, .phase = 12ms, .socket = Spares::socket_of(3)});
  for (Nanos at = 0s; at < 4s; at += 500ms) {
    studio.report(Essence::video, reported, at);
    studio.report(Essence::audio, {}, at);
  }
  studio.play(3s);
  EXPECT_TRUE(studio.are_kept_apart(1, 3));
}

TEST(SharedSound, KnownIssueIsNotMarkedOnceSixteenRanksAreUsed) {
  Spares studio(std::vector(17, Essence::audio));
  studio.video({.until = 2s});
  for (FlowId flow = 3; flow < 20; ++flow)
    studio.audio({.until = 2s, .delay = flow * 1ms, .socket = Spares::socket_of(flow)});
  studio.play(1500ms);
  for (FlowId flow = 3; flow < 20; ++flow) EXPECT_TRUE(studio.are_kept_apart(flow, 0));
}

}  // namespace
}  // namespace fabric::scripted
