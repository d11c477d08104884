// A viewer's costly questions meet the limit on waiting queries, however fast the host answers them.
#include <gmock/gmock.h>

#include "lab/sim/simulation.h"
#include "plant/load.h"
#include "tests/registry/diagnosis/two_planes.h"
#include "web/http/server.h"

namespace fabric::test {
namespace {

class QueryLimit : public testing::Test {
 protected:
  using Builder = std::function<web::Response()>;

  void SetUp() override {
    for (ProcessId id = 0; id < plant_.processes.size(); ++id) world_.start(id);
    world_.run_until(world_.now() + 8s);
    is_reader_held_ = true;
  }

  void ask(const std::string& target, std::size_t times) {
    for (std::size_t i = 0; i < times; ++i)
      world_.request(plant_.process_ids.at("reg1"), {"GET", target}, [](const auto&) {});
    world_.run_until(world_.now() + 500ms);
  }

  std::vector<Builder> replies;  // as a server is given them
  std::vector<std::function<void()>> waiting_for_reader;

 private:
  RunningRole start(const Plant& plant, ProcessId id, Io& io, LocalTime now, RoleOptions options) {
    options.as_run.reader = [this](const std::function<void()>& work) {
      is_reader_held_ ? waiting_for_reader.push_back(work) : work();
    };
    RunningRole role = start_role(plant, id, io, now, options);
    role.web = [this, web = role.web](web::Request request, const web::Reply&) {
      web(std::move(request), [this](Builder build) { replies.push_back(std::move(build)); });
    };
    return role;
  }

  bool is_reader_held_ = false;
  Plant plant_ = parse_plant(kTwoPlanes);
  lab::Simulation world_{plant_, 1, TrueTime{} + 1'700'000'000s, std::bind_front(&QueryLimit::start, this)};
};

TEST_F(QueryLimit, QuestionsThatTheAsRunLogsThreadHasNoRoomForAreRefused) {
  const std::size_t most = http::Limits{}.queued_queries;
  ask("/api/v1/as-run?all=true&limit=100000", 2 * most);
  EXPECT_EQ(waiting_for_reader.size(), most);
  ASSERT_EQ(replies.size(), most);
  for (const Builder& build : replies) EXPECT_THAT(build().body, testing::HasSubstr("too many queries"));
}

// A reply that is ready would pass by the server's queue, and so by its limit.
TEST_F(QueryLimit, QuestionsAboutADrainAreLeftToTheServersQueue) {
  ask("/api/v1/nodes/blue/drain", 500);
  ASSERT_EQ(replies.size(), 500U);
  for (const Builder& build : replies) EXPECT_EQ(build.target<web::Ready>(), nullptr);
  EXPECT_THAT(replies.front()().body, testing::HasSubstr("\"possible\""));
}

}  // namespace
}  // namespace fabric::test
