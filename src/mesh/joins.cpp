#include "mesh/joins.h"

#include <bit>

#include "base/time/rate.h"
#include "plant/narrow.h"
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

void Joins::join(StreamId stream, std::optional<std::uint32_t> from, std::uint16_t trip_ms) {
  add_join(stream, from, trip_ms);
  if (port_of_[stream] == kNoPath) return;
  Upstream& upstream = upstreams_[port_of_[stream]];
  if (upstream.left.erase(stream) == 0 || rehearsing_) return;
  upstream.rejoined[stream] = number_of(upstream.unsent);
}

std::uint32_t Joins::number_of(wire::TrunkMessage& message) {
  while (message.number() == 0) message.set_number(++last_number_);
  return message.number();
}

// Backfill is part of a tail too: it may answer a request from before the leave.
Run* Joins::drop_tails(PortId port, std::span<Run> runs) {
  Run* const end = runs.data() + runs.size();
  if (!old_ports_.empty()) [[unlikely]]
    finish_moves(port, runs);
  if ((stirred_ & port_bit(port)) == 0) return end;
  const Tails& tails = upstreams_[port].rejoined;
  if (tails.empty()) return end;
  return std::remove_if(runs.data(), end, [&](const Run& run) { return tails.contains(run.stream); });
}

std::optional<PortId> Joins::steady_port(StreamId stream) const {
  const std::uint8_t port = port_of_[stream];
  if (port >= kNoPath || upstreams_[port].rejoined.contains(stream)) return std::nullopt;
  return port;
}

void Joins::on_offer(PortId port, StreamId stream) {
  upstreams_[port].left.erase(stream);
  upstreams_[port].rejoined.erase(stream);
}

void Joins::on_answer(PortId port, std::uint32_t number) {
  for (Tails* tails : {&upstreams_[port].left, &upstreams_[port].rejoined})
    std::erase_if(*tails, [&](const auto& tail) { return wrapped_lead(number, tail.second) >= 0; });
}

void Joins::add_join(StreamId stream, std::optional<std::uint32_t> from, std::uint16_t trip_ms) {
  const std::uint8_t port = port_of_[stream] = port_toward(stream);
  if (port == kNoPath) return;
  upstreams_[port].joined.add(stream);
  wire::Want& want = *message_with_room(port).add_wants();
  want.set_stream(stream);
  if (from) want.set_first(*from);
  want.set_trip_ms(trip_ms);
}

void Joins::leave(StreamId stream) {
  leave_old_port(stream);
  leave_port(stream, std::exchange(port_of_[stream], kNotJoined));
}

void Joins::leave_old_port(StreamId stream) {
  if (const auto old = old_ports_.extract(stream)) leave_port(stream, old.mapped());
}

void Joins::leave_port(StreamId stream, std::uint8_t port) {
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
  want.set_trip_ms(range.trip_ms);
}

void Joins::follow_paths(const std::function<std::optional<std::uint32_t>(StreamId)>& resume) {
  if (std::exchange(paths_version_, paths_.version()) == paths_.version()) return;
  std::vector<StreamId> moved;
  for (StreamId stream = 0; stream < port_of_.size(); ++stream) {
    if (!joined(stream)) continue;
    if (!old_ports_.empty() && !is_a_way(stream, old_port(stream))) leave_old_port(stream);
    if (port_of_[stream] != port_toward(stream)) moved.push_back(stream);
  }
  for (const StreamId stream : moved) move_off(stream);
  for (const StreamId stream : moved) add_join(stream, resume(stream));  // it is playing, so a tail helps
}

std::uint8_t Joins::old_port(StreamId stream) const {
  const auto found = old_ports_.find(stream);
  return found == old_ports_.end() ? kNotJoined : found->second;
}

// Only a shortest way will do: a neighbour on any other may have joined the stream here, and it would circle.
bool Joins::is_a_way(StreamId stream, std::uint8_t port) const {
  return port < kNoPath && paths_.is_a_way_to(self_, port, streams_.flow(stream), streams_.plane(stream));
}

// A stream that moves again before it has come keeps the way that delivers.
void Joins::move_off(StreamId stream) {
  const std::uint8_t port = port_of_[stream];
  if (!is_a_way(stream, port) || !old_ports_.try_emplace(stream, port).second) leave_port(stream, port);
  if (old_port(stream) == port_toward(stream)) old_ports_.erase(stream);
}

// The tail of an earlier join on this port is no sign, since a hole follows it.
void Joins::finish_moves(PortId port, std::span<const Run> runs) {
  for (const Run& run : runs) {
    if (port_of_[run.stream] == port && !upstreams_[port].left.contains(run.stream))
      leave_old_port(run.stream);
  }
}

