// Destinations, their link offsets, and first routes that are in their reach.
#include <fmt/ranges.h>

#include <map>

#include "lab/drawn/sketch.h"
#include "lab/workload/popularity.h"
#include "lab/workload/reach.h"

namespace fabric::lab {
namespace {

using Millis = std::chrono::milliseconds;

constexpr Millis kTightest = 8ms;
constexpr Millis kLoosest = 400ms;

// What a destination is for, which decides its link offset.
enum class Purpose : std::uint8_t {
  tight,     // 8 to 15 ms, for the nearest sources
  regional,  // just enough for about half of them
  house,     // enough for all
  loose,     // up to 400 ms
};

class Outputs {
 public:
  Outputs(Sketch& sketch, const Plant& plant, double zipf)
      : sketch_(sketch),
        plant_(plant),
        reach_(plant),
        popularity_(plant.sources.size(), zipf),
        watched_(plant.sources.size()) {
    // From here on a family's sources are in order of popularity, without the cold tenth.
    for (Family& family : sketch.families) {
      shuffle_front(family.sources, family.sources.size(), sketch.dice);
      family.sources.resize(family.sources.size() - family.sources.size() / 10);
    }
  }

  void add(const std::string& node, const Family& family, Purpose purpose, std::size_t count) {
    const ProcessId at = plant_.process_ids.at(node);
    const Millis offset = draw_offset(at, family, purpose);
    sketch_.write("\n[[destination]]\nname = \"mon{{{}..{}}}\"\nnode = \"{}\"\nlink_offset = \"{}ms\"\n{}",
                  added_ + 1, added_ + count, node, offset.count(), family.levels);
    if (family.has_audio) sketch_.write("audio = {{ {} }}\n", family.audio);
    if (sketch_.dice.chance(0.03)) sketch_.write("plane = \"{}\"\n", sketch_.one_of({"red", "blue"}));
    sketch_.write("route = [\"{}\"]\n", fmt::join(draw_routes(at, family, offset, count), "\", \""));
    added_ += count;
  }

 private:
  // Never too tight for two sources, so that there is something to take.
  Millis draw_offset(ProcessId node, const Family& family, Purpose purpose) {
    std::vector<Millis> needs;
    for (const SourceId source : family.sources)
      needs.push_back(std::chrono::ceil<Millis>(reach_.needs(node, source, purpose == Purpose::house)));
    std::ranges::sort(needs);
    Millis offset = needs[needs.size() / 2];
    if (purpose == Purpose::tight) offset = Millis{sketch_.roll(8, 15)};
    if (purpose == Purpose::house) offset = needs.back() + spare_;
    if (purpose == Purpose::loose)
      offset = Millis{sketch_.roll(needs.back().count(), std::max(needs.back(), longest_).count())};
    return std::max({offset, needs[1], kTightest});
  }

  // Some go to sources that nobody watches yet, so that all but the cold ones flow.
  std::vector<std::string> draw_routes(ProcessId node, const Family& family, Nanos offset,
                                       std::size_t count) {
    std::vector<SourceId> near;
    std::ranges::copy_if(family.sources, std::back_inserter(near),
                         [&](SourceId source) { return reach_.needs(node, source) <= offset; });
    std::vector<std::string> names;
    for (auto unwatched = near.rbegin(); names.size() < count;) {
      unwatched = std::find_if(unwatched, near.rend(), [&](SourceId source) { return !watched_[source]; });
      const SourceId source = unwatched != near.rend() && sketch_.dice.chance(0.3)
                                  ? *unwatched
                                  : near[popularity_.draw(near.size(), sketch_.dice)];
      watched_[source] = true;
      names.push_back(plant_.sources[source].name);
    }
    return names;
  }

  Sketch& sketch_;
  const Plant& plant_;
  Reach reach_;
  Popularity popularity_;
  std::vector<bool> watched_;
  Millis spare_{sketch_.one_of({0, 5, 15, 30})};
  Millis longest_{sketch_.one_of({Millis{100}, kLoosest, kLoosest})};
  std::size_t added_ = 0;
};

}  // namespace

void draw_destinations(Sketch& sketch, const Plant& so_far, double zipf) {
  std::vector<std::string> nodes;
  for (const DrawnSite& site : sketch.sites) std::ranges::copy(site.output_nodes, std::back_inserter(nodes));
  const double tight_share = sketch.one_of({0.0, 0.02, 0.1, 0.2});
  const double regional_share = sketch.between(0, 0.2);
  const double loose_share = sketch.between(0, 0.15);

  std::map<std::tuple<std::size_t, std::size_t, Purpose>, std::size_t> counts;
  for (std::size_t left = sketch.scaled(9'000, 40); left > 0; --left) {
    const Purpose purpose = sketch.dice.chance(tight_share)      ? Purpose::tight
                            : sketch.dice.chance(regional_share) ? Purpose::regional
                            : sketch.dice.chance(loose_share)    ? Purpose::loose
                                                                 : Purpose::house;
    const std::size_t family = draw_family(sketch);
    ++counts[{sketch.dice.below(nodes.size()), family, purpose}];
  }
  Outputs outputs(sketch, so_far, zipf);
  for (const auto& [kind, count] : counts) {
    const auto [node, family, purpose] = kind;
    outputs.add(nodes[node], sketch.families[family], purpose, count);
  }
}

}  // namespace fabric::lab
