#include "plant/schedule.h"

#include <bit>

#include "plant/readiness.h"
#include "plant/timetable.h"
#include "plant/timing.h"

namespace fabric {
namespace {

// Few, so that routes which are nearly alike ask for the same appointments.
constexpr Nanos kGaps[] = {8ms, 6ms, 4ms, 3ms, 2ms, 1500us, 1ms, 750us, 500us, 250us};
constexpr Nanos kFinestStep = 125us;

// Half of a route's slack is kept for stalls, and at least this. With less, no process has time to gather.
constexpr Nanos kLeastKept = 2ms;

Nanos on_grid(Nanos time, Nanos gap) {
  const Nanos step =
      kFinestStep * std::bit_floor<std::uint32_t>(std::max<std::int64_t>(gap / 2 / kFinestStep, 1));
  return gap == 0ns ? time : time / step * step;
}

}  // namespace

Nanos closing_upstream(Nanos closes, Nanos gap, const LinkTiming& way) {
  return on_grid(closes - way.steady - std::min(way.spread, 2 * gap) - gap, gap);
}

Nanos earliest_closing(const Plant& plant, FlowId flow, Rate rate, bool confirms,
                       std::span<const Port> path) {
  const Flow& spec = plant.flows[flow];
  Nanos sent = std::max(sent_after_end(spec.format, rate), 0ns);
  if (confirms && spec.format.essence != Essence::video) {
    const Nanos confirmation = spec.format.essence == Essence::audio ? kLinksChecked - spec.lag : 0ns;
    sent = std::max(sent, next_packet(spec.format, rate, confirmation));
  }
  for (const Port& port : path) sent += inbound(plant, port).steady;
  return spec.lag + kSlotMargin + sent;
}

Schedule schedule_hurry(const Plant& plant, const Destination& destination, FlowId flow, bool confirms,
                        std::span<const Port> path) {
  const Nanos ready = earliest_closing(plant, flow, destination.rate, confirms, {});
  if (path.empty()) return {.closes = ready, .arrives = ready};
  const std::size_t unhurried = unhurried_routers(plant, destination, flow, confirms, path);
  const Nanos kept = std::max((destination.link_offset - live_transit(plant, flow, path)) / 2, kLeastKept);
  const Nanos arrives =
      unhurried > 0 ? time_to_reach_slots(plant, destination, flow, confirms, path.first(unhurried), path)
                    : destination.link_offset - kept - hop_time(plant);
  const Nanos latest = arrives - worst_delay(inbound(plant, path[unhurried]));
  const auto upstream = path.subspan(unhurried + 1);
  const Nanos earliest = earliest_closing(plant, flow, destination.rate, confirms, upstream);

  const auto schedule = [&](Nanos closes, Nanos gap) {
    const Nanos way = unhurried > 0 ? worst_delay(inbound(plant, path[unhurried])) + plant.tick +
                                          slot_journey(plant, path.first(unhurried))
                                    : worst_delay(inbound(plant, path.front()));
    return Schedule{unhurried, closes, closes + way + handling_time(plant) / 2, gap};
  };

  // Sources are the most, and with a beat in hand they need no wake-up of their own.
  const Nanos spare = latest - earliest - handling_time(plant) / 2 * std::ssize(upstream);
  const Nanos for_source = std::clamp<Nanos>(spare * 2 / 3, 0ns, beat_period(plant) + kSlotMargin);
  for (const Nanos gap : kGaps) {
    Nanos closes = on_grid(latest, gap);
    for (const Port& port : upstream) closes = closing_upstream(closes, gap, inbound(plant, port));
    if (closes >= ready + for_source) return schedule(on_grid(latest, gap), gap);
  }
  return schedule(earliest, 0ns);
}

}  // namespace fabric
