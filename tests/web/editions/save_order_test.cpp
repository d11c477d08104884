// A save keeps its place among other requests.
#include "tests/web/editions/apply.h"

namespace fabric::test {
namespace {

using testing::HasSubstr;

class SavedOrder : public Apply {
 protected:
  Reply save_mon1() {
    return send(follower(), "PUT", "/api/v1/saved/now",
                json::object{{"id", "save"}, {"current", json::array{"mon1"}}});
  }
};

TEST_F(SavedOrder, ASaveOfTheCurrentRoutesHasATakeThatHasNoAnswerYet) {
  const Reply taken = take(follower(), "mon1", "cam3");
  ASSERT_EQ(verdict(await(save_mon1())), "\"accepted\"");
  ASSERT_EQ(verdict(await(taken)), "\"accepted\"");
  EXPECT_THAT(serialize(get("/api/v1/saved/now")), HasSubstr("cam3"));
}

TEST_F(SavedOrder, ItLacksTheTakeThatFollowsIt) {
  const Reply before = take(follower(), "mon1", "cam3");
  const Reply saved = save_mon1();
  ASSERT_EQ(verdict(await(take(follower(), "mon1", "cam4"))), "\"accepted\"");
  ASSERT_EQ(verdict(await(saved)), "\"accepted\"");
  EXPECT_THAT(serialize(get("/api/v1/saved/now")), HasSubstr("cam3"));
  run(1s);
  EXPECT_EQ(playing("mon1"), "cam4 cam4");
}

TEST_F(SavedOrder, SoItDoesIfNoTakeCameBefore) {
  const Reply saved = save_mon1();
  ASSERT_EQ(verdict(await(take(follower(), "mon1", "cam4"))), "\"accepted\"");
  ASSERT_EQ(verdict(await(saved)), "\"accepted\"");
  EXPECT_THAT(serialize(get("/api/v1/saved/now")), HasSubstr("cam1"));
}

TEST_F(SavedOrder, AFireDoesNotOvertakeASaveOfTheCurrentRoutes) {
  const json::object route{{"destination", "mon1"}, {"source", "cam3"}};
  await(send(follower(), "PUT", "/api/v1/saved/wall",
             json::object{{"id", "old"}, {"routes", json::array{route}}}));
  const Reply saved =
      send(follower(), "PUT", "/api/v1/saved/wall", json::object{{"id", "new"}, {"current", true}});
  const Reply fired = send(follower(), "POST", "/api/v1/saved/wall/fire", json::object{{"id", "fire"}});
  const Reply taken = take(follower(), "mon2", "cam4");
  EXPECT_EQ(verdict(await(saved)), "\"accepted\"");
  EXPECT_EQ(verdict(await(fired)), "\"accepted\"");
  run(1s);
  EXPECT_EQ(playing("mon1"), "cam1 cam1");
  EXPECT_EQ(playing("mon2"), "cam4 cam4");
}

}  // namespace
}  // namespace fabric::test
