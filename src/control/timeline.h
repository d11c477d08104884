// What one destination is to play, and when. The registry keeps it, and pushes it to the node.
#pragma once

#include <algorithm>
#include <boost/container/small_vector.hpp>

#include "control/level_cuts.h"
#include "control/salvo.h"

namespace fabric {

namespace pb {
class Lock;
}

using Revision = std::uint64_t;  // counts the registry's entries
using SalvoKey = std::uint64_t;  // a digest of a salvo's id
using Flows = boost::container::small_vector<FlowId, 4>;

struct Era {
  std::uint64_t lineage = 0;
  std::uint64_t epoch = 0;

  bool operator==(const Era&) const = default;
};

// A node that has routes takes no others from a registry that has forgotten them, until an operator starts a
// later epoch. So replicas that come back empty cannot switch a playing plant to its first routes.
constexpr bool shuns(Era node, Era registry) {
  return node.lineage != 0 && node != registry && registry.epoch <= node.epoch;
}

struct Take {
  SalvoKey key = 0;
  Revision entry = 0;
  FrameNumber place;  // the frame first named, which keeps its place in the order
  FrameNumber frame;
  Revision named_by = 0;  // the entry that named `frame`
  Flows flows;            // kKeepFlow on the levels that it leaves
  bool force = false;
  bool repair = false;  // the registry's own: it sets every level to what the takes before it say
  bool immediate = false;
  std::uint8_t reschedules = 0;
  bool closing = false;  // a node that starts after `frame` must not start on it; no push is sent for this
  bool aired = false;    // by its node's word, so one that starts does so on it; nor for this
  bool yields = false;   // to a lock that it passed: it sets nothing, unless that goes before its frame
  bool press = false;    // a panel's, which can be told nothing later, so it lapses if it keeps missing
  bool unaired = false;  // only at a node that starts: its last run held it, and did not air it
  bool late = false;     // only in a push: the replica learned of `frame` too late to vouch for it

  std::uint16_t notice = 0;  // if set, its flows are joined no more than this many frames before `place`

  // One bit a level. Though forced, it cuts without these only once it has lacked them for kStarvation.
  std::uint32_t awaited : kMaxLevels = 0;

  std::uint32_t route = 0;  // its place among its salvo's routes, or 0 if an earlier release stored it

  StreamTags tags;  // the streams that `flows` mean

  // An open take's entry only bounds its frame, by this instant and `frame`. It cuts on the one that is
  // picked, and is open until the log holds that (docs/salvo-protocol.md).
  PlantTime opens;
  PlantTime instant;   // only in a log of format 6: of a cue that an open take may pass
  bool alone = false;  // its salvo has one node, which picks for itself
  bool early = false;  // a pick has given it `frame`, and its salvo's record may have another

  bool is_open() const { return opens != PlantTime{}; }
  bool awaits_pick() const { return is_open() && !early; }
  bool was_named_soon() const { return immediate || repair || reschedules > 0; }  // by the leader
};

// A take that is `withdrawn`. It stays on the timeline until the log holds its node's word on whether it cut.
struct Withdrawal {
  SalvoKey key = 0;
  PlantTime due;
  Revision entry = 0;     // that withdrew it
  Flows flows;            // which its node may still fetch
  FrameNumber new_frame;  // its last, if it had been rescheduled
  bool aired = false;     // by its node's own note; neither sent nor stored
};

// A destination's last cut is its receivers' IS-04 version, so it grows even when the time has gone back.
inline PlantTime cut_after(PlantTime last, PlantTime due) {
  return due + timing::kFarAhead < last ? last + 1ns : std::max(last, due);
}

struct Timeline {
  Revision revision = 0;
  Flows base;                                     // after every take that is known to have fired
  boost::container::small_vector<Take, 1> takes;  // by place, then the instant named, then entry
  bool failed = false;                            // a take failed, and none has been asked for or cut since
  bool node_behind = false;                       // for want of an edition, and not of its source
  PlantTime cut;                                  // when the latest of the takes in `base` was due
  std::vector<Withdrawal> withdrawn;
  StreamTags tags;  // the streams that `base` means
  LevelCuts level_cuts;
  std::shared_ptr<const pb::Lock> lock;
  std::uint64_t term = 0;  // only at a node: of the push that brought it

  // Only the registry has these.
  FrameNumber failed_on;    // the last frame that the failed take missed
  SalvoKey last_salvo = 0;  // the last that played and was folded into `base`
  Flows before_last;        // what played before that, for an undo
  StreamTags tags_before_last;

