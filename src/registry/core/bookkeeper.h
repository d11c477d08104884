// The leader's part in bookings: it makes their entries, and sends their salvos when they fall due. Each
// booking has one thing under way at a time, so every entry can hold the whole of it.
#pragma once

#include "registry/core/booking_steps.h"
#include "registry/core/proposals.h"
#include "registry/core/request_queue.h"
#include "registry/planning/planner.h"

namespace fabric::registry {

class Bookkeeper {
 public:
  Bookkeeper(Context& context, const UnderWay& under_way, Planner& planner, Proposals& proposals,
             RequestQueue& queue)
      : context_(context), under_way_(under_way), planner_(planner), proposals_(proposals), queue_(queue) {}

  std::optional<Wait> consider(const ForwardedRequest& forwarded);  // to book or unbook
  void poll();
  void on_deposed();

 private:
  bool is_busy(const pb::Booking& booking) const;
  void cancel_if_forbidden(const BookedLoad::Hold& hold);
  void advance(const BookedLoad::Hold& hold);
  std::optional<SalvoRequest> prepare(BookingSteps& steps, BookedEdge edge, PlantTime due);
  void send(SalvoRequest request, bool cancel);
  void store(const pb::Booking& booking);

  Context& context_;
  const UnderWay& under_way_;
  Planner& planner_;
  Proposals& proposals_;
  RequestQueue& queue_;
  bool editing_ = false;                          // each is judged beside all that came before it
  std::set<std::string> storing_;                 // by name
  std::map<SalvoKey, SteadyTime> sent_;           // salvos and cancels, until they lapse
  std::map<std::string, SteadyTime> rest_until_;  // of those whose takes were refused
  SteadyTime next_look_;
  UsersPtr users_;  // by which the bookings were last judged
};

}  // namespace fabric::registry
