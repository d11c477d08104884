#include <fmt/format.h>
#include <gtest/gtest.h>

#include "lab/sim/simulation.h"
#include "mesh/station.h"
#include "plant/load.h"

namespace fabric::lab {
namespace {

// The replica reaches the core in 2 ms. Its hint reaches the far node in 4, and that node's join the core
// in 6.
const Plant& two_rooms() {
  static const Plant plant = parse_plant(R"(
    name = "two-rooms"
    house_rate = 50
    formats.mono = { channels = 1, encoding = "L16", packet_time = "1ms" }
    registry = [{ name = "reg" }]
    router = [{ name = ["near", "core", "far"] }]
    node = [{ name = ["in", "out"] }]
    link = [
      { a = "reg", b = "near", media = false },
      { a = "core", b = ["near", "far"], plane = "red", delay = "2ms" },
      { a = "core", b = "in", plane = "red", delay = "9ms" },
      { a = "far", b = "out", plane = "red" },
    ]
    source = [{ name = "mic{1..30}", node = "in", audio = "mono" }]
    destination = [{ name = "mon{1..30}", node = "out", audio = "mono", link_offset = "40ms", plane = "red" }])");
  return plant;
}

class HeadStart : public testing::Test {
 protected:
  HeadStart() {
    for (ProcessId id = 0; id < two_rooms().processes.size(); ++id) world_.start(id);
    wait(4s);
  }

  void wait(Nanos time) { world_.run_until(world_.now() + time); }

  void take(int routes) {
    std::vector<std::string> list;
    for (int i = 1; i <= routes; ++i)
      list.push_back(fmt::format(R"({{"destination": "mon{0}", "source": "mic{0}"}})", i));
    const std::string body = fmt::format(R"({{"id": "a", "routes": [{}]}})", fmt::join(list, ","));
    world_.request(id_of("reg"), {"POST", "/api/v1/salvos", body, {{"content-type", "application/json"}}},
                   [](auto) {});
  }

  std::uint64_t count(const char* process, std::string_view counter) {
    std::uint64_t found = 0;
    stations_.at(id_of(process))->count([&](std::string_view name, auto value) {
      if (name == counter) found = value;
    });
    return found;
  }

  static ProcessId id_of(const char* name) { return two_rooms().process_ids.at(name); }

  std::map<ProcessId, const Station*> stations_;
  Simulation world_{
      two_rooms(), 1, TrueTime{} + 1'700'000'000s,
      [this](const Plant& plant, ProcessId id, Io& io, LocalTime now, const RoleOptions& options) {
        RunningRole role = start_role(plant, id, io, now, options);
        stations_[id] = dynamic_cast<const Station*>(role.machine.get());
        return role;
      }};
};

TEST_F(HeadStart, ABigSalvosMediaIsOnItsWayBeforeTheJoinsCouldHaveFetchedIt) {
  take(30);
  wait(22ms);  // 2 + 9 + 9, against 6 + 9 + 9
  EXPECT_EQ(count("core", "joins_ahead"), 30);
  EXPECT_GE(count("core", "packets_received"), 30);
  wait(200ms);
  EXPECT_EQ(count("out", "takes_fired"), 30);
  EXPECT_EQ(count("out", "takes_missed"), 0);
}

TEST_F(HeadStart, SoIsThatOfASingleTakeFromAfar) {
  take(1);
  wait(22ms);
  EXPECT_EQ(count("core", "joins_ahead"), 1);
  EXPECT_GE(count("core", "packets_received"), 1);
  wait(200ms);
  EXPECT_EQ(count("out", "takes_fired"), 1);
  EXPECT_EQ(count("out", "takes_missed"), 0);
}

TEST_F(HeadStart, IsGivenUpIfNoJoinFollows) {
  world_.kill(id_of("out"), false);
  take(30);
  wait(500ms);
  const std::uint64_t received = count("core", "packets_received");
  EXPECT_GT(received, 0);
  wait(500ms);
  EXPECT_EQ(count("core", "packets_received"), received);
}

}  // namespace
}  // namespace fabric::lab
