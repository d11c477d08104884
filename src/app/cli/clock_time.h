// Times as the plant's clock on the wall shows them, wherever the command is run.
#pragma once

#include "plant/time_zone.h"

namespace fabric::cli {

// A command speaks to one plant, whose answers name its zone. Until one has, it is UTC.
void learn_time_zone(const std::string& name);
const TimeZone& plant_time_zone();

// "2027-01-05 19:45:00.040" for a plant time given as SECONDS:NANOSECONDS.
std::string clock_time(const std::string& plant_time);

}  // namespace fabric::cli
