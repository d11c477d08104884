// The as-run log of a plant whose registry is recovered from a replica that had fallen behind.
#include "tests/web/editions/apply.h"

namespace fabric::test {
namespace {

class RecoveredLog : public Apply {
 protected:
  RecoveredLog()
      : Apply(R"(
    source = [{ name = "cam{1..3}" }]
    destination = [{ name = "mon1", node = "out1", route = "cam1", link_offset = "50ms" }]
  )") {}
};

TEST_F(RecoveredLog, ListsATakeOnceAsItPlayed) {
  const ProcessId stale = follower();
  const ProcessId other = leader();
  ASSERT_EQ(submit({.id = "cue", .frame = frame_in(2s), .routes = {route("mon1", "cam2")}})->outcome,
            Outcome::accepted);
  tap = [&](ProcessId from, ProcessId to, std::string_view) {
    const auto is_replica = [&](ProcessId id) { return std::ranges::count(plant.replicas, id) != 0; };
    return !is_replica(from) || !is_replica(to) || (from == stale) == (to == stale);
  };
  run(3s);
  ASSERT_EQ(verdict(await(take(other, "mon1", "cam3"))), "\"accepted\"");
  run(5s);
  ASSERT_EQ(verdict(await(send(stale, "POST", "/api/v1/admin/recover?confirm=0"))), "\"accepted\"");
  tap = nullptr;
  run(10s);
  const auto cues = [&](ProcessId replica, const std::string& query) {
    json::array found;
    const json::value lines = await(send(replica, "GET", "/api/v1/as-run" + query));
    for (const json::value& line : lines.as_array()) {
      if (line.at("salvo") == "cue" && line.at("level") == "video") found.push_back(line);
    }
    return found;
  };
  for (const ProcessId replica : plant.replicas) {
    const json::array lines = cues(replica, "");
    ASSERT_EQ(lines.size(), 1U);
    EXPECT_EQ(lines[0].at("result"), "cut");
    const std::string time(lines[0].at("time").as_string());
    EXPECT_EQ(cues(replica, "?since=" + time), lines);
    EXPECT_TRUE(cues(replica, "?until=" + time).empty());
  }
}

}  // namespace
}  // namespace fabric::test
