// Where a foreign stream's content lies on the node's timeline.
#pragma once

#include <optional>
#include <utility>
#include <vector>

#include "base/media/cohort.h"
#include "plant/plant.h"

namespace fabric::edge {

// A move takes effect on a frame's boundary and leaves that frame empty, so that every output marks it.
class Placement {
 public:
  explicit Placement(const Flow& flow)
      : rate_(flow.format.rate), framed_(flow.format.essence != Essence::audio), lag_(flow.lag) {}

  // The instant given to the first timestamp, before the input buffer.
  PlantTime origin() const { return start_ - phase_ - hold_; }

  // Video and data keep to the frame grid, and sound to a count of its samples. This is how long after that
  // their timestamps fall.
  Nanos phase() const { return phase_; }
  void set_phase(Nanos phase) {
    if (!framed_) owed_ += phase - phase_;
    phase_ = phase;
  }

  // The origin that sound should have. It is not moved for less than a sample, so the difference is kept.
  PlantTime due_origin() const { return origin() + owed_; }
  void set_due_origin(PlantTime due) { owed_ = framed_ ? 0ns : due - origin(); }

  // Sound waits this much longer than its input buffer, to match its picture's. It counts from the next move.
  Nanos hold() const { return hold_; }
  void set_hold(Nanos hold) { hold_ = hold; }

  // For a stream that has not played yet.
  void put(PlantTime origin) {
    start_ = start_for(origin);
    splices_.clear();
  }

  // The resampler has moved the sound that much later, with no gap.
  void slide(Nanos by) {
    start_ += by;
    cohort_start_ += by;
    owed_ -= by;
  }

  // The gap is a frame, and `longer`. So there is none if that is minus a frame.
  void move(PlantTime now, PlantTime origin, Nanos longer) {
    const PlantTime before = std::exchange(start_, start_for(origin));
    if (before == start_) return;
    const PlantTime pulled = now - lag_;  // capture has got no further
    std::erase_if(splices_, [&](const Splice& each) { return each.until < pulled - kLongestStall; });
    const PlantTime until = frame_start(frame_at(pulled + longer, rate_) + 2, rate_);
    if (settled(pulled)) splices_.push_back({before, frame_start(frame_at(pulled, rate_) + 1, rate_)});
    splices_.back().until = std::max(splices_.back().until, until);
  }

  // Where the content that plays at `time` began, before the input buffer. Nothing in a gap.
  std::optional<PlantTime> start_at(PlantTime time) const {
    for (const Splice& splice : splices_) {
      if (time < splice.until) return time < splice.from ? std::optional(splice.before) : std::nullopt;
    }
    return start_;
  }
  PlantTime start() const { return start_; }  // once it has settled
  bool settled(PlantTime time) const { return splices_.empty() || time >= splices_.back().until; }

  Cohort cohort() const { return cohort_; }
  Cohort cohort_at(PlantTime time) const { return time < cohort_from_ ? former_cohort_ : cohort_; }
  bool has_left_cohort() const { return start_ != cohort_start_; }  // it has moved since that was set

  void leave_cohort() { cohort_start_ = {}; }

  // The frame in progress keeps the one that it began with, since a destination goes by its first packet.
  void set_cohort(PlantTime now, Cohort cohort) {
    cohort_start_ = start_;
    if (cohort == cohort_) return;
    const PlantTime began = frame_start(frame_at(now - lag_, rate_), rate_);
    former_cohort_ = cohort_at(began);
    cohort_ = cohort;
    cohort_from_ = std::max(began + kFirstSample, splices_.empty() ? began : splices_.back().from);
  }

 private:
  static constexpr Nanos kLongestStall = 1s;  // after which capture still catches up

  static constexpr Nanos kFirstSample = 21us;  // of a frame is within this of its start

  struct Splice {
    PlantTime before;
    PlantTime from;
    PlantTime until;
  };

  PlantTime start_for(PlantTime origin) const {
    return framed_ ? frame_start(frame_at(origin + phase_ + frame_period(rate_) / 2, rate_), rate_)
                   : origin + phase_ + hold_;
  }

  Rate rate_;
  bool framed_;
  Nanos lag_;
  PlantTime start_;
  Nanos phase_{0};
  Nanos hold_{0};
  Nanos owed_{0};
  std::vector<Splice> splices_;

  Cohort cohort_;
  Cohort former_cohort_;
  PlantTime cohort_from_;
  PlantTime cohort_start_;
};

}  // namespace fabric::edge
