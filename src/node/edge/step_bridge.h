// Reads one sender's timestamps: tells a step of them from loss, reordering or a pause, and takes it off.
#pragma once

#include <array>
#include <utility>

#include "node/edge/arrival.h"
#include "node/edge/believed_jumps.h"
#include "node/edge/clock_fit.h"
#include "node/edge/rounded_stamps.h"
#include "node/edge/sequence.h"
#include "node/edge/times.h"

namespace fabric::pb {
class InputHandOver;
}

namespace fabric::edge {

// A packet, with what its stream makes of it.
struct Piece : Arrival {
  bool ends_field = false;  // of a picture or data

  Place place;
  std::int64_t jump = 0;
  std::int64_t crept = 0;     // of sound: a small jump, which leaves the count of samples alone
  bool counted = false;       // its sequence number bears that out
  PlantTime punctual_origin;  // the origin that would have it come just at its time, on the faster leg
  Nanos earliness{0};         // against the stream's usual
  bool doubtful = false;      // as a locked sender's
};

struct Step {
  PlantTime at;
  Nanos size{0};
  Nanos taken_off{0};     // all of it, or none if it was taken for a pause or a new phase
  bool measured = false;  // by the sequence numbers
};

// All of a stream's steps together.
struct Steps {
  Nanos jumped{0};
  Nanos taken_off{0};
  Nanos unchecked{0};  // by arrival, and left to reports
  int count = 0;
  int small = 0;
  int unsure = 0;  // arrival could not tell what they were

  Steps since(const Steps& before) const {
    return {jumped - before.jumped, taken_off - before.taken_off, unchecked - before.unchecked,
            count - before.count,   small - before.small,         unsure - before.unsure};
  }
};

// Each timestamp is checked against the packet's sequence number and its arrival. Where the timestamps step
// and the other two do not, the step is bridged: it is taken off all that follow, so the content keeps its
// place. Ticks count from the stream's first timestamp, less the steps. What is too small to move
// content in the buffer, up to kSmallJump of sound or half a frame, goes to the ClockFit.
class StepBridge {
 public:
  explicit StepBridge(const Flow& flow);

  Piece read(const Arrival& arrival) const;
  void begin(Piece& first);  // and forget all before it

  enum class Fit : std::uint8_t {
    fits,
    leaps,   // a pause or an overlap, unless the packet is odd
    steps,   // likewise a step
    belied,  // by its own sequence number and rows
  };
  Fit fit(const Piece& piece) const;
  bool is_plausible(const Piece& piece) const;
  bool is_step(const Piece& piece) const;
  bool has_place(const Piece& filling) const;  // a packet that fills a gap decides nothing

  // Two packets in a row must agree before they change anything. The second gives back the first if they do.
  void hold(const Arrival& arrival) { stray_.hold(arrival); }
  std::optional<Piece> confirmed_by(const Piece& piece) const;

  // Each returns whether the stream has stepped. The first fails unless the packet comes when it should.
  bool bridge(const Piece& piece);
  bool follow(Piece& piece);
  bool follows_odd_size(const Piece& piece) const;

  // Its reports will show a step of its timestamps. So a jump that arrival cannot measure is believed until
  // then.
  void set_reported(bool reported) { reported_ = reported; }
  BelievedJumps& believed_jumps() { return believed_jumps_; }
  const BelievedJumps& believed_jumps() const { return believed_jumps_; }

  void count(const Piece& piece);  // of any that was followed
  void note_stored(const Piece& piece);
  bool withholds(const Place& place) const;  // the content at the last step, so that outputs mark it
  void close_window();

  std::int64_t ticks_of(std::uint32_t timestamp) const {
    return unwrap(timestamp - first_timestamp_, RtpTicks{last_ticks_}).value;
  }
  std::uint32_t first_timestamp() const { return first_timestamp_; }
  std::int64_t last_ticks() const { return last_ticks_; }
  std::int64_t phase_ticks() const { return phase_ticks_; }
  Nanos phase_at(Nanos count) const {
    return fit_.phase_at(count) - residue_ + (rounded_ ? rounded_->phase() : 0ns);
  }
  Nanos residue() const { return residue_; }  // what has been taken off beyond whole ticks
  Nanos bridged() const { return time_of(bridged_) + residue_; }
  Steps steps() const;
  const ClockFit& clock() const { return fit_; }
  void play(Nanos from, Nanos until) { fit_.play(from, until); }

  // Its timestamps do not yet place it to a sample: they are noisy, or too few.
  bool is_vague() const { return is_noisy_ || fitted_ < unproven_until_; }
  bool is_rounded_file() const { return rounded_.has_value(); }  // so its pictures are placed by their count
  const std::optional<Step>& last_step() const { return last_step_; }

  // That step may yet be undone, and nothing plays. Senders often drop a picture, so those after one are
  // kept, and taken back if need be: the next frame decides, while they are still in the buffer.
  bool on_trial() const { return trial_ && !(framed() && trial_->pause != 0); }
  std::optional<std::int64_t> take_misfiled() { return std::exchange(misfiled_, {}); }  // from which ticks on

