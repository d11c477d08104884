// Requests that the leader cannot judge yet, with the later ones that must not overtake them.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "control/timeline.h"
#include "registry/core/forwarded_request.h"

namespace fabric::registry {

class WaitingLine {
 public:
  // A fire or an undo may await the entry that decides its `routes`, and so concern any destination. A fire
  // is then out of date, and holds a place for a new `reading`.
  enum class Awaits : std::uint8_t { entry, node, routes, reading };

  bool empty() const { return forwarded_requests_.empty(); }
  bool has(const ForwardedRequest& forwarded) const;
  bool has_salvo(SalvoKey key) const { return concerns_.contains(key); }

  // Whether it concerns a destination, setting, salvo or saved salvo of a request that waits. An undo
  // concerns all of its user's takes and locks. A request that must be read again concerns its replica's too.
  bool blocks(const SalvoRequest& request, ProcessId via) const;
  bool has_edit_of(const SalvoRequest& request) const;  // the same, counting only locks and other edits

  // `resolved` is its request with an undo's routes.
  void add(ForwardedRequest forwarded, const SalvoRequest& resolved, SteadyTime now,
           Awaits awaits = Awaits::entry);
  bool renew(const ForwardedRequest& read_again);  // false if no request holds its place
  bool awaits_node() const { return awaits_node_; }
  std::vector<ForwardedRequest> take_all();
  std::size_t routes() const { return routes_; }

 private:
  std::vector<ForwardedRequest> forwarded_requests_;
  boost::unordered_flat_set<std::uint64_t> calls_;
  boost::unordered_flat_set<std::uint64_t> concerns_;
  boost::unordered_flat_set<std::uint64_t> edited_;  // those of edits
  boost::unordered_flat_set<std::uint64_t> users_;
  boost::unordered_flat_set<std::uint64_t> unresolved_;  // users with a request whose routes are not yet sure
  boost::unordered_flat_set<ProcessId> rereading_;       // replicas with a request that they must read again
  std::map<SalvoKey, std::size_t> places_;               // that are held
  std::size_t routes_ = 0;
  bool awaits_node_ = false;
};

}  // namespace fabric::registry
