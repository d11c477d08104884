#include "plant/fallbacks.h"

#include <gmock/gmock.h>

#include "plant/change.h"
#include "tests/plant/small_plant.h"

namespace fabric {
namespace {

Plant with_fallback_keys(const std::string& keys, const std::string& first_source = "") {
  return small_plant("source = [" + first_source + R"({ name = "cam" }, { name = "slate", audio = false },
      { name = "wide", video = { width = 64, height = 18 } }, { name = "guest", spare = true }]
    destination = [{ name = "tx{1..2}", )" +
                     keys + " }]");
}

TEST(Fallbacks, EachHasTheLevelsThatItsSourceHas) {
  const Plant plant = with_fallback_keys(R"(fallback = ["cam", "slate", "black"], fallback_on = "audio")");
  const Destination& tx = plant.destinations[1];
  EXPECT_THAT(tx.fallbacks, testing::ElementsAre(Route{0, 1}, Route{2, kNoFlow}, Route{kNoFlow, kNoFlow}));
  EXPECT_EQ(tx.fallback_rule.levels, 2U);
  EXPECT_EQ(fallback_name(plant, tx.fallbacks[1]), "slate");
  EXPECT_EQ(fallback_name(plant, tx.fallbacks[2]), "black");
}

TEST(Fallbacks, AnEditionKeepsTheDestinationAndItsSourcesIds) {
  const Plant running = with_fallback_keys(R"(fallback = "slate")");
  const Plant file = with_fallback_keys(R"(fallback = ["new", "slate"])", R"({ name = "new" }, )");
  const auto next = next_edition(running, 0, file.edition.text, PlantTime{1s}, {});
  EXPECT_EQ(next->destination_ids.at("tx1"), 0U);
  EXPECT_TRUE(changes_fallbacks(running, *next, 0));
  EXPECT_EQ(fallback_name(*next, next->destinations[0].fallbacks[0]), "new");
  EXPECT_EQ(next->destinations[0].fallbacks[1], running.destinations[0].fallbacks[0]);
}

TEST(Fallbacks, OneThatCouldNotPlayIsRefusedWithTheCause) {
  for (const auto& [keys, cause] : std::initializer_list<std::pair<std::string, std::string>>{
           {R"(fallback = "cat")", "cat"},
           {R"(fallback = "wide")", "\"wide\" sends"},
           {R"(fallback = "guest")", "no stream of its own"},
           {R"(fallback = ["black", "cam"])", "must come last"},
           {R"(fallback = ["cam", "cam"])", "twice"},
           {R"(fallback = "cam{1..5}")", "at most"},
           {R"(fallback = "cam", fallback_on = "data")", "has no level"},
           {R"(fallback = "cam", fallback_after = 0)", "fallback_after"}}) {
    const auto read = [&keys = keys] { with_fallback_keys(keys); };
    EXPECT_THAT(read, testing::ThrowsMessage<PlantError>(testing::HasSubstr(cause))) << keys;
  }
}

}  // namespace
}  // namespace fabric
