// Holds takes to the locks and cancels that should have stopped them.
#include <fmt/format.h>

#include "lab/judge/hearing.h"

namespace fabric::lab {
namespace {

// Whether a take that stands fired on a frame so long after `stopped` that there was time to tell its node.
bool outlived(const Hearing& hearing, const Take& take, TrueTime stopped) {
  if (!take.fired || take.withdrawn() || take.salvo->may_be_cancelled()) return false;
  const TrueTime due = hearing.tapes[*take.destination].due(take.named.back());
  return due > stopped + 100ms + 2 * hearing.reach + hearing.faults.clock_error({stopped - 10s, due});
}

void check_lock(Hearing& hearing, const Take& take, const std::string& where) {
  const Salvo& salvo = *take.salvo;
  const Hold& lock = hearing.ledger.holds.lock(*take.destination);
  if (salvo.overrides) return;
  if (lock.surely_on({salvo.due, salvo.acknowledged})) {
    return hearing.accuse("P2", "cut_through_lock", where, salvo.due,
                          fmt::format("salvo {} was accepted while it was locked", salvo.id));
  }
  for (const Hold::Change& change : lock.changes()) {
    if (!change.on || change.done == TrueTime::max() || salvo.due > change.done) continue;
    const bool came_first = salvo.acknowledged < change.sent ||
                            lock.surely_on({change.done, std::max(change.done, salvo.acknowledged)});
    if (!came_first || !outlived(hearing, take, change.done)) continue;
    return hearing.accuse("P2", "cut_through_lock", where, change.done,
                          fmt::format("salvo {} cut on frame {}, long after lock {}, and was not withdrawn",
                                      salvo.id, *take.fired, change.id));
  }
}

}  // namespace

void check_withdrawals(Hearing& hearing) {
  for (const Salvo& salvo : hearing.ledger.salvos) {
    for (const Take& take : salvo.takes) {
      if (!take.destination || take.named.empty()) continue;
      const std::string& where = hearing.plant.destinations[*take.destination].name;
      check_lock(hearing, take, where);
      if (salvo.cancel_decided && outlived(hearing, take, *salvo.cancel_decided)) {
        hearing.accuse("P2", "cut_after_cancel", where, *salvo.cancel_decided,
                       fmt::format("salvo {} cut on frame {}, long after its cancel was answered", salvo.id,
                                   *take.fired));
      }
      if (take.withdrawn_on && *take.withdrawn_on < take.named.back()) {
        hearing.accuse(
            "P2", "withdrawn_renamed", where, salvo.due,
            fmt::format("salvo {} was withdrawn, and then given frame {}", salvo.id, take.named.back()));
      }
    }
  }
}

}  // namespace fabric::lab
