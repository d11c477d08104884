// What processes have reported to this replica, and how long ago. None of it is in the log.
#pragma once

#include "control/observation.h"
#include "control/steady.h"
#include "registry/evidence/standing.h"
#include "registry/state/paged.h"
#include "registry/state/take_reports.h"

namespace fabric::registry {

using Observations = Paged<std::shared_ptr<const Observation>>;

// One process's latest report.
struct LatestReport {
  // When this replica issued the ticket that the report echoed. The report is no older than that.
  SteadyTime proved;
  SteadyTime answered_through;  // no request that reached it before this is still open
  bool judging = false;         // one that is may outlast a request's life
  bool locked = false;
  bool emptied = false;
  std::optional<Revision> stored;  // of the drains on a replica's disk; none while it cannot store changes
  std::uint32_t edition = 0;
  std::uint32_t links = 0;  // that this has
  std::uint32_t flows = 0;
  Era era;
  Revision revision = 0;
  std::uint64_t sitting = 0;
  PlantTime decided_through;
  Nanos clock_bound{0};
  std::array<Nanos, std::size(kPlanes)> plane_bounds{};    // what it would be by each alone
  std::shared_ptr<const std::vector<FlowId>> absent;       // sorted; null if there are none
  std::shared_ptr<const std::vector<FlowId>> unprotected;  // likewise: foreign streams left with one leg
  std::shared_ptr<const std::vector<pb::GatewayReport>> gateways;  // null if there are none
  std::shared_ptr<const std::vector<pb::Content>> contents;        // likewise; in order of flow
  std::string version;
  double cpu_share = 0;                // of its host
  std::vector<ProcessId> unanswering;  // replicas that it cannot reach, or cannot hear

  // From a replica, while one is drained: the replicas and nodes that have not answered it since that drain.
  std::vector<ProcessId> unheard;  // sorted
  std::vector<ProcessId> silent;   // likewise, and at any time: the nodes that it does not hear
  std::vector<ProcessId> faint;    // and with those, the ones that it hears late
  std::vector<ProcessId> lapsed;   // those of them whose takes it would reject

  struct Lag {  // of a node that runs an earlier edition than this replica
    SteadyTime since;
    std::uint32_t flows = 0;  // that it knows
    std::uint32_t destinations = 0;

    bool lacks(DestinationId destination, std::span<const FlowId> route) const {
      return destination >= destinations || std::ranges::any_of(route, [&](FlowId flow) {
               return is_flow(flow) && whole_flow(flow) >= flows;
             });
    }
  };
  std::optional<Lag> lag;

  bool reports_absent(FlowId flow) const {
    return absent && std::ranges::binary_search(*absent, whole_flow(flow));
  }
};

// Whether it has the destination's levels, and only flows that exist.
bool fits(const Plant& plant, const Destination& destination, const Observation& seen);

// One twin's word on a destination.
struct TwinWord {
  const Observation& seen;
  const LatestReport& report;
  Nanos age;
};

// Whether it says more of what a receiver gets than the other does.
bool outweighs(const TwinWord& one, const TwinWord& other);

class Evidence {
 public:
  Evidence(const Plant& plant, std::uint64_t run, LocalTime now);

  void take_edition();
  void advance(LocalTime now) { clock_.advance(now); }
  const SteadyClock& clock() const { return clock_; }

  // Takes the report in, unless it is unproven or stale, and fills in the answer. Returns whether it did.
  bool hear(ProcessId from, const pb::Report& report, pb::Grant& grant);

  // Its last report counts as one from another registry's node, for it has followed a history that is lost,
  // or is waiting for a later `epoch`.
  void estrange(ProcessId node, std::uint64_t epoch = 0) {
    testimony_[node].era.epoch = std::max(testimony_[node].era.epoch, epoch);
    testimony_[node].era.lineage = ~testimony_[node].era.lineage;
    takes_.forget(node);
  }

  const LatestReport& of(ProcessId process) const { return testimony_[process]; }
  Nanos age(ProcessId process) const { return clock_.now() - testimony_[process].proved; }
  const TakeReports& takes() const { return takes_; }

  // Silence means something only while this replica was there to listen, and was not the one cut off.
  // Another region's processes never report here.
  void note_deafness() { listening_since_ = clock_.now(); }
  Nanos listening_for() const { return clock_.now() - listening_since_; }
  bool silent_for(ProcessId process, Nanos time) const {
    return age(process) > time && listening_for() > time && !plant_.processes[process].remote;
  }

  // By a recent report: its node's, or for another region's flow a border router's.
  bool is_absent(FlowId flow) const;

  const std::vector<ProcessId>& borders() const { return borders_; }  // this region's routers at tie lines
  void list_absent_exports(pb::Grant& grant) const;

  const std::vector<LatestReport>& all() const { return testimony_; }

  // Of twins, the one whose word counts.
  ProcessId speaker(DestinationId id) const;
  const std::shared_ptr<const Observation>& observation(DestinationId id) const {
    return observation(id, speaker(id));
  }
  const std::shared_ptr<const Observation>& observation(DestinationId id, ProcessId node) const {
    return node == plant_.destinations[id].twin ? twins_observations_[id] : observations_[id];
  }
  Observations freeze_twins_observations() { return twins_observations_.freeze(); }
  Observations freeze_observations() { return observations_.freeze(); }

 private:
  struct Thread {  // one run of one process
    std::uint64_t run = 0;
    std::int64_t sent = 0;
    std::uint64_t number = 0;
  };

  bool is_news(ProcessId from, const pb::Report& report, SteadyTime proved) const;
  void take_in(ProcessId from, const pb::Report& report, SteadyTime proved);
  void observe(ProcessId from, const pb::Observation& observation);

  const Plant& plant_;
  std::uint32_t edition_ = 0;
  SteadyClock clock_;
  SteadyTime listening_since_;
  std::vector<ProcessId> borders_;
  std::vector<Thread> threads_;
  std::vector<LatestReport> testimony_;
  TakeReports takes_;
  Observations observations_;
  Observations twins_observations_;
};

}  // namespace fabric::registry
