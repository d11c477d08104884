// Which spares may play together, where a node has more than one camera.
#include "node/edge/audio_delay.h"
#include "tests/known_issue.h"
#include "tests/node/edge/scripted_sender.h"

namespace fabric::scripted {
namespace {

// After the first source's three flows come sources of one flow each, with ports from 40.
class Spares : public Studio {
 public:
  explicit Spares(const std::vector<Essence>& more, const std::string& keys = "")
      : Studio(sources(more, keys)) {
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

  // A picture or sound, as the flow is, and its reports.
  void send(FlowId flow, Stretch stretch, bool reported = false) {
    const Essence essence = plant.flows[flow].format.essence;
    stretch.socket = socket_of(flow);
    essence == Essence::video ? video(stretch) : audio(stretch);
    for (Nanos at = 0s; reported && at < stretch.until; at += 500ms) report(essence, stretch, at);
  }

  Cohort cohort_of(FlowId flow) { return edges.input(flow)->cohort(now); }
  bool are_kept_apart(FlowId one, FlowId other) {
    return cohort_of(one).is_out_of_step_with(cohort_of(other));
  }

 private:
  static std::string sources(const std::vector<Essence>& more, const std::string& keys) {
    std::string text = keys;
    for (FlowId flow = 3; const Essence essence : more) {
      text += " }, { name = 's" + std::to_string(flow) + "', node = 'n', " +
              (essence == Essence::video ? "video.format = 'v', video" : "audio") +
              ".input = " + std::to_string(socket_of(flow)) + keys;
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
  const test::KnownIssue issue("studio.are_kept_apart(2, 3)");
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
  Spares studio(std::vector(18, Essence::audio), kByArrival);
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

// For the flows from 3 on.
std::vector<Essence> cameras(FlowId end) {
  std::vector<Essence> flows;
  while (3 + flows.size() < end) flows.insert(flows.end(), {Essence::video, Essence::audio});
  return flows;
}

TEST(SharedSound, OfThirtyCamerasKeepsItsCohortAndPlaysWithItsOwnAlone) {
  constexpr FlowId kEnd = 3 + 2 * 30;
  Spares studio(cameras(kEnd));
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

TEST(SharedSound, PlaysWithAPictureThatOnlyALaterCameraShowsItInStepWith) {
  for (const Nanos phase : {0ms, 12ms}) {
    Spares studio({Essence::video, Essence::video});
    studio.edges.inputs().pair(1, 0, false);
    studio.both({});
    studio.send(3, {.offset = 1'234'567'890, .phase = phase}, true);
    studio.send(4, {.delay = 200ms}, true);
    studio.play(3s);
    EXPECT_EQ(studio.are_kept_apart(1, 3), phase != 0ms);
    EXPECT_TRUE(studio.are_kept_apart(1, 4));
    EXPECT_FALSE(studio.are_kept_apart(1, 0));
  }
}

TEST(DelayedSound, OfASpareIsMarkedUntilItHasCaughtUpWithANewPhase) {
  constexpr int kDelay = 14'400;
  Spares studio({});
  studio.edges.inputs().pair(1, 0, false);
  studio.video({.until = 2s});
  studio.video({.from = 2s, .phase = 13ms});
  studio.audio({});
  Input& camera = *studio.edges.input(0);
  edge::AudioDelay delay(*studio.edges.input(1), studio.plant.flows[1].format);
  delay.set({{kBegin, kDelay}});
  int played = 0;
  for (PlantTime time = kBegin + 987ms; time < kBegin + 5s; time += 1ms) {
    studio.deliver(time + 1ms);
    Packet sound(4 * 48);
    Packet picture(studio.sent_format.max_frame_bytes());
    if (!delay.samples(sample_at(time), {}, sound) || time.time_since_epoch() % 40ms != 0ns ||
        !camera.picture(frame_at(time, {25, 1}), {}, picture) ||
        !delay.cohort(time).is_in_step_with(camera.cohort(time)))
      continue;
    ++played;
    ASSERT_EQ(wrapped_lead(wire::get32(picture.data()), wire::get32(sound.data())), kDelay);
  }
  EXPECT_GT(played, 60);
}

TEST(SharedSound, ThatArrivalPlacesIsMarkedBesideAPictureThatItsReportsPartItFrom) {
  Spares studio({Essence::video}, kByArrival);
  studio.edges.inputs().pair(1, 0, false);
  studio.send(0, {});
  studio.send(1, {.offset = 1'234'567'890, .delay = 30ms}, true);
  studio.send(3, {}, true);
  studio.play(1s);
  const Cohort first = studio.cohort_of(0);
  for (Nanos time = 1s; time < 4s; time += 40ms) {
    ASSERT_EQ(marked(studio.play(time)), 0);
    ASSERT_TRUE(studio.are_kept_apart(1, 3));
    ASSERT_EQ(studio.cohort_of(0), first);
  }
}

TEST(SharedSound, IsMarkedThoughARowOfNearTimingsLiesBetween) {
  Spares studio(std::vector(10, Essence::audio));
  studio.send(0, {.until = 2s}, true);
  for (FlowId flow = 3; flow < 13; ++flow)
    studio.send(flow, {.until = 2s, .offset = flow * 123'456'789, .delay = (flow - 3) * 2ms - 1ms}, true);
  studio.play(1500ms);
  EXPECT_FALSE(studio.are_kept_apart(3, 0));
  for (FlowId flow = 4; flow < 13; ++flow) EXPECT_TRUE(studio.are_kept_apart(flow, 0)) << flow;
}

// The sound is placed by the first camera, and is in step with the second. The third comes a frame later.
class ThreeCameras : public Spares {
 public:
  ThreeCameras() : Spares({Essence::video, Essence::video}) { edges.inputs().pair(1, 0, false); }

  // One stream stops at 2 s, and goes on like this.
  void send_all(FlowId changed, Nanos resumes, Nanos step) {
    for (const FlowId flow : {0, 1, 3, 4}) {
      const Nanos delay = flow == 4 ? 41ms : 1ms;
      send(flow, {.until = flow == changed ? 2s : 6s, .delay = delay});
      if (flow == changed) send(flow, {.from = resumes, .clock = step, .delay = delay});
    }
  }

  void expect_marked_beside_the_third_alone(Nanos from) {
    for (Nanos time = from; time < 5900ms; time += 40ms) {
      expect_nothing_wrong(play(time));
      // A picture that is off its phase is in step with nothing, for the three frames that show why.
      const auto plays_beside = [&](FlowId picture) {
        return !are_kept_apart(1, picture) &&
               is_vouched_for(plant, {picture, cohort_of(picture)}, {1, cohort_of(1)}, true);
      };
      ASSERT_TRUE((plays_beside(0) && plays_beside(3)) || (time > 2080ms && time < 2280ms)) << time / 1ms;
      ASSERT_FALSE(plays_beside(4)) << time / 1ms;
    }
  }
};

TEST(SharedSound, IsMarkedBesideTheSameCamerasAfterAStepOfAnyOneStream) {
  for (const FlowId flow : {0, 1, 3, 4}) {
    for (const Nanos step : {-37'000ms, -40ms, -10ms, 10ms, 30ms, 400ms}) {
      SCOPED_TRACE(testing::Message() << "flow " << flow << ", " << step / 1ms << " ms");
      ThreeCameras studio;
      studio.send_all(flow, 2s, step);
      studio.expect_marked_beside_the_third_alone(1s);
    }
  }
}

TEST(SharedSound, IsMarkedAgainAsSoonAsItOrTheCameraIsBackFromADropout) {
  for (const FlowId flow : {1, 4}) {
    for (Nanos back = 3500ms; back < 4s; back += 80ms) {
      SCOPED_TRACE(testing::Message() << "flow " << flow << ", " << back / 1ms << " ms");
      ThreeCameras studio;
      studio.send_all(flow, back, 0ns);
      studio.expect_marked_beside_the_third_alone(back + 160ms);
    }
  }
}

TEST(SharedSound, ThatIsPlacedByACamerasNewTimestampsIsJudgedByThem) {
  Spares studio({Essence::video});
  studio.edges.inputs().pair(1, 0, false);
  studio.video({.until = 2s});
  studio.both({.from = 2s, .clock = 40ms});
  studio.send(3, {});
  studio.play(4s);
  EXPECT_FALSE(studio.are_kept_apart(1, 0));
  EXPECT_TRUE(studio.are_kept_apart(1, 3));
}

TEST(SharedSound, KnownIssuePlaysBesideACameraThatSteppedWithItAfterItsOwnRestarts) {
  const test::KnownIssue issue("studio.are_kept_apart(1, 3)");
  Spares studio({Essence::video, Essence::video});
  studio.edges.inputs().pair(1, 0, false);
  for (const FlowId flow : {0, 1, 3}) {
    studio.send(flow, {.until = 2s});
    studio.send(flow, {.from = 2s, .until = 4500ms, .clock = 10ms});
    studio.send(flow, {.from = 4500ms, .until = 8s, .clock = 10ms, .ssrc = flow == 3 ? 1U : 2U});
  }
  studio.send(4, {.until = 8s});
  studio.play(4400ms);
  EXPECT_FALSE(studio.are_kept_apart(1, 3)) << "before the restart";
  studio.play(7900ms);
  EXPECT_FALSE(studio.are_kept_apart(1, 3));
}

// Each of the flows from 3 on has a timing of its own.
void send_lone_streams(Spares& studio, FlowId end) {
  for (FlowId flow = 3; flow < end; ++flow)
    studio.send(flow, {.until = 2s, .delay = flow * 100us, .phase = flow * 50us});
}

TEST(SharedSound, PlaysWithItsOwnPictureHoweverManyLoneStreamsThereAre) {
  constexpr FlowId kPicture = 160;
  constexpr FlowId kSound = kPicture + 1;
  std::vector flows(kSound - 3, Essence::video);
  flows.push_back(Essence::audio);
  Spares studio(flows);
  send_lone_streams(studio, kPicture);
  studio.edges.inputs().pair(kSound, kPicture, false);
  for (const FlowId flow : {kPicture, kSound}) studio.send(flow, {.from = 600ms, .until = 2s});
  for (Nanos time = 760ms; time < 2s; time += 40ms) {
    studio.play(time);
    ASSERT_FALSE(studio.are_kept_apart(kSound, kPicture));
    for (FlowId flow = 3; flow < kPicture; ++flow) ASSERT_TRUE(studio.are_kept_apart(kSound, flow)) << flow;
  }
}

TEST(SharedSound, KnownIssueThatFoundNoRankPlaysBesideAnUnrelatedCamera) {
  const test::KnownIssue issue("studio.are_kept_apart(flow, 0)");
  constexpr FlowId kEnd = 3 + 17;
  Spares studio(std::vector(kEnd - 3, Essence::audio));
  send_lone_streams(studio, kEnd);
  studio.edges.inputs().pair(1, 0, false);
  studio.both({.until = 2s, .clock = 100s});
  studio.play(1500ms);
  for (FlowId flow = 3; flow < kEnd; ++flow) EXPECT_FALSE(studio.are_kept_apart(flow, 0)) << flow;
}

TEST(SharedSound, KnownIssuePlaysWithItsOwnPictureHoweverManyCamerasThereAre) {
  const test::KnownIssue issue("studio.are_kept_apart(flow + 1, flow)");
  constexpr FlowId kEnd = 3 + 2 * 150;
  Spares studio(cameras(kEnd));
  for (FlowId flow = 3; flow < kEnd; flow += 2) {
    studio.edges.inputs().pair(flow + 1, flow, false);
    studio.send(flow, {.until = 400ms, .phase = flow * 50us});
    studio.send(flow + 1, {.until = 400ms});
  }
  studio.play(400ms);
  for (FlowId flow = 3; flow < kEnd; flow += 2) ASSERT_FALSE(studio.are_kept_apart(flow + 1, flow)) << flow;
}

}  // namespace
}  // namespace fabric::scripted