  const Take* find(Revision entry) const {
    const auto take = std::ranges::find(takes, entry, &Take::entry);
    return take == takes.end() ? nullptr : &*take;
  }
  // Quick, if the take's place is `likely`.
  const Take* find(Revision entry, FrameNumber likely) const {
    auto take = std::ranges::lower_bound(takes, likely, {}, &Take::place);
    while (take != takes.end() && take->place == likely && take->entry != entry) ++take;
    return take != takes.end() && take->entry == entry ? &*take : find(entry);
  }
  const Withdrawal* find_withdrawn(SalvoKey key) const {
    const auto found = std::ranges::find(withdrawn, key, &Withdrawal::key);
    return found == withdrawn.end() ? nullptr : &*found;
  }
};

inline constexpr std::uint32_t kAllLevels = (1U << kMaxLevels) - 1;
inline constexpr std::size_t kMaxTakes = 256;  // on one timeline

constexpr bool is_flow(FlowId flow) { return flow < kKeepFlow; }

template <class Levels, class Changes>
void overlay(Levels& route, const Changes& changes) {
  for (std::size_t level = 0; level < changes.size(); ++level) {
    if (changes[level] != kKeepFlow) route[level] = changes[level];
  }
}

inline void overlay(StreamTags& tags, const Take& take) {
  if (tags.empty() && take.tags.empty()) return;
  for (std::size_t level = 0; level < take.flows.size(); ++level) {
    if (take.flows[level] != kKeepFlow) tags.set(level, take.tags[level]);
  }
}

// Lays a take that has fired over the base.
inline void fold(Timeline& timeline, const Take& take, PlantTime due) {
  timeline.level_cuts.assign(timeline.base.size(), [&](std::size_t level) {
    const bool changes = take.flows[level] != kKeepFlow && (take.flows[level] != timeline.base[level] ||
                                                            take.tags[level] != timeline.tags[level]);
    return changes ? LevelCut{due, take.key} : timeline.level_cuts[level];
  });
  overlay(timeline.base, take.flows);
  overlay(timeline.tags, take);
  timeline.cut = cut_after(timeline.cut, due);
}

// Gives a take the frame that was picked. Takes that were asked for at once keep their order, so any before
// it move to that place too, where it takes their levels over. They keep their frames, as if they had been
// rescheduled. So whichever order picks come in, a node and the log end with the same timeline. `moved` is
// called for each of those others. The leader picks no frame that would pass a cue, but it may a repair.
// A pick of format 6 gives its `time`, and also passes the cues on that frame that are for later instants.
template <class Moved>
void bring_forward(Timeline& timeline, Revision entry, FrameNumber frame, Moved moved,
                   PlantTime time = PlantTime::max()) {
  const auto own = std::ranges::find(timeline.takes, entry, &Take::entry);
  if (own == timeline.takes.end()) return;
  own->frame = std::min(own->frame, frame);
  if (own->place < frame) return;
  const auto is_later = [&](const Take& take) {
    return take.place > frame || (!take.immediate && take.place == frame && take.instant > time);
  };
  for (auto take = timeline.takes.begin(); take <= own; ++take) {
    if (!take->immediate || (take != own && take->place <= frame)) continue;
    take->place = frame;
    if (take != own) moved(*take);
    auto to = take;
    while (to != timeline.takes.begin() && is_later(to[-1])) --to;
    std::rotate(to, take, take + 1);
  }
}

// Leaves in `changes` only the levels that `later` does not set.
inline void strike_out(Flows& changes, const Flows& later) {
  for (std::size_t level = 0; level < changes.size(); ++level) {
    if (later[level] != kKeepFlow) changes[level] = kKeepFlow;
  }
}

template <class Changes>
bool keeps_all(const Changes& changes) {
  return std::ranges::all_of(changes, [](FlowId flow) { return flow == kKeepFlow; });
}

// Whether the later takes that were asked for at once, and that `counts`, set all its levels.
template <class Counts>
bool is_covered(const Timeline& timeline, const Take& take, Counts counts) {
  Flows left = take.flows;
  for (const Take* later = &take + 1; later != timeline.takes.data() + timeline.takes.size(); ++later) {
    if (later->immediate && !later->yields && counts(*later)) strike_out(left, later->flows);
  }
  return keeps_all(left);
}

template <class Changes>
bool changes_nothing(const Flows& route, const Changes& changes) {
  return std::ranges::equal(route, changes,
                            [](FlowId now, FlowId next) { return next == kKeepFlow || next == now; });
}

// Whether it sets anything, and was asked for at once or is placed no later than `frame`.
inline bool is_wanted_at(const Take& take, FrameNumber frame) {
  return !take.yields && (take.immediate || take.place <= frame);
}

// The route after every such take.
inline Flows wanted_at(const Timeline& timeline, FrameNumber frame) {
  Flows flows = timeline.base;
  for (const Take& take : timeline.takes) {
    if (is_wanted_at(take, frame)) overlay(flows, take.flows);
  }
  return flows;
}

inline PlantTime due_at(const Destination& destination, FrameNumber frame) {
  return destination.times().due(frame);
}

inline FrameNumber first_due(const Destination& destination, PlantTime time) {
  return destination.times().first_due(time);
}

// The earliest instant that a salvo may name, if this destination is to cut no sooner than `time`.
inline PlantTime instant_for(const Destination& destination, PlantTime time) {
  return due_at(destination, first_due(destination, time) - 1) + 1ns;
}

// The first frame at that rate which starts no sooner.
inline FrameNumber frame_from(PlantTime time, Rate rate) { return frame_at(time - 1ns, rate) + 1; }

}  // namespace fabric
