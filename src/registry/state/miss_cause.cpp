#include "registry/state/miss_cause.h"

#include <fmt/format.h>

#include "plant/describe.h"

namespace fabric::registry {
namespace {

std::string in_tenths(std::int64_t time) {
  using Tenths = std::chrono::duration<std::int64_t, std::ratio<1, 10'000>>;
  return describe_ms(std::chrono::ceil<Tenths>(std::clamp<Nanos>(Nanos{time}, 1ns, 24h)));
}

}  // namespace

std::string describe_miss(const Plant& plant, ProcessId node, const pb::Miss& miss) {
  const std::string& where = plant.processes[node].name;
  const std::string by = in_tenths(miss.by());
  std::string held_up;
  if (miss.behind() > 0 && miss.replica() < plant.processes.size()) {
    held_up = fmt::format("; it left \"{}\" {} behind time", plant.processes[miss.replica()].name,
                          in_tenths(miss.behind()));
  }
  switch (miss.step()) {
    case pb::Miss::HINT:
      return fmt::format("the first word of it reached \"{}\" {} after the frame was written", where, by);
    case pb::Miss::ENTRY:
      return fmt::format("its entry reached \"{}\" {} too late{}", where, by, held_up);
    case pb::Miss::VOUCHING:
      return fmt::format("its entry or its hints were too late to be sure of every node{}", held_up);
    case pb::Miss::DISPLACED:
      return "a later take had replaced it, and was then withdrawn";
    case pb::Miss::MEDIA:
      if (miss.flow() >= plant.flows.size()) break;
      return fmt::format("{} from \"{}\" {} \"{}\" {} after the frame was due",
                         describe_flow(plant, miss.flow()),
                         plant.processes[plant.flows[miss.flow()].node].name,
                         miss.came() ? "reached" : "had not reached", where, by);
    default:
      break;
  }
  return fmt::format("\"{}\" was held up, and skipped {} of frames from that one", where, by);
}

std::string_view cause_of_miss(const pb::AmendEntry& entry, int rescheduled) {
  if (rescheduled >= entry.cause_of_size() ||
      std::cmp_greater_equal(entry.cause_of(rescheduled), entry.causes_size()))
    return {};
  return entry.causes(static_cast<int>(entry.cause_of(rescheduled)));
}

}  // namespace fabric::registry
