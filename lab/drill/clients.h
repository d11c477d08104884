// The plant's clients: operators who send requests, and a monitor that polls status. The judge sees it all.
#pragma once

#include <deque>
#include <set>

#include "lab/harness/harness.h"
#include "lab/history/answer_check.h"

namespace fabric::lab {

web::Request salvo_request(const std::string& method, const std::string& id);  // GET or DELETE
web::Request post_salvo(std::string body);
web::Request save_salvo(const std::string& name, const boost::json::value& routes);

// A reply's `outcome`, or "unknown" where there is no reply.
std::string outcome_of(const std::optional<web::Response>& response);

class Clients {
 public:
  Clients(const Plant& plant, std::uint64_t seed, Harness& harness, Judge& judge, AnswerCheck* history,
          Nanos patience, std::size_t asks_at_once = 1);
  ~Clients() { harness_.flush(); }

  // Asks one process, with no delay on the way.
  void ask(ProcessId via, web::Request request, TrueTime due, OnResponse done = {});

  // As an operator in the room of `home`, who goes on to the other replicas until one gives an outcome.
  void operate(ProcessId home, web::Request request, TrueTime due, OnResponse done = {});

  // The same, for one who sits at any router, and pays the way to `home` too.
  void operate_from(ProcessId desk, ProcessId home, web::Request request, TrueTime due, OnResponse done = {});

  // The same, but an operator who gets no reply while the desk has no way to some replica asks again.
  void operate_once_connected(ProcessId home, const web::Request& request, TrueTime due,
                              const OnResponse& done);

  // For a request that another client has sent on this region's behalf.
  void note_unanswered(const web::Request& request, TrueTime due) {
    record(plant_.replicas[0], request, due, {});
  }

  void add_fault(const Fault& fault);  // for the operators' paths

  void poll_nodes();  // from now on
  void poll_destinations(Nanos period, bool look_up = true);
  void look_up_put_backs();
  void look_up_as_run();
  void look_up_salvos(bool last);  // a few at a time, so that the judge adds little to an overload
  std::size_t drop_lookups();      // those that wait their turn; returns how many
  void list_destinations(ProcessId via, OnResponse done = {});

  ProcessId leader() const { return leader_; }  // as the replicas last said
  ProcessId next_replica();                     // in turn, of those that last answered
  std::size_t waiting() const { return waiting_; }
  std::size_t unanswered() const { return unanswered_.size(); }  // of the last round
  void count_from(TrueTime begin) { begin_ = begin; }            // for the trace
  void stop_polling() { polling_ = false; }

 private:
  struct ForwardedRequest;

  void attempt(const std::shared_ptr<ForwardedRequest>& forwarded);
  void carry(const ForwardedRequest& forwarded, ProcessId from, ProcessId to,
             std::function<void(bool arrived)> then);
  void record(ProcessId via, const web::Request& request, TrueTime due,
              const std::optional<web::Response>& response, std::optional<ProcessId> far_desk = {});
  void send_lookups();
  void read_nodes(ProcessId via, const std::optional<web::Response>& response);

  const Plant& plant_;
  std::uint64_t seed_;
  Harness& harness_;
  Judge& judge_;
  AnswerCheck* history_;  // may be null
  Nanos patience_;
  std::size_t asks_at_once_;
  std::map<ProcessId, ProcessId> desks_;      // by replica: the router that its room's operators sit at
  std::map<ProcessId, FaultInjector> paths_;  // to each replica and desk
  std::vector<Fault> faults_;                 // so far, for desks to come
  std::vector<bool> silent_;
  std::deque<std::string> lookups_;  // waiting their turn
  std::set<std::string> queued_;     // the same
  std::set<std::string> unanswered_;
  std::map<ProcessId, std::size_t> open_lookups_;
  ProcessId leader_;
  TrueTime begin_ = harness_.launched();
  std::size_t turn_ = 0;
  std::size_t polls_ = 0;
  std::size_t node_polls_ = 0;
  std::size_t waiting_ = 0;
  bool polling_ = true;
};

}  // namespace fabric::lab
