// One plain RTP stream coming in, and its place on the node's timeline.
#pragma once

#include <boost/container/static_vector.hpp>

#include "base/media/input.h"
#include "node/edge/buffers.h"
#include "node/edge/counts.h"
#include "node/edge/kinship.h"
#include "node/edge/leg.h"
#include "node/edge/likeness.h"
#include "node/edge/placement.h"
#include "node/edge/reported_clock.h"
#include "node/edge/rtcp.h"
#include "node/edge/survey.h"

namespace fabric::pb {
class InputHandOver;
}

namespace fabric::edge {

// Content is filed by the sender's timestamps and mapped when it is pulled. ForeignSource decides the moves.
// Each timestamp is checked against the packet's sequence number and its arrival. Where the timestamps step
// and the other two do not, the step is bridged: it is taken off all that follow, so the content keeps its
// place. A locked stream that steps forward is believed instead, as a clock that was behind and is put right.
class ForeignStream final : public Input {
 public:
  enum class Event : std::uint8_t { none, started, stepped };

  ForeignStream(const Flow& flow, Counts& counts);

  // Forgets the stream, to take another, or the same one with another input buffer.
  void reset(const Flow& flow, const Binding& binding);
  void leave() {  // whatever holds its content must forget that too
    reset(flow_, {});
    ++generation_;
  }
  std::uint32_t generation() const override { return generation_; }

  Event on_rtp(PlantTime arrived, std::size_t leg_index, Bytes bytes, EdgePeer from);
  void on_rtcp(PlantTime arrived, std::size_t leg_index, Bytes bytes);

  bool picture(FrameNumber frame, TrueTime /*captured*/, MutableBytes out) override {
    return data(frame, {}, out) > 0;
  }
  bool samples(SampleNumber first, TrueTime /*captured*/, MutableBytes out) override;
  std::size_t data(FrameNumber frame, TrueTime /*captured*/, MutableBytes out) override;
  bool lends_pictures() const override { return true; }
  std::shared_ptr<const std::uint8_t> lend_picture(FrameNumber frame) override;
  bool assumed() const override;
  Cohort cohort(PlantTime captured) const override { return placement_.cohort_at(captured); }
  std::optional<PlantTime> placed(PlantTime captured) const override { return placement_.start_at(captured); }
  bool unprotected(PlantTime now) const override;
  InputTrouble trouble(PlantTime now) const;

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
  bool unplayed(PlantTime now) const { return now < started_ + flow_.input_buffer / 2; }

  // Returns whether that was a slip: a stream that was playing has moved.
  bool move_to(PlantTime now, PlantTime origin, Nanos longer_gap = 0ns);

  void wait_as_long_as(const Flow& leader);  // for sound: as that flow's input buffer

  // It does not play while a stream that must not move is too far from it: so much earlier, or later if
  // negative.
  void hold_back(PlantTime now, Nanos apart);
  void release() { held_back_ = false; }

  // How long after its place on the timeline content came, at best, in the last window.
  Nanos lateness() const { return arrival_origin_ - origin(); }
  Nanos buffer_used() const;  // likewise, as it counts toward a slip
  void close_window(PlantTime now);

  // The instant of the first timestamp, if timestamps count from the epoch, as ST 2110's do.
  PlantTime stamped_origin() const;
  std::uint32_t first_timestamp() const { return first_timestamp_; }
  const ReportedClock& reported() const { return reported_; }

  PlantTime started() const { return started_; }
  PlantTime disturbed() const { return disturbed_; }  // when it last started or stepped
  bool has_stepped() const { return has_stepped_; }
  Nanos bridged() const { return time_of(bridged_); }  // all its steps together
  bool has_legs_apart() const;                         // by a step that only one made

  // For a hand-over. The second returns whether it had the old process's place already.
  void write_hand_over(PlantTime now, pb::InputHandOver& out) const;
  bool inherit(PlantTime now, const pb::InputHandOver& old);

