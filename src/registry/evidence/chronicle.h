// What this replica has seen change, for explaining the past. It is in memory, and no part of the log.
#pragma once

#include <map>

#include "plant/paths.h"
#include "registry/evidence/evidence.h"
#include "registry/state/state.h"

namespace fabric::registry {

// Each has its own limit, so that a flood of one kind erases no other.
enum class Topic : std::uint8_t {
  mark,     // of a destination, as observed
  blemish,  // of a destination: marked or skipped frames that have ended, perhaps between two observations
  plane,    // of a destination: its protection
  miss,     // of a destination: a take that got a new frame (after = 1), or failed (0)
  lock,     // of a destination
  link,     // up or not
  process,  // heard from or not; for this replica, whether it has a quorum
  drain,    // of a process
  clock,    // a node's bound, in nanoseconds
  input,    // of a flow: its packed InputTrouble
  flow,     // sent or not
  length,   // of one direction of a link: its WayFigures::excess, in nanoseconds
  jitter,   // and its other figures
  loss,
  rate,
  late_capture,  // of a node: its Lean, likewise
  early_output,
  unheard,  // of a node: a time, from `before`, of which it gave no account
};
inline constexpr std::size_t kTopics = static_cast<std::size_t>(Topic::unheard) + 1;
inline constexpr Nanos kFirstContact = 2s;  // in which a replica that has just started hears from everyone
inline constexpr std::size_t kMaxEventsPerTopic = 20'000;

struct Event {
  PlantTime time;
  std::uint32_t id = 0;
  std::int64_t before = 0;  // of a blemish: the instant of its first frame
  std::int64_t after = 0;   // of a blemish: how many frames
  std::shared_ptr<const Observation> was;
  std::shared_ptr<const Observation> seen;
  std::shared_ptr<const std::string> text;   // a salvo's id, or what was done to a lock
  std::shared_ptr<const std::string> cause;  // of a miss
};

// A copy that any thread may read.
struct Annals {
  using Events = Paged<Event, 128>;

  PlantTime complete_from = PlantTime::max();
  std::array<Events, kTopics> events;
  std::array<std::vector<std::int64_t>, kTopics> present;  // by id, for the topics that are one number

  std::map<DestinationId, Event> open_blemishes;
  std::vector<PlantTime> heard_through;  // by node: it has told of every blemish until then

  const Events& of(Topic topic) const { return events[static_cast<std::size_t>(topic)]; }

  // Whether events of the topic from `time` on have been dropped.
  bool has_forgotten(Topic topic, PlantTime time) const;

  // By id.
  std::vector<std::int64_t> values_at(Topic topic, PlantTime time) const;

  // Null if nothing of the kind has changed since, and the present observation will do.
  const Observation* observation_at(Topic topic, DestinationId destination, PlantTime time) const;
};

class Chronicle {
 public:
  Chronicle(const Plant& plant, ProcessId self, const Paths& paths);

  void take_edition();
  void on_report(PlantTime now, ProcessId from, const pb::Report& report, const Evidence& evidence);
  void on_entry(PlantTime now, const pb::Entry& entry, const State& state);

  // Looks for links and processes that have changed. Cheap between surveys.
  void poll(PlantTime now, const Evidence& evidence, const State& state, bool has_quorum);

  Annals freeze();

 private:
  void add(Topic topic, Event event);
  void set(Topic topic, PlantTime now, std::uint32_t id, std::int64_t value);
  std::int64_t present(Topic topic, std::uint32_t id) const {
    return annals_.present[static_cast<std::size_t>(topic)][id];
  }
  void observe(PlantTime now, DestinationId destination, const std::shared_ptr<const Observation>& seen);
  void note_account(PlantTime now, ProcessId node, const pb::Report& report);
  void note_blemish(const pb::Blemish& blemish);
  void note_flows(PlantTime now, ProcessId node, const pb::Report& report, const LatestReport& said);

  const Plant& plant_;
  ProcessId self_;
  const Paths& paths_;
  Annals annals_;
  std::vector<std::shared_ptr<const Observation>> observed_;  // by destination
  std::vector<FrameNumber> blemished_;                        // by destination: the last such frame on record
  std::vector<std::uint64_t> runs_;                           // by process: the run that last reported
  std::vector<bool> ailing_;  // by process: its last report had a flow in trouble
  PlantTime surveyed_;
};

}  // namespace fabric::registry
