// How a foreign stream's legs come to share its timeline, and what each is worth.
#include <algorithm>
#include <utility>

#include "node/edge/foreign_stream.h"

namespace fabric::edge {
namespace {

constexpr Nanos kReorderWindow = 250ms;
constexpr Nanos kLongestStray = 500ms;

}  // namespace

// Legs may come from two devices, of which only one steps, or one later than the other. In any doubt, both
// are taken to have stepped.
void ForeignStream::watch_for_step(Leg& leg, const Piece& piece) const {
  if (legs_.size() == 1 || leg.sender != piece.sender) return;
  const Place& place = piece.place;
  const bool is_counted =
      leg.sequence.is_next(place.sequence) ||
      (leg.sequence.surplus(place) == 0.0 && time_of(place.ticks - leg.sequence.reached()) < frame());
  const auto is_on_grid = [&](Nanos less) {
    return abs(time_of(off_grid(place.ticks - phase_ticks_ - ticks_in(less)))) <= kRounding;
  };
  const bool keeps_phase = !framed() || is_on_grid(0ns) || (piece.second_field && is_on_grid(frame() / 2));
  if (leg.sequence.is_next(place.sequence)) leg.broke_before = leg.broke_at;
  if (leg.sequence.is_next(place.sequence) && catches_up(leg, piece)) return;
  if (!is_counted || !keeps_phase || abs(time_of(piece.jump)) > kRounding)
    leg.broke_at = place.ticks - ticks_in(piece.earliness);
  if (missed_by(leg) != 0 && place.ticks >= bridged_at_ &&
      leg.broke_at < bridged_at_ - std::abs(last_step_) - ticks_in(kFarJump))
    leg.passed_step = true;
}

bool ForeignStream::has_legs_apart() const {
  return std::ranges::any_of(legs_, [](const Leg& leg) { return leg.apart != 0 || leg.passed_step; });
}

bool ForeignStream::catches_up(const Leg& leg, const Piece& piece) const {
  return abs(time_of(missed_by(leg))) > 2 * kRounding &&
         abs(time_of(piece.jump - missed_by(leg))) <= kRounding;
}

// A leg takes up the other's timeline when it is new, or comes to a step that the other has bridged.
bool ForeignStream::may_join(const Leg& leg, const Piece& piece) const {
  if (legs_.size() == 1) return false;
  const Leg& other = legs_[&leg == legs_.data() ? 1 : 0];
  const bool own = leg.sender == piece.sender;
  if (own && (missed_by(leg) == 0 || (piece.place.ticks < bridged_at_ && !is_step(piece)))) return false;
  if (own && leg.passed_step && abs(time_of(piece.jump - missed_by(leg))) > kRounding) return false;
  if (!own && ((leg.sender && !leg.dead) || !other.sender || other.dead)) return false;
  Piece joined = piece;
  locate(joined, {.first_timestamp = own ? first_timestamp_for(leg) : first_timestamp_});
  const bool vouched =
      other.has_ssrc(piece.sender.ssrc) && (flow_.format.essence == Essence::data || echoes(piece.sender));
  return abs(joined.punctual_origin - arrival_origin_) < (own || vouched ? kFarJump : patience());
}

// A leg that is only slow brings the same content for the same timestamps.
void ForeignStream::listen_for_echo(const Leg& leg, const Piece& piece) {
  if (leg.sender == piece.sender) {
    if (echo_ && echo_->leg != &leg && !is_step(piece)) compare(echo_->likeness, leg, piece);
    return;
  }
  if (legs_.size() == 1 || (leg.sender && !leg.dead)) return;
  Piece joined = piece;
  locate(joined, {.first_timestamp = first_timestamp_});
  // What it brings from before a step is misplaced by that step.
  const std::int64_t sure_from =
      bridged_at_ + std::clamp<std::int64_t>(-last_step_, 0, ticks_in(2 * kFarJump));
  if (!is_plausible(joined)) return;
  if (!echo_ || echo_->leg != &leg || echo_->sender != piece.sender) echo_ = {&leg, piece.sender};
  if (joined.place.ticks >= sure_from) compare(echo_->likeness, leg, joined);
}

bool ForeignStream::echoes(const Identity& sender) const {
  return echo_ && echo_->sender == sender && echo_->likeness.agree();
}

// Pictures go by where they are filed, since another sender's may be at another phase.
void ForeignStream::compare(Likeness& likeness, const Leg& leg, const Piece& piece) const {
  const std::int64_t place =
      framed() ? frame_index(flow_.format, piece.place.ticks - phase_ticks_) : piece.place.ticks;
  likeness.compare(piece.arrived, kFarJump + patience(), &leg - legs_.data(), flow_.format, place,
                   piece.packet.payload);
}

void ForeignStream::join(Leg& leg, const Identity& sender) {
  if (const auto former = std::exchange(leg.sender, sender); former != sender) {
    if (&leg != legs_.data()) {
      trial_.reset();
    } else if (leg.dead && (trial_ || !likeness_.differ())) {
      trial_ = {.suspect =
                    trial_ ? trial_->suspect : former.has_value() || lost_first_.value_or(sender) != sender};
    }
    likeness_ = {};
    echo_.reset();
    leg.origin.reset();
    leg.apart = 0;
    leg.on_grid_at = leg.off_grid_from = std::nullopt;
  }
  leg.first_timestamp = first_timestamp_for(leg);
  leg.passed_step = false;
  leg.sequence = Sequence(framed() ? ticks_in(frame()) : 0, flow_.format.essence == Essence::data);
}

// The first leg is believed, even if another sender came on the second before it, once it has kept sending.
bool ForeignStream::outranks(const Leg& leg, const Piece& piece) {
  if (&leg != legs_.data() || leg.sender || flow_.locked_within) return false;
  if (lost_first_.value_or(piece.sender) != piece.sender) return false;
  if (!claimant_ || claimant_->sender != piece.sender ||
      abs(piece.arrived - claimant_->last) > patience() + frame())
    claimant_ = {piece.sender, piece.arrived};
  claimant_->last = piece.arrived;
  // A slow leg can be compared only after its lag, and then joins.
  const bool may_be_slow = legs_[1].has_ssrc(piece.sender.ssrc) && echo_ && echo_->sender == piece.sender &&
                           !echo_->likeness.is_weighed();
  return claimant_->last - claimant_->first > (may_be_slow ? kFarJump + patience() : kLongestStray);
}

// A sender that cannot join is another, once there has been time for a restart to reach both legs, unless its
// content shows otherwise. That of data shows nothing.
void ForeignStream::note_rival(const Leg& leg, const Piece& piece) {
  if (&leg == legs_.data() || leg.sender || piece.arrived - legs_[0].heard > patience()) return;
  Piece joined = piece;
  locate(joined, {.first_timestamp = first_timestamp_});
  if (is_plausible(joined) && flow_.format.essence == Essence::data) return;
  if (!rival_ || rival_->sender != piece.sender) {
    rival_ = {piece.sender, piece.arrived};
    kinship_ = {};
  }
  rival_->last = legs_[0].heard;
}

bool ForeignStream::has_rival() const {
  return rival_ && rival_->last - rival_->first > patience() && !echoes(rival_->sender);
}

// It does not play even once the first leg has stopped.
std::optional<Identity> ForeignStream::impostor() const {
  return has_rival() && !kinship_.is_shown() ? std::optional(rival_->sender) : std::nullopt;
}

// A like sender that has paused may be back on the second leg a moment before the first.
bool ForeignStream::is_barred(const Piece& piece) const {
  return has_rival() && rival_->sender == piece.sender &&
         (!kinship_.is_shown() || piece.arrived - rival_resumed_ <= patience());
}

void ForeignStream::compare_with_rival(const Leg& leg, const Piece& piece) {
  const std::size_t index = &leg - legs_.data();
  if (!rival_ || legs_[1].sender || (index == 0 ? leg.sender : rival_->sender) != piece.sender) return;
  if (index == 0 && !leg.sequence.is_next(piece.place.sequence)) kinship_.note_loss();
  if (index == 1 && piece.arrived - std::exchange(rival_heard_, piece.arrived) > patience() - frame() / 2)
    rival_resumed_ = piece.arrived;
  kinship_.note(piece.arrived, patience(), index, flow_.format, piece.packet.payload);
}

// Such a leg changes nothing of the stream's timing.
bool ForeignStream::is_outvoted(const Leg& leg) const {
  if (&leg != legs_.data()) return !trial_ && likeness_.differ();
  return (trial_ && likeness_.differ()) || keeps_data_out() || is_unproven(leg.heard);
}

// Whether the first leg's sender is on trial, and too new to have been compared.
bool ForeignStream::is_unproven(PlantTime now) const {
  return trial_ && now - trial_->since <= kLongestStray && !has_one_ssrc();
}

bool ForeignStream::has_one_ssrc() const {
  return legs_[0].sender && legs_[1].has_ssrc(legs_[0].sender->ssrc);
}

// Data is never found to differ, so a sender on trial is kept out unless its SSRC speaks for it.
bool ForeignStream::keeps_data_out() const {
  return trial_ && flow_.format.essence == Essence::data && !has_one_ssrc();
}

void ForeignStream::review_trial(const Leg& leg, PlantTime now) {
  if (!trial_) return;
  if (&leg != legs_.data()) {
    if (legs_[0].dead) likeness_ = {};
    return;
  }
  if (now - leg.heard > patience()) trial_->since = now;
  if (legs_[1].dead || (now - trial_->since > kLongestStray && !trial_->suspect)) trial_.reset();
}

// Of two legs that differ, the first is believed, unless it is on trial. What the other has lately put in the
// buffer must not play.
bool ForeignStream::is_shut_out(const Leg& leg, const Piece& piece) {
  if (legs_.size() == 1) return false;
  const std::size_t index = &leg - legs_.data();
  review_trial(leg, piece.arrived);
  compare(likeness_, leg, piece);
  if (index == 1) rival_.reset();
  if (keeps_data_out()) return index == 0;
  if (!likeness_.differ()) return index == 0 && is_unproven(piece.arrived);
  if (legs_[1].sender && !trial_) {
    rival_ = {*legs_[1].sender, {}, piece.arrived};
    if (kinship_.is_shown()) kinship_ = {};
  }
  const std::size_t loser = trial_ ? 0 : 1;
  if (abs(piece.arrived - std::exchange(legs_[loser].used, {})) < patience()) buffer_->clear();
  return index == loser;
}

// A leg's losses show in its sequence numbers, or while it is dead, in what the other leg brings.
void ForeignStream::account(Leg& leg, const Piece& piece) {
  const PlantTime now = piece.arrived;
  const std::size_t index = &leg - legs_.data();
  if (std::exchange(leg.dead, false)) {
    leg.sequence.forgive();
    leg.failed = now;
  }
  leg.sequence.add(piece.place);
  leg.heard = now;
  // Only a frame's beginning comes at the same time whether or not its sender paces it.
  if (!piece.second_field && piece.place.along == 0) {
    leg.window = std::min(leg.window, piece.punctual_origin);
    if (!leg.origin) leg.origin = piece.punctual_origin;
  }
  leg.owing.reset();
  if (abs(now - leg.settled) > kReorderWindow) {
    leg.settled = now;
    if (const std::int64_t lost = leg.sequence.settle(); lost > 0) {
      counts_.lost[index] += lost;
      leg.failed = now;
      if (legs_.size() == 1) troubles_.note(now, InputFault::lossy);
    }
  }
  if (legs_.size() == 1) return;
  Leg& other = legs_[1 - index];
  other.owing = other.owing.value_or(now);
  other.dead = now - *other.owing > patience();
  if (other.dead) ++counts_.lost[1 - index];
  if (leg.failed == now && other.weak(now)) troubles_.note(now, InputFault::lossy);
}

// The loss of the faster leg is no drift, and moves nothing while the buffer can bear it. A leg that is
// slower than that would cost a slip by itself.
void ForeignStream::close_leg_windows(PlantTime now) {
  const Nanos bearable = flow_.input_buffer * 2 / 5;
  const auto delivered = [](const Leg& leg) { return leg.window != PlantTime::max(); };
  if (std::ranges::none_of(legs_, delivered)) return;
  const bool all = std::ranges::all_of(legs_, delivered);
  const PlantTime fastest = std::ranges::min_element(legs_, {}, &Leg::window)->window;
  excused_ = bearable;
  for (Leg& leg : legs_) {
    if (!delivered(leg)) continue;
    leg.origin = std::exchange(leg.window, PlantTime::max());
    if (all) leg.behind = *leg.origin - fastest;
    excused_ = std::min(excused_, leg.behind);
  }
  for (Leg& leg : legs_) {
    const bool would_slip =
        (leg.behind > bearable && buffer_used() + leg.behind - bearable > flow_.input_buffer / 2) ||
        (leg.behind > frame() / 2 && lateness() + spread_ + leg.behind > flow_.input_buffer);
    if (all && would_slip && !flow_.locked_within) leg.failed = now;
  }
}

}  // namespace fabric::edge