 private:
  // A timestamp this far from where its arrival puts it is of another timeline.
  static constexpr Nanos kFarJump = 1s;

  static constexpr Nanos kRounding = 1ms;  // senders that play from a file round their timestamps to this

  struct Piece;  // a packet, with what the stream makes of it

  std::optional<Piece> read(PlantTime arrived, const Leg& leg, Bytes bytes, EdgePeer from) const;
  bool has_right_format(std::size_t leg_index, const Piece& piece);
  bool keeps_plant_time(Piece& piece, bool stranger);
  void watch_for_step(Leg& leg, const Piece& piece) const;
  bool may_join(const Leg& leg, const Piece& piece) const;
  void join(Leg& leg, const Identity& sender);
  std::uint32_t first_timestamp_for(const Leg& leg) const { return first_timestamp_ + leg.apart; }
  std::int64_t missed_by(const Leg& leg) const {  // of the other leg's steps
    return wrapped_lead(first_timestamp_for(leg), leg.first_timestamp);
  }
  bool catches_up(const Leg& leg, const Piece& piece) const;
  void take_off(Leg& leg, std::int64_t step);
  void take_off_alone(Leg& leg, std::int64_t step);
  bool is_step(const Piece& piece) const;
  bool is_plausible(const Piece& piece) const;
  bool is_leap(const Piece& piece) const;
  bool confirms_stray(Leg& leg, const Piece& piece) const;
  std::optional<Event> take_stray(Leg& leg, Piece confirming);
  bool may_bridge(std::int64_t jump) const { return !flow_.locked_within || jump < 0 || bridged_ < 0; }
  bool bridge(Leg& leg, const Piece& piece);
  bool may_restart(const Leg& leg, const Piece& piece) const;
  void forget_content();
  bool start(Leg& leg, Piece piece);
  Event follow(Leg& leg, Piece piece);
  bool outranks(const Leg& leg, const Piece& piece);
  void note_rival(const Leg& leg, const Piece& piece);
  std::optional<Identity> impostor() const;
  void close_leg_windows(PlantTime now);
  bool has_rival() const;
  bool is_barred(const Piece& piece) const;
  bool is_outvoted(const Leg& leg) const;
  bool is_unproven(PlantTime now) const;
  bool has_one_ssrc() const;
  bool keeps_data_out() const;
  void compare_with_rival(const Leg& leg, const Piece& piece);
  void listen_for_echo(const Leg& leg, const Piece& piece);
  bool echoes(const Identity& sender) const;
  void compare(Likeness& likeness, const Leg& leg, const Piece& piece) const;
  void review_trial(const Leg& leg, PlantTime now);
  bool is_shut_out(const Leg& leg, const Piece& piece);
  bool take(Leg& leg, const Piece& piece);
  void account(Leg& leg, const Piece& piece);
  bool is_only_stamped_apart(const Leg& leg) const;
  bool follow_lone_step(Leg& leg, const Piece& piece, std::int64_t change);
  bool follow_phase(Leg& leg, const Piece& piece);
  void note_step(PlantTime now);
  void take_report(PlantTime arrived, const Leg& leg, const SenderReport& report);

  std::optional<std::int64_t> index_of(FrameNumber frame) const;  // in the buffer
  std::int64_t place_of(std::int64_t ticks) const;
  void locate(Piece& piece, const Leg& leg) const;
  void count_across_gap(Piece& piece, const Leg& leg) const;
  void take_numbering(PlantTime now, const pb::InputHandOver& old);
  std::int64_t off_grid(std::int64_t ticks) const;
  bool framed() const { return flow_.format.essence != Essence::audio; }
  Nanos frame() const { return frame_period(flow_.format.rate); }
  Nanos patience() const { return flow_.input_buffer + frame(); }  // with a leg or sender that is silent
  Nanos headroom() const { return patience() + frame() + 200ms; }  // how early content may come
  Nanos wait() const { return flow_.locked_within ? 0ns : flow_.input_buffer; }
  Nanos time_of(std::int64_t ticks) const;
  std::int64_t ticks_in(Nanos time) const;
  RtpTicks on_plant_time(std::uint32_t timestamp, PlantTime near) const;

