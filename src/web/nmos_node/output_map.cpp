#include "web/nmos_node/output_map.h"

#include <numeric>

#include "control/timeline.h"
#include "plant/channel_map.h"

namespace fabric::nmos_node {
namespace {

OutputMap map_of_level(const Plant& plant, const Level& level, FlowId routed) {
  OutputMap map(level.format.channels);
  const auto range = is_flow(routed) ? channels_played(plant.flows[routed].format, channels_of(routed), level)
                                     : std::nullopt;
  for (unsigned channel = 0; range && channel < map.size(); ++channel)
    map[channel] = {whole_flow(routed), range->at(channel)};
  return map;
}

// Every route by which a level has `input` on that channel: alone, in a rising range or in a falling one. The
// plain name of the source goes first, since status and panels then show it as if they had taken it.
void add_routes_with(const Plant& plant, const Level& level, int channel, InputChannel input,
                     std::vector<FlowId>& routes) {
  const auto add = [&](FlowId routed) {
    if (std::ranges::count(routes, routed) == 0 && map_of_level(plant, level, routed)[channel] == input)
      routes.push_back(routed);
  };
  add(input.flow);
  for (const int step : {0, 1, -1}) {
    const int first = static_cast<int>(input.index) - step * channel;
    const int last = first + step * (static_cast<int>(level.format.channels) - 1);
    if (std::min(first, last) < 0 || std::cmp_greater_equal(std::max(first, last), kMaxChannels)) continue;
    add(with_channels(input.flow, {{static_cast<std::uint8_t>(first), static_cast<std::uint8_t>(last)}}));
  }
}

std::span<const InputChannel> covered_by(const Insert& insert, const OutputMap& map) {
  return std::span(map).subspan(insert.channels.first, insert.channels.count());
}

// Routes the inserts over what `route` gives the output's own level. One stays as it is if it can, and is
// cleared if the channels under it are the wanted ones.
void route_inserts(const AudioOutput& output, const OutputMap& wanted, Route& route) {
  const auto& levels = output.destination.levels;
  const OutputMap under = map_of_level(output.plant, levels[output.level], route[output.level]);
  for (std::size_t i = 0; i < levels.size(); ++i) {
    const std::optional<Insert>& insert = levels[i].into;
    if (!insert || insert->level != output.level) continue;
    const std::span part = covered_by(*insert, wanted);
    std::vector<FlowId> routes{route[i], kNoFlow};
    add_routes_with(output.plant, levels[i], 0, part.front(), routes);
    const auto found = std::ranges::find_if(routes, [&](FlowId routed) {
      return routed == kNoFlow ? std::ranges::equal(part, covered_by(*insert, under))
                               : std::ranges::equal(part, map_of_level(output.plant, levels[i], routed));
    });
    if (found != routes.end()) route[i] = *found;
  }
}

Route as_take(const AudioOutput& output, const Route& before, const Route& after, ChannelSet named) {
  Route take(after.size(), kKeepFlow);
  for (std::size_t i = 0; i < take.size(); ++i) {
    const std::optional<Insert>& insert = output.destination.levels[i].into;
    if (before[i] != after[i]) take[i] = after[i];
    if (!insert || insert->level != output.level) continue;
    for (unsigned channel = insert->channels.first; channel <= insert->channels.last; ++channel) {
      if (named[channel]) take[i] = after[i];
      if (after[i] != kNoFlow) named.reset(channel);
    }
  }
  if (named.any()) take[output.level] = after[output.level];
  return take;
}

}  // namespace

std::size_t output_of(const Destination& destination, std::size_t level) {
  const std::optional<Insert>& insert = destination.levels[level].into;
  return insert ? insert->level : level;
}

OutputMap AudioOutput::map_of(std::span<const FlowId> route) const {
  OutputMap map = map_of_level(plant, destination.levels[level], route[level]);
  for (std::size_t i = 0; i < route.size(); ++i) {
    const std::optional<Insert>& insert = destination.levels[i].into;
    if (!insert || insert->level != level || !is_flow(route[i])) continue;
    std::ranges::copy(map_of_level(plant, destination.levels[i], route[i]), &map[insert->channels.first]);
  }
  return map;
}

std::optional<Route> AudioOutput::take_for(const Route& route, const OutputMap& wanted,
                                           ChannelSet named) const {
  std::vector<FlowId> routes{route[level]};
  for (int channel = 0; channel < std::ssize(wanted); ++channel)
    add_routes_with(plant, destination.levels[level], channel, wanted[channel], routes);
  const auto changes_in = [&](const Route& other) {
    return std::inner_product(route.begin(), route.end(), other.begin(), 0, std::plus(), std::not_equal_to());
  };
  std::optional<Route> best;
  for (const FlowId routed : routes) {
    Route trial = route;
    trial[level] = routed;
    route_inserts(*this, wanted, trial);
    if (map_of(trial) == wanted && (!best || changes_in(trial) < changes_in(*best))) best = std::move(trial);
  }
  return best ? std::optional(as_take(*this, route, *best, named)) : std::nullopt;
}

}  // namespace fabric::nmos_node
