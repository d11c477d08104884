#include "app/launch/readiness.h"

#include <gtest/gtest.h>

#include <boost/json.hpp>

#include "plant/load.h"

namespace fabric::launch {
namespace {

TEST(Readiness, ManyHostsTogetherAskAReplicaNoMoreOftenThanOne) {
  EXPECT_EQ(readiness_interval(load_plant(FABRIC_SOURCE_DIR "/plants/demo.toml")), 100ms);
  // 18 hosts share three replicas.
  EXPECT_EQ(readiness_interval(load_plant(FABRIC_SOURCE_DIR "/plants/quarter-larkspur-hosts.toml")), 600ms);
}

TEST(Readiness, TakesThatComeAndGoDoNotHoldUpAHostThatRestarts) {
  const Plant plant = load_plant(FABRIC_SOURCE_DIR "/plants/demo.toml");
  const auto only = [](const char* name, const char* status) {
    const boost::json::object route{{"video", "any"}};
    return boost::json::array{
        boost::json::object{{"name", name}, {"status", status}, {"wanted", route}, {"active", route}}};
  };
  const Readiness first = readiness_of(plant, only("one", "pending"), {Readiness::starting});
  EXPECT_EQ(first.stage, Readiness::running);
  EXPECT_EQ(readiness_of(plant, only("one", "pending"), first).stage, Readiness::running);
  EXPECT_EQ(readiness_of(plant, only("other", "marked"), first).stage, Readiness::running);
  EXPECT_EQ(readiness_of(plant, only("other", "pending"), first).stage, Readiness::playing);
}

TEST(Patience, AHostWaitsOnWhenAProcessGoesStaleAfterAllWereAlive) {
  Patience patience(TrueTime{}, true);
  EXPECT_TRUE(patience.lasts(Readiness::starting, TrueTime{1h}));
  EXPECT_TRUE(patience.lasts(Readiness::running, TrueTime{2h}));
  EXPECT_TRUE(patience.lasts(Readiness::starting, TrueTime{3h}));
  EXPECT_FALSE(patience.lasts(Readiness::running, TrueTime{4h}));
}

TEST(Patience, APlantOnOneHostHasTwoMinutesToRunAndThenFifteenSecondsToPlay) {
  Patience patience(TrueTime{}, false);
  EXPECT_TRUE(patience.lasts(Readiness::starting, TrueTime{119s}));
  EXPECT_FALSE(patience.lasts(Readiness::starting, TrueTime{120s}));

  patience = Patience(TrueTime{}, false);
  EXPECT_TRUE(patience.lasts(Readiness::running, TrueTime{1s}));
  EXPECT_TRUE(patience.lasts(Readiness::running, TrueTime{15s}));
  EXPECT_FALSE(patience.lasts(Readiness::running, TrueTime{16s}));
  EXPECT_FALSE(patience.lasts(Readiness::starting, TrueTime{16s}));
}

}  // namespace
}  // namespace fabric::launch
