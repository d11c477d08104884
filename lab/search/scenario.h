// One seed's tiny plant and its drill, as the text of their files.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace fabric::lab {

struct Scenario {
  std::string name;  // the drill is NAME.toml, and its plant is plants/NAME.toml beside it
  std::string plant;
  std::string drill;
  std::vector<std::string> regions = {};  // those that the plant names
};

// Many seeds are a plain mix of salvos and faults. The rest have one of the themes of
// themes.cpp.
Scenario make_scenario(std::uint64_t seed);

}  // namespace fabric::lab
