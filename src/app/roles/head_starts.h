// Acts on a replica's word that joins are on their way: see registry/planning/head_start.h.
#pragma once

#include <map>

#include "clock/clock.h"
#include "control/control.pb.h"
#include "mesh/forwarder.h"
#include "mesh/hurries.h"

namespace fabric {

class HeadStarts {
 public:
  HeadStarts(const Plant& plant, ProcessId self, const Clock& clock, const Paths& paths, Forwarder& forwarder,
             Hurries& hurries)
      : plant_(&plant), self_(self), clock_(clock), paths_(paths), forwarder_(forwarder), hurries_(hurries) {}

  void take_edition(const Plant& plant) { plant_ = &plant; }
  void on_notice(LocalTime now, const pb::HeadStart& start);

  // See registry/planning/standby.h. A list counts as flowing once its backlog has had time to fill.
  void on_standby(LocalTime now, const pb::Standby& list);
  std::uint64_t standby_flowing(LocalTime now) const {
    return all_stand_by_ && now - standby_since_ > 3 * forwarder_.retention() ? standby_ : 0;
  }

  // Makes the offers that are due, and returns when the next is.
  LocalTime poll(LocalTime now);

 private:
  void stand_by(LocalTime now);
  template <class Each>
  void for_each_stream(const auto& flows, PlantTime captured, Each each) const;

  const Plant* plant_;
  ProcessId self_;
  const Clock& clock_;
  const Paths& paths_;
  Forwarder& forwarder_;
  Hurries& hurries_;
  std::uint64_t standby_ = 0;
  LocalTime standby_since_;
  std::vector<StreamId> standby_streams_;
  std::vector<ProcessId> crowded_;  // as those were last reviewed
  std::uint64_t shape_ = 0;         // likewise, the version of the paths
  bool all_stand_by_ = true;
  std::multimap<LocalTime, std::pair<PlantTime, pb::HeadStart::Offer>> offers_;  // and their first capture
};

}  // namespace fabric
