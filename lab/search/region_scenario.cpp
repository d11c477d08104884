#include "lab/search/region_scenario.h"

#include <boost/algorithm/string/replace.hpp>

#include "lab/search/phrases.h"

namespace fabric::lab {
namespace {

// Each plane of a region has a core router and two at its border. The second is a way round for the first.
constexpr std::string_view kRegionsPlant = R"(house_rate = "{rate}"
allow_faults = true
formats.small = {{ width = 32, height = 2 }}
formats.mono = {{ channels = 1, encoding = "L16", packet_time = "4ms" }}
defaults.source = {{ video = "small", audio = "mono" }}
defaults.destination = {{ video = "small", audio = "mono", link_offset = "{offset}ms" }}
defaults.process.clock = {{ max_offset = "5ms", max_drift_ppm = 20, max_wander_ppb_per_s = 10 }}
defaults.link = {{ max_asymmetry = "1us", asymmetry = "random" }}
lists.region = "{{{regions}}}"
lists.plane = "{{red,blue}}"
region = [{{ each = "region", name = "{{region}}" }}]
registry = [{{ each = "region", region = "{{region}}", name = "{{region}}-reg{{1..3}}" }}]
router = [{{ each = "region", region = "{{region}}", name = "{{region}}-{{red,blue}}-{{core,edge1,edge2}}" }}]
node = [{{ each = "region", region = "{{region}}", name = "{{region}}-{{in1,in2,out}}" }}]
source = [{{ each = "region", name = "{{region}}-cam{{1..4}}", node = "{{region}}-in{{1..2}}" }}]
destination = [{{ each = "region", name = "{{region}}-mon{{1..4}}", node = "{{region}}-out", route = "{{region}}-cam{{1..4}}" }}]
[[link]]
each = ["region", "plane"]
a = "{{region}}-{{plane}}-core"
b = ["{{region}}-{{in1,in2,out}}", "{{region}}-reg{{1..3}}", "{{region}}-{{plane}}-edge{{1..2}}"]
plane = "{{plane}}"
# More links follow.
)";

constexpr std::string_view kDrawnLink = R"([[link]]
each = "plane"
a = "{}-{{plane}}-edge{}"
b = "{}-{{plane}}-edge{}"
plane = "{{plane}}"
delay = "{}us"
)";

constexpr std::string_view kRegionsDrill = R"(# Theme: regions
plant = "plants/{0}.toml"
seed = {1}
seconds = {2}
linearizable = true
traffic = {{ changes_per_s = 4, salvo_routes = 2, salvo_interval_s = 2, small_salvo_routes = 2, breakaway_share = 0 }}
{4}event = [
{3}]
)";

struct DrawnTie {
  std::string_view a, b;
  int edge = 1;
};

void fault_tie(Pen& pen, const DrawnTie& tie, const std::string& when) {
  const int choice = pen.roll(1, 6);
  pen.begin(choice <= 4 ? "link_cut" : "link_impair", when);
  const bool reversed = pen.dice.chance(0.5);
  const std::string_view near = reversed ? tie.b : tie.a;
  const std::string_view far = reversed ? tie.a : tie.b;
  if (choice <= 2) {
    pen.add(R"(target = "region:{}", peer = "region:{}")", near, far);
  } else {
    pen.add(R"(target = "{0}-{2}-edge{3}", peer = "{1}-{2}-edge{3}")", near, far, pen.one_of({"red", "blue"}),
            tie.edge);
  }
  if (pen.dice.chance(0.3)) pen.add("one_way = true");
  if (choice == 5) pen.add("loss = {}", pen.roll(1, 30) / 100.0);
  if (choice == 6) pen.add("reorder = {}", pen.roll(1, 50) / 100.0);
}

