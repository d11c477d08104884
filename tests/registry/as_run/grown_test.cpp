// The as-run log of a plant that is stopped cleanly, and started with more replicas.
#include "tests/registry/as_run/kept_log.h"

namespace fabric::lab {
namespace {

class GrownLog : public testing::Test {
 protected:
  // Runs the plant with those replicas, and stops it cleanly. Returns the log as it was at the end.
  std::string run_with(std::string_view replicas) {
    std::string toml = three_replicas().edition.text.toml;
    constexpr std::string_view kThree = "reg{1..3}";
    for (std::size_t at = 0; (at = toml.find(kThree)) != std::string::npos;)
      toml.replace(at, kThree.size(), replicas);
    const Plant file = parse_plant(toml);
    std::map<ProcessId, Machine*> machines;
    Simulation world(file, ++seed_, now_,
                     [&](const Plant& plant, ProcessId id, Io& io, LocalTime at, RoleOptions options) {
                       options.as_run = logs_[file.processes[id].name];
                       RunningRole role = start_role(plant, id, io, at, options);
                       machines[id] = role.machine.get();
                       return role;
                     });
    const ProcessId first = file.process_ids.at("reg1");
    world.disk(first) = disk_;
    for (ProcessId id = 0; id < file.processes.size(); ++id) world.start(id);
    world.run_until(now_ + 20s);
    std::string log;
    world.request(first, {"GET", "/api/v1/as-run?all=true"},
                  [&](const auto& reply) { log = reply.value().body; });
    world.run_until(now_ + 21s);
    for (const ProcessId id : file.replicas)
      dynamic_cast<ReplicaRole&>(*machines.at(id)).registry().stop_as_run();
    world.kill(first, true);
    disk_ = world.disk(first);
    now_ += 30s;
    return log;
  }

 private:
  TrueTime now_ = TrueTime{} + 1'700'000'000s;
  std::uint64_t seed_ = 0;
  log::MemoryStorage disk_;
  std::map<std::string, as_run::Options> logs_;
};

TEST_F(GrownLog, FromOneReplicaToThreeLeavesNoGap) {
  const auto is_whole =
      testing::AllOf(testing::HasSubstr("unheard"), testing::Not(testing::HasSubstr("missing")));
  run_with("reg1");
  ASSERT_THAT(run_with("reg1"), is_whole);
  const std::string with_three = run_with("reg{1,2,3}");
  ASSERT_TRUE(json::parse(with_three).is_array());
  EXPECT_THAT(with_three, is_whole);
}

}  // namespace
}  // namespace fabric::lab
