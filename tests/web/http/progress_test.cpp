// "102 Processing" goes only to a client that has asked for it, and never into its answer.
#include <gtest/gtest.h>

#include "tests/web/http/served.h"
#include "web/http/client.h"

namespace fabric::http {
namespace {

TEST(Progress, IsToldOnlyToAClientThatAsksAndBeforeTheAnswer) {
  const test::Served served([](const web::Request& request, const web::Reply& reply) {
    for (int words = 0; request.on_queued && words < 3; ++words) request.on_queued();
    reply(web::Ready{{.body = request.on_queued ? "asked" : "plain"}});
    if (request.on_queued) request.on_queued();
  });
  BlockingClient client(served.url());
  for (int round = 0; round < 50; ++round) {
    int heard = 0;
    const Result told =
        client.send({.method = "POST", .target = "/api/v1/salvos", .on_queued = [&] { ++heard; }});
    ASSERT_TRUE(told.response) << told.error;
    EXPECT_EQ(told.response.value().body, "asked");
    EXPECT_GE(heard, 1);
    EXPECT_EQ(client.send({"POST", "/api/v1/salvos"}).response.value().body, "plain");
  }
}

}  // namespace
}  // namespace fabric::http
