// The leader's amendments that are on their way into the log. What a node says of a salvo that has one may be
// about to go out of date, so that salvo is left alone meanwhile.
#pragma once

#include "registry/core/leader.h"

namespace fabric::registry {

class Amendments {
 public:
  explicit Amendments(Leader& leader) : leader_(leader) {}

  void propose(pb::Entry& entry) {
    const SalvoKey key = entry.amend().key();
    entry.mutable_amend()->set_stops_unsupported(
        entry.amend().withdrawn_size() + entry.amend().failed_size() > 0);
    if (leader_.propose(entry, [this, key] { salvos_.erase(key); })) salvos_.insert(key);
  }
  bool has(SalvoKey key) const { return salvos_.contains(key); }
  bool are_many() const { return salvos_.size() >= kMany; }  // so new frames should wait

 private:
  static constexpr std::size_t kMany = 32;

  Leader& leader_;
  std::set<SalvoKey> salvos_;
};

}  // namespace fabric::registry
