#include "lab/workload/desk.h"

#include <algorithm>
#include <boost/json/value.hpp>
#include <cmath>
#include <set>
#include <tuple>

#include "lab/workload/reach.h"
#include "plant/channel_map.h"

namespace fabric::lab {
namespace {

constexpr Nanos kCoolingTime = 1s;
constexpr SourceId kNothing = ~SourceId{0};
constexpr const char* kEssenceKeys[] = {"video", "audio", "data"};

auto shape_of(const Format& f) {
  return std::tuple(f.essence, f.rate.num, f.rate.den, f.width, f.height, f.depth, f.interlaced, f.channels,
                    f.sample_bytes, f.codec, f.max_bit_rate);
}

bool fits(const Plant& plant, SourceId source, const Destination& destination) {
  return std::ranges::all_of(destination.levels, [&](const Level& level) {
    const FlowId flow = flow_on_level(plant, source, level.name);
    return flow != kNoFlow && !plant.flows[flow].input &&
           (level.pick ? can_play(plant, flow, level) : can_feed(plant.flows[flow].format, level.format));
  });
}

using Shape = std::vector<std::tuple<std::string, decltype(shape_of({})), FlowId>>;
using Sources = std::vector<SourceId>;

Shape shape_of_levels(const Destination& destination) {
  Shape shape;
  for (const Level& level : destination.levels)
    shape.emplace_back(level.name, shape_of(level.format), with_channels(0, level.pick));
  return shape;
}

// What each destination can be asked for. Most share their answers with others on their node.
class Choices {
 public:
  explicit Choices(const Plant& plant) : plant_(plant), reach_(plant) {}

  // Equal lists of one shape are the same object.
  const Sources& of(const Destination& destination, bool mixed) {
    const auto [entry, added] = shapes_.try_emplace(shape_of_levels(destination));
    OfShape& known = entry->second;
    for (SourceId id = 0; added && id < plant_.sources.size(); ++id) {
      if (fits(plant_, id, destination)) known.fitting.push_back(id);
    }
    const Sources*& answer = known.answers[{destination.node, destination.link_offset, mixed}];
    if (answer != nullptr) return *answer;
    Sources near;
    std::ranges::copy_if(known.fitting, std::back_inserter(near), [&](SourceId id) {
      return reach_.needs(destination.node, id, mixed) <= destination.link_offset;
    });
    return *(answer = &*known.lists.insert(std::move(near)).first);
  }

 private:
  struct OfShape {
    Sources fitting;
    std::set<Sources> lists;
    std::map<std::tuple<ProcessId, Nanos, bool>, const Sources*> answers;
  };

