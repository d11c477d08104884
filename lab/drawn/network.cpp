// Sites, their routers and nodes, the links between sites, and the replicas. The two planes mirror each
// other.
#include <fmt/ranges.h>

#include <algorithm>
#include <numeric>

#include "lab/drawn/sketch.h"

namespace fabric::lab {
namespace {

using Names = std::vector<std::string>;

enum class Shape : std::uint8_t { star, ring, leaf_and_spine, three_tiers };

// These keep every router within its 64 links, and the plant within its 4,096 processes.
constexpr std::size_t kMostProcesses = 4'000;
constexpr std::size_t kMostInASite = 170;  // on average
constexpr std::size_t kMostOnAStar = 30;
constexpr std::size_t kMostOnARing = 120;
constexpr std::size_t kMostSitesInARing = 8;

constexpr std::size_t kFewestProcesses = 24;
constexpr std::size_t kFewestInASite = 6;

std::string quoted(const Names& names) { return fmt::format("[\"{}\"]", fmt::join(names, "\", \"")); }

Names add_routers(Sketch& sketch, const std::string& site, std::string_view kind, std::size_t count) {
  Names names;
  for (std::size_t i = 1; i <= count; ++i) names.push_back(fmt::format("{}-{{plane}}-{}{}", site, kind, i));
  sketch.write("\n[[router]]\neach = \"plane\"\nname = {}\nsite = \"{}\"\n", quoted(names), site);
  return names;
}

void add_links(Sketch& sketch, const Names& a, const Names& b) {
  sketch.write("\n[[link]]\neach = \"plane\"\nplane = \"{{plane}}\"\na = {}\nb = {}\n", quoted(a), quoted(b));
}

void add_wide_links(Sketch& sketch, const Names& a, const Names& b, double delay_ms) {
  add_links(sketch, a, b);
  sketch.write("{}\n",
               delay_keys(sketch.wide_links, fmt::format("{:.2f}ms + {{plane.extra}}", delay_ms), "\n"));
  if (delay_ms > 0) sketch.write("jitter = \"{}\"\n", sketch.one_of({"0ms", "0.1ms", "0.5ms", "1ms"}));
}

// For clocks and control. Without any, the planes meet only at nodes and replicas.
void join_planes(Sketch& sketch, const std::string& router) {
  const auto in = [&](std::string_view plane) {
    return fmt::format(fmt::runtime(router), fmt::arg("plane", plane));
  };
  sketch.write("\n[[link]]\na = \"{}\"\nb = \"{}\"\nmedia = false\n", in("red"), in("blue"));
}

// The routers of one plane: those that nodes hang on, and those above them.
struct Fabric {
  std::size_t access = 1;
  std::size_t above = 0;

