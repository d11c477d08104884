#include "web/http/query_queue.h"

#include <gmock/gmock.h>

namespace fabric::http {
namespace {

std::vector<int> statuses_of_three_queries(const Limits& limits) {
  const QueryQueue queue(limits);
  std::vector<std::function<void()>> waiting;
  std::vector<int> statuses(3);
  for (int& status : statuses) {
    queue.add([&](auto task) { waiting.push_back(std::move(task)); }, web::Ready{},
              [&](const web::Response& reply) { status = reply.status; });
  }
  for (const auto& task : waiting) task();
  return statuses;
}

TEST(QueryQueue, RefusesThoseThatAreTooManyOrHaveWaitedTooLong) {
  EXPECT_THAT(statuses_of_three_queries({.queued_queries = 2, .query_wait = std::chrono::hours(1)}),
              testing::ElementsAre(200, 200, 503));
  EXPECT_THAT(statuses_of_three_queries({.query_wait = std::chrono::seconds(-1)}), testing::Each(503));
}

}  // namespace
}  // namespace fabric::http
