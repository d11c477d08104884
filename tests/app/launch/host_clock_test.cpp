#include "tests/app/launch/plant_fixture.h"

namespace fabric {
namespace {

// Its processes see a mock of the kernel's clock status, and all else is real.
class HostClocks : public SmallPlant {
 protected:
  HostClocks() {
    std::string text = contents(plant_file);
    const std::string nodes = R"(name = "{in,out}")";
    std::ofstream(plant_file) << text.insert(
        text.find(nodes) + nodes.size(), R"(, clock = { host_within = "1us", ptp4l = "", chrony_port = 0 })");
    setenv("FABRIC_MOCK_KERNEL", kernel_.c_str(), 1);
    setenv("LD_PRELOAD", FABRIC_MOCK_KERNEL_LIBRARY, 1);
    setenv("ASAN_OPTIONS", "verify_asan_link_order=0", 0);
  }
  ~HostClocks() override { unsetenv("LD_PRELOAD"); }

  void set_kernel(int max_error_us, int tai) const {
    std::ofstream(folder / "next") << max_error_us << ' ' << tai;
    fs::rename(folder / "next", kernel_);
  }

  bool reports(const std::string& metric, int value) const {
    const std::string line =
        "fabric_" + metric + R"({process="in",role="node"} )" + std::to_string(value) + '\n';
    return eventually([&] { return ask("in", {"GET", "/metrics"}).body.find(line) != std::string::npos; });
  }

  bool is_led_by(const std::string& name) const {
    return eventually([&] {
      const web::Response response = ask("reg1", {"GET", "/console/vitals"});
      return response.status == 200 &&
             boost::json::parse(response.body).at("leader") == plant.process_ids.at(name);
    });
  }

 private:
  const fs::path kernel_ = folder / "kernel";
};

TEST_F(HostClocks, LeadWhileTheirDaemonLivesAndThePlantPlaysThroughout) {
  set_kernel(500, 37);
  play();
  EXPECT_TRUE(reports("clock_host_unused", 0));
  EXPECT_TRUE(is_led_by("in"));
  EXPECT_THAT(ask("reg1", {"GET", "/console/catalog"}).body, HasSubstr(R"("simulated_clocks":4)"));
  ASSERT_TRUE(switches_to("cam2"));

  set_kernel(9000, 37);
  EXPECT_TRUE(reports("clock_host_disciplined", 0));
  EXPECT_TRUE(is_led_by("hub"));
  ASSERT_TRUE(switches_to("cam1"));

  set_kernel(500, 38);
  EXPECT_TRUE(reports("clock_host_steps", 1));
  EXPECT_TRUE(reports("clock_time_steps", 1));
  EXPECT_TRUE(is_led_by("in"));
  EXPECT_TRUE(switches_to("cam2"));
}

}  // namespace
}  // namespace fabric
