// The input is a script of well-formed packets: see hostile_packets.h.
#include "node/edge/edges.h"
#include "tests/node/edge/hostile_packets.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  if (fabric::scripted::play_hostile({data, size}) < 0) std::abort();
  return 0;
}
