#include "node/core/feeds.h"

#include <algorithm>

namespace fabric {

Feeds::Feeds(const Plant& plant, ProcessId self, const Clock& clock, const Paths& paths, Joins& joins,
             Forwarder& forwarder)
    : index_(plant.flows.size(), kNotHeld),
      streams_(plant),
      ledger_(plant),
      plant_(&plant),
      self_(self),
      clock_(clock),
      paths_(paths),
      joins_(joins),
      forwarder_(forwarder),
      retention_(backlog_time(plant)) {}

void Feeds::replant(const Plant& plant) {
  plant_ = &plant;
  index_.resize(plant.flows.size(), kNotHeld);
  streams_ = Streams(plant);
  ledger_.replant(plant);
}

// Each packet's line is fetched well ahead of it, and then, once the line can say where, its place in the
// feed.
void Feeds::receive(std::span<const TrunkPacket> packets, bool live) {
  constexpr std::size_t kLead = 12;
  const auto index_at = [&](std::size_t at) {
    return at < packets.size() ? index_[streams_.flow(packets[at].stream)] : kNotHeld;
  };
  for (std::size_t ahead = 0; ahead < packets.size() + 2 * kLead; ++ahead) {
    if (const std::uint32_t index = index_at(ahead); index != kNotHeld) __builtin_prefetch(&lines_[index], 1);
    if (const std::uint32_t index = index_at(ahead - kLead); index != kNotHeld) {
      const Feed& feed = lines_[index].feed;
      const PacketNumber number = feed.number_of(wire::rtp_sequence(packets[ahead - kLead].data));
      if (number > feed.newest() || !live) feed.expect_store(number);
    }
    if (ahead < 2 * kLead) continue;

    const TrunkPacket& packet = packets[ahead - 2 * kLead];
    const std::uint32_t index = index_at(ahead - 2 * kLead);
    if (index == kNotHeld) {
      ++packets_unwanted_;
      continue;
    }
    const PacketNumber number = lines_[index].feed.number_of(wire::rtp_sequence(packet.data));
    const Plane plane = streams_.plane(packet.stream);
    PacketNumber& delivered = lines_[index].delivered[static_cast<int>(plane)];
    if (!live) {
      plane_loss_.note_backfill(streams_.flow(packet.stream), plane, delivered, number);
    } else if (number == delivered + 1) [[likely]] {
      delivered = number;
    } else {
      delivered = plane_loss_.note_jump(streams_.flow(packet.stream), plane, delivered, number);
    }
    accept(index, number, packet.bytes());
  }
}

void Feeds::loop_back(FlowId flow, Bytes packet) {
  Line& line = lines_[index_[flow]];
  const PacketNumber number = line.feed.number_of(wire::rtp_sequence(packet.data()));
  line.delivered = {number, number};
  accept(index_[flow], number, packet);
}

inline void Feeds::accept(std::size_t index, PacketNumber number, Bytes packet) {
  Line& line = lines_[index];
  if (line.feed.has(number)) {
    ++arrivals_[static_cast<int>(Arrival::repeated)];
    return;
  }
  if (line.gapless && number - line.feed.newest() > 1) {
    line.gapless = false;
    held_[index].whole_to = line.feed.newest() + 1;
    check_at_[index] = {};
  }
  ++arrivals_[static_cast<int>(line.feed.store(number, packet, ledger_))];
}

void Feeds::hold(LocalTime now, const Destination& destination, FlowId flow, FrameNumber from) {
  const PlantTime time = clock_.plant_time(now);
  FeedShelf& shelf = shelf_for(plant_->flows[flow]);
  const Cadence cadence(shelf.packing(), *plant_, flow);
  const PacketNumber first = std::clamp(shelf.packing().parts(from, destination.rate).first,
                                        cadence.next_after(time - retention_), cadence.next_after(time));
  const bool fresh = index_[flow] == kNotHeld;
  if (fresh) open(flow, cadence, shelf, first);
  const std::size_t index = index_[flow];
  Held& held = held_[index];
  if (fresh) held.opened_at = time;
  held.useful_for = std::max(held.useful_for, destination.link_offset + frame_period(destination.rate));
  const PacketNumber had_from = held.wanted_from;

  bool asked = false;
  for (const Plane plane : kPlanes) {
    const StreamId stream = streams_.of(flow, plane);
    const bool joins = destination.planes.has(plane) && held.holds[static_cast<int>(plane)]++ == 0;
    asked |= joins || first < had_from;
    if (is_local(flow)) continue;
    if (joins) {
      joins_.join(stream, first.value);
    } else if (first < had_from) {
      joins_.request(stream, range_of(first, had_from));
    }
  }
  if (!asked) return;

  if (first < had_from) {
    held.wanted_from = held.whole_to = first;
    lines_[index].gapless = false;
  }
  if (is_local(flow)) {
    const PacketRange range{static_cast<std::uint16_t>(first.value)};
    for (const Bytes packet : forwarder_.recall(streams_.of(flow, Plane::red), range))
      loop_back(flow, packet);
  }
  held.joined_at = time;
  held.quiet_until = {};  // the next check works it out, once the join has left
  check_at_[index] = time + kShortestRetry;
}

void Feeds::release(const Destination& destination, FlowId flow) {
  Held& held = held_[index_[flow]];
  for (const Plane plane : kPlanes) {
    if (destination.planes.has(plane) && --held.holds[static_cast<int>(plane)] == 0) {
      joins_.leave(streams_.of(flow, plane));
      lines_[index_[flow]].delivered[static_cast<int>(plane)] = {};
    }
  }
  if (held.holds[0] + held.holds[1] == 0) close(index_[flow]);
}

FeedShelf& Feeds::shelf_for(const Flow& flow) {
  const std::size_t data_bytes = flow.input || flow.spare ? kMaxDataBytes : kGeneratedDataBytes;
  const auto found = std::ranges::find_if(shelves_, [&](const FeedShelf& shelf) {
    return shelf.packing().format() == flow.format &&
           (flow.format.essence != Essence::data || shelf.packing().unit_bytes() == data_bytes);
  });
  return found != shelves_.end() ? *found : shelves_.emplace_back(flow.format, retention_, data_bytes);
}

void Feeds::open(FlowId flow, const Cadence& cadence, FeedShelf& shelf, PacketNumber first) {
  index_[flow] = lines_.size();
  lines_.push_back({Feed(shelf, first)});
  held_.push_back({.flow = flow, .cadence = cadence, .wanted_from = first, .whole_to = first});
  check_at_.emplace_back();
}

void Feeds::close(std::size_t index) {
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

Protection Feeds::protection(LocalTime now, const Destination& destination, FlowId flow) const {
  if (index_[flow] == kNotHeld) return Protection::none;
  const PlantTime time = clock_.plant_time(now);
  const auto protects = [&](Plane plane) {
    return destination.planes.has(plane) && would_carry(index_[flow], plane, destination.link_offset, time);
  };
  const auto planes = static_cast<Protection>(std::ranges::count_if(kPlanes, protects));
  return lines_[index_[flow]].planes_meet ? std::min(planes, Protection::single) : planes;
}

void Feeds::count(const CounterSink& sink) const {
  sink("packets_stored", arrivals_[static_cast<int>(Arrival::stored)]);
  sink("packets_repeated", arrivals_[static_cast<int>(Arrival::repeated)]);
  sink("packets_late", arrivals_[static_cast<int>(Arrival::late)]);
  sink("packets_malformed", arrivals_[static_cast<int>(Arrival::malformed)]);
  sink("packets_unwanted", packets_unwanted_);
  sink("packets_asked_again", repairs_asked_);
  plane_loss_.count(sink);
}

}  // namespace fabric
