// What a foreign stream makes of each packet. Nothing in one is believed until it fits the rest.
#include <algorithm>
#include <utility>

#include "base/time/utc.h"
#include "node/edge/foreign_stream.h"

namespace fabric::edge {

ForeignStream::Event ForeignStream::on_rtp(PlantTime arrived, std::size_t leg_index, Bytes bytes,
                                           EdgePeer from) {
  ++counts_.received;
  const std::size_t leader = legs_.leader();
  const std::optional<Identity> sender = sender_check ? legs_.sender(leader) : std::nullopt;
  const Legs::Admitted admitted =
      legs_.admit(arrived, leg_index, bytes, from, {active(arrived), last_arrival_}, troubles_);
  if (admitted.take_back_from && running_)
    buffer_->drop_from(steps_.ticks_of(*admitted.take_back_from) - steps_.phase_ticks());
  has_moved_ = has_moved_ || (sender_check && legs_.sender(leader) != sender);
  if (admitted.as == Legs::Admitted::As::nothing) return Event::none;
  if (admitted.as == Legs::Admitted::As::newcomer) return take_newcomer(admitted, from);
  if (has_moved_ && admitted.leg == legs_.leader()) {
    // Two senders that are locked to one time may run on from each other. A twin shows that these do not.
    has_moved_ = !is_admitted(arrived, legs_.sender(admitted.leg).value_or(Identity{}));
    if (has_moved_ && (legs_.size() == 1 || legs_.unprotected(arrived))) return Event::none;
  }
  return take_own(steps_.read(admitted.arrival), admitted.leg);
}

bool ForeignStream::is_admitted(PlantTime now, const Identity& sender) {
  if (!sender_check || sender_check->admits(now, sender)) return true;
  if (!active(now)) troubles_.note(now, InputFault::stranger, ntohl(host_of(sender.peer)));
  return false;
}

ForeignStream::Event ForeignStream::take_newcomer(const Legs::Admitted& admitted, EdgePeer from) {
  Piece first = steps_.read(admitted.before.value_or(admitted.arrival));
  const std::size_t leg = admitted.leg;
  const bool was_active = active(first.time);
  const bool elsewhere = leg != legs_.leader();
  if (!was_active && !(elsewhere ? other_legs_survey_ : survey_).check(first.time, first.packet, troubles_)) {
    ++counts_.malformed;
    return Event::none;
  }
  if (!is_admitted(first.time, {first.packet.header.ssrc, from})) return Event::none;
  if (!keeps_plant_time(first, !was_active)) return Event::none;
  const bool had_ssrc = legs_.report_offset(leg, first.packet.header.ssrc).has_value();
  const bool announced = last_heard_ && (!had_ssrc || last_heard_->arrived > last_arrival_);
  if (!start(first, leg)) return Event::none;
  legs_.lead_with(leg, admitted.arrival, from);
  if (elsewhere) survey_ = std::exchange(other_legs_survey_, new_survey());
  if (announced) take_report();
  if (admitted.before) take_own(steps_.read(admitted.arrival), leg);
  return Event::started;
}

ForeignStream::Event ForeignStream::take_own(Piece piece, std::size_t leg) {
  if (!has_right_format(piece)) {
    // Its clock is still followed, or what that does meanwhile would later pass for a step.
    if (running_ && survey_.has_sibling_rate() && !piece.fills &&
        steps_.fit(piece) == StepBridge::Fit::fits) {
      steps_.follow(piece);
      steps_.count(piece);
      steps_.note_stored(piece);
    }
    return Event::none;
  }
  if (!keeps_plant_time(piece, true)) return Event::none;
  const bool playing = active(piece.time);
  if (piece.fills) {
    if (playing && steps_.has_place(piece)) {
      store(piece, leg);
    } else {
      ++counts_.stray;
    }
    return Event::none;
  }
  if (!playing) {
    if (running_ && !steps_.is_step(piece)) return follow(piece, leg);
    const bool stepped = running_ && piece.counted && steps_.is_plausible(piece);
    const bool announced = last_heard_ && last_heard_->arrived > last_arrival_;
    if (!start(piece, leg)) return Event::none;
    if (stepped) note_step(piece.time);
    if (announced) take_report();
    return Event::started;
  }
  const std::optional<Piece> stray = steps_.confirmed_by(piece);
  const StepBridge::Fit fit = steps_.fit(piece);
  if (!stray && fit == StepBridge::Fit::fits) return follow(piece, leg);
  if (const auto event = stray ? take_stray(*stray, piece, leg) : std::nullopt) return *event;
  ++counts_.stray;
  // The next picture may be beginning after one that its sender did not mark.
  const bool opens_picture =
      flow_.format.compressed() && piece.place.along == 0 && piece.jump == 0 && !piece.ends_field;
  if (stray || fit != StepBridge::Fit::belied || opens_picture) steps_.hold(piece);
  return Event::none;
}

// A step that can be neither followed nor bridged starts the stream afresh.
std::optional<ForeignStream::Event> ForeignStream::take_stray(const Piece& stray, const Arrival& confirming,
                                                              std::size_t leg) {
  if (stray.second_field) return std::nullopt;
  Event event = Event::stepped;
  if (!steps_.is_step(stray)) {
    event = follow(stray, leg);
  } else if (steps_.bridge(stray)) {
    drop_misfiled();
    note_step(stray.time);
  } else {
    const bool announced = last_heard_ && last_heard_->arrived > last_arrival_;
    if (!start(stray, leg)) return std::nullopt;
    note_step(stray.time);
    if (announced) take_report();
    event = Event::started;
  }
  const Piece piece = steps_.read(confirming);
  const Event next = steps_.is_step(piece) ? Event::none : follow(piece, leg);
  return event != Event::none ? event : next;
}

// Only the next packet shows how wide a packet of sound was, and by then it is in the buffer.
bool ForeignStream::has_right_format(const Piece& piece) {
  if (!piece.fills) {
    format_passes_ = survey_.check(piece.time, piece.packet, troubles_);
    if (running_ && survey_.last_width() == Survey::Width::wrong && !(format_passes_ && piece.crept != 0)) {
      buffer_->drop_from(surveyed_to_);
      format_passes_ = false;
      // A step can look like one packet of another width. The next then bears this one out.
      if (survey_.may_have_stepped()) steps_.hold(piece);
    }
    if (running_ && survey_.last_width() == Survey::Width::right && piece.jump == 0 &&
        steps_.is_plausible(piece))
      surveyed_to_ = std::max(surveyed_to_, piece.place.ticks - steps_.phase_ticks());
  }
  if (!format_passes_) ++counts_.malformed;
  return format_passes_;
}

bool ForeignStream::keeps_plant_time(Piece& piece, bool own) {
  const auto [age, impossible, doubtful] = check_lock(flow_, piece);
  piece.doubtful = doubtful;
  if (!impossible) return true;
  ++(age < 0ns ? counts_.early : counts_.late);
  if (own) troubles_.note(piece.time, age < 0ns ? InputFault::early : InputFault::late, abs(age));
  return false;
}

void ForeignStream::forget_content() {
  buffer_->clear();
  surveyed_to_ = 0;
  resampler_.stop();
  steering_ = {};
  late_ = 0;
  reported_ = {};
  read_by_ = {};
  has_stepped_ = false;
}

// Sound that is stamped from the epoch waits for whole frames, as a picture does, so that it can play beside
// one. It gives up only a little of its buffer for that.
PlantTime ForeignStream::first_origin(PlantTime arrived) const {
  const Rate rate = flow_.format.rate;
  const Nanos spared = std::min(frame() / 2, flow_.input_buffer / 6);
  for (const PlantTime stamped : {stamped_origin(), stamped_origin() + kTaiMinusUtc}) {
    const FrameNumber frames = frame_at(PlantTime{arrived - stamped} + frame() - spared, rate);
    if (!framed() && !is_open_spare && frames.value >= 0 && frames.value < Cohort::kDelays)
      return stamped + frame_start(frames, rate).time_since_epoch();
  }
  return arrived;
}

bool ForeignStream::start(Piece piece, std::size_t leg) {
  // The rest of a picture cannot play, and if it is paced would put the stream a frame later.
  if (piece.second_field || (piece.place.along != 0 && !flow_.locked_within)) {
    if (piece.place.along >= 1) {
      ++counts_.malformed;
    } else if (piece.second_field) {
      ++counts_.stray;
    }
    return false;
  }
  // Reports describe timestamps, so they hold while those run on, under any SSRC and on either leg.
  const bool runs_on = running_ && !steps_.is_step(piece);
  const ReportedClock reported = runs_on ? reported_.from(time_of(piece.place.ticks)) : ReportedClock{};
  forget_content();
  reported_ = reported;
  steps_.begin(piece);
  started_ = disturbed_ = piece.time;
  doubted_until_ = std::min(doubted_until_, piece.time + flow_.lag + kTroubleLasts);  // if time went back
  take_phase();
  locked_origin_ = stamped_origin();
  placement_.put(flow_.locked_within ? locked_origin_ - phase() : first_origin(piece.time));
  set_due_origin(origin());
  running_ = store(piece, leg);
  if (!running_) return false;
  ++counts_.starts;
  for (const InputFault past :
       {InputFault::wrong_type, InputFault::unreadable, InputFault::filtered, InputFault::other_sender})
    troubles_.forget(past);
  return true;
}

ForeignStream::Event ForeignStream::follow(Piece piece, std::size_t leg) {
  if (steps_.follows_odd_size(piece)) buffer_->drop_from(piece.place.ticks - steps_.phase_ticks());
  const bool was_broken = clock().is_broken();
  const bool stepped = steps_.follow(piece);
  if (stepped || was_broken) next_frame_ = {};  // so that its phase is looked at again
  if (stepped) {
    drop_misfiled();
    note_step(piece.time);
  }
  store(piece, leg);
  return stepped ? Event::stepped : Event::none;
}

void ForeignStream::drop_misfiled() {
  if (const auto from = steps_.take_misfiled()) buffer_->drop_from(*from - steps_.phase_ticks());
}

void ForeignStream::take_phase() {
  placement_.set_phase(steps_.phase_at(time_of(steps_.last_ticks())));
  next_frame_ = {};
}

void ForeignStream::note_step(PlantTime now) {
  ++counts_.jumps;
  disturbed_ = now;
  has_stepped_ = true;
  troubles_.note(now, InputFault::jumped);
}

// Returns whether it was new.
bool ForeignStream::store(const Piece& piece, std::size_t leg) {
  if (piece.doubtful) doubted_until_ = piece.time + flow_.lag + kTroubleLasts;
  const Nanos lateness = piece.punctual_origin + piece.skew - origin();
  const bool early = lateness < -headroom(flow_);
  const Buffer::Stored stored = early || steps_.withholds(piece.place)
                                    ? Buffer::Stored::yes
                                    : buffer_->store(piece.place.ticks - steps_.phase_ticks(), piece.packet);
  steps_.count(piece);
  if (stored != Buffer::Stored::yes) {
    ++(stored == Buffer::Stored::repeated ? counts_.repeated : counts_.malformed);
    if (!running_) troubles_.note(piece.time, InputFault::unreadable);
    return false;
  }
  if (lateness > flow_.input_buffer && !unplayed(piece.time)) {
    ++counts_.late;
    troubles_.note(piece.time, InputFault::late, lateness);
    legs_.note_late(piece.time, leg);
  }
  if (early) {
    ++counts_.early;
    troubles_.note(piece.time, InputFault::early, -lateness);
  }
  steps_.note_stored(piece);
  last_arrival_ = piece.time;
  return true;
}

}  // namespace fabric::edge
