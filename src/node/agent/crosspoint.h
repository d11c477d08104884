// One destination's takes, at its node. It counts time in the destination's own frames.
#pragma once

#include "control/control.pb.h"
#include "control/switching.h"
#include "control/timeline.h"

namespace fabric {

struct TakeCounts {
  std::uint64_t fired = 0;
  std::uint64_t missed = 0;
  std::uint64_t hints_expired = 0;
};

// What it plays should be the timeline's base with the fired takes laid over it in order. Where that stops
// being so, as when a take that has fired turns out to be cancelled, it plays on and reports itself astray.
class Crosspoint {
 public:
  static constexpr FrameNumber kNever{std::numeric_limits<std::int64_t>::max()};

  Crosspoint(DestinationId id, const Destination& spec, MediaAccess& media, TakeCounts& counts);

  void update(Timeline timeline);
  void hint(SalvoKey key, Flows flows, PlantTime now, PlantTime not_before);
  void forget_revision() { timeline_.revision = 0; }

  RouteChoice choose(FrameNumber frame, bool last_chance);
  void played(FrameNumber frame);

  // Holds what is played, about to be played or hinted, and releases the rest.
  void adjust_holds();
  void release_all();  // for a destination that is removed

  // Before this frame, choose() would give active() at once and played() would do nothing.
  FrameNumber attention() const;

  DestinationId id() const { return id_; }
  const Route* active() const { return active_.empty() ? nullptr : &active_; }
  const Timeline& timeline() const { return timeline_; }
  bool has_fired(std::size_t take) const { return progress_[take].fired; }
  bool needs_new_frame() const;
  void report(pb::Report& report) const;

 private:
  struct Progress {
    bool fired = false;
    bool missed = false;
    bool replaced = false;        // it counts as fired, but a later take cut first
    bool short_of_media = false;  // when last asked for its present frame
    std::optional<FrameNumber> starved_since;
  };
  struct Hint {
    SalvoKey key = 0;
    Flows flows;
    FrameNumber from;
    FrameNumber wait_until;
    FrameNumber expires;
  };
  struct Hold {
    FlowId flow = kNoFlow;
    FrameNumber from;
    bool needed = false;
  };

  Progress carry_over(Take& take) const;
  Doubt doubt_of(const Withdrawal& withdrawal) const;
  void accept_vouching(const Timeline& older);
  bool fires_on(std::size_t take, FrameNumber frame) const;
  bool prepare_cut(FrameNumber frame, bool last_chance);
  bool leave_out_starved();
  bool cuts_without(std::size_t take, std::size_t level) const;
  Nanos starved(std::size_t take) const;
  void note_misses(FrameNumber next);
  void miss(std::size_t take);
  bool superseded(std::size_t take, FrameNumber before) const;
  bool wants_new_frame(std::size_t take) const;
  Flows expected() const;
  bool astray() const;
  void hold(FlowId flow, FrameNumber from);

  DestinationId id_;
  Destination spec_;  // a copy, so that no edition of the plant is kept for it
  MediaAccess& media_;
  TakeCounts& counts_;
  std::int64_t prefetch_frames_;

  Timeline timeline_;
  boost::container::small_vector<Progress, 2> progress_;  // one a take
  std::vector<Hint> hints_;
  std::vector<Hold> holds_;
  Route active_;
  Route cut_;  // as chosen for `cut_frame_`
  FrameNumber cut_frame_ = kNever;
  FrameNumber starts_;  // the first frame that its first route is fetched for
};

}  // namespace fabric
