#include <gtest/gtest.h>

#include "lab/sim/process.h"
#include "lab/sim/simulation.h"
#include "mesh/station.h"
#include "plant/load.h"

namespace fabric::lab {
namespace {

Plant one_route() {
  return parse_plant(R"(
    house_rate = 50
    registry = [{ name = "reg" }]
    router = [{ name = "hub" }]
    node = [{ name = "{in,out}" }]
    link = [{ a = "hub", b = "{reg,in,out}" }]
    source = [{ name = "cam", node = "in", video = { width = 32, height = 18 } }]
    destination = [{ name = "mon", node = "out", video = { width = 32, height = 18 }, route = "cam" }])");
}

TEST(HandOver, CountsNoFrameThatTheSuccessorOnlyRehearsed) {
  const Plant plant = one_route();
  const ProcessId out = plant.process_ids.at("out");
  const Station* latest = nullptr;
  Simulation world(plant, 1, TrueTime{1'700'000'000s},
                   [&](const Plant& of, ProcessId id, Io& io, LocalTime now, const RoleOptions& options) {
                     RunningRole role = start_role(of, id, io, now, options);
                     if (id == out) latest = dynamic_cast<const Station*>(role.machine.get());
                     return role;
                   });
  for (ProcessId id = 0; id < plant.processes.size(); ++id) world.start(id);
  world.run_until(world.now() + 4s);
  world.process(out)->start_successor(std::nullopt);
  world.run_until(world.now() + 6s);

  ASSERT_EQ(world.hand_overs.done, 1);
  std::map<std::string, std::uint64_t> counts;
  latest->count([&](std::string_view name, std::uint64_t value) { counts[std::string(name)] = value; });
  EXPECT_GT(counts.at("frames_written"), 0);
  EXPECT_EQ(counts.at("frames_marked"), 0);
}

TEST(HandOver, CarriesOnADestinationsCountOfLostFrames) {
  const Plant plant = one_route();
  const ProcessId in = plant.process_ids.at("in"), out = plant.process_ids.at("out");
  Simulation world(plant, 1, TrueTime{1'700'000'000s}, start_role);
  const auto lost = [&] {
    std::string metrics;
    world.request(out, {"GET", "/metrics"},
                  [&](const auto& reply) { metrics = reply.value_or(web::Response{}).body; });
    world.run_until(world.now() + 100ms);
    const std::string label = R"(destination="mon"} )";
    return std::stoi(metrics.substr(metrics.find(label) + label.size()));
  };
  for (ProcessId id = 0; id < plant.processes.size(); ++id) world.start(id);
  world.run_until(world.now() + 4s);
  EXPECT_EQ(lost(), 0);
  world.kill(in, false);
  world.run_until(world.now() + 1s);
  world.start(in);
  world.run_until(world.now() + 5s);
  const int before = lost();
  EXPECT_GE(before, 50);

  world.process(out)->start_successor(std::nullopt);
  world.run_until(world.now() + 6s);
  ASSERT_EQ(world.hand_overs.done, 1);
  EXPECT_EQ(lost(), before);
}

}  // namespace
}  // namespace fabric::lab
