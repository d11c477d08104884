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

// A destination that replaces another of its name keeps that one's route, on each level that is as it was and
// whose source stays. The file's `route` is only for one that is new.
std::vector<Timeline> first_timelines(const pb::Catalog& before, const pb::Catalog& after,
                                      std::span<const DestinationId> removed, const Schedule& schedule,
                                      std::optional<PlantTime> now) {
  std::map<std::string_view, DestinationId> replaced;
  for (const DestinationId id : removed) replaced[before.destinations(static_cast<int>(id)).name()] = id;
  std::set<FlowId> gone;
  for (const int id : newly_removed(before.sources(), after.sources())) {
    for (const std::uint32_t flow : before.sources(id).flows()) gone.insert(decode_flow(flow));
  }
  std::vector<Timeline> timelines;
  for (int id = before.destinations_size(); id < after.destinations_size(); ++id) {
    const pb::Catalog::Item& destination = after.destinations(id);
    Timeline& timeline = timelines.emplace_back(Timeline{.base = decode_flows(destination.flows())});
    const auto old = replaced.find(destination.name());
    if (old == replaced.end()) continue;
    const Timeline& was = schedule[old->second];
    const FrameNumber last_due = now ? schedule.first_due(old->second, *now) - 1 : FrameNumber{};
    const Flows flows = wanted_at(was, last_due);
    StreamTags tags = was.tags;
    for (const Take& take : was.takes) {
      if (is_wanted_at(take, last_due)) overlay(tags, take);
    }
    const auto& had =
        before.shapes(static_cast<int>(before.destinations(static_cast<int>(old->second)).shape())).levels();
    const auto& has = after.shapes(static_cast<int>(destination.shape())).levels();
    for (int level = 0; level < has.size(); ++level) {
      const std::ptrdiff_t same = std::ranges::find_if(had,
                                                       [&](const pb::Catalog::Level& each) {
                                                         return each.name() == has[level].name() &&
                                                                each.format() == has[level].format();
                                                       }) -
                                  had.begin();
      const bool stays = same < had.size() && !gone.contains(flows[same]);
      timeline.base[level] = stays ? flows[same] : kNoFlow;
      if (stays) timeline.tags.set(level, tags[same]);
    }
  }
  return timelines;
}

using SettingOwners = std::set<std::tuple<std::string, std::string, int>>;  // node, key and, if it counts, id

// A source that is replaced keeps its audio delay, but none of its streams.
SettingOwners owners_of(const Settings& settings, const pb::Catalog& catalog, bool by_id) {
  SettingOwners owners;
  const auto visit = [&](const CatalogItems& items, bool are_sources) {
    for (int id = 0; id < items.size(); ++id) {
      const std::string& name = items[id].name();
      if (name.empty() || std::cmp_greater_equal(items[id].node(), catalog.processes_size())) continue;
      const std::string& node = catalog.processes(static_cast<int>(items[id].node()));
      const SettingsByKey& held = settings.of(node).by_key;
      const auto note = [&](const std::string& key, int owner) {
        if (held.contains(key)) owners.emplace(node, key, by_id ? owner : 0);
      };
      if (held.empty()) continue;
      if (are_sources) note(setting_key::delay(name), 0);
      for (const pb::Catalog::Level& level : catalog.shapes(static_cast<int>(items[id].shape())).levels()) {
        note((are_sources ? setting_key::sender : setting_key::receiver)(name, level.name()), id);
        if (!are_sources) continue;
        note(setting_key::input(name, level.name()), id);
        note(setting_key::colour(name, level.name()), id);
      }
    }
  };
  visit(catalog.sources(), true);
  visit(catalog.destinations(), false);
  return owners;
}

