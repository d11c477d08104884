// Whether the network can carry a route, and how soon.
#pragma once

#include <functional>
#include <string>

#include "control/steady.h"
#include "plant/readiness.h"
#include "registry/admission/books.h"
#include "registry/admission/worst_ways.h"

namespace fabric {

// What a join with backfill needs on the faster surviving plane that is in time.
struct Fetch {
  Nanos round_trip{0};       // worst delays and jitter, to the first hop where the flow is playing
  std::uint32_t hops = 0;    // links to that hop; 0 if the node has the flow already
  Plane plane = Plane::red;  // for one flow
  bool hurried = false;      // so word must reach the source, though the flow plays nearer
  Nanos spared{0};           // of the round trip to the source, by its playing nearer
};

// What one route must fetch of the past.
struct Backfill {
  Nanos depth{0};     // if it cuts as soon as a round trip allows; 0 if its node has the flows
  Nanos on_links{0};  // behind earlier salvos, and this one's earlier routes
};

struct Admitted {
  std::string refusal;       // the cause; empty if the route is admitted
  bool unreachable = false;  // the only cause is that no plane has a path just now
  bool slow = false;         // or that its paths measure too long or too narrow just now
  bool full = false;         // the cause is that a link lacks capacity
  bool two_clocks = false;   // its flows come from more than one node
  Fetch fetch;               // the longest round trip and the most hops among its flows
};

// Of a route, once links that are down have come back.
struct Outlook {
  std::string refusal;      // why it would not fit, or nothing
  bool overbooked = false;  // it would cross a link that cannot carry all that is reserved
};

// Follows `paths`: after a link changes, the next call moves the reservations concerned.
class Admission {
 public:
  Admission(const Plant& plant, const Paths& paths);

  void take_edition();  // the plant has become its next edition, and the paths have followed

  // Whether a router has a standby flow. Unset on a plant with none.
  std::function<bool(ProcessId router, FlowId flow, Plane plane)> is_standing_by;

  // `route` is the whole route as it would be after the change, with kNoFlow on empty levels. Checks formats,
  // that a plane brings it within the link offset, and that the flows fit beside all that is reserved.
  // Reserves nothing, so reserve each admitted route of a salvo before checking the next.
  Admitted check(DestinationId destination, const Route& route);

  Outlook check_prospects(DestinationId destination, const Route& route);

  // For check_prospects: see Books.
  void assume_worst(std::span<const Unsettled> flows) { books_.assume_worst(flows); }
  void clear_assumptions() { books_.clear_assumptions(); }

  // Whether every link could carry this many more of the plant's heaviest flow, in both planes.
  bool has_room_anywhere(std::size_t flows);
  std::int64_t sure_room() { return books_.sure_room(); }

  // If this many flows would hardly be noticed by any link or process, a salvo of them needs no tree. Then
  // this gives the verdict of `check`, with the fetch from the source by the slowest way, and with time for
  // the backfill of them all. It gives nothing if it cannot be sure that the route is admitted.
  std::optional<Admitted> check_roughly(DestinationId destination, const Route& route, std::size_t flows);

  // The flows of one salvo share each link's spare capacity for their backfill, and each process's time. Call
  // `add_backfill` after each check that admits a route and before its flows are reserved.
  void begin_salvo(SteadyTime now = {});
  Backfill add_backfill(DestinationId destination, Fetch fetch);
  Nanos time_for(Backfill backfill) const;  // once all the salvo's routes are added

  // Live media never waits for backfill. So if the salvo's flows would take the room that an earlier one's
  // frame rests on, they must not be joined for this long.
  Nanos wait_to_join() const { return wait_to_join_; }

  // The salvo's joins are leaving, and later salvos' queue behind them. Its room is kept for `guarded`,
  // unless that leaves the time, after `fetch`, to do without backfill.
  void start_backfill(Nanos guarded, Nanos fetch);

