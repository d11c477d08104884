// A plant file while it is being drawn. Each stage adds to the text, and leaves here what later ones need.
#pragma once

#include <fmt/format.h>

#include <cmath>
#include <vector>

#include "host/faults/dice.h"
#include "lab/drawn/link_kind.h"
#include "plant/plant.h"

namespace fabric::lab {

struct DrawnSite {
  std::string name;
  std::vector<std::string> gates;  // the routers that other sites link to, with {plane} in their names
  std::vector<std::string> nodes;
  std::vector<std::string> source_nodes;
  std::vector<std::string> output_nodes;
};

// Sources and destinations that fit each other.
struct Family {
  std::string levels;  // their keys in the plant file, but for the first audio level
  std::string audio;   // that level's format
  bool has_audio = true;
  std::vector<SourceId> sources;
};

// Give each call one draw at most: the order in which arguments are evaluated is not defined.
struct Sketch {
  template <class... Values>
  void write(fmt::format_string<Values...> format, Values&&... values) {
    fmt::format_to(std::back_inserter(text), format, std::forward<Values>(values)...);
  }

  std::size_t roll(std::size_t low, std::size_t high) { return low + dice.below(high - low + 1); }
  double between(double low, double high) { return low + (high - low) * dice.fraction(); }

  template <class Item>
  Item one_of(std::initializer_list<Item> items) {
    return items.begin()[dice.below(items.size())];
  }

  std::size_t scaled(double at_full_size, std::size_t at_least) const {
    return std::max(static_cast<std::size_t>(std::lround(at_full_size * scale)), at_least);
  }

  double scale = 1;
  Dice dice;
  LinkKind wide_links = LinkKind::injected;
  std::string house_rate;
  std::string text;
  std::vector<DrawnSite> sites;
  std::vector<Family> families;  // the first is the commonest, and at the house rate
};

// In this order.
void draw_network(Sketch& sketch);
void draw_sources(Sketch& sketch);
void draw_destinations(Sketch& sketch, const Plant& so_far, double zipf);

// Half of all sources and destinations are of the first family.
inline std::size_t draw_family(Sketch& sketch) {
  return sketch.dice.chance(0.5) ? 0 : sketch.dice.below(sketch.families.size());
}

}  // namespace fabric::lab
