// Trunk datagrams, at a router and at a node: labels, control messages, and each essence's payload.
#include "mesh/station.h"
#include "node/core/feeds.h"
#include "plant/load.h"
#include "tests/base/io/silent_io.h"

namespace fabric {
namespace {

constexpr std::string_view kPlant = R"(
formats.small = { width = 8, height = 4, depth = 10, packets_per_frame = 2 }
formats.mono = { channels = 1, encoding = "L16", packet_time = "125us" }
registry = [{ name = "reg" }]
router = [{ name = "hub" }]
node = [{ name = "{in,out}" }]
link = [{ a = "{in,out,reg}", b = "hub" }]
source = [{ name = "cam", node = "in", video = "small", audio = "mono", data = true }]
destination = [{ name = "mon", node = "out", video = "small", audio = "mono", data = true, link_offset = "40ms" }]
)";

// Relays like a router, and stores like a node.
class Target final : public Station {
 public:
  Target(const Plant& plant, Io& io, LocalTime now)
      : Station(plant, plant.process_ids.at("hub"), io, now), streams_(plant), ledger_(plant) {
    for (const Flow& flow : plant.flows)
      feeds_.emplace_back(packings_.emplace_back(flow.format), 80ms, PacketNumber{65536});
  }

  void on_trunk(LocalTime now, PortId port, Datagrams datagrams, const BufferHold& hold) override {
    forwarder().keep(now, hold);
    const auto take = [&](std::span<const Run> runs, bool live) {
      for (const Run& run : runs) {
        live ? forwarder().forward_live(run) : forwarder().forward_backlog(now, run, hold);
        ledger_.note(run.stream % 4, {run.stamp}, streams_.plane(run.stream));
        feeds_[streams_.flow(run.stream)].store(run);
      }
    };
    receive(
        now, port, datagrams, [](StreamId) {}, take);
  }

 private:
  LocalTime work(LocalTime, bool) override { return LocalTime::max(); }

  Streams streams_;
  ClockLedger ledger_;
  std::deque<Packing> packings_;
  std::vector<Feed> feeds_;
};

}  // namespace
}  // namespace fabric

// The input is a series of datagrams, each behind a byte for its port and a byte for its size.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace fabric;
  static const Plant plant = parse_plant(kPlant);
  test::SilentIo io;
  LocalTime now{1'800'000'000s};
  Target target(plant, io, now);
  // A control message counts only if it is signed, and media only after one that was.
  wire::TrunkMessage signature;
  Kinship(plant.edition).sign(0, signature);
  const std::string sign = signature.SerializeAsString();
  std::vector<std::uint8_t> greeting{static_cast<std::uint8_t>(wire::TrunkKind::control)};
  greeting.insert(greeting.end(), sign.begin(), sign.end());
  for (PortId port = 0; port < 3; ++port) target.on_trunk(now, port, {greeting, greeting.size()}, {});
  for (Bytes rest(data, size); rest.size() > 2; now += 5ms) {
    const Bytes datagram = rest.subspan(2, std::min<std::size_t>(rest[1], rest.size() - 2));
    const auto copy = std::make_shared<std::vector<std::uint8_t>>(datagram.begin(), datagram.end());
    if (datagram.size() > 1 && datagram[0] == greeting[0])
      copy->insert(copy->begin() + 1, sign.begin(), sign.end());
    target.on_trunk(now, rest[0] % 3, {*copy, copy->size()}, copy);
    target.poll(now);
    rest = rest.subspan(2 + datagram.size());
  }
  return 0;
}
