#include "clock/asker.h"

#include "clock/stamp.h"

namespace fabric::clock {
namespace {

// Between one link's exchanges.
constexpr Nanos kWarmingPeriod = 8ms;
constexpr Nanos kInnerPeriod = kShortestBlip - 300us;  // at most, with a late wake-up to spare
constexpr Nanos kOuterPeriod = 40ms;                   // on a link that no two sources' clocks depend on

// Between a source node's exchanges, with any parent. A frame waits for the first after its end to be
// confirmed. The others are there to see a step that comes back.
constexpr Nanos kSourcePeriod = 2ms;
constexpr Nanos kMidFramePeriod = 4ms;
constexpr Nanos kFrameEnd = 3 * kSourcePeriod;
constexpr Nanos kAnswer = 1900us;  // from a near parent, as a rule
constexpr Nanos kToRead = 1ms;
constexpr Nanos kTightPeriod = 2500us;
constexpr Nanos kBlipWatch = 20ms;
constexpr Nanos kPastEnd{2 << ClockStamp::kTimeShift};  // a stamp rounds its time down
static_assert(kPastEnd < kSlotMargin);

}  // namespace

Asker::Asker(const Plant& plant, ProcessId self, const Ranking& ranking, const Assumptions& assumed)
    : duty_(duty_of(plant.processes[self])), tick_(assumed.tick), beats_(beats_of(plant, self)) {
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
  // A frame is confirmed in each plane once that parent has agreed since it ended.
  // A source asks them all after the middle too, or its data, sent as it asks again, would vouch for less.
  const Nanos since_end = since_part_end(time, duty_ == Duty::source ? 2 : 1);
  const auto spoiled = [&](const Neighbour& each) {
    const bool answering = each.asked() > now - kAnswer && each.link().checked() < each.asked();
    return duty_ == Duty::source && each.link().confirmed() <= now - since_end && each.responsive() &&
           !answering;
  };
  // Links that join sources are asked then too, since word of the frame goes no further until they agree.
  for (PortId port = 0; port < neighbours.size() && since_end >= kPastEnd && since_end < kFrameEnd; ++port) {
    Neighbour& neighbour = neighbours[port];
    const bool vouches = duty_ == Duty::source || ((watched_ >> port & 1) != 0 && !neighbour.answers());
    if (!vouches || (neighbour.asked() >= now - since_end + kPastEnd && !spoiled(neighbour))) continue;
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
    if (due(now, asked_, kMidFramePeriod) || hurry || troubled) ask_next_parent(now, neighbours);
  }
  for (PortId port = 0; port < neighbours.size(); ++port) {
    Neighbour& neighbour = neighbours[port];
    neighbour.set_watched((watched_ >> port & 1) != 0);
    // A source that steps back asks late, and it is the answers that would show the step.
    if (neighbour.is_source() && abs(now - neighbour.heard()) < kLinkTimeout &&
        due_on_inner_link(now, time, neighbour.asked()))
      neighbour.send_sync(now);
    if (neighbour.answers()) continue;
    const LinkFilter& link = neighbour.link();
    if ((tight_ >> port & 1) != 0) {
      // Twice after a frame's end, and again after its middle, in case noise spoils one.
      const Nanos period = since_end < 2 * kToRead ? kToRead * 3 / 4 : kTightPeriod;
      if (!neighbour.followed_up() || abs(now - neighbour.asked()) >= period) neighbour.send_sync(now, true);
    } else if (duty_ == Duty::source || (watched_ >> port & 1) != 0) {
      if (due_on_inner_link(now, time, neighbour.asked())) neighbour.send_sync(now);
    } else {
      const bool warming = (!link.ready() || link.slipping()) && abs(now - neighbour.heard()) < kLinkTimeout;
      const Nanos period = hurry ? kWarmingPeriod : kOuterPeriod;
      if (due(now, neighbour.asked(), warming ? kWarmingPeriod : period)) neighbour.send_sync(now);
    }
  }
}

// At the last beat that will do.
bool Asker::due_on_inner_link(LocalTime now, PlantTime time, LocalTime last) const {
  const Nanos since = abs(now - last);
  return since + tick_ > kInnerPeriod &&
         since + std::max(beats_.next_after(time) - time, tick_ / 2) > kInnerPeriod;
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
