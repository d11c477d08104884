// Takes that fit the plant, once what is down has come back, only in the room of the flows that they replace.
#pragma once

#include "registry/planning/context.h"

namespace fabric::registry {

// For one check of one salvo.
class Swaps {
 public:
  // A flow that several routes replace frees room only if all are accepted. It counts on none of `doubted`
  // before that route has passed.
  Swaps(Context& context, const SalvoRequest& request, const std::vector<bool>& doubted)
      : context_(context), request_(request), doubted_(doubted) {}

  // Why the route at `place` would not fit then, or nothing. `whole` is all that it would play.
  std::string check(std::size_t place, const Route& whole, std::span<const RouteResult> earlier);

  // Restores the accounts, which count both the old flows and the new. Returns the routes that are swaps.
  std::vector<std::size_t> finish();

  bool met_overbooked_link() const { return assumes_worst_; }
  bool counted_on_any_rejected(std::span<const RouteResult> results) const;

 private:
  std::string check_prospects(std::size_t place, Route whole);
  void assume_worst();
  bool let_go(DestinationId destination, FlowId flow);
  bool let_go_of_earlier(std::span<const RouteResult> earlier);
  Route replaced_by(std::size_t place) const;
  std::vector<std::size_t> take_sharers(FlowId flow);

  Context& context_;
  const SalvoRequest& request_;
  const std::vector<bool>& doubted_;                                   // by route; empty if none is
  std::optional<std::map<FlowId, std::vector<std::size_t>>> sharers_;  // the routes that replace each flow
  std::vector<std::pair<std::size_t, FlowId>> let_go_;
  using Holdings = std::set<std::pair<DestinationId, FlowId>>;
  Holdings leaving_;    // all that it has let go of
  Holdings unsettled_;  // by earlier salvos, once it assumes the worst of them
  bool assumes_worst_ = false;
  std::vector<std::size_t> swaps_;  // routes that needed the room of other flows, or that repeat a take
  std::size_t freed_ = 0;           // the accepted routes before this one have let go
};

}  // namespace fabric::registry
