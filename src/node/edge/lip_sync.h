// Places one stream of a source against the stream that leads it.
#pragma once

#include "node/edge/foreign_stream.h"

namespace fabric::edge {

// How much later than its leader a stream would come, with this origin.
Nanos parted(const ForeignStream& stream, const ForeignStream& leader, PlantTime origin);

// How much later than its leader a stream may come, with both still in their buffers.
Nanos holdable(const Flow& flow);
bool can_hold(const Flow& flow, Nanos later);  // or earlier, if negative

// Whether their input buffers are the same but for being rounded to frames.
bool wait_alike(const Flow& flow, const Flow& other);

// Whether its timestamps count from the epoch, on TAI or UTC.
bool is_near_plant_time(const ForeignStream& stream);

// Whether both have reported since either last stepped, so that their reports show what its jumps were.
bool can_judge_jumps(const ForeignStream& stream, const ForeignStream& other);

// Once a stream has been placed, its timestamps keep it there. It is moved only on better evidence than put
// it there, so one wild report, a step in one stream or a slower path moves nothing.
class LipSync {
 public:
  // The origin that the stream should have. `here` is where it was last placed, which `afresh` forgets.
  PlantTime place(PlantTime now, const ForeignStream& stream, const ForeignStream& leader, PlantTime here,
                  bool afresh);
  bool follows(const ForeignStream& leader) const { return leader_ == &leader; }
  PlantTime place_locked(PlantTime now, const ForeignStream& sound, const ForeignStream& leader);

  // How much later than the other a stream plays. Nothing if only their arrival relates them.
  struct Gap {
    Nanos later{0};
    bool exact = false;  // or as good as reports are
  };
  // `stepped` is how far steps that are not believed have put its timestamps ahead of the other's.
  static std::optional<Gap> gap(const ForeignStream& stream, const ForeignStream& other, Nanos stepped = 0ns);

  // Whether the other shows its steps to be of the timestamps alone: it ran on through them, and the new
  // timestamps fit their arrival no better, by a frame.
  static bool refutes_steps(const ForeignStream& stream, const ForeignStream& other);

  bool is_by_arrival() const { return basis_ == Basis::arrival; }
  bool is_by_reports() const { return basis_ == Basis::reports; }

  // A step has been taken off, though the new timestamps fit the arrivals better. Either may be right.
  bool is_disputed() const { return disputed_; }

  // Its steps and its leader's do not add up to the same, and nothing shows which to believe.
  bool is_unsure() const { return unsure_; }

  // Its leader's timestamps have shown a creep as a step of their rounding, so they place it no better.
  bool is_coarse() const { return coarse_step_.has_value(); }

  // By how much small steps may have put it out since reports last bore its place out.
  Nanos unreported(const ForeignStream& stream, const ForeignStream& leader) const;

  // For a hand-over: how good the evidence was that placed it, and which moves that place has in it.
  void write_hand_over(pb::InputHandOver& out) const;
  void inherit(PlantTime now, const pb::InputHandOver& old);

 private:
  // Weakest first.
  enum class Basis : std::uint8_t {
    arrival,       // what arrives together plays together
    common_epoch,  // the timestamps count from one instant, which is not the plant's epoch
    reports,       // RTCP
    plant_epoch,   // they count from the epoch, on TAI or UTC
  };
  struct Evidence {
    Basis basis = Basis::arrival;
    PlantTime origin;
  };
  struct Proposal {
    PlantTime made;
    Nanos change{0};
  };

  // Since both last reported with no jump unjudged.
  struct Jumps {
    Nanos misfit{0};    // of the reports then
    Nanos bridged{0};   // by then, more than its leader
    Nanos believed{0};  // of its own, since
    PlantTime counted_to;
    bool any = false;
    Nanos earlier_misfit{0};  // a report leads its packets, so the latest may already show a jump
    PlantTime misfit_changed;
  };

  // When neither had last been disturbed for a while.
  struct Calm {
    PlantTime time;
    Basis basis = Basis::arrival;
    Nanos overruled{0};  // how far its timestamps would have moved it
    Nanos parted{0};     // how much later than its leader it came
    Nanos own{0};        // how much of each had been bridged
    Nanos leaders{0};
  };

  // Returns the move that is due.
  Nanos share_steps(PlantTime now, const ForeignStream& stream, const ForeignStream& leader);
  bool is_coarse_step(PlantTime now, const Steps& steps, const ForeignStream& stream,
                      const ForeignStream& leader) const;
  void settle_steps(PlantTime now, const ForeignStream& stream, const ForeignStream& leader);
  PlantTime despite_steps(const ForeignStream& stream, const ForeignStream& leader,
                          const Evidence& best) const;
  Evidence best_evidence(const ForeignStream& stream, const ForeignStream& leader, Nanos stepped = 0ns) const;
  PlantTime review(PlantTime now, const ForeignStream& stream, const ForeignStream& leader, PlantTime here,
                   const Evidence& best);
  static Jumps no_jumps(const ForeignStream& stream, const ForeignStream& leader, Nanos misfit);
  Nanos judge_jumps(PlantTime now, const ForeignStream& stream, const ForeignStream& leader, Nanos change);
  bool reports_insist(PlantTime now, const ForeignStream& stream, const ForeignStream& leader, Nanos change);
  Nanos drift(PlantTime now, const ForeignStream& stream, const ForeignStream& leader, PlantTime here);

  const ForeignStream* leader_ = nullptr;
  Basis basis_ = Basis::arrival;
  Nanos leader_phase_{0};
  PlantTime settled_at_;
  Steps own_steps_;  // by then
  Steps leaders_steps_;
  bool unsure_ = false;
  bool were_alike_ = false;  // so a later doubt of what either made of them is of no account
  Nanos shared_{0};          // all the moves that steps have given a locked stream
  Nanos unchecked_{0};       // its steps less its leader's, when reports last agreed with its place
  Nanos last_unchecked_{0};
  PlantTime unchecked_at_;                // when that last changed
  std::optional<PlantTime> coarse_step_;  // the last
  std::optional<Proposal> proposal_;
  std::optional<Calm> calm_;
  std::optional<Jumps> jumps_;
  Nanos usual_{0};   // how much later than its leader it came, when it was placed
  Nanos parted_{0};  // and how much more than that since
  Nanos sudden_{0};  // of which so much came suddenly
  bool disputed_ = false;
  bool two_clocks_ = false;  // they have drifted apart, so their timestamps say nothing of each other
};

}  // namespace fabric::edge
