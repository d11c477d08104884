// Keeps ordinary takes out of the room that bookings hold.
#pragma once

#include "registry/planning/context.h"

namespace fabric::registry {

BookedLoad& booked_load(Context& context);  // brought up to date

// A take has no end, so it meets every booking to come. It is refused the room of one that is due by its
// `instant`. Of a later one it is only warned, or nothing could use a link that is booked for next week.
std::string check_booked_room(Context& context, const SalvoRequest& request, const RouteRequest& route,
                              PlantTime instant, std::string& warning);

}  // namespace fabric::registry
