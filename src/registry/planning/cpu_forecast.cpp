#include "registry/planning/cpu_forecast.h"

#include <fmt/format.h>

#include "plant/cpu_costs.h"
#include "plant/timetable.h"
#include "plant/timing.h"
#include "registry/planning/rush.h"
#include "registry/planning/timing.h"

namespace fabric::registry {
namespace {

// A share that is smaller is mostly of other things than media, and says little of what that costs.
constexpr double kLeastTelling = 0.2;

// No cold route costs more than so many of those that play, which share their flows.
constexpr double kDearestRoute = 4;

// Less is within the forecast's error, and is left to the rules for strain.
constexpr double kLeastGrowth = 1.15;

// A new flow brings its recent past with it, so for a moment it costs twice.
constexpr double kWithBackfill = 2;

}  // namespace

CpuForecast::CpuForecast(Context& context, const SalvoRequest& request, bool armed) : context_(context) {
  const Plant& plant = context.plant;
  if (armed || request.routes.size() <= kSmallSalvo || request.forces_all()) return;
  if (request.frame && *request.frame > frame_at(context.time() + timing::kStrainLasts, plant.house_rate))
    return;
  const double busiest = std::ranges::max(context.evidence.all(), {}, &LatestReport::cpu_share).cpu_share;
  if (busiest < kLeastTelling) return;
  // Weighing brings the links' accounts up to date, which most salvos need not wait for.
  std::vector<double> routes(plant.processes.size());
  for (const RouteRequest& route : request.routes) {
    if (route.destination >= plant.destinations.size()) continue;
    for (const ProcessId node : plant.destinations[route.destination].nodes()) ++routes[node];
  }
  std::map<std::string_view, std::pair<double, double>> by_host;  // its routes, and its destinations
  for (const ProcessId id : present(plant.processes)) {
    by_host[plant.processes[id].host].first += routes[id];
    by_host[plant.processes[id].host].second += static_cast<double>(plant.processes[id].destinations.size());
  }
  double most = 0;
  for (const auto& [host, counts] : by_host)
    most = std::max(most, counts.first / std::max(counts.second, 1.0));
  if (busiest * (1 + kDearestRoute * most) > 1) before_ = work_by_host();
}

std::map<std::string, double> CpuForecast::work_by_host() const {
  const Plant& plant = context_.plant;
  const FlowTrees& trees = context_.reservations.admission().trees();
  const double idle = cpu_cost::kPerTick / std::chrono::duration<double>(beat_period(plant)).count();
  std::map<std::string, double> work;
  for (const Process& process : plant.processes) {
    if (process.removed) continue;
    double& sum = work[process.host] += idle;
    for (const FlowId flow : process.flows)
      sum += cpu_cost::kPerBitCaptured * static_cast<double>(trunk_bit_rate(plant.flows[flow].format));
    const double per_bit =
        cpu_cost::kPerBit + (process.destinations.empty() ? 0 : cpu_cost::kPerBitPlayed / 2);
    for (const Port& port : process.ports)
      sum += per_bit * static_cast<double>(trees.load(2 * port.link) + trees.load(2 * port.link + 1));
  }
  return work;
}

std::optional<CpuForecast::Shortage> CpuForecast::shortage() const {
  if (before_.empty()) return {};
  const std::map<std::string, double> after = work_by_host();
  for (const ProcessId id : present(context_.plant.processes)) {
    const Process& process = context_.plant.processes[id];
    const double share = context_.evidence.of(id).cpu_share;
    const double growth = 1 + kWithBackfill * (after.at(process.host) / before_.at(process.host) - 1);
    if (share < kLeastTelling || growth < kLeastGrowth || context_.evidence.age(id) > timing::kProcessAge ||
        share * growth <= 1)
      continue;
    const std::string brief = fmt::format("\"{}\" has no CPU time", process.name);
    return Shortage{
        fmt::format("{} for this salvo, which would take its host from {:.0f}% of its CPUs to about "
                    "{:.0f}%; send it in parts",
                    brief, 100 * share, 100 * share * growth),
        brief};
  }
  return {};
}

}  // namespace fabric::registry