  const Plant& plant_;
  Reach reach_;
  std::map<Shape, OfShape> shapes_;
};

}  // namespace

Desk::Desk(const Plant& plant, const WorkloadSpec& spec, Dice dice)
    : plant_(plant),
      spec_(spec),
      dice_(dice),
      popularity_(plant.sources.size(), spec.zipf),
      outputs_(plant.destinations.size()),
      watches_(plant.sources.size()) {
  for (DestinationId id = 0; id < outputs_.size(); ++id) {
    outputs_[id].showing.fill(kNothing);
    for (const FlowId flow : plant.destinations[id].first_route) {
      if (flow == kNoFlow) continue;
      watches_[plant.flow_sources[flow]].cold = false;
      outputs_[id].showing[static_cast<std::size_t>(plant.flows[flow].format.essence)] =
          plant.flow_sources[flow];
    }
  }
  assign_pools();
  for (DestinationId id = 0; id < outputs_.size(); ++id) {
    const bool fixed = std::floor((id + 1) * spec.fixed_share) > std::floor(id * spec.fixed_share);
    if (fixed || pools_[outputs_[id].pool].warm.empty()) continue;
    switching_.push_back(id);
    switching_by_site_[plant.processes[plant.destinations[id].node].site].push_back(id);
  }
}

// Where some sources are in reach only by themselves, every other destination takes those too, and no
// breakaways. So each request is valid in whatever order they arrive.
void Desk::assign_pools() {
  Choices choices(plant_);
  std::map<const Sources*, std::size_t> first_pools;
  for (DestinationId id = 0; id < outputs_.size(); ++id) {
    const Destination& destination = plant_.destinations[id];
    Output& output = outputs_[id];
    const Sources& alone = choices.of(destination, false);
    const Sources& mixed = choices.of(destination, true);
    const auto may_mix = [&](SourceId shown) {
      return shown == kNothing || std::ranges::binary_search(mixed, shown);
    };
    output.mixes =
        &alone == &mixed || (id % 2 == 0 && mixed.size() > 1 && std::ranges::all_of(output.showing, may_mix));
    const auto [known, added] = first_pools.emplace(output.mixes ? &mixed : &alone, pools_.size());
    for (std::size_t region = 0; added && region < (spec_.imported_share ? 2 : spec_.regions); ++region)
      pools_.push_back(make_pool(*known->first, region));
    output.pool = known->second + id * spec_.regions / outputs_.size();
  }
}

Desk::Pool Desk::make_pool(const std::vector<SourceId>& sources, std::size_t region) {
  Pool pool;
  for (const SourceId id : sources) {
    const bool imported = plant_.processes[plant_.sources[id].node].remote;
    if ((spec_.imported_share ? std::size_t{imported} : id * spec_.regions / plant_.sources.size()) == region)
      (watches_[id].cold ? pool.cold : pool.warm).push_back(id);
  }
  // A take needs a choice of at least two.
  while (pool.warm.size() < 2 && !pool.cold.empty()) {
    watches_[pool.cold.back()].cold = false;
    pool.warm.push_back(pool.cold.back());
    pool.cold.pop_back();
  }
  shuffle_front(pool.warm, pool.warm.size(), dice_);
  return pool;
}

std::size_t Desk::draw_pool(const Output& output) {
  if (spec_.imported_share)
    return output.pool + (dice_.chance(*spec_.imported_share) && !pools_[output.pool + 1].warm.empty());
  if (spec_.regions == 1 || !dice_.chance(spec_.crossing_share)) return output.pool;
  const std::size_t home = output.pool % spec_.regions;
  const std::size_t away = output.pool - home + (home + 1 + dice_.below(spec_.regions - 1)) % spec_.regions;
  return pools_[away].warm.empty() ? output.pool : away;
}

bool Desk::unwatched(SourceId source, Nanos now) const {
  const Watch& watch = watches_[source];
  return watch.cold && watch.viewers == 0 && now - watch.left_at >= kCoolingTime;
}

std::vector<SourceId> Desk::cold_choices(const Pool& pool, Nanos now) const {
  std::vector<SourceId> choices;
  std::ranges::copy_if(pool.cold, std::back_inserter(choices),
                       [&](SourceId id) { return unwatched(id, now); });
  return choices;
}

bool Desk::cold_ready(Nanos now) const {
  return std::ranges::any_of(
      pools_, [&](const Pool& pool) { return 2 * cold_choices(pool, now).size() > pool.cold.size(); });
}

SourceId Desk::popular_source(const Output& output, Essence essence) {
  const Pool& pool = pools_[draw_pool(output)];
  const std::size_t rank = popularity_.draw(pool.warm.size(), dice_);
  const bool already_shown = pool.warm[rank] == output.showing[static_cast<std::size_t>(essence)];
  return pool.warm[(rank + already_shown) % pool.warm.size()];
}

boost::json::value Desk::take(Nanos now, DestinationId destination, SourceId source) {
  Output& output = outputs_[destination];
  if (output.on_cold) {
    --watches_[output.showing[0]].viewers;
    watches_[output.showing[0]].left_at = now;
  }
  output.showing.fill(source);
  output.on_cold = watches_[source].cold;
  watches_[source].viewers += output.on_cold;
  return {{"destination", plant_.destinations[destination].name}, {"source", plant_.sources[source].name}};
}

boost::json::value Desk::breakaway(DestinationId destination) {
  Output& output = outputs_[destination];
  const Essence essence = dice_.pick(plant_.destinations[destination].levels).format.essence;
  const auto index = static_cast<std::size_t>(essence);
  output.showing[index] = popular_source(output, essence);
  return {{"destination", plant_.destinations[destination].name},
          {kEssenceKeys[index], plant_.sources[output.showing[index]].name}};
}

boost::json::array Desk::big_salvo(Nanos now, std::size_t routes, bool cold) {
  shuffle_front(switching_, switching_.size(), dice_);
  std::stable_partition(switching_.begin(), switching_.end(),
                        [&](DestinationId id) { return outputs_[id].on_cold; });
  std::vector<std::vector<SourceId>> choices(pools_.size());
  for (std::size_t pool = 0; cold && pool < pools_.size(); ++pool)
    choices[pool] = cold_choices(pools_[pool], now);

  boost::json::array list;
  for (const DestinationId id : switching_) {
    if (list.size() == routes) break;
    const auto& cold_sources = choices[draw_pool(outputs_[id])];
    if (cold && cold_sources.empty()) continue;
    const Essence first = plant_.destinations[id].levels.front().format.essence;
    list.push_back(
        take(now, id,
             cold ? cold_sources[list.size() % cold_sources.size()] : popular_source(outputs_[id], first)));
  }
  return list;
}

boost::json::array Desk::small_salvo(Nanos now, std::size_t routes, const std::string& site) {
  const auto room = spec_.regions == 1 && !spec_.any_room
                        ? switching_by_site_.find(site)
                        : std::next(switching_by_site_.begin(), dice_.below(switching_by_site_.size()));
  auto& near = room != switching_by_site_.end() && room->second.size() >= routes ? room->second : switching_;
  shuffle_front(near, routes, dice_);
  boost::json::array list;
  for (std::size_t i = 0; i < routes; ++i) {
    const DestinationId id = near[i];
    const Essence first = plant_.destinations[id].levels.front().format.essence;
    const bool breaks_away =
        dice_.chance(spec_.breakaway_share) && !outputs_[id].on_cold && outputs_[id].mixes;
    list.push_back(breaks_away ? breakaway(id) : take(now, id, popular_source(outputs_[id], first)));
  }
  return list;
}

void Desk::shift_popularity() {
  for (Pool& pool : pools_) {
    for (std::size_t rank = 0; rank * 20 < pool.warm.size(); ++rank) {
      if (dice_.chance(0.25)) std::swap(pool.warm[rank], pool.warm[dice_.below(pool.warm.size())]);
    }
  }
}

}  // namespace fabric::lab
