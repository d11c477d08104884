// One destination's takes, at its node. It counts time in the destination's own frames.
#pragma once

#include <bitset>
#include <memory>
#include <set>

#include "control/control.pb.h"
#include "control/switching.h"
#include "control/timeline.h"

namespace fabric {

namespace pb {
class OutputHandOver;
}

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

  void update(Timeline timeline, PlantTime now = {});
  void accept_vouching(const pb::Timeline& older);         // a timely push wins, whichever comes first
  void pick(SalvoKey key, PlantTime time, PlantTime now);  // of an open take
  void recall_pick(SalvoKey key, FrameNumber frame);       // on which an earlier run cut it
  void recall_cuts(const std::set<std::uint64_t>& marks);  // among which are an earlier run's marks of cuts
  void hint(SalvoKey key, Flows flows, PlantTime now, PlantTime not_before, PlantTime overdue = {},
            bool armed = false);
  bool revoke_hint(SalvoKey key);  // returns whether it had one
  void forget_revision() { timeline_.revision = 0; }

  RouteChoice choose(FrameNumber frame, bool last_chance);
  bool awaits_take(FrameNumber frame);
  bool lacks_media(FrameNumber frame);
  void played(FrameNumber frame, std::string_view ended_fallback = {});
  void note_absence(FlowId flow, PlantTime since);  // in crosspoint_trial.cpp
  void note_unmarked(std::size_t level) { unmarked_.set(level); }

  // Holds what is played, about to be played or hinted, and releases the rest.
  void adjust_holds();
  void follow_offset(const Destination& spec, PlantTime made);  // of an edition made then
  void release_all();                                           // for a destination that is removed

  // Before this frame, choose() would give active() at once and played() would do nothing.
  FrameNumber attention() const;

  DestinationId id() const { return id_; }
  const Route* active() const { return active_.empty() ? nullptr : &active_; }
  Flows expected() const;  // what it should play: active(), unless it is to be put back
  StreamTag stream_named(FrameNumber frame, std::size_t level) const {
    return (frame == cut_frame_ ? cut_tags_ : active_tags_)[level];
  }
  const Timeline& timeline() const { return timeline_; }
  // A take that yields never counts, even if it aired before this node heard of the lock. It is then put
  // back.
  bool has_fired(std::size_t take) const {
    return take < runs_.size() && is_over(runs_[take].state) && !timeline_.takes[take].yields;
  }
  bool has_played(std::size_t take) const {
    return has_fired(take) && has_aired(runs_[take].state) && runs_[take].frame != kNever &&
           !runs_[take].on_trial;
  }
  std::optional<FrameNumber> held_frame(std::size_t take) const { return runs_[take].held_frame; }
  std::optional<std::uint64_t> mark_of_cut(std::size_t take) const;  // a digest of all that it would report
  const Take* find_open(SalvoKey key) const;
  FrameNumber soonest(const Take& take) const;  // that it may cut on
  bool awaits_vouching() const { return awaits_vouching_; }
  std::size_t in_sight() const { return runs_.size(); }  // takes: its other work does not grow with the rest
  bool needs_new_frame() const;
  void report(pb::Report& report) const;  // in crosspoint_report.cpp

  // In crosspoint_twin.cpp. What one twin tells the other.
  struct Outlook {
    struct Coming {
      SalvoKey key = 0;
      FrameNumber frame;  // at the soonest
      bool awaits_pick = false;

      bool operator==(const Coming&) const = default;
    };
    using Cut = std::pair<FrameNumber, SalvoKey>;

    // The epoch, the timeline's revision, and how many takes it is sure of. The greater is to be believed.
    std::tuple<std::uint64_t, Revision, std::uint32_t> rank;
    Flows route;
    StreamTags tags;
    FrameNumber last_cut;                              // the route has played since
    boost::container::small_vector<Cut, 1> cuts;       // still on its timeline, in order
    boost::container::small_vector<Coming, 1> coming;  // the first few
    FrameNumber unlisted = kNever;                     // the soonest that another take may cut
    FrameNumber missed = kNever;  // that of the last take that it has sent a frame without

    bool operator==(const Outlook&) const = default;
  };
  Outlook outlook(std::uint64_t epoch) const;
  bool follow(std::uint64_t epoch, const Outlook& twin, FrameNumber frame);  // returns whether it has changed
  bool sends_the_same(const Outlook& twin, FrameNumber frame, const Route& route) const;
  void miss_with_twin(FrameNumber missed, FrameNumber next);
  void set_silent(FrameNumber frame, bool silent);  // after choose()
  bool is_before_twins_cut(FrameNumber frame) const;
  bool may_miss_word(FrameNumber frame, const Route& route) const;

  // In agent_hand_over.cpp, which lists every field of a TakeProgress.
  void write_hand_over(pb::OutputHandOver& out) const;
  void inherit(const pb::OutputHandOver& old);

