// Bookings, as lists, metrics and backups show them.
#pragma once

#include <boost/json/value.hpp>

#include "registry/evidence/status.h"
#include "web/api/json_text.h"

namespace fabric::api {

enum class BookingStage : std::uint8_t { booked, starting, started, ending, ended, missed, cancelled };
inline constexpr std::string_view kBookingWords[] = {"booked", "starting", "started",  "ending",
                                                     "ended",  "missed",   "cancelled"};

struct SeenBooking {
  registry::BookingPtr booking;
  BookingStage stage = BookingStage::booked;
  std::string trouble;  // what has gone wrong, or will unless something changes

  bool is_in_trouble() const { return !trouble.empty() && stage < BookingStage::ended; }
};

std::vector<SeenBooking> survey_bookings(const StatusSnapshot& status);  // in the order of their starts

void back_up_bookings(JsonText& json, const registry::Bookings& bookings);
registry::Bookings read_bookings(const boost::json::value& backed_up);  // throws BadRequest

}  // namespace fabric::api
