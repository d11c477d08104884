// What the parts of one replica share.
#pragma once

#include "clock/clock.h"
#include "control/channel.h"
#include "control/codec.h"
#include "control/timing.h"
#include "registry/evidence/annex.h"
#include "registry/evidence/doubts.h"
#include "registry/evidence/evidence.h"
#include "registry/evidence/gleanings.h"
#include "registry/evidence/lateness.h"
#include "registry/evidence/possible_routes.h"
#include "registry/evidence/sittings.h"
#include "registry/evidence/stored_lamps.h"
#include "registry/evidence/transit.h"
#include "registry/migration/migration.h"
#include "registry/planning/booked_load.h"
#include "registry/planning/passings.h"
#include "registry/planning/reservations.h"
#include "registry/planning/standby.h"

namespace fabric::registry {

struct Counts {
  std::uint64_t salvos = 0;
  std::uint64_t routes_accepted = 0;
  std::uint64_t routes_rejected = 0;
  std::uint64_t takes_rescheduled = 0;
  std::uint64_t takes_failed = 0;
  std::uint64_t repairs = 0;
  std::uint64_t late_entries = 0;
  std::uint64_t requests_unanswered = 0;
  std::uint64_t requests_shed = 0;
  std::uint64_t malformed = 0;
  std::uint64_t unsound_entries = 0;
  std::uint64_t other_plant = 0;
  std::uint64_t stale_reports = 0;
};

// On a drain or a change to the plant.
struct Verdict {
  Revision revision = 0;  // of the routes that were judged
  std::string objection;
  std::function<std::string(DestinationId, const Timeline&)> judge_later;  // unset if no route can matter

  // Third parties' takes and IS-05 senders, as they are now. It keeps alive what both of these read.
  std::function<std::string()> judge_off_timelines;
};

// Judges one against the routes of now, off the machine's thread. It calls back later, once, with nothing if
// it cannot.
using Rejudge =
    std::function<void(const SalvoRequest& change, std::function<void(std::optional<Verdict>)> done)>;

struct Context {
  const Plant& plant;         // the replica's own copy, which changes in place with each edition
  const Plant* shared_plant;  // the same, for other threads: it never changes, and keep_alive holds it
  std::uint64_t catalog;      // its digest
  ProcessId self;
  Io& io;
  const Clock& clock;
  Channel channel;
  Transit transit;
  Evidence evidence;
  State state;
  Migration migration;
  Reservations reservations;
  Counts counts;
  std::unique_ptr<log::Log> log;
  LocalTime now;
  Annex* annex = nullptr;
  Rejudge rejudge;
  std::function<std::string(const SettingChange&)>
      check_setting;                // why it is refused, or nothing; may be unset
  Revision used_off_timelines = 0;  // no later entry changes a setting, or has a take to a third party
  Sittings sittings;
  StoredLamps stored_lamps;
  Gleanings gleanings;
  Lateness lateness{plant};
  Doubts doubts{plant};
  Standby standby;
  Passings passings;
  BookedLoad booked{plant};  // read it through `booked_load`

  void advance(LocalTime time) {
    now = time;
    evidence.advance(time);
  }

  SteadyTime steady() const { return evidence.clock().now(); }
  PlantTime time() const { return clock.plant_time(now); }
  PlantTime time_after_work() const { return time() + io.worked_since(now); }  // when a message would leave
  // For dating what happens: after a gap, the time as it would be if that had been a step.
  PlantTime earliest_time() const { return time() - clock.leap(now); }
  Era era() const { return {state.lineage(), log->epoch()}; }

  // Whether the stored ids are those of this replica's plant file.
  bool same_plant() const { return state.catalog_digest() == catalog; }
  bool is_drained(ProcessId process) const {
    return state.drains()->names.contains(plant.processes[process].name);
  }
  PossibleRoutes possible_routes(DestinationId id) const {
    return {plant, id, state.timeline(id), evidence.takes(), *evidence.observation(id)};
  }
  // The node by which a take for it is planned: of twins, the one that is likely to be the quicker.
  ProcessId node_for(DestinationId id) const { return node_for(plant.destinations[id]); }
  ProcessId node_for(const Destination& spec) const { return spec.twin ? quicker_twin(spec) : spec.node; }
  ProcessId quicker_twin(const Destination& spec) const;  // in twins.cpp
  // For a replica that leads, or has just been confirmed.
  Standing standing(ProcessId node) const {
    return standing_of(true, evidence.of(node).era, era(), state.may_be_ahead(plant.processes[node].name));
  }
  std::vector<ProcessId> unadopted() const {  // and in the plant
    std::vector<ProcessId> nodes;
    for (const auto& [name, node] : state.unadopted()) {
      const auto id = plant.process_ids.find(name);
      if (id != plant.process_ids.end() && state.may_be_ahead(name)) nodes.push_back(id->second);
    }
    return nodes;
  }
  // Whether it plays routes that this registry has lost, and so is to be given no others.
  bool is_estranged(ProcessId node) const { return standing(node) == Standing::estranged; }
  // After a forced recovery it may hold timelines that were lost. It is given no others until those are
  // copied.
  bool awaits_adoption(ProcessId node) const {
    return state.unadopted().contains(plant.processes[node].name);
  }
  bool knows_time() const { return clock.locked() && !clock.has_lost_time(now); }
  bool in_service() const { return log->serving() && same_plant() && knows_time(); }
};

}  // namespace fabric::registry
