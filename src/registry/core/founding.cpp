#include "registry/core/founding.h"

#include <fmt/format.h>

namespace fabric::registry {

std::set<std::string> hosts_awaited(const Context& context, const std::function<PlantTime()>& last_restart) {
  const Plant& plant = context.plant;
  if (plant.edition.number() > 0 || !last_restart) return {};
  // A log has its first entry only once they have answered, unless a restore began it.
  if (context.state.revision() > 0 && context.log->epoch() == 0) return {};
  std::set<std::string> awaited;
  for (const ProcessId id : present(plant.processes)) awaited.insert(plant.processes[id].host);
  for (const ProcessId id : present(plant.processes)) {
    if (id == context.self || context.evidence.of(id).proved != SteadyTime{})
      awaited.erase(plant.processes[id].host);
  }
  if (!awaited.empty() && last_restart() != PlantTime{}) awaited.clear();
  return awaited;
}

std::string why_unfounded(const Context& context, const std::function<PlantTime()>& last_restart) {
  if (context.state.revision() > 0 || !context.log->serving()) return {};
  const std::set<std::string> awaited = hosts_awaited(context, last_restart);
  if (awaited.empty()) return {};
  return fmt::format(
      "this new plant has yet to hear from the host {:?}; to do without it, start with --new-plant",
      *awaited.begin());
}

}  // namespace fabric::registry
