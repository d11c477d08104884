// How a process sends a stream's past: oldest first, in the room that live media leaves, as backfill.h says.
#include "base/io/sabotage.h"
#include "base/time/rate.h"
#include "mesh/forwarder.h"
#include "plant/narrow.h"
#include "plant/timing.h"

namespace fabric {
namespace {

// One salvo's joins reach a router within about this, and need only one answer from upstream.
constexpr Nanos kSameRequest = 4ms;
constexpr Nanos kSameRepair = 2ms;  // under the time between a node's tries

// Media that lies this many round trips deep in an answer leaves the time to ask for it twice.
constexpr int kTripsToMend = 3;

std::uint64_t bytes_in(Nanos time, std::int64_t bits_per_second) {
  return static_cast<std::uint64_t>(std::chrono::duration<double>(time).count() *
                                    static_cast<double>(bits_per_second) / 8);
}

}  // namespace

std::uint32_t Forwarder::packets_in(StreamId stream, Nanos time) const {
  const Format& format = plant_->flows[streams_.flow(stream)].format;
  return scale_ceil(packets_per_frame(format), time.count(), frame_period(format.rate).count());
}

// None where nothing would be repeated.
std::optional<std::uint32_t> Forwarder::pressing_to(PortId port, StreamId stream, std::uint32_t first) const {
  if (backfill::repeats_on(paths_, self_, port_of(port)).count == 0) return std::nullopt;
  return first + packets_in(stream, backfill::kAtOnce + kTripsToMend * joins_.round_trip_of(port));
}

void Forwarder::forward_backlog(LocalTime now, const Run& run, const BufferHold& hold) {
  const StreamId stream = run.stream;
  PortMask ports = asked_[stream].ports & fanouts_[stream].ports;
  // Each neighbour's join may bring the same answer again. One that waits has been given all that is here,
  // and on a narrow link the copies would starve what follows.
  PortMask narrow = 0;
  for (PortMask left = ports; left != 0; left &= left - 1) {
    const PortId port = std::countr_zero(left);
    if (is_narrow(*plant_, streams_.flow(stream), downstreams_[port].capacity)) narrow |= port_bit(port);
  }
  if (narrow != 0 && !backlog_.find(fanouts_[stream].chain, {run.first, run.count}).missing) ports &= ~narrow;
  backlog_.keep(now, hold);
  backlog_.add(fanouts_[stream].chain, run, false);
  const std::uint32_t first = asked_[stream].range.value_or(PacketRange{run.first}).first;
  for (; ports != 0; ports &= ports - 1) {
    const PortId port = std::countr_zero(ports);
    const auto behind = downstreams_[port].behind.find(stream);
    const bool in_order = behind != downstreams_[port].behind.end();
    if (in_order && wrapped_lead(run.end(), behind->second.first) <= 0) continue;  // another's
    const Request part{stream, {run.first, run.count}, now, false, pressing_to(port, stream, first)};
    if (has_room(port) && !in_order) {
      trunks_.backlog(port).add(run);
      plan_repeat(now, port, part);
    } else {
      defer(downstreams_[port], part);
    }
  }
}

// Several upstream links can fill a downstream one, so relayed backfill waits its turn like any other.
void Forwarder::defer(Downstream& downstream, const Request& part) {
  Request* last = downstream.requests.empty() ? nullptr : &downstream.requests.back();
  if (last != nullptr && last->stream == part.stream && !last->whole && downstream.behind.empty() &&
      last->range.extend(part.range))
    return;
  if (downstream.requests.size() < kMaxRequests) {
    enqueue(downstream, part);
    downstream.deferred.add(part.stream);
  } else {
    ++requests_expired_;
  }
}

bool Forwarder::has_room(PortId port) const {
  return trunks_.bytes_sent(port) < downstreams_[port].allowance || SABOTAGED("backfill-floods");
}

// A node asks again and again for backfill that is waiting its turn, and second answers would hold up later
// joins.
bool Forwarder::is_queued(PortId port, StreamId stream, PacketRange repair) const {
  return std::ranges::any_of(downstreams_[port].requests, [&](const Request& each) {
    return each.stream == stream && !each.range.repair && each.range.contains(repair.first);
  });
}

// Headers, the cipher, clocks and control are not among the bytes that are counted here. Without room for
// them a link that backfill fills would lose packets, and their repairs would keep it full. A noisy line's
// clocks send several times their usual rate, and the more as it fills.
std::int64_t Forwarder::rate_of(PortId port) const {
  constexpr std::int64_t kHeadersOneIn = 20;
  constexpr std::int64_t kClocksAndControl = 1'000'000;
  const Downstream& downstream = downstreams_[port];
  const std::int64_t limit = paths_.figures_out(port_of(port)).rate;
  const std::int64_t rate = limit != 0 ? std::min(limit, downstream.capacity) : downstream.capacity;
  // The allowance for clocks is a guess, and must not hold streams that come in order under their own rate:
  // on a small line they would never catch up.
  const std::int64_t spare = rate - downstream.load;
  const std::int64_t guess = spare < 0 ? kClocksAndControl : std::min(kClocksAndControl, spare / 2);
  const std::int64_t overhead = rate / kHeadersOneIn + std::max(downstream.overhead.bits_per_second(), guess);
  std::int64_t live = downstream.load;
  for (const auto& each : downstream.behind) live -= bit_rate(each.first);
  return rate - std::clamp<std::int64_t>((rate - live) / 2, 0, overhead);
}

bool Forwarder::serve(LocalTime now) {
  bool waiting = false;
  any_behind_ = false;
  for (PortId port = 0; port < downstreams_.size(); ++port) {
    Downstream& downstream = downstreams_[port];
    announce_offers(port);  // ahead of their backfill
    const std::int64_t rate = rate_of(port);
    // Live packets count toward the link's queue but never wait for it, so backfill gets what they leave.
    const Nanos elapsed = std::clamp<Nanos>(now - std::exchange(downstream.drained_at, now), 0ns, 1s);
    downstream.drained = std::min(downstream.drained + bytes_in(elapsed, rate), downstream.sent);
    downstream.allowance = downstream.drained + bytes_in(kBackfillQueue, rate);
    step(now, downstream);
    serve_requests(now, port);
    serve_repeats(now, port);
    if (!downstream.behind.empty()) end_catching_up(now, port);
    any_behind_ |= !downstream.behind.empty();
    waiting |= !downstream.requests.empty() ||
               (!downstream.repeats.empty() && downstream.repeats.front().at < now + kBackfillQueue);
    downstream.sent = trunks_.bytes_sent(port);
  }
  return waiting;
}

// What was asked for a stream that has since been left will never be played.
void Forwarder::serve_requests(LocalTime now, PortId port) {
  Downstream& downstream = downstreams_[port];
  while (!downstream.requests.empty()) {
    const Request request = downstream.requests.front();
    const bool expired = now - request.at > retention_ || !downstream.joined.has(request.stream);
    if (!expired && !has_room(port)) return;
    downstream.requests.pop_front();
    downstream.deferred.remove(request.stream);
    if (expired) {
      ++requests_expired_;
    } else if (request.whole) {
      answer(now, port, request);
    } else {
      send_part(now, port, request, recall(request.stream, request.range));
    }
  }
}

// Repeats get only the room that is left after that. One that has waited as long as a repair takes is
// dropped.
void Forwarder::serve_repeats(LocalTime now, PortId port) {
  Downstream& downstream = downstreams_[port];
  while (!downstream.repeats.empty()) {
    const Request repeat = downstream.repeats.front();
    const bool expired = abs(now - repeat.at) > backfill::kAtOnce + joins_.round_trip_of(port) ||
                         !downstream.joined.has(repeat.stream);
    if (!expired && (repeat.at > now || !has_room(port))) return;
    downstream.repeats.pop_front();
    if (expired) continue;
    packets_repeated_ += repeat.range.count;
    send_part(now, port, repeat, recall(repeat.stream, repeat.range));
  }
}

// Never in the same turn, or both copies could share one datagram.
void Forwarder::plan_repeat(LocalTime now, PortId port, Request sent) {
  if (!sent.pressing_to || wrapped_lead(*sent.pressing_to, sent.range.first) <= 0) return;
  const backfill::Repeats wanted = backfill::repeats_on(paths_, self_, port_of(port));
  std::deque<Request>& repeats = downstreams_[port].repeats;
  if (++sent.repeats > wanted.count || repeats.size() >= kMaxRequests) return;
  sent.at = now + wanted.gap + 1ns;
  repeats.push_back(sent);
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
  if (!found.runs.empty()) {
    const std::uint32_t first = found.runs.front().first;
    const PacketRange all{first, found.runs.back().end() - first};
    // A picture is of no use in part, however low its rate.
    const Nanos at_once = std::max(backfill::kAtOnce + request.range.trip_ms * 1ms,
                                   frame_period(plant_->flows[streams_.flow(request.stream)].format.rate));
    const std::uint32_t count = request.range.repair || SABOTAGED("backfill-floods")
                                    ? all.count
                                    : std::min(all.count, packets_in(request.stream, at_once));
    Request part{request.stream, {first, count}, request.at, false, pressing_to(port, request.stream, first)};
    if (!request.range.repair && downstreams_[port].behind.contains(request.stream)) {
      part.range = all;  // the link sets the pace, and the take's other flows must not wait behind this one
      enqueue(downstreams_[port], part);
    } else {
      send_part(now, port, part, found.runs);
      part.range = {first + count, all.count - count};
      pace(downstreams_[port], part, all);
    }
  }
  // An earlier join's answer may have come only in part, and nothing shows that its end is missing.
  if (relays_ && open) asked_[request.stream].ports |= port_bit(port);
  if (relays_ && found.missing) {
    ask_upstream(now, port_bit(port), request.stream,
                 {found.missing->first, found.missing->count, request.range.repair, request.range.trip_ms});
    const auto passed = request.range.repair ? passed_to(now, request.stream) : std::nullopt;
    if (passed && wrapped_lead(*passed, found.missing->first) > 0)
      keepers_.note_repair(now, streams_.flow(request.stream), streams_.plane(request.stream));
  }
  ++requests_answered_;
}

// A router that has part of an answer asks for the rest again, for each neighbour that joins meanwhile.
void Forwarder::pace(Downstream& downstream, const Request& rest, PacketRange whole) {
  for (auto [each, end] = downstream.paced.equal_range(rest.stream); each != end;)
    each = whole.covers(each->second.range) ? downstream.paced.erase(each) : std::next(each);
  if (rest.range.count != 0 && downstream.paced.size() < kMaxRequests)
    downstream.paced.emplace(rest.stream, rest);
}

// A step keeps the turn of its join, so that a later salvo cannot starve one that is cutting.
void Forwarder::step(LocalTime now, Downstream& downstream) {
  if (!downstream.paced.empty() && abs(now - downstream.stepped_at) < backfill::kShortestStep) return;
  const LocalTime last = std::exchange(downstream.stepped_at, now);
  for (auto each = downstream.paced.begin(); each != downstream.paced.end();) {
    Request& rest = each->second;
    const Nanos elapsed = std::min(abs(now - std::max(rest.at, last)), retention_);
    Request part = rest;
    part.range.count = std::min(packets_in(rest.stream, backfill::kPace * elapsed), rest.range.count);
    if (part.range.count != 0) enqueue(downstream, part);
    rest.range = {rest.range.first + part.range.count, rest.range.count - part.range.count};
    each = rest.range.count == 0 ? downstream.paced.erase(each) : std::next(each);
  }
}

// One part of big pictures could fill a link for a whole frame, so all but its start waits in smaller ones.
void Forwarder::send_part(LocalTime now, PortId port, const Request& part, std::span<const Run> runs) {
  Downstream& downstream = downstreams_[port];
  const std::uint64_t most =
      std::max<std::uint64_t>(bytes_in(kBackfillQueue, downstream.capacity) / 2, kMaxBatchBytes);
  Request sent = part;
  std::vector<Request> rest;
  std::uint64_t bytes = 0;  // in the latest of them
  for (const Run& run : runs) {
    if (!part.range.contains(run.first)) break;
    const std::uint32_t left = part.range.count - part.range.offset(run.first);
    if (bytes >= most) {
      (rest.empty() ? sent : rest.back()).range.count -= left;
      rest.emplace_back(part).range = {run.first, left};
      bytes = 0;
    }
    bytes += run.size();
    if (rest.empty()) trunks_.backlog(port).add(left < run.count ? run.part(0, left) : run);
  }
  if (!runs.empty()) plan_repeat(now, port, sent);
  std::deque<Request>& queue = part.repeats == 0 ? downstream.requests : downstream.repeats;
  queue.insert(queue.begin(), rest.begin(), rest.end());
}

void Forwarder::ask_upstream(LocalTime now, PortMask waiting, StreamId stream, PacketRange range) {
  Asked& asked = asked_[stream];
  // A join's answer may be a whole round trip away. A repair is worth repeating sooner, since it may be lost.
  const bool recent =
      asked.range && (range.count == 0 ? may_yet_come(now, stream)
                                       : now - asked.at < (range.repair ? kSameRepair : kSameRequest));
  const PacketRange before = asked.range.value_or(range);
  // A join's answer has only what came before the live media that has since passed.
  const bool covered = recent && before.covers(range);
  const Nanos deep = before.offset(range.first) * Nanos{1s} / packets_in(stream, 1s) +
                     (range.trip_ms - before.trip_ms) * 1ms;
  if (covered && (range.repair || backfill::comes_in_time(deep, now - asked.at)) &&
      (before.count != 0 || !passed_to(now, stream))) {
    asked.ports |= waiting;
    return;
  }
  await(now, stream, waiting);
  asked.range = range;
  if (recent && !covered && range.count == 0 && before.count == 0) range.count = range.offset(before.first);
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

}  // namespace fabric
