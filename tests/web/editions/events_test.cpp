// The event stream's ticks.
#include "tests/web/editions/apply.h"

namespace fabric::test {
namespace {

using Events = Apply;

struct Heard : web::Stream {
  bool send(std::shared_ptr<const std::string> message) override {
    text += *message;
    return true;
  }
  void close() override {}

  std::string text;
};

// The next read begins a quarter of a second after a tick, which leaves it the rest of that second.
TEST_F(Events, ATickComesInTimeAsTheQuorumIsLost) {
  const ProcessId deaf = follower();
  const auto heard = std::make_shared<Heard>();
  tap = [deaf](ProcessId, ProcessId to, std::string_view) { return to != deaf; };
  sim.request(deaf, {"GET", "/api/v1/events"}, [heard](const auto& response) { response->on_stream(heard); });
  run(750ms);
  EXPECT_THAT(heard->text, testing::HasSubstr("event: tick"));
  EXPECT_THAT(heard->text, testing::HasSubstr("\"confirmed\":false"));
}

}  // namespace
}  // namespace fabric::test
