#include "registry/evidence/isolation.h"

#include <gmock/gmock.h>

#include <set>

#include "tests/plant/small_plant.h"

namespace fabric::registry {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// A studio on r1 and r2, and a venue behind r3.
std::vector<std::string> isolated_with(const std::vector<LinkId>& down,
                                       const std::set<std::string>& dead = {}) {
  const Plant plant = small_plant(R"(link = [
    { a = "r3", b = "{r1,r2}" }, { a = "r3", b = "{in,in2}" }, { a = "{r1,r2}", b = "{out,reg}" }, { a = "r1", b = "out2" }])");
  const std::vector<bool> isolated =
      find_isolated(plant, down, [&](ProcessId id) { return !dead.contains(plant.processes[id].name); });
  std::vector<std::string> names;
  for (const ProcessId id : present(plant.processes)) {
    if (isolated[id]) names.push_back(plant.processes[id].name);
  }
  return names;
}

TEST(Isolation, OneWayLeftIsEnough) { EXPECT_THAT(isolated_with({0}), IsEmpty()); }
TEST(Isolation, ANodeWithNoLinkUpIsIsolated) { EXPECT_THAT(isolated_with({2}), ElementsAre("in")); }

TEST(Isolation, SoIsAVenueWhoseOwnLinksAreUp) {
  EXPECT_THAT(isolated_with({0, 1}), ElementsAre("r3", "in", "in2"));
}

TEST(Isolation, ANodeBehindADeadRouterCannotSaySo) {
  EXPECT_THAT(isolated_with({0}, {"r1"}), ElementsAre("r1", "out2"));
}

TEST(Isolation, AReplicaThatLosesItsOwnLinksBlamesNobody) { EXPECT_THAT(isolated_with({5, 7}), IsEmpty()); }

}  // namespace
}  // namespace fabric::registry
