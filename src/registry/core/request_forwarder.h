// Holds the requests that this replica has taken, and forwards each to the leader until it is in the log.
#pragma once

#include "control/contacts.h"
#include "registry/core/leader.h"
#include "registry/core/quorum_contact.h"
#include "registry/core/reassurance.h"
#include "registry/core/route_budget.h"

namespace fabric::registry {

struct OpenRequest {
  ForwardedRequest forwarded;
  SalvoCallback done;
  SteadyTime came;
  std::optional<log::Replica> sent_to;
  bool has_hinted = false;
  Nanos held_for{0};  // by the route budget
  Reassurance reassurance = {};

  const SalvoRequest& request() const { return *forwarded.request; }
  SteadyTime deadline() const { return forwarded.expires; }
  void reassure(const Context& context) { reassurance.offer(context, request().patience, came); }
};

class RequestForwarder {
 public:
  RequestForwarder(Context& context, Planner& planner, Publisher& publisher, Leader& leader,
                   const Contacts& contacts, const QuorumContact& quorum)
      : context_(context),
        planner_(planner),
        publisher_(publisher),
        leader_(leader),
        contacts_(contacts),
        quorum_(quorum) {}

  // How long it must be held, for which it is charged. Nothing if that would leave it no time to be decided.
  std::optional<Nanos> reserve(const OpenRequest& open);
  void add(OpenRequest request);

  // Forwards those that are due. Gives back those that no leader will take up, or that are on record.
  std::vector<OpenRequest> survey();
  std::vector<OpenRequest> take_answered(const pb::Entry& entry);  // of a salvo or a cancel
  std::vector<OpenRequest> take_asks(const pb::SalvoEntry& vote);
  void forward_all_again();

  // A request that is judged before it is submitted is open from when it came.
  void expect(SalvoKey key) { expected_.emplace(key, context_.steady()); }
  void stop_expecting(SalvoKey key);

  std::size_t size() const { return waiting_.size(); }
  bool awaits_leader() const { return !calls_.empty(); }
  bool holds(SalvoKey key) const { return waiting_.contains(key); }
  bool expects(SalvoKey key) const { return expected_.contains(key); }
  bool is_expecting() const { return !expected_.empty(); }
  std::optional<SteadyTime> expected_since(SalvoKey key) const;
  Nanos open_for() const;  // see Report
  bool is_switching(std::span<const DestinationId> destinations) const;

 private:
  struct Waiting : OpenRequest {
    std::uint64_t turn = 0;  // none while it is held
    SteadyTime next_try;
  };
  using ByKey = std::multimap<SalvoKey, Waiting>;

  bool is_cue_behind_held(const SalvoRequest& request) const;
  void give_turn(Waiting& waiting);
  void release(SteadyTime until);
  void forward(Waiting& waiting, log::Replica leader);
  OpenRequest take(ByKey::iterator at);

  Context& context_;
  Planner& planner_;
  Publisher& publisher_;
  Leader& leader_;
  const Contacts& contacts_;
  const QuorumContact& quorum_;
  ByKey waiting_;
  std::multimap<SalvoKey, SteadyTime> expected_;
  RouteBudget budget_;
  std::multimap<SteadyTime, Waiting*> held_;        // until then
  std::map<DestinationId, SteadyTime> held_until_;  // of the last of those for it, which none may overtake
  SteadyTime next_survey_;
  std::uint64_t turns_ = 0;
  std::map<std::uint64_t, std::uint64_t> calls_;  // of those that wait, by turn
  std::optional<log::Replica> all_sent_to_;
};

}  // namespace fabric::registry
