// What happens on air other than takes: outputs that start, are marked, or fall silent. Nodes report it to
// every replica, and none of it is in the registry's log, where a flood of it would hold up takes.
#pragma once

#include <deque>

#include "registry/as_run/accounts.h"
#include "registry/as_run/items.h"
#include "registry/as_run/removals.h"
#include "registry/as_run/twin_runs.h"
#include "registry/evidence/evidence.h"
#include "registry/state/state.h"

namespace fabric::as_run {

class Outages {
 public:
  // Items are added to `out`, and the stretches of reports that they came of to `heard`.
  Outages(const Plant& plant, const registry::Evidence& evidence, const registry::State& state, Items& out,
          Accounts& heard)
      : plant_(plant), evidence_(evidence), state_(state), out_(out), heard_(heard) {}

  void on_report(ProcessId from, const pb::Report& report);  // after the evidence has taken it in

  // How far it has read each node's journal. A node keeps its entries until most replicas have stored them.
  using Places = std::map<ProcessId, pb::JournalPlace>;
  const Places& places() const { return places_; }
  void acknowledge(ProcessId node, pb::Grant& grant) const;
  void note_stored(const Places& written);
  void read_again();

  void note_lone_runs(Nanos older_than);  // those of one twin, which wait for the other's word

  void on_moves(Moves moves);
  void await_copies();  // this replica cannot tell which outputs an earlier file had, and another may
  void on_farewell(ProcessId from, const pb::Farewell& farewell);

  // Only while the replica is in service, which it has been since `watching_from`.
  void poll(PlantTime now, PlantTime watching_from);

  // Joins the accounts of the nodes that played on through this time. False if one of them has dropped what
  // it told others then.
  bool carry_over(std::int64_t from, std::int64_t until);

  bool take_change() { return std::exchange(changed_, false); }  // whether a node has come or gone

  // All that this replica has, written or not.
  void set_accounts(Accounts accounts) { accounts_ = std::move(accounts); }
  const Accounts& accounts() const { return accounts_; }
  bool has_every_node(const Accounts& accounts) const;  // that has outputs
  Accounts expected_accounts() const;  // and all that is to come from the nodes that it hears

 private:
  struct Latest {
    std::uint64_t run = 0;
    std::int64_t told = 0;
    SteadyTime came;
  };

  // A node's first report to this process.
  struct FirstWord {
    std::uint64_t run = 0;
    std::int64_t told = 0;
    std::int64_t kept_from = 0;
  };

  struct LoneRun {
    ProcessId from = 0;
    TwinRuns::Run run;
    SteadyTime came;
  };

  struct Moved {
    Moves moves;
    SteadyTime at;
  };

  Item& add(Item::Kind kind, const std::string& node, const std::string& output, PlantTime time,
            std::string reason);
  Item& add(Item::Kind kind, const std::string& node, const Destination& output, const pb::Blemish& run,
            std::string reason);

  void extend(const std::string& node, const Stretch& stretch);
  void note_account(ProcessId node, const pb::Report& report);
  void note_unplayed(const std::string& node, const pb::Report& report);
  void note_return(ProcessId node, const pb::Report& report);
  bool has_ended(PlantTime now, const std::string& node, const Stretch& stretch) const;
  bool is_left_to_others(const std::string& node, const Stretch& ended) const;
  bool was_unplayed(DestinationId id, const Stretch& ended) const;
  bool was_added_after(const std::string& output, PlantTime time) const;
  void note_silence(const std::string& node, const Stretch& ended);
  void note_outputs(ProcessId from, const std::string& node, const pb::Report& report);
  void note_run(const std::string& node, const Destination& output, const pb::Blemish& run);
  void leave_to_twin(std::size_t first_item, const Destination& output, ProcessId node);
  void note_never_heard(PlantTime now, PlantTime watching_from);

  const Plant& plant_;
  const registry::Evidence& evidence_;
  const registry::State& state_;
  Items& out_;
  Accounts& heard_;
  Accounts accounts_;
  TwinRuns twin_runs_;
  std::deque<LoneRun> lone_runs_;
  Places places_;
  std::set<std::int64_t> recalled_starts_;  // of nodes' earlier runs, which the log may have lacked
  std::map<std::string, FirstWord> first_words_;
  std::map<std::string, Latest> hearing_;  // the nodes that have reported lately
  std::map<std::string, std::shared_ptr<const pb::AsRunAccount::Unplayed>>
      unplayed_;                              // by their last reports
  std::map<std::string, PlantTime> awaited_;  // nodes with no account, and since when they have had outputs
  std::vector<Moved> moved_;  // lately, so that their nodes may prove to have been silent already
  std::optional<SteadyTime> copies_due_;
  bool changed_ = false;
};

}  // namespace fabric::as_run
