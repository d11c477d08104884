#include "registry/state/removals.h"

#include <fmt/format.h>

#include <map>

#include "control/codec.h"
#include "control/timing.h"
#include "registry/state/heading.h"
#include "registry/state/translation.h"

namespace fabric::registry {
namespace {

using SourceNames = std::map<FlowId, std::string_view>;

SourceNames removed_flows(const pb::Catalog& before, const pb::Catalog& after) {
  SourceNames flows;
  for (int id = 0; id < before.sources_size(); ++id) {
    if (before.sources(id).name().empty() || !after.sources(id).name().empty()) continue;
    for (const std::uint32_t flow : before.sources(id).flows())
      flows[decode_flow(flow)] = before.sources(id).name();
  }
  return flows;
}

InUse use_of_destination(const std::string& name, const Timeline& timeline, bool force) {
  if (timeline.lock) return {fmt::format("\"{}\" is {}", name, describe(*timeline.lock))};
  if (force) return {};
  if (!std::ranges::all_of(timeline.takes, &Take::immediate))
    return {fmt::format("\"{}\" has a scheduled take: cancel it first", name)};
  if (std::ranges::any_of(wanted_at(timeline, {}), is_flow))
    return {fmt::format("\"{}\" is in use: route it to (none) first", name)};
  if (!timeline.takes.empty())
    return {fmt::format("\"{}\" has a take that has not yet been seen to cut", name), true};
  return {};
}

InUse use_of_sources(const std::string& name, const Timeline& timeline, const SourceNames& removed) {
  const auto source_in = [&](const Flows& flows) {
    const auto flow = std::ranges::find_if(flows, [&](FlowId each) { return removed.contains(each); });
    return flow == flows.end() ? std::string_view{} : removed.at(*flow);
  };
  if (const auto source = source_in(wanted_at(timeline, {})); !source.empty())
    return {fmt::format(R"("{}" is in use: "{}" is routed to it)", source, name)};
  std::string_view leaving = source_in(timeline.base);
  for (const Take& take : timeline.takes) {
    const std::string_view source = source_in(take.flows);
    if (source.empty()) continue;
    if (!take.immediate) return {fmt::format(R"("{}" is in a scheduled take for "{}")", source, name)};
    leaving = source;
  }
  if (leaving.empty()) return {};
  return {fmt::format(R"("{}" has not yet been seen to leave "{}")", name, leaving), true};
}

}  // namespace

InUse removals_in_use(const pb::Catalog& before, const pb::Catalog& after, const Timelines& timelines,
                      bool force) {
  const SourceNames removed = removed_flows(before, after);
  InUse first;
  std::size_t count = 0;
  for (int id = 0; id < before.destinations_size(); ++id) {
    const std::string& name = before.destinations(id).name();
    const InUse use = after.destinations(id).name().empty() ? use_of_destination(name, *timelines[id], force)
                                                            : use_of_sources(name, *timelines[id], removed);
    if (use.cause.empty()) continue;
    if (count++ == 0 || (first.settling && !use.settling)) first = use;
  }
  if (count > 1) first.cause += fmt::format("; and {} more like that", count - 1);
  return first;
}

InUse replaced_in_doubt(const pb::Catalog& before, const pb::Catalog& after, const Timelines& timelines,
                        PlantTime now, PlantTime gone_by) {
  std::set<std::string_view> added;
  for (int id = before.destinations_size(); id < after.destinations_size(); ++id)
    added.insert(after.destinations(id).name());
  for (int id = 0; id < before.destinations_size(); ++id) {
    const pb::Catalog::Item& destination = before.destinations(id);
    const auto is_undecided = [&](const Take& take) {
      const PlantTime due = due_in(before.shapes(static_cast<int>(destination.shape())), take.place);
      return !take.yields && (take.closing ? !take.aired : !take.immediate && due >= now && due <= gone_by);
    };
    if (added.contains(destination.name()) && std::ranges::any_of(timelines[id]->takes, is_undecided))
      return {fmt::format("\"{}\" may be about to cut; ask again in a moment", destination.name()), true};
  }
  return {};
}

InUse cue_would_split(const pb::Catalog& before, const pb::Catalog& after, const History::Records& records,
                      PlantTime now) {
  const auto goes = [&](const RouteResult& route) {
    return is_pending(route.state) && std::cmp_less(route.destination, before.destinations_size()) &&
           after.destinations(static_cast<int>(route.destination)).name().empty();
  };
  const auto stays = [&](const RouteResult& route) { return stands(route.state) && !goes(route); };
  for (std::size_t at = records.first(); at < records.end(); ++at) {
    const SalvoResult& salvo = records[at]->result;
    if (!salvo.require_all || salvo.time <= now || has_known_route_aired(salvo)) continue;
    const auto lost = std::ranges::find_if(salvo.routes, goes);
    if (lost == salvo.routes.end() || std::ranges::none_of(salvo.routes, stays)) continue;
    return {fmt::format(R"("{}" has a take in salvo "{}", which requires all its routes: cancel that first)",
                        before.destinations(static_cast<int>(lost->destination)).name(), salvo.id),
            salvo.time <= now + timing::kContact};
  }
  return {};
}

}  // namespace fabric::registry
