// The bookings. The state holds them as an immutable value, so any thread may read a copy of the pointer.
#pragma once

#include <map>
#include <memory>

#include "base/time/instant.h"
#include "registry/state/stored.pb.h"

namespace fabric::registry {

// Each step of a booking stores the whole of it again, and all of them must fit in a backup.
inline constexpr std::size_t kMaxBookingRoutes = 500;
inline constexpr std::size_t kMaxOpenBookings = 1'000;
inline constexpr std::size_t kMaxBookedRoutes = 10'000;  // in the open ones, and as many again in the rest

using BookingPtr = std::shared_ptr<const pb::Booking>;
using Bookings = std::map<std::string, BookingPtr, std::less<>>;
using BookingsPtr = std::shared_ptr<const Bookings>;

inline PlantTime start_of(const pb::Booking& booking) { return PlantTime{Nanos{booking.start()}}; }

// A cancel ends it then, which may be before its start.
inline PlantTime end_of(const pb::Booking& booking) {
  return PlantTime{
      Nanos{booking.cancelled() != 0 ? std::min(booking.cancelled(), booking.end()) : booking.end()}};
}

inline bool is_final(const pb::Booking::Step& step) { return step.state() >= pb::Booking::Step::CUT; }

// Whether it may yet switch anything.
bool is_open(const pb::Booking& booking);

// Adds or replaces it. Past the limits, those that ended first are forgotten.
Bookings with_booking(Bookings bookings, const pb::Booking& booking);

}  // namespace fabric::registry
