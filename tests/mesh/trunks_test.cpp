#include "mesh/trunks.h"

#include <gmock/gmock.h>

#include "plant/load.h"
#include "tests/base/io/silent_io.h"

namespace fabric {
namespace {

struct Unpacker final : test::SilentIo {
  void send_trunk(PortId, Lane, Datagrams datagrams) override {
    bytes += datagrams.bytes.size();
    wire::for_each_datagram(datagrams, [&](wire::TrunkKind, Bytes body) {
      EXPECT_TRUE(
          wire::for_each_packet(body, 2, [&](StreamId, Bytes packet) { sizes.push_back(packet.size()); }));
    });
  }

  std::size_t bytes = 0;
  std::vector<std::size_t> sizes;
};

TEST(Trunks, PadDatagramsOnlyToTheFullest) {
  const Plant plant = parse_plant(R"(
    registry = [{ name = "r" }]
    router = [{ name = "hub" }]
    link = [{ a = "r", b = "hub" }])");
  Unpacker io;
  Trunks trunks(plant, 0, io, {});
  const std::array<std::uint8_t, 1000> packet{};
  for (const std::size_t size : {1000, 900, 100, 800}) trunks.live(0).add(1, {packet.data(), size});
  trunks.flush_live();
  EXPECT_THAT(io.sizes, testing::ElementsAre(1000, 900, 100, 800));
  EXPECT_EQ(io.bytes, 2 * (1 + 904 + 104) + 1 + 804);
}

}  // namespace
}  // namespace fabric
