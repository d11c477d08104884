#include "lab/history/linearize.h"

#include <algorithm>
#include <set>

namespace fabric::lab {
namespace {

enum class Standing : std::uint8_t { absent, waiting, wanted, withdrawn };

struct State {
  std::vector<bool> done;          // by step
  std::vector<Standing> standing;  // by take
  std::vector<std::size_t> order;  // of the committed takes: by place, instant and commit
  std::vector<std::size_t> along;  // by take: the one whose place it has

  auto operator<=>(const State&) const = default;
};

// Wing and Gong's search over orders, remembering the states already tried.
class Search {
 public:
  Search(const std::string& first_source, const std::vector<LevelTake>& takes, const std::vector<Step>& steps)
      : first_source_(first_source), takes_(takes), steps_(steps) {}

  const Step* run() {
    std::vector<State> open{{std::vector<bool>(steps_.size()),
                             std::vector<Standing>(takes_.size()),
                             {},
                             std::vector<std::size_t>(takes_.size())}};
    const Step* stuck = nullptr;
    while (!open.empty()) {
      const State state = std::move(open.back());
      open.pop_back();
      const Step* urgent = most_urgent(state);
      if (urgent == nullptr) return nullptr;
      if (stuck == nullptr || urgent->until > stuck->until) stuck = urgent;
      for (std::size_t index = steps_.size(); index-- > 0;) {
        if (state.done[index] || steps_[index].from > urgent->until) continue;
        State next = state;
        next.done[index] = true;
        if (apply(steps_[index], next) && tried_.insert(next).second) open.push_back(std::move(next));
      }
    }
    return stuck;
  }

 private:
  const Step* most_urgent(const State& state) const {
    const Step* urgent = nullptr;
    for (std::size_t index = 0; index < steps_.size(); ++index) {
      if (!state.done[index] && (urgent == nullptr || steps_[index].until < urgent->until))
        urgent = &steps_[index];
    }
    return urgent;
  }

  const std::string& wanted(const State& state) const {
    const auto last = std::find_if(state.order.rbegin(), state.order.rend(), [&](std::size_t take) {
      return state.standing[take] == Standing::wanted;
    });
    return last == state.order.rend() ? first_source_ : takes_[*last].source;
  }

  bool may_take_over(const Step& step, std::size_t other) const {
    return takes_[other].unplayed && std::ranges::any_of(steps_, [&](const Step& each) {
             return each.kind == Step::Kind::commit && each.take == other && step.from < each.until;
           });
  }

  bool commit(const Step& step, State& state) const {
    const std::size_t index = step.take;
    const LevelTake& take = takes_[index];
    auto later = std::ranges::find_if(state.order, [&](std::size_t at) {
      const LevelTake& other = takes_[state.along[at]];
      if (other.place != take.place) return other.place > take.place;
      return other.instant > take.instant && !(other.immediate && take.immediate);
    });
    for (auto other = later; take.immediate && other != state.order.end(); ++other) {
      if (!takes_[*other].immediate || state.standing[*other] != Standing::wanted) continue;
      if (!may_take_over(step, *other)) return false;
      state.along[*other] = index;
      std::rotate(later++, other, other + 1);
    }
    state.order.insert(later, index);
    state.along[index] = index;
    state.standing[index] = take.immediate ? Standing::wanted : Standing::waiting;
    return true;
  }

  bool apply(const Step& step, State& state) const {
    if (step.kind == Step::Kind::read) return wanted(state) == step.source;
    if (step.kind == Step::Kind::commit) return commit(step, state);
    Standing& standing = state.standing[step.take];
    if (standing == Standing::absent) return false;
    standing = std::max(standing, step.kind == Step::Kind::withdraw ? Standing::withdrawn : Standing::wanted);
    return true;
  }

  const std::string& first_source_;
  const std::vector<LevelTake>& takes_;
  const std::vector<Step>& steps_;
  std::set<State> tried_;
};

}  // namespace

const Step* find_unexplained(const std::string& first_source, const std::vector<LevelTake>& takes,
                             const std::vector<Step>& steps) {
  return Search(first_source, takes, steps).run();
}

}  // namespace fabric::lab
