// Makes a cancel's entry, once however often the cancel is forwarded.
#pragma once

#include "registry/core/proposals.h"
#include "registry/core/request_queue.h"
#include "registry/core/set_back_doubts.h"

namespace fabric::registry {

class CancelProposer {
 public:
  CancelProposer(Context& context, CutScheduler& frames, Proposals& proposals, const SetBackDoubts& set_back)
      : context_(context), frames_(frames), proposals_(proposals), set_back_(set_back) {}

  // Proposes it, unless its salvo is among the requests that wait `ahead` of it.
  // With `is_picked`, the salvo may cut sooner than its record says.
  std::optional<Wait> consider(const ForwardedRequest& forwarded, const Claims& ahead, bool is_picked);

  bool is_cancelling(SalvoKey key) const;  // by an entry that is not yet applied
  void note_applied(std::uint64_t call);

 private:
  bool is_for_nodes_to_stop(const Record& salvo) const;

  Context& context_;
  CutScheduler& frames_;
  Proposals& proposals_;
  const SetBackDoubts& set_back_;
  std::map<std::uint64_t, SalvoKey> proposed_cancels_;  // by call
  std::deque<std::uint64_t> recent_cancels_;
};

}  // namespace fabric::registry
