// Carries stored routes from one catalog to the next, by name.
#pragma once

#include "control/catalog.pb.h"
#include "control/timeline.h"

namespace fabric::registry {

// Whether every position in it points at something.
bool is_consistent(const pb::Catalog& catalog);

// A level whose flow is gone, or no longer fits it, becomes unrouted. Both catalogs must outlive this.
class Translation {
 public:
  Translation(const pb::Catalog& before, const pb::Catalog& after);

  // kNoDestination for one that is new.
  DestinationId old_destination(DestinationId destination) const { return old_destinations_[destination]; }

  Timeline translate(const Timeline& timeline, DestinationId new_destination) const;
  void translate(RouteResult& route) const;

 private:
  using Shape = pb::Catalog::Shape;
  struct Successor {
    FlowId flow = kNoFlow;
    std::uint64_t format = 0;
    bool same_format = false;
  };

  void match_flows();
  Flows translate(const Flows& flows, const Shape& from, const Shape& to, FlowId on_new_level) const;

  const pb::Catalog& before_;
  const pb::Catalog& after_;
  std::vector<DestinationId> old_destinations_;
  std::vector<DestinationId> new_destinations_;
  std::unordered_map<FlowId, Successor> flows_;
};

}  // namespace fabric::registry
