#include "registry/state/bookings.h"

#include <algorithm>

namespace fabric::registry {

bool is_open(const pb::Booking& booking) {
  return std::ranges::any_of(booking.routes(),
                             [](const pb::Booking::Route& route) { return !is_final(route.end()); });
}

Bookings with_booking(Bookings bookings, const pb::Booking& booking) {
  bookings[booking.name()] = std::make_shared<const pb::Booking>(booking);
  if (is_open(booking)) return bookings;
  std::vector<BookingPtr> closed;
  for (const auto& [name, each] : bookings) {
    if (!is_open(*each)) closed.push_back(each);
  }
  std::ranges::stable_sort(closed, std::greater(), [](const BookingPtr& each) { return end_of(*each); });
  std::size_t routes = 0;
  for (std::size_t place = 0; place < closed.size(); ++place) {
    routes += closed[place]->routes().size();
    if (place >= kMaxOpenBookings || routes > kMaxBookedRoutes) bookings.erase(closed[place]->name());
  }
  return bookings;
}

}  // namespace fabric::registry
