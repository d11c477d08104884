#include "registry/as_run/reach.h"

#include "registry/as_run/timing.h"

namespace fabric::as_run {

PlantTime history_whole_from(const registry::State& state, const std::map<SalvoKey, std::int64_t>& open) {
  PlantTime from = PlantTime::max();
  // A recovery without a quorum may have lost anything.
  for (const auto& [name, node] : state.unadopted()) {
    if (!node.logs().empty() && !node.logs().rbegin()->whole()) return from;
  }
  const registry::History::Records& records = state.history().records();
  if (records.size() == state.history().ids()) return {};
  // Salvos are dropped in the order in which they stopped waiting, so one that is there answers for all
  // later.
  for (std::size_t at = records.first(); at < records.end(); ++at) {
    const registry::Record& salvo = *records[at];
    const PlantTime ended = std::max(salvo.result.asked, salvo.result.time) + kSettledAfter;
    if (ended < from && salvo.result.asked != PlantTime{} && !salvo.aside && !salvo.cancelled &&
        !open.contains(salvo.key) && !registry::has_open_take(salvo.result))
      from = ended;
  }
  return from;
}

PlantTime removals_whole_from(const registry::State& state, PlantTime applied) {
  PlantTime from;
  const registry::History::Records& records = state.history().records();
  for (std::size_t at = records.first(); at < records.end(); ++at) {
    const SalvoResult& salvo = records[at]->result;
    if (salvo.verb == Verb::new_edition && salvo.outcome == Outcome::accepted && salvo.asked > applied)
      from = std::max(from, salvo.asked + kSettledAfter);
  }
  return from;
}

}  // namespace fabric::as_run
