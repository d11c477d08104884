// Makes the entries that name no frame: locks, saved salvos, drains and changes to the plant.
#pragma once

#include "registry/core/proposals.h"
#include "registry/core/request_queue.h"
#include "registry/core/set_back_doubts.h"
#include "registry/planning/under_way.h"

namespace fabric::registry {

class EditProposer {
 public:
  EditProposer(Context& context, UnderWay& under_way, CutScheduler& frames, Proposals& proposals,
               const SetBackDoubts& set_back)
      : context_(context),
        under_way_(under_way),
        frames_(frames),
        proposals_(proposals),
        set_back_(set_back) {}

  // Proposes it, and calls `settled` as Proposals does. Or says what it must wait for, if it has routes.
  std::optional<Wait> consider(const ForwardedRequest& forwarded, std::function<void()> settled);

 private:
  void note_what_may_have_aired(std::span<const DestinationId> locked, pb::SalvoEntry& lock) const;

  Context& context_;
  UnderWay& under_way_;
  CutScheduler& frames_;
  Proposals& proposals_;
  const SetBackDoubts& set_back_;
};

}  // namespace fabric::registry
