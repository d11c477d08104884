// The entry that changes a running plant. Ids stay, so it touches no timeline that survives, and no node need
// be told again what it plays.
#include <numeric>

#include "control/codec.h"
#include "control/timing.h"
#include "registry/state/removals.h"
#include "registry/state/translation.h"

namespace fabric::registry {
namespace {

// A destination that replaces another of its name keeps that one's route, on each level that is as it was and
// whose source stays. The file's `route` is only for one that is new.
std::vector<Timeline> first_timelines(const Catalog& before, const Catalog::Next& next,
                                      const Schedule& schedule, std::optional<PlantTime> now) {
  const Catalog& after = next.catalog;
  std::map<std::string_view, DestinationId> replaced;
  for (const DestinationId id : next.destinations.removed)
    replaced[before.destinations(static_cast<int>(id)).name()] = id;
  std::set<FlowId> gone;
  for (const SourceId id : next.sources.removed) {
    for (const std::uint32_t flow : before.sources()[id].flows()) gone.insert(decode_flow(flow));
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
        before.shapes(static_cast<int>(before.destinations(static_cast<int>(old->second)).shape()));
    const auto& has = after.shapes(static_cast<int>(destination.shape())).levels();
    for (int level = 0; level < has.size(); ++level) {
      const auto same = find_level(had, has[level].name());
      timeline.base[level] = kNoFlow;
      if (!same || had.levels(*same).format() != has[level].format() ||
          gone.contains(whole_flow(flows[*same])))
        continue;
      timeline.base[level] = flows[*same];
      timeline.tags.set(level, tags[*same]);
    }
  }
  return timelines;
}

using SettingOwners =
    std::set<std::tuple<std::string, std::string, std::uint32_t>>;  // node, key and, if it counts, id

// Those that an edition lists, or with none, all.
std::vector<std::uint32_t> ids_concerned(const Catalog::Items& items, const Catalog::Listed* listed) {
  std::vector<std::uint32_t> ids = listed != nullptr ? listed->all : std::vector<std::uint32_t>(items.size());
  if (listed == nullptr) std::iota(ids.begin(), ids.end(), 0);
  std::erase_if(ids, [&](std::uint32_t id) { return std::cmp_greater_equal(id, items.size()); });
  return ids;
}

// A source that is replaced keeps its audio delay, but none of its streams.
SettingOwners owners_of(const Settings& settings, const Catalog& catalog, const Catalog::Next* edition) {
  SettingOwners owners;
  const bool by_id = edition != nullptr;
  const auto visit = [&](const Catalog::Items& items, const Catalog::Listed* listed, bool are_sources) {
    for (const std::uint32_t id : ids_concerned(items, listed)) {
      const std::string& name = items[id].name();
      if (name.empty() || std::cmp_greater_equal(items[id].node(), catalog.processes_size())) continue;
      const std::string& node = catalog.processes(static_cast<int>(items[id].node()));
      const SettingsByKey& held = settings.of(node).by_key;
      const auto note = [&](const std::string& key, std::uint32_t owner) {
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
  visit(catalog.sources(), by_id ? &edition->sources : nullptr, true);
  visit(catalog.destinations(), by_id ? &edition->destinations : nullptr, false);
  return owners;
}

// The audio delays of sources that are now on another node, for that node.
std::vector<pb::Setting> moved_delays(const Settings& settings, const SettingOwners& were,
                                      const Catalog& catalog, const Catalog::Next* edition) {
  std::map<std::string_view, std::string_view> nodes;  // by key
  for (const auto& [node, key, id] : were) nodes[key] = node;
  std::vector<pb::Setting> moved;
  for (const SourceId id :
       ids_concerned(catalog.sources(), edition != nullptr ? &edition->sources : nullptr)) {
    const Catalog::Item& source = catalog.sources()[id];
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
  const std::optional<Catalog::Next> next = before->next(edition.catalog);
  if (!next) throw FormatError();
  if (InUse use = removals_in_use(*before, *next, schedule_.timelines(), entry.force()); !use.cause.empty())
    return use.cause;
  const std::optional<Retimed> retimed = find_retimed(*next, decode_time(entry.binds_from()));
  if (!retimed) return "the change was held up past the frame that it named for a link offset; ask again";

  const PlantTime gone_by = decode_time(entry.binds_from()) + timing::kContact;
  std::optional<PlantTime> now;
  if (entry.keeps_cues()) {
    now = decode_time(entry.result().asked());
    if (InUse use = replaced_in_doubt(*before, next->catalog, schedule_.timelines(), *now, gone_by);
        !use.cause.empty())
      return use.cause;
  }
  if (entry.splits_no_cue() && now) {
    if (InUse use = cue_would_split(*before, next->catalog, history_.records(), *now); !use.cause.empty())
      return use.cause;
  }

  const std::vector<DestinationId>& removed = next->destinations.removed;
  for (const pb::TakeReport& each : entry.heard()) {
    if (std::ranges::binary_search(removed, each.destination()))
      takes().withdraw_unheard(each.destination(), gone_by);
  }
  takes().abandon_removed(removed, gone_by);
  std::vector<Timeline> added = first_timelines(*before, *next, schedule_, now);
  schedule_.set_catalog(next->catalog);
  forget_removed(*before, *next);
  keep_instants(*retimed, changed);
  for (Timeline& timeline : added) {
    timeline.revision = revision_;
    changed.push_back(schedule_.size());
    schedule_.append(std::move(timeline));
  }
  if (entry.clears_settings()) clear_settings(*before, &*next, decode_time(entry.result().asked()));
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
void State::clear_settings(const Catalog& before, const Catalog::Next* edition, PlantTime now) {
  if (settings_.nodes().empty()) return;
  const std::vector<SettingPtr> held = settings_.all();
  const SettingOwners was = owners_of(settings_, before, edition);
  const SettingOwners is = owners_of(settings_, catalog(), edition);
  std::vector<pb::Setting> moved = moved_delays(settings_, was, catalog(), edition);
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
void State::forget_removed(const Catalog& before, const Catalog::Next& edition) {
  const std::vector<DestinationId>& destinations = edition.destinations.removed;
  const std::vector<SourceId>& sources = edition.sources.removed;
  const auto removed = [&](DestinationId id) { return std::ranges::binary_search(destinations, id); };
  for (const DestinationId id : destinations) schedule_.edit(id, [](Timeline& timeline) { timeline = {}; });
  if (destinations.empty() && sources.empty()) return;
  const Translation translation(before, catalog(), sources);
  const auto altered = [&](const RouteResult& route) {
    return removed(route.destination) || (!sources.empty() && translation.alters_levels(route));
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
