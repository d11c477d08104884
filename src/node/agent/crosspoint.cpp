#include "node/agent/crosspoint.h"

#include "base/io/sabotage.h"
#include "control/timing.h"

namespace fabric {
namespace {

constexpr std::size_t kMaxHints = 8;

const Take* find_same(const Timeline& timeline, const Take& take) {
  // Entry numbers alone may repeat after a forced recovery.
  const Take* same = timeline.find(take.entry);
  return same != nullptr && same->key == take.key && same->place == take.place ? same : nullptr;
}

}  // namespace

Crosspoint::Crosspoint(DestinationId id, const Destination& spec, MediaAccess& media, TakeCounts& counts)
    : id_(id),
      spec_(spec),
      media_(media),
      counts_(counts),
      prefetch_frames_(timing::prefetch(spec.link_offset) / frame_period(spec.rate) + 1) {}

void Crosspoint::update(Timeline timeline) {
  if (timeline.revision <= timeline_.revision) return accept_vouching(timeline);

  decltype(progress_) progress;
  for (Take& take : timeline.takes) {
    progress.push_back(carry_over(take));
    std::erase_if(hints_, [&](const Hint& hint) { return hint.key == take.key; });
  }
  for (Withdrawal& withdrawal : timeline.withdrawn) withdrawal.doubt = doubt_of(withdrawal);
  timeline_ = std::move(timeline);
  progress_ = std::move(progress);
  cut_frame_ = kNever;
  // If the take that replaced one has turned out to be cancelled, that one is wanted after all.
  for (std::size_t i = progress_.size(); i-- > 0;) {
    if (progress_[i].replaced && !superseded(i, FrameNumber{})) progress_[i] = {};
  }

  const FrameNumber next = media_.next_frame(id_);
  if (active_.empty()) {
    // With nothing playing there is no cut to make: start with what should be playing by now.
    for (std::size_t i = 0; i < progress_.size(); ++i) progress_[i].fired = timeline_.takes[i].frame < next;
    const Flows first = expected();
    active_.assign(first.begin(), first.end());
    // When a whole plant starts, backfill for every destination at once would double its load.
    starts_ = next + (spec_.link_offset / frame_period(spec_.rate) + 1);
  }
  note_misses(next);
}

Crosspoint::Progress Crosspoint::carry_over(Take& take) const {
  const Take* known = find_same(timeline_, take);
  if (known == nullptr) return {};
  Progress progress = progress_[known - timeline_.takes.data()];
  if (known->frame == take.frame) {
    take.late = take.late && known->late;
  } else {
    progress.missed = progress.short_of_media = false;
  }
  return progress;
}

Doubt Crosspoint::doubt_of(const Withdrawal& withdrawal) const {
  if (const Withdrawal* known = timeline_.find_withdrawn(withdrawal.key)) return known->doubt;
  if (active_.empty())  // an earlier run of this node may have fired it
    return first_due(spec_, withdrawal.due) < media_.next_frame(id_) ? Doubt::lost : Doubt::none;
  for (std::size_t i = 0; i < progress_.size(); ++i) {
    if (timeline_.takes[i].key == withdrawal.key && progress_[i].fired && !progress_[i].replaced)
      return Doubt::fired;
  }
  return Doubt::none;
}

// A timely push wins, whichever comes first.
void Crosspoint::accept_vouching(const Timeline& older) {
  for (Take& take : timeline_.takes) {
    const Take* same = find_same(older, take);
    if (same != nullptr && same->frame == take.frame && !same->late) take.late = false;
  }
}

void Crosspoint::hint(SalvoKey key, Flows flows, PlantTime now, PlantTime not_before) {
  if (std::ranges::count(timeline_.takes, key, &Take::key) != 0) return;
  std::erase_if(hints_, [&](const Hint& hint) { return hint.key == key; });
  if (hints_.size() == kMaxHints) hints_.erase(hints_.begin());
  hints_.push_back({.key = key,
                    .flows = std::move(flows),
                    .from = first_due(spec_, not_before),
                    .wait_until = first_due(spec_, now + timing::kHintWait),
                    .expires = first_due(spec_, now + timing::kHintLife)});
}

RouteChoice Crosspoint::choose(FrameNumber frame, bool last_chance) {
  if (active_.empty()) return {};
  bool wait = std::ranges::any_of(hints_, [&](const Hint& hint) { return frame <= hint.wait_until; });
  bool cuts = false;
  for (std::size_t i = 0; i < progress_.size(); ++i) {
    const Take& take = timeline_.takes[i];
    cuts = cuts || fires_on(i, frame);
    wait = wait || (take.late && take.frame == frame);
  }
  bool ready = cuts && prepare_cut(frame, last_chance);
  while (last_chance && cuts && !ready && leave_out_starved()) ready = prepare_cut(frame, true);
  cut_frame_ = ready ? frame : kNever;
  return {ready ? &cut_ : &active_, !last_chance && (wait || (cuts && !ready))};
}

bool Crosspoint::fires_on(std::size_t take, FrameNumber frame) const {
  const Take& named = timeline_.takes[take];
  if (progress_[take].fired) return false;
  if (SABOTAGED("fire-late")) return named.frame <= frame;
  if (named.frame != frame || named.late || progress_[take].missed) return false;
  return named.frame == named.place || !superseded(take, frame + 1);
}

// The takes of one frame fire together or not at all.
bool Crosspoint::prepare_cut(FrameNumber frame, bool last_chance) {
  cut_ = active_;
  bool ready = true;
  for (Progress& progress : progress_) progress.short_of_media = progress.short_of_media && progress.missed;
  for (std::size_t level = 0; level < cut_.size(); ++level) {
    FlowId flow = timeline_.base[level];
    std::optional<std::size_t> setter;  // the last take of this frame that touches the level
    for (std::size_t i = 0; i < progress_.size(); ++i) {
      const Take& take = timeline_.takes[i];
      const bool fires = fires_on(i, frame);
      const bool sets = take.flows[level] != kKeepFlow;
      if (sets && (fires || progress_[i].fired)) flow = take.flows[level];
      if (fires && (sets || take.put_back)) setter = i;
    }
    if (!setter || flow == cut_[level]) continue;
    cut_[level] = flow;
    if (flow == kNoFlow) continue;
    hold(flow, frame);  // held already, unless the node has stalled
    if (media_.complete(id_, flow, frame) || (last_chance && cuts_without(*setter, level))) continue;
    progress_[*setter].short_of_media = true;
    ready = false;
  }
  return ready;
}

// A take that was renamed onto this frame, or a put-back, must not make the others miss and split their
// salvos.
bool Crosspoint::leave_out_starved() {
  bool any = false;
  for (std::size_t i = 0; i < progress_.size(); ++i) {
    const Take& take = timeline_.takes[i];
    if (!progress_[i].short_of_media || progress_[i].missed || (take.frame == take.place && !take.put_back))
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
  const auto since = progress_[take].starved_since;
  return since ? due_at(spec_, timeline_.takes[take].frame) - due_at(spec_, *since) : 0ns;
}

void Crosspoint::played(FrameNumber frame) {
  if (frame == cut_frame_) {
    active_ = cut_;
    for (std::size_t i = 0; i < progress_.size(); ++i) {
      if (!fires_on(i, frame)) continue;
      progress_[i] = {.fired = true};
      ++counts_.fired;
    }
  }
  note_misses(frame + 1);
  counts_.hints_expired += std::erase_if(hints_, [&](const Hint& hint) { return frame >= hint.expires; });
}

void Crosspoint::note_misses(FrameNumber next) {
  for (std::size_t i = 0; i < progress_.size(); ++i) {
    Progress& progress = progress_[i];
    if (progress.fired || timeline_.takes[i].frame >= next) continue;
    if (superseded(i, FrameNumber{})) {
      progress = {.fired = true, .replaced = !timeline_.takes[i].put_back};
    } else if (!progress.missed) {
      miss(i);
    }
  }
}

void Crosspoint::miss(std::size_t take) {
  Progress& progress = progress_[take];
  progress.missed = true;
  if (progress.short_of_media && !progress.starved_since)
    progress.starved_since = timeline_.takes[take].frame;
  ++counts_.missed;
}

// Whether every level that this take sets is also set by a later one that has fired, or was first named for a
// frame before `before`. One that has not fired may yet fail, and then this one is wanted after all.
bool Crosspoint::superseded(std::size_t take, FrameNumber before) const {
  if (timeline_.takes[take].put_back) return !astray();
  Flows left = timeline_.takes[take].flows;
  for (std::size_t later = take + 1; later < progress_.size(); ++later) {
    if (progress_[later].fired || timeline_.takes[later].place < before)
      strike_out(left, timeline_.takes[later].flows);
  }
  return keeps_all(left);
}

bool Crosspoint::wants_new_frame(std::size_t take) const {
  return progress_[take].missed && !superseded(take, media_.next_frame(id_));
}

Flows Crosspoint::expected() const {
  Flows flows = timeline_.base;
  for (std::size_t i = 0; i < progress_.size(); ++i) {
    if (progress_[i].fired) overlay(flows, timeline_.takes[i].flows);
  }
  return flows;
}

bool Crosspoint::astray() const { return !std::ranges::equal(active_, expected()); }

void Crosspoint::adjust_holds() {
  const FrameNumber next = media_.next_frame(id_);
  for (Hold& held : holds_) held.needed = false;
  const auto hold_all = [&](const auto& flows, FrameNumber from) {
    for (FlowId flow : flows) hold(flow, std::max(from, next));
  };
  hold_all(active_, starts_);
  hold_all(expected(), starts_);
  for (std::size_t i = 0; i < progress_.size(); ++i) {
    const Take& take = timeline_.takes[i];
    if (!progress_[i].fired && take.place - prefetch_frames_ <= next) hold_all(take.flows, take.frame);
  }
  for (const Hint& hint : hints_) hold_all(hint.flows, hint.from);

  std::erase_if(holds_, [&](const Hold& held) {
    if (!held.needed) media_.release(id_, held.flow);
    return !held.needed;
  });
}

void Crosspoint::release_all() {
  for (const Hold& held : std::exchange(holds_, {})) media_.release(id_, held.flow);
}

void Crosspoint::hold(FlowId flow, FrameNumber from) {
  if (!is_flow(flow)) return;
  const auto held = std::ranges::find(holds_, flow, &Hold::flow);
  if (held == holds_.end()) {
    media_.hold(id_, flow, from);
    holds_.push_back({flow, from, true});
    return;
  }
  held->needed = true;
  if (from >= held->from) return;
  held->from = from;
  media_.hold(id_, flow, from);  // for the longer backfill
  media_.release(id_, flow);
}

FrameNumber Crosspoint::attention() const {
  if (!hints_.empty()) return {};
  const FrameNumber next = media_.next_frame(id_);
  FrameNumber soonest = kNever;
  for (std::size_t i = 0; i < progress_.size(); ++i) {
    if (progress_[i].fired) continue;
    const Take& take = timeline_.takes[i];
    const FrameNumber prefetch = take.place - prefetch_frames_;
    soonest = std::min(soonest, prefetch > next ? prefetch : take.frame);
  }
  return soonest;
}

bool Crosspoint::needs_new_frame() const {
  bool put_back_named = false;
  for (std::size_t i = 0; i < progress_.size(); ++i) {
    if (wants_new_frame(i)) return true;
    put_back_named = put_back_named || (timeline_.takes[i].put_back && !progress_[i].fired);
  }
  return !put_back_named && astray();
}

void Crosspoint::report(pb::Report& report) const {
  bool any_missed = false;
  for (std::size_t i = 0; i < progress_.size(); ++i) {
    const Take& take = timeline_.takes[i];
    const Progress& progress = progress_[i];
    if (progress.replaced || (progress.missed && !wants_new_frame(i))) {
      pb::Miss& miss = *report.add_overtaken();
      miss.set_destination(id_);
      miss.set_entry(take.entry);
    }
    if (progress.fired) continue;
    report.set_fired_through(std::min(report.fired_through(), epoch_ns(due_at(spec_, take.place)) - 1));
    if (!progress.missed) {
      report.set_decided_through(std::min(report.decided_through(), epoch_ns(due_at(spec_, take.frame)) - 1));
      continue;
    }
    if (!wants_new_frame(i)) continue;
    any_missed = true;
    pb::Miss& miss = *report.add_misses();
    miss.set_destination(id_);
    miss.set_entry(take.entry);
    miss.set_named_by(take.named_by);
    if (progress.short_of_media) miss.set_starved(starved(i).count());
  }
  for (const Withdrawal& withdrawal : timeline_.withdrawn) {
    if (withdrawal.doubt == Doubt::none) continue;
    pb::Unstopped& unstopped = *report.add_unstopped();
    unstopped.set_destination(id_);
    unstopped.set_key(withdrawal.key);
    unstopped.set_fired(withdrawal.doubt == Doubt::fired);
  }
  if (!any_missed && needs_new_frame()) {
    pb::Stray& stray = *report.add_strays();
    stray.set_destination(id_);
    stray.set_revision(timeline_.revision);
  }
}

}  // namespace fabric
