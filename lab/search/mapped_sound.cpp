#include "lab/search/mapped_sound.h"

#include <boost/algorithm/string/replace.hpp>
#include <regex>

#include "lab/search/pen.h"

namespace fabric::lab {

Scenario with_mapped_sound(Scenario scenario, std::uint64_t seed, bool may_widen) {
  if (may_widen) {  // the sources' defaults come first, and then the destinations'
    boost::replace_first(scenario.plant, R"(audio = "mono")", R"(audio = { format = "mono", channels = 2 })");
    boost::replace_first(scenario.plant, R"(audio = "mono")",
                         R"(audio = { format = "mono", encoding = "L24", pick = "2" })");
  }
  static const std::regex kRoute(R"re((destination = "mon\d"), (source|audio) = "(cam\d)" \})re");
  Dice dice(seed, 9);
  std::string rest = std::exchange(scenario.drill, "");
  for (std::smatch route; std::regex_search(rest, route, kRoute); rest = route.suffix()) {
    const std::string camera = route[3];
    const std::size_t channel = dice.below(may_widen ? 3 : 2);
    scenario.drill += route.prefix().str() + route[1].str();
    if (route[2] == "source") scenario.drill += fmt::format(R"(, source = "{}")", camera);
    scenario.drill +=
        fmt::format(R"(, audio = "{}{}" }})", camera, channel == 0 ? "" : fmt::format("@{}", channel));
  }
  scenario.drill += rest;
  static const std::regex kExpected(R"re(active = "(cam\d)")re");
  scenario.drill = std::regex_replace(scenario.drill, kExpected,
                                      R"(active = ["$1", { video = "$1", audio = "$1@1", data = "$1" }, )"
                                      R"({ video = "$1", audio = "$1@2", data = "$1" }])");
  return scenario;
}

}  // namespace fabric::lab
