// When the leader adopts each node. A node hears of a restore's salvo only once it is adopted, so this also
// names that salvo's frame.
#pragma once

#include "registry/core/leader.h"

namespace fabric::registry {

class Adopter {
 public:
  Adopter(Context& context, CutScheduler& frames, Leader& leader)
      : context_(context), frames_(frames), leader_(leader) {}

  void adopt();
  bool is_waiting() const { return gathering_since_.has_value(); }
  bool wants_copy_of(ProcessId node) const;  // which has reported
  void forget() {
    gathering_since_.reset();
    copied_.clear();
  }

 private:
  void copy_estranged();
  bool propose(pb::Entry& entry);
  bool awaits_holdings();
  FrameNumber frame_for_restore(const Record& salvo);
  void note_unawaited(SalvoKey restore, ProcessId node, pb::AdoptEntry& entry);

  Context& context_;
  CutScheduler& frames_;
  Leader& leader_;
  std::set<std::string> adopting_;
  std::set<ProcessId> copied_;  // estranged nodes, in this lead
  std::optional<SteadyTime> gathering_since_;
};

}  // namespace fabric::registry
