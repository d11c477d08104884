// The body of POST /debug/faults, and what the faults that it gives then do to traffic.
#include <cassert>

#include "host/faults/injector.h"
#include "plant/load.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace fabric;
  static const Plant plant = load_plant(FABRIC_SOURCE_DIR "/drills/plants/small.toml");
  constexpr TrueTime kNow{1'800'000'000s};
  FaultInjector injector(plant, 0, 1);
  try {
    for (const Fault& fault : parse_faults(plant, {reinterpret_cast<const char*>(data), size}, kNow)) {
      injector.add(fault);
    }
  } catch (const std::invalid_argument&) {
    return 0;
  }
  assert(injector.pass(0, Traffic::live, kNow, 64).at >= kNow);
  for (ProcessId from = 0; from < plant.processes.size(); ++from) {
    const auto passage = injector.pass_control(from, kNow);
    assert(!passage || passage->at >= kNow);
  }
  assert(injector.disk_delay(kNow) >= 0ns);
  return 0;
}
