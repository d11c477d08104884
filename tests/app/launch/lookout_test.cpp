#include "app/launch/lookout.h"

#include <gtest/gtest.h>

#include "plant/pedigree.h"

namespace fabric::launch {
namespace {

PlantTime at(int seconds) { return PlantTime{std::chrono::seconds{seconds}}; }

TEST(Lookout, AHostThatHasJustStartedFollowsAQuorumThatKnowsItsFile) {
  const Edition guessed{.digests = {2}};
  const Standing own{guessed, 2};
  EXPECT_TRUE(must_move(own, {.digests = {1, 2}, .confirmed = at(9)}));
  EXPECT_FALSE(must_move(own, {.digests = {1, 3}, .confirmed = at(9)}));
  EXPECT_FALSE(must_move(own, {.digests = {2, 3}, .confirmed = at(9)}));
}

TEST(Lookout, KnowsItsFileByTheDigestThatFormat2Stored) {
  const Edition guessed{.digests = {2}, .verbatim_digest = 7};
  EXPECT_TRUE(must_move({guessed, 2}, {.digests = {1, 7}, .confirmed = at(9)}));
  EXPECT_TRUE(must_move({guessed, 2}, {.digests = {7, 3}, .confirmed = at(9)}));
}

TEST(Lookout, ALoneReplicaCannotReviveAnEditionFromBeforeARestart) {
  const Edition restarted{.digests = {2}};
  const Standing own{restarted, 2, at(5)};
  EXPECT_FALSE(must_move(own, {.digests = {1, 2}, .made = at(4)}));
  EXPECT_TRUE(must_move(own, {.digests = {1, 2}, .made = at(6)}));
}

TEST(Lookout, AHostThatIsOnAirMovesOnlyIfTheRegistryHasCarriedOnWithoutItsEdition) {
  const Edition changed{.digests = {1, 2}, .made = at(5)};
  const Standing own{changed, 2, {}, true};
  EXPECT_FALSE(must_move(own, {.digests = {2}, .confirmed = at(9)}));  // empty disks, and the latest file
  EXPECT_FALSE(must_move(own, {.digests = {1}, .confirmed = at(9)}));  // old disks
  EXPECT_FALSE(must_move(own, {.digests = {1, 3}, .made = at(7)}));
  EXPECT_TRUE(must_move(own, {.digests = {1}, .recovered = at(6), .confirmed = at(9)}));
  EXPECT_TRUE(must_move(own, {.digests = {1, 3}, .made = at(7), .confirmed = at(9)}));
}

TEST(Lookout, HostsWithOtherPortsFollowAQuorumOrElseTheOneThatRanLast) {
  const Edition kept{.digests = {2}, .port_offsets = {3, 0}};
  const Standing starting{kept, 2, at(5)};
  const Standing on_air{kept, 2, at(5), true};
  EXPECT_FALSE(must_move(starting, {.digests = {2}, .news = at(4)}));
  EXPECT_TRUE(must_move(starting, {.digests = {2}, .news = at(6)}));
  EXPECT_FALSE(must_move(starting, {.digests = {2}, .ports = ports_tag(kept), .news = at(6)}));
  EXPECT_FALSE(must_move(on_air, {.digests = {2}, .news = at(6)}));
  EXPECT_TRUE(must_move(on_air, {.digests = {2}, .confirmed = at(9)}));
  EXPECT_TRUE(must_move(starting, {.digests = {2, 3}, .made = at(7)}));

  const Edition in_order{.digests = {2}};
  EXPECT_TRUE(must_move({in_order, 2}, {.digests = {2}, .ports = ports_tag(kept)}));
  EXPECT_FALSE(must_move({kept, 2}, {.digests = {2}}));
}

}  // namespace
}  // namespace fabric::launch
