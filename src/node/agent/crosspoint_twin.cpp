// Where a twin differs from a lone node. The other twin cuts on the named frame whatever happens here, and a
// receiver merges the two. So from that frame on this one must show the new sources, or nothing.
#include "control/timing.h"
#include "node/agent/crosspoint.h"

namespace fabric {
namespace {

// Less than a salvo waits for a node that is not ready, and than a cue's flows are joined ahead.
constexpr Nanos kAbsentAfter = timing::kArmingWait * 2 / 3;

}  // namespace

// Whether it cuts though it lacks the flow. One that has long brought nothing is absent for the other twin
// too, so both keep what they have, and the take goes on as any that has missed.
bool Crosspoint::leaves_to_twin(std::size_t take, FlowId flow, FrameNumber frame) const {
  if (!spec_.twin || timeline_.takes[take].reschedules > 0) return false;
  const std::int64_t patience = kAbsentAfter / frame_period(spec_.rate) + 1;
  const auto held = std::ranges::find(holds_, whole_flow(flow), &Hold::flow);
  // Frames that a stall has left out were no wait for the flow.
  return (held != holds_.end() && media_.unwritten_from(id_) - held->since < patience) ||
         media_.has_reached(id_, whole_flow(flow), frame - patience);
}

// It is sure of each take that has fired or will, and that what it plays is what the timeline says.
Crosspoint::Outlook Crosspoint::outlook(std::uint64_t epoch) const {
  std::uint32_t sure = astray() ? 0 : 1;
  Outlook outlook{.route = {active_.begin(), active_.end()}, .tags = active_tags_, .last_cut = last_cut_};
  for (std::size_t i = 0; i < timeline_.takes.size(); ++i) {
    const Take& take = timeline_.takes[i];
    const bool is_to_come = i >= runs_.size() || runs_[i].state == TakeState::accepted;
    if (is_to_come ? !take.awaits_pick() && !take.late : !has_missed(runs_[i].state)) ++sure;
    if (is_to_come && !take.yields) outlook.next_cut = std::min(outlook.next_cut, soonest(take));
    if (is_to_come) continue;
    if (has_missed(runs_[i].state)) outlook.missed = std::min(outlook.missed, take.frame);
    if (runs_[i].state == TakeState::cut) outlook.cuts.emplace_back(runs_[i].frame, take.key);
  }
  std::ranges::sort(outlook.cuts);
  outlook.rank = {epoch, timeline_.revision, sure};
  return outlook;
}

// Before `frame` is chosen. A receiver has had what the other twin sent, so that is what happened. This one
// never guesses: a take that it hears of late misses, unless the other says that it cut.
bool Crosspoint::follow(std::uint64_t epoch, const Outlook& twin, FrameNumber frame) {
  if (active_.empty()) return false;
  bool has_changed = false;
  const bool has_its_takes = epoch == std::get<0>(twin.rank) && timeline_.revision >= std::get<1>(twin.rank);
  for (std::span rest(twin.cuts.data(), twin.cuts.size());
       has_its_takes && !rest.empty() && rest.front().first < frame;) {
    const auto together = std::ranges::count(rest, rest.front().first, [](auto cut) { return cut.first; });
    has_changed |= copy_cut(rest.first(together));
    rest = rest.subspan(together);
  }
  if (has_changed) note_misses(std::max(media_.unwritten_from(id_), started_));
  // Without the take or its pick it can still play the route, and so carry on if the other dies.
  if (twin.last_cut <= last_cut_ || twin.last_cut > frame || std::ranges::equal(active_, twin.route) ||
      twin.rank <= outlook(epoch).rank || std::ranges::count(twin.route, kKeepFlow) != 0 ||
      (twin.last_cut == frame && has_first_try(frame)))
    return has_changed;
  active_.assign(twin.route.begin(), twin.route.end());
  active_tags_ = twin.tags;
  last_cut_ = twin.last_cut;
  return true;
}

// Records the takes that the other twin cut on one frame, since the registry may never hear from that one.
bool Crosspoint::copy_cut(std::span<const std::pair<FrameNumber, SalvoKey>> cut) {
  const FrameNumber frame = cut.front().first;
  const Flows before = expected();
  bool has_changed = false;
  for (std::size_t i = runs_.size(); i-- > 0;) {
    const Take& take = timeline_.takes[i];
    TakeProgress& run = runs_[i];
    if (std::ranges::count(cut, std::pair(frame, take.key)) == 0 || take.yields || take.repair) continue;
    const bool is_due = (run.state == TakeState::accepted || has_missed(run.state)) && !take.awaits_pick();
    if (!is_due && (run.state != TakeState::cut || run.frame <= frame)) continue;
    has_changed = true;
    run.frame = frame;
    run.due = due_at(spec_, frame);
    if (!is_due) continue;
    run.from = run.to = own_levels(i);
    for (std::size_t level = 0; level < before.size(); ++level) {
      if (run.to[level] == kKeepFlow) continue;
      run.from[level] = before[level];
      if (frame < last_cut_) continue;  // it has the other's later route already
      active_[level] = run.to[level];
      active_tags_.set(level, take.tags[level]);
    }
    last_cut_ = std::max(last_cut_, frame);
    if (take.early || take.is_open()) run.held_frame = take.frame;
    if (has_missed(run.state)) run.become(TakeState::accepted);
    run.become(keeps_all(run.to) ? unplayed(i) : TakeState::cut);
  }
  return has_changed;
}

// The other has sent that frame without the take, so a cut now would be on a frame that nobody has named.
void Crosspoint::miss_with_twin(FrameNumber missed, FrameNumber next) {
  for (std::size_t i = 0; missed < next && i < runs_.size(); ++i) {
    if (timeline_.takes[i].frame == missed && fires_on(i, next)) miss(i);
  }
}

// One that is much further ahead is a time that has gone back.
bool Crosspoint::is_before_twins_cut(FrameNumber frame) const {
  return frame < follows_from_ && due_at(spec_, follows_from_) - due_at(spec_, frame) <= timing::kLeastJump;
}

// If it plays only this node's own sources, the other twin is no better off.
bool Crosspoint::may_miss_word() const {
  return std::ranges::any_of(holds_, [&](const Hold& held) { return media_.is_overdue(held.flow) == true; });
}

// The log has settled takes on the other twin's word, which this one never fired. But one that it did fire,
// and that is withdrawn, is put back on a named frame as ever.
void Crosspoint::follow_log() {
  const auto may_have_aired = [](const TakeProgress& run) { return run.state != TakeState::cancelled; };
  if (!astray() || std::ranges::any_of(dropped_, may_have_aired) ||
      std::ranges::any_of(timeline_.takes, &Take::yields))
    return;
  const Flows flows = expected();
  active_.assign(flows.begin(), flows.end());
  follows_from_ = first_due(spec_, timeline_.cut);  // after a stall, it may have earlier frames to write
  last_cut_ = std::max(last_cut_, std::min(follows_from_, media_.next_frame(id_)));
}

}  // namespace fabric
