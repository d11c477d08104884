// How a stream is joined over a link that is too narrow for its backfill to keep pace beside its live media.
// Live media is a whole link offset from being due, so there it queues behind the backfill. The stream then
// comes in order, at no less than the rate for which it was admitted. See journal/narrow-lines.md.
#include "base/io/sabotage.h"
#include "mesh/forwarder.h"
#include "plant/narrow.h"
#include "plant/one_offset.h"
#include "plant/timing.h"

namespace fabric {
namespace {

// Live media leaves so little of it that a few percent of repairs must be sent once each, and before
// backfill.
bool is_nearly_full(std::int64_t load, std::int64_t capacity) { return load > capacity - capacity / 8; }

}  // namespace

std::int64_t Forwarder::bit_rate(StreamId stream) const {
  return trunk_bit_rate(plant_->flows[streams_.flow(stream)].format);
}

// While one stream is catching up, others must take their turns with it. One that does not fit, as a hint may
// not, then starves itself and not what is on air.
bool Forwarder::comes_in_order(PortId port, StreamId stream) const {
  const Downstream& downstream = downstreams_[port];
  const FlowId flow = streams_.flow(stream);
  if (SABOTAGED("live-goes-first")) return false;
  if (!downstream.behind.empty()) return !plant_->flows[flow].format.big();
  return is_narrow(*plant_, flow, downstream.capacity) && has_one_long_offset(*plant_, port_of(port).peer);
}

void Forwarder::begin_catching_up(LocalTime now, PortId port, StreamId stream, std::uint32_t first) {
  downstreams_[port].behind[stream] = {first, now};
  fanouts_[stream].behind |= port_bit(port);
  any_behind_ = true;
}

// A leave or hello that was sent before the neighbour heard of the take must not end its offer. A narrow link
// cannot afford to doubt for long.
bool Forwarder::is_on_offer(PortId port, StreamId stream) const {
  const auto offer = offered_.find({port, stream});
  const Downstream& downstream = downstreams_[port];
  return offer != offered_.end() &&
         (!offer->second.narrow || abs(downstream.drained_at - offer->second.at) <
                                       joins_.round_trip_of(port) + backfill::kLongestStep);
}

// A stream that is catching up plays from about when it was joined. So its frames go in the order that they
// are due, and a take's flows arrive abreast.
void Forwarder::enqueue(Downstream& downstream, Request request) const {
  const auto insert = [&requests = downstream.requests](const Request& each) {
    requests.insert(std::ranges::upper_bound(requests, each.at, {}, &Request::at), each);
  };
  const auto found = downstream.behind.find(request.stream);
  if (request.range.repair &&
      (!downstream.behind.empty() || is_nearly_full(downstream.load, downstream.capacity)))
    return downstream.requests.push_front(request);  // it is on air
  if (found == downstream.behind.end() || request.whole) return insert(request);
  const std::uint32_t frame = packets_per_frame(plant_->flows[streams_.flow(request.stream)].format);
  const LocalTime asked = request.at;  // a cue joins long before its first frame is captured
  for (std::uint32_t left = request.range.count; left != 0; left -= request.range.count) {
    const std::int64_t deep =
        std::max<std::int64_t>(wrapped_lead(request.range.first, found->second.first), 0);
    request.at = std::max(asked, found->second.since + deep * Nanos{1s} / packets_in(request.stream, 1s));
    request.range.count = std::min(left, frame);
    insert(request);
    request.range.first += request.range.count;
  }
}

void Forwarder::queue_live(PortMask ports, const Run& run) {
  for (; ports != 0; ports &= ports - 1) {
    Downstream& downstream = downstreams_[std::countr_zero(ports)];
    defer(downstream, {run.stream, {run.first, run.count}, downstream.drained_at, false});
  }
}

// A node asks several times in a round trip, in case a request is lost. A narrow link has no room to answer
// each, so this takes off what it has just been asked for. Returns whether any is left.
bool Forwarder::trim_repair(LocalTime now, PortId port, StreamId stream, PacketRange& range) {
  Downstream& downstream = downstreams_[port];
  if (range.count == 0 || !(is_narrow(*plant_, streams_.flow(stream), downstream.capacity) ||
                            is_nearly_full(downstream.load, downstream.capacity)))
    return true;
  std::deque<Request>& repairs = downstream.repairs;
  const Nanos on_its_way = joins_.round_trip_of(port) + backfill::kLongestStep;
  while (!repairs.empty() && abs(now - repairs.front().at) > on_its_way) repairs.pop_front();
  const auto has_first = [&](const Request& each) {
    return each.stream == stream && each.range.contains(range.first);
  };
  for (auto asked = std::ranges::find_if(repairs, has_first); asked != repairs.end();
       asked = std::ranges::find_if(repairs, has_first)) {
    const std::uint32_t covered = asked->range.count - asked->range.offset(range.first);
    if (covered >= range.count) return false;
    range.first += covered;
    range.count -= covered;
  }
  repairs.push_back({stream, range, now});
  return true;
}

// What is still to be sent must not be sent twice, and what was lost is due before all that waits.
void Forwarder::ask_while_behind(PortId port, Request request) {
  Downstream& downstream = downstreams_[port];
  const auto meets = [&](const Request& each) {
    return each.stream == request.stream &&
           (each.range.contains(request.range.first) || request.range.contains(each.range.first));
  };
  if (request.range.repair) {
    if (std::ranges::none_of(downstream.requests, meets)) downstream.requests.push_front(request);
    return;
  }
  std::uint32_t& first = downstream.behind[request.stream].first;
  if (wrapped_lead(first, request.range.first) <= 0) return;
  request.range.count = request.range.offset(std::exchange(first, request.range.first));
  downstream.requests.push_front(request);
}

// By half of the backlog time, even an answer from far upstream has come. A stream that stays though it
// leaves no room to catch up, as a forced route may, must play as well as the link allows.
void Forwarder::end_catching_up(LocalTime now, PortId port) {
  Downstream& downstream = downstreams_[port];
  const bool idle = downstream.requests.empty() && downstream.paced.empty();
  std::erase_if(downstream.behind, [&](const auto& each) {
    const Nanos age = abs(now - each.second.since);
    const bool ends =
        idle ? age >= retention_ / 2
             : age > longest_round_trip() &&
                   !backfill::comes_in_order(*plant_, streams_.flow(each.first), downstream.capacity,
                                             downstream.capacity - downstream.load);
    if (ends) fanouts_[each.first].behind &= ~port_bit(port);
    return ends;
  });
}

}  // namespace fabric
