#include "web/http/fair_share.h"

#include <gtest/gtest.h>

namespace fabric::http {
namespace {

const Holder kDesk{"10.0.0.1"};
const Holder kOtherDesk{"10.0.0.2"};
const Holder kViewer{"10.0.0.1", true};

TEST(FairShare, TheAddressWithMostGivesWayUntilTheyAreLevel) {
  EXPECT_EQ(who_gives_way(std::vector{kDesk, kDesk, kDesk, kOtherDesk}, kOtherDesk), kDesk);
  EXPECT_EQ(who_gives_way(std::vector{kDesk, kDesk, kOtherDesk}, kOtherDesk), std::nullopt);
  EXPECT_EQ(who_gives_way(std::vector{kDesk, kDesk, kDesk}, kDesk), std::nullopt);
}

TEST(FairShare, ViewersGiveWayToOthersFromAnyNumberOfAddressesAndNeverDisplaceThem) {
  const std::vector<Holder> viewers{kViewer, {"10.0.0.3", true}, {"10.0.0.4", true}};
  EXPECT_EQ(who_gives_way(viewers, kDesk), kViewer);
  EXPECT_EQ(who_gives_way(std::vector{kDesk, kDesk, kDesk}, kViewer), std::nullopt);
  EXPECT_EQ(who_gives_way(std::vector{kDesk, kDesk, kViewer, kViewer}, kDesk), std::nullopt);
}

}  // namespace
}  // namespace fabric::http
