// How much a link loses on the way in, and for how long at a time.
#pragma once

#include <deque>
#include <optional>

#include "clock/exchange.h"

namespace fabric {

// It looks back over a number of losses and not over a time. So heavy loss shows within a second or two and
// is as soon forgotten, while light loss is averaged over minutes.
class LossFigure {
 public:
  struct Gap {
    std::int64_t sent = 0;  // messages, in all, by its end
    std::int64_t lost = 0;
    Nanos length{0};  // from its first lost message to its last
  };

  void add(const Gap& gap);
  void pass(std::int64_t sent);  // every gap up to there has been added

  std::int32_t ppm() const { return ppm_; }
  Nanos burst() const { return burst_; }

 private:
  std::deque<Gap> gaps_;
  std::int32_t ppm_ = 0;
  Nanos burst_{0};
};

// Counts the gaps in the numbers of a link's Syncs, which cross it even when it is idle.
class LossMeter {
 public:
  void add(const clock::SyncArrival& sync);
  const LossFigure& figure() const { return figure_; }

 private:
  std::optional<clock::SyncArrival> newest_;
  std::int64_t sent_ = 0;
  std::deque<LossFigure::Gap> open_;  // whose messages may only have been overtaken
  LossFigure figure_;
};

}  // namespace fabric
