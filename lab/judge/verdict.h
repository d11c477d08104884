// What the judge found.
#pragma once

#include <boost/json/array.hpp>
#include <boost/json/object.hpp>
#include <map>
#include <string>
#include <vector>

#include "base/time/instant.h"

namespace fabric::lab {

struct Violation {
  std::string promise;  // "P1" to "P6"
  std::string kind;     // such as "misaligned", "torn" or "false_live"
  std::string where;    // a destination, process or salvo
  double at_s = 0;      // from the start of the measured time
  std::string what;
};

boost::json::object to_json(const Violation& violation);

// Milliseconds, in no order. A failed take is infinite.
using TakeSamples = std::vector<double>;

// One take beside the least time that the plant's delays allow it.
struct TakeOnFloor {
  std::string id;
  double at_s = 0;
  std::size_t routes = 0;
  double take_ms = 0;  // infinite if it failed
  double floor_ms = 0;
  double frame_ms = 0;  // the longest of the house's and its destinations'
  std::string slowest;  // the destination that came last, and how it failed if it did

  double frames_over() const { return (take_ms - floor_ms) / frame_ms; }
};

// The figures as they would be if all that the host may have spoiled had gone well.
struct Spared {
  std::uint64_t clean = 0;
  std::uint64_t marked = 0;
  std::uint64_t unexcused = 0;
  double worst_destination_clean = 1;
  std::uint64_t split_salvos = 0;
  std::map<std::string, TakeSamples> take_ms;
  std::vector<TakeOnFloor> floors;
};

struct Losses {
  std::uint64_t frames = 0;  // not clean
  std::uint64_t takes = 0;   // with a route that failed there
};

struct Verdict {
  std::vector<Violation> violations;                      // the first few of each kind
  std::map<std::string, std::uint64_t> violation_counts;  // all, by kind

  double seconds = 0;
  std::uint64_t route_changes = 0;  // requested
  std::uint64_t frames = 0;
  std::uint64_t clean = 0;
  std::uint64_t marked = 0;
  std::uint64_t misaligned = 0;
  std::map<std::string, std::uint64_t> unclean;  // by cause; each frame has one
  std::uint64_t unexcused = 0;                   // marked, late or skipped with no fault to account for it
  std::map<std::int64_t, std::uint64_t> unexcused_by_second;  // in which each run of them began
  std::map<std::string, Losses> by_node;                      // of the destinations, and only those with any
  Losses away;                        // on routes that neither start nor end at a slow node
  std::uint64_t big_salvos_away = 0;  // of those takes
  double worst_destination_clean = 1;
  std::string worst_destination;
  Nanos worst_skew{0};  // between unmarked essences of one frame

  // By class: salvo (cold ones too), cold_salvo, small_salvo, single, single_in_room, and rescheduled, which
  // has the real times of takes that count as failed in their own class.
  std::map<std::string, TakeSamples> take_ms;
  std::vector<TakeOnFloor> floors;
  std::uint64_t superseded_takes = 0;  // every route was overtaken by a later take on the same frame
  std::uint64_t split_salvos = 0;      // excused by faults or not

  std::map<std::string, boost::json::array> undo_routes;  // by id: as a salvo would have asked for them

  std::uint64_t host_stalls = 0;
  Nanos host_stalled{0};              // in all
  std::uint64_t unproven_frames = 0;  // lost during a fault, but the host had stalled too
  std::uint64_t unproven_salvos = 0;  // split or refused, likewise
  Spared spared;

  std::uint64_t unchecked_frames = 0;  // never read, or not timed where that could fail the run
  std::uint64_t judge_stalls = 0;      // times that the judge itself looked away for over 5 ms
  Nanos longest_judge_stall{0};
};

// The report's fields that the judge knows. The runner adds others. An infinite time is null.
boost::json::object to_json(const Verdict& verdict);

}  // namespace fabric::lab
