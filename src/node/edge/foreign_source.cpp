#include "node/edge/foreign_source.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>

#include "base/time/utc.h"
#include "node/edge/times.h"

namespace fabric::edge {
namespace {

PlantTime first_frame(const ForeignStream& stream) { return stream.origin() + stream.phase(); }

// `index` is the leader's among its source's streams.
Cohort cohort_led_by(const ForeignStream& leader, std::size_t index) {
  if (leader.plays_at_own_time()) return {};
  const Rate rate = leader.flow().format.rate;
  PlantTime delay{leader.origin() + leader.waits() - (leader.stamped_origin() - leader.bridged())};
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
void settle_doubts(PlantTime now, ForeignStream& sound, const ForeignStream& leader) {
  if (sound.on_trial() || leader.on_trial()) return;
  if (can_judge_jumps(now, sound, leader)) sound.believed_jumps().reset();
  const Nanos size = sound.last_step().value_or(Step{}).size;
  if (have_stepped_together(sound, leader) &&
      abs(size - leader.last_step().value_or(Step{}).size) < kTwoSamples)
    sound.believed_jumps().settle(size);
}

// Whether that is just where their timestamps put it, now that both are steady. So it is after steps of both.
bool is_borne_out(PlantTime now, const ForeignStream& sound, const ForeignStream& leader, PlantTime origin) {
  if (now - std::max(sound.disturbed(), leader.disturbed()) < kFarJump) return false;
  const PlantTime stamped = leader.origin() + (sound.stamped_origin() - leader.stamped_origin());
  const std::optional<LipSync::Gap> gap = LipSync::gap(sound, leader);
  if (sound.flow().locked_within) return abs(origin - stamped) < kOneSample;
  return gap && gap->exact && abs(gap->later + (origin - sound.origin())) < kOneSample;
}

}  // namespace

// A jump that arrival cannot measure is no fault where arrival is good enough.
bool ForeignSource::Member::is_in_doubt() const {
  return sync.is_disputed() ||
         (sync.is_by_reports() && stream->jumps_in_doubt() && !stream->flow().sync_by_arrival);
}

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
  if (leader != nullptr && stream.is_noisy() && !stream.flow().sync_by_arrival)
    return {leader, Standing::astray};
  if (leader == nullptr || leader == &stream || !member.placed) return {&stream};
  if (stream.flow().locked_within) return {leader};
  if (member.apart || member.is_in_doubt()) return {leader, Standing::astray};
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
  const auto doubts = [&] { return std::pair(stream.jumps_in_doubt(), stream.is_noisy()); };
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
  // Locked sound that has left its picture goes back to its own time.
  if (leader == members_.front().stream && leader->flow().locked_within &&
      leader->flow().format.essence == Essence::audio && !leader->plays_at_own_time())
    leader->move_to(now, leader->locked_origin());
  for (Member& member : members_) {
    if (member.stream != leader && member.stream->active(now)) place(now, member, *leader);
  }
}

void ForeignSource::place(PlantTime now, Member& member, ForeignStream& leader) {
  ForeignStream& stream = *member.stream;
  LipSync& sync = member.sync;
  const Flow& flow = stream.flow();
  const bool newcomer = !std::exchange(member.placed, true);
  if (flow.locked_within && flow.format.essence != Essence::audio) return;
  if (stream.is_noisy() && !flow.sync_by_arrival) stream.note(now, InputFault::jumped);
  if (have_stepped_together(stream, leader)) leader.confirm_step();
  const PlantTime here = member.apart ? first_frame(leader) + *member.apart : stream.placement().due_origin();
  // A place that only arrival gave it is not worth staying muted for.
  const bool is_lost =
      member.apart &&
      (!sync.follows(leader) || (sync.is_by_arrival() && abs(parted(stream, leader, here)) > kFarJump));
  const bool afresh = std::exchange(member.restarted, false) || newcomer || is_lost || stream.unplayed(now);
  const PlantTime target =
      flow.locked_within ? sync.place_locked(stream, leader) : sync.place(now, stream, leader, here, afresh);
  if (stream.is_noisy() && is_borne_out(now, stream, leader, target)) stream.note_placed();
  if (!flow.locked_within) {
    if (!flow.sync_by_arrival && sync.is_by_arrival()) stream.note(now, InputFault::unrelated);
    stream.set_reported(sync.is_by_reports());
    if (abs(target - here) > kOneSample * 3 / 2) stream.settle_jump();
    if (sync.has_placed_anew() && !sync.is_by_arrival()) stream.note_placed();
    settle_doubts(now, stream, leader);
    if (member.is_in_doubt()) stream.note(now, InputFault::jumped);
    if (stays_apart(now, member, leader, target)) return;
    // Arrival alone is no reason to interrupt sound that has just been given a picture.
    if (newcomer && sync.is_by_arrival() && !stream.unplayed(now) && flow.spare &&
        abs(target - stream.origin()) < frame_period(flow.format.rate))
      return stream.set_due_origin(stream.origin());
    // Nor is it so exact that a frame should be marked for each sample of a creep.
    if (sync.is_by_arrival() && !stream.unplayed(now) && abs(target - stream.origin()) < kRounding)
      return stream.set_due_origin(target);
  }
  // What the buffers hold from before a step was in step where it lay, unless that only undoes a creep.
  const bool undoes_creep =
      now - leader.disturbed() >= kDriftWindow && abs(target - stream.origin()) < kTwoSamples;
  const bool stepped = !undoes_creep && now - std::max(leader.disturbed(), stream.disturbed()) < kDriftWindow;
  const bool stays = stream.unplayed(now) ? abs(target - stream.origin()) <= 2us : stream.is_near(target);
  const Nanos sample = (target > stream.origin() ? 1 : -1) * kOneSample;
  const bool has_crept = !stream.unplayed(now) && stream.is_near(target - sample);
  const PlantTime origin = has_crept ? stream.origin_moved_by(sample / kOneSample) : target;
  if (!stays && stream.move_to(now, origin, stepped ? flow.input_buffer : 0ns)) stream.count_slip();
  stream.set_due_origin(target);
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
