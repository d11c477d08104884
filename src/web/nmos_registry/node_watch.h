// On the leader: records when one of the plant's own nodes falls silent, and when it is back. They send no
// IS-04 heartbeat, so their reports stand in for one. The log carries it so that every replica lists the
// same.
#pragma once

#include "web/nmos_registry/outbox.h"

namespace fabric::nmos {

class NodeWatch {
 public:
  NodeWatch(registry::Context& context, const Ledger& ledger, Outbox& outbox)
      : context_(context), ledger_(ledger), outbox_(outbox) {}

  void poll();

  // For every replica, several times a second.
  void watch_leader();

  // Whether a node that is still listed may be long dead, because no leader has lasted long enough to record
  // it.
  bool is_behind() const;

 private:
  void record(const std::string& node, bool gone);

  registry::Context& context_;
  const Ledger& ledger_;
  Outbox& outbox_;
  std::set<std::string> under_way_;
  const SteadyTime started_ = context_.steady();
  SteadyTime watched_ = started_;
  SteadyTime unsettled_ = started_;  // when there was last no leader, or another
  std::optional<std::size_t> leader_;
};

}  // namespace fabric::nmos
