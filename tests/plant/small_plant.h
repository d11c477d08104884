// The start of a plant file, for tests to add to.
#pragma once

#include <string>

#include "plant/load.h"

namespace fabric {

// Six lines long. It has the nodes in, in2, out and out2, the routers r1 to r6, and no links.
inline Plant small_plant(const std::string& rest) {
  return parse_plant(R"(formats.small = { width = 32, height = 18, packets_per_frame = 6 }
defaults.source = { video = "small", audio = { channels = 1 }, node = "in" }
defaults.destination = { video = "small", audio = { channels = 1 }, node = "out" }
registry = [{ name = "reg" }]
router = [{ name = "r{1..6}" }]
node = [{ name = "{in,in2,out,out2}" }]
)" + rest,
                     "test.toml");
}

}  // namespace fabric
