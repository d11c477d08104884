// Makes a cancel's entry, once however often the cancel is forwarded.
#pragma once

#include "registry/core/proposals.h"
#include "registry/core/request_queue.h"

namespace fabric::registry {

class CancelProposer {
 public:
  CancelProposer(Context& context, CutScheduler& frames, Proposals& proposals)
      : context_(context), frames_(frames), proposals_(proposals) {}

  // Proposes it, unless its salvo is among the requests that wait `ahead` of it.
  std::optional<Wait> consider(const ForwardedRequest& forwarded, const Claims& ahead);

  bool is_cancelling(SalvoKey key) const;  // by an entry that is not yet applied
  void note_applied(std::uint64_t call);

 private:
  Context& context_;
  CutScheduler& frames_;
  Proposals& proposals_;
  std::map<std::uint64_t, SalvoKey> proposed_cancels_;  // by call
  std::deque<std::uint64_t> recent_cancels_;
};

}  // namespace fabric::registry
