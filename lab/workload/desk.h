// Chooses the routes of each request, and remembers what every destination was last asked to show.
#pragma once

#include <array>
#include <boost/json/array.hpp>
#include <map>

#include "lab/workload/popularity.h"
#include "lab/workload/workload.h"

namespace fabric::lab {

class Desk {
 public:
  Desk(const Plant& plant, const WorkloadSpec& spec, Dice dice);

  std::size_t switching_destinations() const { return switching_.size(); }

  // Whether some cold source has been unwatched long enough for its flows to have left the network.
  bool cold_ready(Nanos now) const;

  // All over the plant. Destinations on cold sources go first, which frees those for the next cold salvo.
  boost::json::array big_salvo(Nanos now, std::size_t routes, bool cold);

  // In the operator's room, or in any one room if there are several regions or `any_room` is set.
  boost::json::array small_salvo(Nanos now, std::size_t routes, const std::string& site);

  void shift_popularity();

 private:
  // The sources that fit destinations of one format and reach, in one region. Its regions lie side by side.
  struct Pool {
    std::vector<SourceId> warm;  // most popular first
    std::vector<SourceId> cold;
  };

  struct Output {
    std::size_t pool = 0;
    std::array<SourceId, 3> showing{};  // by essence
    bool on_cold = false;
    bool mixes = true;  // any two sources of its pool may be put together
  };

  struct Watch {
    bool cold = true;
    std::size_t viewers = 0;  // counted for cold sources only
    Nanos left_at = -1h;
  };

  void assign_pools();
  Pool make_pool(const std::vector<SourceId>& sources, std::size_t region);
  std::size_t draw_pool(const Output& output);
  bool unwatched(SourceId source, Nanos now) const;
  std::vector<SourceId> cold_choices(const Pool& pool, Nanos now) const;
  SourceId popular_source(const Output& output, Essence essence);
  boost::json::value take(Nanos now, DestinationId destination, SourceId source);
  boost::json::value breakaway(DestinationId destination);

  const Plant& plant_;
  WorkloadSpec spec_;
  Dice dice_;
  Popularity popularity_;
  std::vector<Pool> pools_;
  std::vector<Output> outputs_;
  std::vector<Watch> watches_;
  std::vector<DestinationId> switching_;
  std::map<std::string, std::vector<DestinationId>> switching_by_site_;
};

}  // namespace fabric::lab
