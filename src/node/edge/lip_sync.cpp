#include "node/edge/lip_sync.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "node/edge/times.h"

namespace fabric::edge {
namespace {

// The 90 kHz and 48 kHz timestamps of one clock differ by a multiple of this, however often they have
// wrapped.
constexpr Nanos kCommonWrap{scale_floor(std::int64_t{1} << 32, kNanosPerSecond, 720'000)};

constexpr Nanos kReportAhead = 1200ms;  // of the verdict on the timestamps that it shows

// Reports are followed from half their tolerance on, so that two crystals do not drift past it meanwhile.
constexpr Nanos kReportsLeeway = kReportTolerance / 2;

// Each stream measures a step to about a tick of its own.
constexpr Nanos kStepsAlike = 3 * kOneSample;

constexpr Nanos kLeastSeenStep = 35us;

Nanos unchecked(const ForeignStream& stream, const ForeignStream& leader) {
  return stream.steps().unchecked - leader.steps().unchecked;
}

// Coarse timestamps show a creep as a small step now and then, the way that the other stream creeps. Taking
// each off would let the two part for good.
bool may_be_rounded_creep(const Steps& steps, const ForeignStream& stream, const ForeignStream& other) {
  constexpr double kLeastCreep = 3e-6;
  const double creep = other.clock().rate();
  return steps.small > 0 && std::abs(creep) > std::max(kLeastCreep, 4 * std::abs(stream.clock().rate())) &&
         (creep > 0 ? steps.taken_off > 0ns : steps.taken_off < 0ns);
}

}  // namespace

bool is_near_plant_time(const ForeignStream& stream) {
  return abs(stream.origin() + stream.lateness() - stream.stamped_origin()) < kNearPlantTime;
}

Nanos parted(const ForeignStream& stream, const ForeignStream& leader, PlantTime origin) {
  return stream.lateness() + (stream.origin() - origin) - leader.lateness();
}

Nanos holdable(const Flow& flow) { return flow.input_buffer / 2 + frame_period(flow.format.rate) + 200ms; }

bool can_hold(const Flow& flow, Nanos later) {
  return later <= std::max(holdable(flow), flow.input_buffer) &&
         -later <= holdable(flow) + flow.input_buffer / 2;
}

bool wait_alike(const Flow& flow, const Flow& other) {
  return abs(flow.input_buffer - other.input_buffer) <
         std::max(frame_period(flow.format.rate), frame_period(other.format.rate));
}

bool can_judge_jumps(const ForeignStream& stream, const ForeignStream& other) {
  const PlantTime disturbed = std::max(stream.disturbed(), other.disturbed());
  return stream.reported().reported_after(disturbed) && other.reported().reported_after(disturbed);
}

// Steps that add up to the same in both streams were of their sender's clock, however many there were, and
// whatever each stream made of them. So were those that add up to nothing. The timestamps then relate the two
// as they did before. Any others stand as each stream has judged them, unless it was unsure or they keep
// coming.
Nanos LipSync::share_steps(PlantTime now, const ForeignStream& stream, const ForeignStream& leader) {
  if (stream.clock().is_broken() || leader.clock().is_broken()) return 0ns;
  const Steps own = stream.steps().since(own_steps_);
  const Steps leaders = leader.steps().since(leaders_steps_);
  if (own.count + leaders.count + own.unsure + leaders.unsure == 0) return 0ns;
  const Nanos unlike = own.taken_off - leaders.taken_off;
  const auto doubt = [](const ForeignStream& each) {
    const Step step = each.last_step().value_or(Step{});
    return (step.measured || step.taken_off == 0ns ? 0ns : kInCadence) + each.clock().bound() * 4;
  };
  const bool differ = own.jumped != own.taken_off || leaders.jumped != leaders.taken_off;
  const Nanos alike = own.count == 0 || leaders.count == 0
                          ? kLeastSeenStep
                          : kStepsAlike + doubt(stream) + doubt(leader) +
                                (differ ? std::min<Nanos>(kRounding, abs(own.jumped) / 8) : 0ns);
  if (own.count + leaders.count == 0 ? were_alike_ : abs(own.jumped - leaders.jumped) <= alike) {
    settle_steps(now, stream, leader);
    were_alike_ = true;
    return unlike;
  }
  if (own.count == 0 && is_coarse_step(now, leaders, stream, leader)) {
    settle_steps(now, stream, leader);
    were_alike_ = true;
    coarse_step_ = now;
    return unlike;
  }
  const bool may_creep =
      may_be_rounded_creep(own, stream, leader) || may_be_rounded_creep(leaders, leader, stream);
  unsure_ = unsure_ || own.unsure + leaders.unsure > 0 || std::max(own.small, leaders.small) > 1 ||
            stream.clock().is_noisy() || leader.clock().is_noisy() ||
            (may_creep && !stream.flow().sync_by_arrival);
  const Nanos calm = now - std::max(stream.disturbed(), leader.disturbed());
  if (!unsure_ && calm > kStepsTogether) settle_steps(now, stream, leader);
  return 0ns;
}

// One step of a millisecond is the leader's share of the stream's creep, if that has had time to come to it.
bool LipSync::is_coarse_step(PlantTime now, const Steps& steps, const ForeignStream& stream,
                             const ForeignStream& leader) const {
  return steps.count == 1 && abs(abs(steps.taken_off) - kRounding) <= kOneSample &&
         may_be_rounded_creep(steps, leader, stream) &&
         (!coarse_step_ || std::abs(stream.clock().rate()) * (now - *coarse_step_) > kRounding * 3.0 / 4);
}

void LipSync::settle_steps(PlantTime now, const ForeignStream& stream, const ForeignStream& leader) {
  settled_at_ = now;
  own_steps_ = stream.steps();
  leaders_steps_ = leader.steps();
  unsure_ = were_alike_ = false;
}

Nanos LipSync::unreported(const ForeignStream& stream, const ForeignStream& leader) const {
  const auto leap = [](const ClockFit& clock) { return clock.doubts() ? clock.leap() : 0ns; };
  return abs(unchecked(stream, leader) - unchecked_ + leap(stream.clock()) - leap(leader.clock()));
}

// A locked picture that is captured off the grid plays on it, and its sound goes with it.
PlantTime LipSync::place_locked(PlantTime now, const ForeignStream& sound, const ForeignStream& leader) {
  if (std::exchange(leader_, &leader) != &leader ||
      std::max(sound.started(), leader.started()) > settled_at_) {
    shared_ = 0ns;
    settle_steps(now, sound, leader);
  }
  if (!sound.on_trial() && !leader.on_trial()) shared_ += share_steps(now, sound, leader);
  const bool is_picture = leader.flow().format.essence != Essence::audio;
  return sound.stamped_origin() - sound.bridged() - (is_picture ? leader.phase() : 0ns) + shared_;
}

std::optional<LipSync::Gap> LipSync::gap(const ForeignStream& stream, const ForeignStream& other,
                                         Nanos stepped) {
  const Evidence best = LipSync().best_evidence(stream, other, stepped);
  if (best.basis == Basis::arrival ||
      (best.basis != Basis::reports && (stream.is_unsure() || other.is_unsure())))
    return std::nullopt;
  return Gap{stream.origin() + stream.waits() - best.origin - other.waits(), best.basis != Basis::reports};
}

bool LipSync::refutes_steps(const ForeignStream& stream, const ForeignStream& other) {
  if (other.bridged() != 0ns || other.started() >= stream.disturbed()) return false;
  const Evidence before = LipSync().best_evidence(stream, other, stream.bridged());
  const Evidence after = LipSync().best_evidence(stream, other);
  const auto misfit = [&](const Evidence& each) { return abs(parted(stream, other, each.origin)); };
  if (before.basis == Basis::arrival || before.basis == Basis::reports) return false;
  return after.basis == Basis::arrival ||
         misfit(after) + frame_period(stream.flow().format.rate) >= misfit(before);
}

LipSync::Evidence LipSync::best_evidence(const ForeignStream& stream, const ForeignStream& leader,
                                         Nanos stepped) const {
  const PlantTime stamped = leader.origin() + (stream.stamped_origin() - stepped - leader.stamped_origin());
  const Nanos apart = parted(stream, leader, stamped);
  if (!two_clocks_ && is_near_plant_time(stream) && is_near_plant_time(leader) &&
      abs(apart) < kMostApartByEpoch)
    return {Basis::plant_epoch, stamped};
  const std::optional<Nanos> own = stream.reported().origin();
  const std::optional<Nanos> leaders = leader.reported().origin();
  if (own && leaders) {
    const PlantTime reported = leader.origin() + (*own - *leaders);
    if (abs(parted(stream, leader, reported)) < kMostApartByReports) return {Basis::reports, reported};
  }
  const Nanos wraps = scale_floor((apart + kCommonWrap / 2).count(), 1, kCommonWrap.count()) * kCommonWrap;
  const Nanos buffered = holdable(stream.flow()) + stream.flow().input_buffer / 2;
  // Streams that begin with one number were given it, and do not count from any instant.
  const bool given = stream.first_timestamp() == leader.first_timestamp();
  if (!two_clocks_ && abs(apart - wraps) < std::max(buffered, given ? 0ns : kMostApartByCommonEpoch))
    return {Basis::common_epoch, stamped + wraps + 1us};  // the wraps are rounded
  return {Basis::arrival, stream.origin() + parted(stream, leader, stream.origin())};
}

PlantTime LipSync::place(PlantTime now, const ForeignStream& stream, const ForeignStream& leader,
                         PlantTime here, bool afresh) {
  const bool anew = afresh || leader_ != &leader;
  const LipSync before = *this;
  if (anew) *this = {};
  // Two clocks never come back together, so what parted them was a queue.
  if (two_clocks_) {
    const Evidence one_clock = LipSync().best_evidence(stream, leader);
    two_clocks_ = one_clock.basis == Basis::arrival ||
                  abs(parted(stream, leader, one_clock.origin) - usual_) > kSuddenShift;
  }
  const Evidence best = best_evidence(stream, leader);
  if (anew) {
    leader_ = &leader;
    // A stream that stays where it is has no better place for having another leader.
    basis_ = afresh ? best.basis : std::min(best.basis, before.basis_);
    leader_phase_ = leader.phase();
    if (stream.jumps_in_doubt()) jumps_ = no_jumps(stream, leader, 0ns);
    settle_steps(now, stream, leader);
    unchecked_ = unchecked(stream, leader);
    // A dispute ends with the stream that stepped, whose new start is believed like any other.
    const bool settled = before.disputed_ && stream.bridged() == 0ns && leader.bridged() == 0ns;
    if (before.leader_ == &leader && !settled) {
      calm_ = before.calm_;
      disputed_ = before.disputed_;
    }
    return afresh ? despite_steps(stream, leader, best) : here;
  }
  if (stream.on_trial() || leader.on_trial()) return here;
  return review(now, stream, leader, here, best);
}

// A restart, or a step of both, does not undo an earlier step of either, unless their arrival says so.
PlantTime LipSync::despite_steps(const ForeignStream& stream, const ForeignStream& leader,
                                 const Evidence& best) const {
  if (!calm_ || calm_->basis != best.basis) return best.origin;
  const auto misfit = [&](Nanos off) {
    return abs(parted(stream, leader, best.origin - off) - calm_->parted);
  };
  const auto stepped = [&](const ForeignStream& one, Nanos before) {
    return one.bridged() - (one.started() > calm_->time ? 0ns : before);
  };
  const bool own_start = stream.started() > calm_->time;
  const bool leaders_start = leader.started() > calm_->time;
  Nanos off = calm_->overruled;
  Nanos benefit{0};
  const Nanos since = stepped(stream, calm_->own) - stepped(leader, calm_->leaders);
  if (!own_start && !leaders_start && misfit(off + since) + kSuddenShift < misfit(off)) off += since;
  if (own_start || leaders_start) {
    off += since;
    // A first packet may be from anywhere in its picture. In doubt, a step ends with the stream that made it.
    const bool made_it =
        (own_start && (leaders_start || calm_->own != 0ns)) || (leaders_start && calm_->leaders != 0ns);
    benefit = frame_period(leader.flow().format.rate) * (made_it ? -1 : 1);
  }
  return best.origin -
         (abs(off) > 1s / double{kSampleRate} && misfit(off) < misfit(0ns) + benefit ? off : 0ns);
}

PlantTime LipSync::review(PlantTime now, const ForeignStream& stream, const ForeignStream& leader,
                          PlantTime here, const Evidence& best) {
  const PlantTime before = here;
  const Nanos frame = frame_period(stream.flow().format.rate);
  const bool together = abs(stream.disturbed() - leader.disturbed()) < kStepsTogether;
  const bool calm = now - std::max(stream.disturbed(), leader.disturbed()) > kStepsTogether;
  here -= leader.phase() - std::exchange(leader_phase_, leader.phase());
  here += share_steps(now, stream, leader);
  if (const Nanos sum = unchecked(stream, leader); std::exchange(last_unchecked_, sum) != sum)
    unchecked_at_ = now;

  const auto adopt = [&] {
    basis_ = best.basis;
    settle_steps(now, stream, leader);
    unchecked_ = last_unchecked_;
    proposal_.reset();
    jumps_ = no_jumps(stream, leader, 0ns);
    disputed_ = false;
    usual_ = parted(stream, leader, best.origin);
    parted_ = sudden_ = 0ns;
    if (calm_) calm_->overruled = 0ns;
    return best.origin;
  };
  const Nanos change = best.origin - here;
  const bool erratic = stream.reported().erratic() || leader.reported().erratic();
  if (basis_ == Basis::reports && erratic) return adopt();
  if (best.basis > basis_ && (together || calm)) return adopt();
  if (const Nanos by = basis_ == Basis::reports ? 0ns : drift(now, stream, leader, before); by != 0ns) {
    basis_ = Basis::arrival;
    disputed_ = false;
    two_clocks_ = true;
    return here + by;
  }
  switch (best.basis) {
    case Basis::arrival:
      return here;
    case Basis::reports:
      if (stream.clock().is_broken() || leader.clock().is_broken())
        return here;  // they may show either side of it
      if (basis_ == Basis::reports) here += judge_jumps(now, stream, leader, change);
      // They need only be good enough to say whether small steps were of the content.
      if (stream.reported().reported_after(unchecked_at_) &&
          leader.reported().reported_after(unchecked_at_)) {
        const Nanos believed = last_unchecked_ - unchecked_;
        if (abs(best.origin - here + believed) < abs(best.origin - here) / 2) here -= believed;
        if (abs(best.origin - here) <= kReportsLeeway) unchecked_ = last_unchecked_;
      }
      return reports_insist(now, stream, leader, best.origin - here) ? adopt() : here;
    default: {
      // After a step in one stream alone, either the old timestamps were wrong or the new ones are. Arrival
      // cannot say which, since a stream may rightly be late. It can only cast doubt on the old.
      const bool fits_better =
          abs(parted(stream, leader, best.origin)) + frame < abs(parted(stream, leader, here));
      if (calm)
        calm_ = {now, best.basis, change, parted(stream, leader, here), stream.bridged(), leader.bridged()};
      if (best.basis >= basis_ && fits_better && (together || calm)) {
        // A place that the buffers cannot hold has never played, so there is no lip sync to keep.
        if (!can_hold(stream.flow(), parted(stream, leader, here))) return adopt();
        disputed_ = true;
      }
      if (abs(change) <= frame) disputed_ = false;  // it has stepped back, or the other has followed
      return here;
    }
  }
}

LipSync::Jumps LipSync::no_jumps(const ForeignStream& stream, const ForeignStream& leader, Nanos misfit) {
  return {misfit, stream.bridged() - leader.bridged(), 0ns, std::max(stream.disturbed(), leader.disturbed())};
}

// The next reports show whether jumps were of the timestamps or of the content. They need only be good enough
// to choose, since the jumps' size is known. Returns the move that is due.
Nanos LipSync::judge_jumps(PlantTime now, const ForeignStream& stream, const ForeignStream& leader,
                           Nanos change) {
  if (stream.flow().format.essence != Essence::audio) return 0ns;
  const PlantTime disturbed = std::max(stream.disturbed(), leader.disturbed());
  if (jumps_ && disturbed > jumps_->counted_to) {
    if (!jumps_->any && abs(disturbed - jumps_->misfit_changed) < kReportAhead)
      jumps_->misfit = jumps_->earlier_misfit;
    if (const std::optional<Step>& step = stream.last_step(); step && step->at > jumps_->counted_to)
      jumps_->believed += step->size - step->taken_off;
    jumps_->counted_to = disturbed;
    jumps_->any = true;
  }
  // It has been placed anew, by a report that may be from before they came.
  if (const std::optional<Nanos> doubted = stream.jumps_in_doubt(); doubted && jumps_ && !jumps_->any) {
    jumps_->believed = *doubted;
    jumps_->any = true;
  }
  if (jumps_ && !jumps_->any) {
    if (change != jumps_->misfit && abs(now - jumps_->misfit_changed) >= kReportAhead) {
      jumps_->earlier_misfit = jumps_->misfit;
      jumps_->misfit_changed = now;
    }
    jumps_->misfit = change;
    jumps_->bridged = stream.bridged() - leader.bridged();
    jumps_->counted_to = disturbed;
    return 0ns;
  }
  Nanos move{0};
  if (jumps_) {
    if (!can_judge_jumps(stream, leader)) return 0ns;
    const Nanos shown = change - jumps_->misfit;
    const Nanos bridged = stream.bridged() - leader.bridged() - jumps_->bridged;
    for (const Nanos each : {bridged, -jumps_->believed, bridged - jumps_->believed}) {
      if (abs(each) <= kLongestJoin && abs(shown - each) < abs(shown - move) / 2) move = each;
    }
  }
  jumps_ = no_jumps(stream, leader, change - move);
  return move;
}

// A change counts once both streams have reported again and it still stands, since a step of the sender's
// wall clock reaches one before the other.
bool LipSync::reports_insist(PlantTime now, const ForeignStream& stream, const ForeignStream& leader,
                             Nanos change) {
  if (abs(change) <= kReportsLeeway) {
    proposal_.reset();
    return false;
  }
  if (!proposal_ || abs(change - proposal_->change) > kReportTolerance) proposal_ = {now, change};
  return stream.reported().reported_after(proposal_->made) &&
         leader.reported().reported_after(proposal_->made);
}

// Streams that part slowly are on two clocks, and arrival is right. If they part suddenly, a path has
// changed, and their timestamps are right. A sender's first moments are no guide. Returns the move that is
// due.
Nanos LipSync::drift(PlantTime now, const ForeignStream& stream, const ForeignStream& leader,
                     PlantTime here) {
  const bool young = now - std::max(stream.started(), leader.started()) < 3 * kStepsTogether / 2;
  if (young && basis_ != Basis::arrival) usual_ = parted(stream, leader, here);
  const Nanos apart = parted(stream, leader, here) - usual_;
  const Nanos change = apart - std::exchange(parted_, apart);
  if (abs(change) > kSuddenShift && !young) sudden_ += change;
  sudden_ = std::clamp(sudden_, std::min(apart, 0ns), std::max(apart, 0ns));
  const Nanos slow = apart - sudden_;
  const Flow& flow = stream.flow();
  // Sound that only arrival places is resampled back, before it can cost its picture a slip.
  const bool is_steered = basis_ == Basis::arrival && flow.format.essence == Essence::audio && !young;
  if (abs(slow) <=
      (is_steered ? flow.input_buffer / 4 : flow.input_buffer / 2 + frame_period(flow.format.rate)))
    return 0ns;
  parted_ = sudden_;
  return slow;
}

}  // namespace fabric::edge
