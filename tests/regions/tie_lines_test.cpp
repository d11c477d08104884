#include "mesh/tie_lines.h"

#include <gmock/gmock.h>

#include "host/faults/dice.h"
#include "plant/paths.h"
#include "tests/regions/compass.h"

namespace fabric {
namespace {

// The red border router of one region, and its tie line to another.
struct End {
  End(const std::string& region, const std::string& other, const Edits& edits = {}, std::uint64_t life = 1)
      : plant(compass(region, edits)), self(plant.process_ids.at(region + "-red")), ties(plant, self, life) {
    const std::vector<Port>& ports = plant.processes[self].ports;
    port = std::ranges::find(ports, plant.process_ids.at(other + "-red"), &Port::peer) - ports.begin();
  }

  StreamId stream(const std::string& source, Plane plane = Plane::red) const {
    return Streams(plant).of(picture_of(plant, source), plane);
  }

  // One message from the other end, with any part of its manifest that is due. It may be lost.
  bool hears(End& other, bool is_lost = false) {
    wire::TrunkMessage message;
    message.mutable_hello()->set_hears_you(true);
    other.ties.tell(other.port, message, 100);
    if (!is_lost) receive(other, message, std::vector<std::uint8_t>(Streams(plant).count()));
    return message.hello().hears_you();
  }

  void receive(const End& from, wire::TrunkMessage& message, Bytes joined = {}) {
    from.ties.sign(from.port, message);
    ties.translate(now += 40ms, port, message, joined);
  }

  bool meets(End& other) {
    for (int turn = 0; turn < 20; ++turn) {
      hears(other);
      other.hears(*this);
    }
    return hears(other) && other.hears(*this);
  }

  // What it takes a want from the other end to be for.
  std::optional<StreamId> asked_by(const End& other, const std::string& source) {
    wire::TrunkMessage message;
    message.add_wants()->set_stream(other.stream(source));
    receive(other, message);
    return message.wants().empty() ? std::nullopt : std::optional(message.wants(0).stream());
  }

