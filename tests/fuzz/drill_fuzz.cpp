// Drill files, and the events in them.
#include "lab/drill/event.h"
#include "plant/load.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace fabric;
  static const Plant plant = load_plant(FABRIC_SOURCE_DIR "/drills/plants/small.toml");
  try {
    const lab::Drill drill = lab::parse_drill({reinterpret_cast<const char*>(data), size}, "drill.toml");
    for (const lab::EventLine& line : drill.events) lab::parse_event(plant, line, plant.replicas.front());
  } catch (const std::invalid_argument&) {
  }
  return 0;
}
