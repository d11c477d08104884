// What a receiver pays for stamps.
#include <benchmark/benchmark.h>

#include "clock/stamp.h"

namespace fabric {
namespace {

constexpr PlantTime kEnd{1'800'000'000s};

ClockStamp stamp_of() {
  return ClockStamp::of({.tenure = 1, .bound = 4us, .bridge = 1s, .confirmed = kEnd + 1ms});
}

void note_and_add(benchmark::State& state) {
  ClockLedger ledger(Plant{.processes = std::vector<Process>(2)});
  ledger.advance(kEnd);
  ClockStamp stamp = stamp_of();
  StampSpan span;
  for ([[maybe_unused]] auto round : state) {
    benchmark::DoNotOptimize(stamp);
    ledger.note(0, stamp, Plane::red);
    span.add(stamp);
    benchmark::DoNotOptimize(span);
  }
}
BENCHMARK(note_and_add);

void judge(benchmark::State& state) {
  ClockLedger ledger(Plant{.processes = std::vector<Process>(2)});
  ledger.advance(kEnd);
  std::array<StampSpan, 2> spans;
  for (ProcessId side = 0; side < 2; ++side) {
    const ProcessId node = side % state.range(0);
    const ClockStamp stamp = stamp_of();
    ledger.note(node, stamp, Plane::red);
    spans[side] = StampSpan(node);
    spans[side].add(stamp);
  }
  for ([[maybe_unused]] auto round : state) {
    benchmark::DoNotOptimize(spans);
    benchmark::DoNotOptimize(ledger.judge(spans[0], spans[1], kEnd - 20ms, kEnd));
  }
}
BENCHMARK(judge)->ArgName("clocks")->Arg(1)->Arg(2);

}  // namespace
}  // namespace fabric
