#include "mesh/control_routes.h"

#include <gmock/gmock.h>

#include "plant/load.h"

namespace fabric {
namespace {

using testing::ElementsAre;

class ControlRoutesTest : public testing::Test {
 protected:
  ProcessId id(const std::string& name) const { return plant_.process_ids.at(name); }

  PortId port(const std::string& at, const std::string& to) const {
    const std::vector<Port>& ports = plant_.processes[id(at)].ports;
    return std::ranges::find(ports, id(to), &Port::peer) - ports.begin();
  }

  void cut(const std::string& a, const std::string& b) {
    paths_.set_link_up(plant_.processes[id(a)].ports[port(a, b)].link, false);
  }

  std::vector<std::string> ways_to_replica() {
    std::vector<std::string> ways;
    for (const ControlRoute& route : trucks_.to(id("reg"))) {
      ProcessId at = id("truck");
      ways.emplace_back();
      for (const char leaves_by : route.ports)
        ways.back() += ">" + plant_.processes[at = plant_.processes[at].ports[leaves_by].peer].name;
    }
    return ways;
  }

  // Whether the last of these believes a parcel that names them all, and has come from that neighbour.
  bool is_believed(const std::vector<std::string>& hops, const std::string& neighbour) const {
    std::string ports;
    for (std::size_t i = 1; i < hops.size(); ++i) ports += static_cast<char>(port(hops[i - 1], hops[i]));
    return ControlRoutes(plant_, id(hops.back()), paths_)
               .rest_of(id(hops[0]), ports, port(hops.back(), neighbour)) == "";
  }

  Plant plant_ = parse_plant(R"(
    registry = [{ name = "reg" }]
    router = [{ name = ["red", "blue", "far"] }]
    node = [{ name = ["truck", "out"] }]
    link = [
      { a = "red", b = ["truck", "reg", "out"], plane = "red" },
      { a = "blue", b = ["truck", "reg", "out"], plane = "blue" },
      { a = "far", b = ["red", "blue"], media = false, plane = "red", delay = "5ms" },
    ])");
  Paths paths_{plant_};
  ControlRoutes trucks_{plant_, id("truck"), paths_};
};

TEST_F(ControlRoutesTest, ThereIsOneInEachPlaneAndTheLastResortChangesPlanesByRoutersOnly) {
  EXPECT_THAT(ways_to_replica(), ElementsAre(">red>reg", ">blue>reg"));
  cut("truck", "red");
  EXPECT_THAT(ways_to_replica(), ElementsAre(">blue>reg"));
  cut("blue", "reg");
  EXPECT_THAT(ways_to_replica(), ElementsAre(">blue>far>red>reg"));
  cut("far", "red");
  EXPECT_THAT(ways_to_replica(), ElementsAre());
}

TEST_F(ControlRoutesTest, OnlyARouterBetweenTwoProcessesCanSpeakForOne) {
  EXPECT_TRUE(is_believed({"reg", "red", "out"}, "red"));
  EXPECT_FALSE(is_believed({"reg", "red"}, "truck"));
  EXPECT_FALSE(is_believed({"reg", "red", "truck", "blue"}, "truck"));
  EXPECT_FALSE(is_believed({"reg", "red", "far", "red", "out"}, "red"));
  EXPECT_FALSE(trucks_.rest_of(99, std::string(1, '\0'), 0));
  EXPECT_FALSE(trucks_.rest_of(id("reg"), "\xFF", 0));
}

TEST_F(ControlRoutesTest, AHostThatDialsInRelaysOnlyItsOwn) {
  EXPECT_TRUE(is_believed({"reg", "red", "far", "blue"}, "far"));
  plant_.processes[id("far")].host = "venue";
  plant_.processes[id("far")].dials = true;
  EXPECT_FALSE(is_believed({"reg", "red", "far", "blue"}, "far"));
  EXPECT_TRUE(is_believed({"far", "red", "reg"}, "red"));
}

}  // namespace
}  // namespace fabric
