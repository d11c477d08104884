// Formats and sources. The pictures are tiny, as Larkspur's are, and carry about as many bytes on average.
#include <map>

#include "lab/drawn/sketch.h"

namespace fabric::lab {
namespace {

constexpr std::size_t kFewestOfAFamily = 4;

std::string draw_picture(Sketch& sketch, bool may_interlace) {
  using Size = std::pair<int, int>;
  const auto [width, height] = sketch.one_of<Size>({{16, 10}, {24, 14}, {32, 18}, {32, 18}, {48, 28}});
  const int depth = sketch.one_of({8, 8, 10});
  const bool interlaced = may_interlace && sketch.dice.chance(0.4);
  const int packets = sketch.one_of({4, 6, 10});
  return fmt::format(
      "video = {{ width = {}, height = {}, depth = {}, interlaced = {}, packets_per_frame = {} }}\n", width,
      height, depth, interlaced, packets);
}

Family draw_formats(Sketch& sketch, bool first) {
  const std::string rate = first || sketch.dice.chance(0.3)
                               ? sketch.house_rate
                               : sketch.one_of({"23.976", "25", "29.97", "50", "59.94"});
  Family family{.levels = fmt::format("rate = {}\n", rate)};
  family.audio = fmt::format("channels = {}", sketch.one_of({1, 1, 2}));
  family.audio += fmt::format(", encoding = \"{}\"", sketch.one_of({"L16", "L16", "L24"}));
  if (!first && sketch.dice.chance(0.2)) return family;  // microphones and loudspeakers
  family.levels += draw_picture(sketch, rate == "25" || rate == "29.97");
  family.has_audio = first || sketch.dice.chance(0.85);
  if (family.has_audio && sketch.dice.chance(0.15)) family.levels += "audio2 = { channels = 1 }\n";
  if (sketch.dice.chance(0.7)) family.levels += "data = true\n";
  return family;
}

// A node sends all its audio alike.
std::string draw_sending(Sketch& sketch) {
  const char* packet_time = sketch.dice.chance(0.08) ? sketch.one_of({"125us", "250us", "333us"})
                                                     : sketch.one_of({"1ms", "1ms", "4ms"});
  const char* lag = sketch.dice.chance(0.2) ? sketch.one_of({"1ms", "3ms", "10ms"}) : "0ms";
  return fmt::format("packet_time = \"{}\", lag = \"{}\"", packet_time, lag);
}

// Mostly a sound desk in the same site, and sometimes a commentator in another.
const std::string& draw_audio_node(Sketch& sketch, const DrawnSite& site, const std::string& node) {
  const DrawnSite& there = sketch.dice.chance(0.1) ? sketch.dice.pick(sketch.sites) : site;
  const std::size_t at = sketch.dice.below(there.source_nodes.size());
  return there.nodes[there.nodes[at] == node ? (at + 1) % there.nodes.size() : at];
}

struct SourceNode {
  const DrawnSite* site = nullptr;
  std::string name;
  std::string sending;
  std::map<std::pair<std::size_t, bool>, std::size_t>
      counts;  // by family, and whether the audio is elsewhere
};

}  // namespace

void draw_sources(Sketch& sketch) {
  const std::size_t sources = sketch.scaled(2'400, 4 * kFewestOfAFamily);
  for (std::size_t count = sketch.roll(1, 4); count > 0; --count)
    sketch.families.push_back(draw_formats(sketch, sketch.families.empty()));

  std::vector<SourceNode> nodes;
  for (const DrawnSite& site : sketch.sites) {
    for (const std::string& name : site.source_nodes) nodes.push_back({&site, name, draw_sending(sketch)});
  }
  // Two clocks cannot prove one sample across links of unknown asymmetry.
  const double split_share = sketch.between(0, sketch.wide_links == LinkKind::unstated ? 0 : 0.5);
  for (std::size_t i = 0; i < sources; ++i) {
    const std::size_t family =
        i / kFewestOfAFamily < sketch.families.size() ? i / kFewestOfAFamily : draw_family(sketch);
    const bool split = sketch.families[family].has_audio && sketch.dice.chance(split_share);
    ++nodes[sketch.dice.below(nodes.size())].counts[{family, split}];
  }

  SourceId next = 0;
  for (const SourceNode& node : nodes) {
    for (const auto& [kind, count] : node.counts) {
      Family& family = sketch.families[kind.first];
      sketch.write("\n[[source]]\nname = \"cam{{{}..{}}}\"\nnode = \"{}\"\n{}", next + 1, next + count,
                   node.name, family.levels);
      if (family.has_audio) {
        sketch.write("audio = {{ {}, {}, node = \"{}\" }}\n", family.audio, node.sending,
                     kind.second ? draw_audio_node(sketch, *node.site, node.name) : node.name);
      }
      for (std::size_t i = 0; i < count; ++i) family.sources.push_back(next++);
    }
  }
}

}  // namespace fabric::lab