 private:
  // How one take has gone here.
  struct TakeProgress {
    TakeState state = TakeState::accepted;
    bool short_of_media = false;  // when last asked for its present frame
    FlowId lacking = kNoFlow;     // then one of the flows, or of another take that held that frame back
    std::optional<FrameNumber> starved_since;
    FrameNumber starved_until;    // if that went on while it waited for a new frame
    PlantTime named_at;           // when its present frame was heard of
    bool heard_too_late = false;  // that frame had been written
    bool displaced = false;       // by a take that has since been withdrawn
    bool on_trial = false;        // it came due while the node was down, and its media has yet to come
    bool is_disproved = false;    // on trial: a source of it is known to have been absent since its frame
    FrameNumber missed_at;        // the next frame, when it missed

    // Once it has aired. Both have kKeepFlow on the levels that it did not set, or that a later take had.
    Flows from;  // also kKeepFlow where nobody can say what played; if it was skipped, all that did
    Flows to;
    FrameNumber frame;
    PlantTime due;  // if it cut: a change of link offset that comes late gives that frame another time
    std::string ended_fallback;             // that was on air in place of `from`
    std::optional<FrameNumber> held_frame;  // as in a TakeReport

    // How an earlier run cut it, which is reported in place of how this one started.
    std::shared_ptr<const TakeProgress> recalled;

    void become(TakeState next) { advance(Holder::node, state, next); }
  };
  struct Hint {
    SalvoKey key = 0;
    Flows flows;
    FrameNumber from;
    FrameNumber wait_until;
    FrameNumber expires;
    FrameNumber rescued = kNever;  // the frame that may wait a moment past its time for the entry
  };
  struct Hold {
    FlowId flow = kNoFlow;
    FrameNumber from;
    bool needed = false;
    FrameNumber since = {};  // the next frame, when it was first held
  };

  void replace_timeline(Timeline timeline, PlantTime now);
  const Take* find_same(const Take& take) const;
  TakeProgress carry_over(const Take& take, PlantTime now);
  void note_wait(TakeProgress& run, const Take& take) const;
  std::vector<TakeProgress> drop(std::span<const Withdrawal> withdrawals);
  TakeProgress drop(const Withdrawal& withdrawal);
  bool starts_on(const Take& take, FrameNumber next) const;
  void start(FrameNumber next);
  bool has_trial() const;
  Flows route_before_trials() const;
  void judge_trial(std::size_t take, FrameNumber frame);
  void follow_tags();
  void note_cut(FrameNumber frame);
  bool is_resuming() const;
  bool is_inherited(std::size_t level) const;
  bool predates_start(std::size_t take) const { return timeline_.takes[take].place < started_; }
  void look_ahead(FrameNumber frame);
  FrameNumber joins_on(const Take& take) const;
  bool fires_on(std::size_t take, FrameNumber frame) const;
  bool prepare_cut(FrameNumber frame, bool last_chance, bool counts_on_twin = true);
  bool is_ready(std::size_t level, FrameNumber frame) const;
  bool has_first_try(FrameNumber frame);
  bool leave_out_starved(FrameNumber frame);
  bool cuts_without(std::size_t take, std::size_t level) const;
  Nanos starved(std::size_t take) const;
  void note_misses(FrameNumber next);
  void miss(std::size_t take);
  void skip(std::size_t take);
  bool is_waiting(std::size_t take) const;
  TakeState unplayed(std::size_t take) const;
  Flows own_levels(std::size_t take, FrameNumber before = {}) const;
  bool superseded(std::size_t take, FrameNumber before = {}) const;
  pb::TakeReport& add_report(SalvoKey key, const TakeProgress& run, pb::Report& report) const;
  void explain_miss(std::size_t take, pb::Miss& miss) const;
  bool astray() const;
  void hold(FlowId flow, FrameNumber from);

  // In crosspoint_twin.cpp.
  bool leaves_to_twin(std::size_t take, FlowId flow, FrameNumber frame) const;
  bool copy_cut(std::span<const Outlook::Cut> cut);
  void follow_log();

  DestinationId id_;
  Destination spec_;  // a copy, so that no edition of the plant is kept for it
  MediaAccess& media_;
  TakeCounts& counts_;
  std::int64_t prefetch_frames_;

  Timeline timeline_;
  boost::container::small_vector<TakeProgress, 1> runs_;  // one for each take, as far as those in sight
  std::vector<TakeProgress> dropped_;                     // one a withdrawal
  std::vector<Hint> hints_;
  std::vector<Hold> holds_;
  Route active_;
  Route cut_;  // as chosen for `cut_frame_`
  StreamTags active_tags_;
  StreamTags cut_tags_;
  FrameNumber cut_frame_ = kNever;
  bool lost_a_take_ = false;          // an earlier run may have played one that is off the timeline
  std::bitset<kMaxLevels> unmarked_;  // the levels on which this run has played something
  bool awaits_vouching_ = false;      // some take is marked late
  FrameNumber updated_;               // the next frame, when the timeline last changed
  FrameNumber started_;               // an earlier run of this node may have output the frames before it
  FrameNumber starts_;                // the first frame that its first route is fetched for
  FrameNumber last_cut_;
  FrameNumber silent_from_ = kNever;  // it has left every frame since to its twin
  FrameNumber follows_from_;          // what is active was taken from the log, which has a cut on this frame
};

}  // namespace fabric