  Flow flow_;  // a copy, so that no edition of the plant is kept for it
  Counts& counts_;
  std::unique_ptr<Buffer> buffer_;
  Placement placement_;
  PlantTime read_by_;

  std::uint32_t generation_ = 0;
  bool running_ = false;
  bool held_back_ = false;
  std::uint32_t first_timestamp_ = 0;
  std::int64_t last_ticks_ = 0;
  std::int64_t surveyed_to_ = 0;  // the sound before this has been seen to be of the right width
  PlantTime last_arrival_;
  PlantTime arrival_origin_;  // the origin that would make the lateness zero
  Nanos spread_{0};           // from a frame's first packet to its last
  Nanos excused_{0};          // of its lateness, which only comes from the loss of its faster leg

  // The least such origins in the window still open.
  struct Window {
    PlantTime any_packet = PlantTime::max();
    PlantTime last_packet = PlantTime::max();
  };
  Window window_;

  PlantTime started_;
  PlantTime disturbed_;
  std::int64_t bridged_ = 0;
  std::int64_t last_step_ = 0;
  std::int64_t bridged_at_ = 0;
  std::optional<std::int64_t> withheld_;  // the content at the last step, so that outputs mark it

  // Frames in a row that have kept one phase, other than the stream's.
  struct Drifted {
    std::int64_t ticks = 0;  // of the latest
    std::int64_t phase = 0;
    int frames = 0;
    Nanos earliness{0};                             // at best
    std::array<PlantTime, kMaxLegs> usual_origins;  // by arrival, before they began
  };
  Drifted drifted_;
  std::int64_t phase_ticks_ = 0;

  // Of a locked stream.
  PlantTime doubted_until_;
  PlantTime locked_origin_;
  bool has_stepped_ = false;

  boost::container::static_vector<Leg, kMaxLegs> legs_;
  Likeness likeness_;

  // A sender on the second leg that is not the first leg's, and when the two were heard together.
  struct Rival {
    Identity sender;
    PlantTime first;
    PlantTime last;
  };
  std::optional<Rival> rival_;
  std::optional<Rival> claimant_;  // likewise on an idle first leg
  Kinship kinship_;                // of the rival

  // A sender that has not joined, with timestamps under a second off. It may be a slow leg, or another
  // sender.
  struct Echo {
    const Leg* leg = nullptr;
    Identity sender;
    Likeness likeness;
  };
  std::optional<Echo> echo_;

  // A new sender on the first leg, which fits the timeline that the second has been playing alone.
  struct Trial {
    PlantTime since;       // it has kept sending
    bool suspect = false;  // it stays on trial: that leg had another sender, or states another address
  };
  std::optional<Trial> trial_;
  std::optional<Identity>
      lost_first_;  // the first leg's sender, if that leg was dead when the stream started
  PlantTime rival_heard_;
  PlantTime rival_resumed_;  // after its last pause

  std::vector<Survey> surveys_;  // by leg
  Troubles troubles_;
  ReportedClock reported_;

  struct Heard {
    SenderReport report;
    PlantTime arrived;
  };
  std::optional<Heard> last_heard_;  // from anyone: a sender's first report may come before its packets
};

struct ForeignStream::Piece {
  PlantTime arrived;
  wire::RtpPacket packet;  // less the leg's offset from the epoch
  Identity sender;
  bool second_field = false;
  bool ends_field = false;  // of a picture or data

  Place place;
  std::int64_t jump = 0;
  bool counted = false;       // its sequence number bears that out
  PlantTime punctual_origin;  // the origin that would have it come just at its time
  Nanos earliness{0};         // against its leg's usual
  bool doubtful = false;      // as a locked sender's
};

}  // namespace fabric::edge
