// The entry that changes a running plant. Ids stay, so it touches no timeline that survives, and no node need
// be told again what it plays.
#include "control/codec.h"
#include "control/timing.h"
#include "registry/state/removals.h"
#include "registry/state/translation.h"

namespace fabric::registry {
namespace {

using CatalogItems = google::protobuf::RepeatedPtrField<pb::Catalog::Item>;

std::vector<std::uint32_t> newly_removed(const CatalogItems& before, const CatalogItems& after) {
  std::vector<std::uint32_t> ids;
  for (int id = 0; id < before.size(); ++id) {
    if (!before[id].name().empty() && after[id].name().empty()) ids.push_back(id);
  }
  return ids;
}

}  // namespace

std::string State::apply_edition(const ask::NewEdition& edition, const pb::SalvoEntry& entry,
                                 Changed& changed) {
  if (!edition.judged.objection.empty()) return edition.judged.objection;
  if (edition.running != catalog_digest())
    return "the plant was changed by someone else at the same moment; ask again";
  if (edition.catalog.empty()) return {};
  if (edition.judged.revision < drains_->revision)
    return "a process was drained or undrained at the same moment; ask again";

  const auto before = schedule_.catalog();
  pb::Catalog after;
  if (!after.ParseFromString(edition.catalog) || after.sources_size() < before->sources_size() ||
      after.destinations_size() < before->destinations_size())
    throw FormatError();
  if (InUse use = removals_in_use(*before, after, schedule_.timelines(), entry.force()); !use.cause.empty())
    return use.cause;

  const auto removed = newly_removed(before->destinations(), after.destinations());
  takes().abandon_removed(removed, decode_time(entry.binds_from()) + timing::kContact);
  schedule_.set_catalog(edition.catalog);
  forget_removed(*before, removed);
  for (int id = before->destinations_size(); id < after.destinations_size(); ++id) {
    schedule_.append({.revision = revision_, .base = decode_flows(after.destinations(id).flows())});
    changed.push_back(id);
  }
  // A drain that was judged on the plant before is void.
  Drains drains{revision_, drains_->names};
  std::erase_if(drains.names,
                [&](const std::string& name) { return std::ranges::count(after.processes(), name) == 0; });
  drains_ = std::make_shared<const Drains>(std::move(drains));
  return {};
}

// The history keeps their names.
void State::forget_removed(const pb::Catalog& before, const std::vector<DestinationId>& destinations) {
  const auto removed = [&](DestinationId id) { return std::ranges::binary_search(destinations, id); };
  for (const DestinationId id : destinations) schedule_.edit(id, [](Timeline& timeline) { timeline = {}; });
  if (destinations.empty() && newly_removed(before.sources(), catalog().sources()).empty()) return;
  const Translation translation(before, catalog());
  const auto altered = [&](const RouteResult& route) {
    return removed(route.destination) || translation.alters_levels(route);
  };
  for (std::size_t at = history_.records().first(); at < history_.records().end(); ++at) {
    if (std::ranges::none_of(history_.records()[at]->result.routes, altered)) continue;
    Record record = *history_.records()[at];
    for (RouteResult& route : record.result.routes) {
      const bool gone = removed(route.destination);
      translation.translate_levels(record.result, route, gone ? kNoDestination : route.destination);
      if (gone) route.name = before.destinations(std::exchange(route.destination, kNoDestination)).name();
    }
    history_.put(std::move(record));
  }
}

}  // namespace fabric::registry
