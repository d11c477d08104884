// First routes, named or drawn by popularity, and fallbacks.
#include <fmt/format.h>

#include <cmath>

#include "plant/channel_map.h"
#include "plant/describe.h"
#include "plant/fallbacks.h"
#include "plant/sections.h"
#include "plant/seeded.h"

namespace fabric::plant_file {
namespace {

using Ids = std::vector<std::uint32_t>;

Ids read_ids(const Fields& fields, std::string_view key, std::string_view kind, const NameIds& known) {
  Ids ids;
  for (const std::string& name : fields.names(key)) ids.push_back(fields.id_of(key, kind, name, known));
  return ids;
}

// Routes each level that the source has, or only the level named.
void route(const Fields& fields, std::string_view key, SourceId source, const Destination& destination,
           Route& flows, const Plant& plant, std::string_view only = {},
           std::optional<ChannelRange> channels = {}) {
  bool routed = false;
  for (std::size_t i = 0; i < destination.levels.size(); ++i) {
    const Level& level = destination.levels[i];
    const FlowId flow = only.empty() ? flow_on_level(plant, source, level.name)
                                     : with_channels(flow_for_level(plant, source, level.name), channels);
    if (flow == kNoFlow || (!only.empty() && level.name != only)) continue;
    if (!can_play(plant, flow, level)) {
      fields.fail(key, fmt::format("\"{}\" sends {}, but \"{}\" takes {}{}", plant.sources[source].name,
                                   describe(plant.flows[flow].format), destination.name,
                                   describe(level.format), describe_misfit(plant, flow, level)));
    }
    flows[i] = flow;
    routed = true;
  }
  if (!routed) {
    fields.fail(key, fmt::format("\"{}\" and \"{}\" share no {}", plant.sources[source].name,
                                 destination.name, only.empty() ? "level" : only));
  }
}

void read_named_routes(const Fields& entry, std::span<Destination> destinations, const Plant& plant) {
  const auto deal = [&](const Fields& fields, std::string_view key, std::string_view only) {
    if (!fields.is_on(key)) return;
    std::vector<std::pair<SourceId, std::optional<ChannelRange>>> sources;
    for (const std::string& given : fields.names(key)) {
      std::string_view name = given;
      const auto channels =
          only.empty() || plant.source_ids.contains(given) ? std::nullopt : strip_channels(name);
      sources.emplace_back(fields.id_of(key, "source", std::string(name), plant.source_ids), channels);
    }
    for (std::size_t i = 0; i < destinations.size(); ++i) {
      const auto& [source, channels] = sources[i % sources.size()];
      route(fields, key, source, destinations[i], destinations[i].first_route, plant, only, channels);
    }
  };
  if (!entry.is_table("route")) return deal(entry, "route", {});
  const Fields levels = entry.table("route");
  Keys keys(std::begin(kLevelNames), std::end(kLevelNames));
  keys.emplace_back("source");
  levels.allow_only(keys);
  deal(levels, "source", {});
  for (const std::string_view level : kLevelNames) deal(levels, level, level);
}

FallbackRule read_fallback_rule(const Fields& entry, const Destination& destination) {
  constexpr std::uint32_t kMostLostFrames = 25;  // so that twice as many fit in a changeover's record
  FallbackRule rule;
  rule.wait = entry.duration("fallback_return", 500ms, 3600s, rule.wait);
  rule.after = entry.integer("fallback_after", 1, kMostLostFrames, rule.after);
  if (!entry.has("fallback_on")) return rule;
  for (const std::string& name : entry.names("fallback_on")) {
    const auto level = std::ranges::find(destination.levels, name, &Level::name);
    if (level == destination.levels.end())
      entry.fail("fallback_on", fmt::format(R"("{}" has no level "{}")", destination.name, name));
    rule.levels |= 1U << (level - destination.levels.begin());
  }
  return rule;
}

// An entry's destinations have the same levels, and so share one list.
void read_fallbacks(const Fields& entry, std::span<Destination> destinations, const Plant& plant) {
  const std::vector<std::string> names = entry.names("fallback");
  if (names.size() > kMaxFallbacks)
    entry.fail("fallback", fmt::format("a destination has {} fallbacks at most", kMaxFallbacks));
  if (destinations.empty()) return;
  const Destination& model = destinations.front();
  std::vector<Route> routes;
  for (const std::string& name : names) {
    if (std::ranges::count(names, name) > 1)
      entry.fail("fallback", fmt::format("it names \"{}\" twice", name));
    Route& flows = routes.emplace_back(model.levels.size(), kNoFlow);
    if (name == kBlackFallback && !plant.source_ids.contains(name)) {
      if (name != names.back()) entry.fail("fallback", "\"black\" never fails, so it must come last");
      continue;
    }
    route(entry, "fallback", entry.id_of("fallback", "source", name, plant.source_ids), model, flows, plant);
    // It may be lent to any stream, and nobody would have chosen what then went on air.
    if (std::ranges::any_of(flows, [&](FlowId flow) { return flow != kNoFlow && plant.flows[flow].spare; }))
      entry.fail("fallback", fmt::format("\"{}\" has no stream of its own; give it an `input`", name));
  }
  const SharedList fallbacks(std::move(routes));
  const FallbackRule rule = read_fallback_rule(entry, model);
  for (Destination& destination : destinations) {
    destination.fallbacks = fallbacks;
    destination.fallback_rule = rule;
  }
}

struct Audience {
  Ids destinations;  // in a drawn order
  Ids sources;       // one for each destination, in a drawn order
};

// Each source gets its share of the destinations to within one, so that only the cold ones go unwatched.
Audience draw_audience(const Fields& entry, const Plant& plant, SeededDraws draws) {
  entry.allow_only({"each", "region", "destinations", "sources", "zipf", "cold", "crossing"});
  Audience audience{read_ids(entry, "destinations", "destination", plant.destination_ids)};
  Ids ranking = read_ids(entry, "sources", "source", plant.source_ids);
  draws.shuffle(ranking);
  const auto cold = std::llround(entry.number("cold", 0, 1, 0) * static_cast<double>(ranking.size()));
  ranking.resize(std::max<std::size_t>(ranking.size() - cold, 1));
  const double exponent = entry.number("zipf", 0, 4, 0);
  std::vector<double> reached;
  double total = 0;
  for (std::size_t rank = 1; rank <= ranking.size(); ++rank)
    reached.push_back(total += std::pow(rank, -exponent));
  const double step = total / static_cast<double>(audience.destinations.size());
  for (std::size_t i = 0; i < audience.destinations.size(); ++i) {
    const double point = (static_cast<double>(i) + 0.5) * step;
    audience.sources.push_back(ranking[std::ranges::lower_bound(reached, point) - reached.begin()]);
  }
  draws.shuffle(audience.sources);
  draws.shuffle(audience.destinations);
  return audience;
}

void draw_routes(const std::vector<Fields>& entries, std::uint64_t seed, Plant& plant) {
  std::vector<Audience> audiences;
  audiences.reserve(entries.size());
  for (const Fields& entry : entries) {
    audiences.push_back(draw_audience(entry, plant, SeededDraws(mix(mix(seed, seed), audiences.size()))));
  }
  for (std::size_t a = 0; a < audiences.size(); ++a) {
    const Ids& destinations = audiences[a].destinations;
    const auto crossing = static_cast<std::size_t>(
        std::llround(entries[a].number("crossing", 0, 1, 0) * static_cast<double>(destinations.size())));
    for (std::size_t i = 0; i < destinations.size(); ++i) {
      // Audiences trade their first draws in a circle, which leaves each source's count as it was.
      const std::size_t away = i < crossing && audiences.size() > 1 ? 1 + i % (audiences.size() - 1) : 0;
      const Ids& sources = audiences[(a + away) % audiences.size()].sources;
      Destination& destination = plant.destinations.edit()[destinations[i]];
      route(entries[a], "sources", sources[i % sources.size()], destination, destination.first_route, plant);
    }
  }
}

}  // namespace

void read_first_routes(const Fields& root, std::span<const std::size_t> counts, std::uint64_t seed,
                       Plant& plant) {
  draw_routes(root.entries("audience", "audience"), seed, plant);
  std::span<Destination> left = plant.destinations.edit();
  for (auto count = counts.begin(); const Fields& entry : root.entries("destination", "destination")) {
    if (entry.has("route")) read_named_routes(entry, left.first(*count), plant);
    if (entry.is_on("fallback")) read_fallbacks(entry, left.first(*count), plant);
    left = left.subspan(*count++);
  }
}

}  // namespace fabric::plant_file
