#include "node/agent/crosspoint.h"

#include "base/io/sabotage.h"
#include "control/abridge.h"
#include "control/timing.h"

namespace fabric {
namespace {

constexpr std::size_t kMaxHints = 8;

using Levels = std::bitset<kMaxLevels>;

Levels levels_of(const Take& take) {
  Levels levels;
  for (std::size_t level = 0; level < take.flows.size(); ++level)
    levels[level] = take.flows[level] != kKeepFlow;
  return levels;
}

void hold_pick(Timeline& timeline, SalvoKey key, FrameNumber frame) {
  const auto take = std::ranges::find(timeline.takes, key, &Take::key);
  if (take == timeline.takes.end() || !take->is_open()) return;
  take->early = true;
  take->late = false;
  bring_forward(timeline, take->entry, frame, [](Take&) {});
}

}  // namespace

Crosspoint::Crosspoint(DestinationId id, const Destination& spec, MediaAccess& media, TakeCounts& counts)
    : id_(id),
      spec_(spec),
      media_(media),
      counts_(counts),
      prefetch_frames_(timing::prefetch(spec.link_offset) / frame_period(spec.rate) + 1) {}

void Crosspoint::update(Timeline timeline, PlantTime now) {
  if (timeline.revision <= timeline_.revision) return;
  for (const Take& held : std::span(timeline_.takes.data(), runs_.size())) {
    if (held.is_open() && held.early) hold_pick(timeline, held.key, held.frame);
  }
  replace_timeline(std::move(timeline), now);
}

void Crosspoint::pick(SalvoKey key, PlantTime time, PlantTime now) {
  Timeline timeline = timeline_;
  hold_pick(timeline, key, first_due(spec_, time));
  replace_timeline(std::move(timeline), now);
}

void Crosspoint::recall_pick(SalvoKey key, FrameNumber frame) {
  for (std::size_t i = 0; i < runs_.size(); ++i) {
    if (timeline_.takes[i].key == key && has_fired(i)) runs_[i].held_frame = frame;
  }
  for (std::size_t i = 0; i < dropped_.size(); ++i) {
    if (timeline_.withdrawn[i].key == key) dropped_[i].held_frame = frame;
  }
}

const Take* Crosspoint::find_open(SalvoKey key) const {
  const std::span takes(timeline_.takes.data(), runs_.size());
  const auto take = std::ranges::find(takes, key, &Take::key);
  return take != takes.end() && take->is_open() ? &*take : nullptr;
}

FrameNumber Crosspoint::soonest(const Take& take) const {
  return take.awaits_pick() ? std::min(first_due(spec_, take.opens), take.frame) : take.frame;
}

void Crosspoint::replace_timeline(Timeline timeline, PlantTime now) {
  // Nothing has been output yet, so it can still start without a take that has been withdrawn.
  if (is_resuming() && !timeline.withdrawn.empty()) {
    timeline_ = {};
    runs_.clear();
    active_.clear();
  }
  const bool follows_twin = spec_.twin && !active_.empty() && !astray();
  const FrameNumber next = media_.next_frame(id_);
  if (active_.empty() || next < started_) {  // or the time has gone back
    started_ = next;
    starts_ = std::min(starts_, next + 1);
  }
  // A clock that goes back takes none out of sight.
  FrameNumber horizon = next + prefetch_frames_;
  if (!runs_.empty()) horizon = std::max(horizon, timeline_.takes[runs_.size() - 1].place);
  std::size_t in_sight = 0;
  awaits_vouching_ = false;
  for (Take& take : timeline.takes) {
    if (take.place <= horizon || take.frame != take.place || take.is_open() ||
        (active_.empty() && starts_on(take, next)))
      in_sight = &take - timeline.takes.data() + 1;
    if (const Take* known = take.late ? find_same(take) : nullptr;
        known != nullptr && known->frame == take.frame)
      take.late = known->late;
    awaits_vouching_ = awaits_vouching_ || take.late;
    std::erase_if(hints_, [&](const Hint& hint) { return hint.key == take.key; });
  }
  std::vector<TakeProgress> dropped = drop(timeline.withdrawn);
  decltype(runs_) runs;
  runs.reserve(in_sight);
  for (std::size_t i = 0; i < in_sight; ++i) runs.push_back(carry_over(timeline.takes[i], now));
  timeline_ = std::move(timeline);
  runs_ = std::move(runs);
  dropped_ = std::move(dropped);
  cut_frame_ = kNever;
  updated_ = next;
  // If the take that replaced one has turned out to be cancelled, that one is wanted after all. One that an
  // earlier run may have fired must not fire again, and is left to the repair.
  for (std::size_t i = runs_.size(); i-- > 0;) {
    const Take& take = timeline_.takes[i];
    if (runs_[i].state != TakeState::replaced || take.repair || take.yields || superseded(i)) continue;
    runs_[i].become(TakeState::accepted);
    runs_[i].starved_since.reset();
    runs_[i].displaced = true;
  }
  if (active_.empty()) start(next);
  if (follows_twin) follow_log();
  follow_tags();
  note_misses(std::max(media_.unwritten_from(id_), started_));
}

// A level that is astray goes on meaning the stream that it cut to. Any other means what the timeline says.
void Crosspoint::follow_tags() {
  StreamTags tags = timeline_.tags;
  for (std::size_t i = 0; i < runs_.size(); ++i) {
    if (has_fired(i)) overlay(tags, timeline_.takes[i]);
  }
  if (tags == active_tags_) return;
  const Flows flows = expected();
  for (std::size_t level = 0; level < active_.size(); ++level) {
    if (active_[level] == flows[level]) active_tags_.set(level, tags[level]);
  }
}

// A take that is being stopped counts only if somebody saw it cut. If the leader's own frame is far ahead,
// the time has gone back since it came.
bool Crosspoint::starts_on(const Take& take, FrameNumber next) const {
  const bool has_come =
      take.frame < next ||
      (take.was_named_soon() && due_at(spec_, take.frame) > due_at(spec_, next) + timing::kFarAhead);
  return !take.yields && (take.aired || (has_come && !take.closing));
}

// With nothing playing there is no cut to make: it starts with what should be playing by now.
void Crosspoint::start(FrameNumber next) {
  // When a whole plant starts, backfill for every destination at once would double its load.
  starts_ = next + (spec_.link_offset / frame_period(spec_.rate) + 1);
  lost_a_take_ = lost_a_take_ || std::ranges::any_of(timeline_.takes, &Take::repair);
  FrameNumber reached = next;  // or later, if a take shows that the time has gone back
  for (std::size_t i = runs_.size(); i-- > 0;) {
    if (!starts_on(timeline_.takes[i], reached)) continue;
    reached = std::max(reached, timeline_.takes[i].place + 1);
    Flows own = own_levels(i);
    runs_[i].become(keeps_all(own) ? TakeState::unknown : TakeState::resumed);
    runs_[i].to = std::move(own);
    runs_[i].frame = kNever;
    // Its twin may have aired it.
    runs_[i].on_trial = !spec_.twin && timeline_.takes[i].unaired && !timeline_.takes[i].force &&
                        runs_[i].state == TakeState::resumed;
  }
  last_cut_ = next;
  const Flows first = expected();
  active_.assign(first.begin(), first.end());
}

// Nothing happens to a take until its flows are to be fetched, so a long schedule costs a frame nothing.
void Crosspoint::look_ahead(FrameNumber frame) {
  while (runs_.size() < timeline_.takes.size() &&
         timeline_.takes[runs_.size()].place - prefetch_frames_ <= frame)
    runs_.emplace_back();
}

FrameNumber Crosspoint::joins_on(const Take& take) const {
  if (take.is_open()) return {};
  return take.place -
         (take.notice > 0 ? std::min<std::int64_t>(take.notice, prefetch_frames_) : prefetch_frames_);
}

const Take* Crosspoint::find_same(const Take& take) const {
  // A forced recovery numbers the takes afresh, so the first timeline of an era is searched by salvo.
  const auto& takes = timeline_.takes;
  const Take* same = timeline_.revision != 0
                         ? timeline_.find(take.entry, take.place)
                         : std::to_address(std::ranges::find(takes, take.key, &Take::key));
  const bool found = same != nullptr && same != takes.data() + takes.size();
  if (!found || same->key != take.key) return nullptr;
  // One that is brought forward starts afresh, unless it has fired. One that a change of link offset has
  // moved may have cut already.
  const bool is_retimed = timeline_.revision != 0 && same->reschedules == take.reschedules;
  return same->place == take.place || is_retimed || has_fired(same - takes.data()) ? same : nullptr;
}

Crosspoint::TakeProgress Crosspoint::carry_over(const Take& take, PlantTime now) {
  const Take* known = find_same(take);
  const std::size_t was = known != nullptr ? known - timeline_.takes.data() : runs_.size();
  TakeProgress run = was < runs_.size() ? std::move(runs_[was]) : TakeProgress{};
  if (known != nullptr) note_wait(run, *known);
  // The lock went before its frame, and this node heard of that too late. So it has missed.
  const bool released = run.state == TakeState::skipped && !take.yields;
  if (known != nullptr && known->frame == take.frame && !released) return run;
  if (has_missed(run.state) || run.state == TakeState::skipped) run.become(TakeState::accepted);
  run.short_of_media = run.displaced = false;
  run.lacking = kNoFlow;
  run.named_at = now;
  run.heard_too_late = take.frame < media_.next_frame(id_);
  return run;
}

// A long wait with no news, as when this node was cut off, shows nothing about the source. One behind later
// takes does, or each of those would get its second in turn, and one might cut long after it was asked for.
void Crosspoint::note_wait(TakeProgress& run, const Take& take) const {
  const FrameNumber next = media_.next_frame(id_);
  const Nanos period = frame_period(spec_.rate);
  if (const std::int64_t waited = next - std::max(take.frame, updated_) - 1;
      run.starved_since && waited * period > timing::kContact)
    run.starved_since = *run.starved_since + (waited - timing::kStarvation / 4 / period);
  if (run.state != TakeState::overtaken) return;
  const auto lacking = std::ranges::find_if(
      take.flows, [&](FlowId flow) { return is_flow(flow) && !media_.begun(id_, whole_flow(flow), next); });
  if (lacking == take.flows.end()) {
    run.lacking = kNoFlow;
    if (run.starved_since && (run.starved_until - *run.starved_since) * period < timing::kStarvation)
      run.starved_since.reset();
    return;
  }
  run.short_of_media = true;
  run.lacking = *lacking;
  run.starved_since = run.starved_since.value_or(next);
  run.starved_until = next;
}

// Those that it knows come first, in the order that they had.
std::vector<Crosspoint::TakeProgress> Crosspoint::drop(std::span<const Withdrawal> withdrawals) {
  std::vector<TakeProgress> dropped;
  dropped.reserve(withdrawals.size());
  auto next = timeline_.withdrawn.begin();
  for (const Withdrawal& withdrawal : withdrawals) {
    next = std::ranges::find(next, timeline_.withdrawn.end(), withdrawal.key, &Withdrawal::key);
    dropped.push_back(next == timeline_.withdrawn.end()
                          ? drop(withdrawal)
                          : std::move(dropped_[next - timeline_.withdrawn.begin()]));
  }
  return dropped;
}

Crosspoint::TakeProgress Crosspoint::drop(const Withdrawal& withdrawal) {
  const std::span in_sight(timeline_.takes.data(), runs_.size());
  const std::size_t take = std::ranges::find(in_sight, withdrawal.key, &Take::key) - in_sight.begin();
  const bool held = take < runs_.size();
  TakeProgress run = held ? runs_[take] : TakeProgress{};
  // The time may have gone back since it was found to be over, so then its state says which it was.
  const bool inherited = withdrawal.aired || run.state == TakeState::unknown ||
                         (run.state != TakeState::replaced &&
                          (held ? predates_start(take) : first_due(spec_, withdrawal.due) < started_));
  lost_a_take_ = lost_a_take_ || (inherited && run.state != TakeState::cut);
  if (run.state == TakeState::resumed) run.from.assign(run.to.size(), kKeepFlow);
  if (run.frame == kNever) run.frame = media_.next_frame(id_);  // it plays on until it is repaired
  run.become(has_aired(run.state) ? TakeState::reverted : inherited ? TakeState::lost : TakeState::cancelled);
  return run;
}

void Crosspoint::accept_vouching(const pb::Timeline& older) {
  if (!awaits_vouching_) return;
  fabric::accept_vouching(older, timeline_);
  awaits_vouching_ = std::ranges::any_of(timeline_.takes, &Take::late);
}

void Crosspoint::hint(SalvoKey key, Flows flows, PlantTime now, PlantTime not_before, PlantTime overdue,
                      bool armed) {
  if (std::ranges::count(timeline_.takes, key, &Take::key) != 0) return;
  const PlantTime soonest = std::clamp(not_before, now, now + timing::kRequestLife);
  FrameNumber from = first_due(spec_, not_before);
  FrameNumber wait_until = first_due(spec_, soonest + timing::hint_wait(armed));
  // The leader may be counting on an earlier one. Repeats mean trouble, which a moment's wait will not
  // outlast.
  if (const auto known = std::ranges::find(hints_, key, &Hint::key); known != hints_.end()) {
    from = std::min(from, known->from);
    wait_until = std::max(wait_until, known->wait_until);
    overdue = {};
    hints_.erase(known);
  }
  if (hints_.size() == kMaxHints) hints_.erase(hints_.begin());
  hints_.push_back(
      {.key = key,
       .flows = std::move(flows),
       .from = from,
       .wait_until = wait_until,
       .expires = first_due(spec_, soonest + timing::kHintLife),
       .rescued = overdue == PlantTime{} ? kNever : first_due(spec_, std::max(overdue, now + kWriteAhead))});
}

bool Crosspoint::revoke_hint(SalvoKey key) {
  return std::erase_if(hints_, [&](const Hint& hint) { return hint.key == key; }) > 0;
}

RouteChoice Crosspoint::choose(FrameNumber frame, bool last_chance) {
  if (active_.empty()) return {};
  look_ahead(frame);
  bool wait = std::ranges::any_of(
      hints_, [&](const Hint& hint) { return hint.from <= frame && frame <= hint.wait_until; });
  bool cuts = false;
  for (std::size_t i = 0; i < runs_.size(); ++i) {
    const Take& take = timeline_.takes[i];
    cuts = cuts || fires_on(i, frame);
    wait = wait || (take.late && take.frame == frame) ||
           (take.awaits_pick() && soonest(take) <= frame && frame <= take.frame);
  }
  bool ready = cuts && prepare_cut(frame, last_chance);
  while (last_chance && cuts && !ready && leave_out_starved(frame)) ready = prepare_cut(frame, true);
  cut_frame_ = ready ? frame : kNever;
  return {ready ? &cut_ : &active_, !last_chance && (wait || (cuts && !ready))};
}

bool Crosspoint::awaits_take(FrameNumber frame) {
  if (lacks_media(frame)) return true;
  return !has_first_try(frame) && std::ranges::count(hints_, frame, &Hint::rescued) != 0;
}

bool Crosspoint::lacks_media(FrameNumber frame) {
  return has_first_try(frame) && !prepare_cut(frame, true, false);
}

// A source that has made a take miss once is not waited for again.
bool Crosspoint::has_first_try(FrameNumber frame) {
  look_ahead(frame);
  for (std::size_t i = 0; !active_.empty() && i < runs_.size(); ++i) {
    if (fires_on(i, frame) && !runs_[i].starved_since) return true;
  }
  return false;
}

// A take misses once a frame is written without it, from its own on. So one whose frame a stall has left out
// is still to fire, and no frame from the named one shows the old sources.
bool Crosspoint::fires_on(std::size_t take, FrameNumber frame) const {
  const Take& named = timeline_.takes[take];
  if (has_fired(take) || named.yields) return false;
  if (SABOTAGED("fire-late")) return named.frame <= frame;
  if (named.frame > frame || named.late || runs_[take].state != TakeState::accepted) return false;
  // A pick that this node lacks may have let a later take replace it, and its client may have been told so.
  if (named.awaits_pick() && !named.alone && is_covered(timeline_, named, std::mem_fn(&Take::is_open)))
    return false;
  return named.frame == named.place || !superseded(take, frame + 1);
}

// The takes of one frame fire together or not at all.
bool Crosspoint::prepare_cut(FrameNumber frame, bool last_chance, bool counts_on_twin) {
  cut_ = active_;
  cut_tags_ = active_tags_;
  FlowId lacking = kNoFlow;
  for (TakeProgress& run : runs_) run.short_of_media = run.short_of_media && has_missed(run.state);
  for (std::size_t level = 0; level < cut_.size(); ++level) {
    FlowId flow = timeline_.base[level];
    StreamTag tag = timeline_.tags[level];
    std::optional<std::size_t> setter;  // the last take of this frame that touches the level
    std::optional<std::size_t> repair;
    for (std::size_t i = 0; i < runs_.size(); ++i) {
      const Take& take = timeline_.takes[i];
      const bool fires = fires_on(i, frame);
      const bool sets = take.flows[level] != kKeepFlow;
      if (sets && (fires || has_fired(i))) {
        flow = take.flows[level];
        tag = take.tags[level];
      }
      if (fires && (sets || take.repair)) setter = i;
      if (fires && take.repair) repair = i;
      // A later take has had this level. If it is astray, only a repair is credited with mending that.
      if (sets && has_fired(i)) setter = repair;
    }
    if (!setter || (flow == cut_[level] && tag == cut_tags_[level])) continue;
    cut_[level] = flow;
    cut_tags_.set(level, tag);
    if (flow == kNoFlow) continue;
    hold(flow, frame);  // held already, unless the node has stalled
    if (is_ready(level, frame) || (last_chance && cuts_without(*setter, level))) continue;
    if (last_chance && counts_on_twin && leaves_to_twin(*setter, flow, frame)) continue;
    runs_[*setter].short_of_media = true;
    runs_[*setter].lacking = lacking = flow;
  }
  for (std::size_t i = 0; i < runs_.size(); ++i) {
    if (!runs_[i].short_of_media && fires_on(i, frame)) runs_[i].lacking = lacking;
  }
  return lacking == kNoFlow;
}

// Of a level of the cut. The last of a spare's earlier stream is not the media that a take waits for.
bool Crosspoint::is_ready(std::size_t level, FrameNumber frame) const {
  const FlowId flow = whole_flow(cut_[level]);
  return media_.complete(id_, flow, frame) &&
         (cut_tags_[level] == kUntagged || !media_.has_other_stream(id_, flow, frame, cut_tags_[level]));
}

// A take that was rescheduled or stalled onto this frame, or a repair, must not make the others miss and
// split their salvos.
bool Crosspoint::leave_out_starved(FrameNumber frame) {
  bool any = false;
  for (std::size_t i = 0; i < runs_.size(); ++i) {
    const Take& take = timeline_.takes[i];
    if (!runs_[i].short_of_media || has_missed(runs_[i].state) || (take.place == frame && !take.repair))
      continue;
    miss(i);
    any = true;
  }
  return any;
}

// Media that is only held up is worth a new frame, even for a forced take.
bool Crosspoint::cuts_without(std::size_t take, std::size_t level) const {
  const Take& named = timeline_.takes[take];
  return named.force && ((named.awaited >> level & 1U) == 0 || starved(take) >= timing::kStarvation);
}

// From the first frame that it missed for want of media, to the one named now.
Nanos Crosspoint::starved(std::size_t take) const {
  const auto since = runs_[take].starved_since;
  const FrameNumber until = std::max(timeline_.takes[take].frame, runs_[take].starved_until);
  return since && until > *since ? due_at(spec_, until) - due_at(spec_, *since) : 0ns;
}

void Crosspoint::played(FrameNumber frame, std::string_view ended_fallback) {
  look_ahead(frame);
  if (frame == cut_frame_) note_cut(frame);
  for (TakeProgress& run : runs_) {
    if (run.state == TakeState::cut && run.frame == frame) run.ended_fallback = ended_fallback;
    if (run.state == TakeState::resumed) run.frame = std::min(run.frame, frame);
  }
  for (std::size_t i = 0; i < runs_.size(); ++i) {
    if (runs_[i].on_trial) judge_trial(i, frame);
  }
  note_misses(frame + 1);
  counts_.hints_expired += std::erase_if(hints_, [&](const Hint& hint) {
    return frame >= hint.expires || due_at(spec_, hint.expires) > due_at(spec_, frame) + timing::kFarAhead;
  });
}

// From the last take to the first, since a later one wins each level.
void Crosspoint::note_cut(FrameNumber frame) {
  const bool resuming = is_resuming();  // then what is active has never played
  // Nor has it if its first route has yet to come, and an earlier run may have fired a take that is
  // withdrawn, or that this one has left out.
  Levels in_doubt;
  if (frame <= starts_) {
    if (lost_a_take_) in_doubt.set();
    for (std::size_t i = 0; i < runs_.size(); ++i) {
      const bool left_out = !fires_on(i, frame) || keeps_all(own_levels(i, frame + 1));
      if (predates_start(i) && !has_fired(i) && left_out) in_doubt |= levels_of(timeline_.takes[i]);
    }
    in_doubt &= ~unmarked_;
  }
  boost::container::small_vector<std::size_t, 4> firing;
  for (std::size_t i = runs_.size(); i-- > 0;) {
    if (fires_on(i, frame)) firing.push_back(i);
  }
  // A repair is credited only with the changes that no take of this frame accounts for.
  std::stable_partition(firing.begin(), firing.end(),
                        [&](std::size_t i) { return !timeline_.takes[i].repair; });
  Levels credited;
  for (const std::size_t i : firing) {
    assert(!timeline_.takes[i].yields);
    TakeProgress& run = runs_[i];
    run.from = run.to = own_levels(i);
    for (std::size_t level = 0; level < cut_.size(); ++level) {
      if (timeline_.takes[i].repair && !credited[level] && cut_[level] != active_[level])
        run.to[level] = cut_[level];
      if (run.to[level] == kKeepFlow) continue;
      run.from[level] = in_doubt[level] || (resuming && is_inherited(level)) ? kKeepFlow : active_[level];
      credited[level] = true;
    }
    run.frame = last_cut_ = frame;
    run.due = due_at(spec_, run.frame);
    run.held_frame.reset();  // one that was replaced may be wanted again
    if (const Take& take = timeline_.takes[i]; take.early || take.is_open()) run.held_frame = take.frame;
    if (SABOTAGED("fire-late")) run.state = TakeState::accepted;
    run.become(keeps_all(run.to) ? unplayed(i) : TakeState::cut);
    ++counts_.fired;
  }
  active_ = cut_;
  active_tags_ = cut_tags_;
  for (std::size_t i = 0; resuming && i < runs_.size(); ++i) {
    if (runs_[i].state != TakeState::resumed) continue;
    runs_[i].to = own_levels(i);
    if (keeps_all(runs_[i].to)) runs_[i].become(TakeState::unknown);
  }
}

// It has started on a take, and has yet to output a frame of it.
bool Crosspoint::is_resuming() const {
  return std::ranges::any_of(
      runs_, [](const TakeProgress& run) { return run.state == TakeState::resumed && run.frame == kNever; });
}

// Whether a take that an earlier run of this node may or may not have fired sets this level.
bool Crosspoint::is_inherited(std::size_t level) const {
  for (std::size_t i = 0; i < runs_.size(); ++i) {
    if (predates_start(i) && timeline_.takes[i].flows[level] != kKeepFlow) return true;
  }
  return active_[level] != timeline_.base[level];  // by one that has since been withdrawn
}

// From the last take to the first, keeping what `superseded` would work out afresh for each.
void Crosspoint::note_misses(FrameNumber next) {
  Levels fired;   // set by later takes that have
  Levels passed;  // by those, or by ones that were first named for a frame before `next`
  for (std::size_t i = runs_.size(); i-- > 0;) {
    const Take& take = timeline_.takes[i];
    if (take.yields) {
      if (take.frame < next) skip(i);
      continue;
    }
    TakeProgress& run = runs_[i];
    const Levels own = levels_of(take);
    const auto is_left_nothing = [&](Levels later) {
      return take.repair ? !astray() : (own & ~later).none();
    };
    if (!has_fired(i) && take.frame < next && is_left_nothing(fired)) run.become(unplayed(i));
    if (take.frame < next && run.state == TakeState::accepted) miss(i);
    if (has_missed(run.state)) {
      const TakeState missing = is_left_nothing(passed) ? TakeState::overtaken : TakeState::missed;
      if (run.state != missing) run.become(missing);
    }
    if (has_fired(i)) fired |= own;
    if (has_fired(i) || take.place < next) passed |= own;
  }
}

void Crosspoint::miss(std::size_t take) {
  TakeProgress& run = runs_[take];
  run.become(TakeState::missed);
  run.missed_at = media_.next_frame(id_);
  // Frames that a stall left out say nothing of the source.
  if (run.short_of_media && !run.starved_since)
    run.starved_since = std::max(timeline_.takes[take].frame, run.missed_at - 1);
  ++counts_.missed;
}

// One that aired before the lock was heard of, or may have, keeps its state for the record.
void Crosspoint::skip(std::size_t take) {
  TakeProgress& run = runs_[take];
  if (!may_become(Holder::node, run.state, TakeState::skipped)) return;
  run.become(TakeState::skipped);
  run.from.assign(active_.begin(), active_.end());
}

// One that yields waits until its frame, since the lock may go at the last moment.
bool Crosspoint::is_waiting(std::size_t take) const {
  return take >= runs_.size() || !can_be_settled(runs_[take].state);
}

TakeState Crosspoint::unplayed(std::size_t take) const {
  return predates_start(take) ? TakeState::unknown : TakeState::replaced;
}

// The levels that it sets, less those of later takes that have fired, or were first named for a frame before
// `before`. One that has not fired may yet fail, and then this one is wanted after all.
Flows Crosspoint::own_levels(std::size_t take, FrameNumber before) const {
  Flows left = timeline_.takes[take].flows;
  for (std::size_t later = take + 1; later < runs_.size() && !keeps_all(left); ++later) {
    const Take& other = timeline_.takes[later];
    if (has_fired(later) || (other.place < before && !other.yields)) strike_out(left, other.flows);
  }
  return left;
}

bool Crosspoint::superseded(std::size_t take, FrameNumber before) const {
  return timeline_.takes[take].repair ? !astray() : keeps_all(own_levels(take, before));
}

Flows Crosspoint::expected() const {
  Flows flows = timeline_.base;
  for (std::size_t i = 0; i < runs_.size(); ++i) {
    if (has_fired(i)) overlay(flows, timeline_.takes[i].flows);
  }
  return flows;
}

bool Crosspoint::astray() const { return !std::ranges::equal(active_, expected()); }

void Crosspoint::adjust_holds() {
  const FrameNumber next = media_.next_frame(id_);
  look_ahead(next);
  for (Hold& held : holds_) held.needed = false;
  const auto hold_all = [&](const auto& flows, FrameNumber from) {
    for (FlowId flow : flows) hold(flow, std::max(from, next));
  };
  hold_all(active_, starts_);
  hold_all(expected(), starts_);
  if (has_trial()) hold_all(route_before_trials(), starts_);
  for (std::size_t i = 0; i < runs_.size(); ++i) {
    const Take& take = timeline_.takes[i];
    if (is_waiting(i) && joins_on(take) <= next) hold_all(take.flows, soonest(take));
  }
  for (const Hint& hint : hints_) hold_all(hint.flows, hint.from);

  std::erase_if(holds_, [&](const Hold& held) {
    if (!held.needed) media_.release(id_, held.flow);
    return !held.needed;
  });
}

void Crosspoint::follow_offset(const Destination& spec, PlantTime made) {
  if (spec.offset_changes == spec_.offset_changes) return;
  spec_ = spec;
  prefetch_frames_ = timing::prefetch(spec.times().longest_from(made)) / frame_period(spec.rate) + 1;
  for (const Hold& held : holds_) {  // so that each flow is kept for as long as the new offset needs
    media_.hold(id_, held.flow, std::max(held.from, media_.next_frame(id_)));
    media_.release(id_, held.flow);
  }
}

void Crosspoint::release_all() {
  for (const Hold& held : std::exchange(holds_, {})) media_.release(id_, held.flow);
}

void Crosspoint::hold(FlowId flow, FrameNumber from) {
  if (!is_flow(flow)) return;
  flow = whole_flow(flow);
  const auto held = std::ranges::find(holds_, flow, &Hold::flow);
  if (held == holds_.end()) {
    media_.hold(id_, flow, from);
    holds_.push_back({flow, from, true, media_.next_frame(id_)});
    return;
  }
  held->needed = true;
  if (from >= held->from) return;
  held->from = from;
  media_.hold(id_, flow, from);  // for the longer backfill
  media_.release(id_, flow);
}

FrameNumber Crosspoint::attention() const {
  if (!hints_.empty() || is_resuming() || has_trial()) return {};
  const FrameNumber next = media_.next_frame(id_);
  FrameNumber first = kNever;
  for (std::size_t i = 0; i < std::min(runs_.size() + 1, timeline_.takes.size()); ++i) {
    if (!is_waiting(i)) continue;
    const Take& take = timeline_.takes[i];
    const FrameNumber joins = i < runs_.size() ? joins_on(take) : take.place - prefetch_frames_;
    first = std::min(first, joins > next ? joins : soonest(take));
  }
  return first;
}

bool Crosspoint::needs_new_frame() const {
  bool repair_named = false;
  for (std::size_t i = 0; i < runs_.size(); ++i) {
    if (runs_[i].state == TakeState::missed) return true;
    repair_named = repair_named || (timeline_.takes[i].repair && !has_fired(i));
  }
  return !repair_named && astray();
}

}  // namespace fabric
