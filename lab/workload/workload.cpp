#include "lab/workload/workload.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/json.hpp>
#include <cmath>
#include <set>

#include "lab/workload/desk.h"
#include "lab/workload/galleries.h"
#include "lab/workload/stations.h"
#include "plant/cheapest.h"
#include "plant/timing.h"

namespace fabric::lab {
namespace {

double seconds(Nanos time) { return std::chrono::duration<double>(time).count(); }

std::size_t capped_salvo(const Desk& desk, const WorkloadSpec& spec) {
  return std::min(spec.salvo_routes, (desk.switching_destinations() + 1) / 2);
}

// Draws instants evenly, but `surge_factor` times as densely within one surge of each interval.
class SurgingTimes {
 public:
  SurgingTimes(const WorkloadSpec& spec, Nanos length, Dice& dice) : length_(length), dice_(dice) {
    if (spec.surge_interval <= 0s) return;
    for (Nanos start{0}; start + spec.surge_length <= length; start += spec.surge_interval) {
      const Nanos latest = std::min(start + spec.surge_interval, length) - spec.surge_length;
      surges_.push_back(dice.between(start, std::max(start, latest)));
    }
    surge_length_ = spec.surge_length;
    const double extra = std::max(0.0, spec.surge_factor - 1) * seconds(surge_length_) * surges_.size();
    extra_share_ = extra / (extra + seconds(length));
  }

  Nanos draw() {
    if (!dice_.chance(extra_share_)) return dice_.between(0s, length_ - 1ns);
    const Nanos surge = dice_.pick(surges_);
    return surge + dice_.between(0s, surge_length_ - 1ns);
  }

 private:
  Nanos length_;
  Dice& dice_;
  std::vector<Nanos> surges_;
  Nanos surge_length_{0};
  double extra_share_ = 0;
};

// The counts are exact and only the instants are random, so that no seed gives a lighter load.
std::vector<TimedSalvo> make_schedule(const Desk& desk, const WorkloadSpec& spec, Nanos length, Dice& dice) {
  std::vector<TimedSalvo> schedule;
  auto left = static_cast<std::size_t>(std::ceil(spec.changes_per_s * seconds(length)));
  const std::size_t big = capped_salvo(desk, spec);
  const bool has_big = big > 0 && spec.salvo_interval > 0s;
  for (auto count = has_big ? std::lround(seconds(length) / seconds(spec.salvo_interval)) : 0; count > 0;
       --count) {
    schedule.push_back({.at = dice.between(0s, length - 1ns), .routes = big, .big = true});
    left -= std::min(left, big);
  }

  const std::size_t most =
      std::min(spec.small_salvo_routes, big > 1 ? big - 1 : desk.switching_destinations());
  SurgingTimes times(spec, length, dice);
  while (left > 0) {
    const std::size_t routes =
        std::min(left, most < 2 || dice.chance(spec.single_share) ? 1 : 2 + dice.below(most - 1));
    schedule.push_back({.at = times.draw(), .routes = routes});
    left -= routes;
  }
  std::ranges::stable_sort(schedule, {}, &TimedSalvo::at);
  return schedule;
}

struct Seat {
  ProcessId replica = 0;
  ProcessId router = 0;
};

// One in each site that has nodes and no replica.
std::vector<Seat> far_seats(const Plant& plant) {
  std::set<std::string> seated;
  for (const ProcessId replica : plant.replicas) seated.insert(plant.processes[replica].site);
  std::vector<Seat> seats;
  for (const Process& node : plant.processes) {
    if (node.role != Role::node || node.remote || node.ports.empty() || !seated.insert(node.site).second)
      continue;
    const ProcessId router = node.ports.front().peer;
    const auto ways = cheapest_ways<Nanos>(plant, router, [&](ProcessId at, const Port& port, Nanos so_far) {
      return plant.processes[at].role == Role::router ? std::optional{so_far + outbound(plant, port).steady}
                                                      : std::nullopt;
    });
    const auto distance = [&](ProcessId replica) {
      return ways[replica] ? ways[replica]->cost : Nanos::max();
    };
    seats.push_back({std::ranges::min(plant.replicas, {}, distance), router});
  }
  return seats;
}

}  // namespace

std::size_t big_salvo_routes(const Plant& plant, const WorkloadSpec& spec) {
  return capped_salvo(Desk(plant, spec, Dice(0)), spec);
}

std::vector<TimedSalvo> make_workload(const Plant& plant, const WorkloadSpec& spec, Nanos length,
                                      std::uint64_t seed) {
  if (spec.galleries > 0) return make_gallery_workload(plant, spec, length, seed);
  if (spec.stations) return make_station_workload(plant, spec, length, seed);
  Desk desk(plant, spec, Dice(seed, 1));
  if (desk.switching_destinations() == 0 || length <= 0s || spec.changes_per_s <= 0) return {};
  Dice dice(seed, 2);
  std::vector<TimedSalvo> salvos = make_schedule(desk, spec, length, dice);

  const std::vector<Seat> seats = spec.any_room ? far_seats(plant) : std::vector<Seat>{};
  Dice seating(seed, 4);
  double cold_owed = dice.fraction();
  Nanos next_shift = spec.shift_interval;
  std::size_t number = 0;
  for (TimedSalvo& salvo : salvos) {
    for (; spec.shift_interval > 0s && next_shift <= salvo.at; next_shift += spec.shift_interval) {
      desk.shift_popularity();
    }
    if (salvo.big) {
      cold_owed += spec.cold_share;
      salvo.cold = cold_owed >= 1 && desk.cold_ready(salvo.at);
      cold_owed -= salvo.cold;
    }
    salvo.via = dice.pick(plant.replicas);
    if (const std::size_t seat = seating.below(seats.size() + plant.replicas.size()); seat < seats.size()) {
      salvo.via = seats[seat].replica;
      salvo.desk = seats[seat].router;
    }
    salvo.id = fmt::format("traffic-{}-{}", seed, ++number);
    auto routes = salvo.big ? desk.big_salvo(salvo.at, salvo.routes, salvo.cold)
                            : desk.small_salvo(salvo.at, salvo.routes, plant.processes[salvo.via].site);
    salvo.routes = routes.size();
    salvo.body = boost::json::serialize(boost::json::object{{"id", salvo.id}, {"routes", std::move(routes)}});
  }
  return salvos;
}

}  // namespace fabric::lab
