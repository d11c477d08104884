// Seeded operator traffic for any plant. The defaults are a match day at Larkspur.
#pragma once

#include <string>
#include <vector>

#include "plant/plant.h"

namespace fabric::lab {

struct WorkloadSpec {
  double changes_per_s = 600;
  std::size_t salvo_routes = 500;  // capped at half the destinations that switch; 0: no big salvos
  Nanos salvo_interval = 2s;       // on average
  double cold_share = 0.25;        // of the big salvos

  // The changes that big salvos leave over are single takes and small salvos.
  std::size_t small_salvo_routes = 16;  // at most
  double single_share = 0.6;            // of those requests
  double breakaway_share = 0.05;        // of their routes

  // Operators sit in every site, and not only beside the replicas. Their small salvos go to any one site.
  bool any_room = false;

  // They come `surge_factor` times as fast for `surge_length`, once in each `surge_interval`.
  double surge_factor = 5;
  Nanos surge_length = 1s;
  Nanos surge_interval = 15s;

  double zipf = 0.8;
  Nanos shift_interval = 5s;  // how often some of the most popular sources give way to others
  double fixed_share = 0.1;   // of destinations, which never switch

  // Equal parts of the sources and of the destinations, in the plant file's order. With several, each has its
  // own popular sources, and small salvos go to every room, not only to those with a replica.
  std::size_t regions = 1;
  double crossing_share = 0.2;  // of the routes, whose source is in another region

  // In one region's view of a plant: the share of routes whose source is imported. If it is not stated, those
  // sources are drawn like any other.
  std::optional<double> imported_share;

  // In place of all that but `zipf`: so many equal parts of the destinations are galleries, and each works
  // one venue at a time. Their operators make `changes_per_s` single takes. Each gallery fires a salvo in
  // every `salvo_interval`, of `small_salvo_routes` to `salvo_routes`. In every `venue_interval`, one moves
  // all its destinations to a venue that nobody watches.
  std::size_t galleries = 0;
  std::size_t operators = 40;
  Nanos venue_interval = 15s;

  // Or, with `stations`: the hubs' sources are feeds, and outputs elsewhere get `changes_per_s` single takes.
  // In every `salvo_interval` a salvo cuts the first outputs of `small_salvo_routes` to `salvo_routes`
  // stations: `cold_share` of them to the least watched of the feeds that began cold, and the rest to
  // another.
  bool stations = false;
};

struct TimedSalvo {
  Nanos at{0};                    // from the start of the traffic
  ProcessId via = 0;              // the replica in the operator's room, or else the nearest
  std::optional<ProcessId> desk;  // the operator's router, in a site with no replica
  std::string id;
  std::string body;  // for POST /api/v1/salvos
  std::size_t routes = 0;
  bool big = false;
  bool cold = false;
};

// In order of time. It starts from the plant's first routes, and asks only for what is in reach (reach.h).
std::vector<TimedSalvo> make_workload(const Plant& plant, const WorkloadSpec& spec, Nanos length,
                                      std::uint64_t seed);

// The size of this plant's big salvos, for JudgeOptions::big_salvo.
std::size_t big_salvo_routes(const Plant& plant, const WorkloadSpec& spec);

}  // namespace fabric::lab
