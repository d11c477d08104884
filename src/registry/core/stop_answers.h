// Cancels and locks that are in the log. Each one's answer waits for the nodes whose takes it withdrew.
#pragma once

#include "registry/core/answers.h"
#include "registry/core/forwarded_request.h"

namespace fabric::registry {

class StopAnswers {
 public:
  explicit StopAnswers(Context& context) : context_(context) {}

  // Each is answered by its `deadline`, whatever the nodes have said. `near` is that of the cancel's entry.
  void add_cancel(std::shared_ptr<const SalvoRequest> request, bool near, SteadyTime deadline,
                  SalvoCallback done);
  void add_lock(std::shared_ptr<const SalvoRequest> request, bool resent, SteadyTime deadline,
                SalvoCallback done);

  void answer_those_due();
  void poll() {
    if (context_.steady() >= next_look_) answer_those_due();
  }
  std::size_t size() const { return stopping_.size(); }

 private:
  struct Stopping {
    std::shared_ptr<const SalvoRequest> request;
    SalvoCallback done;
    SteadyTime deadline;
    SteadyTime began;  // to wait for nodes
    bool cancel = false;
    bool near = false;
    bool unsure = false;  // it was applied too late for something that no node confirms
    bool resent = false;
  };

  SharedResult answer_cancel(const Stopping& cancel) const;
  bool is_past_stopping(const SalvoRequest& cancel) const;
  bool awaits_nodes(const Stopping& stopping) const;
  bool awaits_node(const RouteResult& route) const;
  bool is_unheard(const RouteResult& route) const;

  Context& context_;
  std::vector<Stopping> stopping_;
  SteadyTime next_look_;
};

}  // namespace fabric::registry
