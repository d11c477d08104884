#include "registry/core/strangers.h"

#include <fmt/format.h>

namespace fabric::registry {

std::string describe_strangers(const Plant& plant, const log::Status& log) {
  if (log.strangers.empty()) return {};
  std::vector<std::string_view> names;
  for (const log::Replica id : log.strangers) names.emplace_back(plant.processes[id].name);
  return fmt::format(
      "this replica's log and that of \"{}\" come from different lives of the plant, so they ignore each "
      "other; "
      "stop each replica whose log is not wanted, move its data folder away, and start it again",
      fmt::join(names, "\" and \""));
}

std::string describe_need_of_recovery(const log::Status& log) {
  if (log.epoch_waits) {
    return "this replica's recovery or restore has not begun, since the other replicas may have carried on; "
           "bring them back, or stop them and run `fabric recover --confirm`";
  }
  if (!log.voters_left_out) return {};
  return "the plant file keeps no majority of the replicas that wrote the log, and the others may hold "
         "confirmed changes; go back to the former file, or stop them and run `fabric recover --confirm`";
}

}  // namespace fabric::registry
