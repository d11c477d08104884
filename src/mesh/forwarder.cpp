#include "mesh/forwarder.h"

#include "base/time/rate.h"
#include "plant/timing.h"

namespace fabric {

Forwarder::Forwarder(const Plant& plant, ProcessId self, const Paths& paths, Trunks& trunks, Joins& joins,
                     LocalTime now)
    : backlog_(0ns, kLatestFrame),
      keepers_(self, paths),
      paths_(paths),
      trunks_(trunks),
      joins_(joins),
      plant_(&plant),
      self_(self),
      relays_(plant.processes[self].role == Role::router),
      streams_(plant) {
  take_edition(now, plant);
}

void Forwarder::take_edition(LocalTime now, const Plant& plant) {
  plant_ = &plant;
  streams_ = Streams(plant);
  keepers_.take_edition(plant);
  fanouts_.grow(streams_);
  asked_.grow(streams_);
  quotas_.grow(streams_);
  expected_.grow(streams_);
  for (Downstream& downstream : downstreams_) {
    downstream.joined.grow(streams_);
    downstream.deferred.grow(streams_);
  }
  if (backlog_time(plant) > retention_) lengthen_backlog();
  for (const Port& port : std::span(plant.processes[self_].ports).subspan(downstreams_.size())) {
    const Link& link = plant.links[port.link];
    downstreams_.push_back({.joined = StreamSet(streams_),
                            .deferred = StreamSet(streams_),
                            .planes = link.media ? link.planes : PlaneSet{false, false},
                            .capacity = link.capacity,
                            .drained_at = now});
  }
}

// A message that a later one has overtaken may still add a stream, since the next hello removes it if need
// be.
void Forwarder::on_message(LocalTime now, PortId port, const wire::TrunkMessage& message) {
  Downstream& downstream = downstreams_[port];
  if (message.sequence() > downstream.sequence) {
    for (const StreamId stream : message.leaves()) {
      if (stream < streams_.count() && !is_on_offer(port, stream)) unsubscribe(port, stream);
    }
    if (message.has_hello()) on_restatement(port, message.hello());
  }
  if (!is_repeat(now, downstream, message.number())) {
    for (const wire::Want& want : message.wants()) on_want(now, port, want);
  }
  for (const StreamId stream : message.resumed()) {
    if (relays_ && stream < streams_.count() && joins_.comes_from(stream, port)) await_resumed(now, stream);
  }
  if (message.wants_size() > 0) downstream.sequence = std::max(downstream.sequence, message.sequence());
  if (message.number() == 0) return;
  wire::TrunkMessage reply;
  reply.set_answered(message.number());
  // Ahead of any backfill. The answer to leaves alone need wake nobody.
  trunks_.send(port, message.wants_size() == 0 && message.leaves_size() > 0 ? Lane::live : Lane::urgent,
               reply);
}

// Not for long, since a neighbour that restarts numbers its messages afresh.
bool Forwarder::is_repeat(LocalTime now, Downstream& downstream, std::uint32_t number) {
  constexpr std::size_t kMostNumbers = 256;
  if (number == 0) return false;
  auto& numbers = downstream.numbers;
  while (numbers.size() >= kMostNumbers ||
         (!numbers.empty() && abs(now - numbers.front().first) > backfill::kAtOnce))
    numbers.pop_front();
  if (std::ranges::any_of(numbers, [&](const auto& each) { return each.second == number; })) return true;
  numbers.emplace_back(now, number);
  return false;
}

bool Forwarder::may_carry(StreamId stream, PortId port) const {
  if (stream >= streams_.count()) return false;
  const bool has_it = relays_ || plant_->flows[streams_.flow(stream)].node == self_;
  return has_it && downstreams_[port].planes.has(streams_.plane(stream));
}

void Forwarder::on_want(LocalTime now, PortId port, const wire::Want& want) {
  Downstream& downstream = downstreams_[port];
  const StreamId stream = want.stream();
  if (!may_carry(stream, port) || want.count() > PacketRange::kLongest ||
      downstream.requests.size() >= kMaxRequests) {
    ++wants_refused_;
    return;
  }
  const bool fresh = !downstream.joined.has(stream);
  subscribe(port, stream);
  if (fresh && want.has_first() && comes_in_order(port, stream))
    begin_catching_up(now, port, stream, want.first());
  const Nanos trip = std::min<Nanos>(want.trip_ms() * 1ms + joins_.round_trip_of(port), longest_round_trip());
  PacketRange range{want.first(), want.count(), want.repair(), static_cast<std::uint16_t>(trip / 1ms)};
  if (range.repair && !trim_repair(now, port, stream, range)) return;
  if (relays_ && !joins_.joined(stream)) {
    join_upstream(now, stream, want.has_first() ? std::optional(range) : std::nullopt, port_bit(port));
  } else if (want.has_first() && !fresh && downstream.behind.contains(stream)) {
    ask_while_behind(port, {stream, range, now});
  } else if (want.has_first() && !downstream.deferred.has(stream)) {
    if (!range.repair || !is_queued(port, stream, range)) enqueue(downstream, {stream, range, now});
  }
}

void Forwarder::join_upstream(LocalTime now, StreamId stream, std::optional<PacketRange> past,
                              PortMask waiting) {
  keepers_.note(streams_.flow(stream), streams_.plane(stream));
  past ? joins_.join(stream, past->first, past->trip_ms) : joins_.join(stream, std::nullopt);
  await(now, stream, waiting);
  asked_[stream].range = past;
}

void Forwarder::join_early(LocalTime now, StreamId stream, std::uint32_t first) {
  joined_early_.emplace_back(now, stream);
  ++expected_[stream];
  if (!joins_.joined(stream)) {
    join_upstream(now, stream, PacketRange{first}, 0);
    ++early_joins_;
  } else if (now - asked_[stream].at < longest_round_trip()) {
    // It may have just been joined for a destination that needs less of the past.
    const auto missing = backlog_.find(fanouts_[stream].chain, PacketRange{first}).missing;
    if (missing) ask_upstream(now, 0, stream, *missing);
  }
}

void Forwarder::offer(LocalTime now, PortId port, StreamId stream, std::uint32_t first) {
  if (!may_carry(stream, port)) return;
  // On a narrow link, a second copy of what is flowing would hold up the takes that need theirs.
  const Downstream& downstream = downstreams_[port];
  if (downstream.joined.has(stream) && comes_in_order(port, stream)) return;
  wire::Want want;
  want.set_stream(stream);
  want.set_first(first);
  on_want(now, port, want);
  offered_[{port, stream}] = {now, downstream.behind.contains(stream)};
  downstreams_[port].offers.add_offered(stream);
  announce_if_full(port);
}

// Every router below must pass that backfill on unasked, or its nodes find a hole and distrust the plane.
void Forwarder::await_resumed(LocalTime now, StreamId stream) {
  await(now, stream, fanouts_[stream].ports);
  for (PortMask ports = fanouts_[stream].ports; ports != 0; ports &= ports - 1) {
    const PortId port = std::countr_zero(ports);
    if (plant_->processes[port_of(port).peer].role != Role::router) continue;
    downstreams_[port].offers.add_resumed(stream);
    announce_if_full(port);
  }
}

void Forwarder::announce_if_full(PortId port) {
  constexpr std::size_t kOfferBytes = 5;
  const wire::TrunkMessage& offers = downstreams_[port].offers;
  if ((offers.offered_size() + offers.resumed_size() + 1) * kOfferBytes > trunks_.control_room(port))
    announce_offers(port);
}

void Forwarder::announce_offers(PortId port) {
  wire::TrunkMessage& offers = downstreams_[port].offers;
  if (offers.offered_size() + offers.resumed_size() > 0) trunks_.send(port, Lane::urgent, offers);
}

void Forwarder::on_restatement(PortId port, const wire::Hello& hello) {
  const Bytes known = downstreams_[port].joined.bytes();
  const std::size_t end = std::min(std::size_t{hello.first_byte()} + hello.byte_count(), known.size());
  for (std::size_t at = hello.first_byte(); at < end; ++at) {
    const std::size_t index = at - hello.first_byte();
    const std::uint8_t stated = index < hello.joined().size() ? hello.joined()[index] : 0;
    for (unsigned changed = stated ^ known[at]; changed != 0; changed &= changed - 1) {
      const int bit = std::countr_zero(changed);
      const StreamId stream = 8 * at + bit;
      if ((stated >> bit & 1) == 0) {
        if (!is_on_offer(port, stream)) unsubscribe(port, stream);
      } else if (may_carry(stream, port)) {
        subscribe(port, stream);
        if (relays_ && !joins_.joined(stream)) joins_.join(stream, std::nullopt);
      }
    }
  }
}

// A packet is past every due time one frame short of the backlog time, even if it came here with no delay.
void Forwarder::lengthen_backlog() {
  retention_ = backlog_time(*plant_);
  backlog_.lengthen(retention_ - frame_period(plant_->house_rate) * 3 / 4);
  if (!relays_ || downstreams_.empty()) return;
  for (StreamId stream = 0; stream < streams_.count(); ++stream) {
    if (joins_.joined(stream)) make_room_for(stream);
  }
}

void Forwarder::stand_by(std::vector<StreamId> streams) {
  std::ranges::sort(streams);
  for (const StreamId stream : std::exchange(standby_, std::move(streams))) leave_if_unwanted(stream);
  for (const StreamId stream : standby_) {
    make_room_for(stream);
    if (!joins_.joined(stream)) joins_.join(stream, std::nullopt);
  }
}

void Forwarder::make_room_for(StreamId stream) {
  keepers_.note(streams_.flow(stream), streams_.plane(stream));
  const Format& format = plant_->flows[streams_.flow(stream)].format;
  set_quota(stream,
            scale_ceil(packets_per_frame(format), retention_.count(), frame_period(format.rate).count()));
}

void Forwarder::set_ports(StreamId stream, PortMask ports) {
  if (std::exchange(fanouts_[stream].ports, ports) != ports && relays_ &&
      plant_->flows[streams_.flow(stream)].format.big())
    kernel_.set_ports(stream, ports);
}

void Forwarder::subscribe(PortId port, StreamId stream) {
  if (relays_ && fanouts_[stream].ports == 0) make_room_for(stream);
  if (!downstreams_[port].joined.has(stream)) {
    confirmations_.repeat(stream, port);
    downstreams_[port].load += bit_rate(stream);
  }
  set_ports(stream, fanouts_[stream].ports | port_bit(port));
  downstreams_[port].joined.add(stream);
}

void Forwarder::unsubscribe(PortId port, StreamId stream) {
  set_ports(stream, fanouts_[stream].ports & ~port_bit(port));
  if (downstreams_[port].joined.has(stream)) downstreams_[port].load -= bit_rate(stream);
  fanouts_[stream].behind &= ~port_bit(port);
  downstreams_[port].behind.erase(stream);
  downstreams_[port].joined.remove(stream);
  downstreams_[port].deferred.remove(stream);
  downstreams_[port].paced.erase(stream);
  leave_if_unwanted(stream);
}

void Forwarder::leave_if_unwanted(StreamId stream) {
  if (!relays_ || fanouts_[stream].ports != 0 || std::as_const(expected_)[stream] != 0 ||
      std::ranges::binary_search(standby_, stream))
    return;
  joins_.leave(stream);
  asked_[stream] = {};  // or a later request would wait for an answer that has been and gone
  set_quota(stream, 0);
  fanouts_[stream] = {};  // so that a later join's backlog is not taken to have arrived
}

void Forwarder::set_quota(StreamId stream, std::uint32_t packets) {
  quota_ += std::uint64_t{packets} - std::exchange(quotas_[stream], packets);
  largest_quota_ = std::max(largest_quota_, quota_);
}

// The backlog time is longer than a packet is kept, which leaves room for backfill and short stalls.
void Forwarder::expire(LocalTime now) {
  constexpr std::uint64_t kSparePackets = 4096;
  constexpr std::uint64_t kBackfillOneIn = 8;  // where only that is kept, and the rest is a near hop away
  keepers_.review(now);
  confirmations_.expire(now);
  const std::uint64_t quota =
      keepers_.ports_kept() > 0 || any_behind_ ? largest_quota_ : largest_quota_ / kBackfillOneIn;
  relays_ ? backlog_.expire(now, quota + kSparePackets) : backlog_.expire(now);
  std::erase_if(offered_, [&](const auto& each) { return abs(now - each.second.at) > longest_round_trip(); });
  for (; !joined_early_.empty() && abs(now - joined_early_.front().first) > longest_round_trip();
       joined_early_.pop_front()) {
    --expected_[joined_early_.front().second];
    leave_if_unwanted(joined_early_.front().second);
  }
}

void Forwarder::drop_subscriptions(PortId port) {
  Downstream& downstream = downstreams_[port];
  for (StreamId stream = 0; stream < streams_.count(); ++stream) {
    if (downstream.joined.has(stream)) unsubscribe(port, stream);
  }
  downstream.requests.clear();
  downstream.sequence = 0;
}

std::optional<std::uint32_t> Forwarder::resume(LocalTime now, StreamId stream) {
  if (!relays_) return std::nullopt;
  keepers_.note(streams_.flow(stream), streams_.plane(stream));
  // What was asked of the old path may not have come, and now never will.
  const auto unanswered =
      now - asked_[stream].at < longest_round_trip() ? asked_[stream].range : std::nullopt;
  await_resumed(now, stream);
  auto next = passed_to(now, stream);
  if (!next) next = backlog_.next_sequence(fanouts_[stream].chain);
  return unanswered && (!next || wrapped_lead(unanswered->first, *next) < 0) ? unanswered->first : next;
}

std::optional<std::uint32_t> Forwarder::passed_to(LocalTime now, StreamId stream) const {
  const Fanout& fanout = fanouts_[stream];
  const Nanos age{std::int64_t{coarse(now) - fanout.passed_at} << kCoarseShift};
  const std::optional<std::uint32_t> by_kernel = kernel_.passed_to(now, stream, retention_);
  if (fanout.passed_at == 0 || age >= retention_) return by_kernel;
  return by_kernel && wrapped_lead(*by_kernel, fanout.passed_to) > 0 ? by_kernel : fanout.passed_to;
}

void Forwarder::count(const CounterSink& sink) const {
  sink("backlog_requests_answered", requests_answered_);
  sink("backlog_requests_expired", requests_expired_);
  sink("backlog_packets_repeated", packets_repeated_);
  sink("backlog_ports_kept", keepers_.ports_kept());
  sink("joins_ahead", early_joins_);
  sink("joins_refused", wants_refused_);
  if (relays_) kernel_.count(sink);
}

}  // namespace fabric
