#include "node/agent/changeover.h"

#include <bit>

#include "base/io/sabotage.h"
#include "control/codec.h"
#include "control/hand_over_state.pb.h"

namespace fabric {
namespace {

// For its joins and the first media to come, beyond the link offset.
constexpr Nanos kTimeToStart = 1s;

// A source that fails again this soon after its return must stay well twice as long the next time.
constexpr Nanos kRelapseWithin = 60s;
constexpr std::uint32_t kMostDoublings = 4;

// Another source mends none of the other marks, and an output keeps its picture through most of them.
bool is_loss_of_source(Mark mark) {
  return mark == Mark::missing || mark == Mark::incomplete || mark == Mark::other_stream;
}

// A take that misses this frame also leaves the route as it is, but nobody asked for that route.
bool is_taken_again(const Crosspoint& crosspoint, FrameNumber frame) {
  const Flows route(crosspoint.active()->begin(), crosspoint.active()->end());
  return std::ranges::any_of(crosspoint.timeline().takes, [&](const Take& take) {
    return take.frame == frame && !take.repair && !take.yields && changes_nothing(route, take.flows);
  });
}

}  // namespace

Changeover::Changeover(DestinationId id, const Destination& spec, MediaAccess& media)
    : id_(id), media_(media), rate_(spec.rate) {
  follow(spec);
}

// The one on air stays on if the new list has it too. New flows are held before the old are let go, but a
// removed destination's must go while the node still knows it.
void Changeover::follow(const Destination& spec) {
  rule_ = spec.fallback_rule;
  joined_ = joined_ && spec.link_offset == link_offset_ && spec.fallbacks == fallbacks_;
  link_offset_ = spec.link_offset;
  if (spec.fallbacks == fallbacks_) return;
  fallbacks_ = spec.fallbacks;
  std::erase_if(held_, [&](FlowId flow) {
    const auto has_it = [&](const Route& route) { return std::ranges::count(route, flow) != 0; };
    if (std::ranges::any_of(fallbacks_, has_it)) return false;
    media_.release(id_, flow);
    return true;
  });
  std::fill(health_.begin() + 1, health_.end(), Health{});
  if (standin_.rank == 0) return;
  const auto same = std::ranges::find_if(
      fallbacks_, [&](const Route& route) { return std::ranges::equal(route, standin_.flows); });
  standin_.rank = same == fallbacks_.end() ? 0 : same - fallbacks_.begin() + 1;
  if (standin_.rank == 0) failure_ = Failure::stopped;
}

// From a frame that has yet to be captured, so that nothing is fetched of the past.
void Changeover::join() {
  if (std::exchange(joined_, true)) return;
  const FrameNumber from = media_.next_frame(id_) + frames_in(link_offset_) + 1;
  const std::vector<FlowId> before = std::exchange(held_, {});
  for (const Route& route : fallbacks_) std::ranges::copy_if(route, std::back_inserter(held_), is_flow);
  for (const FlowId flow : held_) media_.hold(id_, flow, from);
  for (const FlowId flow : before) media_.release(id_, flow);
}

// One bit a level: those that the rule names, or else the first that is routed.
std::uint32_t Changeover::watched(const auto& flows) const {
  std::uint32_t routed = 0;
  for (std::size_t level = 0; level < std::size(flows); ++level)
    routed |= (is_flow(flows[level]) ? 1U : 0U) << level;
  return (routed & rule_.levels) != 0 ? routed & rule_.levels : routed & -routed;
}

bool Changeover::is_here(const Crosspoint& crosspoint, const Route& route, Rank rank,
                         FrameNumber frame) const {
  const Route& flows = rank == 0 ? route : fallbacks_[rank - 1];
  for (std::uint32_t levels = watched(flows); levels != 0; levels &= levels - 1) {
    const std::size_t level = std::countr_zero(levels);
    const FlowId flow = whole_flow(flows[level]);
    if (!media_.complete(id_, flow, frame) ||
        (rank == 0 && media_.has_other_stream(id_, flow, frame, crosspoint.stream_named(frame, level))))
      return false;
  }
  return true;
}

bool Changeover::is_well(Rank rank, FrameNumber frame) const {
  const std::optional<FrameNumber>& since = health_[rank].well_since;
  if (SABOTAGED("fallback-flaps")) return true;
  return since && frame - *since >= frames_in(rule_.wait) << relapses_ && !SABOTAGED("fallback-stays");
}

RouteChoice Changeover::choose(const Crosspoint& crosspoint, RouteChoice routed, FrameNumber frame,
                               bool last_chance) {
  cuts_ = false;
  if (routed.route == nullptr) return routed;
  const Rank on = standin_.rank;
  const auto here = [&](Rank rank, FrameNumber at) { return is_here(crosspoint, *routed.route, rank, at); };
  // A take's frame shows the take, or its record would be false. One that changes nothing ends the wait.
  cuts_ = routed.route != crosspoint.active() &&
          (*routed.route != *crosspoint.active() || (is_taken_again(crosspoint, frame) && here(0, frame)));
  if (cuts_ || (on == 0 && failure_ == Failure::none) || SABOTAGED("never-falls-back")) return routed;

  // A slate is here sooner than a source from afar, which is given until the frame is due. But a source that
  // has stopped must not make every frame wait that long.
  bool wait = routed.wait;
  const auto look = [&](Rank rank) {
    const bool found = here(rank, frame);
    wait = wait || (!found && !last_chance &&
                    (health_[rank].well_since || here(rank, frame - 1) || here(rank, frame - 2)));
    return found;
  };
  const auto take = [&](Rank rank) {
    return RouteChoice{rank == 0 ? routed.route : &fallbacks_[rank - 1], wait, rank};
  };
  for (Rank rank = 0; rank < on; ++rank) health_[rank].here = look(rank);
  for (Rank rank = 0; rank < on; ++rank) {
    if (health_[rank].here && is_well(rank, frame)) return take(rank);
  }
  if (failure_ == Failure::none || (failure_ == Failure::stopped && look(on))) return take(on);
  // Anything that is coming is better than what has failed, though it has not been well for long.
  for (Rank rank = 0; rank < on; ++rank) {
    if (health_[rank].here && health_[rank].well_since) return take(rank);
  }
  for (std::size_t rank = on + 1; rank <= fallbacks_.size(); ++rank) {
    if (look(rank)) return take(rank);
    if (frame < judged_from_ && !dead_[rank]) break;
  }
  if (look(on)) return take(on);
  for (Rank rank = 0; rank < on; ++rank) {
    if (health_[rank].here) return take(rank);
  }
  wait = wait || !last_chance;
  return take(0);
}

// A source has failed if it loses enough frames in a row, or keeps losing fewer.
Changeover::Failure Changeover::note(Rank rank, FrameNumber frame, bool lost) {
  Health& health = health_[rank];
  health.lost = health.lost << 1U | (lost ? 1U : 0U);
  if (!lost) {
    health.well_since = std::min(health.well_since.value_or(frame), frame);  // the time may have gone back
    return Failure::none;
  }
  if (SABOTAGED("fallback-at-once")) return Failure::stopped;
  const int in_a_row = std::countr_one(health.lost);
  const bool is_fitful = std::popcount(health.lost) >= 2 * rule_.after + 2;
  if (in_a_row < rule_.after && !is_fitful) return Failure::none;
  health.well_since.reset();
  return in_a_row < rule_.after ? Failure::fitful : Failure::stopped;
}

void Changeover::change_to(Rank rank, const OutputFrame& frame) {
  if (rank > standin_.rank) {
    const bool relapses = returned_ && std::abs(frame.frame - *returned_) < frames_in(kRelapseWithin);
    if (returned_) relapses_ = relapses ? std::min(relapses_ + 1, kMostDoublings) : 0;
    returned_.reset();
    std::fill(health_.begin() + standin_.rank + 1, health_.end(), Health{});
    ++times_taken_;
  } else if (health_[rank].here && !cuts_) {
    returned_ = frame.frame;
    health_[rank].lost = 0;
  }
  standin_.rank = rank;
  standin_.flows.clear();
  if (rank != 0) standin_.flows.assign(fallbacks_[rank - 1].begin(), fallbacks_[rank - 1].end());
}

void Changeover::played(const OutputFrame& frame) {
  if (frame.levels.front().mark == Mark::no_routes_yet) return;
  const Rank was = standin_.rank;
  if (frame.fallback != was) change_to(frame.fallback, frame);
  for (Rank rank = 0; rank < std::min(was, frame.fallback); ++rank)
    note(rank, frame.frame, !health_[rank].here);

  Flows flows;
  for (const OutputLevel& level : frame.levels) flows.push_back(level.flow);
  std::optional<std::uint8_t> lost;
  for (std::uint32_t levels = watched(flows); levels != 0 && !lost; levels &= levels - 1) {
    if (is_loss_of_source(frame.levels[std::countr_zero(levels)].mark)) lost = std::countr_zero(levels);
  }
  const FrameNumber start_over = frame.frame + frames_in(link_offset_ + kTimeToStart);
  judged_from_ = std::min(judged_from_.value_or(start_over), lost ? start_over : frame.frame);
  if (frame.frame < *judged_from_ && !dead_[0]) return;
  // What the last source did says nothing of the one that was taken.
  if (cuts_ && !lost) {
    health_[0] = {};
    returned_.reset();
    relapses_ = 0;
  }
  failure_ = note(frame.fallback, frame.frame, lost.has_value());
  if (frame.fallback == 0 && lost) {
    standin_.cause = frame.levels[*lost].mark;
    standin_.level = *lost;
  }
  standin_.returning = frame.fallback != 0 && health_[0].well_since;
  frames_played_ += frame.fallback != 0 ? 1 : 0;
}

void Changeover::list_awaited(const Route& route, pb::Report& report) const {
  if (judged_from_ && media_.next_frame(id_) > *judged_from_) return;
  for (std::size_t rank = 0; rank <= fallbacks_.size(); ++rank) {
    for (const FlowId flow : rank == 0 ? route : fallbacks_[rank - 1]) {
      if (is_flow(flow)) report.add_awaited_flows(whole_flow(flow));
    }
  }
}

// One that has been absent only briefly may be starting too.
void Changeover::note_absence(const Route& route, FlowId flow, Nanos time) {
  for (std::size_t rank = 0; time >= kTimeToStart && rank <= fallbacks_.size(); ++rank) {
    const Route& flows = rank == 0 ? route : fallbacks_[rank - 1];
    for (std::uint32_t levels = watched(flows); levels != 0; levels &= levels - 1) {
      if (whole_flow(flows[std::countr_zero(levels)]) == flow) dead_.set(rank);
    }
  }
}

void Changeover::write_hand_over(pb::OutputHandOver& out) const {
  encode(standin_, *out.mutable_standin());
  out.set_relapses(relapses_);
  for (const Health& health : health_) {
    out.add_lost(health.lost);
    out.add_well_since(health.well_since.value_or(FrameNumber{}).value);
  }
  out.set_returned(returned_.value_or(FrameNumber{}).value);
  out.set_failure(static_cast<std::uint32_t>(failure_));
}

void Changeover::inherit(const pb::OutputHandOver& old) {
  const auto unless_zero = [](std::int64_t frame) {
    return frame == 0 ? std::nullopt : std::optional(FrameNumber{frame});
  };
  standin_ = decode(old.standin());
  if (standin_.rank > fallbacks_.size()) standin_ = {};
  relapses_ = std::min(old.relapses(), kMostDoublings);
  for (int rank = 0; rank < std::min<int>({old.lost_size(), old.well_since_size(), kMaxFallbacks + 1});
       ++rank)
    health_[rank] = {old.lost(rank), unless_zero(old.well_since(rank))};
  returned_ = unless_zero(old.returned());
  failure_ = decode_enum(old.failure(), Failure::fitful);
  if (old.has_played()) judged_from_ = FrameNumber{};
}

}  // namespace fabric
