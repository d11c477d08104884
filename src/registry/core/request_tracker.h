// The requests that this replica has taken. It answers each from its own copy of the log, so no answer has to
// come back from the leader, and a change of leader costs only a second forwarding.
#pragma once

<<<<<<< HEAD
#include "control/contacts.h"
#include "registry/core/floods.h"
#include "registry/core/leader.h"
||||||| parent of a124d363 (Keep the unreleased work on panels, gateways, codecs and arming)
#include "control/contacts.h"
#include "registry/core/leader.h"
=======
#include "registry/core/confirmed_reads.h"
>>>>>>> a124d363 (Keep the unreleased work on panels, gateways, codecs and arming)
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
  void forward_all_again() { forwarder_.forward_all_again(); }
  void on_stall(Nanos length) { quorum_.on_stall(length); }
  void set_closed(bool closed) { quorum_.set_closed(closed); }
  SteadyTime poll();
<<<<<<< HEAD
  Nanos open_for() const;  // see Report
  bool is_switching(std::span<const DestinationId> destinations) const;
||||||| parent of a124d363 (Keep the unreleased work on panels, gateways, codecs and arming)
  Nanos open_for() const;  // see Report
=======
>>>>>>> a124d363 (Keep the unreleased work on panels, gateways, codecs and arming)

<<<<<<< HEAD
  // A request that is judged before it is submitted is open from when it came.
  void expect(SalvoKey key) { expected_.emplace(key, context_.steady()); }
  void stop_expecting(SalvoKey key);
  bool is_expecting() const { return !expected_.empty(); }
||||||| parent of a124d363 (Keep the unreleased work on panels, gateways, codecs and arming)
  // A request that is judged before it is submitted is open from when it came.
  void expect(SalvoKey key) { expected_.emplace(key, context_.steady()); }
  void stop_expecting(SalvoKey key);
=======
  // See RequestForwarder.
  Nanos open_for() const { return forwarder_.open_for(); }
  void expect(SalvoKey key) { forwarder_.expect(key); }
  void stop_expecting(SalvoKey key) { forwarder_.stop_expecting(key); }
>>>>>>> a124d363 (Keep the unreleased work on panels, gateways, codecs and arming)

 private:
<<<<<<< HEAD
  struct Waiting {
    ForwardedRequest forwarded;
    SalvoCallback done;
    SteadyTime deadline;
    SteadyTime came;
    SteadyTime next_try;
    std::optional<log::Replica> sent_to;
    bool has_hinted = false;
    std::uint64_t turn = 0;
  };
  // A cancel or a lock that is in the log. Its answer waits for the nodes whose takes it withdrew.
  struct Stopping {
    Waiting waiting;
    SalvoKey key = 0;
    bool near = false;
    bool unsure = false;  // it was applied too late for something that no node confirms
    bool resent = false;
    std::optional<SteadyTime> began;  // to wait for nodes
  };
  struct Confirmation {
    SteadyTime deadline;
    std::function<void(bool)> done;
    LocalTime dated;
    std::optional<SalvoKey> sought;
    SteadyTime began;  // other processes must have answered what they had by then
  };

  void excuse_judging(SalvoRequest& request) const;
||||||| parent of a124d363 (Keep the unreleased work on panels, gateways, codecs and arming)
  struct Waiting {
    ForwardedRequest forwarded;
    SalvoCallback done;
    SteadyTime deadline;
    SteadyTime came;
    SteadyTime next_try;
    std::optional<log::Replica> sent_to;
    bool has_hinted = false;
    std::uint64_t turn = 0;
  };
  // A cancel or a lock that is in the log. Its answer waits for the nodes whose takes it withdrew.
  struct Stopping {
    Waiting waiting;
    SalvoKey key = 0;
    bool near = false;
    bool unsure = false;  // it was applied too late for something that no node confirms
    bool resent = false;
  };
  struct Confirmation {
    SteadyTime deadline;
    std::function<void(bool)> done;
    LocalTime dated;
    std::optional<SalvoKey> sought;
    SteadyTime began;  // other processes must have answered what they had by then
  };

=======
>>>>>>> a124d363 (Keep the unreleased work on panels, gateways, codecs and arming)
  void wait_for_entry(SalvoRequest request, bool cancel, SalvoCallback done);
  void answer(const OpenRequest& open, const pb::Entry& entry);
  void answer_without_entry(const OpenRequest& open);
  void give_up(const OpenRequest& open, const char* cause);
  bool may_be_under_way(SalvoKey key) const;  // by another sending
  void dry_run(const std::shared_ptr<const SalvoRequest>& request, SalvoCallback done);
  void confirm_resend(const std::shared_ptr<const SalvoRequest>& request, SteadyTime deadline,
                      SalvoCallback done);
  void cancel_if_it_comes(const OpenRequest& cancel);
  bool is_full() const;
