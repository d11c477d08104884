#include "registry/state/removals.h"

#include <fmt/format.h>

#include <map>

#include "control/codec.h"
#include "control/timing.h"
#include "registry/state/heading.h"

namespace fabric::registry {
namespace {

using SourceNames = std::map<FlowId, std::string_view>;

SourceNames removed_flows(const Catalog& before, std::span<const SourceId> removed) {
  SourceNames flows;
  for (const SourceId id : removed) {
    const Catalog::Item& source = before.sources()[id];
    for (const std::uint32_t flow : source.flows()) flows[decode_flow(flow)] = source.name();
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

InUse use_of_sources(const Catalog::Item& destination, const Timeline& timeline, const SourceNames& removed) {
  const auto source_in = [&](const Flows& flows) {
    const auto flow =
        std::ranges::find_if(flows, [&](FlowId each) { return removed.contains(whole_flow(each)); });
    return flow == flows.end() ? std::string_view{} : removed.at(whole_flow(*flow));
  };
  if (timeline.takes.empty() && source_in(timeline.base).empty()) return {};
  if (const auto source = source_in(wanted_at(timeline, {})); !source.empty())
    return {fmt::format(R"("{}" is in use: "{}" is routed to it)", source, destination.name())};
  std::string_view leaving = source_in(timeline.base);
  for (const Take& take : timeline.takes) {
    const std::string_view source = source_in(take.flows);
    if (source.empty()) continue;
    if (!take.immediate)
      return {fmt::format(R"("{}" is in a scheduled take for "{}")", source, destination.name())};
    leaving = source;
  }
  if (leaving.empty()) return {};
  return {fmt::format(R"("{}" has not yet been seen to leave "{}")", destination.name(), leaving), true};
}

}  // namespace

InUse removals_in_use(const Catalog& before, const Catalog::Next& next, const Timelines& timelines,
                      bool force) {
  const SourceNames removed = removed_flows(before, next.sources.removed);
  InUse first;
  std::size_t count = 0;
  const auto note = [&](DestinationId id) {
    const Catalog::Item& destination = before.destinations()[id];
    InUse use = std::ranges::binary_search(next.destinations.removed, id)
                    ? use_of_destination(destination.name(), *timelines[id], force)
                    : use_of_sources(destination, *timelines[id], removed);
    if (!use.cause.empty() && (count++ == 0 || (first.settling && !use.settling))) first = std::move(use);
  };
  if (removed.empty()) std::ranges::for_each(next.destinations.removed, note);
  constexpr std::size_t kFetchedAhead = 16;
  for (DestinationId id = 0; !removed.empty() && id < timelines.size(); ++id) {
    if (id + kFetchedAhead < timelines.size()) prefetch(*timelines[id + kFetchedAhead]);
    note(id);
  }
  if (count > 1) first.cause += fmt::format("; and {} more like that", count - 1);
  return first;
}

InUse replaced_in_doubt(const Catalog& before, const Catalog& after, const Timelines& timelines,
                        PlantTime now, PlantTime gone_by) {
  std::set<std::string_view> added;
  for (int id = before.destinations_size(); id < after.destinations_size(); ++id)
    added.insert(after.destinations(id).name());
  for (int id = 0; !added.empty() && id < before.destinations_size(); ++id) {
    const Catalog::Item& destination = before.destinations(id);
    const auto is_undecided = [&](const Take& take) {
      const PlantTime due = before.times_of(id).due(take.place);
      return !take.yields && (take.closing ? !take.aired : !take.immediate && due >= now && due <= gone_by);
    };
    if (added.contains(destination.name()) && std::ranges::any_of(timelines[id]->takes, is_undecided))
      return {fmt::format("\"{}\" may be about to cut; ask again in a moment", destination.name()), true};
  }
  return {};
}

InUse cue_would_split(const Catalog& before, const Catalog& after, const History::Records& records,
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
