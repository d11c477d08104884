#include "lab/workload/galleries.h"

#include <fmt/format.h>

#include <boost/json.hpp>
#include <map>

#include "lab/workload/popularity.h"
#include "lab/workload/reach.h"
#include "plant/channel_map.h"

namespace fabric::lab {
namespace {

// A venue is a site with sources. A gallery begins on that of its first routes.
class Galleries {
 public:
  Galleries(const Plant& plant, const WorkloadSpec& spec, Dice dice)
      : plant_(plant),
        reach_(plant),
        popularity_(plant.sources.size(), spec.zipf),
        dice_(dice),
        galleries_(spec.galleries),
        showing_(plant.destinations.size()) {
    for (SourceId id = 0; id < plant.sources.size(); ++id) venues_[venue_of(id)].push_back(id);
    for (DestinationId id = 0; id < showing_.size(); ++id) {
      Gallery& gallery = galleries_[id * galleries_.size() / showing_.size()];
      gallery.destinations.push_back(id);
      const FlowId first = plant.destinations[id].first_route.front();
      if (first != kNoFlow) gallery.venue = venue_of(*(showing_[id] = plant.flow_sources[first]));
    }
  }

  // One of its hub's, or else any.
  ProcessId replica_for(std::size_t gallery, std::size_t seat) const {
    const std::string& hub =
        plant_.processes[plant_.destinations[galleries_[gallery].destinations.at(0)].node].site;
    std::vector<ProcessId> near = plant_.replicas;
    std::erase_if(near, [&](ProcessId id) { return plant_.processes[id].site != hub; });
    if (near.empty()) near = plant_.replicas;
    return near[seat % near.size()];
  }

  boost::json::array take(std::size_t gallery, std::size_t count) {
    auto& [destinations, venue] = galleries_[gallery];
    count = std::min(count, destinations.size());
    shuffle_front(destinations, count, dice_);
    boost::json::array routes;
    for (const DestinationId id : std::span(destinations).first(count)) {
      const std::vector<SourceId> sources = choices(id, venue);
      if (sources.empty()) continue;
      const std::size_t rank = popularity_.draw(sources.size(), dice_);
      const SourceId source = sources[(rank + (sources[rank] == showing_[id] ? 1 : 0)) % sources.size()];
      showing_[id] = source;
      routes.push_back(
          {{"destination", plant_.destinations[id].name}, {"source", plant_.sources[source].name}});
    }
    return routes;
  }

  // Gives some gallery a venue that none works, and returns which gallery.
  std::optional<std::size_t> change_venue() {
    std::vector<std::pair<std::size_t, std::string>> moves;
    for (const auto& entry : venues_) {
      const std::string& venue = entry.first;
      if (std::ranges::count(galleries_, venue, &Gallery::venue) != 0) continue;
      const auto can_play = [&](DestinationId id) { return !choices(id, venue).empty(); };
      for (std::size_t gallery = 0; gallery < galleries_.size(); ++gallery) {
        if (std::ranges::all_of(galleries_[gallery].destinations, can_play))
          moves.emplace_back(gallery, venue);
      }
    }
    if (moves.empty()) return std::nullopt;
    const auto [gallery, venue] = dice_.pick(moves);
    galleries_[gallery].venue = venue;
    return gallery;
  }

 private:
  struct Gallery {
    std::vector<DestinationId> destinations;
    std::string venue;
  };

  const std::string& venue_of(SourceId id) const { return plant_.processes[plant_.sources[id].node].site; }

  std::vector<SourceId> choices(DestinationId id, const std::string& venue) const {
    const Destination& destination = plant_.destinations[id];
    std::vector<SourceId> sources = venues_.contains(venue) ? venues_.at(venue) : std::vector<SourceId>{};
    std::erase_if(sources, [&](SourceId source) {
      const auto is_fed = [&](const Level& level) {
        const FlowId flow = flow_on_level(plant_, source, level.name);
        return flow != kNoFlow && can_play(plant_, flow, level);
      };
      return !std::ranges::all_of(destination.levels, is_fed) ||
             reach_.needs(destination.node, source) > destination.link_offset;
    });
    return sources;
  }

  const Plant& plant_;
  Reach reach_;
  Popularity popularity_;
  Dice dice_;
  std::vector<Gallery> galleries_;
  std::map<std::string, std::vector<SourceId>> venues_;
  std::vector<std::optional<SourceId>> showing_;  // by destination
};

}  // namespace

// The counts are exact and only the instants are random, so that no seed gives a lighter load.
std::vector<TimedSalvo> make_gallery_workload(const Plant& plant, const WorkloadSpec& spec, Nanos length,
                                              std::uint64_t seed) {
  struct Press {
    Nanos at;
    std::optional<std::size_t> gallery;  // none for a change of venue
    std::size_t routes;
    std::size_t seat;
  };
  if (spec.galleries > plant.destinations.size())
    throw std::invalid_argument("there are more galleries than destinations");
  Dice dice(seed, 2);
  std::vector<Press> presses;
  const auto in_period = [&](std::int64_t number, Nanos period) {
    return number * period + dice.between(0s, period - 1ns);
  };
  for (auto left = std::lround(spec.changes_per_s * std::chrono::duration<double>(length).count()); left > 0;
       --left) {
    const std::size_t who = dice.below(spec.operators);
    presses.push_back({in_period(0, length), who % spec.galleries, 1, who / spec.galleries});
  }
  const auto [least, most] = std::minmax(spec.small_salvo_routes, spec.salvo_routes);
  for (std::int64_t number = 0; number < length / spec.salvo_interval; ++number) {
    for (std::size_t gallery = 0; gallery < spec.galleries; ++gallery)
      presses.push_back({in_period(number, spec.salvo_interval), gallery,
                         least + dice.below(most - least + 1), dice.below(spec.operators)});
  }
  for (std::int64_t number = 0; number < length / spec.venue_interval; ++number)
    presses.push_back({in_period(number, spec.venue_interval), std::nullopt, plant.destinations.size(),
                       dice.below(spec.operators)});
  std::ranges::stable_sort(presses, {}, &Press::at);

  Galleries galleries(plant, spec, Dice(seed, 1));
  std::vector<TimedSalvo> salvos;
  for (const Press& press : presses) {
    const std::optional<std::size_t> gallery = press.gallery ? press.gallery : galleries.change_venue();
    if (!gallery) continue;
    const boost::json::array routes = galleries.take(*gallery, press.routes);
    if (routes.empty()) continue;
    const std::string id = fmt::format("traffic-{}-{}", seed, salvos.size() + 1);
    salvos.push_back({.at = press.at,
                      .via = galleries.replica_for(*gallery, press.seat),
                      .id = id,
                      .body = boost::json::serialize(boost::json::object{{"id", id}, {"routes", routes}}),
                      .routes = routes.size(),
                      .big = press.routes > 1,
                      .cold = !press.gallery});
  }
  return salvos;
}

}  // namespace fabric::lab
