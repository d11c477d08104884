#include "node/core/haste.h"

#include <bit>
#include <boost/container_hash/hash.hpp>

#include "base/io/sabotage.h"
#include "plant/timetable.h"
#include "plant/timing.h"

namespace fabric {
namespace {

constexpr Nanos kExchange = 700us;    // for a parent that the frame itself has woken to answer
constexpr Nanos kFirstRepeat = 10ms;  // in case the first was lost
constexpr Nanos kStampUnit{1 << ClockStamp::kTimeShift};

bool asks_the_same(const wire::Hurry& a, const wire::Hurry& b) {
  const auto terms = [](const wire::Hurry& hurry) {
    return std::tuple(hurry.stream(), hurry.confirm(), hurry.closes_us(), hurry.gap_us(), hurry.unhurried());
  };
  return terms(a) == terms(b);
}

}  // namespace

void FrameEnds::take_edition(const Plant& plant) {
  plant_ = &plant;
  std::erase_if(orders_, [&](const Order& order) { return plant.flows[order.flow].removed; });
}

void FrameEnds::on_hurry(LocalTime now, PortMask ports, FlowId flow, const wire::Hurry& hurry) {
  if (plant_->flows[flow].removed) return;
  const Rate rate{hurry.rate_num(), hurry.rate_den()};
  const Nanos closes_after = std::min<Nanos>(hurry.closes_us() * 1us, kHurryLife);
  auto order = std::ranges::find_if(orders_, [&](const Order& known) {
    return known.flow == flow && known.rate == rate && known.ports == ports &&
           known.closes_after == closes_after && known.confirms == hurry.confirm();
  });
  if (order == orders_.end()) {
    order = orders_.insert(
        order, {flow, rate, ports, closes_after, hurry.confirm(), Packing(plant_->flows[flow].format)});
    start(*order, clock_.plant_time(now));
    next_ = std::min(next_, order->closes);
  }
  order->asked_at = now;
  // The end of a frame may be waiting for its slot, here or on the way.
  if (hurry.fresh()) fresh_ = fresh_.value_or(0) | ports;
}

void FrameEnds::start(Order& order, PlantTime time) const {
  move_to(order, frame_at(time - order.closes_after, order.rate));
}

// Audio must be vouched for to the frame's end, and the rest to its middle. Any later packet can bring
// confirmation.
PlantTime FrameEnds::to_confirm(const Order& order) const {
  const bool audio = order.packing.format().essence == Essence::audio;
  return frame_start(order.frame + 1, order.rate) - (audio ? 0ns : frame_period(order.rate) / 2);
}

PlantTime FrameEnds::next_packet(const Order& order, PlantTime after) const {
  const Cadence cadence(order.packing, *plant_, order.flow);
  return cadence.send_time(cadence.next_after(after)) + kSlotMargin;
}

void FrameEnds::move_to(Order& order, FrameNumber frame) const {
  const bool audio = order.packing.format().essence == Essence::audio;
  const PlantTime end = frame_start(frame + 1, order.rate);
  const PlantTime last_packet =
      audio ? order.packing.packet_start(order.packing.parts(frame, order.rate).end) : end;
  order.frame = frame;
  order.closes = end + order.closes_after;
  order.ready = last_packet + plant_->flows[order.flow].lag + kSlotMargin;
  if (order.confirms)
    order.ready = std::max(order.ready, next_packet(order, to_confirm(order) + kLinksChecked));
}

// After a stall, only the latest frame that has gone is still to be confirmed.
void FrameEnds::advance(Order& order, PlantTime time) const {
  if (const FrameNumber closed = frame_at(time - order.closes_after, order.rate) - 1; closed > order.frame)
    move_to(order, closed);
  if (order.ready > time) return;
  const bool vouched = !order.confirms || capture_.vouched(order.flow) >= to_confirm(order) + kStampUnit;
  if (vouched) return move_to(order, order.frame + 1);
  order.ready = next_packet(order, time + kExchange);
}

bool FrameEnds::due(LocalTime now, LocalTime anyway) const {
  if (fresh_) return true;
  if (orders_.empty() || !clock_.locked()) return false;
  const PlantTime time = clock_.plant_time(now);
  const PlantTime next_wake = time + (anyway - now);
  if (next_ <= time || next_ >= next_wake) return next_ <= time;
  return std::ranges::none_of(
      orders_, [&](const Order& order) { return order.wakes(time) < next_wake && order.ready > time; });
}

void FrameEnds::send(LocalTime now, Slots& slots) {
  slots.answer(std::exchange(fresh_, std::nullopt).value_or(0));
  if (orders_.empty()) return;
  PortMask ports = 0;
  const PlantTime time = clock_.plant_time(now);
  std::erase_if(orders_, [now](const Order& order) { return abs(now - order.asked_at) > kHurryLife; });
  next_ = PlantTime::max();
  asks_after_.clear();
  for (Order& order : orders_) {
    const bool needs_confirmation_soon = order.confirms && order.closes_after < plant_->tick &&
                                         order.packing.format().essence == Essence::audio;
    if (needs_confirmation_soon && std::ranges::count(asks_after_, order.rate) == 0)
      asks_after_.push_back(order.rate);
    // A time that is far ahead is from before the clock went back.
    if (order.closes > time + order.closes_after + 2 * frame_period(order.rate)) start(order, time);
    if (std::min(order.ready, order.closes) <= time) ports |= order.ports;
    if (order.ready <= time) advance(order, time);
    next_ = std::min(next_, order.wakes(time));
    if (order.ports != 0) slots.owe(std::countr_zero(order.ports), order.closes);
  }
  slots.hurry(ports);
}

LocalTime FrameEnds::next(LocalTime now) const {
  if (orders_.empty() || !clock_.locked()) return LocalTime::max();
  const PlantTime time = clock_.plant_time(now);
  PlantTime next = next_;
  for (const Rate rate : asks_after_) next = std::min(next, Grid{rate, kSlotMargin}.next_after(time) + 5us);
  return now + (next - time);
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

std::span<const FlowId> TightRoutes::flows_of(DestinationId destination) const {
  const auto found = held_.find(destination);
  return found == held_.end() ? std::span<const FlowId>() : found->second.flows;
}

// A machine that is short of CPU time makes its links measure longer. To hurry for that would wake every
// process on the way more often, itself among them. So there it is done only if it makes the frame, and not
// for slack.
bool TightRoutes::is_worth_hurrying(const Destination& destination, FlowId flow, bool confirms,
                                    const std::vector<Port>& path, Held& held) const {
  if (!needs_hurry(*plant_, destination, flow, confirms, path)) return false;
  std::vector<Port> stated = path;
  for (Port& port : stated) port.deviation = port.skew = 0ns;
  if (needs_hurry(*plant_, destination, flow, confirms, stated) || SABOTAGED("strain-hurries")) return true;
  held.hangs_on_strain = true;
  return paths_.worst_strain(self_, path) == Strain::none ||
         (slot_arrival(*plant_, flow, destination.rate, confirms, path) > destination.link_offset &&
          live_transit(*plant_, flow, path) <= destination.link_offset);
}

void TightRoutes::judge(DestinationId id, const Destination& destination, Held& held) const {
  const std::vector<FlowId>& flows = held.flows;
  const Streams streams(*plant_);
  const auto spans_nodes = [&](std::vector<FlowId> some) {
    std::erase(some, kNoFlow);
    return std::ranges::any_of(
        some, [&](FlowId flow) { return plant_->flows[flow].node != plant_->flows[some.front()].node; });
  };
  // A fallback never plays beside the route, so their clocks are never compared.
  std::vector<FlowId> routed = flows;
  for (const Route& fallback : destination.fallbacks) {
    for (const FlowId flow : fallback) {
      if (const auto own = std::ranges::find(routed, flow); own != routed.end()) routed.erase(own);
    }
  }
  const bool two_clocks =
      spans_nodes(std::move(routed)) || std::ranges::any_of(destination.fallbacks, spans_nodes);
  held.hurries.clear();
  held.links = 0;
  held.hangs_on_strain = false;
  Nanos all_come{0};
  for (const FlowId flow : flows) {
    Nanos comes = Nanos::max();
    // Data has few packets, so confirmation of its clock comes sooner with any other flow of its source.
    const auto brings_confirmation = [&](FlowId other) {
      return plant_->flows[other].format.essence != Essence::data &&
             plant_->flows[other].node == plant_->flows[flow].node &&
             plant_->flow_sources[other] == plant_->flow_sources[flow];
    };
    const bool confirms =
        two_clocks && (brings_confirmation(flow) || std::ranges::none_of(flows, brings_confirmation));
    for (const Plane plane : kPlanes) {
      if (!destination.planes.has(plane)) continue;
      const std::vector<Port> path = paths_.path(self_, flow, plane);
      if (path.empty() && plant_->flows[flow].node != self_) continue;
      if (!is_worth_hurrying(destination, flow, confirms, path, held)) {
        comes = std::min(comes, slot_arrival(*plant_, flow, destination.rate, confirms, path));
        continue;
      }
      const Schedule schedule = schedule_hurry(*plant_, destination, flow, confirms, path);
      comes = std::min(comes, schedule.arrives);
      for (const Port& port : path) boost::hash_combine(held.links, port.link);
      wire::Hurry& hurry = held.hurries.emplace_back();
      hurry.set_stream(streams.of(flow, plane));
      hurry.set_rate_num(destination.rate.num);
      hurry.set_rate_den(destination.rate.den);
      hurry.set_confirm(confirms);
      hurry.set_hops_left(2 * path.size());
      hurry.set_unhurried(schedule.unhurried);
      hurry.set_closes_us(schedule.closes / 1us);
      hurry.set_gap_us(schedule.gap / 1us);
    }
    if (comes != Nanos::max()) all_come = std::max(all_come, comes);
  }
  on_timing(id, all_come);
}

void TightRoutes::ask(LocalTime now, const wire::Hurry& hurry) {
  const FlowId flow = Streams(*plant_).flow(hurry.stream());
  plant_->flows[flow].node == self_ ? own_.on_hurry(now, 0, flow, hurry) : hurries_.ask(hurry);
}

// Until a link offset has finished growing, its route is hurried as the shorter one needs.
void TightRoutes::judge_at(PlantTime time, DestinationId id, Held& held) {
  const Destination& destination = plant_->destinations[id];
  const Nanos shortest = destination.times().shortest_from(time);
  if (shortest == destination.link_offset) return judge(id, destination, held);
  growing_.emplace(destination.times().settled_at(), id);
  Destination meanwhile = destination;
  meanwhile.link_offset = shortest;
  judge(id, meanwhile, held);
}

LocalTime TightRoutes::poll(LocalTime now, PlantTime time) {
  while (!growing_.empty() && growing_.begin()->first <= time)
    changed_.push_back(growing_.extract(growing_.begin()).value().second);
  const bool moved = std::exchange(paths_version_, paths_.version()) != paths_.version();
  const bool restates = abs(now - restated_at_) >= kHurryPeriod;
  if (moved || (restates && std::exchange(strains_, paths_.strains()) != paths_.strains())) {
    for (const auto& [id, held] : held_) {
      if (moved || held.hangs_on_strain) changed_.push_back(id);
    }
  }
  if (!to_repeat_.empty() && abs(now - asked_at_) >= kFirstRepeat) {
    for (const wire::Hurry& hurry : std::exchange(to_repeat_, {})) ask(now, hurry);
  }
  std::ranges::sort(changed_);
  changed_.erase(std::unique(changed_.begin(), changed_.end()), changed_.end());
  for (const DestinationId id : std::exchange(changed_, {})) {
    Held& held = held_[id];
    const std::vector<wire::Hurry> before = std::exchange(held.hurries, {});
    const std::size_t links = held.links;
    judge_at(time, id, held);
    // A fresh hurry is answered at once all along its path, so news of some other link must set off none.
    const bool rerouted = moved && (held.links != links || SABOTAGED("strain-hurries"));
    for (wire::Hurry hurry : held.hurries) {
      if (!rerouted && std::ranges::any_of(before, std::bind_front(asks_the_same, std::cref(hurry))))
        continue;
      if (to_repeat_.empty()) asked_at_ = now;
      to_repeat_.push_back(hurry);
      hurry.set_fresh(true);
      ask(now, hurry);
    }
  }
  if (restates) {
    restated_at_ = now;
    for (const auto& [id, held] : held_) {
      for (const wire::Hurry& hurry : held.hurries) ask(now, hurry);
    }
  }
  return to_repeat_.empty() ? LocalTime::max() : asked_at_ + kFirstRepeat;
}

}  // namespace fabric