// The audio delays of sources that are now on another node, for that node.
std::vector<pb::Setting> moved_delays(const Settings& settings, const SettingOwners& were,
                                      const pb::Catalog& catalog) {
  std::map<std::string_view, std::string_view> nodes;  // by key
  for (const auto& [node, key, id] : were) nodes[key] = node;
  std::vector<pb::Setting> moved;
  for (const auto& source : catalog.sources()) {
    const std::string key = setting_key::delay(source.name());
    const auto was = nodes.find(key);
    if (was == nodes.end() || std::cmp_greater_equal(source.node(), catalog.processes_size())) continue;
    const std::string& node = catalog.processes(static_cast<int>(source.node()));
    if (node == was->second) continue;
    moved.emplace_back(*settings.of(std::string(was->second)).by_key.at(key)).set_node(node);
  }
  return moved;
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

  const PlantTime gone_by = decode_time(entry.binds_from()) + timing::kContact;
  std::optional<PlantTime> now;
  if (entry.keeps_cues()) {
    now = decode_time(entry.result().asked());
    if (InUse use = replaced_in_doubt(*before, after, schedule_.timelines(), *now, gone_by);
        !use.cause.empty())
      return use.cause;
  }
  if (entry.splits_no_cue() && now) {
    if (InUse use = cue_would_split(*before, after, history_.records(), *now); !use.cause.empty())
      return use.cause;
  }

  const auto removed = newly_removed(before->destinations(), after.destinations());
  for (const pb::TakeReport& each : entry.heard()) {
    if (std::ranges::binary_search(removed, each.destination()))
      takes().withdraw_unheard(each.destination(), gone_by);
  }
  takes().abandon_removed(removed, gone_by);
  std::vector<Timeline> added = first_timelines(*before, after, removed, schedule_, now);
  schedule_.set_catalog(edition.catalog);
  forget_removed(*before, removed);
  for (Timeline& timeline : added) {
    timeline.revision = revision_;
    changed.push_back(schedule_.size());
    schedule_.append(std::move(timeline));
  }
  if (entry.clears_settings()) clear_settings(*before, true, decode_time(entry.result().asked()));
  tag_routes(input_tags(), changed);
  forget_drains();
  return {};
}

// A drain that was judged on the plant before is void.
void State::forget_drains() {
  Drains drains{revision_, drains_->names, drains_->last_drain};
  std::erase_if(drains.names, [&](const std::string& name) {
    return std::ranges::count(catalog().processes(), name) == 0;
  });
  drains_ = std::make_shared<const Drains>(std::move(drains));
}

// Settings go by name, and a later thing of the same name must not find them. Those of a thing that is added
// may have come from a backup.
void State::clear_settings(const pb::Catalog& before, bool ids_stay, PlantTime now) {
  if (settings_.nodes().empty()) return;
  const std::vector<SettingPtr> held = settings_.all();
  const SettingOwners was = owners_of(settings_, before, ids_stay);
  const SettingOwners is = owners_of(settings_, catalog(), ids_stay);
  std::vector<pb::Setting> moved = moved_delays(settings_, was, catalog());
  SettingOwners changed;
  std::ranges::set_symmetric_difference(was, is, std::inserter(changed, changed.end()));
  for (const auto& [node, key, id] : changed) {
    pb::Setting cleared;
    cleared.set_node(node);
    cleared.set_key(key);
    cleared.set_revision(revision_);
    settings_.put(std::move(cleared));
  }
  for (pb::Setting& setting : moved) {
    setting.set_revision(revision_);
    settings_.put(std::move(setting));
  }
  note_called_off(held, now, "the plant was changed");
}

void State::set_settings(Settings settings, PlantTime now) {
  note_called_off(std::exchange(settings_, std::move(settings)).all(), now,
                  "the registry was recovered or restored");
}

// Of the values that were still to come, those that are gone. One may have moved to another node.
void State::note_called_off(const std::vector<SettingPtr>& before, PlantTime now, const std::string& cause) {
  std::set<std::pair<std::string, std::int64_t>> kept;
  for (const SettingPtr& setting : settings_.all()) {
    for (const pb::Setting::Value& value : setting->values()) kept.emplace(setting->key(), value.time());
  }
  for (const SettingPtr& setting : before) {
    if (is_input(*setting) || is_receiver(*setting)) continue;
    for (const pb::Setting::Value& value : setting->values()) {
      if (decode_time(value.time()) <= now || kept.contains({setting->key(), value.time()})) continue;
      if (Record* record = history_.edit(value.salvo()))
        record->result.called_off.push_back({setting->key(), cause});
    }
  }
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
      if (gone) translation.date(route);
      translation.translate_levels(record.result, route, gone ? kNoDestination : route.destination);
      if (gone) route.name = before.destinations(std::exchange(route.destination, kNoDestination)).name();
    }
    history_.put(std::move(record));
  }
}

}  // namespace fabric::registry
