#include "web/api/origins.h"

#include <gtest/gtest.h>

#include "tests/web/api/ask.h"
#include "tests/web/api/studio.h"

namespace fabric::api {
namespace {

class Origins : public testing::Test {
 protected:
  web::Response ask(const std::string& method, web::Headers headers, const std::string& peer = "127.0.0.1") {
    const auto handler = [this](const web::Request&, const web::Reply& reply) {
      ++served;
      reply(web::Ready{});
    };
    return test::ask(guard_origins(handler, test::studio()), {method, "/", "", std::move(headers), peer});
  }

  int served = 0;
};

TEST_F(Origins, ServesProgramsAndItsOwnPages) {
  const web::Headers cases[] = {{},
                                {{"host", "127.0.0.1:7000"}},
                                {{"host", "[::1]:7000"}},
                                {{"host", "LOCALHOST:7000"}},
                                {{"host", "127.0.0.1:7000"}, {"origin", "http://127.0.0.1:7000"}},
                                {{"host", "localhost:7000"}, {"origin", "http://localhost:7000"}}};
  for (const web::Headers& headers : cases) EXPECT_EQ(ask("POST", headers).status, 200);
  EXPECT_EQ(ask("GET", {{"host", "registry.plant.example"}}, "192.0.2.7").status, 200);
}

TEST_F(Origins, RefusesOtherPagesBeforeTheyChangeAnything) {
  for (const char* origin : {"http://other.example", "null", "http://127.0.0.1:7001", "http://panel.example",
                             "https://panel.example.other.example", "\xFF"}) {
    for (const char* method : {"POST", "DELETE", "GET", "OPTIONS"}) {
      const web::Response response = ask(method, {{"host", "127.0.0.1:7000"}, {"origin", origin}});
      EXPECT_EQ(response.status, 403) << origin;
      EXPECT_FALSE(response.headers.contains("access-control-allow-origin"));
    }
  }
  EXPECT_EQ(served, 0);
}

TEST_F(Origins, RefusesAPageWhoseNameWasPointedHere) {
  const web::Headers rebound = {{"host", "other.example:7000"}, {"origin", "http://other.example:7000"}};
  EXPECT_EQ(ask("POST", rebound).status, 403);
  EXPECT_EQ(ask("POST", rebound, "192.0.2.7").status, 403);
  EXPECT_EQ(ask("GET", {{"host", "other.example:7000"}}).status, 403);
  EXPECT_EQ(ask("GET", {{"host", "127.0.0.1.other.example"}}).status, 403);
  EXPECT_EQ(served, 0);
}

TEST_F(Origins, ItsAnnouncedNameIsItsOwnOnlyUnderItsCertificate) {
  const std::string host = "fabric-127-0-0-1.local:7000";
  EXPECT_EQ(ask("POST", {{"host", host}, {"origin", "https://" + host}}, "192.0.2.7").status, 200);
  EXPECT_EQ(ask("POST", {{"host", host}, {"origin", "http://" + host}}, "192.0.2.7").status, 403);
}

TEST_F(Origins, SharesRepliesWithAnAllowedOrigin) {
  const web::Headers headers = {{"host", "127.0.0.1:7000"}, {"origin", "https://panel.example"}};
  EXPECT_EQ(ask("OPTIONS", headers).status, 204);
  EXPECT_EQ(served, 0);
  EXPECT_EQ(ask("POST", headers).headers["access-control-allow-origin"], "https://panel.example");
  EXPECT_EQ(served, 1);
}

}  // namespace
}  // namespace fabric::api
