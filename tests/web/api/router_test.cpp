#include "web/api/router.h"

#include <gmock/gmock.h>

#include "tests/web/api/ask.h"

namespace fabric::api {
namespace {

using test::ask;
using testing::HasSubstr;

Router things() {
  Router router;
  router.add({"GET", "/things/{name}", {"site"}}, [](const Call& call, const web::Reply& reply) {
    reply(web::Ready{{.body = call.arguments.at("name") + '@' + call.find("site").value_or("anywhere")}});
  });
  router.add({"DELETE", "/things/{name}"},
             [](const Call&, const web::Reply&) { throw BadRequest("in use", 409); });
  return router;
}

TEST(Router, DecodesThePathAndTheQuery) {
  EXPECT_EQ(ask(things(), {"GET", "/things/a"}).body, "a@anywhere");
  EXPECT_EQ(ask(things(), {"GET", "/things/a/?"}).body, "a@anywhere");
  EXPECT_EQ(ask(things(), {"GET", "/things/a%2Fb%20c+d?site=x%26y+z%2B"}).body, "a/b c+d@x&y z+");
}

TEST(Router, NamesWhatIsWrong) {
  const std::tuple<web::Request, int, std::string> cases[] = {
      {{"GET", "/other"}, 404, "/other"},
      {{"GET", "/things/a/b"}, 404, "/things/a/b"},
      {{"PUT", "/things/a"}, 405, "DELETE, GET"},
      {{"GET", "/things/a?sight=x"}, 400, "takes site"},
      {{"GET", "/things/a?site=x&site=y"}, 400, "twice"},
      {{"GET", "/things/%FF"}, 400, "UTF-8"},
      {{"GET", "/things/%G"}, 400, "percent-encode"},
      {{"DELETE", "/things/a"}, 409, "in use"}};
  for (const auto& [request, status, cause] : cases) {
    const web::Response response = ask(things(), request);
    EXPECT_EQ(response.status, status) << request.target;
    EXPECT_THAT(response.body, HasSubstr(cause));
  }
}

TEST(Router, LetsALaterEndpointReplaceAnEarlierOne) {
  Router router = things();
  router.add({"GET", "/things/{name}"},
             [](const Call&, const web::Reply& reply) { reply(web::Ready{{.body = "new"}}); });
  EXPECT_EQ(ask(router, {"GET", "/things/a"}).body, "new");
  EXPECT_EQ(router.endpoints().size(), 2);
}

}  // namespace
}  // namespace fabric::api
