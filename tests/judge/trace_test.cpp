// What the judge writes out must be enough to trace a charge.
#include <boost/json.hpp>
#include <filesystem>
#include <fstream>

#include "tests/judge/stage.h"

namespace fabric::lab {
namespace {

std::vector<boost::json::value> lines_of(const std::filesystem::path& file) {
  std::vector<boost::json::value> lines;
  std::ifstream in(file);
  for (std::string line; std::getline(in, line);) lines.push_back(boost::json::parse(line));
  return lines;
}

TEST(Trace, HoldsEveryRequestAndCutAndAllThatIsKnownOfAnAccusedDestination) {
  std::string name = std::filesystem::temp_directory_path() / "fabric-trace-XXXXXX";
  ASSERT_NE(mkdtemp(name.data()), nullptr);
  const std::filesystem::path folder = name;
  Stage stage({.strict = false});
  stage.judge().trace_to(folder);
  stage.judge().note_host_stalls({{stage.due(1), stage.due(2)}});
  stage.post("lost", 10, "accepted", 10, {{"mon1", "cam3"}});
  stage.post("good", 10, "accepted", 10, {{"mon2", "cam2"}});
  stage.status(100, "degraded", "cam3", "both", "pending");
  stage.play(400, [](Shot& shot) {
    if (shot.destination == "mon2" && shot.number == 10) shot.show("cam2");
    if (shot.number == 50) lose(shot);
  });
  ASSERT_THAT(kinds(stage.finish()), testing::Contains("lost_change"));
  const auto requests = lines_of(folder / "requests.jsonl");
  const auto outputs = lines_of(folder / "outputs.jsonl");
  const auto host = lines_of(folder / "host.json");
  std::filesystem::remove_all(folder);

  ASSERT_EQ(requests.size(), 3U);
  EXPECT_TRUE(requests[0].at("body").as_string().find("cam3") != boost::json::string::npos);
  EXPECT_EQ(requests[0].at("reply").as_string(), stage.reply("lost", "accepted", 10, {{"mon1", "cam3"}}));
  ASSERT_EQ(outputs.size(), 3U);
  EXPECT_EQ(outputs[0].at_pointer("/takes/0/salvo"), "lost");
  EXPECT_EQ(outputs[0].at_pointer("/takes/0/fired"), nullptr);
  EXPECT_EQ(outputs[0].at_pointer("/runs/1/flaw"), "marked_missing");
  EXPECT_EQ(outputs[0].at_pointer("/statuses/0/status"), "degraded");
  EXPECT_EQ(outputs[1].at_pointer("/runs/1/frame"), stage.absolute(10));
  EXPECT_EQ(outputs[1].at_pointer("/runs/1/cut_to/0"), "the video of \"cam2\"");
  EXPECT_EQ(host.at(0).at_pointer("/stalls/0/0"), epoch_ns(stage.due(1)));
}

}  // namespace
}  // namespace fabric::lab
