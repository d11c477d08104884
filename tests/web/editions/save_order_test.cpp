// Requests about one saved salvo keep their order.
#include "tests/web/editions/apply.h"

namespace fabric::test {
namespace {

using SavedOrder = Apply;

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
