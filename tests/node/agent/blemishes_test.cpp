#include "node/agent/blemishes.h"

#include <gtest/gtest.h>

#include "plant/load.h"

namespace fabric {
namespace {

// A plant that is short of CPU reports a run for every output, so what they cost can keep it short.
TEST(Blemishes, ARunNamesOnlyTheSourceOfItsMarkedLevel) {
  const Plant plant = parse_plant(R"(
    formats.small = { width = 96, height = 54 }
    formats.mono = { channels = 1 }
    registry = [{ name = "registry" }]
    router = [{ name = "hub" }]
    node = [{ name = "node" }]
    link = [{ a = "hub", b = ["registry", "node"] }]
    source = [{ name = "{camera,microphone}", node = "node", video = "small", audio = "mono" }]
    destination = [{ name = "monitor", node = "node", video = "small", audio = "mono", link_offset = "100ms" }])");
  const OutputLevel levels[] = {{plant.source_levels.flows(0)[0], Mark::none, {}},
                                {plant.source_levels.flows(1)[1], Mark::missing, {}}};
  const FrameNumber frame{1'000'000};
  const PlantTime due = due_at(plant.destinations[0], frame);
  Blemishes blemishes(plant);
  blemishes.note({0, frame, due, Alignment::none, levels}, Mark::missing, 1);
  blemishes.survey(due, 1, [&](DestinationId) { return frame; });
  pb::Report report;
  blemishes.report(plant.replicas[0], 0, report);

  ASSERT_EQ(report.blemishes_size(), 1);
  const std::string bytes = report.blemishes(0).SerializeAsString();
  EXPECT_NE(bytes.find("microphone"), std::string::npos);
  EXPECT_EQ(bytes.find("camera"), std::string::npos);
}

}  // namespace
}  // namespace fabric
