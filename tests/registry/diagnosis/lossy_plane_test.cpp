// `single` means that a plane would carry the route alone, which none does while frames are being lost.
#include "tests/registry/diagnosis/small_plant.h"

namespace fabric::test {
namespace {

// Too far for a lost packet to be fetched again.
constexpr std::string_view kFarVenue = R"(
  lists.plane = "{red,blue}"
  router = [{ name = "{core,venue}-{red,blue}" }]
  node = [{ name = "{in,out}" }]
  source = [{ name = "cam", node = "in", video = "small" }]
  destination = [{ name = "mon", node = "out", video = "small", link_offset = "60ms", route = "cam" }]
  link = [{ each = "plane", a = "core-{plane}", b = "{reg,out}", plane = "{plane}" },
          { each = "plane", a = "venue-{plane}", b = "in", plane = "{plane}" },
          { each = "plane", a = "core-{plane}", b = "venue-{plane}", plane = "{plane}", delay = "30ms" }])";

TEST(LossyPlane, TheLastPlaneIsNoProtectionWhileItLosesFrames) {
  SmallPlant rig{std::string(kFarVenue)};
  rig.impair("core-blue", "venue-blue", {.loss = 0.05});
  rig.stop("venue-red");
  rig.run(12s);
  for (int read = 0; read < 20; ++read) {
    rig.run(230ms);
    ASSERT_GT(rig.row("mon").lost_frames, 0U);
    EXPECT_EQ(rig.row("mon").protection, Protection::none);
  }
}

}  // namespace
}  // namespace fabric::test
