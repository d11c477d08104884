// The lookups of a drill or a witness, against a registry that answers only when the test lets it.
#include <gmock/gmock.h>

#include "lab/drill/steps.h"
#include "plant/load.h"

namespace fabric::lab {
namespace {

// Each request takes the same time, and gets no reply until the registry has CPUs enough.
class SlowRegistry final : public Harness {
 public:
  explicit SlowRegistry(Nanos delay) : delay_(delay) {}

  TrueTime launched() const override { return {}; }
  TrueTime now() const override { return now_; }
  void at(TrueTime time, std::function<void()> task) override { tasks_.emplace(time, std::move(task)); }
  void run_until(TrueTime time) override {
    while (!tasks_.empty() && tasks_.begin()->first <= time) {
      now_ = tasks_.begin()->first;
      tasks_.extract(tasks_.begin()).mapped()();
    }
    now_ = time;
  }
  void aside(std::function<void()> work) override { work(); }
  void flush() override {}
  void request(ProcessId /*to*/, web::Request request, OnResponse done) override {
    if (request.target.starts_with("/api/v1/salvos/")) ++lookups[request.target];
    most_open = std::max(most_open, ++open_);
    at(now_ + delay_, [this, done = std::move(done)] {
      --open_;
      done(cpus.empty() ? std::nullopt : std::optional(web::Response{.status = 404}));
    });
  }
  void inject(const Fault& /*fault*/) override {}
  void start(ProcessId /*process*/) override {}
  void kill(ProcessId /*process*/, bool /*power_loss*/) override {}
  void set_paused(ProcessId /*process*/, bool /*paused*/) override {}
  void change_disk(ProcessId /*replica*/, DiskChange /*change*/) override {}
  void move_to(const std::vector<int>& given) override { cpus = given; }
  Usage usage() override { return {}; }

  std::vector<int> cpus;
  std::map<std::string, int> lookups;
  int most_open = 0;

 private:
  Nanos delay_;
  TrueTime now_;
  std::multimap<TrueTime, std::function<void()>> tasks_;
  int open_ = 0;
};

// A thousand salvos have had no answer.
struct Backlog {
  explicit Backlog(Nanos delay) : registry(delay) {
    for (int i = 0; i < 1'000; ++i) {
      judge.record({"POST", "/api/v1/salvos",
                    R"({"routes": [{"destination": "x"}], "id": ")" + std::to_string(i) + "\"}"});
    }
  }

  const Plant plant = load_plant(FABRIC_SOURCE_DIR "/drills/plants/small.toml");
  Judge judge{plant, {}};
  SlowRegistry registry;
  Clients clients{plant, 1, registry, judge, nullptr, 200ms};
};

TEST(Lookups, GoAFewAtATimeAndAllAreMade) {
  Backlog backlog(10ms);
  EXPECT_EQ(ask_last_questions(backlog.plant, backlog.registry, backlog.clients), 0U);
  EXPECT_THAT(backlog.registry.lookups,
              testing::AllOf(testing::SizeIs(1'000), testing::Each(testing::Pair(testing::_, 1))));
  EXPECT_EQ(backlog.registry.most_open, 24);
}

TEST(Lookups, EndInBoundedTimeAndFailTheDrillIfSomeWereNotMade) {
  Backlog backlog(kRequestTimeout);
  backlog.clients.poll_destinations(1s);
  backlog.registry.run_until(TrueTime{30s});
  const std::size_t unasked = ask_last_questions(backlog.plant, backlog.registry, backlog.clients);
  EXPECT_LT(backlog.registry.now(), TrueTime{30s + 75s});
  EXPECT_THAT(unasked, testing::AllOf(testing::Gt(500U), testing::Lt(1'000U)));
  EXPECT_EQ(report_findings({}, {}, 1s, unasked).at("violations").at(0).at("kind"), "unasked");
}

TEST(Lookups, ThatASqueezedPlantLeavesUnansweredAreMadeAgainOnAllCpusAndStillFailTheDrill) {
  Backlog backlog(10ms);
  EXPECT_EQ(ask_last_questions(backlog.plant, backlog.registry, backlog.clients, {0, 1}), 1'000U);
  EXPECT_THAT(backlog.registry.cpus, testing::ElementsAre(0, 1));
  EXPECT_THAT(backlog.registry.lookups, testing::Each(testing::Pair(testing::_, 2)));
  EXPECT_EQ(backlog.clients.unanswered(), 0U);
}

TEST(Lookups, ThatAreAllAnsweredLeaveAPlantSqueezed) {
  Backlog backlog(10ms);
  backlog.registry.cpus = {0};
  EXPECT_EQ(ask_last_questions(backlog.plant, backlog.registry, backlog.clients, {0, 1}), 0U);
  EXPECT_THAT(backlog.registry.cpus, testing::ElementsAre(0));
}

TEST(Lookups, OfASalvoThatNeverSettlesGrowRare) {
  Backlog backlog(1ms);
  backlog.clients.poll_destinations(1s);
  backlog.registry.run_until(TrueTime{400s});
  EXPECT_THAT(backlog.registry.lookups.at("/api/v1/salvos/7"),
              testing::AllOf(testing::Gt(10), testing::Lt(30)));
}

}  // namespace
}  // namespace fabric::lab
