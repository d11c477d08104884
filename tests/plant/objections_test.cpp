#include <fmt/format.h>
#include <gmock/gmock.h>

#include "plant/load.h"
#include "plant/record.h"

namespace fabric {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

Plant between(std::string_view far_end, std::string_view link, std::string_view heading = "") {
  return parse_plant(fmt::format(R"({}
    registry = [{{ name = "reg" }}]
    router = [{{ name = "near" }}, {{ name = "far", {} }}]
    link = [{{ a = "reg", b = "near" }}, {{ a = "near", b = "far", {} }}])",
                                 heading, far_end, link));
}

constexpr std::string_view kAway = R"(host = "away", address = "192.0.2.2")";

TEST(Objections, NothingIsInjectedBetweenHostsUnlessFaultsAreAllowed) {
  for (const std::string key :
       {R"(delay = "1ms")", R"(jitter = "1ms")", "loss = 0.1", "reorder = 0.1", R"(clump = "1ms")",
        R"(hidden_delay = "1ms")", R"(asymmetry = "1us")", "b_to_a.loss = 0.1"}) {
    SCOPED_TRACE(key);
    const std::string link = key + R"(, capacity = "1Gbit/s")";
    for (const std::string_view far_end : {kAway, {R"(host = "away")"}, {R"(red.address = "192.0.2.2")"}}) {
      EXPECT_THAT(between(far_end, link + R"(, plane = "red")").edition.objections,
                  ElementsAre(HasSubstr("allow_faults")));
    }
    EXPECT_THAT(between(kAway, link, "allow_faults = true").edition.objections, IsEmpty());
    EXPECT_THAT(between(R"(site = "away")", link).edition.objections, IsEmpty());
  }
}

TEST(Objections, ALinkThatCarriesMediaOverANetworkStatesItsCapacity) {
  EXPECT_THAT(between(kAway, R"(latency = "1ms")").edition.objections,
              ElementsAre(R"(the link from "near" to "far" is between hosts, and states no `capacity`)"));
  EXPECT_THAT(between(kAway, R"(capacity = "10Gbit/s")").edition.objections, IsEmpty());
  EXPECT_THAT(between(kAway, "media = false").edition.objections, IsEmpty());
  EXPECT_THAT(between(R"(host = "away", address = "127.0.0.2")", "mtu = 1500").edition.objections, IsEmpty());
}

TEST(Objections, AStoredEditionOpensAsItWas) {
  const Plant plant = between(kAway, "loss = 0.1");
  const auto stored = read_record(record_of(plant), 0);
  EXPECT_EQ(stored->links, plant.links);
  EXPECT_EQ(stored->links[1].capacity, 10'000'000'000);
}

TEST(LinkTiming, IsTheSameForAnInjectedDelayAndAStatedLatencyAndOmitsAHiddenOne) {
  const auto timing = [](std::string_view link) { return between(R"(site = "away")", link).links[1].a_to_b; };
  EXPECT_EQ(timing(R"(delay = "6ms")"), LinkTiming{6ms});
  EXPECT_EQ(timing(R"(latency = "6ms")"), LinkTiming{6ms});
  EXPECT_EQ(timing(R"(hidden_delay = "6ms")"), LinkTiming{});
}

TEST(Objections, ARegionCalledStarIsRefusedOnlyInANewFile) {
  const std::string text = R"(
    house_rate = 50
    region = [{ name = "*" }]
    registry = [{ name = "reg", region = "*" }]
    node = [{ name = "desk", region = "*" }]
    link = [{ a = "reg", b = "desk", plane = "red" }]
  )";
  EXPECT_THAT(parse_plant({"star.toml", text, {}, "*"}, 1).edition.objections,
              ElementsAre(HasSubstr("stands for every region")));
}

}  // namespace
}  // namespace fabric
