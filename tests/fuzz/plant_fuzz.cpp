#include "plant/load.h"
#include "registry/admission/check_plant.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string_view text(reinterpret_cast<const char*>(data), size);
  if (text.find("sdp") != std::string_view::npos) return -1;  // it would open files
  try {
    const bool divided = text.find("[[region]]") != std::string_view::npos;
    const fabric::Plant plant =
        fabric::parse_plant({"plant", std::string(text), {}, divided ? "east" : ""}, 0);
    if (plant.flows.size() + plant.destinations.size() < 1000) fabric::check_plant(plant);
  } catch (const fabric::PlantError&) {
  }
  return 0;
}