<<<<<<< HEAD
  bool is_of_a_flood(const SalvoRequest& request);
  bool is_cut_off() const;
  bool lacks_quorum() const;
  std::optional<log::Replica> known_leader() const;

  std::shared_ptr<const SalvoResult> on_record(const std::string& id) const;
  std::shared_ptr<const SalvoResult> answer_resend(const SalvoRequest& request) const;
  std::shared_ptr<const SalvoResult> answer_cancel(const Stopping& cancel) const;
  std::shared_ptr<const SalvoResult> with_levels(const std::string& id) const;
  bool is_past_stopping(const SalvoRequest& cancel) const;
  bool awaits_nodes(const Stopping& stopping) const;
  bool awaits_node(const RouteResult& route) const;
  bool is_unheard(const RouteResult& route) const;
  void answer_stopped();
  void cancel_if_it_comes(const Waiting& cancel);
||||||| parent of a124d363 (Keep the unreleased work on panels, gateways, codecs and arming)
  bool is_cut_off() const;
  bool lacks_quorum() const;
  std::optional<log::Replica> known_leader() const;

  std::shared_ptr<const SalvoResult> on_record(const std::string& id) const;
  std::shared_ptr<const SalvoResult> answer_resend(const SalvoRequest& request) const;
  std::shared_ptr<const SalvoResult> answer_cancel(const Stopping& cancel) const;
  std::shared_ptr<const SalvoResult> with_levels(const std::string& id) const;
  bool is_past_stopping(const SalvoRequest& cancel) const;
  bool awaits_nodes(const Stopping& stopping) const;
  bool awaits_node(const RouteResult& route) const;
  bool is_unheard(const RouteResult& route) const;
  void answer_stopped();
  void cancel_if_it_comes(const Waiting& cancel);
=======
>>>>>>> a124d363 (Keep the unreleased work on panels, gateways, codecs and arming)

  Context& context_;
  Planner& planner_;
  Publisher& publisher_;
<<<<<<< HEAD
  Leader& leader_;
  const Contacts& contacts_;
  std::multimap<SalvoKey, Waiting> waiting_;
  std::multimap<SalvoKey, SteadyTime> expected_;
  std::vector<Stopping> stopping_;
  SteadyTime next_look_;           // at those
  std::deque<SalvoKey> in_doubt_;  // answered `unknown`, so a resend must not be called rejected
  std::vector<Confirmation> unconfirmed_;
  SteadyTime next_confirmation_;
  std::size_t confirming_ = 0;
  SteadyTime last_away_;  // when it last woke from a long stall, or lacked a quorum
  SteadyTime waking_until_;
  Sendings sendings_{context_, publisher_};
  bool closed_ = false;
||||||| parent of a124d363 (Keep the unreleased work on panels, gateways, codecs and arming)
  Leader& leader_;
  const Contacts& contacts_;
  std::multimap<SalvoKey, Waiting> waiting_;
  std::multimap<SalvoKey, SteadyTime> expected_;
  std::vector<Stopping> stopping_;
  SteadyTime next_look_;           // at those
  std::deque<SalvoKey> in_doubt_;  // answered `unknown`, so a resend must not be called rejected
  std::vector<Confirmation> unconfirmed_;
  SteadyTime next_confirmation_;
  std::size_t confirming_ = 0;
  SteadyTime waking_until_;
  Sendings sendings_{context_, publisher_};
  bool closed_ = false;
=======
  QuorumContact quorum_{context_};
  RequestForwarder forwarder_;
  ConfirmedReads reads_{context_, publisher_, quorum_, forwarder_};
  StopAnswers stops_{context_};
>>>>>>> a124d363 (Keep the unreleased work on panels, gateways, codecs and arming)
  Overload overload_;
<<<<<<< HEAD
  Floods floods_;
  SteadyTime next_survey_;
  std::uint64_t turns_ = 0;
  std::map<std::uint64_t, std::uint64_t> calls_;  // of those that wait, by turn
  std::optional<log::Replica> all_sent_to_;
||||||| parent of a124d363 (Keep the unreleased work on panels, gateways, codecs and arming)
  SteadyTime next_survey_;
  std::uint64_t turns_ = 0;
  std::map<std::uint64_t, std::uint64_t> calls_;  // of those that wait, by turn
  std::optional<log::Replica> all_sent_to_;
=======
  std::deque<OpenRequest> over_budget_;  // to be refused
  std::deque<SalvoKey> in_doubt_;        // answered `unknown`, so a resend must not be called rejected
>>>>>>> a124d363 (Keep the unreleased work on panels, gateways, codecs and arming)
};

}  // namespace fabric::registry
