// The last row that the event stream has sent of a salvo is the one that the history holds.
#include "tests/registry/diagnosis/two_planes.h"
#include "web/api/changes.h"

namespace fabric::test {
namespace {

using testing::HasSubstr;

class Events : public TwoPlanes {
 protected:
  void follow(Nanos time) {
    for (Nanos left = time; left > 0ns; left -= 50ms) {
      const std::string events = changes_.advance(*status(process("reg3")));
      if (const std::size_t at = events.find(R"({"id":"cue")"); at != std::string::npos)
        rows.push_back(events.substr(at, events.find('}', events.find("results", at)) - at));
      run(50ms);
    }
  }

  void schedule_and_cancel_while_cut_off(Nanos due, Nanos cut_off) {
    follow(100ms);
    submit({.id = "cue", .frame = frame_in(due), .routes = {route("mon1", "cam2")}});
    follow(300ms);
    inject({.kind = FaultKind::partition, .targets = {process("out")}, .control_only = true}, cut_off);
    on(follower(),
       [&](LocalTime now) { registry(follower()).cancel(now, "cue", "ada", [](const auto&) {}); });
    follow(cut_off + 3s);
  }

  std::vector<std::string> rows;

 private:
  api::Changes changes_{std::make_shared<const api::Names>(plant)};
};

TEST_F(Events, TellHowACancelEnded) {
  schedule_and_cancel_while_cut_off(1h, 500ms);
  EXPECT_THAT(rows.back(), HasSubstr("\"cancelled\":1"));
  EXPECT_EQ(std::ranges::adjacent_find(rows), rows.end());
}

TEST_F(Events, TellThatACancelledTakeFiredAndWasPutBack) {
  schedule_and_cancel_while_cut_off(1500ms, 3s);
  EXPECT_THAT(rows.back(), HasSubstr("\"reverted\":1"));
}

TEST_F(Events, TakesThatOnlyWaitAreNotWrittenAgainForEachTick) {
  for (int cue = 0; cue < 1000; ++cue) {
    submit({.id = std::to_string(cue),
            .frame = frame_in(1h + 1s * cue),
            .routes = {route(fmt::format("mon{}", 1 + cue % 4), "cam2")}});
  }
  const auto now = status(follower());
  const auto cpu_time = [&](api::Changes& changes) {
    const std::clock_t began = std::clock();
    changes.advance(*now);
    return std::clock() - began;
  };
  std::vector<std::clock_t> firsts, nexts;
  for (int i = 0; i < 9; ++i) {
    api::Changes changes{std::make_shared<const api::Names>(plant)};
    firsts.push_back(cpu_time(changes));
    nexts.push_back(cpu_time(changes));
  }
  EXPECT_LT(2 * std::ranges::min(nexts), std::ranges::min(firsts));
}

}  // namespace
}  // namespace fabric::test
