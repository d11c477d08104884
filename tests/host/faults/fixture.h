// A plant with a short and a long way from `in` to the replica, and faults written as JSON.
#pragma once

#include "host/faults/fault.h"
#include "plant/load.h"

namespace fabric {

inline constexpr TrueTime kStart{1'000'000s};

inline const Plant& two_ways() {
  static const Plant plant = parse_plant(R"(
    formats.mono = { channels = 1, encoding = "L16", packet_time = "1ms" }
    registry = [{ name = "reg", site = "room" }]
    router = [{ name = "{near,far}", site = "core" }]
    node = [{ name = "in", site = "venue" }]
    link = [{ a = "near", b = "{in,reg}", plane = "red", delay = "1ms" },
            { a = "far", b = "{in,reg}", plane = "blue", delay = "4ms" }]
    source = [{ name = "mic", node = "in", audio = "mono" }]
  )");
  return plant;
}

inline ProcessId id_of(const std::string& name) { return two_ways().process_ids.at(name); }
inline Fault fault(std::string_view json) { return parse_faults(two_ways(), json, kStart).at(0); }

}  // namespace fabric
