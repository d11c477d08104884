// A region's side of a salvo across regions, at its leader. It checks the region's part, has the nodes fetch
// for it, and logs a vote. The part is then held: it keeps its media and capacity, but has no take, so it
// never fires by itself and stands in no other take's way. Once the home has named the frame, the part is
// logged as a cue. See journal/salvos-across-regions.md.
#pragma once

#include "control/span.h"
#include "registry/core/take_proposer.h"

namespace fabric::registry {

class Voter {
 public:
  Voter(Context& context, UnderWay& under_way, CutScheduler& frames, Planner& planner, Publisher& publisher,
        Proposals& proposals, TakeProposer& takes)
      : context_(context),
        under_way_(under_way),
        frames_(frames),
        planner_(planner),
        publisher_(publisher),
        proposals_(proposals),
        takes_(takes) {}

  std::optional<Wait> hold(const ForwardedRequest& ask, Nanos waited);
  std::optional<Wait> propose_part(ForwardedRequest forwarded);

  // A lock would stop this region's part of a salvo that requires all, too late for the others to stop.
  bool delays(const SalvoRequest& lock, Nanos waited) const;

  void call_off(SalvoKey key);
  void on_ready(ProcessId node, const pb::Ready& ready);
  void on_applied(const pb::Entry& entry);  // on every replica, since any may lead next
  SteadyTime poll();
  void forget();

 private:
  // What a vote or a part leaves with every replica.
  struct Promise {
    std::vector<DestinationId> destinations;  // sorted
    PlantTime asked;
    PlantTime since;
    std::uint32_t via = 0;
    std::string home;
    bool at_once = false;
    bool require_all = false;
    bool is_logged = false;
    PlantTime until;
  };

  struct Hold {
    std::shared_ptr<const SalvoRequest> request;
    Plan plan;  // whose flows are reserved, if it is accepted
    Armed armed;
    SteadyTime began;
    SteadyTime next_hint;
    bool owes_vote = true;
  };

  void promise(const SalvoResult& part, bool is_logged);
  void hint(Hold& hold);
  std::vector<SalvoKey> undecided_before(const Hold& hold, bool of_its_home) const;
  bool follow_earlier(pb::Span& span) const;
  bool follows_another(const Hold& hold) const;
  void vote_if_due(Hold& hold);
  void release(SalvoKey key);

  void name_frame(SalvoRequest& request, pb::Span& span, const std::optional<Armed>& armed) const;
  Plan plan_part(SalvoRequest& request, const pb::Span& span, const std::optional<Armed>& armed);

  Context& context_;
  UnderWay& under_way_;
  CutScheduler& frames_;
  Planner& planner_;
  Publisher& publisher_;
  Proposals& proposals_;
  TakeProposer& takes_;
  std::map<SalvoKey, Hold> holds_;
  std::map<SalvoKey, Promise> promises_;
};

}  // namespace fabric::registry
