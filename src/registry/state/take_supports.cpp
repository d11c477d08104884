// A scheduled saved salvo passes a lock if a take that is under way gives the destination its sources. If
// that take then never cuts, the salvo should not have passed, and one that is all or nothing is stopped
// whole.
#include "registry/state/locks.h"
#include "registry/state/take_changes.h"

namespace fabric::registry {

// The verdict on a take that yields was given by the entry that last named it.
std::vector<TakeChanges::Support> TakeChanges::supports_of(const Record& salvo) const {
  std::vector<Support> supports;
  for (std::uint32_t place = 0; place < salvo.result.routes.size(); ++place) {
    const RouteResult& route = salvo.result.routes[place];
    const Take* own = is_pending(route.state) ? schedule_.find(route, salvo.entry) : nullptr;
    if (own == nullptr || own->yields || !own->closing) continue;
    const Timeline& timeline = schedule_[route.destination];
    Flows with = timeline.base;
    Flows without = timeline.base;
    for (const Take& take : timeline.takes) {
      if (!take.yields && take.closing) {
        overlay(with, take.flows);
        if (&take != own) overlay(without, take.flows);
      } else if (take.yields && timeline.lock && take.named_by > own->entry &&
                 changes_nothing(with, take.flows) && !changes_nothing(without, take.flows)) {
        supports.push_back({place, take.key});
      }
    }
  }
  return supports;
}

void TakeChanges::stop_unsupported(const Record& salvo, std::span<const Support> supports) {
  for (const Support& support : supports) {
    const RouteResult& gone = salvo.result.routes[support.place];
    if (stands(gone.state)) continue;
    const RouteResult* route = drafts_.take(support.of, gone.destination);
    if (route == nullptr || !is_pending(route->state)) continue;
    Record& cue = *drafts_.record(support.of);
    if (!cue.result.require_all || has_partly_aired(cue.result)) continue;
    const std::string cause = cause_for_all(*route, describe(*schedule_[gone.destination].lock));
    for (RouteResult& each : cue.result.routes) stop(cue, each, cause, false);

    // The lock that met the take is still waiting to answer, and names this salvo beside it.
    const auto place = static_cast<std::uint32_t>(route - cue.result.routes.data());
    for (const SalvoKey key : salvo.locks) {
      Record* lock = history_.edit(key);
      if (lock == nullptr) continue;
      std::vector<Stoppage>& stopped = lock->result.stopped;
      const auto met = std::ranges::find_if(stopped, [&](const Stoppage& each) {
        return each.key == salvo.key && each.place == support.place;
      });
      if (met == stopped.end()) continue;
      stopped.insert(met + 1, {met->route, cue.result.id, cue.key, cue.result.who, place, true});
      cue.locks.push_back(key);
    }
  }
}

}  // namespace fabric::registry
