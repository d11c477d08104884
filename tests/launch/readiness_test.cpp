#include "launch/readiness.h"

#include <gtest/gtest.h>

#include "plant/load.h"

namespace fabric::launch {
namespace {

TEST(Readiness, ManyHostsTogetherAskAReplicaNoMoreOftenThanOne) {
  EXPECT_EQ(readiness_interval(load_plant(FABRIC_SOURCE_DIR "/plants/demo.toml")), 100ms);
  // 18 hosts share three replicas.
  EXPECT_EQ(readiness_interval(load_plant(FABRIC_SOURCE_DIR "/plants/quarter-larkspur-hosts.toml")), 600ms);
}

}  // namespace
}  // namespace fabric::launch
