// The records that one entry changes.
#pragma once

#include "registry/state/history.h"

namespace fabric::registry {

class Drafts {
 public:
  explicit Drafts(History& history) : history_(history) {}

  // Both give null for what is not on record.
  Record* record(SalvoKey key);
  RouteResult* take(SalvoKey key, DestinationId destination, std::uint32_t likely_place = 0);

  // Puts a take on a record that lacks it, at `place` if that is blank. Returns its place.
  std::uint32_t add_take(Record& record, DestinationId destination, std::uint32_t place);

  // Those that are closing, were aside or that a lock has met, in order of key.
  std::vector<Record*> finish();

 private:
  History& history_;
  std::vector<Record*> drafted_;
  std::map<SalvoKey, boost::unordered_flat_map<DestinationId, std::uint32_t>>
      places_;  // in large ones that were searched
};

}  // namespace fabric::registry
