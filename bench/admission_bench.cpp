// What the plant file, paths and admission cost, on one Larkspur and on ten.
#include <benchmark/benchmark.h>

#include "plant/load.h"
#include "plant/seeded.h"
#include "registry/admission/admission.h"

namespace fabric {
namespace {

Plant reference_plant(const benchmark::State& state) {
  return load_plant(state.range(0) == 1 ? FABRIC_SOURCE_DIR "/plants/larkspur.toml"
                                        : FABRIC_SOURCE_DIR "/plants/ten-larkspurs.toml");
}

struct Playing {
  explicit Playing(const benchmark::State& state) : plant(reference_plant(state)) {
    for (DestinationId id = 0; id < plant.destinations.size(); ++id) {
      for (const FlowId flow : plant.destinations[id].first_route) admission.reserve(id, flow, Use::playing);
    }
  }

  Plant plant;
  Paths paths{plant};
  Admission admission{plant, paths};
};

void load(benchmark::State& state) {
  while (state.KeepRunning()) benchmark::DoNotOptimize(reference_plant(state));
}

// 500 routes are checked and reserved. Each takes what another destination nearby plays, or any source.
void salvo(benchmark::State& state) {
  Playing playing(state);
  const Plant& plant = playing.plant;
  SeededDraws draws(1);
  std::vector<std::pair<DestinationId, Route>> routes(500);
  while (state.KeepRunning()) {
    state.PauseTiming();
    for (auto& [id, route] : routes) {
      for (const FlowId flow : route) playing.admission.release(id, flow, Use::planned);
      id = draws.next() % plant.destinations.size();
      route = state.range(1) == 1 ? plant.destinations[id / 9000 * 9000 + draws.next() % 9000].first_route
                                  : plant.sources[draws.next() % plant.sources.size()].flows;
    }
    state.ResumeTiming();
    for (const auto& [id, route] : routes) {
      if (!playing.admission.check(id, route).refusal.empty()) state.SkipWithError("a route was refused");
      for (const FlowId flow : route) playing.admission.reserve(id, flow, Use::planned);
    }
  }
}

void link_change(benchmark::State& state) {
  Playing playing(state);
  const LinkId link = playing.plant.processes[playing.plant.destinations[0].node].ports[0].link;
  while (state.KeepRunning()) {
    playing.paths.set_link_up(link, !playing.paths.link_up(link));
    benchmark::DoNotOptimize(playing.admission.load(link));
  }
}

BENCHMARK(load)->ArgName("larkspurs")->Arg(1)->Arg(10)->Unit(benchmark::kMillisecond);
BENCHMARK(salvo)
    ->ArgNames({"larkspurs", "popular"})
    ->ArgsProduct({{1, 10}, {1, 0}})
    ->Unit(benchmark::kMillisecond);
BENCHMARK(link_change)->ArgName("larkspurs")->Arg(1)->Arg(10)->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace fabric
