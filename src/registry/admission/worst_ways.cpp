#include "registry/admission/worst_ways.h"

#include "plant/timing.h"

namespace fabric {

WorstWays::WorstWays(const Plant& plant, const Paths& paths)
    : plant_(plant), paths_(plant), version_(paths.version()), ways_(plant.processes.size()) {
  for (LinkId link = 0; link < plant.links.size(); ++link)
    paths_.set_link_up(link, paths.carries_media(link));
  paths_.set_measurements(paths.measurements());
}

const WorstWays::Way* WorstWays::between(ProcessId origin, ProcessId to, Plane plane) {
  ways_[to].resize(plant_.processes.size());
  Way& way = ways_[to][origin][static_cast<int>(plane)];
  if (way.transit_us >= 0) return &way;
  const Paths::Hops& hops = paths_.hops_to(origin, plane);
  if (hops[to] == Paths::kUnreachable) return nullptr;

  const auto after = [](std::int32_t us, Nanos time) {
    return us + static_cast<std::int32_t>(std::chrono::ceil<std::chrono::microseconds>(time).count());
  };
  way = {0, 0, hops[to]};
  for (const Port& stated : plant_.processes[to].ports) {
    if (!paths_.leads_closer(to, stated, plane, hops)) continue;
    const Port port = paths_.inlet(to, stated);
    const Way& before = *between(origin, port.peer, plane);
    const Nanos hop = worst_delay(inbound(plant_, port)) + hop_time(plant_);
    way.transit_us = std::max(way.transit_us, after(before.transit_us, hop));
    way.round_trip_us =
        std::max(way.round_trip_us, after(before.round_trip_us, round_trip(plant_, {&port, 1})));
  }
  return &way;
}

}  // namespace fabric
