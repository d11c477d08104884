// Where a twin differs from a lone node. The other twin cuts on the named frame whatever happens here, and a
// receiver merges the two. So from that frame on this one must show the new sources, or nothing.
#include "control/timing.h"
#include "node/agent/crosspoint.h"

namespace fabric {
namespace {

// Less than a salvo waits for a node that is not ready, and than a cue's flows are joined ahead.
constexpr Nanos kAbsentAfter = timing::kArmingWait * 2 / 3;

constexpr std::int64_t kStartedTogether = 2;  // frames
constexpr std::size_t kMostComing = 4;        // so that a long schedule does not fill a word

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
    if (is_to_come && !take.yields) {
      if (outlook.coming.size() < kMostComing) {
        outlook.coming.push_back({take.key, soonest(take), take.awaits_pick()});
      } else {
        outlook.unlisted = std::min(outlook.unlisted, soonest(take));
      }
    }
    if (is_to_come) continue;
    if (has_missed(runs_[i].state) && take.frame < silent_from_)
      outlook.missed = outlook.missed == kNever ? take.frame : std::max(outlook.missed, take.frame);
    if (runs_[i].state == TakeState::cut) outlook.cuts.emplace_back(runs_[i].frame, take.key);
  }
  std::ranges::sort(outlook.cuts);
  outlook.rank = {epoch, timeline_.revision, sure};
  return outlook;
}

// Before `frame` is chosen. A receiver has had what the other twin sent, so that is what happened. This one
// never guesses: a take that it hears of late misses, unless the other says that it cut.
bool Crosspoint::follow(std::uint64_t epoch, const Outlook& twin, FrameNumber frame) {
  if (active_.empty() || std::ranges::count(twin.route, kKeepFlow) != 0) return false;
  const auto take_route = [&] {
    active_.assign(twin.route.begin(), twin.route.end());
    active_tags_ = twin.tags;
    last_cut_ = twin.last_cut;
  };
  bool has_changed = false;
  // A lone node starts on the takes that came due while it was down. But this output has been on air, unless
  // the other has only just started too.
  if (frame == started_ && last_cut_ == started_ && twin.last_cut + kStartedTogether < frame) {
    for (std::size_t i = 0; i < runs_.size(); ++i) {
      const Take& take = timeline_.takes[i];
      const bool has_cut =
          std::ranges::count(twin.cuts, take.key, &Outlook::Cut::second) != 0 ||
          (take.frame <= twin.last_cut && (twin.missed == kNever || take.frame > twin.missed));
      if (!has_fired(i) || has_cut) continue;
      runs_[i] = {};
      if (take.frame < frame) miss(i);
    }
    take_route();
    has_changed = true;
  }
  const bool has_its_takes = epoch == std::get<0>(twin.rank) && timeline_.revision >= std::get<1>(twin.rank);
  for (std::span rest(twin.cuts.data(), twin.cuts.size());
       has_its_takes && !rest.empty() && rest.front().first < frame;) {
    const auto together = std::ranges::count(rest, rest.front().first, [](auto cut) { return cut.first; });
    has_changed |= copy_cut(rest.first(together));
    rest = rest.subspan(together);
  }
  // The other has sent this frame, and an entry for it has come since.
  if (has_its_takes && timeline_.revision > std::get<1>(twin.rank) && !twin.cuts.empty() &&
      twin.cuts.back().first == frame) {
    for (std::size_t i = 0; i < runs_.size(); ++i) {
      if (fires_on(i, frame) && timeline_.takes[i].entry > std::get<1>(twin.rank)) miss(i);
    }
  }
  if (has_changed) note_misses(std::max(media_.unwritten_from(id_), started_));
  // Without the take or its pick it can still play the route, and so carry on if the other dies.
  if (twin.last_cut <= last_cut_ || twin.last_cut > frame || std::ranges::equal(active_, twin.route) ||
      twin.rank <= outlook(epoch).rank || (twin.last_cut == frame && has_first_try(frame)))
    return has_changed;
  take_route();
  return true;
}

