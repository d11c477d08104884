#include "lab/search/fallbacks.h"

#include <boost/algorithm/string/replace.hpp>

#include "lab/search/phrases.h"

namespace fabric::lab {

// The backup shares its fate with some cameras, and the slate is local to half the destinations.
std::string with_fallbacks(std::string plant, std::uint64_t seed) {
  Dice dice(seed, 30);
  const auto list = dice.pick(Words{R"("slate")", R"("backup")", R"("black")", R"("backup", "slate")",
                                    R"("backup", "slate", "black")", R"("cam2", "backup", "black")"});
  const auto levels = dice.pick(Words{"", "", R"(, fallback_on = ["video", "audio"])"});
  const std::size_t after = dice.chance(0.5) ? 3 : 1 + dice.below(6);
  boost::replace_first(plant, "defaults.destination = { ",
                       fmt::format(R"(defaults.destination = {{ fallback = [{}], fallback_after = {}, )"
                                   R"(fallback_return = "500ms"{}, )",
                                   list, after, levels));
  boost::replace_first(
      plant, "\nsource = [",
      "\nsource = [{ name = \"backup\", node = \"in2\" }, { name = \"slate\", node = \"out1\" }, ");
  return plant;
}

void add_source_failures(Pen& pen) {
  const std::size_t story = pen.turning_points.size();
  for (int count = pen.roll(1, 3); count > 0; --count) {
    std::string when = pen.any_time();
    if (story > 0 && pen.dice.chance(0.7)) {
      const std::string point = pen.turning_points[pen.dice.below(story)];
      when = moved(point, -pen.dice.between(0ns, 400ms));
    }
    if (pen.is_kept_clear(when)) continue;
    pen.begin("essence_loss", when);
    pen.aim_at({"cam1", "cam1", "cam4", "cam2", "cam1/video", "cam4/audio", "backup"});
    pen.end_after(pen.roll(20, pen.dice.chance(0.3) ? 200 : 1200) * 1ms);
  }
}

}  // namespace fabric::lab
