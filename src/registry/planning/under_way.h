// What this replica has planned, and the log has yet to apply.
#pragma once

#include "registry/planning/plan.h"
#include "registry/planning/reservations.h"

namespace fabric::registry {

class UnderWay {
 public:
  UnderWay(const Plant& plant, Reservations& reservations) : plant_(plant), reservations_(reservations) {
    take_edition();
  }

  void take_edition() { takes_.resize(plant_.destinations.size()); }

  // An accepted route holds its capacity, and any spare input, until its plan is released.
  void hold(const RouteRequest& route, FrameNumber place, bool immediate);  // the route must last till then
  void borrow(FlowId spare, Plan& plan);  // for a third party, or to wake it
  void release(const SalvoRequest& request, const Plan& plan);
  std::uint32_t takes(DestinationId destination) const { return takes_[destination].size(); }
  bool is_changing(DestinationId destination) const { return takes(destination) > 0; }
  // As the free function, once these takes are on the timeline too.
  Flows wanted_at(DestinationId destination, const Timeline& timeline, FrameNumber frame) const;
  // The accounts cannot tell that a swap's flows are unsettled until its entry is applied.
  void note_swap(DestinationId destination) { swapping_.insert(destination); }  // which is changing
  bool is_swapping_any() const { return !swapping_.empty(); }
  bool takes_spare(FlowId spare) const { return spares_.contains(spare); }

  // While an entry that changes a spare's input is under way, nobody can say which stream a route to it
  // means.
  void note_settings(const SalvoRequest& request, int entries);
  bool changes_input(const std::string& key) const { return inputs_.contains(key); }

  // Nor whether "auto" may give a sender the address and port which that entry gives to one of another node.
  bool contests_a_port(const SalvoRequest& request) const;

  // While an entry that locks or unlocks a destination is under way, no route to it can be judged.
  void note_locking(std::span<const DestinationId> destinations, int entries);
  bool is_locking(DestinationId destination) const { return locking_.contains(destination); }
  const std::map<DestinationId, int>& locking() const { return locking_; }
  bool is_locking_any() const { return !locking_.empty(); }

 private:
  struct Held {
    const RouteRequest* route = nullptr;
    FrameNumber place;  // if `immediate`, the earliest that it could be given
    bool immediate = false;
  };

  const Plant& plant_;
  Reservations& reservations_;
  std::vector<boost::container::small_vector<Held, 1>> takes_;  // by destination
  std::set<DestinationId> swapping_;
  std::map<std::string, int> inputs_;                         // by key
  std::multiset<std::pair<std::string, std::string>> ports_;  // each with the node whose sender is to have it
  std::multiset<FlowId> spares_;
  std::map<DestinationId, int> locking_;  // kNoDestination stands for all third parties
};

}  // namespace fabric::registry
