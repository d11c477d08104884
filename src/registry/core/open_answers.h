// Answers that wait until the log holds an open salvo's frame, so that no client is told a mere bound.
#pragma once

#include "control/digest.h"
#include "registry/core/answers.h"

namespace fabric::registry {

class OpenAnswers {
 public:
  explicit OpenAnswers(const Context& context) : context_(context) {}

  // Calls `done(answer())`, at once unless that salvo is open.
  void add(const std::string& id, SteadyTime deadline, const SalvoCallback& done,
           const std::function<SharedResult()>& answer) {
    if (!is_open(id)) return done(answer());
    waiting_.push_back({id, deadline, done, answer});
  }

  void answer_those_due() {
    for (Waiting& each : std::exchange(waiting_, {})) {
      if (context_.same_plant() && !is_open(each.id)) {
        each.done(each.answer());
      } else if (context_.steady() >= each.deadline) {
        each.done(no_answer(each.id));
      } else {
        waiting_.push_back(std::move(each));
      }
    }
  }

  std::size_t size() const { return waiting_.size(); }

 private:
  struct Waiting {
    std::string id;
    SteadyTime deadline;
    SalvoCallback done;
    std::function<SharedResult()> answer;
  };

  // One entry closes all its takes, so any one will tell.
  bool is_open(const std::string& id) const {
    const auto salvo = context_.state.history().record(digest(id));
    if (!salvo) return false;
    for (const RouteResult& route : salvo->result.routes) {
      if (!is_pending(route.state) || route.destination >= context_.state.destinations()) continue;
      if (const Take* take = context_.state.timeline(route.destination).find(salvo->entry, route.frame))
        return take->is_open();
    }
    return false;
  }

  const Context& context_;
  std::vector<Waiting> waiting_;
};

}  // namespace fabric::registry
