// What a receiver gets from the two nodes of one destination.
#include <gmock/gmock.h>

#include <numeric>

#include "node/edge/output_sdp.h"
#include "tests/node/edge/edge_bench.h"

namespace fabric {
namespace {

// At this rate a frame's sound is no whole number of packets.
constexpr std::string_view kTwinsPlant = R"(house_rate = 59.94
registry = [{ name = "r" }]
node = [{ name = "a" }, { name = "b", address = "127.0.0.2" }]
[[destination]]
name = "d"
node = "a"
twin = "b"
video = { width = 16, height = 8, packets_per_frame = 2, output = [10, 12] }
audio.output = "239.1.1.1:20"
data.output = 30
)";

// By port, and then by sequence number.
using Received = std::map<std::uint16_t, std::map<std::uint16_t, Packet>>;

// `fate` gives each frame's mark, or nothing if the node skips it.
Received play_as_twin(const Plant& plant, const std::string& node,
                      const std::function<std::optional<Mark>(int)>& fate) {
  RecordingIo io;
  Edges edges(plant, plant.process_ids.at(node), io);
  const Destination& spec = plant.destinations[0];
  std::array<Packet, kOutputFramesKept> slots;
  for (int i = 0; i < 60; ++i) {
    const FrameNumber frame{107'892'107'893 + i};
    const SampleNumber first = first_sample(frame, spec.rate);
    Packet& bytes = slots[i % kOutputFramesKept];
    bytes.resize(spec.levels[1].format.instant_bytes() * (first_sample(frame + 1, spec.rate) - first));
    std::iota(bytes.begin(), bytes.end(),
              static_cast<std::uint8_t>(first.value * spec.levels[1].format.instant_bytes()));
    if (const std::optional<Mark> mark = fate(i)) {
      if (*mark != Mark::none) std::ranges::fill(bytes, 0);
      const OutputLevel levels[] = {{0, *mark, Bytes(bytes).first(spec.levels[0].format.max_frame_bytes())},
                                    {1, *mark, bytes},
                                    {kNoFlow, Mark::unrouted}};
      edges.write({.frame = frame, .due = spec.times().due(frame), .levels = levels});
    }
    for (int step = 1; step <= 20; ++step) edges.send(spec.times().due(frame) + step * 800us);
  }
  Received received;
  for (const std::uint16_t port : {10, 12, 20, 30}) {
    for (const Packet& packet : io.sent[port])
      received[port][wire::parse_rtp(packet)->header.sequence] = packet;
  }
  return received;
}

TEST(TwinOutputs, ATwinThatStartsLateStallsAndLacksMediaSendsOnlyWhatTheOtherDoes) {
  const Plant plant = parse_plant(std::string(kTwinsPlant));
  Received whole = play_as_twin(plant, "a", [](int) { return Mark::none; });
  Received broken = play_as_twin(plant, "b", [](int frame) -> std::optional<Mark> {
    if (frame < 3 || frame % 11 == 0) return std::nullopt;
    return frame % 7 == 0 ? Mark::missing : Mark::none;
  });
  EXPECT_FALSE(whole.contains(12));
  EXPECT_FALSE(broken.contains(10));
  for (const auto& [from_first, from_second] : {std::pair(10, 12), std::pair(20, 20), std::pair(30, 30)}) {
    EXPECT_THAT(broken[from_second], testing::IsSubsetOf(whole[from_first])) << from_first;
    EXPECT_GT(broken[from_second].size(), whole[from_first].size() / 2);
    EXPECT_LT(broken[from_second].size(), whole[from_first].size());
  }
}

TEST(TwinOutputs, OneThatWakesFromALongStallDropsWhatItHadQueued) {
  const Plant plant = parse_plant(std::string(kTwinsPlant));
  const Destination& spec = plant.destinations[0];
  const auto sent_after = [&](Nanos stall) {
    RecordingIo io;
    Edges edges(plant, plant.process_ids.at("a"), io);
    const FrameNumber frame{107'892'107'893};
    const Packet picture(spec.levels[0].format.max_frame_bytes());
    const OutputLevel levels[] = {{0, Mark::none, picture}, {1, Mark::missing}, {kNoFlow, Mark::unrouted}};
    edges.write({.frame = frame, .due = spec.times().due(frame), .levels = levels});
    edges.send(spec.times().due(frame) + stall);
    return io.sent[10].size();
  };
  EXPECT_GT(sent_after(20ms), 0);
  EXPECT_EQ(sent_after(100ms), sent_after(20ms));
  EXPECT_EQ(sent_after(2s), 0);
}

TEST(TwinOutputs, TheSdpAdmitsBothSenders) {
  const Plant plant = parse_plant(std::string(kTwinsPlant));
  const auto& levels = plant.destinations[0].levels;
  EXPECT_THAT(output_sdp(plant, 0, {levels.data(), levels.size()}, {}),
              testing::HasSubstr("incl IN IP4 239.1.1.1 127.0.0.1 127.0.0.2\r\n"));
}

TEST(TwinOutputs, ANodeCannotBeItsOwnTwin) {
  std::string text(kTwinsPlant);
  text.replace(text.find(R"(twin = "b")"), 10, R"(twin = "a")");
  EXPECT_THAT([&] { parse_plant(text); },
              testing::ThrowsMessage<PlantError>(testing::HasSubstr("another node")));
}

}  // namespace
}  // namespace fabric
