// A drill as its file describes it. docs/drills.md gives the format.
#pragma once

#include <boost/json/object.hpp>
#include <filesystem>
#include <optional>

#include "lab/judge/evidence.h"
#include "lab/workload/workload.h"
#include "plant/region.h"

namespace fabric::lab {

struct EventLine {
  std::string where;  // its file and line, for errors
  boost::json::value json;
  std::filesystem::path folder = {};  // where the files that it names are
};

// A bound on one number of the report, such as "take_ms.salvo.p99".
struct Limit {
  std::string field;
  double value = 0;
  bool at_most = true;
};

// Salvos whose destinations are in several regions, beside each region's own traffic.
struct AcrossSpec {
  double salvos_per_s = 3;
  std::size_t routes = 2;  // in each region
  double all_share = 0.5;
  double far_share = 0.5;  // of the salvos, whose routes may take other regions' sources
  double cue_share = 0;
  double cancel_share = 0;
  bool apart = false;                    // they use only the destinations that the traffic never switches
  std::optional<Nanos> mishap_interval;  // then a region is cut off or loses its leader, during a salvo
};

struct Drill {
  std::string name;
  std::filesystem::path plant_file;
  std::optional<double> drawn_scale;  // the plant and its traffic come from the seed, at this size
  std::uint64_t seed = 1;
  std::optional<Nanos> length;      // measured; by default, until a little after the last event
  Nanos warm_up = 1s;               // from all live to the measured time
  Nanos settle = 4s;                // quiet, after it
  Nanos patience = 200ms;           // of an operator whom two replicas leave in silence; it grows with each
  std::size_t asks_at_once = 1;     // replicas, to which an operator sends each request without waiting
  Nanos poll = 1s;                  // between lists of destinations
  std::optional<Nanos> wrap_after;  // simulated: from the launch until both RTP timestamps wrap

  std::optional<double> cpus;  // all that the plant has, and a real plant's judge too

  bool control_only = false;                 // the plant carries less media than the one that it stands for
  bool own_sources = false;                  // in a plant with regions: the traffic takes no other region's
  std::size_t regions_played = kMaxRegions;  // the first so many; the rest are only in the plant file
  bool keeps_editions = false;
  bool kernel_forwarding = false;
  bool heals = false;         // simulated: every fault ends, and the plant must then come back to what it was
  bool linearizable = false;  // also check the history of routes; for small plants
  std::optional<WorkloadSpec> traffic;
  std::optional<AcrossSpec> across;
  JudgeOptions judge{.strict = true};  // in real time it is never strict
  std::vector<Limit> limits;
  std::vector<EventLine> events;
};

// These throw with the file, the line where there is one, and the cause.
Drill parse_drill(std::string_view toml, const std::filesystem::path& file);
Drill load_drill(const std::filesystem::path& file);
std::vector<EventLine> load_events(const std::filesystem::path& file);

}  // namespace fabric::lab
