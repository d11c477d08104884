#include "node/edge/twins.h"

#include <gtest/gtest.h>

#include "base/wire/video.h"

namespace fabric::edge {
namespace {

TEST(Twins, EveryByteOfAPicturesPacketCounts) {
  Flow flow;
  flow.format = {.essence = Essence::video, .rate = {25, 1}};
  const std::vector<std::uint8_t> usual(1400, 0x40);
  const auto packet = [](std::uint16_t number, Bytes payload) {
    return Arrival{PlantTime{1'800'000'000s}, {.header = {.sequence = number}, .payload = payload}};
  };
  for (std::size_t at = wire::kSequenceBytes; at < usual.size(); ++at) {
    std::vector<std::uint8_t> other = usual;
    ++other[at];
    Twins twins(flow);
    twins.compare(0, 1, packet(1, usual));
    ASSERT_EQ(twins.compare(1, 1, packet(1, usual)).verdict, Twins::Verdict::same);
    twins.compare(0, 2, packet(2, usual));
    ASSERT_EQ(twins.compare(1, 2, packet(2, other)).verdict, Twins::Verdict::different) << at;
  }
}

}  // namespace
}  // namespace fabric::edge
