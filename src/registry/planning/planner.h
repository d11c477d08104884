// Plans a whole salvo: has its routes checked and its frame named, and says how much help its joins get.
#pragma once

#include "registry/planning/checker.h"
#include "registry/planning/cut_scheduler.h"
#include "registry/planning/rush.h"

namespace fabric::registry {

class Planner {
 public:
  Planner(Context& context, UnderWay& under_way, Checker& checker, CutScheduler& frames, const Rush& rush)
      : context_(context),
        plant_(context.plant),
        under_way_(under_way),
        checker_(checker),
        frames_(frames),
        rush_(rush) {}

  // Accepts the routes that fit in the network's spare capacity, names no frame and reserves nothing.
  Plan survey(const SalvoRequest& request);

  // The same, unless the salvo's joins should wait for the leader's verdict.
  std::optional<Plan> worth_hinting(const SalvoRequest& request);

  // The hints that a follower says it has sent, if they can be counted on. Call it as its request arrives.
  std::optional<Hinted> as_heard(ProcessId follower, const pb::Request& request);
  bool seconds_unchecked(const SalvoRequest& request, const Hinted& hinted);  // those, from a survey alone

  // Accepted routes hold their capacity until UnderWay::release().
  Plan plan(const SalvoRequest& request, std::optional<Hinted> hinted, const Armed* armed = nullptr);

  // Only to be armed again: it excuses outages that began since, but rests on no node's answer.
  Plan plan_another_round(const SalvoRequest& request, const Armed& unfinished);

  // Refuses a planned salvo that requires all, since these nodes are not ready for it.
  void reject_unready(const SalvoRequest& request, Plan& plan, const std::set<ProcessId>& nodes);

  // The plan of a request of any kind that switches, which holds nothing.
  SalvoResult dry_run(std::shared_ptr<const SalvoRequest> request);

  bool gets_no_hints(const SalvoRequest& request) const;

 private:
  using Check = Checker::Check;

  bool has_room(const SalvoRequest& request);  // every link could carry all of it
  bool is_fresh(const Hinted& hinted) const;
  bool is_roomy(const SalvoRequest& request);
  Plan plan(const SalvoRequest& request, std::optional<Hinted> hinted, const Armed* found_valid,
            const Armed* armed);
  Plan check_routes(const SalvoRequest& request, Check check, const Armed* armed = nullptr);
  void reject_all(const SalvoRequest& request, Plan& plan, Refusal refusal, const std::string& reason);

  Context& context_;
  const Plant& plant_;
  UnderWay& under_way_;
  Checker& checker_;
  CutScheduler& frames_;
  const Rush& rush_;
};

}  // namespace fabric::registry
