#include "mesh/courier.h"

#include <algorithm>
#include <limits>
#include <utility>

namespace fabric {
namespace {

// A trunk message's own fields, and what a runtime adds to protect it.
constexpr std::size_t kAroundParcels = wire::kIpAndUdpBytes + wire::kControlSpare + Kinship::kBytes + 48;
constexpr std::size_t kAroundParts = 64;  // a parcel's fields and its slice's, but for the route
constexpr std::size_t kParcelHeading = 5;
constexpr std::size_t kLeastPartBytes = 64;  // for a route so long that it would leave none

// Admission books no room for control, so a long message must leave a line to its media.
constexpr std::int64_t kShareOfALine = 8;

}  // namespace

Courier::Courier(const Plant& plant, ProcessId self, const Paths& paths, Trunks& trunks, LocalTime now)
    : plant_(&plant), self_(self), paths_(paths), trunks_(trunks), routes_(plant, self, paths), read_(now) {}

void Courier::take_edition(const Plant& plant) {
  plant_ = &plant;
  routes_.take_edition(plant);
}

void Courier::carry(ProcessId to, Delivery delivery, std::string bytes) {
  if (!reaches(to)) return;
  if (delivery == Delivery::urgent) {
    ++counts_.urgent;
    wire::Parcel parcel;
    parcel.set_urgent(std::move(bytes));
    return dispatch(to, parcel);
  }
  std::optional<SliceSender>& sender = peers_[to].sender;
  if (!sender) sender.emplace(trunks_.io().random());
  ++(sender->add(std::move(bytes)) ? counts_.reliable : counts_.given_up);
  busy_.insert(to);
}

// Replicas send to each other so often that each finds a stall by itself. If both followed the other, neither
// would ever stop.
void Courier::note_way(ProcessId from, bool detoured) {
  if (!detoured) {
    detouring_.erase(from);
  } else if (!is_replica(from)) {
    detouring_.insert(from);
  }
}

void Courier::dispatch(ProcessId to, wire::Parcel& parcel) {
  parcel.set_origin(self_);
  for (const ControlRoute& route : routes_.to(to)) {
    parcel.set_route(route.ports);
    if (parcel.ByteSizeLong() + kAroundParcels <= route.mtu)
      load(static_cast<std::uint8_t>(route.ports[0]), parcel);
  }
}

void Courier::load(PortId port, const wire::Parcel& parcel) {
  Load& load = loads_[port];
  const std::size_t bytes = parcel.ByteSizeLong() + kParcelHeading;
  if (load.bytes > 0 && load.bytes + bytes > trunks_.control_room(port)) {
    trunks_.send(port, Lane::urgent, load.message);
    load.bytes = 0;
  }
  *load.message.add_parcels() = parcel;
  load.bytes += bytes;
}

void Courier::pass_time(LocalTime now) { time_ += std::max(now - std::exchange(read_, now), 0ns); }

void Courier::on_parcel(LocalTime now, PortId port, const wire::Parcel& parcel) {
  const std::optional<std::string_view> rest = routes_.rest_of(parcel.origin(), parcel.route(), port);
  if (rest && rest->empty() && (is_replica(self_) || is_replica(parcel.origin()))) {
    pass_time(now);
    return take(parcel);
  }
  if (rest && rest->empty() && parcel.has_urgent() && on_word)
    return on_word(parcel.origin(), parcel.urgent());
  const Process& self = plant_->processes[self_];
  const PortId onward = rest && !rest->empty() ? static_cast<std::uint8_t>(rest->front()) : kMaxPorts;
  if (self.role != Role::router || onward >= self.ports.size()) {
    ++counts_.refused;
  } else if (paths_.link_up(self.ports[onward].link) || paths_.is_narrow(self.ports[onward].link)) {
    ++counts_.relayed;
    load(onward, parcel);
  }
}

void Courier::take(const wire::Parcel& parcel) {
  const ProcessId from = parcel.origin();
  Io& io = trunks_.io();
  if (parcel.has_urgent()) return io.on_detoured(from, Delivery::urgent, parcel.urgent());
  Peer& peer = peers_[from];
  busy_.insert(from);
  if (parcel.has_receipt() && peer.sender) peer.sender->on_receipt(time_, parcel.receipt());
  if (!parcel.has_slice()) return;
  peer.receiver.on_slice(parcel.slice(),
                         [&](std::string_view bytes) { io.on_detoured(from, Delivery::reliable, bytes); });
}

Nanos Courier::serve(ProcessId id, Peer& peer) {
  wire::Parcel parcel;
  if (std::optional<wire::Receipt> receipt = peer.receiver.take_receipt()) {
    *parcel.mutable_receipt() = std::move(*receipt);
    dispatch(id, parcel);
  }
  if (peer.sender && peer.sender->is_stuck(time_)) {
    peer.sender.reset();
    ++counts_.given_up;
  }
  if (!peer.sender || !reaches(id)) return Nanos::max();

  SliceSender::Way way{std::numeric_limits<std::size_t>::max(), std::numeric_limits<std::int64_t>::max()};
  for (const ControlRoute& route : routes_.to(id)) {
    const std::size_t around = kAroundParcels + kAroundParts + route.ports.size();
    way.room = std::min(way.room, std::max<std::size_t>(route.mtu, around + kLeastPartBytes) - around);
    way.bits_per_s = std::min(way.bits_per_s, route.capacity / kShareOfALine + 1);
    way.round_trip = std::max(way.round_trip, 2 * route.delay);
  }
  const std::uint64_t resent = peer.sender->resent();
  const Nanos next = peer.sender->poll(time_, way, [&](const wire::Slice& slice) {
    *parcel.mutable_slice() = slice;
    dispatch(id, parcel);
  });
  counts_.resent += peer.sender->resent() - resent;
  return next;
}

LocalTime Courier::poll(LocalTime now) {
  Nanos next = Nanos::max();
  pass_time(now);
  for (auto id = busy_.begin(); id != busy_.end();) {
    Peer& peer = peers_[*id];
    next = std::min(next, serve(*id, peer));
    id = !peer.sender || peer.sender->is_idle() ? busy_.erase(id) : std::next(id);
  }
  for (auto& [port, load] : loads_) trunks_.send(port, Lane::urgent, load.message);
  loads_.clear();
  return next == Nanos::max() ? LocalTime::max() : now + (next - time_);
}

void Courier::count(const CounterSink& sink) const {
  sink("control_detoured", counts_.reliable);
  sink("control_detours_urgent", counts_.urgent);
  sink("control_detours_given_up", counts_.given_up);
  sink("control_slices_resent", counts_.resent);
  sink("control_parcels_relayed", counts_.relayed);
  sink("control_parcels_refused", counts_.refused);
}

}  // namespace fabric
