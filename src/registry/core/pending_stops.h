// The cancels and locks whose effect is not yet known. A salvo that one may stop is not moved on meanwhile.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "registry/core/leader.h"

namespace fabric::registry {

class PendingStops {
 public:
  PendingStops(const Context& context, const UnderWay& under_way, const Leader& leader)
      : context_(context), under_way_(under_way), leader_(leader) {}

  bool is_stopping(const Record& salvo) const;  // so it gets no new frame
  bool may_be_recalled(SalvoKey key) const;     // so it is not settled

  // Of salvos whose closing takes may yet have them withdrawn whole.
  void note_undecided(SalvoKey key) { undecided_.insert(key); }
  void forget_undecided() { undecided_.clear(); }

  void begin_poll() { met_by_locks_.reset(); }

 private:
  boost::unordered_flat_set<SalvoKey> find_met_by_locks() const;

  const Context& context_;
  const UnderWay& under_way_;
  const Leader& leader_;
  std::set<SalvoKey> undecided_;
  mutable std::optional<boost::unordered_flat_set<SalvoKey>> met_by_locks_;  // worked out once in a poll
};

}  // namespace fabric::registry