// Records the takes that the other twin cut on one frame, since the registry may never hear from that one.
bool Crosspoint::copy_cut(std::span<const Outlook::Cut> cut) {
  const FrameNumber frame = cut.front().first;
  const auto is_listed = [&](std::size_t i) {
    const Take& take = timeline_.takes[i];
    return std::ranges::count(cut, std::pair(frame, take.key)) != 0 && !take.yields && !take.repair;
  };
  const auto is_due = [&](std::size_t i) {
    return is_listed(i) && !timeline_.takes[i].awaits_pick() &&
           (runs_[i].state == TakeState::accepted || has_missed(runs_[i].state));
  };
  // If it made that cut with fewer takes, it is worked out afresh.
  Flows set(active_.size(), kKeepFlow);
  for (std::size_t i = runs_.size(); i-- > 0;) {
    if (is_due(i)) overlay(set, timeline_.takes[i].flows);
    if (keeps_all(set) || runs_[i].state != TakeState::cut || runs_[i].frame != frame) continue;
    Flows left = timeline_.takes[i].flows;
    strike_out(left, set);
    if (is_listed(i) || keeps_all(left)) runs_[i] = {};
  }
  const Flows before = expected();
  bool has_changed = false;
  for (std::size_t i = runs_.size(); i-- > 0;) {
    const Take& take = timeline_.takes[i];
    TakeProgress& run = runs_[i];
    const bool fires = is_due(i);
    if (!fires && (!is_listed(i) || run.state != TakeState::cut || run.frame <= frame)) continue;
    has_changed = true;
    run.frame = frame;
    run.due = due_at(spec_, frame);
    if (!fires) continue;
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

// Of a twin that is ahead. As a rule it differs only by an entry that records a pick which both hold.
bool Crosspoint::sends_the_same(const Outlook& twin, FrameNumber frame, const Route& route) const {
  if (frame >= twin.unlisted || twin.route.size() != route.size()) return false;
  Flows sent = twin.route;
  for (const Outlook::Coming& coming : twin.coming) {
    if (coming.frame > frame) continue;
    const auto take = std::ranges::find(timeline_.takes, coming.key, &Take::key);
    if (take == timeline_.takes.end() ||
        (!coming.awaits_pick && (take->awaits_pick() || take->frame != coming.frame)))
      return false;
    if (take->frame <= frame) overlay(sent, take->flows);
  }
  return std::ranges::equal(sent, route);
}

// No take fires on a frame that is not sent, or the record would have a cut that no receiver saw.
void Crosspoint::set_silent(FrameNumber frame, bool silent) {
  silent_from_ = silent ? std::min(silent_from_, frame) : kNever;
  if (silent) cut_frame_ = kNever;
}

// The other has sent that frame without the take, so a cut now would differ from it, or be on a frame that
// nobody has named.
void Crosspoint::miss_with_twin(FrameNumber missed, FrameNumber next) {
  for (std::size_t i = 0; missed <= next && i < runs_.size(); ++i) {
    if (timeline_.takes[i].frame <= missed && fires_on(i, next)) miss(i);
  }
}

// One that is much further ahead is a time that has gone back.
bool Crosspoint::is_before_twins_cut(FrameNumber frame) const {
  return frame < follows_from_ && due_at(spec_, follows_from_) - due_at(spec_, frame) <= timing::kLeastJump;
}

// If it plays only this node's own sources, the other twin is no better off. And if it has nothing to send,
// its marks should say why.
bool Crosspoint::may_miss_word(FrameNumber frame, const Route& route) const {
  const auto has_come = [&](FlowId flow) {
    return is_flow(flow) && media_.complete(id_, whole_flow(flow), frame);
  };
  if (std::ranges::none_of(route, has_come)) return false;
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