  std::size_t processes() const { return 2 * (access + above); }
};

Fabric size_fabric(Shape shape, std::size_t processes) {
  if (shape == Shape::star) return {};
  if (shape == Shape::ring) return {std::clamp<std::size_t>(processes / 20, 3, 6), 0};
  return {std::max<std::size_t>(processes / 16, 2), shape == Shape::three_tiers ? 3U : 2U};
}

Shape draw_site_shape(Sketch& sketch, std::size_t processes) {
  const auto shape = static_cast<Shape>(sketch.dice.below(4));
  if (size_fabric(shape, processes).processes() + 3 > processes) return Shape::star;
  const bool too_many = (shape == Shape::star && processes > kMostOnAStar) ||
                        (shape == Shape::ring && processes > kMostOnARing);
  return too_many ? Shape::leaf_and_spine : shape;
}

void link_ring(const Names& routers, const auto& link) {
  for (std::size_t i = 0; i < routers.size(); ++i) link(routers[i], routers[(i + 1) % routers.size()]);
}

// Returns the gates.
Names link_access(Sketch& sketch, const std::string& site, Shape shape, const Names& access) {
  if (shape == Shape::ring)
    link_ring(access, [&](const auto& a, const auto& b) { add_links(sketch, {a}, {b}); });
  if (shape == Shape::star || shape == Shape::ring) return {access.front()};
  Names spines = add_routers(sketch, site, "spine", 2);
  add_links(sketch, access, spines);
  if (shape == Shape::leaf_and_spine) return spines;
  Names border = add_routers(sketch, site, "border", 1);
  add_links(sketch, spines, border);
  return border;
}

// A venue has only sources. In some other sites the nodes that capture also have outputs.
void share_nodes(Sketch& sketch, DrawnSite& site, bool needs_outputs) {
  const double capturing = !needs_outputs && sketch.dice.chance(0.4) ? 1 : sketch.between(0.1, 0.5);
  const auto first_output = site.nodes.begin() + std::max(std::lround(capturing * site.nodes.size()), 1L);
  site.source_nodes.assign(site.nodes.begin(), first_output);
  site.output_nodes.assign(sketch.dice.chance(0.15) ? site.nodes.begin() : first_output, site.nodes.end());
}

void draw_site(Sketch& sketch, std::size_t processes) {
  DrawnSite site{.name = fmt::format("site{}", sketch.sites.size() + 1)};
  const Shape shape = draw_site_shape(sketch, processes);
  const Fabric fabric = size_fabric(shape, processes);
  const Names access = add_routers(sketch, site.name, "access", fabric.access);
  site.gates = link_access(sketch, site.name, shape, access);

  const std::size_t nodes = std::max(processes, fabric.processes() + 2) - fabric.processes();
  std::vector<Names> bays(std::min(access.size(), nodes));
  for (std::size_t i = 0; i < nodes; ++i) {
    site.nodes.push_back(fmt::format("{}-node{}", site.name, i + 1));
    bays[i % bays.size()].push_back(site.nodes.back());
  }
  sketch.write("\n[[node]]\nname = \"{0}-node{{1..{1}}}\"\nsite = \"{0}\"\n", site.name, nodes);
  for (std::size_t bay = 0; bay < bays.size(); ++bay) add_links(sketch, {access[bay]}, bays[bay]);
  share_nodes(sketch, site, sketch.sites.empty());
  sketch.sites.push_back(std::move(site));
}

// No two sites are much more than `across_ms` apart.
void link_sites(Sketch& sketch, Shape shape, double across_ms) {
  const std::vector<DrawnSite>& sites = sketch.sites;
  const auto link = [&](const Names& a, const Names& b, std::size_t links_across) {
    add_wide_links(sketch, a, b, sketch.between(0, across_ms / static_cast<double>(links_across)));
  };
  Names gates;
  for (const DrawnSite& site : sites) gates.push_back(site.gates.front());
  if (shape == Shape::ring) {
    link_ring(gates, [&](const auto& a, const auto& b) { link({a}, {b}, gates.size() / 2); });
  } else if (shape == Shape::star) {
    for (std::size_t i = 1; i < gates.size(); ++i) link({gates[0]}, {gates[i]}, gates.size() == 2 ? 1 : 2);
  } else if (shape == Shape::leaf_and_spine) {
    const Names spines = add_routers(sketch, "core", "spine", 2);
    for (const DrawnSite& site : sites) link(site.gates, spines, 2);
  } else {
    const Names regions = add_routers(sketch, "core", "region", 2);
    const Names core = add_routers(sketch, "core", "spine", 1);
    for (const std::string& region : regions) link({region}, core, 4);
    for (std::size_t i = 0; i < sites.size(); ++i) link(sites[i].gates, {regions[i % 2]}, 4);
  }
}

// Each in any site, so two may share one.
void draw_replicas(Sketch& sketch) {
  for (int i = 1; i <= 3; ++i) {
    const DrawnSite& site = sketch.dice.pick(sketch.sites);
    const std::string name = fmt::format("{}-registry{}", site.name, i);
    sketch.write("\n[[registry]]\nname = \"{}\"\nsite = \"{}\"\n", name, site.name);
    add_links(sketch, {name}, {site.gates.front()});
    sketch.write("media = false\n");
  }
}

Shape draw_plant_shape(Sketch& sketch, std::size_t sites) {
  const auto shape = static_cast<Shape>(sketch.dice.below(4));
  if (sites < 3) return Shape::star;
  return shape == Shape::ring && sites > kMostSitesInARing ? Shape::three_tiers : shape;
}

}  // namespace

// A small plant keeps more than its share of processes, since their arrangement is most of what varies.
void draw_network(Sketch& sketch) {
  const double drawn = sketch.between(60, 400) * std::max(sketch.scale, std::sqrt(sketch.scale));
  const std::size_t processes = std::clamp(static_cast<std::size_t>(drawn), kFewestProcesses, kMostProcesses);
  const std::size_t sites =
      std::clamp(sketch.roll(1, 9), (processes - 1) / kMostInASite + 1, processes / kFewestInASite);
  const Shape shape = draw_plant_shape(sketch, sites);
  const double across_ms = sketch.one_of({0, 3, 10, 25, 60, 150, 150});
  sketch.write(
      "lists.plane = [{{ name = \"red\", extra = \"0ms\" }}, {{ name = \"blue\", extra = \"{:.2f}ms\" }}]\n",
      sketch.between(0, std::min(across_ms / 4, 4.0)));

  std::vector<double> weights(sites);
  for (double& weight : weights) weight = sketch.between(1, 3);
  const double total = std::accumulate(weights.begin(), weights.end(), 0.0);
  const std::size_t elsewhere = 3 + (shape == Shape::three_tiers      ? 6
                                     : shape == Shape::leaf_and_spine ? 4
                                                                      : 0);
  for (const double weight : weights)
    draw_site(sketch, std::lround(static_cast<double>(processes - elsewhere) * weight / total));
  link_sites(sketch, shape, across_ms);

  const auto joined = sketch.one_of<std::size_t>({0, 1, 1, sites, sites});
  for (std::size_t site = 0; site < joined; ++site) join_planes(sketch, sketch.sites[site].gates.front());
  draw_replicas(sketch);
}

}  // namespace fabric::lab
