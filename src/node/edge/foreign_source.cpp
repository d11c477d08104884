#include "node/edge/foreign_source.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>

#include "base/time/utc.h"
#include "node/edge/times.h"

namespace fabric::edge {
namespace {

constexpr double kFastestSlew = 5e-3;  // nine cents of pitch, which only a wild sender needs

PlantTime first_frame(const ForeignStream& stream) { return stream.origin() + stream.phase(); }

// `index` is the leader's among its source's streams.
Cohort cohort_led_by(const ForeignStream& leader, std::size_t index) {
  if (leader.plays_at_own_time()) return {};
  const Rate rate = leader.flow().format.rate;
  const PlantTime due = leader.placement().due_origin();
  const bool is_sound = leader.flow().format.essence == Essence::audio;
  if (leader.is_unsure() || (is_sound && abs(leader.misplaced(due)) > 2 * kOneSample))
    return Cohort::in_own_source(index);
  PlantTime delay{due + leader.waits() - (leader.stamped_origin() - leader.bridged())};
  const bool on_utc = delay >= PlantTime{kTaiMinusUtc};
  if (on_utc) delay -= kTaiMinusUtc;
  const FrameNumber frames = frame_at(delay + frame_period(rate) / 2, rate);
  const bool is_whole = abs(delay - frame_start(frames, rate)) <= 1s / double{kVideoClockRate};
  if (!is_whole || frames.value < 0 || frames.value >= (on_utc ? Cohort::kDelaysOnUtc : Cohort::kDelays))
    return Cohort::in_own_source(index);
  return on_utc ? Cohort::delayed_on_utc_by(frames.value) : Cohort::delayed_by(frames.value);
}

// Once the sound has been placed by what has shown the truth of its jumps: reports, or the same in its
// picture.
void settle_doubts(ForeignStream& sound, const ForeignStream& leader) {
  if (sound.on_trial() || leader.on_trial()) return;
  if (can_judge_jumps(sound, leader)) sound.believed_jumps().reset();
  const Step own = sound.last_step().value_or(Step{});
  const Step leaders = leader.last_step().value_or(Step{});
  if (abs(own.at - leaders.at) <= kStepsTogether && abs(own.size - leaders.size) <= 2 * kOneSample)
    sound.believed_jumps().settle(own.size);
}

// How closely the evidence holds sound to its leader.
enum class Hold : std::uint8_t { arrival, reports, timestamps };

// A file's sound does not creep. Where it does, the rounding of the pictures may hide that they do too.
bool is_either_vague(const LipSync& sync, const ForeignStream& stream, const ForeignStream& leader) {
  return stream.is_vague() || leader.is_vague() || sync.is_coarse() ||
         (leader.is_rounded_file() && stream.clock().rate() != 0);
}

// Timestamps that are too vague for a sample leave whatever else there is.
Hold hold_of(const LipSync& sync, const ForeignStream& stream, const ForeignStream& leader) {
  const bool is_locked = stream.flow().locked_within.has_value();
  if (!is_locked && sync.is_by_arrival()) return Hold::arrival;
  const bool has_more =
      stream.flow().sync_by_arrival || (stream.reported().origin() && leader.reported().origin());
  const bool is_rough =
      is_either_vague(sync, stream, leader) || stream.clock().is_noisy() || leader.clock().is_noisy();
  return sync.is_by_reports() || (is_rough && has_more) ? Hold::reports : Hold::timestamps;
}

// A jump that arrival cannot measure is no fault where arrival is good enough.
bool is_in_doubt(Hold hold, const LipSync& sync, const ForeignStream& stream, const ForeignStream& leader) {
  if (sync.is_disputed()) return true;
  if (hold == Hold::arrival || stream.flow().format.essence != Essence::audio) return false;
  if (hold == Hold::timestamps)
    return stream.is_unsure() || leader.is_unsure() || sync.is_unsure() ||
           is_either_vague(sync, stream, leader);
  const Nanos bound = sync.unreported(stream, leader) + (stream.clock().bound() + leader.clock().bound()) / 2;
  return !stream.flow().sync_by_arrival && (stream.jumps_in_doubt() || bound > kSmallJump + kOneSample);
}

// What the bounds leave of a sample is the leeway. The look-ahead of the input buffer gives time to work it
// off.
Steering tightly(const ForeignStream& sound, Nanos bound, double drift) {
  return {.leeway = std::max<Nanos>(kOneSample * 6 / 10 - bound, 1us),
          .settles = 40ms,
          .fastest = 3e-3,
          .drift = drift,
          .from = sound.next_frame()};
}

// Steers sound to `target`, or moves it there if it is further off than `most`. That marks a frame, and
// `gap`.
void keep_sound(PlantTime now, ForeignStream& sound, PlantTime target, const Steering& steering, Nanos most,
                Nanos gap) {
  const auto coming = duration_cast<Nanos>(steering.drift * (steering.from + sound.flow().lag - now));
  const bool moves = sound.unplayed(now) ? abs(target - sound.origin()) > 2us
                                         : abs(sound.misplaced(target - coming)) >
                                               (sound.is_in_a_gap() ? std::max(most, kRounding) : most);
  if (moves && sound.move_to(now, target, gap)) sound.count_slip();
  sound.steer(target, steering);
}

}  // namespace

void ForeignSource::add(ForeignStream& stream, bool leads) {
  members_.insert(leads ? members_.begin() : members_.end(), {&stream});
  has_newcomer_ = true;
}

void ForeignSource::remove(const ForeignStream& stream) {
  std::erase_if(members_, [&](const Member& each) { return each.stream == &stream; });
  if (!members_.empty() &&
      std::ranges::none_of(members_, [](const Member& each) { return each.apart && !each.given_up; }))
    members_.front().stream->release();
}

void ForeignSource::shield(const ForeignStream& stream, bool shielded, bool leader_too) {
  Member& member = *std::ranges::find(members_, &stream, &Member::stream);
  member.shielded = shielded;
  member.leader_too = leader_too;
}

ForeignSource::Placed ForeignSource::place_of(PlantTime now, const ForeignStream& stream) const {
  const ForeignStream* leader = this->leader(now);
  const Member& member = *std::ranges::find(members_, &stream, &Member::stream);
  if (leader == nullptr || leader == &stream || !member.placed) return {&stream};
  if (member.apart || member.in_doubt) return {leader, Standing::astray};
  if (stream.flow().locked_within) return {leader};
  return {leader, member.sync.is_by_arrival() ? Standing::by_arrival : Standing::shown};
}

// A stream that has stopped keeps its cohort, for what its buffer still holds.
void ForeignSource::name_cohorts(PlantTime now) {
  for (const Member& member : members_) {
    if (!member.stream->active(now)) continue;
    const auto [leader, standing] = place_of(now, *member.stream);
    const std::size_t index = std::ranges::find(members_, leader, &Member::stream) - members_.begin();
    member.stream->set_cohort(now, standing == Standing::shown    ? cohort_led_by(*leader, index)
                                   : standing == Standing::astray ? Cohort::last_resort()
                                                                  : Cohort{});
  }
}

bool ForeignSource::on_rtp(PlantTime arrived, ForeignStream& stream, std::size_t leg, Bytes packet,
                           EdgePeer from) {
  const bool was_active = stream.active(arrived);
  const auto doubts = [&] { return std::pair(stream.jumps_in_doubt(), stream.steps().count); };
  const auto doubted = doubts();
  const ForeignStream::Event event = stream.on_rtp(arrived, leg, packet, from);
  const bool started = event == ForeignStream::Event::started;
  bool crept = false;
  for (const Member& each : members_) crept |= each.stream->creep(arrived);
  const bool is_due = std::exchange(has_newcomer_, false) || crept || event != ForeignStream::Event::none ||
                      stream.active(arrived) != was_active || doubts() != doubted;
  if (is_due) align(arrived, started ? &stream : nullptr);
  if (abs(arrived - window_began_) < kDriftWindow) return is_due;
  window_began_ = arrived;
  if (started) return true;
  for (const Member& each : members_) each.stream->close_window(arrived);
  align(arrived, nullptr);
  if (!stream.flow().locked_within) follow_drift(arrived);
  return true;
}

void ForeignSource::on_rtcp(PlantTime arrived, ForeignStream& stream, std::size_t leg, Bytes packet) {
  stream.on_rtcp(arrived, leg, packet);
  align(arrived, nullptr);
}

ForeignStream* ForeignSource::leader(PlantTime now) const {
  const Member* first = nullptr;
  for (const Member& each : members_) {
    if (each.stream->active(now) && (first == nullptr || (first->apart && !each.apart))) first = &each;
  }
  return first == nullptr ? nullptr : first->stream;
}

void ForeignSource::align(PlantTime now, const ForeignStream* started) {
  ForeignStream* leader = this->leader(now);
  if (leader == nullptr) return;
  for (Member& member : members_) {
    member.restarted |= started == leader || started == member.stream;
    member.stream->release();
  }
  if (leader->flow().format.essence == Essence::audio) lead_sound(now, *leader);
  for (Member& member : members_) {
    if (member.stream != leader && member.stream->active(now)) place(now, member, *leader);
  }
}

// Sound with no picture keeps to the plant's time if it is stamped by that, so that it can play beside any.
// Locked sound that has left its picture goes back to its own time.
void ForeignSource::lead_sound(PlantTime now, ForeignStream& sound) const {
  const bool is_locked = sound.flow().locked_within.has_value();
  if (members_.size() == 1 && !is_locked && !is_near_plant_time(sound)) return;  // see follow_drift
  const PlantTime due = sound.placement().due_origin();
  if (&sound != members_.front().stream || (members_.size() > 1 && !is_locked)) return sound.steer(due, {});
  const Steering steering = sound.is_unsure() ? Steering{.leeway = kSmallJump}
                                              : tightly(sound, sound.clock().bound(), sound.clock().rate());
  keep_sound(now, sound, is_locked ? sound.locked_origin() : due, steering,
             is_locked ? kReportTolerance : holdable(sound.flow()), 0ns);
}

void ForeignSource::place(PlantTime now, Member& member, ForeignStream& leader) {
  ForeignStream& stream = *member.stream;
  LipSync& sync = member.sync;
  const Flow& flow = stream.flow();
  const bool newcomer = !std::exchange(member.placed, true);
  if (flow.locked_within && flow.format.essence != Essence::audio) return;
  const PlantTime here = member.apart ? first_frame(leader) + *member.apart : stream.placement().due_origin();
  // A place that only arrival gave it is not worth staying muted for.
  const bool is_lost =
      member.apart &&
      (!sync.follows(leader) || (sync.is_by_arrival() && abs(parted(stream, leader, here)) > kFarJump));
  const bool afresh = std::exchange(member.restarted, false) || newcomer || is_lost || stream.unplayed(now);
  const bool was_by_arrival = sync.is_by_arrival();
  const PlantTime target = flow.locked_within ? sync.place_locked(now, stream, leader)
                                              : sync.place(now, stream, leader, here, afresh);
  if (!flow.locked_within) {
    if (!flow.sync_by_arrival && sync.is_by_arrival()) stream.note(now, InputFault::unrelated);
    stream.set_reported(sync.is_by_reports());
    settle_doubts(stream, leader);
  }
  const Hold hold = hold_of(sync, stream, leader);
  const bool was_in_doubt = std::exchange(member.in_doubt, is_in_doubt(hold, sync, stream, leader));
  const bool is_vague = hold == Hold::timestamps && is_either_vague(sync, stream, leader);
  if (was_in_doubt != member.in_doubt) stream.leave_cohort();
  if (member.in_doubt) stream.note(now, is_vague ? InputFault::vague : InputFault::jumped);
  if (!member.in_doubt) stream.forget(InputFault::vague);
  if (!flow.locked_within && stays_apart(now, member, leader, target)) return;
  // Arrival alone is no reason to interrupt sound that has just been given a picture.
  if (newcomer && hold == Hold::arrival && !stream.unplayed(now) && flow.spare &&
      abs(target - stream.origin()) < frame_period(flow.format.rate))
    return stream.steer(stream.origin(), {});

  // What the buffers hold from before a step was in step where it lay.
  const bool stepped = now - std::max(leader.disturbed(), stream.disturbed()) < kDriftWindow;
  const Nanos gap = stepped ? flow.input_buffer : 0ns;
  if (flow.format.essence != Essence::audio) {
    if (abs(target - stream.origin()) > 2us && stream.move_to(now, target, gap)) stream.count_slip();
    return;
  }
  // Sound that is being marked anyway is put just in its place.
  const bool is_fresh =
      afresh || stepped || was_by_arrival != sync.is_by_arrival() || (was_in_doubt && !member.in_doubt);
  const Nanos bound = stream.clock().bound() + leader.clock().bound();
  const bool leader_is_steered = flow.locked_within && leader.flow().format.essence == Essence::audio;
  const double drift = stream.clock().rate() - (leader_is_steered ? 0 : leader.clock().rate());
  if (hold == Hold::arrival) {
    keep_sound(now, stream, target, {.leeway = kRounding, .settles = 10s, .fastest = kFastestSlew},
               is_fresh ? kRounding : flow.input_buffer, gap);
  } else if (hold == Hold::reports || member.in_doubt) {
    keep_sound(now, stream, target,
               {.leeway = kOneSample + bound,
                .settles = 250ms,
                .drift = bound > 0ns || member.in_doubt ? 0 : drift,
                .from = stream.next_frame()},
               is_fresh && !member.in_doubt ? kOneSample + bound : kReportTolerance, gap);
  } else {
    keep_sound(now, stream, target, tightly(stream, bound, drift), (is_fresh ? 1 : 2) * kOneSample, gap);
  }
}

bool ForeignSource::stays_apart(PlantTime now, Member& member, ForeignStream& leader, PlantTime target) {
  const Nanos later = parted(*member.stream, leader, target);
  const bool holds = can_hold(member.stream->flow(), later);
  member.given_up = !holds && (member.given_up || !member.shielded);
  member.apart = holds ? std::nullopt : std::optional(target - first_frame(leader));
  if (holds) return false;
  if (member.given_up || member.leader_too || &leader != members_.front().stream) {
    member.stream->note_apart(now, later);
  } else {
    leader.hold_back(now, -later);
  }
  return true;
}

void ForeignSource::follow_drift(PlantTime now) {
  const ForeignStream* leader = this->leader(now);
  if (leader == nullptr) return;
  boost::container::small_vector<ForeignStream*, 8> together;
  for (const Member& each : members_) {
    each.apart&& each.stream != leader ? follow_drift(now, *each.stream, {&each.stream, 1})
                                       : together.push_back(each.stream);
  }
  follow_drift(now, *leader, {together.data(), together.size()});
}

void ForeignSource::follow_drift(PlantTime now, const ForeignStream& leader,
                                 std::span<ForeignStream* const> streams) {
  Nanos latest = Nanos::min();
  for (const ForeignStream* stream : streams) {
    // The picture is not given up for a stream that comes far behind it.
    if (!stream->active(now) || stream->lateness() - leader.lateness() > holdable(stream->flow())) continue;
    latest = std::max(latest, stream->buffer_used());
  }
  if (latest == Nanos::min()) return;  // no stream is running, so none has drifted
  const Nanos margin = leader.flow().input_buffer / 2;
  const Rate rate = leader.flow().format.rate;
  const Nanos frame = frame_period(rate);
  // Sound by itself is resampled once it has used half of that, so it need never slip.
  if (members_.size() == 1 && leader.flow().format.essence == Essence::audio && !is_near_plant_time(leader)) {
    const Nanos excess = latest - std::clamp(latest, -(margin + frame) / 2, margin / 2);
    streams.front()->steer(leader.origin() + excess,
                           {.leeway = kRounding, .settles = 5s, .fastest = kFastestSlew});
  }
  if (latest <= margin && latest >= -margin - frame) return;
  // Drift has only just crossed the margin. A path that has got slower is given more room.
  const Nanos excess = latest - margin < frame / 4 ? latest - margin : latest - margin / 2;
  const std::int64_t frames =
      latest > 0ns ? scale_ceil(excess.count(), 1, frame.count()) : (latest + margin) / frame;
  const Nanos move = frame_start(FrameNumber{frames}, rate).time_since_epoch();
  for (ForeignStream* stream : streams) {
    // One picture is repeated or dropped, with no black. Sound would click and data be sent twice, so they
    // are marked.
    const bool seamless = stream->flow().format.essence == Essence::video && std::abs(frames) == 1;
    stream->move_to(now, stream->origin() + move, seamless ? -frame : 0ns);
  }
  streams.front()->count_slip();
}

}  // namespace fabric::edge
