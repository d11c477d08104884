// Drains and changes to the plant, which must harm no route. Their replica judged them on the routes of a
// moment ago, so the leader holds requests until those that it has proposed are applied. If a route has
// moved, it has the change judged again while takes go on, holds them once more, and tries the few that moved
// during that.
#pragma once

#include "registry/core/edit_proposer.h"

namespace fabric::registry {

bool changes_plant(const Intent& intent);

class PlantChanges {
 public:
  PlantChanges(Context& context, const Proposals& proposals, EditProposer& edits)
      : context_(context), proposals_(proposals), edits_(edits) {}

  // One at a time. Any other is dropped, and its replica forwards it again.
  void begin(const ForwardedRequest& change);

  // Nothing is planned behind a change, since it might use what that removes.
  bool holds_requests() const { return step_ != Step::idle && step_ != Step::judging; }

  bool is_due() const {
    return step_ == Step::settled || (step_ == Step::waiting && !proposals_.has_plans());
  }
  void poll();

 private:
  enum class Step : std::uint8_t {
    idle,
    waiting,   // for the salvos ahead of it to be applied
    judging,   // on another thread
    proposed,  // until it is applied
    settled,   // until the next poll: taking up a large plant takes frames, so the time must be read afresh
  };

  void advance();
  void judge_again();
  void propose();
  bool is_void(const Intent& change) const;

  Context& context_;
  const Proposals& proposals_;
  EditProposer& edits_;
  Step step_ = Step::idle;
  ForwardedRequest change_;
  std::optional<Verdict> verdict_;  // if it has been judged again
};

}  // namespace fabric::registry
