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

  kill(pid_of("hub"), SIGSTOP);
  std::this_thread::sleep_for(100ms);
  kill(pid_of("hub"), SIGCONT);
  EXPECT_TRUE(
      eventually([&] { return contents(runtime::log_path(dir, "hub")).find(cause) != std::string::npos; }));
}

}  // namespace
}  // namespace fabric
