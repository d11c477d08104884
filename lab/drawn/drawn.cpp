#include "lab/drawn/drawn.h"

#include "lab/drawn/sketch.h"
#include "lab/judge/as_built.h"
#include "plant/load.h"

namespace fabric::lab {
namespace {

constexpr std::uint64_t kPlantDice = 20;
constexpr std::uint64_t kTrafficDice = 21;

// Tests and published figures name lower seeds, whose plants must stay as they are.
LinkKind kind_of_wide_links(std::uint64_t seed) {
  constexpr std::uint64_t kFirstWithRealLinks = 10'000;
  return seed < kFirstWithRealLinks ? LinkKind::injected : draw_link_kind(seed);
}

void draw_heading(Sketch& sketch, std::uint64_t seed) {
  sketch.house_rate = sketch.one_of({"25", "29.97", "50", "50", "59.94", "59.94"});
  sketch.write("# Drawn by: fabric-lab draw --seed {} --scale {}\n", seed, sketch.scale);
  sketch.write("name = \"drawn-{}\"\nhouse_rate = {}\nallow_faults = true\n", seed, sketch.house_rate);
  sketch.write("defaults.process.clock = {{ max_offset = \"5ms\", max_drift_ppm = {}, ",
               sketch.one_of({1, 5, 20, 20}));
  sketch.write("max_wander_ppb_per_s = 10 }}\n");
  sketch.write("defaults.link = {{ max_asymmetry = \"{}\", asymmetry = \"random\", ",
               sketch.one_of({"0.2us", "0.5us", "1us"}));
  sketch.write("mtu = {}, capacity = \"100Gbit/s\" }}\n", sketch.one_of({1500, 1500, 9000}));
}

}  // namespace

std::string draw_plant(std::uint64_t seed, double scale) {
  Sketch sketch{.scale = scale, .dice = Dice(seed, kPlantDice), .wide_links = kind_of_wide_links(seed)};
  draw_heading(sketch, seed);
  draw_network(sketch);
  draw_sources(sketch);
  draw_destinations(sketch, as_built(parse_plant(sketch.text, "the drawn plant", seed)),
                    draw_traffic(seed, scale).zipf);
  return std::move(sketch.text);
}

// The number of changes is not drawn, so that no seed gives a lighter load.
WorkloadSpec draw_traffic(std::uint64_t seed, double scale) {
  Sketch sketch{.scale = scale, .dice = Dice(seed, kTrafficDice)};
  WorkloadSpec spec{.any_room = true};
  spec.changes_per_s = static_cast<double>(sketch.scaled(spec.changes_per_s, 30));
  spec.salvo_routes = sketch.scaled(static_cast<double>(spec.salvo_routes), 20);
  spec.cold_share = sketch.between(0, 0.5);
  spec.single_share = sketch.between(0.3, 0.9);
  spec.breakaway_share = sketch.between(0, 0.2);
  if (kind_of_wide_links(seed) == LinkKind::unstated) spec.breakaway_share = 0;  // as for split sources
  spec.surge_factor = sketch.between(1, 8);
  spec.zipf = sketch.between(0, 1.5);
  spec.shift_interval = sketch.dice.between(1s, 10s);
  return spec;
}

}  // namespace fabric::lab
