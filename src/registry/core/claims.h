// What the requests that wait in the leader's queue concern, so that no later one overtakes them there.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <map>

#include "control/salvo.h"
#include "control/timeline.h"

namespace fabric::registry {

// Why a request is still in the leader's queue.
enum class Awaits : std::uint8_t {
  predecessor,  // the request before it from the same replica, which was lost on the way and is sent again
  turn,         // those ahead of it, or the end of an election or of a change to the plant
  entry,        // an entry that is on its way to the log, or a request that it must not overtake
  node,         // a node's report
  routes,       // it fires or undoes, and the entry that decides its routes is on its way to the log
  reading,      // it is out of date, and holds its place while its replica reads it again
};

class Claims {
 public:
  // `request` has an undo's routes, if those are known. It came through the replica `via`.
  void add(const SalvoRequest& request, ProcessId via, Awaits awaits);

  // Whether it concerns a destination, setting, salvo or saved salvo of a request that waits. An undo
  // concerns all of its user's takes and locks. A request that must be read again concerns its replica's too.
  bool block(const SalvoRequest& request, ProcessId via) const;
  bool have_edit_of(const SalvoRequest& request) const;  // the same, counting only locks and other edits
  // The routes that an accepted request goes ahead of, which are then replaced.
  std::vector<std::pair<SalvoKey, DestinationId>> passed_by(const SalvoRequest& request,
                                                            const SalvoResult& result) const;
  bool have_salvo(SalvoKey key) const { return concerns_.contains(key); }
  bool await_node() const { return await_node_; }
  std::size_t routes() const { return routes_; }

 private:
  // A route of a salvo that requires all, and waits for a node.
  struct Passable {
    SalvoKey key = 0;
    Flows flows;
  };

  bool cannot_pass(const SalvoRequest& request) const;

  std::multimap<DestinationId, Passable> passable_;
  boost::unordered_flat_set<std::uint64_t> concerns_;
  boost::unordered_flat_set<std::uint64_t> edited_;  // those of edits
  boost::unordered_flat_set<std::uint64_t> users_;
  boost::unordered_flat_set<std::uint64_t> unresolved_;  // users with a request whose routes are not yet sure
  boost::unordered_flat_set<ProcessId> rereading_;       // replicas with a request that they must read again
  std::size_t routes_ = 0;
  bool await_node_ = false;
};

}  // namespace fabric::registry
