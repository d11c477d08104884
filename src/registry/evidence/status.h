// What one replica knew at one moment. Immutable, so any thread may read it.
#pragma once

#include <map>
#include <mutex>
#include <span>
#include <string_view>

#include "base/io/lending_mutex.h"
#include "base/media/mark.h"
#include "control/users.h"
#include "plant/paths.h"
#include "registry/evidence/evidence.h"
#include "registry/evidence/lamps.h"
#include "registry/evidence/possible_routes.h"
#include "registry/state/state.h"

namespace fabric {

enum class Liveness : std::uint8_t {
  live,
  pending,
  marked,
  stale,
  idle,
  unverified,
  degraded,
  failed,
  fallback
};

// These numbers are stored, in the as-run log.
enum class Progress : std::uint8_t {
  waiting,
  cut,
  missed,
  unconfirmed,
  rejected,
  cancelled,
  failed,
  done,
  relayed,
  replaced,
  reverted,
  resumed
};

Progress progress_of(TakeState state);  // of a take whose time has come

struct DestinationStatus {
  // One flow or kNoFlow a level. The views last as long as the snapshot.
  std::span<const FlowId> wanted;  // by the log; a scheduled take counts from its frame
  std::span<const FlowId> active;  // as its node last reported: a fallback's, while one plays
  Liveness status = Liveness::stale;
  Alignment alignment = Alignment::none;
  Protection protection = Protection::none;
  std::string_view reason;      // unless live or idle
  std::string_view alarm;       // why its last take failed, until another is taken or it is acknowledged
  std::string_view overbooked;  // the alarm of such a link that its route crosses
  const pb::Lock* lock = nullptr;
  std::uint32_t lost_frames = 0;                 // within timing::kLossWindow, if it keeps losing them
  std::uint32_t number = registry::kUnnumbered;  // for panels
  std::uint32_t within_us = 0;                   // if it is `bounded`
  LossSpellCounts loss_spells{};
  std::string_view fallback = {};           // the name of the one that plays
  std::string content_alarm = {};           // of the flows that it plays: see contents.h
  std::optional<ProcessId> lost_twin = {};  // it would not carry the output if the other failed
};

// One direction of a link whose routes need more than its capacity.
struct OverbookedLink {
  LinkId link = 0;
  std::string alarm;
  std::vector<DestinationId> destinations;  // sorted
};
using OverbookedLinks = std::vector<OverbookedLink>;

enum class Presence : std::uint8_t { present, absent, unknown };

enum class Drain : std::uint8_t { none, draining, drained };

struct ProcessStatus {
  bool alive = false;
  bool leader = false;
  Drain drain = Drain::none;
  Strain strain = Strain::none;
  std::string_view version;  // as it last reported; empty if it never has
};

// A receiver that registered through NMOS. Nothing is known of what it plays but what it says.
struct ThirdParty {
  using IsAnothers = std::function<bool(const std::string& label, const std::string& id)>;

  std::string name;
  std::string id;
  std::string node;
  std::string level;
  std::string wanted;
  std::string active;
  std::optional<std::string> put_back;  // the source that gives it what it has now, if a route can
  std::string alarm;
  bool failed = false;          // the alarm is for its last take, and not only for its absence
  std::vector<FlowId> awaited;  // by its takes that have yet to cut; kNoFlow if not the plant's
  FlowId flow = kNoFlow;        // that it has now, likewise
  const pb::Lock* lock = nullptr;
  std::shared_ptr<const IsAnothers> is_anothers;  // it is the label of several, or was of another receiver
};

// By id or name, or else the only one whose name differs in case or accents, unless the name is or was
// another's label. Null if there is none.
const ThirdParty* find_third_party(std::span<const ThirdParty> rows, const std::string& name);

inline constexpr std::string_view kUnverifiable =
    "a third-party receiver: the fabric cannot verify what it plays, or when it cuts";

using ListThirdParties = std::function<std::vector<ThirdParty>()>;

class StatusSnapshot {
 public:
  struct Contents {
    registry::Timelines timelines;  // empty unless the log's ids are the plant's
    registry::Observations observations;
    registry::Observations twins_observations;
    std::vector<registry::LatestReport> latest;
    SteadyTime taken;
    PlantTime time;
    Nanos guesswork{0};  // how much later it may be, if this replica has only guessed the time
    Era era;
    Revision revision = 0;
    ProcessId self = 0;
    std::optional<ProcessId> leader;
    bool confirmed = false;
    ListThirdParties third_parties;  // may be unset
    std::shared_ptr<const registry::ThirdPartyLocks> third_party_locks =
        std::make_shared<registry::ThirdPartyLocks>();
    registry::History::Records records;
    registry::Overrides overrides;
    std::shared_ptr<const registry::Library> library;
    UsersPtr users = std::make_shared<pb::Users>();
    registry::BookingsPtr bookings = std::make_shared<registry::Bookings>();
    std::shared_ptr<const registry::Drains> drains;
    registry::TakeReports takes;
    std::vector<Strain> strains;  // by process, or none
    Measurements measured;
    std::vector<LinkId> links_down;
    std::vector<LinkId> links_narrow;  // of those
    std::vector<Nanos> stalls;         // by process, or none: the longest that each keeps having
    std::shared_ptr<const OverbookedLinks> overbooked = std::make_shared<OverbookedLinks>();
    std::vector<ProcessId> unadopted;  // the nodes of that standing
    std::shared_ptr<const registry::NumberedNames> numbered = std::make_shared<registry::NumberedNames>();
    std::shared_ptr<const registry::PanelNumbers> numbers;  // null in a plant with neither panels nor tally
    std::shared_ptr<const SourceLamps> lamps = std::make_shared<SourceLamps>();
    bool has_stored_lamps = false;  // those include what the log holds
    std::uint64_t news = 0;         // for Registry::await_news
    bool overtaken = false;         // by a later edition of the plant
  };