  // In the last window: the origin that would make the lateness zero, the time from a frame's first packet to
  // its last, and the skew that was taken off.
  PlantTime arrival_origin() const { return arrival_origin_; }
  Nanos spread() const { return spread_; }
  Nanos skew() const { return skew_; }

  // For a hand-over.
  void write_hand_over(pb::InputHandOver& out) const;
  bool counts_like(const pb::InputHandOver& old) const;
  void inherit(const pb::InputHandOver& old);

 private:
  // The least origins that would make a packet punctual, in the window still open.
  struct Window {
    PlantTime any_packet = PlantTime::max();
    PlantTime first_packet = PlantTime::max();
    PlantTime last_packet = PlantTime::max();
    PlantTime last_of_second_field = PlantTime::max();  // by its frame's timestamp
    Nanos skew = Nanos::max();
    PlantTime latest = PlantTime::min();  // and the greatest
    int beginnings = 0;
    bool is_calm = true;  // no break of its clock has ended in it

    Nanos scatter() const { return latest < any_packet ? 0ns : latest - any_packet; }
  };

  // The origins that would make its packets punctual by their count, before a break of its clock and in it.
  struct Floors {
    PlantTime usual;
    PlantTime any_packet;
    Nanos unsteady{0};  // the usual one
    PlantTime since = PlantTime::max();
    bool unproven = false;  // its timestamps were

    // How far they are from showing either that the content has moved by that step, or that it has not.
    Nanos blur(Nanos step) const {
      return since == PlantTime::max()
                 ? abs(step)
                 : std::max(std::min(abs(since - usual), abs(since - usual - step)), unsteady / 2);
    }
  };

  // A step back that was counted across a gap may be a skip of the numbers, with a packet that came late.
  // Likewise a pause may be a step forward.
  struct Trial {
    PlantTime began;
    PlantTime usual_origin;  // before the gap
    std::int64_t pause = 0;  // in ticks, if it is one
    std::int64_t from = 0;
    Nanos lasts = kTrial;
  };

  // A path can change by as much as a small step, so arrival must go on bearing one out.
  struct Verdict {
    PlantTime at;
    PlantTime usual_origin;
    Nanos size{0};
  };

  bool believes(std::int64_t jump, Nanos scatter) const;
  Nanos usual_scatter() const;
  bool runs_on(const Piece& piece) const;
  bool is_part_of_a_packet(const Piece& piece, std::int64_t jump) const;
  bool try_step(Piece& piece);
  void try_pause(const Piece& piece);
  void locate(Piece& piece) const;
  void count_across_gap(Piece& piece) const;
  void find_creep(Piece& sound) const;
  Nanos unrounded(Nanos count, Nanos lead);
  bool follow_clock(Piece& piece);
  bool judge_step(Piece& piece, Nanos size);
  bool follow_frames(Piece& piece);
  void believe(Nanos jump);
  void take_off(std::int64_t step);
  bool framed() const { return flow_->format.essence != Essence::audio; }
  bool locked() const { return flow_->locked_within.has_value(); }
  Nanos frame() const { return frame_time(*flow_); }
  Nanos time_of(std::int64_t ticks) const { return edge::time_of(*flow_, ticks); }
  std::int64_t off_grid(std::int64_t ticks) const { return edge::off_grid(*flow_, ticks); }
  PlantTime usual_origin() const { return usual_origin_.value_or(arrival_origin_); }

  const Flow* flow_;
  Sequence sequence_;
  HeldPacket stray_;

  std::uint32_t first_timestamp_ = 0;
  std::int64_t last_ticks_ = 0;
  std::int64_t phase_ticks_ = 0;
  std::int64_t bridged_ = 0;
  std::int64_t last_bridged_ = 0;
  std::optional<Step> last_step_;
  std::optional<std::int64_t> withheld_;
  std::optional<std::int64_t> misfiled_;
  std::optional<Trial> trial_;  // of the last step
  Steps steps_;                 // in which `jumped` is only what was believed
  Nanos last_believed_{0};

  ClockFit fit_;
  Nanos fitted_{0};  // the last count that it was given
  Nanos residue_{0};
  std::int64_t first_error_ = 0;  // of a locked picture that is on the grid but for rounding
  Nanos unproven_until_{0};
  bool is_noisy_ = false;
  std::optional<RoundedStamps> rounded_;
  int frames_off_ = 0;  // in a row, far from `phase_ticks_`
  std::optional<Floors> floors_;
  std::optional<Verdict> verdict_;

  Window window_;
  PlantTime arrival_origin_;
  std::optional<PlantTime> usual_origin_;                 // by the beginnings of frames alone
  std::array<std::optional<PlantTime>, 3> calm_origins_;  // that, in the last windows with no break
  Nanos spread_{0};
  Nanos skew_{0};
  // Of arrivals, in the last windows. One hiccup can reach two.
  std::array<Nanos, 3> scatters_{Nanos::max(), Nanos::max(), Nanos::max()};
  BelievedJumps::Origins origins_{};
  BelievedJumps believed_jumps_;
  bool reported_ = false;
};

}  // namespace fabric::edge
