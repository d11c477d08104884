#pragma once

#include <boost/algorithm/string/replace.hpp>

#include "plant/load.h"
#include "plant/region.h"

namespace fabric {

using Edits = std::vector<std::pair<std::string, std::string>>;  // the first text becomes the second

inline std::string compass_text(const Edits& edits = {}) {
  std::string text = read_text_file(FABRIC_SOURCE_DIR "/tests/regions/compass.toml");
  for (const auto& [from, to] : edits) {
    if (text.find(from) == std::string::npos) throw std::logic_error("the file has no " + from);
    boost::replace_first(text, from, to);
  }
  return text;
}

inline Plant compass(const std::string& region, const Edits& edits = {}) {
  return parse_plant({"compass.toml", compass_text(edits), {}, region}, 1);
}

// With those keys for the east.
inline Edits::value_type east_has(const std::string& keys) {
  return {"each = \"region\"\nname = \"{region}\"\nports = 40",
          "name = \"east\"\nports = 40\n" + keys + "\n[[region]]\nname = \"{west,north}\"\nports = 40"};
}

inline FlowId picture_of(const Plant& plant, const std::string& source) {
  return plant.sources[plant.source_ids.at(source)].flows.front();
}

}  // namespace fabric
