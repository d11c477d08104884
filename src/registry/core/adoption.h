// A node that has followed entries which are lost here plays their routes and keeps to their settings. A
// forced recovery takes those over, so that no output switches back.
#pragma once

#include "registry/planning/context.h"
#include "registry/state/restored.h"

namespace fabric::registry {

// Revisions cannot tell which nodes those are, since entries that never committed are counted too. So each
// node is compared with this log as it stood at the node's own revision.
class Adoption {
 public:
  // `state` holds only what is known to be committed.
  Adoption(Context& context, const State& state);

  void compare(const State& state);  // after each further entry

  // Once `state` has the plant's catalog. Returns the destinations that a lost take may yet change.
  // A restore keeps no missed take, which would count as playing.
  std::vector<DestinationId> apply_to(State& state, bool restoring) const;

 private:
  struct Differences {
    std::set<DestinationId> destinations;
    std::set<std::string> settings;
  };

  void adopt_settings(const State& state, ProcessId node, const Differences* only, Settings& all) const;

  const Context& context_;
  Observations seen_;
  Revision committed_;
  std::multimap<Revision, ProcessId> awaited_;
  std::map<ProcessId, Differences> compared_;  // a node that is not here is ahead of the whole log
};

// What may still be adopted from those nodes after a restore.
UnheardNodes left_to_adopt(const Plant& plant, const UnheardNodes& unheard, const Restored& restored);

// Whether its adoption must wait to hear which takes it has. A report is silent alike on one that has cut and
// on one that it lacks.
bool needs_takes(const Context& context, ProcessId node);

// For a node that the recovery did not hear, once it has said what it plays and holds. Nothing until then.
std::optional<pb::AdoptEntry> adopt_on_return(Context& context, ProcessId node, const pb::Unheard& unheard);

// The destinations of such a node that a lost take may change until it has their timelines.
std::vector<DestinationId> open_to_lost_takes(const Context& context, ProcessId node,
                                              const pb::Unheard& unheard);

void note_adopted(Context& context, log::Epoch epoch, std::span<const DestinationId> destinations,
                  Revision revision);

// Whether one that is astray has cut such a take, and so is to be adopted again and not put back.
bool has_cut_lost_take(const Context& context, DestinationId id);
pb::AdoptEntry adopt_again(Context& context, ProcessId node, std::span<const DestinationId> destinations);

}  // namespace fabric::registry
