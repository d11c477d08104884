// A second state machine that shares the registry's log, and may drive destinations that the plant file
// lacks.
#pragma once

#include "registry/evidence/status.h"

namespace fabric::registry {

// The annex's verdict on a route.
struct Relay {
  std::string refusal;
  PlantTime earliest;
  std::string order;      // recorded in the salvo's entry
  std::string id;         // of the receiver
  FlowId flow = kNoFlow;  // if the source is one of the plant's
};

// An entry that the registry's own state has just taken. While an earlier release's entries replay, that is
// not the live state, so this is all that the annex may read of it.
struct Applied {
  const pb::Entry& entry;
  Revision revision = 0;
  std::span<const DestinationId> changed;
  std::function<std::shared_ptr<const Record>(SalvoKey)> record;
};

// Everything is called on the machine's thread.
class Annex {
 public:
  virtual ~Annex() = default;

  virtual void apply(const Applied& applied) = 0;

  // Its pieces set Piece::annex alone. `restore` is given the registry's pieces too.
  virtual log::SnapshotPieces snapshot() = 0;
  virtual void restore(std::span<const std::string> pieces) = 0;

  virtual void on_message(std::string_view message) = 0;  // from another replica
  virtual SteadyTime poll() = 0;
  virtual void count(const CounterSink& sink) const = 0;

  // Nothing if the annex does not know the route's destination either.
  virtual std::optional<Relay> check(const RouteRequest& route, bool force) const = 0;

  // Returns why the receiver `route.name` is to be left alone, or else fills in the route.
  virtual std::string undo(SalvoKey salvo, RouteRequest& route) const = 0;

  // Whether one of its receivers plays that spare input, or has a take waiting for it.
  virtual bool borrows(FlowId spare) const = 0;

  // Adds the multicast groups that the node's senders must leave to those of other nodes.
  virtual void tell_groups(ProcessId node, pb::Grant& grant) = 0;

  // Why a node must choose again, since it had yet to be told of a group, or nothing.
  virtual std::string check_groups(const SettingChange& change) = 0;

  // For a new epoch that starts from `state`: its pieces for the takes that still wait.
  virtual std::vector<std::string> salvage(const State& state) const = 0;

  virtual std::optional<pb::ThirdPartyTarget> find_target(const std::string& name) const = 0;
  virtual ListThirdParties freeze_destinations() = 0;
};

}  // namespace fabric::registry
