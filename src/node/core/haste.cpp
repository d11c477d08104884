#include "node/core/haste.h"

#include "plant/timetable.h"

namespace fabric {
namespace {

constexpr Nanos kExchange = 700us;  // for a parent that the frame itself has woken to answer
constexpr Nanos kLinksChecked =
    1900us;  // after a frame's end, twice over: word that goes sooner may be held back
constexpr Nanos kWordOfClock = 2500us;  // after the frame's end, or the last packet's
constexpr Nanos kLongestGathering = 2ms;
constexpr Nanos kFirstRepeat = 10ms;  // in case the first was lost
constexpr Nanos kStampUnit{1 << ClockStamp::kTimeShift};
constexpr std::int64_t kFastestRate = 1000;

// A time that is far ahead is from before the clock went back.
bool is_due(PlantTime due, PlantTime time) { return due <= time || due > time + 2 * kHurryLife; }

}  // namespace

void FrameEnds::take_edition(const Plant& plant) {
  plant_ = &plant;
  std::erase_if(orders_, [&](const Order& order) { return plant.flows[order.flow].removed; });
}

void FrameEnds::on_hurry(LocalTime now, PortMask ports, FlowId flow, const wire::Hurry& hurry) {
  const Rate rate{hurry.rate_num(), hurry.rate_den()};
  if (rate.den == 0 || rate.num < rate.den || rate.num > kFastestRate * rate.den || rate.den > kSampleRate ||
      plant_->flows[flow].removed)
    return;
  const Format& format = plant_->flows[flow].format;
  auto order = std::ranges::find_if(orders_, [&](const Order& known) {
    return known.flow == flow && known.rate == rate && known.ports == ports;
  });
  const bool added = order == orders_.end();
  if (added) order = orders_.insert(order, {flow, rate, ports, Packing(format)});
  order->asked_at = now;
  if (hurry.confirm()) order->confirm_asked_at = now;
  // The end of a frame may be waiting for its slot, here or on the way.
  if (added || hurry.fresh()) next_ = order->due = {};
}

PlantTime FrameEnds::last_packet(const Order& order, FrameNumber frame) const {
  const bool audio = order.packing.format().essence == Essence::audio;
  const PlantTime end = audio ? order.packing.packet_start(order.packing.parts(frame, order.rate).end)
                              : frame_start(frame + 1, order.rate);
  return end + plant_->flows[order.flow].lag + kSlotMargin;
}

// Audio must be vouched for to the frame's end, and the rest to its middle. Any later packet can bring word.
void FrameEnds::advance(Order& order, LocalTime now, PlantTime time) const {
  const Nanos lag = plant_->flows[order.flow].lag;
  const bool audio = order.packing.format().essence == Essence::audio;
  const Cadence cadence(order.packing, *plant_, order.flow);
  FrameNumber ended = frame_at(time - lag, order.rate) - 1;
  if (last_packet(order, ended) > time) ended = ended - 1;
  const bool confirms = order.confirm_asked_at && abs(now - *order.confirm_asked_at) < kHurryLife;
  if (std::exchange(order.frame, ended) != ended && confirms)
    order.to_confirm = frame_start(ended + 1, order.rate) - (audio ? 0ns : frame_period(order.rate) / 2);
  const PlantTime checked = order.to_confirm.value_or(time) + kLinksChecked;
  if (order.to_confirm && time >= checked && capture_.vouched(order.flow) >= *order.to_confirm + kStampUnit)
    order.to_confirm.reset();
  order.due = last_packet(order, ended + 1);
  if (!order.to_confirm) return;
  // The middle was confirmed long ago, and data has only the one packet to say so with.
  const PlantTime known = audio ? std::max(time + kExchange, checked) : time;
  order.due = std::min(order.due, cadence.send_time(cadence.next_after(known)) + kSlotMargin);
}

bool FrameEnds::due(LocalTime now) const {
  return !orders_.empty() && clock_.locked() && is_due(next_, clock_.plant_time(now));
}

PortMask FrameEnds::take(LocalTime now) {
  const PlantTime time = clock_.plant_time(now);
  std::erase_if(orders_, [now](const Order& order) { return abs(now - order.asked_at) > kHurryLife; });
  PortMask ports = 0;
  next_ = PlantTime::max();
  for (Order& order : orders_) {
    if (is_due(order.due, time)) {
      ports |= order.ports;
      advance(order, now, time);
    }
    next_ = std::min(next_, order.due);
  }
  return ports;
}

LocalTime FrameEnds::next(LocalTime now) const {
  return orders_.empty() || !clock_.locked() ? LocalTime::max() : now + (next_ - clock_.plant_time(now));
}

TightRoutes::TightRoutes(const Plant& plant, ProcessId self, const Paths& paths, Hurries& hurries,
                         FrameEnds& own)
    : plant_(&plant), self_(self), paths_(paths), hurries_(hurries), own_(own) {}

// The paths' version changes with the edition, so every route is judged again.
void TightRoutes::take_edition(const Plant& plant) { plant_ = &plant; }

void TightRoutes::hold(DestinationId destination, FlowId flow) {
  held_[destination].flows.push_back(flow);
  changed_.push_back(destination);
}

void TightRoutes::release(DestinationId destination, FlowId flow) {
  std::vector<FlowId>& flows = held_[destination].flows;
  flows.erase(std::ranges::find(flows, flow));
  changed_.push_back(destination);
}

// Half of the slack that is left may go on gathering, and the routers' shares add up to 1.5 of the last
// one's.
void TightRoutes::judge(DestinationId id, Held& held) const {
  const Destination& destination = plant_->destinations[id];
  const Streams streams(*plant_);
  const bool two_clocks = std::ranges::any_of(held.flows, [&](FlowId flow) {
    return plant_->flows[flow].node != plant_->flows[held.flows.front()].node;
  });
  held.hurries.clear();
  for (const FlowId flow : held.flows) {
    // Data has few packets, so word of its clock comes sooner with any other flow of its source.
    const auto brings_word = [&](FlowId other) {
      return plant_->flows[other].format.essence != Essence::data &&
             plant_->flows[other].node == plant_->flows[flow].node &&
             plant_->flow_sources[other] == plant_->flow_sources[flow];
    };
    const bool confirms = two_clocks && (brings_word(flow) || std::ranges::none_of(held.flows, brings_word));
    for (const Plane plane : kPlanes) {
      if (!destination.planes.has(plane)) continue;
      const std::vector<Port> path = paths_.path(self_, flow, plane);
      if (path.empty() && plant_->flows[flow].node != self_) continue;
      if (!needs_hurry(*plant_, destination, flow, two_clocks, path)) continue;
      const Nanos slack = destination.link_offset - live_transit(*plant_, flow, path) - kWordOfClock;
      wire::Hurry& hurry = held.hurries.emplace_back();
      hurry.set_stream(streams.of(flow, plane));
      hurry.set_rate_num(destination.rate.num);
      hurry.set_rate_den(destination.rate.den);
      hurry.set_confirm(confirms);
      hurry.set_hops_left(2 * path.size());
      hurry.set_unhurried(unhurried_routers(*plant_, destination, flow, two_clocks, path));
      const Nanos longest = hurry.unhurried() > 0 ? handling_time(*plant_) / 2 : kLongestGathering;
      hurry.set_patience_us(std::clamp<Nanos>(slack / kPatienceDivisor, 0ns, longest) / 1us);
    }
  }
}

void TightRoutes::ask(LocalTime now, Held& held, bool fresh) {
  for (wire::Hurry& hurry : held.hurries) {
    hurry.set_fresh(fresh);
    const FlowId flow = Streams(*plant_).flow(hurry.stream());
    plant_->flows[flow].node == self_ ? own_.on_hurry(now, 0, flow, hurry) : void(hurries_.ask(hurry));
  }
}

LocalTime TightRoutes::poll(LocalTime now) {
  if (std::exchange(paths_version_, paths_.version()) != paths_.version()) {
    for (const auto& [id, held] : held_) changed_.push_back(id);
  }
  if (!to_repeat_.empty() && abs(now - asked_at_) >= kFirstRepeat) {
    for (const DestinationId id : std::exchange(to_repeat_, {})) ask(now, held_[id], true);
  }
  std::ranges::sort(changed_);
  changed_.erase(std::unique(changed_.begin(), changed_.end()), changed_.end());
  for (const DestinationId id : std::exchange(changed_, {})) {
    Held& held = held_[id];
    judge(id, held);
    if (held.hurries.empty()) continue;
    ask(now, held, true);
    if (to_repeat_.empty()) asked_at_ = now;
    to_repeat_.push_back(id);
  }
  if (abs(now - restated_at_) >= kHurryPeriod) {
    restated_at_ = now;
    for (auto& [id, held] : held_) ask(now, held, false);
  }
  return to_repeat_.empty() ? LocalTime::max() : asked_at_ + kFirstRepeat;
}

}  // namespace fabric
