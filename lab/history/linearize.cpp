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

  auto operator<=>(const State&) const = default;
};

// Wing and Gong's search over orders, remembering the states already tried.
class Search {
 public:
  Search(const std::string& first_source, const std::vector<LevelTake>& takes, const std::vector<Step>& steps)
      : first_source_(first_source), takes_(takes), steps_(steps) {}

  const Step* run() {
    std::vector<State> open{{std::vector<bool>(steps_.size()), std::vector<Standing>(takes_.size()), {}}};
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

  bool commit(std::size_t index, State& state) const {
    const LevelTake& take = takes_[index];
    const auto later = std::ranges::find_if(state.order, [&](std::size_t at) {
      const LevelTake& other = takes_[at];
      if (other.place != take.place) return other.place > take.place;
      return other.instant > take.instant && !(other.immediate && take.immediate);
    });
    const auto overrides = [&](std::size_t other) {
      return takes_[other].immediate && state.standing[other] == Standing::wanted;
    };
    if (take.immediate && std::any_of(later, state.order.end(), overrides)) return false;
    state.order.insert(later, index);
    state.standing[index] = take.immediate ? Standing::wanted : Standing::waiting;
    return true;
  }

  bool apply(const Step& step, State& state) const {
    if (step.kind == Step::Kind::read) return wanted(state) == step.source;
    if (step.kind == Step::Kind::commit) return commit(step.take, state);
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
