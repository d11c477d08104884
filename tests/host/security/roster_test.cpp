#include "host/security/roster.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>
#include <set>

#include "host/security/derive.h"

namespace fabric::security {
namespace {

using testing::HasSubstr;

TEST(Roster, AnInvitationIsSpentOnceAndInTime) {
  const std::string claim = random_secret();
  Roster roster;
  EXPECT_NE(roster.redeem("truck", claim, 1), "");
  roster.invite("truck", 10, 100);
  EXPECT_THAT(roster.redeem("truck", claim, 100), HasSubstr("expired"));
  EXPECT_EQ(host_key("key", roster.of("truck")), "");
  EXPECT_EQ(roster.redeem("truck", claim, 99), "");
  EXPECT_EQ(roster.redeem("truck", claim, 500), "");  // its answer was lost
  EXPECT_THAT(roster.redeem("truck", random_secret(), 99), HasSubstr("has been used"));
  roster.revoke("truck", 5);
  EXPECT_THAT(roster.redeem("truck", claim, 99), HasSubstr("revoked"));
}

TEST(Roster, ANewInvitationGivesAnotherKeyToTheSameClaim) {
  const std::string claim = random_secret();
  Roster roster;
  std::set<std::string> secrets;
  for (const char* host : {"truck", "truck", "van"}) {
    roster.invite(host, 10, 100);
    ASSERT_EQ(roster.redeem(host, claim, 20), "");
    secrets.insert({invitation_secret("key", roster.of(host)), host_key("key", roster.of(host))});
  }
  EXPECT_EQ(secrets.size(), 6U);
}

TEST(Roster, OfTwoClaimsAtTwoHubsTheFirstStandsAndARevocationEndsBoth) {
  Roster replica;
  replica.invite("truck", 10, 100);
  Roster red = replica;
  Roster blue = replica;
  ASSERT_EQ(red.redeem("truck", random_secret(), 30), "");
  ASSERT_EQ(blue.redeem("truck", random_secret(), 20), "");
  EXPECT_FALSE(blue.merge(red.all()));
  EXPECT_TRUE(red.merge(blue.all()));
  replica.revoke("truck", 1);  // it has heard of neither, and its date is behind
  EXPECT_FALSE(replica.merge(red.all()));
  EXPECT_TRUE(red.merge(replica.all()));
  EXPECT_EQ(red.status("truck", 40), HostStatus::revoked);
}

TEST(Roster, CopiesAgreeWhateverTheOrderOfTheirNews) {
  for (int seed = 0; seed < 200; ++seed) {
    std::mt19937 random(seed);
    std::array<Roster, 4> copies;
    for (int step = 0; step < 30; ++step) {
      Roster& copy = copies[random() % 4];
      const std::string host = random() % 2 == 0 ? "truck" : "van";
      const std::uint64_t now = 1 + random() % 8;
      const unsigned deed = random() % 5;
      if (deed == 0) copy.invite(host, now, 100);
      if (deed == 1) copy.revoke(host, now);
      if (deed == 2) copy.redeem(host, random_secret(), now);
      if (deed > 2) copy.merge(copies[random() % 4].all());
    }
    Roster forward, backward;
    for (std::size_t at = 0; at < 4; ++at) {
      forward.merge(copies[at].all());
      backward.merge(copies[3 - at].all());
    }
    EXPECT_EQ(forward.all().SerializeAsString(), backward.all().SerializeAsString()) << seed;
  }
}

TEST(Invitation, SurvivesFoldingButNoSlip) {
  pb::Invitation invitation;
  invitation.set_host("truck");
  invitation.set_secret(random_secret());
  invitation.add_lines()->set_dial("hub.example.net:7800");
  const std::string text = invitation_text(invitation);
  EXPECT_EQ(parse_invitation(" " + text.substr(0, 40) + "\r\n" + text.substr(40) + "\n").secret(),
            invitation.secret());
  for (std::size_t at = 0; at < text.size(); ++at) {
    std::string slip = text;
    slip[at] = slip[at] == 'a' ? 'b' : 'a';
    EXPECT_THROW(parse_invitation(slip), std::invalid_argument);
    EXPECT_THROW(parse_invitation(text.substr(0, at)), std::invalid_argument);
  }
}

}  // namespace
}  // namespace fabric::security
