#include "node/core/playout.h"

#include <algorithm>
#include <cassert>

#include "base/io/sabotage.h"
#include "base/wire/video.h"
#include "node/core/shuffle.h"
#include "plant/channel_map.h"
#include "plant/in_step.h"

namespace fabric {
namespace {

// A node that can never catch up would be late with every frame. Skipping some puts the rest on time.
constexpr Nanos kLatestWhenSwamped = 5ms;

constexpr Nanos kOnTime = 5ms;
constexpr Nanos kRoutersWaking = 15ms;  // one that stalled with the node may keep its media for a slot
constexpr Nanos kRescuePause = 250us;
constexpr Nanos kRescuePauseWhenFull = 1ms;  // each wake-up then holds up the media that it looks for
constexpr Nanos kLaggardPause = 2ms;         // backfill wakes the node sooner

// Frames that were written further ahead than this are of another time than the plant's, such as a wrong
// date. To wait for it would leave the output dead.
constexpr Nanos kLongestPause = 5s;

// A time that was founded while this node was down is believed if it leaves no longer a gap in the ring.
constexpr Nanos kShortGap = 2s;

constexpr Nanos kDateWait = 2s;

constexpr Nanos kStillComing = 1s;  // a flow that is further behind than this has stopped

constexpr std::size_t kFeedsLead = 3;  // destinations

// Big pictures are drawn so many at a time, and then published. That is enough to share among threads.
std::size_t drawn_together(const Format& format) {
  return std::max<std::size_t>(8, (16 << 20) / format.max_frame_bytes());
}

bool fits(const Format& flow, const Format& level) {
  if (flow.essence != level.essence) return false;
  if (flow.essence == Essence::audio) return true;  // its channels are mapped
  if (flow.compressed() || level.compressed()) return is_same_signal(flow, level);
  return flow.rate == level.rate && flow.max_frame_bytes() == level.max_frame_bytes();
}

std::size_t blank_bytes(Rate rate, const Format& format, FrameNumber frame, Bytes black_frame) {
  if (format.essence == Essence::data) return 0;
  if (format.essence == Essence::video)
    return format.compressed() ? black_frame.size() : format.max_frame_bytes();
  return (first_sample(frame + 1, rate) - first_sample(frame, rate)) * format.instant_bytes();
}

// It will do for any frame, though some have a sample more than others.
void write_blank(const Format& format, Bytes black_frame, MutableBytes room) {
  if (format.essence == Essence::audio) {
    std::ranges::fill(room, 0);
  } else if (format.compressed()) {
    std::ranges::copy(black_frame, room.begin());
  } else if (format.essence == Essence::video) {
    wire::fill_black(format, room.first(format.max_frame_bytes()));
  }
}

}  // namespace

Playout::Playout(const Plant& plant, ProcessId self, Io& io, const Clock& clock, Feeds& feeds,
                 FrameSink sent_out)
    : io_(io), clock_(clock), feeds_(feeds), sent_out_(std::move(sent_out)), ring_(plant, self, io) {
  take_edition(plant, self);
}

// An output's position is that of its place in the rings, so one that is removed only leaves its group.
void Playout::take_edition(const Plant& plant, ProcessId self) {
  plant_ = &plant;
  const auto removed = [&](std::size_t index) { return plant.destinations[outputs_[index].id].removed; };
  for (Group& group : groups_) {
    for (const std::size_t index : group.members) {
      if (removed(index)) big_slots_.remove(index);
    }
    std::erase_if(group.members, removed);
    std::erase_if(group.waiting, removed);
  }
  std::erase_if(laggards_, [&](const Group& laggard) { return removed(laggard.members.front()); });
  regroup(plant);
  ring_.take_edition(plant, self);
  const std::size_t known = index_of_.size();
  index_of_.resize(plant.destinations.size());
  for (const DestinationId id : plant.processes[self].destinations) {
    const Destination& destination = plant.destinations[id];
    if (id < known) {
      outputs_[index_of_[id]].unaligned_levels = destination.unaligned_levels;
      continue;
    }
    const std::uint32_t group = group_for(destination, 0);
    groups_[group].members.push_back(outputs_.size());
    groups_[group].waiting.push_back(outputs_.size());
    index_of_[id] = outputs_.size();
    const auto has_output = [](const Level& level) { return level.output.has_value(); };
    outputs_.push_back({id, group, std::ranges::any_of(destination.levels, has_output)});
    outputs_.back().levels = destination.levels;
    outputs_.back().tolerance = destination.tolerance;
    outputs_.back().unaligned_levels = destination.unaligned_levels;
    outputs_.back().maps =
        std::ranges::any_of(destination.levels, [](const Level& level) { return level.pick || level.into; });
  }
}

// Among the groups from `first` on, or else a new one.
std::uint32_t Playout::group_for(const Destination& destination, std::size_t first) {
  std::vector<Format> formats;
  for (const Level& level : destination.levels) formats.push_back(level.format);
  for (std::size_t at = first; at < groups_.size(); ++at) {
    const Group& group = groups_[at];
    if (group.rate == destination.rate && group.link_offset == destination.link_offset &&
        group.offset_changes == destination.offset_changes && group.formats == formats)
      return at;
  }
  groups_.push_back({destination.rate, destination.link_offset, destination.offset_changes, formats,
                     formats.front().big()});
  return groups_.size() - 1;
}

// Groups part where their members' link offsets do, and each part carries on from the same frame.
void Playout::regroup(const Plant& plant) {
  const auto spec = [&](std::size_t index) -> const Destination& {
    return plant.destinations[outputs_[index].id];
  };
  for (Group& old : std::exchange(groups_, {})) {
    const std::size_t first = groups_.size();
    const auto stays = [&](std::size_t index) { return spec(index).offset_changes == old.offset_changes; };
    if (std::ranges::all_of(old.members, stays)) {
      for (const std::size_t index : old.members) outputs_[index].group = first;
      groups_.push_back(std::move(old));
      continue;
    }
    for (const std::size_t index : old.members) {
      outputs_[index].group = group_for(spec(index), first);
      groups_[outputs_[index].group].members.push_back(index);
    }
    for (Group& part : std::span(groups_).subspan(first)) begin_frame(part, old.frame);
  }
  for (Group& laggard : laggards_) {
    laggard.link_offset = spec(laggard.members.front()).link_offset;
    laggard.offset_changes = spec(laggard.members.front()).offset_changes;
  }
}

FrameNumber Playout::next_frame(LocalTime now, DestinationId destination) const {
  const Output& output = outputs_[index_of_[destination]];
  const Group& group = groups_[output.group];
  if (output.lags) return output.next;
  if (group.frame != FrameNumber{}) return std::max(output.next, group.frame);
  return group.times().first_due(clock_.plant_time(now));
}

FrameNumber Playout::unwritten_from(LocalTime now, DestinationId destination) const {
  return next_frame(now, destination) - outputs_[index_of_[destination]].skipped;
}

// A longer gap may be a wrong time, which will be taken back. No take may fire for having fallen in that.
void Playout::skip_to(Group& group, FrameNumber frame) {
  for (const std::size_t index : group.members) {
    Output& output = outputs_[index];
    if (output.lags != group.lags || group.frame == FrameNumber{} || output.next >= frame) continue;
    const std::int64_t frames = frame - std::max(output.next, group.frame);
    frames_skipped_ += frames;
    output.skipped += frames;
    if (output.skipped > kLongestPause / frame_period(group.rate)) output.skipped = 0;
    output.next = frame;
  }
  begin_frame(group, frame);
}

void Playout::begin_frame(Group& group, FrameNumber frame) const {
  group.frame = frame;
  group.start = frame_start(frame, group.rate);
  group.end = frame_start(frame + 1, group.rate);
  group.due = group.times().due(frame);
  group.waiting = group.members;
  std::erase_if(group.waiting, [&](std::size_t index) {
    return outputs_[index].lags != group.lags || outputs_[index].next > frame;
  });
  group.rescue_until = group.due + kRescue;
  group.no_use_before = worth_trying_at(group);
  group.parts.assign(group.formats.size(), {});
  group.originals.clear();
}

// Of the time that a frame has in hand, what it may give up to share a wake-up. A node that writes ahead for
// its stalls needs it all, unless they come of too many wake-ups on its host.
Nanos Playout::time_to_share(Nanos in_hand) const {
  return in_hand > kWriteAhead && strain_ < Strain::full ? 0ns : std::max(in_hand / 2, 0ns);
}

// When the first of those that wait can be written, with any that are just behind it. A node that stalls
// takes what comes sooner than planned too.
PlantTime Playout::worth_trying_at(const Group& group) const {
  const bool stalls = write_ahead_.used() > kWriteAhead && strain_ < Strain::full;
  const auto ready_after = [&](std::size_t index) {
    return std::max(stalls ? 0ns : outputs_[index].comes_after, outputs_[index].told_after);
  };
  const Nanos offset = group.due - group.end;
  Nanos first = offset;
  for (const std::size_t index : group.waiting) first = std::min(first, ready_after(index));
  first = std::max(first, offset - write_ahead_.used_at(group.rate));
  const Nanos latest = first + time_to_share(offset - first);
  for (const std::size_t index : group.waiting) {
    if (ready_after(index) <= latest) first = std::max(first, ready_after(index));
  }
  return group.end + first;
}

// The process before this one may have run ahead, and no frame is written twice.
FrameNumber Playout::frame_to_resume_at(const Group& group, PlantTime time) const {
  FrameNumber frame = group.times().first_due(time);
  const FrameNumber furthest = group.times().first_due(time + kLongestPause);
  for (const std::size_t index : group.members) {
    if (const FrameNumber last = ring_.last_frame(index); last <= furthest) frame = std::max(frame, last + 1);
  }
  return frame;
}

// A site that starts while it is cut off founds its own time, perhaps at a wrong date. Until it has the
// registry's, its blank frames carry on from the ring's last, or count from 1, so that the plant's frames can
// follow them.
FrameNumber Playout::number_in_ring(std::size_t index, const Group& group) {
  const auto plays = [](const OutputLevel& level) { return level.mark == Mark::none; };
  if (shares_time_ || std::ranges::any_of(std::span(levels_).first(group.formats.size()), plays))
    return group.frame;
  const FrameNumber last = ring_.last_frame(index);
  std::optional<FrameNumber>& found = outputs_[index].found_in_ring;
  if (!found) found = ring_.last_dated_frame(index);
  const bool founded_since = founded_ > frame_start(*found, group.rate);
  const bool far_ahead = founded_since && group.start - frame_start(last, group.rate) > kShortGap;
  return far_ahead || group.frame <= last ? last + 1 : group.frame;
}

// As a rule the registry is heard in a moment, and a new ring then begins at the plant's frame.
bool Playout::awaits_date(LocalTime now) {
  if (shares_time_ || groups_.front().frame != FrameNumber{}) return false;
  if (!timed_since_) timed_since_ = now;
  for (std::size_t index = 0; index < outputs_.size(); ++index) {
    if (ring_.last_frame(index) != FrameNumber{}) return false;
  }
  return abs(now - *timed_since_) < kDateWait;
}

const FrameParts& Playout::parts_of(Group& group, std::size_t level, const Feed& feed) {
  auto& [packing, parts] = group.parts[level];
  if (std::exchange(packing, &feed.packing()) != &feed.packing())
    parts = packing->parts(group.frame, group.rate);
  return parts;
}

LocalTime Playout::poll(LocalTime now, Nanos late, LocalTime anyway, Switcher& switcher) {
  if (groups_.empty() || !clock_.locked() || clock_.may_be_far_ahead()) return LocalTime::max();
  const PlantTime time = clock_.plant_time(now) + clock_.output_lead();
  respite_.begin_turn(time, late);
  shares_time_ = switcher.shares_time();
  if (awaits_date(now)) return LocalTime::max();
  const bool other_time = std::exchange(founded_, clock_.founded()) != clock_.founded();
  for (Group& group : groups_) {
    if (other_time && group.frame > frame_to_resume_at(group, time)) {
      const FrameNumber frame = frame_to_resume_at(group, time);
      for (const std::size_t index : group.members) {
        set_next_frame(outputs_[index].id, frame);
        if (outputs_[index].shed_until != kShedForNow) outputs_[index].shed_until = {};
      }
      begin_frame(group, frame);
    }
    advance(now, time, switcher, group, FrameNumber{std::numeric_limits<std::int64_t>::max()});
  }
  advance_laggards(now, time, switcher);
  PlantTime wake = std::min(shared_wake(time + (anyway - now)), punctuality_.review(time));
  if (!laggards_.empty()) wake = std::min(wake, time + kLaggardPause);
  // A microsecond on, so that rounding cannot wake the node just short of the time.
  return clock_.local_time(wake - clock_.output_lead()) + 1us;
}

// Writes the frames that are ready, short of `end`.
void Playout::advance(LocalTime now, PlantTime time, Switcher& switcher, Group& group, FrameNumber end) {
  if (time - group.due > (strain_ == Strain::swamped ? kLatestWhenSwamped : kLatestFrame))
    skip_to(group, std::min(frame_to_resume_at(group, time), end));
  // After a stall, a take for this frame may be still to read. But a frame that can just be on time is not
  // made late for that, and on a full host the next wake-up would be late too. But a twin's late frame is
  // covered by the other's, and its wrong one would spoil that.
  const auto has_twin = [&](std::size_t index) {
    return plant_->destinations[outputs_[index].id].twin.has_value();
  };
  if ((respite_.is_settling() && strain_ < Strain::full &&
       (time < group.due + kRescue || time > group.due + kOnTime)) ||
      (respite_.is_settling_at_all() && std::ranges::any_of(group.waiting, has_twin))) {
    group.next_try = std::max(time + kRescuePause, group.due - write_ahead_.used_at(group.rate));
    return;
  }
  while (group.frame < end && time >= group.due - write_ahead_.used_at(group.rate)) {
    // After a stall the frame is late anyway, and what it waits for may be only a moment behind.
    if (group.tried != group.frame && time > group.due + kOnTime) group.rescue_until = time + kRescue;
    group.rescues = time >= group.due && time + clock_.rough_bound(now) < group.rescue_until;
    group.has_respite = time >= group.due && has_respite(group, time);
    group.awaits_routers =
        (group.lags && group.has_respite) || time < respite_.until(group.due, kRoutersWaking);
    output_ready(now, switcher, group, time >= group.due + (SABOTAGED("playout-waits") ? 20ms : 0ms));
    group.tried = group.frame;
    if (!group.waiting.empty()) break;
    begin_frame(group, group.frame + 1);
  }
  // A frame that should have come is tried again halfway to its time: when many do, the host is short of
  // CPU. A node that writes further ahead must not sleep through most of that.
  const Nanos half = time < group.due - kWriteAhead && strain_ < Strain::full ? 0ns : (group.due - time) / 2;
  const bool overdue = group.tried == group.frame && group.no_use_before <= time;
  const Nanos pause = overdue ? std::max<Nanos>(2ms, half) : 0ns;
  group.next_try = time >= group.due ? time + (strain_ < Strain::full ? kRescuePause : kRescuePauseWhenFull)
                                     : std::clamp(std::max(time + pause, group.no_use_before),
                                                  group.due - write_ahead_.used_at(group.rate), group.due);
}

// The latest time that some group wants, of those that the most pressed group can wait for.
PlantTime Playout::shared_wake(PlantTime anyway) const {
  PlantTime latest = PlantTime::max();
  for (const Group& group : groups_)
    latest = std::min(latest, group.next_try + time_to_share(group.due - group.next_try));
  PlantTime wanted = PlantTime::min();
  for (const Group& group : groups_) {
    if (group.next_try <= latest) wanted = std::max(wanted, group.next_try);
  }
  return wanted <= anyway && anyway <= latest ? latest : wanted;
}

// Routes are settled first, so that each destination's media can be fetched while the one before is written.
void Playout::output_ready(LocalTime now, Switcher& switcher, Group& group, bool last_chance) {
  settled_.clear();
  std::erase_if(group.waiting, [&](std::size_t index) {
    if (group.has_respite && switcher.lacks_media(outputs_[index].id, group.frame)) {
      if (!group.lags) fall_behind(group, index);
      return !group.lags;
    }
    // Plain RTP is paced from the due time, so it waits only after a stall, which has upset that anyway.
    if (group.rescues && !outputs_[index].sent_out && switcher.awaits_take(outputs_[index].id, group.frame))
      return false;
    const RouteChoice choice = switcher.choose(outputs_[index].id, group.frame, last_chance);
    if (choice.wait && !last_chance) return false;
    settled_.push_back({index, choice.route, choice.fallback});
    prefetch(choice.route, 1);
    return true;
  });
  look_up_routes();
  const std::size_t together = group.big && !rehearsing_ ? drawn_together(group.formats.front()) : 0;
  for (std::size_t i = 0; i < settled_.size(); ++i) {
    told_by_ = {};
    if (together != 0 && i % together == 0)
      draw_ahead(group, std::span(settled_).subspan(i, std::min(together, settled_.size() - i)), last_chance);
    if (i + kFeedsLead < settled_.size()) {
      for (const FlowId flow : std::span(settled_[i + kFeedsLead].flows).first(group.formats.size())) {
        if (flow != kNoFlow) feeds_.prefetch_feed(flow);
      }
    }
    if (i + 1 < settled_.size()) prefetch_for(group, settled_[i + 1]);
    if (!try_output(now, switcher, group, settled_[i], last_chance))
      group.waiting.push_back(settled_[i].index);
    outputs_[settled_[i].index].told_after = std::max(told_by_, group.end) - group.end;
  }
  group.no_use_before = worth_trying_at(group);
}

// Each pass fetches what the next reads, so that no destination waits for memory by itself.
void Playout::look_up_routes() {
  for (const Settled& settled : settled_) {
    if (settled.route != nullptr) prefetch(settled.route->data(), 1);
  }
  for (Settled& settled : settled_) {
    settled.flows.fill(kNoFlow);
    if (settled.route == nullptr) continue;
    std::ranges::transform(*settled.route, settled.flows.begin(), whole_flow);
    for (const FlowId flow : std::span(settled.flows).first(settled.route->size())) {
      if (flow == kNoFlow) continue;
      feeds_.prefetch_flow(flow);
      ring_.prefetch_flow(flow);
    }
  }
}

// Only the drawing is done ahead, so that threads can share it. Whether a picture plays is decided as ever.
void Playout::draw_ahead(Group& group, std::span<const Settled> some, bool last_chance) {
  const Format& format = group.formats.front();
  std::vector<BigSlots::Wanted> wanted;
  for (const Settled& settled : some) {
    const FlowId flow = group.frame < outputs_[settled.index].shed_until ? kNoFlow : settled.flows.front();
    const Feed* feed = flow == kNoFlow ? nullptr : feeds_.find(flow);
    StampSpan stamps;
    const bool whole = feed != nullptr && fits(feed->packing().format(), format) &&
                       feed->check(parts_of(group, 0, *feed), stamps) == Mark::none &&
                       feed->picture(group.frame).size() <= format.max_frame_bytes();
    if (whole && ring_.may_share(settled.index) &&
        (original_for(settled.index, group, 0, flow) != nullptr ||
         std::ranges::count(wanted, flow, &BigSlots::Wanted::flow) != 0))
      continue;
    if (whole || flow == kNoFlow || last_chance) wanted.push_back({settled.index, whole ? flow : kNoFlow});
  }
  big_slots_.fill(format, group.frame, wanted);
}

// When media is late every frame is tried several times, and fetching for those tries would make it later.
void Playout::prefetch_for(Group& group, const Settled& settled) const {
  if (group.frame < outputs_[settled.index].shed_until) return;
  for (std::size_t i = 0; i < group.formats.size(); ++i) {
    const Feed* feed = settled.flows[i] == kNoFlow ? nullptr : feeds_.find(settled.flows[i]);
    if (feed == nullptr) continue;
    if (feed->newest() + 1 < parts_of(group, i, *feed).end) return;
    feed->prefetch_copy(parts_of(group, i, *feed));
  }
  ring_.prefetch_for(settled.index);
}

bool Playout::try_output(LocalTime now, Switcher& switcher, Group& group, const Settled& settled,
                         bool last_chance) {
  if (!gather(now, switcher, group, settled, last_chance)) return false;
  Output& output = outputs_[settled.index];
  const std::span levels(levels_.data(), group.formats.size());
  OutputFrame frame{output.id, group.frame, group.due, align(group, output.tolerance, last_chance), levels};
  frame.fallback = settled.fallback;
  if (output.tolerance > 0ns && frame.alignment == Alignment::proven) {
    frame.alignment = Alignment::bounded;
    frame.within = bound_met(group, output.tolerance);
  }
  const auto unconfirmed = [](const OutputLevel& level) { return level.mark == Mark::clock_unconfirmed; };
  // Confirmation that noise has held back by a slot is worth a moment's wait, unless the sound is out anyway.
  const bool may_wait = !last_chance || (group.rescues && !output.sent_out && output.was_whole);
  if (may_wait && std::ranges::any_of(levels, unconfirmed)) return false;
  // On the very tightest link offsets, so is the testimony of a step that took the routers along.
  if (group.rescues && !output.sent_out &&
      clock_.plant_time(now) < std::min(told_by_, group.end + clock::kShortestBlip))
    return false;
  output.was_whole =
      std::ranges::all_of(levels, [](const OutputLevel& level) { return level.mark <= Mark::unrouted; });

  for (std::size_t i = 0; i < levels.size(); ++i) {  // every unmarked packet is of the stream that was routed
    assert(levels[i].mark != Mark::none || !parts_[i].feed->is_tagged() ||
           !parts_[i].feed->has_other_stream(parts_[i].packets,
                                             switcher.stream_named(output.id, group.frame, i)));
  }
  write(settled.index, group, frame);
  const PlantTime time = clock_.plant_time(now);
  note_needs(time, settled.index, group);
  note_fate(time, output, group);
  output.next = group.frame + 1;
  output.skipped = 0;
  switcher.played(now, frame);
  if (output.sent_out) sent_out_(frame);
  return true;
}

// Finds each level's packets. False if it is worth waiting for more.
bool Playout::gather(LocalTime now, const Switcher& switcher, Group& group, const Settled& settled,
                     bool last_chance) {
  for (std::size_t i = 0; i < group.formats.size(); ++i) {
    OutputLevel& level = levels_[i];
    Part& part = parts_[i];
    level.flow = settled.flows[i];
    level.channels = settled.route != nullptr ? channels_of((*settled.route)[i]) : std::nullopt;
    level.mapped = false;
    part.feed = nullptr;
    part.unaligned = (outputs_[settled.index].unaligned_levels >> i & 1U) != 0;
    if (level.flow == kNoFlow) {
      level.mark = settled.route != nullptr ? Mark::unrouted : Mark::no_routes_yet;
      continue;
    }
    if (group.frame < outputs_[settled.index].shed_until) {
      level.mark = Mark::shed;
      continue;
    }
    level.mark = Mark::missing;
    if (const Feed* feed = feeds_.find(level.flow);
        feed != nullptr && fits(feed->packing().format(), group.formats[i])) {
      part.feed = feed;
      part.packets = parts_of(group, i, *part.feed);
      part.stamps = StampSpan(feeds_.node_of(level.flow));
      level.mark = part.feed->check(part.packets, part.stamps);
      if (level.mark != Mark::none && !last_chance)
        feeds_.miss(now, level.flow, part.packets.end, group.end, group.due - group.end);
      // A route outlasts a change to the plant that lowers its destination's bit rate.
      if (level.mark == Mark::none && group.formats[i].compressed() &&
          feed->coded_size(part.packets) > group.formats[i].max_frame_bytes())
        level.mark = Mark::oversized;
      if (group.formats[i].essence == Essence::audio && !map_channels(outputs_[settled.index], group, i))
        level.mark = Mark::no_such_channels;
      if (feed->is_tagged() &&
          feed->has_other_stream(part.packets,
                                 switcher.stream_named(outputs_[settled.index].id, group.frame, i)))
        level.mark = Mark::other_stream;
      // A flow with one packet a frame would otherwise wait two frames for its clock's confirmation.
      if (group.formats[i].essence != Essence::audio)
        part.stamps.captured_by(group.start + (group.end - group.start) / 2);
    }
    if (level.mark != Mark::none &&
        (!last_chance || (group.awaits_routers && outputs_[settled.index].was_whole)))
      return false;
  }
  return true;
}

// False if the flow's channels do not fill the level. Most sound plays as it comes, and reads no plant row.
bool Playout::map_channels(const Output& output, const Group& group, std::size_t level) {
  const Format& flow = parts_[level].feed->packing().format();
  if (!output.maps && !levels_[level].channels && is_same_signal(flow, group.formats[level])) return true;
  const auto channels = channels_played(flow, levels_[level].channels, output.levels[level]);
  if (!channels) return false;
  parts_[level].channels = *channels;
  levels_[level].mapped = !is_same_signal(flow, group.formats[level]) || channels->first != 0 ||
                          channels->count() != flow.channels;
  return true;
}

// A level plays only if it agrees with every level before it that plays. Video is first, so the picture
// stays. One that may play unaligned neither is muted nor mutes another.
Alignment Playout::align(const Group& group, Nanos tolerance, bool last_chance) {
  Alignment alignment = Alignment::none;
  bool any_unaligned = false;
  for (std::size_t i = 0; i < group.formats.size(); ++i) {
    Mark& mark = levels_[i].mark;
    any_unaligned |= parts_[i].unaligned && mark == Mark::none;
    if (parts_[i].unaligned) continue;
    bool assumed = false;
    // The first level to play is compared with itself, which tells whether it is a foreign stream.
    const std::size_t end = alignment == Alignment::none ? i + 1 : i;
    for (std::size_t other = 0; other < end && mark == Mark::none; ++other) {
      if (levels_[other].mark != Mark::none || parts_[other].unaligned) continue;
      const Agreement agreement = judge(group, other, i, tolerance, last_chance);
      assumed |= agreement == Agreement::assumed;
      if (other == i) break;
      if (agreement == Agreement::unconfirmed) mark = Mark::clock_unconfirmed;
      if (agreement == Agreement::too_wide) mark = Mark::clock_bound;
      if (!are_in_step(other, i)) mark = Mark::out_of_step;
    }
    if (mark == Mark::none) alignment = std::max(alignment, assumed ? Alignment::assumed : Alignment::proven);
  }
  return any_unaligned ? Alignment::unaligned : alignment;
}

bool Playout::are_in_step(std::size_t earlier, std::size_t later) const {
  const StampSpan& first = parts_[earlier].stamps;
  const StampSpan& second = parts_[later].stamps;
  if ((!first.assumed() && !second.assumed()) || levels_[earlier].flow == levels_[later].flow) return true;
  return !first.is_out_of_step_with(second) &&
         is_vouched_for(*plant_, {levels_[earlier].flow, first.cohort()},
                        {levels_[later].flow, second.cohort()}, first.shares_clock(second));
}

// Of the levels that play, which have each been judged to be within the tolerance.
Nanos Playout::bound_met(const Group& group, Nanos tolerance) const {
  Nanos bound{kNanosPerSecond / kSampleRate + 1};
  for (std::size_t i = 0; i < group.formats.size(); ++i) {
    for (std::size_t other = 0; other < i && levels_[i].mark == Mark::none; ++other) {
      if (levels_[other].mark != Mark::none) continue;
      bound =
          std::max(bound, feeds_.ledger().most_apart(parts_[other].stamps, parts_[i].stamps, group.start));
    }
  }
  return std::min(bound, tolerance);
}

// A stamp speaks for a clock against the routers that it has passed. Steps that they all share are heard of
// beside the media.
Agreement Playout::judge(const Group& group, std::size_t earlier, std::size_t later, Nanos tolerance,
                         bool last_chance) const {
  const StampSpan& a = parts_[earlier].stamps;
  const StampSpan& b = parts_[later].stamps;
  const bool one_clock = a.shares_clock(b);
  const bool by_arrival = !one_clock && (a.assumed() || b.assumed()) &&
                          accepts_arrival(*plant_, levels_[earlier].flow, levels_[later].flow);
  const bool suspect = !one_clock && clock_.suspects(a.clock(), b.clock(), group.start, group.end);
  const Agreement agreement =
      feeds_.ledger().judge(a, b, group.start, group.end, suspect, tolerance, by_arrival);
  if (one_clock || agreement == Agreement::too_wide) return agreement;
  told_by_ = std::max(told_by_, clock_.told_by(a.clock(), b.clock(), group.end));
  if (clock_.parted(a.clock(), b.clock(), group.start, group.end)) {
    // Until the frame is due, the slip may still turn out to be a change of path.
    return last_chance ? Agreement::too_wide : Agreement::unconfirmed;
  }
  if (clock_.unguarded(a.clock(), b.clock(), group.start, group.end)) return Agreement::unconfirmed;
  if (last_chance || agreement == Agreement::unconfirmed) return agreement;
  const bool doubly = feeds_.ledger().is_doubly_confirmed(a, group.start, group.end) &&
                      feeds_.ledger().is_doubly_confirmed(b, group.start, group.end);
  return clock_.awaits_testimony(a.clock(), b.clock(), group.end, doubly) ? Agreement::unconfirmed
                                                                          : agreement;
}

void Playout::note_needs(PlantTime now, std::size_t index, const Group& group) {
  const auto plays = [&](std::size_t i) { return levels_[i].mark == Mark::none; };
  for (std::size_t i = 0; i < group.formats.size(); ++i) {
    const Part& part = parts_[i];
    if (part.feed == nullptr) continue;
    Punctuality::Need need{index, i,           levels_[i].flow, part.packets, plays(i),
                           {},    group.start, group.end,       group.due};
    for (std::size_t other = 0; other < group.formats.size() && plays(i) && !feeds_.is_local(need.flow);
         ++other) {
      if (!plays(other) || parts_[other].stamps.clock() == part.stamps.clock() || part.unaligned ||
          parts_[other].unaligned)
        continue;
      need.confirmation = part.stamps;
      if (!feeds_.is_local(levels_[other].flow)) need.beside = parts_[other].stamps;
    }
    for (std::size_t other = 0; other < group.formats.size(); ++other)
      need.two_clocks |=
          parts_[other].feed != nullptr && feeds_.node_of(levels_[other].flow) != feeds_.node_of(need.flow);
    punctuality_.note(now, need);
  }
}

// A source that has stopped is no sign of a lack of CPU time.
void Playout::note_fate(PlantTime now, const Output& output, const Group& group) {
  if (group.frame < output.shed_until) return;
  bool lost = now > group.due + kOnTime;
  for (std::size_t i = 0; i < group.formats.size() && !output.was_whole; ++i) {
    const Mark mark = levels_[i].mark;
    const Feed* feed = parts_[i].feed;
    lost |= (mark == Mark::missing || mark == Mark::incomplete || mark == Mark::clock_unconfirmed) &&
            feed != nullptr && feed->packing().packet_start(feed->last_stored()) > group.start - kStillComing;
  }
  frames_due_ += output.skipped + 1;
  frames_lost_ += output.skipped + (lost ? 1 : 0);
}

double Playout::take_share_lost() {
  const auto due = static_cast<double>(std::max<std::int64_t>(std::exchange(frames_due_, 0), 1));
  return static_cast<double>(std::exchange(frames_lost_, 0)) / due;
}

// Whether the level being put together is just its flow's bytes, and enough of them to be worth a look-up.
bool Playout::is_shareable(std::size_t index, const Group& group, std::size_t level) const {
  constexpr std::size_t kLeastShared = 4096;
  const Format& format = group.formats[level];
  return ring_.may_share(index) && levels_[level].mark == Mark::none && !levels_[level].mapped &&
         (format.essence == Essence::video || !outputs_[index].maps) &&
         format.max_frame_bytes() >= kLeastShared && !rehearsing_;
}

// An RTP output sends from its slot for some frames, and so needs its own.
const Playout::Original* Playout::original_for(std::size_t index, const Group& group, std::size_t level,
                                               FlowId flow) const {
  const auto found = group.originals.find({flow, level});
  return found == group.originals.end() || outputs_[index].sent_out ? nullptr : &found->second;
}

void Playout::write(std::size_t index, Group& group, const OutputFrame& frame) {
  std::array<std::uint32_t, kMaxLevels> shared{};
  for (std::size_t i = 0; ring_.may_share(index) && i < group.formats.size(); ++i) {
    const Original* original =
        is_shareable(index, group, i) ? original_for(index, group, i, levels_[i].flow) : nullptr;
    if (original != nullptr)
      std::tie(shared[i], levels_[i].bytes) = std::pair(original->offset, original->bytes);
  }
  const BigSlots::Wanted picture{index, levels_[0].mark == Mark::none ? levels_[0].flow : kNoFlow};
  if (group.big && needs_picture(index) && shared[0] == 0)
    big_slots_.fill(group.formats.front(), frame.frame, {&picture, 1});
  OutputFrame kept = frame;
  kept.frame = number_in_ring(index, group);
  if (kept.frame != frame.frame) kept.due = group.times().due(kept.frame);
  const MutableBytes slot = ring_.begin(index);
  MutableBytes rest = slot;
  // A shed output's slots are soon all blank, and its frames then cost only their headers.
  Output& output = outputs_[index];
  if (group.frame >= output.shed_until) output.blank_slots = 0;
  const bool is_blank = output.blank_slots == RingWriter::kMostSlots && !group.big;
  if (group.frame < output.shed_until && output.blank_slots < RingWriter::kMostSlots) ++output.blank_slots;
  bool marked = false;
  for (std::size_t i = 0; i < group.formats.size(); ++i) {
    OutputLevel& level = levels_[i];
    const Format& format = group.formats[i];
    const bool drawn = i == 0 && group.big;
    const MutableBytes room = std::exchange(rest, rest.subspan(RingWriter::level_room(format)));
    if (shared[i] != 0) continue;
    if (!needs_picture(index) && format.essence == Essence::video) {
      level.bytes = room.first(0);
    } else if (level.mark == Mark::none) {
      level.bytes = room.first(drawn ? parts_[i].feed->picture(frame.frame).size()
                                     : copy_level(output, group, i, room));
    } else {
      const Bytes black = outputs_[index].levels[i].black_frame;
      if (!is_blank && (!drawn || format.compressed()))
        write_blank(format, black, room.first(RingWriter::level_room(format)));
      level.bytes = room.first(blank_bytes(group.rate, format, kept.frame, black));
    }
    if (is_shareable(index, group, i))
      group.originals[{level.flow, i}] = {ring_.shared_offset(index), level.bytes};
    marked |= level.mark != Mark::none && level.mark != Mark::unrouted;
  }
  if (outputs_[index].maps) lay_inserts(outputs_[index], group, slot);
  ring_.finish(index, kept, group.formats, shared);
  if (group.big && !rehearsing_)
    shared[0] == 0 ? big_slots_.published(frame.frame, picture) : big_slots_.passed_over(index);
  ++frames_written_;
  frames_marked_ += marked ? 1 : 0;
}

std::size_t Playout::copy_level(const Output& output, const Group& group, std::size_t level,
                                MutableBytes out) {
  const Part& part = parts_[level];
  if (!levels_[level].mapped) return part.feed->copy(part.packets, out, output.sent_out || output.maps);
  if (unmapped_.size() < part.packets.bytes) unmapped_.resize(part.packets.bytes);
  const Bytes whole = Bytes(unmapped_).first(part.feed->copy(part.packets, unmapped_));
  return pick_channels(whole, part.feed->packing().format(), part.channels, out, group.formats[level]);
}

// One that is marked lays its silence: what it replaces was not asked for, and may not be fit to air.
void Playout::lay_inserts(const Output& output, const Group& group, MutableBytes slot) {
  for (std::size_t i = 0; i < output.levels.size(); ++i) {
    const std::optional<Insert>& insert = output.levels[i].into;
    if (!insert || levels_[i].flow == kNoFlow) continue;
    OutputLevel& under = levels_[insert->level];
    insert_channels(levels_[i].bytes, insert->channels,
                    slot.subspan(under.bytes.data() - slot.data(), under.bytes.size()),
                    group.formats[insert->level]);
    under.mapped = true;
  }
}

void Playout::count(const CounterSink& sink) const {
  sink("write_ahead_us", write_ahead_.used() / 1us);
  sink("frames_written", frames_written_);
  sink("frames_marked", frames_marked_);
  sink("frames_skipped_after_stall", frames_skipped_);
}

}  // namespace fabric
