// What it costs to encrypt a link's datagrams, and to check and decrypt them, by their size.
#include <benchmark/benchmark.h>

#include "host/security/derive.h"
#include "host/security/tunnel.h"

namespace fabric::security {
namespace {

void agree(Tunnel& caller, Tunnel& hub) {
  const TrueTime now{1s};
  for (std::string flight = caller.poll(now); !flight.empty();)
    flight = caller.on_handshake(now, as_bytes(hub.on_handshake(now, as_bytes(flight))));
}

void cross(benchmark::State& state, bool decrypts) {
  Tunnel caller(1, true, "secret");
  Tunnel hub(1, false, "secret");
  agree(caller, hub);
  const auto segment = static_cast<std::size_t>(state.range(0));
  const std::vector<std::uint8_t> batch(segment * state.range(1), 1);
  while (state.KeepRunning()) {
    caller.close(0, {batch, segment}, true, [&](Datagrams closed) {
      const MutableBytes arrived(const_cast<std::uint8_t*>(closed.bytes.data()), closed.bytes.size());
      if (decrypts && hub.open({}, 0, arrived, closed.segment).bytes.size() != batch.size())
        state.SkipWithError("it did not come through");
    });
  }
  state.SetBytesProcessed(state.iterations() * static_cast<std::int64_t>(batch.size()));
}

BENCHMARK_CAPTURE(cross, encrypt, false)->Args({100, 1})->Args({1446, 1})->Args({1446, 44})->Args({8946, 7});
BENCHMARK_CAPTURE(cross, both, true)->Args({100, 1})->Args({1446, 1})->Args({1446, 44})->Args({8946, 7});

void handshake_at_both_ends(benchmark::State& state) {
  while (state.KeepRunning()) {
    Tunnel caller(1, true, "secret");
    Tunnel hub(1, false, "secret");
    agree(caller, hub);
  }
}

BENCHMARK(handshake_at_both_ends);

}  // namespace
}  // namespace fabric::security
