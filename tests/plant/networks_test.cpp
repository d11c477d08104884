#include "plant/networks.h"

#include <gmock/gmock.h>

#include "plant/load.h"

namespace fabric {
namespace {

constexpr const char* kTwoNetworks =
    R"(red = { address = "192.0.2.1", interface = "eth1" }, blue.address = "203.0.113.1")";

Plant plant_with(const std::string& networks, const std::string& audio, const std::string& sdp = "") {
  PlantText text{"plant.toml", R"(
    registry = [{ name = "reg" }]
    node = [{ name = "edge", )" + networks +
                                   R"( }]
    source = [{ name = "mic", node = "edge", audio = { )" +
                                   audio + " } }]"};
  if (!sdp.empty()) text.files["mic.sdp"] = sdp;
  return parse_plant(text, 0);
}

auto refused(const std::string& cause) {
  return testing::ThrowsMessage<PlantError>(testing::HasSubstr(cause));
}

TEST(Networks, APlaneWithoutAnAddressUsesTheProcesss) {
  const Plant plant =
      plant_with(R"(address = "192.0.2.1", red = { address = "192.0.2.1", interface = "eth1" })", "");
  EXPECT_EQ(interface_in(plant.processes[1], Plane::blue), (Interface{"192.0.2.1", "eth1"}));
  EXPECT_EQ(interface_in(plant.processes[0], Plane::red), (Interface{"127.0.0.1", ""}));
}

TEST(Networks, ASourceFilterThatNamesAHostIsObjectedTo) {
  for (const auto& [host, objections] : {std::pair("camera.example", 1U), std::pair("192.0.2.7", 0U)}) {
    const std::string sdp = std::string(
                                "v=0\nm=audio 5000 RTP/AVP 97\nc=IN IP4 192.0.2.1\na=rtpmap:97 L24/48000/2\n"
                                "a=source-filter: incl IN IP4 192.0.2.1 ") +
                            host;
    const auto is_of_filter = [](const std::string& each) {
      return each.find("source filter") != std::string::npos;
    };
    EXPECT_EQ(std::ranges::count_if(plant_with(kTwoNetworks, "sdp = 'mic.sdp'", sdp).edition.objections,
                                    is_of_filter),
              objections);
  }
}

TEST(Networks, AnInputKeepsTheSourceFilterOfItsAddress) {
  const auto section = [](const std::string& to, const std::string& from, const std::string& mid) {
    return "m=audio 5000 RTP/AVP 97\nc=IN IP4 " + to + "\na=rtpmap:97 L24/48000/2\na=mid:" + mid +
           "\na=source-filter: incl IN IP4 " + to + " " + from + "\n";
  };
  const std::vector<std::string> from{"192.0.2.7", "203.0.113.7"};
  const std::string one = "v=0\n" + section("192.0.2.1", from[0], "a");
  const std::string two =
      "v=0\na=group:DUP a b\n" + section("239.1.1.1", from[0], "a") + section("239.1.1.2", from[1], "b");
  const auto filters = [](const std::string& sdp, const std::string& input) {
    const Flow flow = plant_with(kTwoNetworks, "sdp = 'mic.sdp', input = " + input, sdp).flows[0];
    return std::pair(flow.input.value_or(EdgeAddress{}).senders,
                     flow.second_input.value_or(EdgeAddress{}).senders);
  };
  const Hosts red = hosts_of({from.data(), 1});
  const Hosts blue = hosts_of({&from[1], 1});
  EXPECT_EQ(filters(one, "'192.0.2.1:6000'"), std::pair(red, Hosts{}));
  EXPECT_EQ(filters(one, "['0.0.0.0:6000', '0.0.0.0:6002']"), std::pair(red, Hosts{}));
  EXPECT_EQ(filters(one, "['192.0.2.1:5000', '203.0.113.1:5000']"), std::pair(red, Hosts{}));
  EXPECT_EQ(filters(two, "['239.1.1.1:5000', '239.1.1.2:5000']"), std::pair(red, blue));
  EXPECT_EQ(filters(two, "['239.1.1.2:5000', '239.1.1.1:5000']"), std::pair(blue, red));
  EXPECT_EQ(filters(two, "['0.0.0.0:6000', '239.1.1.3:5000']"), std::pair(Hosts{}, Hosts{}));
}

TEST(Networks, AnInputHasOneLegOrTwo) {
  EXPECT_FALSE(plant_with(kTwoNetworks, "input = 5000").flows[0].second_input);
  const Plant plant =
      plant_with(kTwoNetworks, R"(input = ["239.1.1.1:5000", "239.1.1.1:5000"], payload_type = 100)");
  EXPECT_EQ(plant.flows[0].input, (EdgeAddress{"239.1.1.1", 5000, 100}));
  EXPECT_EQ(plant.flows[0].second_input,
            (EdgeAddress{.address = "239.1.1.1", .port = 5000, .payload_type = 100, .plane = Plane::blue}));
}

TEST(Networks, AnSdpGivesItsSecondLegUnlessThatIsForAnotherHost) {
  const auto second_leg = [](const std::string& address) {
    const auto section = [](const std::string& to, const std::string& mid) {
      return "m=audio 5000 RTP/AVP 97\nc=IN IP4 " + to + "\na=rtpmap:97 L24/48000/2\na=mid:" + mid + "\n";
    };
    const std::string sdp = "v=0\na=group:DUP a b\n" + section("239.1.1.1", "a") + section(address, "b");
    return plant_with(kTwoNetworks, R"(sdp = "mic.sdp")", sdp)
        .flows[0]
        .second_input.value_or(EdgeAddress{"none"})
        .address;
  };
  EXPECT_EQ(second_leg("239.2.1.1"), "239.2.1.1");
  EXPECT_EQ(second_leg("203.0.113.1"), "203.0.113.1");
  EXPECT_EQ(second_leg("203.0.113.9"), "none");
}

TEST(Networks, ADelayedDuplicateIsASecondLegOnTheSamePort) {
  const std::string sdp =
      "v=0\nm=audio 5000 RTP/AVP 97\nc=IN IP4 239.1.1.1\na=rtpmap:97 L24/48000/2\na=ssrc-group:DUP 1 2\n";
  for (const char* keys : {"sdp = 'mic.sdp'", "sdp = 'mic.sdp', input = '192.0.2.1:6000'"}) {
    const Flow flow = plant_with(kTwoNetworks, keys, sdp).flows[0];
    EXPECT_TRUE(flow.input && flow.second_input == flow.input) << keys;
  }
}

TEST(Networks, MistakesAreNamed) {
  EXPECT_THAT([] { plant_with(R"(red = "192.0.2.1")", ""); }, refused("expected a table"));
  EXPECT_THAT([] { plant_with(R"(red.address = "239.1.1.1")", ""); }, refused("multicast"));
  EXPECT_THAT([] { plant_with(R"(red.interface = "eth1")", ""); }, refused("address"));
  EXPECT_THAT(
      [] {
        plant_with(R"(red.address = "192.0.2.1", blue = { address = "192.0.2.1", interface = "eth2" })", "");
      },
      refused("two interfaces"));
  EXPECT_THAT([] { plant_with(kTwoNetworks, "input = [5000, 5002, 5004]"); }, refused("one address, or two"));
  EXPECT_THAT([] { plant_with(kTwoNetworks, R"(input = [5000, "there:5002"])"); },
              refused("not an IPv4 address"));
  EXPECT_THAT(
      [] { plant_with(R"(site = "one network")", R"(input = ["239.1.1.1:5000", "239.1.1.1:5000"])"); },
      refused("used twice"));
}

}  // namespace
}  // namespace fabric
