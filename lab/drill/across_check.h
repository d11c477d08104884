// Checks salvos across regions against every region's outputs at once.
#pragma once

#include <boost/json/object.hpp>

#include "lab/judge/tape.h"

namespace fabric::lab {

struct AcrossSalvo {
  struct Route {
    std::size_t region = 0;
    DestinationId destination = 0;  // these two by that region's ids
    SourceId source = 0;
  };
  struct Answer {
    std::string method;  // or "PART", for a look-up in one region at the end
    TrueTime sent;
    TrueTime answered;
    int status = 0;  // or 0 if none came
    boost::json::value body;
  };

  std::string id;
  Nanos at{0};           // from the start of the traffic
  std::size_t from = 0;  // the operator's region
  std::size_t replica = 0;
  bool requires_all = false;
  std::optional<Nanos> notice = {};  // of a cue
  std::optional<std::int64_t> frame = {};
  std::optional<Nanos> cancel_after = {};
  std::vector<Route> routes = {};    // by region
  std::vector<Answer> answers = {};  // as they came; the last look-up is after all the faults
};

struct Mishap {
  enum class Kind : std::uint8_t { partition, leader_killed, leader_frozen, stated };  // by the drill's file

  Nanos at{0};
  Nanos length{0};
  std::size_t region = 0;
  Kind kind = Kind::stated;
};

struct AcrossRecord {
  TrueTime begin;
  std::vector<AcrossSalvo> salvos;
  std::vector<Mishap> mishaps;
  std::vector<std::vector<Tape>> tapes;  // by region, then destination
};

// The report's `across`: counts, times, and `violations`.
boost::json::object check_across(std::span<const Plant> regions, const AcrossRecord& record);

}  // namespace fabric::lab
