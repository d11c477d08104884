#include "tests/app/launch/plant_fixture.h"

namespace fabric {
namespace {

using UpInChassis = SmallPlant;

TEST_F(UpInChassis, PlaysAndSwitchesAndComesBackWholeAfterACrash) {
  boost::process::child& supervisor = play({"--chassis", "--restart"});
  const pid_t first = pid_of("hub");
  EXPECT_EQ(pid_of("out"), first);
  EXPECT_NE(pid_of("reg1"), first);
  ASSERT_TRUE(switches_to("cam2"));
  EXPECT_THAT(contents(runtime::log_path(dir, "chassis")), HasSubstr("[out]"));

  EXPECT_NE(finish(start({"restart", "out", "--dir", dir})), 0);
  EXPECT_THAT(output(), HasSubstr("in a process of its own"));

  kill(first, SIGKILL);
  ASSERT_TRUE(eventually([&] {
    processes = boost::json::parse(contents(listing)).at("processes").as_array();
    return pid_of("hub") != first;
  }));
  EXPECT_EQ(pid_of("out"), pid_of("hub"));
  EXPECT_THAT(output(), HasSubstr("hub, with its chassis"));
  EXPECT_TRUE(switches_to("cam1"));
  EXPECT_EQ(finish(supervisor, SIGINT), 0);
}

TEST_F(UpInChassis, NamesWhatCannotBeACard) {
  for (const auto& [names, cause] : {std::pair{"hub,reg1", "reg1 is a replica"},
                                     {"hub,hub", "hub is named twice"},
                                     {"hub,nobody", "nobody"}}) {
    EXPECT_NE(finish(start({"chassis", plant_file, "--dir", dir, "--names", names})), 0);
    EXPECT_THAT(output(), HasSubstr(cause));
  }
}

}  // namespace
}  // namespace fabric
