#include "clock/asker.h"

#include "clock/stamp.h"
#include "plant/timetable.h"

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
constexpr Nanos kAnswer = 1900us;  // from a near parent, as a rule
constexpr Nanos kBlipWatch = 20ms;
constexpr Nanos kPastEnd{2 << ClockStamp::kTimeShift};  // a stamp rounds its time down
static_assert(kPastEnd < kSlotMargin);

}  // namespace

Asker::Asker(const Plant& plant, ProcessId self, const Ranking& ranking, const Assumptions& assumed)
    : duty_(duty_of(plant.processes[self])), tick_(assumed.tick), inner_period_(assumed.inner_period()) {
  const std::vector<Port>& ports = plant.processes[self].ports;
  for (PortId port = 0; port < ports.size(); ++port) {
    if (joins_sources(plant, ranking, plant.links[ports[port].link])) watched_ |= std::uint64_t{1} << port;
  }
  if (duty_ != Duty::source && watched_ == 0) return;
  rates_ = {plant.house_rate};
  for (const Destination& destination : plant.destinations) {
    if (std::ranges::count(rates_, destination.rate) == 0) rates_.push_back(destination.rate);
  }
}

void Asker::ask(LocalTime now, PlantTime time, std::span<Neighbour> neighbours, bool hurry) {
  // A frame is confirmed once every parent has been heard since it ended, and one has agreed.
  // A source asks them all after the middle too, or its data, sent as it asks again, would vouch for less.
  const Nanos since_end = since_part_end(time, duty_ == Duty::source ? 2 : 1);
  const auto agreed = [&](const Neighbour& each) { return each.link().confirmed() > now - since_end; };
  const auto answering = [&](const Neighbour& each) {
    return each.asked() > now - kAnswer && each.link().checked() < each.asked();
  };
  const bool awaited = since_end < kFrameEnd && std::ranges::none_of(neighbours, agreed) &&
                       std::ranges::none_of(neighbours, answering);
  // Links that join sources are asked then too, so that word of a joint step keeps up with the frame.
  for (PortId port = 0; port < neighbours.size() && since_end >= kPastEnd && since_end < kFrameEnd; ++port) {
    Neighbour& neighbour = neighbours[port];
    const bool vouches = duty_ == Duty::source || ((watched_ >> port & 1) != 0 && !neighbour.answers());
    if (!vouches || neighbour.asked() >= now - since_end + kPastEnd) continue;
    neighbour.send_sync(now, duty_ == Duty::router);
    asked_ = now;
  }
  // Only by asking them together can a source tell a parent's blip from its own.
  const auto just_slipped = [now](const Neighbour& each) {
    return each.link().slipping() && abs(now - each.link().agreed_at()) < kBlipWatch;
  };
  if (duty_ == Duty::source && now != asked_ && std::ranges::any_of(neighbours, just_slipped)) {
    for (Neighbour& neighbour : neighbours) neighbour.send_sync(now);
    asked_ = now;
  }
  if (duty_ == Duty::source && now != asked_ && due(now, asked_, kSourcePeriod)) {
    const bool troubled = std::ranges::any_of(neighbours, [](const Neighbour& neighbour) {
      return neighbour.link().slipping() || (neighbour.link().measuring() && !neighbour.link().ready());
    });
    if (due(now, asked_, kMidFramePeriod) || hurry || troubled || awaited) ask_next_parent(now, neighbours);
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

Nanos Asker::since_part_end(PlantTime time, std::int64_t parts) const {
  Nanos least = kFrameEnd;
  for (const Rate rate : rates_) {
    const Rate part{parts * rate.num, rate.den};
    least = std::min(least, time - frame_start(frame_at(time, part), part));
  }
  return least;
}

bool Asker::is_awaited(PlantTime before, PlantTime time) const {
  return rates_.empty() || std::ranges::any_of(rates_, [&](Rate rate) {
           const Rate halves{2 * rate.num, rate.den};
           return frame_at(before - kPastEnd, halves) != frame_at(time - kPastEnd / 2, halves);
         });
}

// One wake-up to send, and one to read what the neighbours sent.
Nanos Asker::until_frame_end(PlantTime time) const {
  constexpr Nanos kToRead = 1ms;
  Nanos least = Nanos::max();
  for (const Rate rate : rates_) {
    for (const Nanos after : {kSlotMargin, kSlotMargin + kToRead})
      least = std::min(least, frame_start(frame_at(time - after, rate) + 1, rate) + after - time);
  }
  return least;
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
