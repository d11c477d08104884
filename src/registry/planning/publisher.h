// What a replica sends to others: hints, editions, and the timelines that committed entries have changed.
#pragma once

#include <deque>

#include "registry/planning/context.h"
#include "registry/planning/plan.h"
#include "registry/planning/rush.h"

namespace fabric::registry {

// The routes that a leader's word asks this replica to hint too. None if they do not fit the plant.
std::vector<RouteRequest> routes_in(const Plant& plant, const pb::Hint& notice);

class Publisher {
 public:
  Publisher(Context& context, const Rush& rush);

  void take_edition() {
    revisions_.resize(context_.plant.processes.size());
    gathered_.resize(context_.plant.processes.size());
    ran_through_.resize(context_.plant.processes.size());
    wants_whole_.resize(context_.plant.processes.size());
    followed_by_.resize(context_.plant.processes.size());
  }

  // Sends the edition that this replica runs, to a process that runs an earlier one.
  void offer_edition(ProcessId to);

  Hinted send_hints(SalvoKey key, const SalvoRequest& request, const Plan& plan);

  // The same. Returns nothing unless the leader can count on them for every route.
  std::optional<Hinted> hint(SalvoKey key, const SalvoRequest& request, const Plan& plan);

  // So that nodes do not go on fetching, outside the accounts, for routes that were rejected.
  void revoke_hints(const SalvoResult& result);

  // The leader's word that its hints for this salvo have left.
  void on_hinted(ProcessId leader, SalvoKey key);

  void push(const pb::Entry& applied, const std::vector<DestinationId>& changed);

  // Sends the pushes that have gathered for long enough, and returns when to call again.
  SteadyTime poll();

  void note_report(ProcessId node, const pb::Report& report);  // every one, however stale

  // Sends a node what its report shows that it lacks.
  bool has_nothing_for(ProcessId node) const { return revisions_[node] == 0; }
  void catch_up(ProcessId node, const pb::Report& report);

  void probe(ProcessId node);

  // After entries were applied that this replica could not push.
  void resume();

 private:
  // One node's next push. Its node times only the first salvo in it.
  struct Gathered {
    Revision since = 0;
    int entries = 0;
    pb::Push heading;
    std::vector<DestinationId> destinations;
  };

  bool pushes_only_copies() const;
  void send_gathered();
  void tell_followers(pb::Control& message, const SalvoRequest& request, const Plan& plan);
  PlantTime earliest_cut(const SalvoRequest& request, const Plan& plan, std::span<const ProcessId> nodes);
  bool is_in_touch(ProcessId node) const;
  void send(ProcessId node, Revision since, std::span<const DestinationId> destinations,
            const pb::Push& heading = {});
  void send_to_node(ProcessId node, pb::Control& message, bool is_awaited);
  void add_heading(SalvoKey key, pb::Push& push);
  const Settings::OfNode& settings_of(ProcessId node) const;
  bool hints_were_late(const pb::Entry& entry);
  bool came_due_unheard(DestinationId destination, const pb::Take& take) const;
  bool follows_this_log(ProcessId node) const;
  bool hangs_on_closing_take(SalvoKey key) const;
  bool is_late(DestinationId destination, const Take& take) const;

  // An entry whose pushes are put off for long. It is late unless they leave in time after all.
  struct Lingering {
    Revision entry = 0;
    SalvoKey salvo = 0;
    PlantTime leave_by;
  };

  Context& context_;
  const Rush& rush_;
  std::vector<Gathered> gathered_;  // by node
  std::vector<ProcessId> waiting_;  // the nodes that have any
  pb::Heading last_heading_;
  std::vector<Lingering> lingering_;
  SteadyTime send_by_ = SteadyTime::max();
  std::vector<Revision> revisions_;    // by node: of the last entry that changed one of its timelines
  std::vector<Revision> ran_through_;  // by node: the log's when it was last heard to have routes
  std::vector<bool> wants_whole_;      // by node: it could not fill out an abridged one

  // Where a node last said that it was, in the history that it follows.
  struct Followed {
    Era era;
    Revision revision = 0;
    SittingId sitting = 0;
  };
  std::vector<std::optional<Followed>> followed_by_;  // by node

  std::deque<std::pair<SalvoKey, PlantTime>> hinted_;  // lately by the leader, and by when they had left

  // The entries whose frames this replica learned too late to vouch for.
  struct Late {
    SalvoKey salvo = 0;  // whose frames it names
    PlantTime kept_until;
  };
  std::map<Revision, Late> late_;
  Revision unseen_through_ = 0;
  PlantTime resumed_at_;
};

}  // namespace fabric::registry
