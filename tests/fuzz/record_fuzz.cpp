// The input amends the record of an edition. It is refused, or a router and a node take it up and carry on.
#include <spdlog/spdlog.h>

#include "app/roles/roles.h"
#include "control/control.pb.h"
#include "lab/sim/simulation.h"
#include "tests/fuzz/tiny_plant.h"
#include "tests/registry/core/rig.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace fabric;
  spdlog::set_level(spdlog::level::off);
  static const std::string sound = test::changed_record(parse_plant(test::kTiny));
  pb::Control message;
  message.set_edition(sound + std::string(reinterpret_cast<const char*>(data), size));
  try {
    // Rows that are all blank are sound, but slow.
    const auto plant = read_record(message.edition(), 0);
    if (plant->flows.size() + plant->sources.size() + plant->destinations.size() > 1000) return -1;
  } catch (const PlantError&) {
    return 0;
  }
  test::Rig rig("", test::kTiny);
  rig.start(10ms);
  for (const char* name : {"hub", "node"})
    rig.deliver(rig.process("reg"), rig.process(name), message.SerializeAsString());
  rig.run(100ms);
  return 0;
}
