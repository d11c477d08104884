#include "clock/asker.h"

namespace fabric::clock {
namespace {

// Between one link's exchanges.
constexpr Nanos kWarmingPeriod = 8ms;
constexpr Nanos kOuterPeriod = 40ms;  // on a link that no two sources' clocks depend on

// Between a source node's exchanges, with any parent. A frame waits for the first after its end to be
// confirmed. The others are there to see a step that comes back.
constexpr Nanos kSourcePeriod = 2ms;
constexpr Nanos kMidFramePeriod = 4ms;
constexpr Nanos kFrameEnd = 3 * kSourcePeriod;

}  // namespace

Asker::Asker(const Plant& plant, ProcessId self, const Ranking& ranking, const Assumptions& assumed)
    : duty_(duty_of(plant.processes[self])), tick_(plant.tick), inner_period_(assumed.inner_period()) {
  const std::vector<Port>& ports = plant.processes[self].ports;
  for (PortId port = 0; port < ports.size(); ++port) {
    if (joins_sources(plant, ranking, plant.links[ports[port].link])) watched_ |= std::uint64_t{1} << port;
  }
  if (duty_ != Duty::source) return;
  rates_ = {plant.house_rate};
  for (const Destination& destination : plant.destinations) {
    if (std::ranges::count(rates_, destination.rate) == 0) rates_.push_back(destination.rate);
  }
}

void Asker::ask(LocalTime now, PlantTime time, std::span<Neighbour> neighbours, bool hurry) {
  if (duty_ == Duty::source && due(now, asked_, kSourcePeriod)) {
    const bool troubled = std::ranges::any_of(neighbours, [](const Neighbour& neighbour) {
      return neighbour.link().slipping() || (neighbour.link().measuring() && !neighbour.link().ready());
    });
    if (due(now, asked_, kMidFramePeriod) || hurry || troubled || frame_just_ended(time))
      ask_next_parent(now, neighbours);
  }
  for (PortId port = 0; port < neighbours.size(); ++port) {
    Neighbour& neighbour = neighbours[port];
    if (neighbour.answers()) continue;
    const LinkFilter& link = neighbour.link();
    const bool warming = (!link.ready() || link.slipping()) && abs(now - neighbour.heard()) < kLinkTimeout;
    const Nanos period = duty_ == Duty::source         ? 2 * kWarmingPeriod
                         : (watched_ >> port & 1) != 0 ? inner_period_
                         : hurry                       ? kWarmingPeriod
                                                       : kOuterPeriod;
    if (due(now, neighbour.asked(), warming ? std::min(period, kWarmingPeriod) : period))
      neighbour.send_sync(now);
  }
}

bool Asker::frame_just_ended(PlantTime time) const {
  return std::ranges::any_of(
      rates_, [time](Rate rate) { return time - frame_start(frame_at(time, rate), rate) < kFrameEnd; });
}

// At the nearest tick.
bool Asker::due(LocalTime now, LocalTime last, Nanos period) const {
  return abs(now - last) >= period - std::min(tick_, period) / 2;
}

// Parents take turns. One that has missed an answer loses its turns to the others.
void Asker::ask_next_parent(LocalTime now, std::span<Neighbour> neighbours) {
  const auto next = std::ranges::min_element(neighbours, {}, [now](const Neighbour& neighbour) {
    return std::pair(!neighbour.responsive(), -abs(now - neighbour.asked()));
  });
  if (next != neighbours.end()) next->send_sync(now);
  asked_ = now;
}

}  // namespace fabric::clock
