#include "mesh/hurries.h"

#include <bit>

#include "plant/schedule.h"
#include "plant/timing.h"

namespace fabric {
namespace {

// For a fresh hurry to pass a process, which may be in a lull, and then for its answer to.
constexpr Nanos kRoundHop = 1ms;

bool is_sound(const wire::Hurry& hurry) {
  constexpr std::int64_t kFastestRate = 1000;
  const Rate rate{hurry.rate_num(), hurry.rate_den()};
  return rate.den != 0 && rate.num >= rate.den && rate.num <= kFastestRate * rate.den &&
         rate.den <= kSampleRate;
}

}  // namespace

Hurries::Hurries(const Plant& plant, ProcessId self, const Clock& clock, const Paths& paths, Trunks& trunks,
                 Appointments& appointments)
    : self_(self),
      streams_(plant),
      clock_(clock),
      paths_(paths),
      trunks_(trunks),
      appointments_(appointments) {
  take_edition(plant);
}

void Hurries::take_edition(const Plant& plant) {
  plant_ = &plant;
  streams_ = Streams(plant);
  unsent_.resize(trunks_.port_count());
}

wire::Hurry& Hurries::queue(PortId port, const wire::Hurry& hurry) {
  constexpr std::size_t kHurryBytes = 36;
  if ((unsent_[port].hurries_size() + 1) * kHurryBytes > trunks_.control_room(port)) send(port);
  waiting_ |= port_bit(port);
  return *unsent_[port].add_hurries() = hurry;
}

void Hurries::ask(const wire::Hurry& hurry) {
  if (const auto port = paths_.upstream(self_, streams_.flow(hurry.stream()), streams_.plane(hurry.stream())))
    queue(*port, hurry);
}

void Hurries::on_hurry(LocalTime now, PortId port, const wire::Hurry& hurry) {
  if (hurry.stream() >= streams_.count() || !is_sound(hurry)) return;
  const FlowId flow = streams_.flow(hurry.stream());
  const Process& process = plant_->processes[self_];
  if (process.role != Role::router) {
    if (plant_->flows[flow].node == self_ && on_own) on_own(now, port, flow, hurry);
    return;
  }
  // While two routers disagree about the paths, it could otherwise go round between them.
  const std::optional<PortId> from = paths_.upstream(self_, flow, streams_.plane(hurry.stream()));
  if (hurry.hops_left() == 0 || !from) return;
  wire::Hurry& passed = queue(*from, hurry);
  passed.set_hops_left(std::min<std::uint32_t>(hurry.hops_left(), plant_->processes.size()) - 1);
  if (hurry.unhurried() > 0) return passed.set_unhurried(hurry.unhurried() - 1);

  const Nanos closes = hurry.closes_us() * 1us;
  const LinkTiming way = inbound(*plant_, paths_.inlet(self_, process.ports[*from]));
  passed.set_closes_us(std::max(closing_upstream(closes, hurry.gap_us() * 1us, way), 0ns) / 1us);
  two_clocks_[0] |= hurry.confirm() ? port_bit(port) : 0;
  book(now,
       {port, *from, static_cast<std::int32_t>(hurry.rate_num()), static_cast<std::int32_t>(hurry.rate_den()),
        closes, closes - passed.closes_us() * 1us},
       hurry);
}

// A source answers a fresh hurry with all that it has. The ends of frames that were waiting for their slots
// go along with that.
void Hurries::book(LocalTime now, const Appointments::Terms& terms, const wire::Hurry& hurry) {
  const PlantTime time = clock_.plant_time(now);
  appointments_.book(terms, time);
  if (!hurry.fresh()) return;
  const std::vector<Port> path =
      paths_.path(self_, streams_.flow(hurry.stream()), streams_.plane(hurry.stream()));
  PlantTime answered = time;
  for (const Port& port : path) answered += least_inbound(*plant_, port) + least_outbound(*plant_, port);
  appointments_.pass_between(terms.from, terms.to, answered,
                             time + round_trip(*plant_, path) + kRoundHop * (std::ssize(path) + 1));
}

void Hurries::anticipate(LocalTime now, PortId port, StreamId stream, Rate rate, bool confirm) {
  wire::Hurry hurry;
  hurry.set_stream(stream);
  hurry.set_rate_num(rate.num);
  hurry.set_rate_den(rate.den);
  if (!is_sound(hurry)) return;
  const FlowId flow = streams_.flow(stream);
  const std::vector<Port> path = paths_.path(self_, flow, streams_.plane(stream));
  hurry.set_closes_us(earliest_closing(*plant_, flow, rate, confirm, path) / 1us);
  hurry.set_confirm(confirm);
  hurry.set_fresh(true);
  hurry.set_hops_left(2 * path.size());
  on_hurry(now, port, hurry);
}

void Hurries::poll(LocalTime now) {
  for (; waiting_ != 0; waiting_ &= waiting_ - 1) send(std::countr_zero(waiting_));
  if (abs(now - renewed_) < kHurryLife) return;
  renewed_ = now;
  two_clocks_[1] = std::exchange(two_clocks_[0], 0);
  appointments_.age();
}

void Hurries::send(PortId port) {
  const bool fresh = std::ranges::any_of(unsent_[port].hurries(), &wire::Hurry::fresh);
  trunks_.send(port, fresh ? Lane::urgent : Lane::live, unsent_[port]);
}

}  // namespace fabric
