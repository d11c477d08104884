// Reads one sender's timestamps: tells a step of them from loss, reordering or a pause, and takes it off.
#pragma once

#include <array>
#include <utility>

#include "node/edge/arrival.h"
#include "node/edge/believed_jumps.h"
#include "node/edge/creep.h"
#include "node/edge/sequence.h"
#include "node/edge/sound_noise.h"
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
  std::int64_t crept = 0;     // of sound, in place of a jump
  bool counted = false;       // its sequence number bears that out
  PlantTime punctual_origin;  // the origin that would have it come just at its time, on the faster leg
  Nanos earliness{0};         // against the stream's usual
  bool doubtful = false;      // as a locked sender's
  bool off_phase = false;     // it begins a picture that was not captured at its stream's phase
};

struct Step {
  PlantTime at;
  Nanos size{0};
  Nanos taken_off{0};     // all of it, or none if it was taken for a pause or a new phase
  bool measured = false;  // by the sequence numbers
  bool wobbles = false;
  Nanos taken_back{0};  // the jump before it, which had been believed
  Nanos earlier{0};     // all that was taken off in the wobbles that led up to it
};

// Each timestamp is checked against the packet's sequence number and its arrival. Where the timestamps step
// and the other two do not, the step is bridged: it is taken off all that follow, so the content keeps its
// place. Ticks count from the stream's first timestamp, less the steps.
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
  bool is_rounding(const Piece& piece) const;  // its jump, so nothing is missing before it
  bool is_noisy() const;
  void note_placed() { noise_.note_placed(); }
  void confirm_step() {  // its sound has made the last one too
    overruled_.reset();
    creep_.confirm_step();
  }

  // Its reports will show a step of its timestamps. So a jump that arrival cannot measure is believed until
  // then.
  void set_reported(bool reported) { reported_ = reported; }
  void settle_jump() { believed_ = 0; }  // it has been moved, by them or with its picture
  void inherit_noise(const pb::InputHandOver& old) { noise_.inherit(old); }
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
  Phase phase() const;
  std::int64_t bridged() const { return bridged_; }  // all its steps together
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

    Nanos scatter() const { return latest < any_packet ? 0ns : latest - any_packet; }
  };

  // Frames in a row that have kept one phase, other than the stream's.
  struct Drifted {
    std::int64_t ticks = 0;  // of the latest
    std::int64_t phase = 0;
    int frames = 0;
    Nanos earliness{0};      // at best
    PlantTime usual_origin;  // before they began
  };

  // A step back that was counted across a gap may be a skip of the numbers, with a packet that came late.
  // Likewise a pause may be a step forward.
  struct Trial {
    PlantTime began;
    PlantTime usual_origin;  // before the gap
    std::int64_t pause = 0;  // in ticks, if it is one
    std::int64_t from = 0;
  };

  // A path can change by as much as a tiny step, so arrival must go on bearing out one that was taken off.
  struct Overruled {
    PlantTime at;
    PlantTime usual_origin;  // before it
    std::int64_t ticks = 0;
  };

  bool believes(std::int64_t jump, Nanos scatter) const;
  Nanos usual_scatter() const;
  bool wobbles(const Piece& piece, std::int64_t jump) const;
  bool runs_on(const Piece& piece) const;
  bool is_part_of_a_packet(const Piece& piece, std::int64_t jump) const;
  bool try_step(Piece& piece);
  void try_pause(const Piece& piece);
  void locate(Piece& piece) const;
  void count_across_gap(Piece& piece) const;
  void find_creep(Piece& sound) const;
  std::int64_t advance_of(const Piece& sound) const;
  bool follow_phase(Piece& piece);
  void follow_creep(Piece& piece);
  bool has_whole_periods() const;
  bool put_back(PlantTime now);
  void take_off(std::int64_t step);
  void note_small_step(PlantTime now, std::int64_t step);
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
  std::int64_t crept_ = 0;  // so much of a picture's phase came gradually
  std::int64_t bridged_ = 0;
  std::int64_t last_bridged_ = 0;
  std::optional<Step> last_step_;
  std::optional<std::int64_t> withheld_;
  std::optional<std::int64_t> misfiled_;
  std::optional<Trial> trial_;  // of the last step
  Drifted drifted_;
  Creep creep_;
  SoundCreep sound_creep_;
  SoundNoise noise_;
  std::optional<Overruled> overruled_;

  Window window_;
  PlantTime arrival_origin_;
  std::optional<PlantTime> usual_origin_;  // by the beginnings of frames alone
  Nanos spread_{0};
  Nanos skew_{0};
  // Of arrivals, in the last windows. One hiccup can reach two.
  std::array<Nanos, 3> scatters_{Nanos::max(), Nanos::max(), Nanos::max()};
  BelievedJumps::Origins origins_{};
  BelievedJumps believed_jumps_;
  bool reported_ = false;
  std::int64_t believed_ = 0;  // the last jump, while it may yet prove to be a wobble
  std::int64_t believed_from_ = 0;
};

}  // namespace fabric::edge
