// One plain RTP stream coming in, and its place on the node's timeline.
#pragma once

#include "base/media/input.h"
#include "node/edge/coded_buffer.h"
#include "node/edge/legs.h"
#include "node/edge/placement.h"
#include "node/edge/reported_clock.h"
#include "node/edge/resampler.h"
#include "node/edge/rtcp.h"
#include "node/edge/sender_check.h"
#include "node/edge/step_bridge.h"
#include "node/edge/survey.h"

namespace fabric::edge {

// Content is filed by the sender's timestamps and mapped when it is pulled. ForeignSource decides the moves.
// Legs chooses the sender and merges its packets, and StepBridge reads their timestamps.
class ForeignStream final : public Input {
 public:
  enum class Event : std::uint8_t { none, started, stepped };

  // `beside_fields` says that its source has an interlaced picture.
  ForeignStream(const Flow& flow, Counts& counts, bool beside_fields = false);
  ForeignStream(const ForeignStream&) = delete;  // its parts point to its flow
  ForeignStream& operator=(const ForeignStream&) = delete;

  // Forgets the stream, to take another, or the same one with another input buffer.
  void reset(const Flow& flow, const Binding& binding);
  void leave() {  // whatever holds its content must forget that too
    reset(flow_, {});
    ++generation_;
  }
  std::uint32_t generation() const override { return generation_; }

  Event on_rtp(PlantTime arrived, std::size_t leg_index, Bytes bytes, EdgePeer from);
  void on_rtcp(PlantTime arrived, std::size_t leg_index, Bytes bytes);

  std::size_t picture(FrameNumber frame, TrueTime /*captured*/, MutableBytes out) override;
  bool samples(SampleNumber first, TrueTime /*captured*/, MutableBytes out) override;
  std::size_t data(FrameNumber frame, TrueTime /*captured*/, MutableBytes out) override;
  bool lends_pictures() const override { return !flow_.format.compressed(); }
  std::shared_ptr<const std::uint8_t> lend_picture(FrameNumber frame) override;
  bool assumed() const override;
  Cohort cohort(PlantTime captured) const override { return placement_.cohort_at(captured); }
  std::optional<PlantTime> placed(PlantTime captured) const override {
    return placement_.start_at(captured).value_or(placement_.start());
  }
  bool unprotected(PlantTime now) const override { return legs_.unprotected(now); }
  InputTrouble trouble(PlantTime now) const;
  std::uint64_t resampled() const { return counts_.resampled; }
  void count_slip() { ++counts_.slips; }

  std::optional<SenderCheck> sender_check;  // for a source that takes a registered sender
  bool is_open_spare = false;               // so it is moved to suit what it is played with

  const Flow& flow() const { return flow_; }
  const Buffer& buffer() const { return *buffer_; }
  bool active(PlantTime now) const;

  // Capture will want nothing that has yet to be read before this. Moving the stream brings it to the past.
  PlantTime read_by() const { return read_by_; }
  void plan_read(PlantTime now, Nanos longest);

  PlantTime origin() const { return placement_.origin(); }
  Nanos phase() const { return placement_.phase(); }
  Nanos waits() const { return placement_.hold() + wait(); }  // from its place until it is captured
  const Placement& placement() const { return placement_; }
  void set_cohort(PlantTime now, Cohort cohort) { placement_.set_cohort(now, cohort); }
  void leave_cohort() { placement_.leave_cohort(); }  // so that it is sorted again
  bool unplayed(PlantTime now) const { return now < started_ + flow_.input_buffer / 2; }

  // Returns whether that was a slip: a stream that was playing has moved.
  bool move_to(PlantTime now, PlantTime origin, Nanos longer_gap = 0ns);

  // Takes up the phase of the frame that is to play next, and any doubt of it. Returns whether either is new.
  bool creep(PlantTime now);
  const ClockFit& clock() const { return steps_.clock(); }
  bool is_vague() const { return steps_.is_vague(); }
  bool is_rounded_file() const { return steps_.is_rounded_file(); }
  bool is_unsure() const { return is_unsure_; }  // its timestamps do not place that frame to a sample

  // Sound is resampled toward its due origin. The second is how much later it should play than it does.
  void steer(PlantTime due, Steering steering);
  Nanos misplaced(PlantTime due) const;
  bool is_in_a_gap() const { return resampler_.is_coasting(); }  // after which it goes straight to its place
  PlantTime next_frame() const { return next_frame_; }
  void set_due_origin(PlantTime origin) { placement_.set_due_origin(origin); }

  void wait_as_long_as(const Flow& leader);  // for sound: as that flow's input buffer

  // It does not play while a stream that must not move is too far from it: so much earlier, or later if
  // negative.
  void hold_back(PlantTime now, Nanos apart);
  void release() { held_back_ = false; }

  // Why it is marked beside its leader. By itself it plays on.
  void note_apart(PlantTime now, Nanos apart);
  void note(PlantTime now, InputFault fault) { troubles_.note(now, fault); }
  void forget(InputFault fault) { troubles_.forget(fault); }

