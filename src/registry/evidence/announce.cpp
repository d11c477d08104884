#include "registry/evidence/announce.h"

#include <spdlog/spdlog.h>

#include "plant/describe.h"

namespace fabric::registry {

void announce(const Plant& plant, ProcessId self, Topic topic, const Event& event) {
  const bool on = event.after != 0;
  const auto level = on ? spdlog::level::info : spdlog::level::warn;
  if (topic == Topic::link) {
    spdlog::log(level, "the link {} is {}", describe_link(plant, event.id), on ? "up" : "down");
  } else if (topic == Topic::drain) {
    spdlog::info("\"{}\" is {}", plant.processes[event.id].name, on ? "drained" : "undrained");
  } else if (topic == Topic::process && event.id == self) {
    spdlog::log(level, "this replica has {} quorum", on ? "a" : "no");
  } else if (topic == Topic::process) {
    spdlog::log(level, "\"{}\" is {}", plant.processes[event.id].name, on ? "heard from" : "silent");
  }
}

}  // namespace fabric::registry
