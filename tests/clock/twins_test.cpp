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

// A router that went on sending would show it, since messages are stamped as they arrive.
TEST(Twins, LimitABlipWhileBothEndsStallChangesNoMessage) {
  const auto stall = [](Network& network) {
    for (const char* name : {"camera", "away"}) network[name].paused_until = network.now() + 12ms;
  };
  EXPECT_EQ(messages_of(stall), messages_of([&](Network& network) {
              stall(network);
              blip(network, "camera", 2ms, 8ms);
            }));
}

}  // namespace
}  // namespace fabric::test
