// The records that one entry changes.
#pragma once

#include "registry/migration/frozen/history.h"

namespace fabric::frozen {

class Drafts {
 public:
  explicit Drafts(History& history) : history_(history) {}

  // Both give null for what is not on record.
  Record* record(SalvoKey key);
  RouteResult* take(SalvoKey key, DestinationId destination, std::uint32_t likely_place = 0);

  // Those that are closing, were aside or that a lock has met, in order of key.
  std::vector<Record*> finish(std::uint32_t rules);

 private:
  History& history_;
  std::vector<Record*> drafted_;
  std::map<SalvoKey, boost::unordered_flat_map<DestinationId, std::uint32_t>>
      places_;  // in large ones that were searched
};

}  // namespace fabric::frozen
