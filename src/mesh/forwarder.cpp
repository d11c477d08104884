#include "mesh/forwarder.h"

#include "base/io/sabotage.h"
#include "base/time/rate.h"
#include "plant/timing.h"

namespace fabric {
namespace {

// One salvo's joins reach a router within about this, and need only one answer from upstream.
constexpr Nanos kSameRequest = 4ms;
constexpr Nanos kSameRepair = 2ms;  // under the time between a node's tries

constexpr std::size_t kMaxRequests = 1 << 16;  // waiting on one port

std::uint64_t bytes_in(Nanos time, std::int64_t bits_per_second) {
  return static_cast<std::uint64_t>(std::chrono::duration<double>(time).count() *
                                    static_cast<double>(bits_per_second) / 8);
}

}  // namespace

Forwarder::Forwarder(const Plant& plant, ProcessId self, const Paths& paths, Trunks& trunks, Joins& joins,
                     LocalTime now)
    : backlog_(0ns),
      keepers_(self, paths),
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

void Forwarder::forward_backlog(LocalTime now, const Run& run, const BufferHold& hold) {
  const StreamId stream = run.stream;
  backlog_.keep(now, hold);
  backlog_.add(fanouts_[stream].chain, run, false);
  for (PortMask ports = asked_[stream].ports & fanouts_[stream].ports; ports != 0; ports &= ports - 1) {
    const PortId port = std::countr_zero(ports);
    if (has_room(port)) {
      trunks_.backlog(port).add(run);
    } else {
      defer(downstreams_[port], run);
    }
  }
}

// Several upstream links can fill a downstream one, so relayed backfill waits its turn like any other.
void Forwarder::defer(Downstream& downstream, const Run& run) {
  Request* last = downstream.requests.empty() ? nullptr : &downstream.requests.back();
  if (last != nullptr && last->stream == run.stream && last->range.count != 0 &&
      last->range.count < PacketRange::kLongest - run.count &&
      last->range.offset(run.first) == last->range.count) {
    last->range.count += run.count;
  } else if (downstream.requests.size() < kMaxRequests) {
    downstream.requests.push_back({run.stream, {run.first, run.count}, downstream.drained_at});
    downstream.deferred.add(run.stream);
  } else {
    ++requests_expired_;
  }
}

bool Forwarder::has_room(PortId port) const {
  return trunks_.bytes_sent(port) < downstreams_[port].allowance || SABOTAGED("backfill-floods");
}

// A message that a later one has overtaken may still add a stream, since the next hello removes it if need
// be.
void Forwarder::on_message(LocalTime now, PortId port, const wire::TrunkMessage& message) {
  Downstream& downstream = downstreams_[port];
  if (message.sequence() > downstream.sequence) {
    for (const StreamId stream : message.leaves()) {
      if (stream < streams_.count() && !offered_.contains({port, stream})) unsubscribe(port, stream);
    }
    if (message.has_hello()) on_restatement(port, message.hello());
  }
  for (const wire::Want& want : message.wants()) on_want(now, port, want);
  if (message.wants_size() > 0) downstream.sequence = std::max(downstream.sequence, message.sequence());
  if (message.rejoin() == 0) return;
  wire::TrunkMessage reply;
  reply.set_rejoined(message.rejoin());
  trunks_.send(port, Lane::urgent, reply);  // ahead of the backfill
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
  subscribe(port, stream);
  const PacketRange range{want.first(), want.count(), want.repair()};
  if (relays_ && !joins_.joined(stream)) {
    join_upstream(now, stream, want.has_first() ? std::optional(range.first) : std::nullopt, port_bit(port));
  } else if (want.has_first() && !downstream.deferred.has(stream)) {
    if (!range.repair || !is_queued(port, stream, range)) downstream.requests.push_back({stream, range, now});
  }
}

// A node asks again and again for backfill that is waiting its turn, and second answers would hold up later
// joins.
bool Forwarder::is_queued(PortId port, StreamId stream, PacketRange repair) const {
  return std::ranges::any_of(downstreams_[port].requests, [&](const Request& each) {
    return each.stream == stream && !each.range.repair && each.range.contains(repair.first);
  });
}

void Forwarder::join_upstream(LocalTime now, StreamId stream, std::optional<std::uint32_t> first,
                              PortMask waiting) {
  keepers_.note(streams_.flow(stream), streams_.plane(stream));
  joins_.join(stream, first);
  await(now, stream, waiting);
  if (first) asked_[stream].range = PacketRange{*first};
}

void Forwarder::join_early(LocalTime now, StreamId stream, std::uint32_t first) {
  joined_early_.emplace_back(now, stream);
  ++expected_[stream];
  if (!joins_.joined(stream)) {
    join_upstream(now, stream, first, 0);
    ++early_joins_;
  } else if (now - asked_[stream].at < longest_round_trip()) {
    // It may have just been joined for a destination that needs less of the past.
    const auto missing = backlog_.find(fanouts_[stream].chain, PacketRange{first}).missing;
    if (missing) ask_upstream(now, 0, stream, *missing);
  }
}

void Forwarder::offer(LocalTime now, PortId port, StreamId stream, std::uint32_t first) {
  if (!may_carry(stream, port)) return;
  wire::Want want;
  want.set_stream(stream);
  want.set_first(first);
  on_want(now, port, want);
  offered_[{port, stream}] = now;
  downstreams_[port].offers.add_offered(stream);
  constexpr std::size_t kOfferBytes = 5;
  if ((downstreams_[port].offers.offered_size() + 1) * kOfferBytes > trunks_.control_room(port))
    announce_offers(port);
}

void Forwarder::announce_offers(PortId port) {
  wire::TrunkMessage& offers = downstreams_[port].offers;
  if (offers.offered_size() > 0) trunks_.send(port, Lane::urgent, offers);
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
        if (!offered_.contains({port, stream})) unsubscribe(port, stream);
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

void Forwarder::subscribe(PortId port, StreamId stream) {
  if (relays_ && fanouts_[stream].ports == 0) make_room_for(stream);
  fanouts_[stream].ports |= port_bit(port);
  downstreams_[port].joined.add(stream);
}

void Forwarder::unsubscribe(PortId port, StreamId stream) {
  fanouts_[stream].ports &= ~port_bit(port);
  downstreams_[port].joined.remove(stream);
  downstreams_[port].deferred.remove(stream);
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
  const std::uint64_t quota = keepers_.ports_kept() > 0 ? largest_quota_ : largest_quota_ / kBackfillOneIn;
  relays_ ? backlog_.expire(now, quota + kSparePackets) : backlog_.expire(now);
  std::erase_if(offered_, [&](const auto& each) { return abs(now - each.second) > longest_round_trip(); });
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
  await(now, stream, fanouts_[stream].ports);
  auto next = passed_to(now, stream);
  if (!next) next = backlog_.next_sequence(fanouts_[stream].chain);
  return unanswered && (!next || wrapped_lead(unanswered->first, *next) < 0) ? unanswered->first : next;
}

bool Forwarder::serve(LocalTime now) {
  bool waiting = false;
  for (PortId port = 0; port < downstreams_.size(); ++port) {
    Downstream& downstream = downstreams_[port];
    announce_offers(port);  // ahead of their backfill
    // Live packets count toward the link's queue but never wait for it, so backfill gets what they leave.
    const Nanos elapsed = std::clamp<Nanos>(now - std::exchange(downstream.drained_at, now), 0ns, 1s);
    downstream.drained =
        std::min(downstream.drained + bytes_in(elapsed, downstream.capacity), downstream.sent);
    downstream.allowance = downstream.drained + bytes_in(kBackfillQueue, downstream.capacity);
    while (!downstream.requests.empty()) {
      const Request request = downstream.requests.front();
      const bool expired = now - request.at > retention_;
      if (!expired && !has_room(port)) break;
      downstream.requests.pop_front();
      downstream.deferred.remove(request.stream);
      if (expired) {
        ++requests_expired_;
      } else {
        answer(now, port, request);
      }
    }
    waiting |= !downstream.requests.empty();
    downstream.sent = trunks_.bytes_sent(port);
  }
  return waiting;
}

std::optional<std::uint32_t> Forwarder::passed_to(LocalTime now, StreamId stream) const {
  const Fanout& fanout = fanouts_[stream];
  const Nanos age{std::int64_t{coarse(now) - fanout.passed_at} << kCoarseShift};
  return fanout.passed_at != 0 && age < retention_ ? std::optional(fanout.passed_to) : std::nullopt;
}

// A join for the future gets the newest packet. Where live media is not kept, the backlog cannot tell where
// an open range ends.
void Forwarder::answer(LocalTime now, PortId port, Request request) {
  const Backlog::Chain chain = fanouts_[request.stream].chain;
  const bool open = request.range.count == 0;
  if (open) {
    const auto kept = backlog_.next_sequence(chain);
    const auto passed = passed_to(now, request.stream);
    const bool passing = passed && (!kept || wrapped_lead(*passed, *kept) > 0);
    if (const auto next = passing ? passed : kept) {
      if (wrapped_lead(request.range.first, *next) >= 0) request.range.first = *next - 1;
      if (passing) request.range.count = request.range.offset(*next);
    }
  }
  const Backlog::Found found = backlog_.find(chain, request.range);
  send_first_part(port, request, found.runs);
  // An earlier join's answer may have come only in part, and nothing shows that its end is missing.
  if (relays_ && open) asked_[request.stream].ports |= port_bit(port);
  if (relays_ && found.missing) {
    ask_upstream(now, port_bit(port), request.stream,
                 {found.missing->first, found.missing->count, request.range.repair});
    const auto passed = request.range.repair ? passed_to(now, request.stream) : std::nullopt;
    if (passed && wrapped_lead(*passed, found.missing->first) > 0)
      keepers_.note_repair(now, streams_.flow(request.stream), streams_.plane(request.stream));
  }
  ++requests_answered_;
}

// One answer of big pictures could fill a link for a whole frame, so all but its start waits in parts.
void Forwarder::send_first_part(PortId port, const Request& request, std::span<const Run> runs) {
  Downstream& downstream = downstreams_[port];
  const std::uint64_t most =
      std::max<std::uint64_t>(bytes_in(kBackfillQueue, downstream.capacity) / 2, kMaxBatchBytes);
  std::vector<Request> rest;
  std::uint64_t bytes = 0;  // in the latest part
  for (const Run& run : runs) {
    if (bytes >= most || (!rest.empty() && rest.back().range.offset(run.first) != rest.back().range.count)) {
      rest.push_back({request.stream, {run.first, 0}, request.at});
      bytes = 0;
    }
    bytes += run.size();
    if (rest.empty()) {
      trunks_.backlog(port).add(run);
    } else {
      rest.back().range.count += run.count;
    }
  }
  downstream.requests.insert(downstream.requests.begin(), rest.begin(), rest.end());
}

void Forwarder::ask_upstream(LocalTime now, PortMask waiting, StreamId stream, PacketRange range) {
  Asked& asked = asked_[stream];
  // A join's answer may be a whole round trip away. A repair is worth repeating sooner, since it may be lost.
  const bool recent =
      asked.range && (range.count == 0 ? may_yet_come(now, stream)
                                       : now - asked.at < (range.repair ? kSameRepair : kSameRequest));
  const PacketRange before = asked.range.value_or(range);
  // A join's answer has only what came before the live media that has since passed.
  if (recent && before.covers(range) && (before.count != 0 || !passed_to(now, stream))) {
    asked.ports |= waiting;
    return;
  }
  await(now, stream, waiting);
  asked.range = range;
  if (recent && range.count == 0 && before.count == 0) range.count = range.offset(before.first);
  joins_.request(stream, range);
}

void Forwarder::await(LocalTime now, StreamId stream, PortMask ports) {
  Asked& asked = asked_[stream];
  const bool others_wait = (asked.ports & fanouts_[stream].ports & ~ports) != 0 && may_yet_come(now, stream);
  asked = {.ports = (others_wait ? asked.ports : 0) | ports, .at = now};
}

// A request may go all the way to the source, and wait its turn on a busy link for the backlog time. Its path
// cannot be timed by the plant, which forgets the delay of a removed link while that still carries flows.
bool Forwarder::may_yet_come(LocalTime now, StreamId stream) const {
  return now - asked_[stream].at < retention_ + longest_round_trip();
}

void Forwarder::count(const CounterSink& sink) const {
  sink("backlog_requests_answered", requests_answered_);
  sink("backlog_requests_expired", requests_expired_);
  sink("backlog_ports_kept", keepers_.ports_kept());
  sink("joins_ahead", early_joins_);
  sink("joins_refused", wants_refused_);
}

}  // namespace fabric
