#include "clock/asker.h"

#include "clock/outskirts.h"
#include "clock/stamp.h"

namespace fabric::clock {
namespace {

// Between one link's exchanges.
constexpr Nanos kWarmingPeriod = 8ms;
constexpr Nanos kInnerPeriod = kShortestBlip - 300us;  // at most, at a source that is joined to no other
constexpr Nanos kOuterPeriod = 40ms;                   // on a link that no two sources' clocks depend on
constexpr Nanos kTightPeriod = 2500us;

// Between a source node's exchanges, with any parent, to see a short step that comes back. It asks at a beat
// that comes this soon too, since that is how one looks after a step back.
constexpr Nanos kSourcePeriod = 2ms;
constexpr Nanos kMidFramePeriod = 4ms;
constexpr Nanos kSoonestBeat = 1700us;

constexpr Nanos kRetries = 6ms;    // after a frame's end
constexpr Nanos kAnswer = 1900us;  // from a near parent, as a rule
constexpr Nanos kToRead = 1ms;
constexpr Nanos kBlipWatch = 20ms;
constexpr Nanos kPastEnd{2 << ClockStamp::kTimeShift};  // a stamp rounds its time down
static_assert(kPastEnd < kSlotMargin);

// With no fault, whether any media leaves by that port.
bool leads_to_outputs(const Plant& plant, ProcessId self, const Port& port) {
  return std::ranges::any_of(kPlanes, [&](Plane plane) {
    if (!plant.links[port.link].planes.has(plane)) return false;
    const std::vector<int> here = media_hops(plant, self, plane);
    const std::vector<int> there = media_hops(plant, port.peer, plane);
    for (ProcessId id = 0; id < here.size(); ++id) {
      if (!plant.processes[id].destinations.empty() && there[id] <= here[id] && there[id] < kFarAway)
        return true;
    }
    return false;
  });
}

}  // namespace

Asker::Asker(const Plant& plant, ProcessId self, const Ranking& ranking, const Assumptions& assumed)
    : duty_(duty_of(plant.processes[self])),
      tick_(assumed.tick),
      beats_(beats_of(plant, self)),
      several_sources_(std::ranges::count(plant.processes, Duty::source, duty_of) > 1) {
  const std::vector<Port>& ports = plant.processes[self].ports;
  for (PortId port = 0; port < ports.size(); ++port) {
    if (!joins_sources(plant, ranking, plant.links[ports[port].link])) continue;
    watched_ |= std::uint64_t{1} << port;
    if (is_brisk(plant, ranking, plant.links[ports[port].link])) tight_ = brisk_ |= std::uint64_t{1} << port;
    if (duty_ != Duty::router || plant.processes[ports[port].peer].role != Role::router) continue;
    if (leads_to_outputs(plant, self, ports[port])) gated_ |= std::uint64_t{1} << port;
  }
  if (duty_ != Duty::source && watched_ == 0) return;
  rates_ = {plant.house_rate};
  for (const Destination& destination : plant.destinations) {
    if (std::ranges::count(rates_, destination.rate) == 0) rates_.push_back(destination.rate);
  }
}

void Asker::carry_on(const Asker& other, std::uint64_t ports) {
  for (const auto mask : {&Asker::watched_, &Asker::gated_, &Asker::brisk_})
    this->*mask |= other.*mask & ports;
  if (rates_.empty() && watched_ != 0) rates_ = other.rates_;
}

void Asker::close(PortId port) {
  for (std::uint64_t* mask : {&watched_, &gated_, &brisk_, &tight_}) *mask &= ~(std::uint64_t{1} << port);
}

void Asker::ask(LocalTime now, PlantTime time, std::span<Neighbour> neighbours, bool hurry) {
  const Nanos since_end = since_part_end(time, duty_ == Duty::source && awaits_middles_ ? 2 : 1);
  if (duty_ == Duty::source) ask_parents(now, since_end, neighbours, hurry);
  for (PortId port = 0; port < neighbours.size(); ++port) {
    Neighbour& neighbour = neighbours[port];
    const bool watched = (watched_ >> port & 1) != 0;
    neighbour.set_watched(watched);
    const Nanos since = abs(now - neighbour.asked());
    const bool on_beat =
        watched && several_sources_ ? since + tick_ / 2 >= kTightPeriod : since + tick_ > kInnerPeriod;
    if (neighbour.answers()) {
      // A source that stalls or steps back asks late, and it is the answers that would show a step.
      if (neighbour.is_source() && on_beat && abs(now - neighbour.heard()) < kLinkTimeout)
        neighbour.send_sync(now);
    } else if ((tight_ >> port & 1) != 0) {
      // Twice after a frame's end, and again after its middle, in case noise spoils one.
      const Nanos period = since_end < 2 * kToRead ? kToRead * 3 / 4 : kTightPeriod;
      if (!neighbour.followed_up() || since >= period || on_beat || is_before_end(now, since_end, neighbour))
        neighbour.send_sync(now, Neighbour::Haste::follow_up);
    } else if (watched && duty_ == Duty::router && is_before_end(now, since_end, neighbour)) {
      // Confirmation of the frame goes no further until this has agreed.
      neighbour.send_sync(now,
                          (gated_ >> port & 1) != 0 ? Neighbour::Haste::follow_up : Neighbour::Haste::none);
    } else if (watched || duty_ == Duty::source
                   ? on_beat
                   : due(now, neighbour.asked(), outer_period(now, neighbour, hurry))) {
      neighbour.send_sync(now);
    }
  }
}

// A frame is confirmed in each plane once that parent has agreed since it ended.
void Asker::ask_parents(LocalTime now, Nanos since_end, std::span<Neighbour> neighbours, bool hurry) {
  // Only by asking them together can a source tell a parent's blip from its own.
  const bool together = std::ranges::any_of(neighbours, [now](const Neighbour& each) {
    return each.link().slipping() && abs(now - each.link().agreed_at()) < kBlipWatch;
  });
  for (Neighbour& neighbour : neighbours) {
    const LinkFilter& link = neighbour.link();
    const bool answering = neighbour.asked() > now - kAnswer && link.checked() < neighbour.asked();
    const bool spoiled =
        since_end < kRetries && link.confirmed() <= now - since_end && neighbour.responsive() && !answering;
    if (neighbour.asked() == now || !(together || spoiled || is_before_end(now, since_end, neighbour)))
      continue;
    neighbour.send_sync(now, Neighbour::Haste::prompt_answer);
    asked_ = now;
  }
  const bool troubled = std::ranges::any_of(neighbours, [](const Neighbour& neighbour) {
    return neighbour.link().slipping() || (neighbour.link().measuring() && !neighbour.link().ready());
  });
  const bool soon = hurry || troubled;
  const bool stepped_back =
      abs(now - asked_) >= kSoonestBeat && now - polled_ >= kSoonestBeat && tick_ > kSourcePeriod;
  polled_ = now;
  if (now == asked_ || !(stepped_back || due(now, asked_, soon ? kSourcePeriod : kMidFramePeriod))) return;
  // Parents take turns. One that has missed an answer loses its turns to the others.
  const auto next = std::ranges::min_element(neighbours, {}, [now](const Neighbour& neighbour) {
    return std::pair(!neighbour.responsive(), -abs(now - neighbour.asked()));
  });
  if (next != neighbours.end())
    next->send_sync(now, hurry ? Neighbour::Haste::prompt_answer : Neighbour::Haste::none);
  asked_ = now;
}

bool Asker::is_before_end(LocalTime now, Nanos since_end, const Neighbour& neighbour) {
  return neighbour.asked() < now - since_end + kPastEnd;
}

// News of the root does not wait a whole period at each router.
Nanos Asker::outer_period(LocalTime now, const Neighbour& neighbour, bool hurry) const {
  const LinkFilter& link = neighbour.link();
  const bool warming = (!link.ready() || link.slipping()) && abs(now - neighbour.heard()) < kLinkTimeout;
  if (warming || hurry) return kWarmingPeriod;
  return duty_ == Duty::router && neighbour.holds_advert() ? kOuterPeriod / 2 : kOuterPeriod;
}

// An end counts once it has plainly passed.
Nanos Asker::since_part_end(PlantTime time, std::int64_t parts) const {
  Nanos least = kLinkTimeout;
  for (const Rate rate : rates_) {
    const Rate part{parts * rate.num, rate.den};
    least = std::min(least, time - frame_start(frame_at(time - kPastEnd, part), part));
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

}  // namespace fabric::clock
