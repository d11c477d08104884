// The requests that this replica has taken. It answers each from its own copy of the log, so no answer has to
// come back from the leader, and a change of leader costs only a second forwarding.
#pragma once

#include "control/contacts.h"
#include "registry/core/floods.h"
#include "registry/core/leader.h"
#include "registry/core/overload.h"
#include "registry/core/sendings.h"

namespace fabric::registry {

// Why a request cannot even be considered, or nothing.
std::string check_request(const SalvoRequest& request, bool cancel);

class RequestTracker {
 public:
  RequestTracker(Context& context, Planner& planner, Publisher& publisher, Leader& leader,
                 const Contacts& contacts)
      : context_(context), planner_(planner), publisher_(publisher), leader_(leader), contacts_(contacts) {}

  void submit(SalvoRequest request, SalvoCallback done);
  void cancel(SalvoRequest request, SalvoCallback done);
  void lookup(std::string id, SalvoCallback done, bool awaits_others = true);

  // Calls back with whether a quorum confirmed, within `patience`, that this replica's log is current.
  // With `dated`, it also waits until no step of the oscillator can be hidden before that reading.
  // With `sought`, it also waits until no sending of that id which the plant has had, and no cancel of it
  // that has ended, can still act. That wait is beside `patience`.
  void confirm(Nanos patience, std::function<void(bool confirmed)> done, LocalTime dated = {},
               std::optional<SalvoKey> sought = {});

  void on_applied(const pb::Entry& entry);
  void on_leading();
  void on_stall(Nanos length);
  void set_closed(bool closed) { closed_ = closed; }  // while this replica is being removed
  SteadyTime poll();
  Nanos open_for() const;  // see Report
  bool is_switching(std::span<const DestinationId> destinations) const;

  // A request that is judged before it is submitted is open from when it came.
  void expect(SalvoKey key) { expected_.emplace(key, context_.steady()); }
  void stop_expecting(SalvoKey key);
  bool is_expecting() const { return !expected_.empty(); }

 private:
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
  void wait_for_entry(SalvoRequest request, bool cancel, SalvoCallback done);
  void forward(Waiting& waiting, log::Replica leader);
  bool may_be_under_way(SalvoKey key) const;  // by another sending
  void give_up(SalvoKey key, const Waiting& waiting, const char* cause);
  void survey();
  void dry_run(const std::shared_ptr<const SalvoRequest>& request, SalvoCallback done);
  void begin_confirming(Confirmation confirmation);
  void ask_quorum(Confirmation confirmation);
  void confirm_resend(const std::shared_ptr<const SalvoRequest>& request, Nanos patience, SalvoCallback done);
  bool may_change(SalvoKey key) const;
  bool is_full() const;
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

  Context& context_;
  Planner& planner_;
  Publisher& publisher_;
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
  Overload overload_;
  Floods floods_;
  SteadyTime next_survey_;
  std::uint64_t turns_ = 0;
  std::map<std::uint64_t, std::uint64_t> calls_;  // of those that wait, by turn
  std::optional<log::Replica> all_sent_to_;
};

}  // namespace fabric::registry
