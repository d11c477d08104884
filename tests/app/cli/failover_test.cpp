// The client's side of "a resend never cuts twice" and "a rejected take never fires", against scripted
// replicas.
#include <gmock/gmock.h>

#include <list>
#include <mutex>

#include "app/cli/fire.h"
#include "app/cli/print.h"
#include "tests/web/http/served.h"
#include "web/api/json_text.h"

namespace fabric::cli {
namespace {

web::Response salvo(int status, const std::string& outcome, const std::string& states = "") {
  return {.status = status,
          .body = R"({"id": "a", "outcome": ")" + outcome + R"(", "routes": [)" + states + "]}"};
}

const std::string kGood = R"({"state": "accepted"})";
const std::string kBad = R"({"state": "rejected"})";
const web::Response kSilence{.status = 0};

class Failover : public testing::Test {
 protected:
  void add_replica(const web::Response& response) {
    replicas.emplace_back([this, response](const web::Request& request, const web::Reply& reply) {
      const std::lock_guard lock(mutex);
      heard.push_back(request.body);
      if (response.status != 0) reply(web::Ready{response});
    });
    options.client.urls.push_back(replicas.back().url());
  }

  void add_dead_replica() {
    add_replica(kSilence);
    replicas.pop_back();
  }

  Exit take() { return fire({{"routes", boost::json::array()}}, options); }

  std::vector<std::string> requests() {
    const std::lock_guard lock(mutex);
    return heard;
  }

  FireOptions options;
  std::mutex mutex;
  std::vector<std::string> heard;
  std::list<test::Served> replicas;
};

TEST_F(Failover, ResendsTheSameIdUntilAReplicaGivesAVerdict) {
  add_replica(kSilence);
  add_replica(salvo(503, "rejected"));
  add_replica(salvo(504, "unknown"));
  add_replica(salvo(201, "accepted", kGood));
  EXPECT_EQ(take(), Exit::ok);
  const auto bodies = requests();
  ASSERT_GE(bodies.size(), 4);
  EXPECT_THAT(bodies, testing::Each(bodies[0]));
  EXPECT_NE(text_of(api::parse_json(bodies[0]), "id"), "");
}

TEST_F(Failover, DoesNotWaitOutAFrozenReplica) {
  add_replica(kSilence);
  add_replica(salvo(201, "accepted", kGood));
  options.client.timeout_s = 0.9;  // less than one replica is given by itself
  EXPECT_EQ(take(), Exit::ok);
}

TEST_F(Failover, NeverCallsATakeRejectedWhileAFrozenReplicaHoldsIt) {
  add_replica(kSilence);
  add_replica(salvo(200, "rejected", kBad));
  EXPECT_EQ(take(), Exit::unknown);
}

TEST_F(Failover, ChoosesANewIdForEachTake) {
  add_replica(salvo(201, "accepted", kGood + ',' + kBad));
  EXPECT_EQ(take(), Exit::partly_rejected);
  EXPECT_EQ(take(), Exit::partly_rejected);
  EXPECT_NE(requests().at(0), requests().at(1));
}

TEST_F(Failover, NeverCallsATakeRejectedWhileAnEarlierCopyMayFire) {
  add_replica(salvo(504, "unknown"));
  add_replica(salvo(200, "rejected", kBad));
  EXPECT_EQ(take(), Exit::unknown);
}

TEST_F(Failover, NeverSaysThatNothingChangedWhileAnEarlierCopyMayFire) {
  add_replica(salvo(504, "unknown"));
  add_replica({.status = 401, .body = R"({"error": "no token"})"});
  EXPECT_EQ(take(), Exit::unknown);
}

TEST_F(Failover, GoesOnPastAProxysErrorPage) {
  add_replica({.status = 502, .body = "<h1>Bad Gateway</h1>"});
  add_replica(salvo(201, "accepted", kGood));
  EXPECT_EQ(take(), Exit::ok);
}

TEST_F(Failover, AnOptionsTimeReplacesTheSalvosOwn) {
  add_replica(salvo(201, "accepted", kGood));
  options.id = "a";
  options.frame = 7;
  fire({{"timecode", "10:00:00"}}, options);
  options.frame.reset();
  options.timecode = "11:00:00";
  fire({{"frame", 8}}, options);
  EXPECT_EQ(api::parse_json(requests().at(0)), api::parse_json(R"({"id": "a", "frame": 7})"));
  EXPECT_EQ(api::parse_json(requests().at(1)), api::parse_json(R"({"id": "a", "timecode": "11:00:00"})"));
}

TEST_F(Failover, CallsATakeRejectedWhenNoReplicaCanHaveTakenIt) {
  add_replica(salvo(503, "rejected"));
  add_replica(salvo(200, "rejected", kBad));
  EXPECT_EQ(take(), Exit::rejected);
}

TEST_F(Failover, CallsSilenceUnknown) {
  add_replica(kSilence);
  options.client.timeout_s = 0.5;
  EXPECT_EQ(take(), Exit::unknown);
}

TEST_F(Failover, SaysWhyEachReplicaWasUnreachable) {
  add_dead_replica();
  try {
    take();
    FAIL();
  } catch (const Failure& failure) {
    EXPECT_EQ(failure.exit, Exit::unreachable);
    EXPECT_THAT(failure.what(), testing::HasSubstr(options.client.urls[0] + ": Connection refused"));
  }
}

TEST_F(Failover, GivesTheCauseOfWhatWasDoneButNotKeptAndDoesNotRepeatIt) {
  add_replica({.status = 507, .body = R"({"error": "it is measured, but not kept"})"});
  EXPECT_THAT([&] { Replicas(options.client).ask("POST", "/measure"); },
              testing::ThrowsMessage<Failure>(testing::StrEq("it is measured, but not kept")));
  EXPECT_EQ(requests().size(), 1);
}

TEST_F(Failover, ReadsFromAReplicaThatHasAQuorum) {
  add_replica({.body = "1", .headers = {{"fabric-confirmed", "false"}}});
  EXPECT_FALSE(Replicas(options.client).read("/").confirmed);
  add_replica({.body = "2", .headers = {{"fabric-confirmed", "true"}}});
  EXPECT_EQ(Replicas(options.client).read("/").body, 2);
}

TEST_F(Failover, CallsAnAnswerThatIsCutShortUnknown) {
  add_replica({.status = 201, .body = R"({"id": "a", "outco)"});
  options.client.timeout_s = 0.3;
  EXPECT_EQ(take(), Exit::unknown);
}

TEST(Print, SaysWhichLevelsDidNotPlayAndWhatIsNotKnown) {
  EXPECT_EQ(describe_change(api::parse_json(R"({"levels": [{"level": "video", "to": "b", "frame": 7},
                                                {"level": "audio", "from": "a", "to": "b", "frame": null}]})")),
            "(unknown) -> b (video); not seen to play: audio");
}

TEST(Print, KeepsTextFromDrivingTheTerminal) { EXPECT_EQ(printable("a\x1B[2J\rb é"), "a?[2J?b é"); }

TEST(Print, KeepsACellOnItsRow) {
  testing::internal::CaptureStdout();
  print_table({{"a\nmon1", "live"}});
  EXPECT_EQ(testing::internal::GetCapturedStdout(), "a?mon1  live\n");
}

}  // namespace
}  // namespace fabric::cli
