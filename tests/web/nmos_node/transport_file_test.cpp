#include "web/nmos_node/transport_file.h"

#include <gtest/gtest.h>

#include "plant/load.h"
#include "web/nmos_node/keys.h"

namespace fabric::nmos_node {
namespace {

TEST(DelayedDuplicate, IsHeardTwiceOnTheFirstCopysNetwork) {
  const Plant plant = parse_plant(R"(
    registry = [{ name = "reg" }]
    node = [{ name = "edge", red.address = "192.0.2.1", blue.address = "203.0.113.1" }]
    source = [{ name = "mic", node = "edge", audio = { channels = 2, encoding = "L24" } }])");
  const Process& node = plant.processes[1];
  for (const std::string to : {"192.0.2.1", "203.0.113.1", "239.1.1.1"}) {
    const std::string sdp =
        "v=0\nm=audio 5000 RTP/AVP 97\nc=IN IP4 " + to + "\na=rtpmap:97 L24/48000/2\na=ssrc-group:DUP 1 2\n";
    pb::Connection connection = read_transport_file(sdp, plant.flows[0].format, &node);
    connection.set_enabled(true);
    const edge::Binding binding = binding_of(connection, node);
    ASSERT_EQ(binding.size(), 2) << to;
    EXPECT_EQ(binding[0], binding[1]) << to;
    EXPECT_EQ(binding[0].port.address, to);
  }
}

}  // namespace
}  // namespace fabric::nmos_node
