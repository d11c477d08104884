// What a router's loss and return cost a process whose joins lead to every source node.
#include <benchmark/benchmark.h>

#include "plant/load.h"
#include "plant/paths.h"

namespace fabric {
namespace {

void lose_a_router(benchmark::State& state, const char* file, const char* self, const char* lost) {
  const Plant plant = load_plant(std::filesystem::path{FABRIC_SOURCE_DIR} / "plants" / file, 1);
  Paths paths(plant);
  const ProcessId at = plant.process_ids.at(self);
  bool up = true;
  while (state.KeepRunning()) {
    up = !up;
    for (const Port& port : plant.processes[plant.process_ids.at(lost)].ports)
      paths.set_link_up(port.link, up);
    for (const Process& node : plant.processes) {
      if (!node.flows.empty()) benchmark::DoNotOptimize(paths.upstream(at, node.flows[0], Plane::red));
    }
  }
}

BENCHMARK_CAPTURE(lose_a_router, one_border, "larkspur.toml", "room1-node01", "venue2-red-border");
BENCHMARK_CAPTURE(lose_a_router, one_core, "larkspur.toml", "room1-node01", "core-red2");
BENCHMARK_CAPTURE(lose_a_router, ten_border, "ten-larkspurs.toml", "r01-room1-node01",
                  "r02-venue2-red-border");
BENCHMARK_CAPTURE(lose_a_router, ten_core, "ten-larkspurs.toml", "r01-room1-node01", "r02-core-red2");

}  // namespace
}  // namespace fabric
