// Dates as people write them.
#pragma once

#include "plant/time_zone.h"

namespace fabric {

// "2027-03-01 19:45", with seconds if wanted, by the zone's clock. Or ISO 8601 with its own offset. Nothing
// if it is no date. Throws std::invalid_argument for a time that the clocks skip, or read twice.
std::optional<PlantTime> read_date(const TimeZone& zone, std::string text);

}  // namespace fabric
