// Which links each reserved flow crosses, and the load that this puts on them.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "plant/paths.h"

namespace fabric {

// Both take capacity. Only a playing flow shortens a later fetch.
enum class Use : std::uint8_t { planned, playing };

// A flow's receivers share one tree in each plane, so every walk stops where it meets that tree.
class FlowTrees {
 public:
  using Way = std::uint32_t;  // one direction of a link: its id times two, plus one for b to a

  struct Demand {
    Way way = 0;
    std::int64_t bit_rate = 0;
  };

  struct Survey {
    Nanos transit{0};     // as live_transit gives it
    Nanos round_trip{0};  // to the first hop where the flow is playing
    std::uint32_t hops = 0;
  };

  FlowTrees(const Plant& plant, const Paths& paths);

  // Counts everything again if a link has changed. Call it before the others.
  void refresh();

  void add(ProcessId node, FlowId flow, Plane plane, Use use, std::uint32_t count = 1);
  void remove(ProcessId node, FlowId flow, Plane plane, Use use);

  // Appends the links that the flow would newly cross to `demands`. None if there is no path.
  std::optional<Survey> survey(ProcessId node, FlowId flow, Plane plane, std::vector<Demand>& demands) const;

  std::int64_t load(Way way) const { return loads_[way]; }

 private:
  static constexpr Way kNoWay = ~Way{0};

  // One flow's arrival at one process.
  struct Branch {
    std::uint32_t holders[2] = {};  // by Use: reservations at a node, branches at a router
    Way way = kNoWay;               // none at a node with no path
    std::int32_t transit_us = 0;
  };

  struct WayFacts {
    ProcessId from = 0;
    std::int32_t transit_us = 0;
    Nanos round_trip{0};
  };

  struct FlowFacts {
    ProcessId node = 0;
    std::int32_t start_us = 0;  // from capture to leaving its node
    std::int64_t bit_rate = 0;
  };

  Way way_in(ProcessId at, FlowId flow, Plane plane) const;
  std::int32_t attach(ProcessId at, FlowId flow, Plane plane, Use use, std::uint32_t count);

  const Plant& plant_;
  const Paths& paths_;
  std::uint64_t version_;
  std::vector<WayFacts> ways_;
  std::vector<FlowFacts> flows_;
  std::vector<std::int64_t> loads_;                            // by way
  boost::unordered_flat_map<std::uint64_t, Branch> branches_;  // by flow, process and plane
};

}  // namespace fabric
