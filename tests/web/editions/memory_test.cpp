#include <gmock/gmock.h>

#include <boost/json.hpp>

#include "tests/web/editions/apply.h"
#include "web/api/plant_text.h"

namespace fabric::test {
namespace {

TEST(Editions, ANodeKeepsNoEditionForWhatItAdded) {
  const Plant plant = parse_plant(std::string(kHall) + std::string(kCameras));
  std::vector<std::weak_ptr<const Plant>> built;
  const auto start = [&](const Plant& first, ProcessId self, Io& io, LocalTime now, RoleOptions options) {
    if (first.processes[self].role == Role::node)
      options.hooks.finish = [&, finish = options.hooks.finish](Plant& edition) {
        finish(edition);
        built.emplace_back(keep_alive(edition));
      };
    return start_role(first, self, io, now, options);
  };
  lab::Simulation sim(plant, 1, TrueTime{1'800'000'000s}, start);
  for (ProcessId id = 0; id < plant.processes.size(); ++id) sim.start(id);
  sim.run_until(sim.now() + 3s);

  for (const std::string last : {"5", "6", "7"}) {
    std::string toml = plant.edition.text.toml;
    for (const std::string stem : {"cam{1..", "mon{1.."})
      toml.replace(toml.find(stem) + stem.size(), 1, last);
    const std::string body = serialize(boost::json::object{{"id", last}, {"toml", toml}});
    sim.request(plant.replicas[0],
                {"POST", api::kPlantFilePath, body, {{"content-type", "application/json"}}},
                [](const auto&) {});
    sim.run_until(sim.now() + 2s);
  }
  ASSERT_EQ(built.size(), 3 * 3);
  for (const auto& edition : built) EXPECT_TRUE(edition.expired() || edition.lock()->edition.number() == 3);
}

TEST_F(Apply, ASimulatedProcessKeepsAsLittleOfEachEditionAsARealOne) {
  const auto keepers_of = [&](const std::string& destination) {
    std::vector<std::string> names;
    for (ProcessId id = 0; id < plant.processes.size(); ++id) {
      if (sim.process(id)->edition()->destination_ids.contains(destination))
        names.push_back(plant.processes[id].name);
    }
    return names;
  };
  EXPECT_THAT(keepers_of("mon1"), testing::UnorderedElementsAre("reg1", "reg2", "reg3", "out1"));
  ASSERT_EQ(apply({{"far{1..4}", "far{1..5}"}}), "\"accepted\"");
  run(1s);
  EXPECT_THAT(keepers_of("far5"), testing::UnorderedElementsAre("reg1", "reg2", "reg3", "out2"));
}

}  // namespace
}  // namespace fabric::test
