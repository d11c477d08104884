// The requests that this replica has taken. It answers each from its own copy of the log, so no answer has to
// come back from the leader, and a change of leader costs only a second forwarding.
#pragma once

#include "registry/core/confirmed_reads.h"
#include "registry/core/floods.h"
#include "registry/core/open_answers.h"
#include "registry/core/overload.h"
#include "registry/core/stop_answers.h"

namespace fabric::registry {

// Why a request cannot even be considered, or nothing.
std::string check_request(const SalvoRequest& request, bool cancel);

class RequestTracker {
 public:
  RequestTracker(Context& context, Planner& planner, Publisher& publisher, Leader& leader,
                 const Contacts& contacts)
      : context_(context),
        planner_(planner),
        publisher_(publisher),
        forwarder_(context, planner, publisher, leader, contacts, quorum_) {}

  void submit(SalvoRequest request, SalvoCallback done);
  void cancel(SalvoRequest request, SalvoCallback done);
  void lookup(std::string id, SalvoCallback done, bool awaits_others = true);

  // See ConfirmedReads::Read.
  void confirm(Nanos patience, std::function<void(bool confirmed)> done, LocalTime dated = {},
               std::optional<SalvoKey> sought = {});

  void on_applied(const pb::Entry& entry);
  void on_vote(const pb::SalvoEntry& vote);
  void forward_all_again() { forwarder_.forward_all_again(); }
  void on_stall(Nanos length);
  void set_closed(bool closed) { quorum_.set_closed(closed); }
  SteadyTime poll();

  // See RequestForwarder.
  Nanos open_for() const { return std::max(forwarder_.open_for(), reads_.open_at_nodes()); }
  bool is_switching(std::span<const DestinationId> destinations) const {
    return forwarder_.is_switching(destinations);
  }
  bool awaits_leader() const { return forwarder_.awaits_leader() || open_.size() > 0; }
  bool is_expecting() const { return forwarder_.is_expecting(); }
  void expect(SalvoKey key) { forwarder_.expect(key); }
  void stop_expecting(SalvoKey key) { forwarder_.stop_expecting(key); }

 private:
  void apply_limits(SalvoRequest& request) const;
  void cancel_within_limits(SalvoRequest request, SalvoCallback done);
  void excuse_judging(SalvoRequest& request) const;
  void wait_for_entry(SalvoRequest request, bool cancel, SalvoCallback done);
  void answer(const OpenRequest& open, const pb::Entry& entry);
  void answer_once_named(const OpenRequest& open);
  void answer_without_entry(const OpenRequest& open);
  void give_up(const OpenRequest& open, const char* cause);
  bool may_be_under_way(SalvoKey key) const;  // by another sending
  void dry_run(const std::shared_ptr<const SalvoRequest>& request, SalvoCallback done);
  void confirm_resend(const std::shared_ptr<const SalvoRequest>& request, SteadyTime deadline,
                      SalvoCallback done);
  void cancel_if_it_comes(const OpenRequest& cancel);
  bool is_full() const;
  bool is_of_a_flood(const SalvoRequest& request);

  Context& context_;
  Planner& planner_;
  Publisher& publisher_;
  QuorumContact quorum_{context_};
  RequestForwarder forwarder_;
  ConfirmedReads reads_{context_, publisher_, quorum_, forwarder_};
  StopAnswers stops_{context_};
  OpenAnswers open_{context_};
  Overload overload_;
  Floods floods_;
  SteadyTime last_away_;                 // when it last woke from a long stall, or lacked a quorum
  std::deque<OpenRequest> over_budget_;  // to be refused
  std::deque<SalvoKey> in_doubt_;        // answered `unknown`, so a resend must not be called rejected
};

}  // namespace fabric::registry
