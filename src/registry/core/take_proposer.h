// Plans a salvo of takes, names its frame, and makes its entry.
#pragma once

#include "registry/core/arming.h"
#include "registry/core/picker.h"
#include "registry/core/proposals.h"
#include "registry/core/request_queue.h"
#include "registry/core/set_back_doubts.h"
#include "registry/planning/planner.h"
#include "registry/planning/publisher.h"

namespace fabric::registry {

class TakeProposer {
 public:
  TakeProposer(Context& context, UnderWay& under_way, Checker& checker, CutScheduler& frames,
               Planner& planner, Publisher& publisher, Proposals& proposals, Arming& arming, Picker& picker,
               const SetBackDoubts& set_back)
      : context_(context),
        under_way_(under_way),
        checker_(checker),
        frames_(frames),
        planner_(planner),
        publisher_(publisher),
        proposals_(proposals),
        arming_(arming),
        picker_(picker),
        set_back_(set_back) {}

  // Proposes it, or says what it must wait for. `ahead` are the claims of the requests that wait before it.
  std::optional<Wait> consider(ForwardedRequest forwarded, Nanos waited, const Claims& ahead);

  bool propose(const ForwardedRequest& forwarded, Plan plan, bool repair, std::function<void()> settled = {});
  bool has_left_unjudged(std::uint64_t call) const { return unjudged_.contains(call); }
  void on_deposed() { knows_backfill_ = false; }

 private:
  bool awaits_reports(const ForwardedRequest& undo);
  bool is_out_of_order(const SalvoRequest& request) const;
  void leave_unjudged(std::uint64_t call);
  bool second_at_once(const ForwardedRequest& forwarded);  // returns whether it did
  bool forces_absent_source(const SalvoRequest& request, const Plan& plan);
  bool can_open(const SalvoRequest& request, const Plan& plan);
  PlantTime last_cue(const Plan& plan, PlantTime until) const;
  bool keep_behind_cues(const SalvoRequest& request, Plan& plan);
  void propose_open(const ForwardedRequest& forwarded, Plan plan);
  bool should_arm(const SalvoRequest& request, const Plan& plan);

  Context& context_;
  UnderWay& under_way_;
  Checker& checker_;
  CutScheduler& frames_;
  Planner& planner_;
  Publisher& publisher_;
  Proposals& proposals_;
  Arming& arming_;
  Picker& picker_;
  const SetBackDoubts& set_back_;
  // Calls that can be neither accepted nor rejected, and end as unknown. They must not overtake later ones.
  std::map<std::uint64_t, SteadyTime> unjudged_;
  bool knows_backfill_ = false;  // of earlier leaders' salvos
};

}  // namespace fabric::registry
