// What it costs to watch one second of a flow for silence, black and a freeze.
#include <benchmark/benchmark.h>

#include <random>

#include "node/core/content_watch.h"

namespace fabric {
namespace {

std::vector<std::uint8_t> noise(std::size_t size) {
  std::vector<std::uint8_t> bytes(size);
  std::ranges::generate(bytes, std::minstd_rand(1));
  return bytes;
}

// There are more pictures than the caches hold.
void second_of_1080p50(benchmark::State& state) {
  const Format format{.essence = Essence::video, .rate = {50, 1}, .width = 1920, .height = 1080, .depth = 10};
  const std::vector pictures(50, noise(format.max_frame_bytes()));
  ContentWatch watch(format, {});
  for (PlantTime now; state.KeepRunning();) {
    for (const auto& picture : pictures) watch.see(now += 20ms, picture);
  }
}
BENCHMARK(second_of_1080p50)->Unit(benchmark::kMicrosecond);

void second_of_16_channels(benchmark::State& state) {
  const Format format{.essence = Essence::audio, .rate = {50, 1}, .channels = 16, .sample_bytes = 3};
  const std::vector<std::uint8_t> run = noise(480 * format.instant_bytes());
  ContentWatch watch(format, {});
  for (PlantTime now; state.KeepRunning();) {
    for (int slot = 0; slot < 100; ++slot) watch.hear(now += 10ms, run);
  }
}
BENCHMARK(second_of_16_channels)->Unit(benchmark::kMicrosecond);

}  // namespace
}  // namespace fabric
