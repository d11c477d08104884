#include "registry/diagnosis/drain.h"

#include <fmt/format.h>

#include "registry/diagnosis/remainder.h"

namespace fabric::diagnosis {
namespace {

// Such a take is on no timeline, and its sender is enabled only just before the cut.
std::string lost_third_party_take(const Plant& plant, const StatusSnapshot& status,
                                  const std::function<bool(ProcessId)>& is_lost) {
  for (const ThirdParty& receiver : status.third_parties()) {
    for (const FlowId flow : receiver.awaited) {
      if (!is_flow(flow) || !is_lost(plant.flows[flow].node)) continue;
      return fmt::format(R"("{}" would lose a scheduled take: its source "{}" comes from "{}")",
                         receiver.name, plant.source_of(flow).name,
                         plant.processes[plant.flows[flow].node].name);
    }
  }
  return {};
}

}  // namespace

Harm judge_drain(const Plant& plant, const StatusSnapshot& status, std::span<const std::int64_t> links_up,
                 ProcessId process) {
  std::vector<bool> off = out_of_service(plant, status);
  off[process] = true;
  const auto after = std::make_shared<Remainder>(plant, off, links_up, apart(status));
  if (!after->has_quorum()) return {"the registry would lose its quorum"};
  off = drained(plant, status);
  off[process] = true;
  const auto mended = std::make_shared<Remainder>(plant, off);
  const Remainder before(plant, out_of_service(plant, status), links_up, apart(status));
  const Remainder mended_before(plant, drained(plant, status));
  std::string lost = lost_third_party_take(plant, status, [&](ProcessId node) {
    return before.is_in_touch(node) ? !after->is_in_touch(node)
                                    : mended_before.is_in_touch(node) && !mended->is_in_touch(node);
  });
  if (!lost.empty()) return {std::move(lost)};
  return judge_routes(plant, status, links_up, *after, std::bind_front(&Remainder::admit, after),
                      std::bind_front(&Remainder::admit, mended));
}

}  // namespace fabric::diagnosis
