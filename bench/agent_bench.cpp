// What the agent adds to each output frame when nothing changes.
#include <benchmark/benchmark.h>

#include "tests/registry/core/rig.h"

namespace fabric {
namespace {

void frame_with_no_change(benchmark::State& state) {
  test::Rig rig(R"(source = [{ name = "cam1" }]
                   destination = [{ name = "mon{1..250}", node = "out1", route = "cam1" }])");
  rig.start();
  Switcher& switcher = rig.agent(rig.process("out1"));
  const std::array<OutputLevel, 3> levels{};
  OutputFrame frame{.frame = rig.frame_in(0s), .levels = levels};
  while (state.KeepRunningBatch(250)) {
    for (frame.destination = 0; frame.destination < 250; ++frame.destination) {
      benchmark::DoNotOptimize(switcher.choose(frame.destination, frame.frame, false));
      switcher.played({}, frame);
    }
    ++frame.frame;
  }
}
BENCHMARK(frame_with_no_change);

}  // namespace
}  // namespace fabric