  bool plays_at_own_time() const;  // it is locked, and has been moved neither to the grid nor with a picture

  // How long after its place on the timeline content came, at best, in the last window.
  Nanos lateness() const { return steps_.arrival_origin() - origin(); }
  Nanos buffer_used() const;  // likewise, as it counts toward a slip
  void close_window(PlantTime now);

  // The instant of the first timestamp, if timestamps count from the epoch, as ST 2110's do.
  PlantTime stamped_origin() const;
  PlantTime locked_origin() const { return locked_origin_; }  // as that was before any step
  std::uint32_t first_timestamp() const { return steps_.first_timestamp(); }
  const ReportedClock& reported() const { return reported_; }

  PlantTime started() const { return started_; }
  PlantTime disturbed() const { return disturbed_; }  // when it last started or stepped
  const std::optional<Step>& last_step() const { return steps_.last_step(); }
  bool on_trial() const { return steps_.on_trial(); }
  void set_reported(bool reported) { steps_.set_reported(reported); }
  BelievedJumps& believed_jumps() { return steps_.believed_jumps(); }
  std::optional<Nanos> jumps_in_doubt() const { return steps_.believed_jumps().in_doubt(); }
  Nanos bridged() const { return steps_.bridged(); }
  Steps steps() const { return steps_.steps(); }

  const Leg& leg(std::size_t index) const { return legs_.leg(index); }
  void note_refused(PlantTime now, InputFault why, std::uint32_t host);  // a packet that is not its sender's

  // For a hand-over. The second returns whether it had the old process's place already.
  void write_hand_over(PlantTime now, pb::InputHandOver& out) const;
  bool inherit(PlantTime now, const pb::InputHandOver& old);

 private:
  Event take_newcomer(const Legs::Admitted& admitted, EdgePeer from);
  Event take_own(Piece piece, std::size_t leg);
  std::optional<Event> take_stray(const Piece& stray, const Arrival& confirming, std::size_t leg);
  bool has_right_format(const Piece& piece);
  bool keeps_plant_time(Piece& piece, bool own);
  PlantTime first_origin(PlantTime arrived) const;
  bool start(Piece piece, std::size_t leg);
  Event follow(Piece piece, std::size_t leg);
  bool store(const Piece& piece, std::size_t leg);
  bool is_admitted(PlantTime now, const Identity& sender);
  void forget_content();
  void drop_misfiled();
  void take_phase();
  void note_step(PlantTime now);
  void take_report();
  void note_refused_frame(std::int64_t index);
  CodedBuffer& coded() const { return static_cast<CodedBuffer&>(*buffer_); }  // of a compressed picture

  std::optional<std::int64_t> index_of(FrameNumber frame) const;  // in the buffer
  SampleNumber first_sample_at(PlantTime start) const { return sample_at(start + wait() + kOneSample / 2); }
  std::int64_t place_of(std::int64_t ticks) const;
  void take_numbering(PlantTime now, const pb::InputHandOver& handed, bool same_sender);
  bool framed() const { return flow_.format.essence != Essence::audio; }
  Survey new_survey() const;
  Nanos frame() const { return frame_time(flow_); }
  Nanos wait() const { return flow_.locked_within ? 0ns : flow_.input_buffer; }
  Nanos bearable_skew() const { return flow_.input_buffer * 2 / 5; }
  Nanos time_of(std::int64_t ticks) const { return edge::time_of(flow_, ticks); }

  Flow flow_;  // a copy, so that no edition of the plant is kept for it
  Counts& counts_;
  bool beside_fields_;
  Legs legs_;
  StepBridge steps_;
  std::unique_ptr<Buffer> buffer_;
  Placement placement_;
  PlantTime read_by_;

  PlantTime next_frame_;  // for which the phase is
  bool is_unsure_ = false;
  Resampler resampler_;
  Steering steering_;
  double late_ = 0;  // how many samples later than its place the sound is due

  std::uint32_t generation_ = 0;
  bool running_ = false;
  bool held_back_ = false;
  bool has_moved_ = false;  // its leading sender, to an address that has yet to be admitted
  PlantTime last_arrival_;
  PlantTime started_;
  PlantTime disturbed_;

  // Of a locked stream.
  PlantTime doubted_until_;
  PlantTime locked_origin_;
  bool has_stepped_ = false;

  Survey survey_;
  Survey other_legs_survey_;  // of a newcomer there, whose packets may come between the leader's
  bool format_passes_ = true;
  std::int64_t surveyed_to_ = 0;  // the sound before this has been seen to be of the right width
  Troubles troubles_;
  ReportedClock reported_;

  struct Heard {
    SenderReport report;
    PlantTime arrived;
    std::size_t leg = 0;
  };
  std::optional<Heard> last_heard_;  // from anyone: a sender's first report may come before its packets
};

}  // namespace fabric::edge
