#include "app/launch/lookout.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace fabric::launch