  // Counted, so each needs one release with the same `use`. They never refuse, and they ignore kNoFlow.
  // Reserve a take's flows as `planned`, and keep the old ones until it has fired: both then count.
  void reserve(DestinationId destination, FlowId flow, Use use);
  void release(DestinationId destination, FlowId flow, Use use);
  void turn(DestinationId destination, FlowId flow, Use to);  // a reservation of the other use

  // A reservation that will have ended by the time that links come back. Keep it again before it is released,
  // or a link changes.
  void let_go(DestinationId destination, FlowId flow);
  void keep(DestinationId destination, FlowId flow);

  // Those five are put off: see Books.
  void hand_over(Io& io) { books_.hand_over(io); }
  const FlowTrees& trees() { return books_.trees(); }
  std::uint64_t changes() const { return books_.changes(); }

  // None if no plane has a path.
  std::optional<Fetch> fetch_time(DestinationId destination, FlowId flow, bool two_clocks = false);

  // Reserved bits a second, on the link's busier direction.
  std::int64_t load(LinkId link);

 private:
  struct Guard {
    SteadyTime until;
    std::int64_t room = 0;  // the spare capacity that a salvo's backfill counts on
  };

  // The backfill on one way.
  struct Queue {
    SteadyTime busy_until;  // with that of earlier salvos
    Nanos own{0};           // how long this salvo's takes
    std::int64_t room = 0;  // in this much spare capacity
    std::vector<Guard> guards;
  };

  // Each is for one node, so that twins are judged in turn.
  Admitted check(const Destination& destination, const Route& route);
  Outlook check_prospects(const Destination& destination, const Route& route);
  std::optional<Admitted> check_roughly(const Destination& destination, const Route& route,
                                        std::size_t flows);
  std::optional<Fetch> fetch_time(const Destination& destination, FlowId flow, bool two_clocks);

  std::string check_formats(const Destination& destination, const Route& route) const;
  void survey_flow(const Destination& destination, FlowId flow, bool two_clocks);
  std::optional<Fetch> fastest_fetch(std::size_t flow, PlaneSet late) const;
  // Of the route just surveyed, with up to this much taken off each figure that is measured.
  bool is_in_time(const Destination& destination, Nanos leeway) const;
  void clear_survey();
  FlowId add_fetches(PlaneSet late, Fetch& all) const;
  std::optional<Nanos> wait_in_order(const Destination& destination, FlowTrees::Way way) const;
  void respect_guards(FlowTrees::Way way);
  void post(DestinationId destination, FlowId flow, Books::Kind kind, Use use);
  std::string check_capacity(const Destination& destination, const FlowTrees& trees,
                             std::span<const FlowTrees::Demand> demands) const;

  const Plant& plant_;
  const Paths& paths_;
  Books books_;
  const FlowTrees& trees_ = books_.trees();  // its loads and branches are read only after clear_survey()
  std::optional<FlowTrees::Way>
      full_way_;           // which a surveyed flow cannot pass, with no other plane that it can
  bool any_full_ = false;  // of all ways, as of worst_ways_
  std::optional<WorstWays> worst_ways_;
  std::vector<FlowTrees::Demand> demands_;     // of the route being checked
  std::vector<Transits> transits_;             // likewise, by flow
  std::vector<std::array<Fetch, 2>> fetches_;  // and in each plane
  std::vector<std::int64_t> joining_;          // by way: the bit rate that this salvo adds
  std::vector<Nanos> work_;                    // by process: for this salvo's backfill
  std::vector<Queue> queues_;                  // by way
  std::vector<std::uint64_t> fetched_by_;      // by flow: the last salvo whose backfill counted it
  std::uint64_t salvo_ = 1;
  SteadyTime began_;
  Nanos deepest_{0};  // the most of the past that any of its routes may need
  Nanos most_work_{0};
  Nanos wait_to_join_{0};
  std::vector<FlowTrees::Way> joined_;  // where this salvo has backfill
};

bool has_two_clocks(const Plant& plant, const Route& route);  // its flows come from more than one node

}  // namespace fabric
