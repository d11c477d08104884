// Formats and durations in words.
#pragma once

#include <optional>
#include <string>

#include "plant/plant.h"

namespace fabric {

std::string describe(Rate rate);             // "50", "59.94"
std::string describe(const Format& format);  // "160x90p25 8-bit", "L24 2-channel"
std::string describe_ms(Nanos time);         // "1.5 ms"

std::string describe_link(const Plant& plant, LinkId link);  // "core-red - studio-red"

// For example: the audio of "cam1"
std::string describe_flow(const Plant& plant, FlowId flow);

}  // namespace fabric
