// Carries stored routes from one catalog to the next, by name.
#pragma once

#include "registry/state/catalog.h"
#include "registry/state/history.h"
#include "registry/state/stored.pb.h"

namespace fabric::registry {

PlantTime due_in(const pb::Catalog::Shape& shape, FrameNumber frame);

std::optional<int> find_level(const pb::Catalog::Shape& shape, const std::string& name);

// A level whose flow is gone, or no longer fits it, becomes unrouted. Both catalogs must outlive this.
class Translation {
 public:
  // If it is `thorough`, what has played keeps its frames and times, and an undo knows that a flow is gone.
  // The entries of earlier releases are not.
  Translation(const Catalog& before, const Catalog& after, bool thorough = false, bool keeps_frames = false);

  // To the next edition, in which ids stay. It can do only what the as-run record needs, as below.
  Translation(const Catalog& before, const Catalog& after, std::span<const SourceId> removed);

  // kNoDestination for one that is new.
  DestinationId old_destination(DestinationId destination) const { return old_destinations_[destination]; }

  Timeline translate(const Timeline& timeline, DestinationId new_destination) const;
  void translate(Record& record) const;
  void translate(pb::Unadopted& node) const;
  std::vector<DestinationId> removed_destinations() const;

  // Whether any of these flows is gone, or no longer fits, on a level that the destination still has.
  bool loses_source(DestinationId old_destination, const Flows& flows) const;

  // The as-run record keeps the names of the levels and flows that are gone. `now` is the route's
  // destination.
  bool alters_levels(const RouteResult& route) const;
  void translate_levels(SalvoResult& salvo, RouteResult& route, DestinationId now) const;
  void date(RouteResult& route) const;  // of a destination that goes, and takes its link offset with it

 private:
  using Shape = pb::Catalog::Shape;
  struct Successor {
    FlowId flow = kNoFlow;
    std::uint64_t format = 0;
    bool same_format = false;
  };

  void match_flows(const Catalog::Item& old_source,
                   const std::unordered_map<std::string_view, int>& positions);
  FlowId translate_played(SalvoResult& salvo, FlowId flow, const std::string& level) const;
  Flows translate(const Flows& flows, const Shape& from, const Shape& to, FlowId on_new_level,
                  FlowId if_gone = kNoFlow) const;

  const Catalog& before_;
  const Catalog& after_;
  bool thorough_ = false;
  bool keeps_frames_ = false;  // of takes that ended without playing, too
  std::vector<DestinationId> old_destinations_;
  std::vector<DestinationId> new_destinations_;
  std::unordered_map<FlowId, Successor> flows_;
  std::unordered_map<FlowId, std::pair<std::string_view, std::string_view>> gone_;  // source and level
};

}  // namespace fabric::registry
