// The entry that changes a running plant. Ids stay, so it touches no timeline that survives, and no node need
// be told again what it plays.
#include "control/codec.h"
#include "control/timing.h"
#include "registry/core/removals.h"

namespace fabric::registry {

std::string State::apply_replant(const ask::Replant& replant, const pb::SalvoEntry& entry, Changed& changed) {
  if (!replant.judged.objection.empty()) return replant.judged.objection;
  if (replant.running != catalog_digest_)
    return "the plant was changed by someone else at the same moment; ask again";
  if (replant.catalog.empty()) return {};
  if (replant.judged.revision < drains_->revision)
    return "a process was drained or undrained at the same moment; ask again";

  const auto before = catalog_;
  pb::Catalog after;
  if (!after.ParseFromString(replant.catalog) || after.sources_size() < before->sources_size() ||
      after.destinations_size() < before->destinations_size())
    throw FormatError();
  if (InUse use = removals_in_use(*before, after, timelines_, entry.force()); !use.cause.empty())
    return use.cause;

  set_catalog(replant.catalog);
  forget_removed(*before, decode_time(entry.binds_from()) + timing::kContact);
  for (int id = before->destinations_size(); id < after.destinations_size(); ++id) {
    append({.revision = revision_, .base = decode_flows(after.destinations(id).flows())});
    changed.push_back(id);
  }
  // A drain that was judged on the plant before is void.
  Drains drains{revision_, drains_->names};
  std::erase_if(drains.names,
                [&](const std::string& name) { return std::ranges::count(after.processes(), name) == 0; });
  drains_ = std::make_shared<const Drains>(std::move(drains));
  return {};
}

// The history keeps their names. A take for sooner than `gone_by` may have cut, or may yet, so it stands.
void State::forget_removed(const pb::Catalog& before, PlantTime gone_by) {
  const auto removed = [&](DestinationId id) {
    return id != kNoDestination && catalog_->destinations(id).name().empty();
  };
  bool any = false;
  std::set<std::pair<DestinationId, Revision>> unfinished;
  for (int id = 0; id < before.destinations_size(); ++id) {
    if (!removed(id) || before.destinations(id).name().empty()) continue;
    for (const Take& take : timeline(id).takes) unfinished.emplace(id, take.entry);
    store(id, {});
    any = true;
  }
  for (std::size_t at = history_.records().first(); any && at < history_.records().end(); ++at) {
    if (std::ranges::none_of(history_.records()[at]->result.routes, removed, &RouteResult::destination))
      continue;
    Record record = *history_.records()[at];
    for (RouteResult& route : record.result.routes) {
      if (!removed(route.destination)) continue;
      if (unfinished.contains({route.destination, record.entry})) {
        const bool never = record.result.time > gone_by;
        if (never) route.state = RouteState::cancelled;
        route.reason = never ? "its destination was removed from the plant before its frame"
                             : "its destination was removed from the plant before its cut was confirmed";
      }
      route.name = before.destinations(std::exchange(route.destination, kNoDestination)).name();
    }
    history_.put(std::move(record));
  }
}

}  // namespace fabric::registry