wire::TrunkMessage& Joins::message_with_room(PortId port) {
  constexpr std::size_t kWantBytes = 21;
  constexpr std::size_t kLeaveBytes = 3;
  stirred_ |= port_bit(port);
  upstreams_[port].unrestated = upstreams_[port].joined.bytes().size();
  wire::TrunkMessage& message = upstreams_[port].unsent;
  const std::size_t size = (message.wants_size() + 1) * kWantBytes + message.leaves_size() * kLeaveBytes;
  if (size > trunks_.control_room(port)) send(port);
  return message;
}

void Joins::send(PortId port, int least_repeats) {
  Upstream& upstream = upstreams_[port];
  wire::TrunkMessage& message = upstream.unsent;
  for (const StreamId stream : message.leaves()) {
    if (upstream.joined.has(stream)) continue;
    upstream.left[stream] = number_of(message);
    upstream.rejoined.erase(stream);
  }
  const int repeats = std::max(
      least_repeats, backfill::repeats_on(paths_, self_, plant_->processes[self_].ports[port]).count);
  if (repeats > 0 && message.wants_size() > 0) {
    number_of(message);
    // A leave that came again could undo a later join.
    upstream.repeats.emplace_back(Repeat{.message = message, .left = repeats}).message.clear_leaves();
  }
  trunks_.send(port, message.wants_size() > 0 ? Lane::urgent : Lane::live, message);
}

// A repair shows loss before it can be measured, and a take's first frames have time for few tries.
void Joins::send_wants(LocalTime now, PortId port) {
  constexpr Nanos kStarting = 1s;  // what is missing so soon may never have been sent
  Upstream& upstream = upstreams_[port];
  upstream.first_wanted = upstream.first_wanted.value_or(now);
  const auto& wants = upstream.unsent.wants();
  if (abs(now - *upstream.first_wanted) > kStarting &&
      std::ranges::any_of(wants, [](const wire::Want& want) { return want.has_first() && !want.repair(); }))
    upstream.fetched_at = now;
  const bool fetching =
      upstream.fetched_at && abs(now - *upstream.fetched_at) < backfill::kAtOnce + 2 * round_trip_of(port);
  send(port, fetching && paths_.crowded().empty() && std::ranges::any_of(wants, &wire::Want::repair) ? 1 : 0);
}

void Joins::send_repeats(LocalTime now, PortId port) {
  const Nanos gap = backfill::repeats_on(paths_, self_, plant_->processes[self_].ports[port]).gap;
  for (Repeat& repeat : upstreams_[port].repeats) {
    repeat.sent = repeat.sent.value_or(now);
    for (; repeat.left > 0 && abs(now - *repeat.sent) >= gap; --repeat.left, repeat.sent = now) {
      wire::TrunkMessage copy = repeat.message;
      trunks_.send(port, Lane::urgent, copy);
    }
  }
  std::erase_if(upstreams_[port].repeats, [](const Repeat& repeat) { return repeat.left == 0; });
}

// No time ends a tail, since the link may have grown. The answer may be lost, so it is asked for again.
void Joins::ask_again(LocalTime now, PortId port) {
  constexpr Nanos kTimeToAnswer = 2ms;  // so that it comes before the answer to a node's first repair
  Upstream& upstream = upstreams_[port];
  if (upstream.rejoined.empty()) return upstream.asked_at.reset();
  upstream.asked_at = upstream.asked_at.value_or(now);
  if (abs(now - *upstream.asked_at) < round_trip_of(port) / 2 + kTimeToAnswer) return;
  upstream.asked_at = now;
  wire::TrunkMessage question;
  number_of(question);
  trunks_.send(port, Lane::urgent, question);
}

void Joins::flush(LocalTime now) {
  for (PortMask ports = stirred_; ports != 0; ports &= ports - 1) {
    const PortId port = std::countr_zero(ports);
    const Upstream& upstream = upstreams_[port];
    // Leaves wait for the next hello, unless they may be what relieves an overload, or makes room on a
    // narrow link.
    const wire::TrunkMessage& unsent = upstream.unsent;
    if (unsent.wants_size() > 0) send_wants(now, port);
    if (unsent.leaves_size() > 0 &&
        (!paths_.crowded().empty() ||
         is_narrow(*plant_, streams_.flow(unsent.leaves(0)),
                   plant_->links[plant_->processes[self_].ports[port].link].capacity)))
      send(port);
    if (!upstream.repeats.empty()) send_repeats(now, port);
    ask_again(now, port);
    if (unsent.leaves_size() == 0 && upstream.repeats.empty() && upstream.rejoined.empty())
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
