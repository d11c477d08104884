// Answers that wait until the log holds an open salvo's frame, so that no client is told a mere bound.
#pragma once

#include "control/digest.h"
#include "registry/core/answers.h"

namespace fabric::registry {

class OpenAnswers {
 public:
  explicit OpenAnswers(const Context& context) : context_(context) {}

  // Calls `done(answer())`, at once unless that salvo is open, and `reassure` until then.
  void add(const std::string& id, SteadyTime deadline, const SalvoCallback& done,
           const std::function<SharedResult()>& answer, const std::function<void()>& reassure = {}) {
    if (!is_open(id)) return done(answer());
    waiting_.push_back({id, deadline, done, answer, reassure});
  }

  void answer_those_due() {
    for (Waiting& each : std::exchange(waiting_, {})) {
      if (context_.same_plant() && !is_open(each.id)) {
        each.done(each.answer());
      } else if (context_.steady() >= each.deadline) {
        each.done(no_answer(each.id));
      } else {
        if (each.reassure && context_.log->leader()) each.reassure();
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
    std::function<void()> reassure;
  };

  // After a change of leader, a later salvo may yet turn out to have been picked for a sooner frame. It would
  // then have replaced a route of this one.
  bool is_open(const std::string& id) const {
    const auto salvo = context_.state.history().record(digest(id));
    if (!salvo) return false;
    const auto leaves_it_open = [&](const Take& take) {
      return take.is_open() &&
             (take.entry == salvo->entry || (take.entry > salvo->entry && take.opens < salvo->result.time));
    };
    return std::ranges::any_of(salvo->result.routes, [&](const RouteResult& route) {
      if (!is_pending(route.state) || route.destination >= context_.state.destinations()) return false;
      const Timeline& timeline = context_.state.timeline(route.destination);
      const Take* own = timeline.find(salvo->entry, route.frame);
      return own != nullptr && own->immediate &&
             std::any_of(own, timeline.takes.data() + timeline.takes.size(), leaves_it_open);
    });
  }

  const Context& context_;
  std::vector<Waiting> waiting_;
};

}  // namespace fabric::registry
