#include "lab/drill/across_check.h"

#include <gtest/gtest.h>

#include <boost/json.hpp>

#include "plant/load.h"

namespace fabric::lab {
namespace {

// A route for frame 100, whose record says that its node started on it at frame 102.
std::size_t charges(std::int64_t shown_from, std::vector<Mishap> mishaps) {
  static const Plant plant = load_plant(FABRIC_SOURCE_DIR "/drills/plants/small.toml");
  const SourceId source = plant.source_ids.at("cam8");
  const Route flows(plant.sources[source].flows.begin(), plant.sources[source].flows.end());
  Tape tape(plant.destinations[0]);
  for (std::int64_t frame = shown_from; frame < 110; ++frame)
    tape.add({.frame = frame}, flows, Flaw::skipped);

  const boost::json::value record = boost::json::parse(R"({"outcome": "accepted", "routes": [{
    "destination": "mon1", "state": "accepted", "frame": 100, "levels": [{"level": "video", "frame": 102}],
    "reason": "its node restarted and started on it, and cannot tell whether it had cut on its frame"}]})");
  const AcrossSalvo salvo{.id = "salvo",
                          .at = 2s,
                          .routes = {{.source = source}},
                          .answers = {{.method = "PART", .status = 200, .body = record},
                                      {.method = "GET", .status = 200, .body = record}}};
  const AcrossRecord run{.salvos = {salvo}, .mishaps = std::move(mishaps), .tapes = {{tape}}};
  return check_across({&plant, 1}, run).at("violations").as_array().size();
}

TEST(AcrossCheck, ANodeMayStartOnARouteLateOnlyAfterAFaultAndOnTheFrameOnRecord) {
  const Mishap power_cut{.at = 1s, .length = 200ms};
  EXPECT_EQ(charges(102, {power_cut}), 0);
  EXPECT_EQ(charges(102, {}), 1);
  EXPECT_EQ(charges(104, {power_cut}), 1);
}

}  // namespace
}  // namespace fabric::lab
