#include <gmock/gmock.h>

#include "tests/registry/core/rig.h"

namespace fabric::test {
namespace {

TEST(Warnings, ATakeThatRemovesThePictureSaysSo) {
  Rig rig;
  rig.start();
  const auto reason = [&](const std::string& id, std::size_t cleared, bool dry_run) {
    RouteRequest route = rig.route("mon1", "cam2");
    route.flows[cleared] = kNoFlow;
    const Answer answer = rig.submit({.id = id, .dry_run = dry_run, .routes = {route}});
    EXPECT_EQ(answer->outcome, Outcome::accepted);
    rig.run(2s);
    return answer->routes[0].reason;
  };
  EXPECT_EQ(reason("audio", 1, false), "");
  EXPECT_THAT(reason("trial", 0, true), testing::HasSubstr("removes the picture"));
  EXPECT_THAT(reason("video", 0, false), testing::HasSubstr("removes the picture"));
  EXPECT_EQ(reason("again", 0, false), "");
}

}  // namespace
}  // namespace fabric::test
