// When the nodes of recent salvos had their hints, media and entries. It is in memory, and no part of the
// log.
#pragma once

#include <boost/container/small_vector.hpp>
#include <deque>
#include <optional>
#include <unordered_map>

#include "control/control.pb.h"
#include "control/timeline.h"
#include "registry/state/stored.pb.h"

namespace fabric::registry {

struct NodePhases {
  ProcessId node = 0;
  PlantTime hint;  // each is zero until the node has told of it
  PlantTime media;
  PlantTime entry;
};

// As in its entry.
struct PickPhase {
  PlantTime made;
  pb::AmendEntry::Picked::Cause cause = pb::AmendEntry::Picked::WAY;
  ProcessId node = 0;
};

struct SalvoPhases {
  PlantTime stored;  // when this replica applied its entry
  boost::container::small_vector<NodePhases, 1> nodes;
  PickPhase pick;           // if it was open
  bool is_overdue = false;  // every node in contact has had time to tell
};

class PhaseBook {
 public:
  // Salvos and their nodes, together: about five minutes of a match day, in under 8 MiB.
  static constexpr std::size_t kMostRows = 100'000;

  void note_stored(PlantTime now, SalvoKey key);
  void note_picked(SalvoKey key, const pb::AmendEntry::Picked& picked);
  void hear(ProcessId node, const pb::Report& report);

  // Nothing if this replica was not in service when it was stored, or has forgotten it.
  std::optional<SalvoPhases> find(PlantTime now, SalvoKey key) const;

 private:
  SalvoPhases& page_of(SalvoKey key);
  void trim();

  std::unordered_map<SalvoKey, SalvoPhases> salvos_;
  std::deque<SalvoKey> order_;
  std::size_t rows_ = 0;
};

}  // namespace fabric::registry
