#include "mesh/joins.h"

#include <bit>

#include "plant/timing.h"

namespace fabric {

Joins::Joins(const Plant& plant, ProcessId self, const Paths& paths, Trunks& trunks)
    : self_(self), streams_(plant), paths_(paths), trunks_(trunks), paths_version_(paths.version()) {
  take_edition(plant);
}

void Joins::take_edition(const Plant& plant) {
  plant_ = &plant;
  streams_ = Streams(plant);
  port_of_.resize(streams_.count(), kNotJoined);
  for (Upstream& upstream : upstreams_) upstream.joined.grow(streams_);
  while (upstreams_.size() < plant.processes[self_].ports.size()) upstreams_.push_back({StreamSet(streams_)});
}

Nanos Joins::round_trip_of(PortId port) const {
  const Port measured = paths_.measured(plant_->processes[self_].ports[port]);
  return inbound(*plant_, measured).steady + outbound(*plant_, measured).steady;
}

std::uint8_t Joins::port_toward(StreamId stream) const {
  return paths_.upstream(self_, streams_.flow(stream), streams_.plane(stream)).value_or(kNoPath);
}

void Joins::join(StreamId stream, std::optional<std::uint32_t> from) {
  add_join(stream, from);
  if (port_of_[stream] == kNoPath) return;
  Upstream& upstream = upstreams_[port_of_[stream]];
  const auto tail = upstream.left.extract(stream);
  if (!tail) return;
  if (upstream.unsent.rejoin() == 0) upstream.unsent.set_rejoin(next_rejoin_++);
  upstream.rejoined[stream] = {tail.mapped().until, upstream.unsent.rejoin()};
}

// Backfill is part of a tail too: it may answer a request from before the leave.
Run* Joins::drop_tails(LocalTime now, PortId port, std::span<Run> runs) {
  Run* const end = runs.data() + runs.size();
  if ((stirred_ & port_bit(port)) == 0) return end;
  const Tails& tails = upstreams_[port].rejoined;
  if (tails.empty()) return end;
  return std::remove_if(runs.data(), end, [&](const Run& run) {
    const auto tail = tails.find(run.stream);
    return tail != tails.end() && now < tail->second.until.value_or(LocalTime::max());
  });
}

void Joins::on_offer(PortId port, StreamId stream) {
  upstreams_[port].left.erase(stream);
  upstreams_[port].rejoined.erase(stream);
}

void Joins::on_rejoined(PortId port, std::uint32_t rejoin) {
  std::erase_if(upstreams_[port].rejoined, [&](const auto& tail) { return tail.second.rejoin == rejoin; });
}

void Joins::add_join(StreamId stream, std::optional<std::uint32_t> from) {
  const std::uint8_t port = port_of_[stream] = port_toward(stream);
  if (port == kNoPath) return;
  upstreams_[port].joined.add(stream);
  wire::Want& want = *message_with_room(port).add_wants();
  want.set_stream(stream);
  if (from) want.set_first(*from);
}

void Joins::leave(StreamId stream) {
  const std::uint8_t port = std::exchange(port_of_[stream], kNotJoined);
  if (port >= kNoPath) return;
  upstreams_[port].joined.remove(stream);
  // A receiver applies a message's leaves before its wants, so an unsent join must go first.
  if (upstreams_[port].unsent.wants_size() > 0) send(port);
  message_with_room(port).add_leaves(stream);
}

void Joins::request(StreamId stream, PacketRange range) {
  const std::uint8_t port = port_of_[stream];
  if (port >= kNoPath) return;
  wire::Want& want = *message_with_room(port).add_wants();
  want.set_stream(stream);
  want.set_first(range.first);
  want.set_count(range.count);
  want.set_repair(range.repair);
}

void Joins::follow_paths(const std::function<std::optional<std::uint32_t>(StreamId)>& resume) {
  if (std::exchange(paths_version_, paths_.version()) == paths_.version()) return;
  std::vector<StreamId> moved;
  for (StreamId stream = 0; stream < port_of_.size(); ++stream) {
    if (joined(stream) && port_of_[stream] != port_toward(stream)) moved.push_back(stream);
  }
  for (const StreamId stream : moved) leave(stream);
  for (const StreamId stream : moved) add_join(stream, resume(stream));  // it is playing, so a tail helps
}

wire::TrunkMessage& Joins::message_with_room(PortId port) {
  constexpr std::size_t kWantBytes = 18;
  constexpr std::size_t kLeaveBytes = 3;
  stirred_ |= port_bit(port);
  upstreams_[port].unrestated = upstreams_[port].joined.bytes().size();
  wire::TrunkMessage& message = upstreams_[port].unsent;
  const std::size_t size = (message.wants_size() + 1) * kWantBytes + message.leaves_size() * kLeaveBytes;
  if (size > trunks_.control_room(port)) send(port);
  return message;
}

void Joins::send(PortId port) {
  Upstream& upstream = upstreams_[port];
  wire::TrunkMessage& message = upstream.unsent;
  for (const StreamId stream : message.leaves()) {
    if (round_trip_of(port) > 0ns && !upstream.joined.has(stream)) upstream.left[stream] = {};
  }
  trunks_.send(port, message.wants_size() > 0 ? Lane::urgent : Lane::live, message);
}

void Joins::flush(LocalTime now) {
  for (PortMask ports = stirred_; ports != 0; ports &= ports - 1) {
    const PortId port = std::countr_zero(ports);
    // Leaves wait for the next hello, unless they may be what relieves an overload.
    const wire::TrunkMessage& unsent = upstreams_[port].unsent;
    if (unsent.wants_size() > 0 || (unsent.leaves_size() > 0 && !paths_.crowded().empty())) send(port);
    Upstream& upstream = upstreams_[port];
    const Nanos trip = round_trip_of(port);
    const auto is_over = [&](const auto& tail) {
      return tail.second.until <= now || tail.second.until > now + trip;
    };
    for (Tails* tails : {&upstream.left, &upstream.rejoined}) {
      for (auto& [stream, tail] : *tails) tail.until = tail.until.value_or(now + trip);
      std::erase_if(*tails, is_over);
    }
    if (unsent.leaves_size() == 0 && upstream.left.empty() && upstream.rejoined.empty())
      stirred_ &= ~port_bit(port);
  }
}

void Joins::restate(PortId port, wire::Hello& hello) {
  Upstream& upstream = upstreams_[port];
  if (upstream.unsent.leaves_size() > 0) send(port);
  const Bytes rest = upstream.joined.bytes().subspan(upstream.restated_to);
  Bytes part = rest.first(std::min(rest.size(), trunks_.control_room(port)));
  hello.set_first_byte(upstream.restated_to);
  hello.set_byte_count(part.size());
  upstream.unrestated -= std::min(upstream.unrestated, part.size());
  upstream.restated_to = part.size() == rest.size() ? 0 : upstream.restated_to + part.size();
  while (!part.empty() && part.back() == 0) part = part.first(part.size() - 1);
  hello.mutable_joined()->assign(part.begin(), part.end());
}

}  // namespace fabric
