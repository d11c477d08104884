#include "lab/workload/stations.h"

#include <fmt/format.h>

#include <boost/json.hpp>
#include <set>

#include "lab/workload/popularity.h"

namespace fabric::lab {
namespace {

// A hub is a site with a replica, and its sources are the feeds. Any other node with outputs is a station.
class Network {
 public:
  Network(const Plant& plant, const WorkloadSpec& spec, Dice dice)
      : plant_(plant),
        popularity_(plant.sources.size(), spec.zipf),
        dice_(dice),
        showing_(plant.destinations.size()) {
    std::set<std::string> hubs;
    for (const ProcessId replica : plant.replicas) hubs.insert(plant.processes[replica].site);
    const auto is_at_hub = [&](ProcessId node) { return hubs.contains(plant.processes[node].site); };
    for (DestinationId id = 0; id < showing_.size(); ++id) {
      const Destination& destination = plant.destinations[id];
      if (is_at_hub(destination.node)) continue;
      outputs_.push_back(id);
      if (plant.processes[destination.node].destinations.front() == id) transmissions_.push_back(id);
      if (const FlowId first = destination.first_route.front(); first != kNoFlow)
        showing_[id] = plant.flow_sources[first];
    }
    for (SourceId id = 0; id < plant.sources.size(); ++id) {
      if (is_at_hub(plant.sources[id].node)) (viewers(id) > 0 ? warm_ : cold_).push_back(id);
    }
    for (; warm_.size() < cold_.size(); cold_.pop_back()) warm_.push_back(cold_.back());
    if (outputs_.empty() || warm_.size() < 2 || cold_.empty())
      throw std::invalid_argument("the traffic needs a station, and three feeds of which one is unwatched");
  }

  boost::json::array take() {
    const DestinationId id = dice_.pick(outputs_);
    return {route(id, popular_for(id))};
  }

  // Stations on cold feeds go first, which frees those for later salvos.
  boost::json::array salvo(std::size_t count, double cold_share) {
    count = std::min(count, transmissions_.size());
    shuffle_front(transmissions_, transmissions_.size(), dice_);
    std::stable_partition(transmissions_.begin(), transmissions_.end(), [&](DestinationId id) {
      return showing_[id] && std::ranges::count(cold_, *showing_[id]) != 0;
    });
    shuffle_front(cold_, cold_.size(), dice_);
    const SourceId cold = std::ranges::min(cold_, {}, [&](SourceId id) { return viewers(id); });
    const SourceId warm = warm_[popularity_.draw(warm_.size(), dice_)];
    boost::json::array routes;
    for (const DestinationId id : std::span(transmissions_).first(count)) {
      const SourceId feed = dice_.chance(cold_share) ? cold : warm;
      routes.push_back(route(id, feed == showing_[id] ? popular_for(id) : feed));
    }
    return routes;
  }

 private:
  std::ptrdiff_t viewers(SourceId feed) const { return std::ranges::count(showing_, std::optional(feed)); }

  SourceId popular_for(DestinationId id) {
    const std::size_t rank = popularity_.draw(warm_.size(), dice_);
    return warm_[(rank + (warm_[rank] == showing_[id] ? 1 : 0)) % warm_.size()];
  }

  boost::json::value route(DestinationId id, SourceId feed) {
    showing_[id] = feed;
    return {{"destination", plant_.destinations[id].name}, {"source", plant_.sources[feed].name}};
  }

  const Plant& plant_;
  Popularity popularity_;
  Dice dice_;
  std::vector<DestinationId> outputs_;
  std::vector<DestinationId> transmissions_;  // each station's first
  std::vector<SourceId> warm_;                // most popular first
  std::vector<SourceId> cold_;
  std::vector<std::optional<SourceId>> showing_;  // by destination
};

}  // namespace

// The counts are exact and only the instants are random, so that no seed gives a lighter load.
std::vector<TimedSalvo> make_station_workload(const Plant& plant, const WorkloadSpec& spec, Nanos length,
                                              std::uint64_t seed) {
  Dice dice(seed, 2);
  std::vector<TimedSalvo> salvos(
      std::lround(spec.changes_per_s * std::chrono::duration<double>(length).count()));
  for (TimedSalvo& single : salvos) single.at = dice.between(0s, length - 1ns);
  for (Nanos start{0}; start + spec.salvo_interval <= length; start += spec.salvo_interval)
    salvos.push_back({.at = start + dice.between(0s, spec.salvo_interval - 1ns), .big = true});
  std::ranges::stable_sort(salvos, {}, &TimedSalvo::at);

  Network network(plant, spec, Dice(seed, 1));
  const auto [least, most] = std::minmax(spec.small_salvo_routes, spec.salvo_routes);
  std::size_t number = 0;
  for (TimedSalvo& salvo : salvos) {
    boost::json::array routes =
        salvo.big ? network.salvo(least + dice.below(most - least + 1), spec.cold_share) : network.take();
    salvo.via = dice.pick(plant.replicas);
    salvo.id = fmt::format("traffic-{}-{}", seed, ++number);
    salvo.routes = routes.size();
    salvo.cold = salvo.big && spec.cold_share > 0;
    salvo.body = boost::json::serialize(boost::json::object{{"id", salvo.id}, {"routes", std::move(routes)}});
  }
  return salvos;
}

}  // namespace fabric::lab
