#include "registry/diagnosis/drain.h"

#include <fmt/format.h>

#include "plant/region.h"
#include "registry/diagnosis/doubts.h"
#include "registry/diagnosis/laggards.h"

namespace fabric::diagnosis {
namespace {

// Such a take is on no timeline, and its sender is enabled only just before the cut.
std::string lost_third_party_take(const Plant& plant, const std::vector<bool>& lost_nodes,
                                  std::span<const ThirdParty> receivers) {
  for (const ThirdParty& receiver : receivers) {
    for (const FlowId flow : receiver.awaited) {
      if (!is_flow(flow) || !lost_nodes[plant.flows[flow].node]) continue;
      return fmt::format(R"("{}" would lose a scheduled take: its source "{}" comes from "{}")",
                         receiver.name, plant.source_of(flow).name,
                         plant.processes[plant.flows[flow].node].name);
    }
  }
  return {};
}

// Their takes are in no log here.
std::string serves_other_regions(const Plant& plant, ProcessId process) {
  const auto is_lent = [&](const Port& port) {
    const std::size_t way = 2 * std::size_t{port.link};
    return way < plant.region->lent.size() && plant.region->lent[way] + plant.region->lent[way + 1] > 0;
  };
  if (!plant.region || std::ranges::none_of(plant.processes[process].ports, is_lent)) return {};
  return "other regions may be taking sources by way of it, and this one cannot tell what they would lose";
}

Harm judge_stop(const Plant& plant, const StatusSnapshot& status, std::span<const std::int64_t> links_up,
                ProcessId process) {
  std::vector<bool> off = out_of_service(plant, status);
  off[process] = true;
  const auto after =
      std::make_shared<Remainder>(plant, status.contents().measured, off, links_up, apart(status));
  if (!after->has_quorum()) return {"the registry would lose its quorum"};
  off = drained(plant, status);
  off[process] = true;
  const auto mended = std::make_shared<Remainder>(plant, status.contents().measured, off);
  const Remainder before(plant, status.contents().measured, out_of_service(plant, status), links_up,
                         apart(status));
  const Remainder mended_before(plant, status.contents().measured, drained(plant, status));
  std::vector<bool> lost(plant.processes.size());
  for (ProcessId node = 0; node < lost.size(); ++node) {
    lost[node] = before.is_in_touch(node) ? !after->is_in_touch(node)
                                          : mended_before.is_in_touch(node) && !mended->is_in_touch(node);
  }
  if (std::string cause = lost_third_party_take(plant, lost, status.third_parties()); !cause.empty())
    return {std::move(cause)};
  const Admit by_laggards = admit_by_laggards(status, links_up, plant, process);
  Harm harm = judge_routes(plant, status, links_up, *after,
                           admit_by_both(std::bind_front(&Remainder::admit, after), by_laggards), *mended,
                           admit_by_both(std::bind_front(&Remainder::admit, mended), by_laggards));
  if (harm.objection.empty()) harm.objection = drain_touches_unadopted(status, process);
  if (harm.objection.empty()) harm.objection = serves_other_regions(plant, process);
  harm.judge_third_parties = std::bind_front(lost_third_party_take, std::cref(plant), std::move(lost));
  return harm;
}

}  // namespace

// One that is drained already counts as working, since routes may have come to need it.
Harm judge_drain(const Plant& plant, const StatusSnapshot& status, std::span<const std::int64_t> links_up,
                 ProcessId process) {
  if (!status.is_drained(process)) return judge_stop(plant, status, links_up, process);
  StatusSnapshot::Contents contents = status.contents();
  registry::Drains others = *contents.drains;
  others.names.erase(plant.processes[process].name);
  contents.drains = std::make_shared<const registry::Drains>(std::move(others));
  const auto undrained = std::make_shared<const StatusSnapshot>(plant, std::move(contents));
  Harm harm = judge_stop(plant, *undrained, links_up, process);
  harm.judge_later = [undrained, judge = std::move(harm.judge_later)](
                         DestinationId id, const Timeline& timeline) { return judge(id, timeline); };
  return harm;
}

}  // namespace fabric::diagnosis
