#include "registry/evidence/phase_book.h"

#include "control/codec.h"
#include "control/timing.h"

namespace fabric::registry {

void PhaseBook::note_stored(PlantTime now, SalvoKey key) {
  page_of(key).stored = now;
  trim();
}

void PhaseBook::note_picked(SalvoKey key, const pb::AmendEntry::Picked& picked) {
  const auto found = salvos_.find(key);
  if (found != salvos_.end() && picked.made() != 0)
    found->second.pick = {decode_time(picked.made()), picked.cause(), picked.node()};
}

void PhaseBook::hear(ProcessId node, const pb::Report& report) {
  for (const pb::Phases& said : report.phases()) {
    const NodePhases row{node, decode_time(said.hint()), decode_time(said.media()),
                         decode_time(said.entry())};
    auto& nodes = page_of(said.key()).nodes;
    const auto known = std::ranges::find(nodes, node, &NodePhases::node);
    if (known == nodes.end()) {
      nodes.push_back(row);
      ++rows_;
    } else if (known->entry == PlantTime{} || known->entry == row.entry) {
      *known = row;  // but not by what it says of a stray hint, once it has forgotten the salvo
    }
  }
  trim();
}

std::optional<SalvoPhases> PhaseBook::find(PlantTime now, SalvoKey key) const {
  const auto found = salvos_.find(key);
  if (found == salvos_.end() || found->second.stored == PlantTime{}) return std::nullopt;
  SalvoPhases phases = found->second;
  phases.is_overdue = now - phases.stored > timing::kContact;
  return phases;
}

SalvoPhases& PhaseBook::page_of(SalvoKey key) {
  const auto [at, is_new] = salvos_.try_emplace(key);
  if (is_new) {
    order_.push_back(key);
    ++rows_;
  }
  return at->second;
}

void PhaseBook::trim() {
  for (; rows_ > kMostRows; order_.pop_front())
    rows_ -= 1 + salvos_.extract(order_.front()).mapped().nodes.size();
}

}  // namespace fabric::registry
