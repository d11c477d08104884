#include "mesh/tie_lines.h"

#include <gmock/gmock.h>

#include "host/faults/dice.h"
#include "tests/regions/compass.h"

namespace fabric {
namespace {

// The red border router of one region, and its tie line to another.
struct End {
  End(const std::string& region, const std::string& other, const Edits& edits = {})
      : plant(compass(region, edits)), self(plant.process_ids.at(region + "-red")), ties(plant, self) {
    const std::vector<Port>& ports = plant.processes[self].ports;
    port = std::ranges::find(ports, plant.process_ids.at(other + "-red"), &Port::peer) - ports.begin();
  }

  StreamId stream(const std::string& source, Plane plane = Plane::red) const {
    return Streams(plant).of(picture_of(plant, source), plane);
  }

  bool hears(const End& other) {
    wire::TrunkMessage message;
    other.ties.sign(other.port, message);
    return ties.hear(port, message);
  }

  Plant plant;
  ProcessId self;
  TieLines ties;
  PortId port = 0;
};

TEST(TieLine, EndsWhoseFilesDifferDoNotTalk) {
  End east("east", "west");
  EXPECT_TRUE(east.hears(End("west", "east")));
  EXPECT_FALSE(east.hears(End("west", "north")));
  EXPECT_FALSE(east.hears(End("west", "east", {east_has("imports = \"west-cam1\"")})));
  EXPECT_FALSE(east.ties.hear(east.port, {}));
}

TEST(TieLine, OnlyItsOwnExportsCanBeAskedOfARegion) {
  const Edits edits{east_has("imports = \"west-cam{2,5}\"")};
  End west("west", "east", edits);
  const End east("east", "west", edits);
  ASSERT_TRUE(west.hears(east));
  wire::TrunkMessage message;
  for (const StreamId stream :
       {east.stream("east-cam1"), east.stream("west-cam5", Plane::blue), 999U, east.stream("west-cam2")})
    message.add_wants()->set_stream(stream);
  message.add_link_states();
  west.ties.translate(west.port, message, {});
  ASSERT_EQ(message.wants_size(), 2);
  EXPECT_EQ(message.wants(0).stream(), west.stream("west-cam5", Plane::blue));
  EXPECT_EQ(message.wants(1).stream(), west.stream("west-cam2"));
  EXPECT_EQ(message.link_states_size(), 0);
}

TEST(TieLine, HellosInAnyPartsRestateExactlyWhatIsJoined) {
  End west("west", "north");
  const End north("north", "west");
  ASSERT_TRUE(west.hears(north));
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
      west.ties.translate(west.port, message, known);
      known.assign(message.hello().joined().begin(), message.hello().joined().end());
      rest = rest.subspan(part.size());
    }
    ASSERT_TRUE(std::ranges::equal(known, meant.bytes())) << round;
  }
}

// The west's id for a camera of the north is, in the east, that of no flow that may come from there.
TEST(TieLine, MediaIsRelabelledAndNothingElseGetsIn) {
  End east("east", "west");
  const End west("west", "east");
  ASSERT_TRUE(east.hears(west));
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