  StatusSnapshot(const Plant& plant, Contents contents);

  const Plant& plant() const { return plant_; }
  DestinationStatus destination(DestinationId destination) const;
  ProcessId speaker(DestinationId id) const;  // its node, or of twins the one whose word counts
  const Observation& observation(DestinationId id) const { return word_of(id, speaker(id)).seen; }
  void prefetch_for(DestinationId destination) const;  // fetches what that will read, for a long list
  registry::Standing standing(ProcessId node) const {
    return registry::standing_of(confirmed(), contents_.latest[node].era, contents_.era,
                                 std::ranges::count(contents_.unadopted, node) != 0);
  }
  registry::PossibleRoutes possible_routes(DestinationId id) const {
    return possible_routes(id, *contents_.timelines[id]);
  }
  registry::PossibleRoutes possible_routes(DestinationId id, const Timeline& later) const {
    return {plant_, id, later, contents_.takes, observation(id)};
  }
  Presence flow(FlowId flow) const;
  bool has_content_faults() const { return has_content_faults_; }  // see contents.h
  bool lacks_a_leg(FlowId flow) const { return std::ranges::binary_search(unprotected_, whole_flow(flow)); }
  Nanos bound_by(ProcessId node, Plane plane) const;  // of its clock, if that plane were the only one
  bool would_mute_alone(const Destination& spec, std::span<const FlowId> route, Plane plane) const;
  Presence source(SourceId source) const;  // absent if any of its flows is
  ProcessStatus process(ProcessId process) const;
  bool is_isolated(ProcessId process) const;  // it is alive, but can exchange no media with the rest
  bool can_store(ProcessId replica) const { return contents_.latest[replica].stored.has_value(); }
  Nanos age(ProcessId process) const { return contents_.taken - contents_.latest[process].proved; }
  std::vector<ThirdParty> third_parties() const;

  bool is_drained(ProcessId process) const {
    return contents_.drains && contents_.drains->names.contains(plant_.processes[process].name);
  }
  Progress progress(const registry::Record& salvo, const RouteResult& route) const;
  // The route with its levels: as foreseen while it waits, and as its node reported once it has aired.
  RouteResult as_run(const registry::Record& salvo, const RouteResult& route) const;
  const Contents& contents() const { return contents_; }

  // Whether a quorum confirmed that the log was current for this read. If not, nothing is live.
  bool confirmed() const { return contents_.confirmed; }
  std::uint64_t revision() const { return contents_.revision; }  // the last entry applied
  PlantTime time() const { return contents_.time; }

 private:
  registry::TwinWord word_of(DestinationId id, ProcessId node) const;
  void weigh_twin(DestinationId id, ProcessId node, DestinationStatus& status) const;
  bool is_alive(ProcessId process) const;
  bool others_carry_on() const;
  struct Wanted {
    const Flows& flows;
    Revision entry = 0;  // the latest that it rests on
  };

  const Take* find_take(const registry::Record& salvo, const RouteResult& route) const;
  void doubt_forecast(DestinationId destination, const Take& take, std::vector<LevelChange>& levels) const;
  registry::ReportedTake reported_on(DestinationId destination, const Take& take) const;
  Wanted wanted(DestinationId destination) const;
  bool may_have_come_due(DestinationId destination) const;
  Protection protection_of(const Destination& spec, const Observation& seen) const;

  const Plant& plant_;
  std::shared_ptr<const Plant> edition_ = keep_alive(plant_);
  Contents contents_;
  std::vector<FlowId> unprotected_;  // sorted: foreign streams that are not known to have both their legs
  bool has_content_faults_ = false;

  // The wanted routes of destinations that have takes, kept for the views that readers were given.
  mutable LendingMutex mutex_;
  mutable std::map<DestinationId, Flows> overlaid_;
  mutable std::vector<bool> isolated_;  // by process, once it is asked for
};

}  // namespace fabric
