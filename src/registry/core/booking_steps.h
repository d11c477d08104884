// What is to happen next to each route of a booking. It follows from the log and the time, so a new leader
// carries on where the last one stopped.
#pragma once

#include "registry/planning/booked_room.h"
#include "registry/planning/under_way.h"

namespace fabric::registry {

// A booking's salvos are numbered, and the number rises only once the log holds the last one. So none is sent
// twice, whoever leads.
std::string next_salvo_id(const pb::Booking& booking);

// As the history names who asked.
std::string sender_for(const pb::Booking& booking);

enum class BookedEdge : std::uint8_t { start, end };

class BookingSteps {
 public:
  BookingSteps(Context& context, const UnderWay& under_way, const BookedLoad::Hold& hold)
      : booking(*hold.booking), context_(context), under_way_(under_way), hold_(hold), now_(context.time()) {}

  // Notes what the history says of its salvos.
  void follow_record();

  // Notes the routes that are to be left alone, and gives the takes that are due for the rest, by place.
  std::map<int, RouteRequest> takes_due(BookedEdge edge);

  // The take was tried and refused, for now.
  void note_refusal(BookedEdge edge, int place, const std::string& reason);

  // The end cannot have `then`, for that reason.
  void note_disconnect(int place, const std::string& reason);

  // Its end has gone out, so any take that is due only follows that up.
  bool has_sent_end(int place) const { return booking.routes(place).end().state() == Step::SENT; }

  // A start that is to cut after the booking's end, or an end that is to take off another's source.
  std::optional<std::string> salvo_to_cancel() const;
  bool has_changed() const { return changed_; }

  pb::Booking booking;

 private:
  using Step = pb::Booking::Step;

  Step& step_of(BookedEdge edge, int place);
  void set(Step& step, Step::State state, const std::string& reason, std::optional<PlantTime> time = {});
  void note_sent(const Record& salvo);
  void follow(BookedEdge edge, int place);
  void follow_end_cut(int place, const SalvoResult& salvo, const RouteResult& cut);
  bool would_displace(int place) const;
  bool end_awaits_absent_source(int place) const;
  std::optional<RouteRequest> sequel_to_end(int place) const;
  bool is_being_restored(DestinationId destination) const;
  bool is_to_release(int place, std::size_t level) const;
  std::optional<RouteRequest> start_take(int place);
  std::optional<RouteRequest> end_take(int place);
  bool is_held_by_lock(Step& step, DestinationId destination, PlantTime due);
  bool was_switched_by_hand(const RouteRequest& route) const;
  FlowId booked_next(DestinationId destination, std::size_t level) const;

  Context& context_;
  const UnderWay& under_way_;
  const BookedLoad::Hold& hold_;
  PlantTime now_;
  bool changed_ = false;
};

}  // namespace fabric::registry
