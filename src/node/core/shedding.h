// Gives up whole outputs while a node cannot play them all, and brings them back.
//
// A shed output keeps its route and its takes, and is written as marked. Only its flows are let go, so it
// stands between the switching logic and the feeds.
#pragma once

#include <map>

#include "node/core/haste.h"
#include "node/core/playout.h"
#include "node/core/triage.h"

namespace fabric {

class Shedding {
 public:
  Shedding(const Plant& plant, ProcessId self, Feeds& feeds, TightRoutes& tight_routes, Playout& playout);

  void take_edition(const Plant& plant);

  // As in MediaAccess.
  void hold(LocalTime now, DestinationId destination, FlowId flow, FrameNumber from);
  void release(DestinationId destination, FlowId flow);

  bool any() const { return !shed_.empty(); }
  bool is_shed(DestinationId destination) const { return shed_.contains(destination); }

  void poll(LocalTime now, Strain strain, double cpu_share);
  void count(const CounterSink& sink) const;

 private:
  struct ShedOutput {
    std::vector<FlowId> flows;  // that it would hold
    std::uint64_t order = 0;    // of going
  };

  std::vector<DestinationId> in_order_of_going() const;
  std::vector<DestinationId> in_order_of_return() const;
  Triage::Rank rank_of(DestinationId destination) const;
  void shed(DestinationId destination);
  void bring_back(LocalTime now, DestinationId destination);

  const Plant* plant_ = nullptr;
  ProcessId self_;
  Feeds& feeds_;
  TightRoutes& tight_routes_;
  Playout& playout_;
  Triage triage_;
  std::set<std::uint8_t> priorities_;  // in the whole plant
  std::map<DestinationId, ShedOutput> shed_;
  std::uint64_t times_shed_ = 0;
  LocalTime reviewed_;
  double shares_ = 0;  // added up, since then
  int turns_ = 0;
};

}  // namespace fabric
