// What the bookings put on each link, and when. It goes by the plant with every link up, since a truck that
// is off tonight has no path, and will have one tomorrow.
#pragma once

#include <set>

#include "control/timeline.h"
#include "registry/admission/admission.h"
#include "registry/state/bookings.h"

namespace fabric::registry {

// A booking's salvos are scheduled this long ahead. That is time for a cold fetch from anywhere, or for a new
// leader, and yet near enough that the locks and sources of that moment are the ones that count.
inline constexpr Nanos kBookingLead = 2s;

// Between names and ids. A route whose names the plant has lost has a refusal.
pb::Booking::Route name_route(const Plant& plant, const RouteRequest& route);
RouteRequest find_route(const Plant& plant, const pb::Booking::Route& route);

class BookedLoad {
 public:
  using Way = FlowTrees::Way;
  using Stream = std::pair<FlowId, Plane>;
  using Streams = std::set<Stream>;
  using Footprint = std::map<Way, Streams>;

  struct Hold {
    BookingPtr booking;
    std::vector<RouteRequest> routes;
    Footprint footprint;

    PlantTime start() const { return start_of(*booking); }
    PlantTime end() const { return end_of(*booking); }
    bool is_due(PlantTime time) const { return start() - kBookingLead <= time; }
  };

  // The load on one way, beside that of the bookings.
  struct Trial {
    Way way = 0;
    PlantTime from;
    PlantTime to = PlantTime::max();
    Streams beside = {};           // each counts once, even if it is booked too
    std::int64_t more = 0;         // bits a second
    std::string_view except = {};  // a booking that does not count
  };

  // A time from which a way would lack room.
  struct Shortage {
    Way way = 0;
    PlantTime from;
    std::int64_t need = 0;
    const std::vector<const Hold*>& holds;
    const std::map<Stream, int>& booked;
  };

  explicit BookedLoad(const Plant& plant) : plant_(plant) {}

  // It costs only what has changed. `catalog` stands for the plant's edition.
  void follow(const BookingsPtr& bookings, std::uint64_t catalog = 0);

  const std::map<std::string, Hold>& holds() const { return holds_; }  // of the open bookings
  Hold hold_of(BookingPtr booking);
  const std::vector<const Hold*>& holds_on(Way way) const;
  std::int64_t most_on(Way way);  // that they book at any one time

  // Whether a booking that is due has that flow for that destination.
  bool is_booked(DestinationId destination, FlowId flow, PlantTime now) const;

  std::vector<Way> ways_to(DestinationId destination, Stream stream);  // from the destination back
  std::int64_t rate_of(Stream stream) const;
  std::int64_t room_on(Way way) const;  // less what is set aside for other regions
  std::int64_t lent_on(Way way) const;

  // Gives `visit` each in the order of time, until that returns true.
  void find_shortages(const Trial& trial, const std::function<bool(const Shortage&)>& visit) const;
  std::string describe(const Shortage& shortage) const;

  // Why the plant could not play that route even with nothing else on it, or nothing.
  std::string check_alone(const RouteRequest& route);

 private:
  const Paths& intact();
  void add(Hold hold);
  void remove(const Hold& hold);
  void sweep(const Trial& trial, const std::function<bool(const Shortage&)>& visit) const;

  const Plant& plant_;
  std::uint64_t catalog_ = 0;
  BookingsPtr followed_;
  std::optional<Paths> intact_;
  std::optional<Admission> empty_;
  std::map<std::string, Hold> holds_;
  std::map<Way, std::vector<const Hold*>> by_way_;
  std::map<Way, std::int64_t> most_;
  std::multimap<DestinationId, std::pair<const Hold*, const RouteRequest*>> by_destination_;
};

// `the booking "a" of ada, from ... to ...`
std::string describe_booking(const Plant& plant, const pb::Booking& booking);

// For each open booking that could not have all its routes unless something changes, the cause. It walks
// every route of the plant, so keep it off the way of takes. `only` narrows it to one.
using TimelineOf = std::function<const Timeline&(DestinationId)>;
std::map<std::string, std::string> find_risks(const Plant& plant, BookedLoad& load,
                                              const TimelineOf& timeline_of, PlantTime now,
                                              const BookedLoad::Hold* only = nullptr);

}  // namespace fabric::registry
