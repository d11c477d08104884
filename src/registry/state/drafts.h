// The records that one entry changes. Each is looked up once, however many of its routes the entry concerns.
#pragma once

#include "registry/state/history.h"

namespace fabric::registry {

class Drafts {
 public:
  struct Draft {
    Record* record = nullptr;
    boost::unordered_flat_map<DestinationId, std::uint32_t> places;  // of its takes, once one is looked for
  };

  explicit Drafts(History& history) : history_(history) {}

  // Both give null for what is not on record.
  Record* record(SalvoKey key);
  RouteResult* take(SalvoKey key, DestinationId destination);

  boost::unordered_flat_map<SalvoKey, Draft>& all() { return drafts_; }

 private:
  Draft* draft(SalvoKey key);

  History& history_;
  boost::unordered_flat_map<SalvoKey, Draft> drafts_;
};

}  // namespace fabric::registry
