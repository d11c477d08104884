// Pairs of histories in which every clock message is the same, byte for byte. One is sound and must play, and
// the other is misaligned. So no rule can mute just the second: see journal/unmeasurable.md.
#include "tests/clock/plants.h"

namespace fabric::test {
namespace {

// All that any clock sends, in order.
std::vector<std::uint8_t> messages_of(const std::function<void(Network&)>& history) {
  Plant plant = two_sites("5ms", 0);
  plant.processes[plant.process_ids.at("camera")].clock.drift_ppm = 0;  // or a step would round it by 1 ns
  Network network(std::move(plant));
  settle(network);
  std::vector<std::uint8_t> sent;
  for (const Process& process : network.plant().processes)
    network[process.name].tap = [&](Bytes message) { std::ranges::copy(message, std::back_inserter(sent)); };
  history(network);
  network.run(1s);
  return sent;
}

void blip(Network& network, const char* name, Nanos after, Nanos length) {
  Oscillator& oscillator = network[name].oscillator;
  oscillator.step(network.now() + after, 700us);
  oscillator.step(network.now() + after + length, -700us);
}

// Its router goes on sending, and those are stamped as they arrive, so the blip must fall between two.
TEST(Twins, LimitABlipWithinAStallCanChangeNoMessage) {
  const auto stall = [](Network& network) { network["camera"].paused_until = network.now() + 12ms; };
  const auto sound = messages_of(stall);
  int unseen = 0;
  int seen = 0;
  for (Nanos after = 0ms; after < 8ms; after += 1ms) {
    const auto misaligned = messages_of([&](Network& network) {
      stall(network);
      blip(network, "camera", after, 4ms);
    });
    ++(misaligned == sound ? unseen : seen);
  }
  EXPECT_GT(unseen, 0);
  EXPECT_GT(seen, 0);
}

}  // namespace
}  // namespace fabric::test