  LocalTime now;
  Plant plant;
  ProcessId self;
  TieLines ties;
  PortId port = 0;
};

TEST(TieLine, EndsWhoseFilesDifferShareOnlyWhatBothKnow) {
  End west("west", "east", {{"cam{1..6}", "cam{9,6,5,4,3,2}"}, {"route = \"{region}-cam{1..6}\"", ""}});
  End east("east", "west");
  ASSERT_TRUE(west.meets(east));
  EXPECT_EQ(west.asked_by(east, "west-cam2"), west.stream("west-cam2"));
  EXPECT_EQ(west.asked_by(east, "west-cam1"), std::nullopt);
  east.ties.follow(Paths(east.plant));
  EXPECT_EQ(east.ties.absent_imports(), east.plant.sources[east.plant.source_ids.at("west-cam1")].flows);

  End repacked("west", "east", {{"packets_per_frame = 6", "packets_per_frame = 9"}}, 2);
  ASSERT_TRUE(repacked.meets(east));
  EXPECT_EQ(repacked.asked_by(east, "west-cam2"), std::nullopt);
}

// The east would take the media for the flows that had those ids before.
TEST(TieLine, AnEndThatHasStartedAgainServesNothingUntilTheOtherKnows) {
  End west("west", "east");
  End east("east", "west");
  ASSERT_TRUE(west.meets(east));
  End again("west", "east", {{"cam{1..6}", "cam{6,1,2,3,4,5}"}}, 2);
  for (int turn = 0; turn < 100; ++turn) {
    EXPECT_FALSE(again.hears(east));
    ASSERT_EQ(again.asked_by(east, "west-cam2"), std::nullopt);
  }
  ASSERT_TRUE(again.meets(east));
  EXPECT_FALSE(east.hears(west));  // a late one of the life before
  EXPECT_TRUE(east.hears(again));
  EXPECT_EQ(again.asked_by(east, "west-cam2"), again.stream("west-cam2"));
}

TEST(TieLine, NewsOfAbsentFlowsGetsThroughAnyLoss) {
  End west("west", "east");
  End east("east", "west");
  const Paths paths(east.plant);
  Dice dice(3);
  for (int round = 0; round < 50; ++round) {
    std::vector<FlowId> absent;
    std::vector<FlowId> expected;
    for (int camera = 1; camera <= 6; ++camera) {
      if (dice.chance(0.5)) continue;
      absent.push_back(picture_of(west.plant, "west-cam" + std::to_string(camera)));
      expected.push_back(picture_of(east.plant, "west-cam" + std::to_string(camera)));
    }
    west.ties.set_absent(absent);
    for (int turn = 0; turn < 60; ++turn) {
      east.hears(west, turn < 20 && dice.chance(0.5));
      west.hears(east, turn < 20 && dice.chance(0.5));
    }
    east.ties.follow(paths);
    ASSERT_EQ(east.ties.absent_imports(), expected) << round;
  }
}

TEST(TieLine, OnlyItsOwnExportsCanBeAskedOfARegion) {
  const Edits edits{east_has("imports = \"west-cam{2,5}\"")};
  End west("west", "east", edits);
  End east("east", "west", edits);
  ASSERT_TRUE(west.meets(east));
  wire::TrunkMessage message;
  for (const StreamId stream :
       {east.stream("east-cam1"), east.stream("west-cam5", Plane::blue), 999U, east.stream("west-cam2")})
    message.add_wants()->set_stream(stream);
  message.add_link_states();
  west.receive(east, message);
  ASSERT_EQ(message.wants_size(), 2);
  EXPECT_EQ(message.wants(0).stream(), west.stream("west-cam5", Plane::blue));
  EXPECT_EQ(message.wants(1).stream(), west.stream("west-cam2"));
  EXPECT_EQ(message.link_states_size(), 0);
}

TEST(TieLine, HellosInAnyPartsRestateExactlyWhatIsJoined) {
  End west("west", "north");
  End north("north", "west");
  ASSERT_TRUE(west.meets(north));
  Dice dice(7);
  std::vector<std::uint8_t> known((Streams(west.plant).count() + 7) / 8);
  for (int round = 0; round < 200; ++round) {
    StreamSet joined{Streams(north.plant)};
    StreamSet meant{Streams(west.plant)};
    for (int camera = 1; camera <= 6; ++camera) {
      for (const Plane plane : kPlanes) {
        if (dice.chance(0.5)) continue;
        joined.add(north.stream("west-cam" + std::to_string(camera), plane));
        meant.add(west.stream("west-cam" + std::to_string(camera), plane));
      }
    }
    for (Bytes rest = joined.bytes(); !rest.empty();) {
      const Bytes part = rest.first(1 + dice.below(rest.size()));
      wire::TrunkMessage message;
      message.mutable_hello()->set_first_byte(joined.bytes().size() - rest.size());
      message.mutable_hello()->set_byte_count(part.size());
      message.mutable_hello()->mutable_joined()->assign(part.begin(), part.end());
      west.receive(north, message, known);
      known.assign(message.hello().joined().begin(), message.hello().joined().end());
      rest = rest.subspan(part.size());
    }
    ASSERT_TRUE(std::ranges::equal(known, meant.bytes())) << round;
  }
}

// The west's id for a camera of the north is, in the east, that of no flow that may come from there.
TEST(TieLine, MediaIsRelabelledAndNothingElseGetsIn) {
  End east("east", "west");
  End west("west", "east");
  ASSERT_TRUE(east.meets(west));
  constexpr std::size_t kRun = wire::kRunLabelBytes + 8;
  std::vector<std::uint8_t> datagram(wire::kKindBytes + 3 * kRun, 1);
  for (std::size_t at = wire::kKindBytes;
       const StreamId stream :
       {west.stream("west-cam4", Plane::blue), west.stream("west-cam1"), west.stream("north-cam1")})
    wire::write_label(&datagram[std::exchange(at, at + kRun)],
                      {.stream = stream, .packet_bytes = 8, .count = 1});
  east.ties.relabel(east.port, {datagram, datagram.size()});
  std::array<wire::Run, 3> runs;
  wire::Run* end = runs.data();
  EXPECT_FALSE(wire::read_runs(Bytes(datagram).subspan(wire::kKindBytes), Streams(east.plant).count(), end));
  ASSERT_EQ(end - runs.data(), 2);
  EXPECT_EQ(runs[0].stream, east.stream("west-cam4", Plane::blue));
  EXPECT_EQ(runs[1].stream, east.stream("west-cam1"));
}

}  // namespace
}  // namespace fabric
