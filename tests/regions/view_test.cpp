#include <fmt/format.h>
#include <gmock/gmock.h>

#include "host/runtime/layout.h"
#include "plant/change.h"
#include "plant/paths.h"
#include "plant/record.h"
#include "plant/timing.h"
#include "tests/regions/compass.h"

namespace fabric {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

std::vector<std::string> remote_names(const Plant& plant) {
  std::vector<std::string> names;
  for (const Process& process : plant.processes) {
    if (process.remote) names.push_back(process.name);
  }
  return names;
}

std::set<std::uint64_t> keys_of(const std::vector<Crossing>& flows) {
  std::set<std::uint64_t> keys;
  for (const Crossing& flow : flows) keys.insert(flow.key);
  EXPECT_EQ(keys.size(), flows.size());
  return keys;
}

void expect_mistake(const Edits& edits, const std::string& words, const std::string& region = "east") {
  EXPECT_THAT([&] { compass(region, edits); }, ThrowsMessage<PlantError>(HasSubstr(words)));
}

TEST(View, HasItsOwnThingsAndOnlyTheWaysFromWhatItImports) {
  const Plant east = compass("east");
  EXPECT_EQ(present(east.processes).size(), 7U);
  EXPECT_EQ(east.replicas.size(), 3U);
  EXPECT_THAT(remote_names(east), ElementsAre("west-red", "west-blue", "west-in"));
  EXPECT_EQ(east.destinations.size(), 6U);
  EXPECT_EQ(east.sources.size(), 12U);
  EXPECT_FALSE(east.source_ids.contains("north-cam1"));
}

TEST(View, ImportsNarrowIt) {
  EXPECT_EQ(compass("east", {east_has("imports = \"{east,west}-cam{2,5}\"")}).sources.size(), 8U);
  const Plant east = compass("east", {east_has("imports = false")});
  EXPECT_EQ(east.sources.size(), 6U);
  EXPECT_THAT(remote_names(east), ElementsAre("west-red", "west-blue"));
}

TEST(View, IsRebuiltFromItsRecord) {
  const Plant west = compass("west");
  const auto again = read_record(record_of(west), 1);
  EXPECT_EQ(fingerprint(*again), fingerprint(west));
  EXPECT_EQ(again->edition.digests, west.edition.digests);
  EXPECT_NE(compass("east").edition.digests, west.edition.digests);
}

TEST(View, TwoRegionsAgreeOnAllThatTheyShare) {
  const Plant east = compass("east");
  const Plant west = compass("west");
  EXPECT_EQ(keys_of(east.region->tied[0].imports), keys_of(west.region->tied[0].exports));
  EXPECT_EQ(keys_of(east.region->tied[0].exports), keys_of(west.region->tied[0].imports));
  EXPECT_EQ(source_number(east, east.source_ids.at("west-cam3")),
            source_number(west, west.source_ids.at("west-cam3")));
  EXPECT_NE(source_number(east, east.source_ids.at("west-cam3")),
            source_number(east, east.source_ids.at("east-cam3")));
  for (const std::string& name : remote_names(east)) {
    const ProcessId there = west.process_ids.at(name);
    const ProcessId here = east.process_ids.at(name);
    EXPECT_EQ(east.processes[here].slot_phase, west.processes[there].slot_phase);
    EXPECT_EQ(runtime::PortLayout(east, 7000).http_port(here),
              runtime::PortLayout(west, 7000).http_port(there));
  }
}

TEST(View, AFlowsKeyGoesByItsNameAndFormatAndNotItsPlace) {
  const auto keys = [](const Edits& edits) {
    return keys_of(compass("east", edits).region->tied[0].imports);
  };
  EXPECT_EQ(keys({{"mon{1..6}", "mon{1..9}"}, {"cam{1..6}", "cam{6,1,2,3,4,5}"}}), keys({}));
  EXPECT_NE(keys({{"packets_per_frame = 6", "packets_per_frame = 9"}}), keys({}));
  EXPECT_NE(keys({{"cam{1..6}", "cam{0..5}"}, {"route = \"{region}-cam{1..6}\"", ""}}), keys({}));
}

// By way of the west's router, the east's two would be fewer hops apart than by their own links.
TEST(View, NoFlowLeavesItsRegionAndComesBack) {
  const Plant east = compass("east", {{"[[source]]", R"([[router]]
name = "east-{a,b,far}"
region = "east"
[[link]]
a = "east-a"
b = "east-{red,b}"
[[link]]
a = "east-b"
b = "east-far"
[[link]]
a = "east-far"
b = "west-red"
[[source]])"}});
  const Paths paths(east);
  const auto path = paths.path(east.process_ids.at("east-far"), picture_of(east, "east-cam1"), Plane::red);
  ASSERT_EQ(path.size(), 4U);
  for (const Port& port : path) EXPECT_FALSE(east.processes[port.peer].remote);
}

TEST(View, KeepsABacklogForOtherRegionsDestinations) {
  const Edits edits{
      {"[[source]]",
       "[[destination]]\nname = \"slow\"\nnode = \"west-out\"\nlink_offset = \"900ms\"\n[[source]]"}};
  EXPECT_EQ(backlog_time(compass("east", edits)), 980ms);
}

TEST(View, LendsWhatOthersCouldAskOfALink) {
  const auto lent_by = [](const Plant& plant, const std::string& router, const std::string& node) {
    const std::vector<Port>& ports = plant.processes[plant.process_ids.at(router)].ports;
    return plant.region
        ->lent[Paths(plant).way_in(*std::ranges::find(ports, plant.process_ids.at(node), &Port::peer))];
  };
  const Plant east = compass("east");
  const std::int64_t camera = trunk_bit_rate(east.flows[0].format) + trunk_bit_rate(east.flows[1].format);
  EXPECT_EQ(lent_by(east, "east-red", "east-in"), 4'000'000);  // all that its tie line carries
  EXPECT_EQ(lent_by(east, "east-red", "east-out"), 0);
  EXPECT_EQ(lent_by(compass("west"), "west-blue", "west-in"), 6 * camera);  // once, for both that take them
}

TEST(View, MistakesAreNamed) {
  expect_mistake({}, "choose one with --region", "");
  expect_mistake({}, "unknown region \"esat\" (did you mean \"east\"?)", "esat");
  expect_mistake({{"region = \"north\"", ""}}, "region: this key is required");
  expect_mistake({{"name = \"north-reg\"", "name = \"north-reg{,2}\""}}, "but \"north\" has 2");
  expect_mistake({{"name = \"north-reg\"", "name = \"east-reg1\""}}, "\"east-reg1\" is used twice");
  expect_mistake({{"b = \"{east,north}-{plane}\"", "b = \"east-in\""}}, "\"east-in\" is not one");
  expect_mistake({{"b = \"{east,north}-{plane}\"", "b = \"{east,west}-in\""}}, "are in one region");
  expect_mistake({{"delay = ", "count = 2\ndelay = "}}, "only one tie line may join");
  expect_mistake({{"node = \"{region}-in\"", "node = \"{east,west}-in\""}}, "are in different regions");
  expect_mistake({east_has("imports = \"north-cam1\"")}, "no region with a tie line to \"east\"");
  expect_mistake({{"\"200ms\"", "\"auto\""}}, "cannot be \"auto\" yet");
  expect_mistake({{"b = \"{region}-{in,out}\"", "b = \"{region}-{in,out}\"\ncapacity = \"3Mbit/s\""}},
                 "could ask the link from \"east-in\" to \"east-red\" for 4.0 Mbit/s");
  EXPECT_THAT(
      [] {
        runtime::PortLayout(compass("east", {{"ports = 40", "ports = 20"}}), 7000);
      },
      ThrowsMessage<std::invalid_argument>(HasSubstr("needs `ports = 21`")));
}

std::shared_ptr<Plant> edited(const Plant& running, const Edits& edits, const AskedOffsets& asked = {}) {
  return next_edition(running, 0, {"compass.toml", compass_text(edits)}, {}, asked);
}

TEST(Change, KeepsIdsKeysAndPortsWhileImportsComeAndGo) {
  const Plant first = compass("east");
  const auto without = edited(
      first, {east_has("imports = false"), {"{region}-{in,out}\"\nregion", "{region}-{x,in,out}\"\nregion"}});
  const auto again = read_record(edited(*without, {})->edition.record, 1);
  EXPECT_THAT(needs_restart(first, *without), testing::IsEmpty());
  EXPECT_THAT(needs_restart(*without, *again), testing::IsEmpty());
  EXPECT_EQ(keys_of(again->region->tied[0].imports), keys_of(first.region->tied[0].imports));
  EXPECT_EQ(again->region->tied[0].imports[0].id, picture_of(*again, "west-cam1"));
  EXPECT_GE(picture_of(*again, "west-cam1"), first.flows.size());
  for (const char* name : {"east-reg3", "east-blue", "east-out", "west-red"}) {
    const ProcessId id = first.process_ids.at(name);
    EXPECT_EQ(again->process_ids.at(name), id);
    EXPECT_EQ(runtime::PortLayout(*again, 7000).http_port(id),
              runtime::PortLayout(first, 7000).http_port(id));
  }
}

TEST(Change, WhatOtherRegionsCouldNotFollowNeedsARestart) {
  const auto causes = [](const std::string& region, const Edits& edits) {
    const Plant running = compass(region);
    return fmt::to_string(fmt::join(needs_restart(running, *edited(running, edits)), "; "));
  };
  const Edits router_first{{"[[router]]", "[[router]]\nname = \"west-x\"\nregion = \"west\"\n[[router]]"}};
  EXPECT_THAT(causes("west", router_first), HasSubstr(R"(would not find "west-red")"));
  EXPECT_THAT(causes("east", router_first), HasSubstr(R"(port of "west-red" differs)"));
  EXPECT_THAT(causes("east", {{"ports = 40", "ports = 50"}}),
              HasSubstr(R"(ports of the region "west" move)"));
  EXPECT_THAT(causes("east", {{"east,west,north", "east,north,west"}}), HasSubstr("has the place of"));
  EXPECT_THAT(causes("east", {{"4Mbit/s", "3Mbit/s"}}), HasSubstr("the tie line from"));
  const Plant east = compass("east");
  EXPECT_NO_THROW(edited(east, {}, {{0, 160ms}}));
  EXPECT_THAT([&] { edited(east, {}, {{0, 240ms}}); }, ThrowsMessage<PlantError>(HasSubstr("up to 200 ms")));
}

TEST(View, ARegionMayStateWhereItsPortsAre) {
  const Plant west = compass("west", {east_has("port_offset = 1000")});
  EXPECT_EQ(runtime::PortLayout(west, 7000).http_port(west.process_ids.at("east-red")), 8009);
  EXPECT_EQ(runtime::PortLayout(west, 7000).http_port(0), 8040);
}

}  // namespace
}  // namespace fabric
