#include "node/core/feeds.h"

#include <algorithm>

namespace fabric {

Feeds::Feeds(const Plant& plant, ProcessId self, Io& io, const Clock& clock, const Paths& paths, Joins& joins,
             Forwarder& forwarder)
    : index_(plant.flows.size(), kNotHeld),
      sends_(slots_at(plant, beat_period(plant))),
      streams_(plant),
      ledger_(plant),
      plant_(&plant),
      self_(self),
      io_(io),
      clock_(clock),
      paths_(paths),
      joins_(joins),
      forwarder_(forwarder),
      retention_(backlog_time(plant)) {}

void Feeds::take_edition(const Plant& plant) {
  plant_ = &plant;
  retention_ = std::max(retention_, backlog_time(plant));
  index_.resize(plant.flows.size(), kNotHeld);
  streams_ = Streams(plant);
  ledger_.take_edition(plant);
}

// Every run's line is fetched, and then, once the lines can say where, their places in the feeds.
void Feeds::receive(std::span<const Run> runs, bool live) {
  constexpr std::size_t kLead = 8;
  if (!runs.empty() && runs.front().big) return receive_big(runs, live);
  const auto index_of = [&](const Run& run) { return index_[streams_.flow(run.stream)]; };
  const auto prefetch_store = [&](const Run& run) {
    if (index_of(run) == kNotHeld) return;
    const Line& line = lines_[index_of(run)];
    line.feed.prefetch_store(run);
    ledger_.prefetch_for(line.node, stamp_of(run));
  };
  for (const Run& run : runs) prefetch_feed(streams_.flow(run.stream));
  for (std::size_t at = 0; at < std::min(kLead, runs.size()); ++at) prefetch_store(runs[at]);
  for (std::size_t at = 0; at < runs.size(); ++at) {
    if (at + kLead < runs.size()) prefetch_store(runs[at + kLead]);
    const Run& run = runs[at];
    if (const std::uint32_t index = index_of(run); index != kNotHeld) {
      note_delivery(index, run, live);
      accept(index, run);
    } else {
      packets_unwanted_ += run.count;
    }
  }
}

void Feeds::receive_big(std::span<const Run> runs, bool live) {
  Copies copies(kMaxBatchDatagrams);
  for (const Run& run : runs) {
    if (const std::uint32_t index = index_[streams_.flow(run.stream)]; index != kNotHeld) {
      note_delivery(index, run, live);
      accept(index, run, &copies);
    } else {
      packets_unwanted_ += run.count;
    }
  }
  if (!copies.empty()) io_.hand_off([copies = std::move(copies)] { copies.make(); });
}

void Feeds::confirm(const Run& newest) {
  const std::uint32_t index = index_[streams_.flow(newest.stream)];
  if (index != kNotHeld && lines_[index].feed.number_of(newest.first) > lines_[index].feed.oldest())
    ledger_.note(lines_[index].node, stamp_of(newest), streams_.plane(newest.stream));
}

inline void Feeds::note_delivery(std::size_t index, const Run& run, bool live) {
  const Plane plane = streams_.plane(run.stream);
  Line& line = lines_[index];
  PacketNumber& delivered = line.delivered[static_cast<int>(plane)];
  const PacketNumber first = line.feed.number_of(run.first);
  // A run that is past use may have waited for so long that the time in its stamp has wrapped.
  if (first + run.count > line.feed.oldest()) ledger_.note(line.node, stamp_of(run), plane);
  if (live && first == delivered + 1) [[likely]] {
    delivered = delivered + run.count;
  } else {
    note_disorder(index, plane, {first, first + run.count}, live);
  }
}

void Feeds::loop_back(FlowId flow, const Run& run) {
  Line& line = lines_[index_[flow]];
  line.delivered.fill(line.feed.number_of(run.end() - 1));
  accept(index_[flow], run);
}

inline void Feeds::accept(std::size_t index, const Run& run, Copies* later) {
  Line& line = lines_[index];
  if (line.gapless && line.feed.number_of(run.first) - line.feed.newest() > 1) {
    line.gapless = false;
    held_[index].whole_to = line.feed.newest() + 1;
    check_at_[index] = {};
  }
  arrivals_[static_cast<int>(line.feed.store(run, later))] += run.count;
}

void Feeds::hold(LocalTime now, const Destination& destination, FlowId flow, FrameNumber from) {
  const PlantTime time = clock_.plant_time(now);
  const Packing& packing = packing_for(plant_->flows[flow]);
  const Cadence cadence(packing, *plant_, flow);
  const Nanos link_offset = destination.times().longest_from(time);
  const Nanos useful_for = link_offset + frame_period(destination.rate);
  const Nanos retention = useful_for + kept_past_use(packing.format());
  const PacketNumber first = std::clamp(packing.parts(from, destination.rate).first,
                                        cadence.next_after(time - retention), cadence.next_after(time));
  const bool fresh = index_[flow] == kNotHeld;
  if (fresh) open(flow, cadence, retention, first);
  const std::size_t index = index_[flow];
  Held& held = held_[index];
  if (useful_for > held.useful_for) {
    held.useful_for = useful_for;
    held.link_offset = link_offset;
    held.wanted_from = std::max(held.wanted_from, lines_[index].feed.oldest());
    lines_[index].feed.lengthen(retention);
  }
  held.shortest_offset = std::min(held.shortest_offset, link_offset);
  const PacketNumber had_from = held.wanted_from;

  held.on_one_plane += destination.planes.red != destination.planes.blue ? 1 : 0;
  if (fresh || held.shed) review_shedding(index, time, fresh);

  // A destination with a shorter link offset cannot wait for another's backfill to reach its frame.
  const bool overtakes =
      !fresh && !lines_[index].feed.has(first) && first < still_paced(held, time).end &&
      !backfill::comes_in_time(packing.packet_start(first) - packing.packet_start(held.backfill_from),
                               time - held.joined_at);
  bool asked = false;
  for (const Plane plane : kPlanes) {
    const StreamId stream = streams_.of(flow, plane);
    const bool joins = destination.planes.has(plane) && held.holds[static_cast<int>(plane)]++ == 0;
    asked |= joins || first < had_from;
    if (is_local(flow) || held.shed == plane) continue;
    if (joins) {
      joins_.join(stream, first.value);
      held.watches[static_cast<int>(plane)].joined_at = time;
    } else if (first < had_from) {
      joins_.request(stream, range_of(first, had_from));
    } else if (overtakes) {
      joins_.request(stream, {static_cast<std::uint32_t>(first.value)});
    }
  }
  if (!asked) return;

  if (std::exchange(lines_[index].gapless, false)) held.whole_to = lines_[index].feed.newest() + 1;
  if (first < had_from) held.wanted_from = held.whole_to = first;
  if (is_local(flow)) {
    const PacketRange range{static_cast<std::uint32_t>(first.value)};
    for (const Run& run : forwarder_.recall(streams_.of(flow, Plane::red), range)) loop_back(flow, run);
  }
  held.joined_at = time;
  held.backfill_from = first;
  held.backfill_to = fresh ? std::nullopt : std::optional(had_from);
  held.quiet_until = {};  // the next check works it out, once the join has left
  check_at_[index] = time + kShortestRetry;
}

void Feeds::release(const Destination& destination, FlowId flow) {
  Held& held = held_[index_[flow]];
  held.on_one_plane -= destination.planes.red != destination.planes.blue ? 1 : 0;
  for (const Plane plane : kPlanes) {
    if (destination.planes.has(plane) && --held.holds[static_cast<int>(plane)] == 0) {
      joins_.leave(streams_.of(flow, plane));
      stop_watching(index_[flow], plane);
    }
  }
  if (held.holds[0] + held.holds[1] == 0) close(index_[flow]);
}

// A frame that has yet to be captured is as secure as running programme, once the flow is coming.
bool Feeds::is_secure(LocalTime now, const Destination& destination, FlowId flow, FrameNumber frame) const {
  const Feed* feed = find(flow);
  if (feed == nullptr || feed->last_stored() == PacketNumber{}) return false;
  const PlantTime mended = clock_.plant_time(now) + held_[index_[flow]].round_trip;
  const FrameNumber last =
      is_local(flow) ? frame : std::max(frame, destination.times().first_due(mended) - 1);
  return feed->next_missing(feed->packing().parts(frame, destination.rate).first) >=
         std::min(feed->packing().parts(last, destination.rate).end,
                  std::max(feed->newest() + 1, expected_to(index_[flow], clock_.plant_time(now))));
}

std::optional<bool> Feeds::is_overdue(LocalTime now, FlowId flow) const {
  if (find(flow) == nullptr || is_local(flow)) return std::nullopt;
  return is_behind(index_[flow], clock_.plant_time(now));
}

// A frame's worth of picture or data comes in a burst, so only sound shows every slot.
bool Feeds::has_stood_still(LocalTime now, Nanos span) const {
  const PlantTime time = clock_.plant_time(now) - span;
  bool lacks_sound = false;
  bool lacks_bursts = false;
  bool has_bursts = false;
  for (std::size_t index = 0; index < held_.size(); ++index) {
    if (is_local(held_[index].flow)) continue;
    const bool is_sound = lines_[index].feed.packing().format().essence == Essence::audio;
    if (is_sound && !is_behind(index, time)) return false;
    (is_sound ? lacks_sound : is_behind(index, time) ? lacks_bursts : has_bursts) = true;
  }
  return lacks_sound || (lacks_bursts && !has_bursts);
}

bool Feeds::is_behind(std::size_t index, PlantTime time) const {
  return lines_[index].feed.newest() + 1 < expected_to(index, time);
}

PacketNumber Feeds::expected_to(std::size_t index, PlantTime now) const {
  return held_[index].cadence.next_after(sends_.latest_by(now - held_[index].transit - grace_));
}

Nanos Feeds::longest_round_trip() const {
  Nanos longest{0};
  for (const Held& held : held_) {
    if (!is_local(held.flow)) longest = std::max(longest, held.round_trip);
  }
  return longest;
}

const Packing& Feeds::packing_for(const Flow& flow) {
  const auto found = std::ranges::find(packings_, flow.format, &Packing::format);
  return found != packings_.end() ? *found : packings_.emplace_back(flow.format);
}

void Feeds::open(FlowId flow, const Cadence& cadence, Nanos retention, PacketNumber first) {
  index_[flow] = lines_.size();
  lines_.push_back({Feed(cadence.packing(), retention, first), plant_->flows[flow].node});
  held_.push_back({.flow = flow, .cadence = cadence, .wanted_from = first, .whole_to = first});
  check_at_.emplace_back();
}

void Feeds::close(std::size_t index) {
  repair_budget_.forgive(held_[index].flow);
  index_[held_.back().flow] = index;
  index_[held_[index].flow] = kNotHeld;
  const auto remove = [index](auto& items) {
    std::swap(items[index], items.back());
    items.pop_back();
  };
  remove(lines_);
  remove(held_);
  remove(check_at_);
}

void Feeds::count(const CounterSink& sink) const {
  sink("packets_stored", arrivals_[static_cast<int>(Arrival::stored)]);
  sink("packets_repeated", arrivals_[static_cast<int>(Arrival::repeated)]);
  sink("packets_late", arrivals_[static_cast<int>(Arrival::late)]);
  sink("packets_malformed", arrivals_[static_cast<int>(Arrival::malformed)]);
  sink("packets_unwanted", packets_unwanted_);
  sink("packets_asked_again", repairs_asked_);
  sink("second_planes_shed", planes_shed_);
  trust_.count(sink);
}

}  // namespace fabric
