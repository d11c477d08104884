#include "mesh/hurries.h"

#include <bit>

namespace fabric {

Hurries::Hurries(const Plant& plant, ProcessId self, const Paths& paths, Trunks& trunks)
    : self_(self), streams_(plant), paths_(paths), trunks_(trunks) {
  take_edition(plant);
}

void Hurries::take_edition(const Plant& plant) {
  plant_ = &plant;
  streams_ = Streams(plant);
  unsent_.resize(trunks_.port_count());
}

std::optional<PortId> Hurries::ask(const wire::Hurry& hurry) {
  constexpr std::size_t kHurryBytes = 32;
  const auto port = paths_.upstream(self_, streams_.flow(hurry.stream()), streams_.plane(hurry.stream()));
  if (!port) return std::nullopt;
  if ((unsent_[*port].hurries_size() + 1) * kHurryBytes > trunks_.control_room(*port)) send(*port);
  *unsent_[*port].add_hurries() = hurry;
  waiting_ |= port_bit(*port);
  return port;
}

void Hurries::on_hurry(LocalTime now, PortId port, const wire::Hurry& hurry) {
  if (hurry.stream() >= streams_.count()) return;
  const FlowId flow = streams_.flow(hurry.stream());
  if (plant_->processes[self_].role != Role::router) {
    if (plant_->flows[flow].node == self_ && on_own) on_own(now, port, flow, hurry);
    return;
  }
  // While two routers disagree about the paths, it could otherwise go round between them.
  if (hurry.hops_left() == 0) return;
  wire::Hurry passed = hurry;
  passed.set_hops_left(std::min<std::uint32_t>(hurry.hops_left(), plant_->processes.size()) - 1);
  if (hurry.unhurried() > 0) {
    passed.set_unhurried(hurry.unhurried() - 1);
    ask(passed);
    return;
  }
  passed.set_patience_us(hurry.patience_us() / kPatienceDivisor);
  const std::optional<PortId> upstream = ask(passed);
  if (!upstream) return;
  known_[0].two_clocks |= hurry.confirm() ? port_bit(port) : 0;
  known_[0].onward[*upstream] |= port_bit(port);
  known_[0].patience[port] =
      std::min<Nanos>({known_[0].patience[port], hurry.patience_us() * 1us, plant_->tick});
  known_[0].any = true;
}

void Hurries::poll(LocalTime now) {
  for (; waiting_ != 0; waiting_ &= waiting_ - 1) send(std::countr_zero(waiting_));
  if (abs(now - renewed_) < kHurryLife) return;
  renewed_ = now;
  known_[1] = std::exchange(known_[0], {});
}

void Hurries::send(PortId port) {
  const bool fresh = std::ranges::any_of(unsent_[port].hurries(), &wire::Hurry::fresh);
  trunks_.send(port, fresh ? Lane::urgent : Lane::live, unsent_[port]);
}

}  // namespace fabric
