// The input is a run of packets, each behind its socket, the milliseconds since the last, and its length.
#include "node/edge/edges.h"
#include "tests/node/edge/edge_bench.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace fabric;
  static EdgeBench bench("59.94", ", interlaced = true");
  Edges edges(bench.plant, 1, bench.io);
  PlantTime now{1'800'000'000s};
  Packet out(kMaxDataBytes);
  for (Bytes rest(data, size); rest.size() >= 3 && rest.size() >= 3U + rest[2];
       rest = rest.subspan(3 + rest[2])) {
    now += rest[1] * rest[1] * 1ms;
    const Bytes packet = rest.subspan(3, rest[2]);
    edges.on_packet(now, 10 + rest[0] / 2 % 3 * 10 + rest[0] % 2, Packet(packet.begin(), packet.end()));
    edges.input(0)->picture(frame_at(now, bench.plant.house_rate), {}, out);
    edges.input(1)->samples(sample_at(now), {}, out);
    edges.input(2)->data(frame_at(now, bench.plant.house_rate), {}, out);
  }
  return 0;
}
