// Judges a request to make, change or cancel a booking. It asks nothing of any node, and minds no lock.
#pragma once

#include "registry/planning/context.h"
#include "registry/planning/plan.h"

namespace fabric::registry {

// Ends the name of who asked for a booking's own salvos. No client's name ends so.
inline constexpr std::string_view kByBooking = " (booking)";

struct BookingVerdict {
  SalvoResult result;   // if it is accepted, any reason is a warning
  pb::Booking booking;  // as it is then to be
};

BookingVerdict judge_booking(Context& context, const std::shared_ptr<const SalvoRequest>& request);

// Whether its start has been acted on, or may be at any moment.
bool has_begun(const pb::Booking& booking, PlantTime now);

// Ends it now. One that has not begun is closed by this, and switches nothing.
void cancel_booking(pb::Booking& booking, const std::string& who, PlantTime now);

// The route by which a booked one ends: its levels get `then`, or nothing if that is not given or lacks them.
RouteRequest route_after(const Plant& plant, const RouteRequest& booked, const std::string& then);

}  // namespace fabric::registry
