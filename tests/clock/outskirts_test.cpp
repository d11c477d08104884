#include "clock/outskirts.h"

#include "plant/prune.h"
#include "tests/clock/plants.h"

namespace fabric::test {
namespace {

// Real routers and nodes keep only an outline of other nodes' destinations, and simulated ones keep all.
TEST(Outskirts, ARouterThatHasPrunedItsPlantStillGuardsItsSite) {
  Plant plant = parse_plant(R"(
    house_rate = 50
    registry = [{ name = "registry" }]
    router = [{ name = "{core,east,room}" }]
    node = [{ name = "{far,camera,desk,wall}" }]
    link = [{ a = "room", b = "{core,camera,desk,wall}" }, { a = "core", b = "{registry,east}" }, { a = "east", b = "far" }]
    source = [{ name = "mic{1..3}", node = "{far,camera,desk}", audio = true }]
    destination = [{ name = "mon", node = "wall", audio = true, data = true, link_offset = "10ms" }])");
  const ProcessId room = plant.process_ids.at("room");
  prune(plant, room, 0);
  const clock::Ranking ranking(plant);
  const Port& uplink = plant.processes[room].ports.front();
  EXPECT_TRUE(clock::guards_a_site(plant, ranking, room, uplink));
  EXPECT_TRUE(clock::is_brisk(plant, ranking, plant.links[uplink.link]));
}

}  // namespace
}  // namespace fabric::test
