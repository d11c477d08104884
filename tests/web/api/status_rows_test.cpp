#include <gmock/gmock.h>

#include "tests/web/api/studio.h"
#include "web/api/status_json.h"

namespace fabric::api {
namespace {

TEST(StatusRows, NameEachLevelWhetherOrNotOneSourceFillsThemAll) {
  const Plant& plant = test::studio();
  const Names names(plant);
  const auto row = [&](const std::string& destination, const Route& wanted, const Route& active) {
    JsonText json;
    write_destination(json, names, plant.destination_ids.at(destination), {wanted, active});
    return json.take();
  };
  const Route& one = plant.sources[plant.source_ids.at("cam1")].flows;
  const Route& two = plant.sources[plant.source_ids.at("cam2")].flows;
  EXPECT_THAT(row("mon1", one, {one[0], two[1], one[2]}),
              testing::HasSubstr(R"("wanted":{"video":"cam1","audio":"cam1","data":"cam1"},)"
                                 R"("active":{"video":"cam1","audio":"cam2","data":"cam1"},)"));
  EXPECT_THAT(row("wall", {two[0]}, {kNoFlow}),
              testing::HasSubstr(R"("wanted":{"video":"cam2"},"active":{"video":null},)"));
}

}  // namespace
}  // namespace fabric::api
