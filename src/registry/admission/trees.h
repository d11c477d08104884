// Which links each reserved flow crosses, and the load that this puts on them.
#pragma once

#include <bit>
#include <span>

#include "plant/paths.h"
#include "registry/admission/prefetch.h"

namespace fabric {

// Both take capacity. Only a playing flow shortens a later fetch.
enum class Use : std::uint8_t { planned, playing };

// A flow's receivers share one tree in each plane, so every walk stops where it meets that tree. A flow's
// branches are small and lie together in memory, because cache misses are most of the cost.
class FlowTrees {
 public:
  using Way = std::uint32_t;  // one direction of a link: its id times two, plus one for b to a

  struct Demand {
    Way way = 0;
    std::int32_t packet_rate = 0;
    std::int64_t bit_rate = 0;
    bool standing_by = false;  // the link carries the flow unreserved, and needs no backfill
    bool reserved = false;     // it has its capacity there, but is not known to play
  };

  struct Stretch {
    Nanos round_trip{0};
    std::uint32_t hops = 0;
  };

  struct Survey {
    Nanos transit{0};    // as live_transit gives it
    Nanos by_slots{0};   // no less than slot_transit gives
    Nanos journey{0};    // the part of that which slot_journey gives
    Stretch to_playing;  // the first hop where the flow is playing
    Stretch to_source;
  };

  FlowTrees(const Plant& plant, const Paths& paths);

  void take_edition();  // the plant has become its next edition, and the paths have followed

  // Counts again the flows that a change of links may have moved. Call it before add() and survey().
  void refresh();

  void add(ProcessId node, FlowId flow, Plane plane, Use use, std::uint32_t count = 1);
  void remove(ProcessId node, FlowId flow, Plane plane, Use use);
  void turn(ProcessId node, FlowId flow, Plane plane,
            Use to);  // one reservation of the other use, in one walk

  void add_all_of(const FlowTrees& other);  // as planned; its paths may differ

  // Appends the links on which the flow does not play yet to `demands`. None if there is no path.
  std::optional<Survey> survey(ProcessId node, FlowId flow, Plane plane, std::vector<Demand>& demands) const;

  // For a flow that will soon be walked. The second reads what the first fetches.
  void prefetch_tree(FlowId flow) const { prefetch(trees_[flow]); }
  void prefetch_branches(FlowId flow) const;

  ProcessId sender(Way way) const { return ways_[way].from; }
  std::int64_t load(Way way) const { return loads_[way]; }
  std::uint32_t holders(Way way, FlowId flow,
                        Plane plane) const;  // at its far end; 0 if it is not reserved there
  void add_load(Way way, std::int64_t bit_rate) { loads_[way] += bit_rate; }  // that is no flow's
  bool is_overbooked(std::span<const Demand> path) const;                     // anywhere
  std::int64_t least_room() const;  // on any way that may carry media
  std::int64_t displaced() const;   // no way gains more load than this when links come back

 private:
  static constexpr unsigned kPlaceBits = std::bit_width(2 * kMaxProcesses - 1);
  static constexpr Way kNoWay = ~Way{0} >> kPlaceBits;
  static_assert(kMaxProcesses * kMaxPorts < kNoWay);

  struct Times {
    std::int32_t transit_us = 0;
    std::int32_t by_slots_us = 0;
  };

  // One flow's arrival at one process in one plane.
  struct Branch {
    std::uint32_t place : kPlaceBits = 0;  // the process times two, plus the plane
    Way way : 32 - kPlaceBits = kNoWay;    // none at a node with no path
    std::uint32_t holders[2] = {};         // by Use: reservations at a node, branches at a router
  };

  struct Tree {
    std::vector<Branch> branches;  // in order of place
    std::int64_t bit_rate = 0;
    std::int32_t packet_rate = 0;
    ProcessId node = 0;
    Times start;  // from capture to leaving its node
    bool via = false;
    bool detoured = false;  // it may differ from its tree with every link up

    std::size_t position(std::uint32_t place) const;
    bool has(std::size_t at, std::uint32_t place) const {
      return at < branches.size() && branches[at].place == place;
    }
  };

  struct WayFacts {
    ProcessId from = 0;
    Times times;
    Nanos round_trip{0};
  };

  void grow();
  void time_ways();
  Way way_in(const Paths& paths, ProcessId at, FlowId flow, Plane plane) const;
  void recount(FlowId flow);
  void add_holders(FlowId flow, const std::vector<Branch>& branches, std::optional<Use> as = {});

  const Plant& plant_;
  const Paths& paths_;
  Paths intact_;
  std::uint64_t version_ = 0;
  std::vector<bool> up_;  // by link, as last counted
  bool all_up_ = true;
  std::vector<WayFacts> ways_;
  std::vector<std::int64_t> loads_;         // by way
  std::vector<std::int64_t> lent_;          // the part of those that is set aside for other regions
  std::vector<std::int64_t> capacities_;    // likewise
  std::vector<std::uint32_t> first_ports_;  // by process: its place in `ways_in_`
  std::vector<Way> ways_in_;                // by port
  std::vector<Tree> trees_;                 // by flow
};

}  // namespace fabric
