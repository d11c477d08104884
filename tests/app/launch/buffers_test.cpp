#include "host/runtime/port_room.h"
#include "host/runtime/udp_socket.h"
#include "tests/app/launch/plant_fixture.h"

namespace fabric {
namespace {

// A 720p25 picture, on a host with Debian's limits.
class SmallBuffers : public SmallPlant {
 protected:
  SmallBuffers() {
    std::string text = contents(plant_file);
    const std::string size = "width = 32, height = 18";
    std::ofstream(plant_file) << text.replace(text.find(size), size.size(), "width = 1280, height = 720");
    setenv("LD_PRELOAD", FABRIC_SMALL_BUFFERS_LIBRARY, 1);
    setenv("ASAN_OPTIONS", "verify_asan_link_order=0", 0);
  }
  ~SmallBuffers() override { unsetenv("LD_PRELOAD"); }
};

TEST_F(SmallBuffers, TheLimitIsNamedAtTheStartAndWhenItCostsPackets) {
  const std::string cause = "because net.core.rmem_max lets a socket hold only 208 KiB";
  play();
  EXPECT_THAT(output(), HasSubstr(cause));

  // The port's sockets hold all that comes of the picture before its link is given up, so more is sent.
  kill(pid_of("hub"), SIGSTOP);
  const runtime::Address hub(
      "127.0.0.1",
      runtime::PortLayout(plant, base_port).udp_port(plant.process_ids.at("hub"), 0, Traffic::live));
  runtime::UdpSocket sender({"127.0.0.1", 0});
  const std::vector<std::uint8_t> filler(kMaxBatchBytes);
  for (std::size_t sent = 0; sent < runtime::kDeepPortBytes; sent += filler.size())
    sender.send(hub, {filler});
  kill(pid_of("hub"), SIGCONT);
  EXPECT_TRUE(
      eventually([&] { return contents(runtime::log_path(dir, "hub")).find(cause) != std::string::npos; }));
}

}  // namespace
}  // namespace fabric