void fault_region(Pen& pen, std::string_view region, const std::string& when) {
  const int choice = pen.roll(1, 7);
  const std::string_view plane = pen.one_of({"red", "blue"});
  const int number = pen.roll(1, 2);
  if (choice == 1) {
    pen.begin("power_loss", when);
    pen.add(R"(target = "region:{}")", region);
  } else if (choice == 2) {
    pen.begin("link_cut", when);
    pen.add(R"(target = "{0}-{1}-core", peer = "{0}-{1}-edge{2}")", region, plane, number);
  } else if (choice == 3) {
    pen.begin("essence_loss", when);
    pen.add(R"(target = "{}-cam{}")", region, 2 * number);
  } else {
    pen.begin(pen.one_of({"kill", "kill", "pause"}), when);
    if (choice == 4) pen.add(R"(target = "{}-in{}")", region, number);
    if (choice == 5) pen.add(R"(target = "registry:leader", region = "{}")", region);
    if (choice >= 6) pen.add(R"(target = "{}-{}-edge{}")", region, plane, number);
  }
}

// Each region takes it up at another moment. It is over before the faults begin, which would refuse it.
void add_second_line(Pen& pen, const Words& regions, const DrawnTie& tie, int delay_us) {
  const std::string line =
      boost::replace_all_copy(fmt::format(kDrawnLink, tie.a, 2, tie.b, 2, delay_us), "\n", "\\n");
  for (const std::string_view region : regions) {
    pen.begin("apply", at_ms(pen.roll(0, 400)));
    pen.add(R"(id = "add", region = "{}", after = "follow.\n", insert = "{}")", region,
            boost::replace_all_copy(line, "\"", "'"));
    pen.end();
  }
}

}  // namespace

// Two regions, or three in a row or a ring. Each has its own traffic, of its own and its neighbours' sources.
Scenario make_region_scenario(std::uint64_t seed) {
  Pen pen(seed);
  const int shape = pen.roll(1, 3);
  const Words regions = shape == 1 ? Words{"east", "west"} : Words{"east", "west", "north"};
  const std::string_view rate = pen.one_of({"25", "50", "29.97"});
  const int farthest_us = pen.roll(500, pen.dice.chance(0.5) ? 5'000 : 45'000);
  std::string plant =
      fmt::format(kRegionsPlant, fmt::arg("rate", rate), fmt::arg("offset", 80 + farthest_us / 1000),
                  fmt::arg("regions", fmt::to_string(fmt::join(regions, ","))));
  for (const std::string_view region : regions) {
    if (pen.dice.chance(0.5)) plant += fmt::format(kDrawnLink, region, 1, region, 2, 0);
  }
  std::vector<DrawnTie> ties;
  for (int pair = 0; pair < shape; ++pair) {
    for (int edge = pen.roll(1, 2); edge > 0; --edge) {
      const DrawnTie& tie =
          ties.emplace_back(DrawnTie{regions[pair], regions[(pair + 1) % regions.size()], edge});
      plant += fmt::format(kDrawnLink, tie.a, edge, tie.b, edge, pen.roll(farthest_us / 2, farthest_us));
    }
  }
  const bool grows = ties.front().edge == 1 && pen.dice.chance(0.5);
  if (grows) add_second_line(pen, regions, ties.front(), farthest_us);
  for (int faults = pen.roll(1, 4); faults > 0; --faults) {
    const std::string when = moved(pen.any_time(), grows ? 600ms : 0ms);
    pen.dice.chance(0.4) ? fault_tie(pen, pen.dice.pick(ties), when)
                         : fault_region(pen, pen.dice.pick(regions), when);
    pen.end_after_a_while();
  }
  const std::string_view across =
      pen.one_of({"", "across = { salvos_per_s = 1, routes = 1, cancel_share = 0.2 }\n"});
  const std::string name = fmt::format("seed-{}", seed);
  return {name,
          plant,
          fmt::format(kRegionsDrill, name, seed, pen.length() / 1s + 2, pen.events, across),
          {regions.begin(), regions.end()}};
}

}  // namespace fabric::lab
