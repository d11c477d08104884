#include "web/http/rate_limit.h"

#include <gtest/gtest.h>

#include "tests/web/http/served.h"
#include "web/http/client.h"

namespace fabric::http {
namespace {

using namespace std::chrono_literals;

TEST(RateLimit, AdmitsABurstAndThenTheSteadyRateForEachClient) {
  RateLimit limit(100, 50);
  RateLimit::Time now{1h};
  const auto admitted = [&](const char* client, int tries) {
    int count = 0;
    while (tries-- > 0) count += limit.admit(client, now) ? 1 : 0;
    return count;
  };
  EXPECT_EQ(admitted("a", 1000), 50);
  EXPECT_EQ(admitted("b", 10), 10);
  now += 100ms;
  EXPECT_EQ(admitted("a", 1000), 10);
  now += 1h;
  EXPECT_EQ(admitted("a", 1000), 50);
}

TEST(RateLimit, AFloodOfReadsIsRefusedAndAChangeIsNot) {
  const test::Served served([](const web::Request&, const web::Reply& reply) { reply(web::Ready{}); },
                            {.requests_per_second = 2});
  BlockingClient client(served.url());
  web::Response last;
  for (int tries = 0; tries < 1000 && last.status == 200; ++tries)
    last = client.send({"GET", "/"}, 30s).response.value();
  EXPECT_EQ(last.status, 429);
  EXPECT_EQ(last.headers["retry-after"], "1");
  EXPECT_EQ(client.send({"POST", "/"}, 30s).response.value().status, 200);
}

}  // namespace
}  // namespace fabric::http
