#include <fmt/format.h>

#include "host/runtime/pin.h"
#include "host/runtime/udp_socket.h"
#include "tests/app/launch/plant_fixture.h"

namespace fabric {
namespace {

using Up = SmallPlant;

// An orphan may stay a zombie, which has no command line.
bool gone(pid_t pid) { return contents("/proc/" + std::to_string(pid) + "/cmdline").empty(); }

std::vector<pid_t> threads_of(pid_t pid) {
  std::vector<pid_t> threads;
  for (const auto& task : fs::directory_iterator(fmt::format("/proc/{}/task", pid)))
    threads.push_back(std::stoi(task.path().filename()));
  return threads;
}

TEST_F(Up, StopsCleanlyAndResumesTheStoredRoutes) {
  boost::process::child& first = play();
  EXPECT_EQ(processes.size(), plant.processes.size());
  ASSERT_TRUE(shows("cam1"));
  ASSERT_TRUE(switches_to("cam2"));
  const fs::path memory = fs::read_symlink(runtime::ring_path(dir, "out"));
  EXPECT_TRUE(fs::exists(memory));

  kill(pid_of("hub"), SIGSTOP);
  EXPECT_EQ(finish(first, SIGINT), 0);
  EXPECT_THAT(output(), HasSubstr("Console: " + std::string(listed("reg1").at("url").as_string())));
  EXPECT_TRUE(gone(pid_of("hub")));
  EXPECT_FALSE(fs::exists(memory));
  EXPECT_FALSE(fs::exists(listing));

  play();
  EXPECT_TRUE(shows("cam2"));
}

TEST_F(Up, StopsByItselfWhenAsked) {
  EXPECT_EQ(finish(up({"--for", "0.2"})), 0);
  EXPECT_THAT(output(), HasSubstr("is playing"));
}

TEST_F(Up, DoesNotWaitForASpareInput) {
  std::string toml = contents(plant_file);
  toml.insert(toml.find("node = \"in\""), "spare = true, ");
  std::ofstream(plant_file) << toml;
  EXPECT_EQ(finish(up({"--for", "0.01"})), 0);
  EXPECT_THAT(output(), testing::Not(HasSubstr("Not every destination plays")));
}

TEST_F(Up, LeavesNothingBehindWhenKilled) {
  boost::process::child& supervisor = play();
  const fs::path memory = fs::read_symlink(runtime::ring_path(dir, "out"));
  kill(pid_of("hub"), SIGSTOP);
  finish(supervisor, SIGKILL);
  for (const Process& process : plant.processes)
    EXPECT_TRUE(eventually([&] { return gone(pid_of(process.name)); }));
  EXPECT_TRUE(eventually([&] { return !fs::exists(memory) && !fs::exists(listing); }));
}

TEST_F(Up, ProcessesSurviveAPauseAndStartAgainFromTheirArguments) {
  play();
  for (const Process& process : plant.processes) kill(pid_of(process.name), SIGSTOP);
  std::this_thread::sleep_for(300ms);
  for (const Process& process : plant.processes) kill(pid_of(process.name), SIGCONT);

  for (const char* name : {"out", "hub", "reg2"}) {
    kill(pid_of(name), SIGKILL);
    ASSERT_TRUE(eventually([&] { return kill(pid_of(name), 0) != 0; }));
    const Words argv = boost::json::value_to<Words>(listed(name).at("argv"));
    EXPECT_TRUE(fs::equivalent(argv.front(), FABRIC_PROGRAM));
    start({argv.begin() + 1, argv.end()});
  }
  EXPECT_TRUE(switches_to("cam2"));
}

// At this tick the estimate is over a core, and there is one CPU.
TEST_F(Up, WarnsOfACrowdedHostAndKeepsMediaOutOfRealTime) {
  write_plant("tick = '0.1ms'");
  const std::vector<int> cpus = runtime::allowed_cpus();
  runtime::keep_to(std::span(cpus).first(1));
  const pid_t launcher = up().id();
  runtime::keep_to(cpus);

  ASSERT_TRUE(eventually([&] { return output().find("and this one has 1.") != std::string::npos; }));
  EXPECT_THAT(output(), HasSubstr("and this one has 1. Routers and nodes get no real-time priority"));

  // One CPU may never carry it. Once it has the others too it must play, still with no priority.
  cpu_set_t all{};
  for (const int cpu : cpus) CPU_SET(cpu, &all);
  ASSERT_TRUE(eventually([&] {
    std::ifstream children(fmt::format("/proc/{0}/task/{0}/children", launcher));
    for (pid_t pid = 0; children >> pid;) {
      for (const pid_t thread : threads_of(pid)) sched_setaffinity(thread, sizeof all, &all);
    }
    return fs::exists(listing);
  }));
  processes = boost::json::parse(contents(listing)).at("processes").as_array();
  EXPECT_TRUE(switches_to("cam2"));
  for (const char* name : {"hub", "in", "out"}) {
    for (const pid_t thread : threads_of(pid_of(name))) EXPECT_EQ(sched_getscheduler(thread), SCHED_OTHER);
  }
  EXPECT_THAT(serialize(listed("reg1").at("argv")), testing::Not(HasSubstr("--no-real-time")));
}

TEST_F(Up, NamesAPortInUse) {
  const runtime::UdpSocket squatter(runtime::Address("127.0.0.1", base_port + 4));
  EXPECT_EQ(finish(up()), 1);
  EXPECT_THAT(output(), HasSubstr(std::to_string(base_port + 4) + ": Address already in use"));
}

TEST_F(Up, NamesAProcessThatFailsToStart) {
  fs::create_directories(runtime::ring_path(dir, "out") / "in the way");
  EXPECT_EQ(finish(up()), 1);
  EXPECT_THAT(output(), HasSubstr("out ended (exit code 1)"));
  EXPECT_THAT(output(), HasSubstr("Directory not empty"));
}

TEST_F(Up, LeavesARunningPlantsFolderAlone) {
  play();
  EXPECT_EQ(finish(up()), 1);
  EXPECT_THAT(output(), HasSubstr("already running"));
  EXPECT_TRUE(fs::exists(listing) && fs::exists(runtime::ring_path(dir, "out")));
}

TEST_F(Up, FaultsAreTakenOnlyWhereThePlantAllowsThem) {
  const web::Request cut{"POST", "/debug/faults", R"({"kind": "link_cut", "target": "in"})"};
  boost::process::child& strict = play();
  EXPECT_EQ(ask("hub", cut).status, 403);
  finish(strict, SIGTERM);

  write_plant("allow_faults = true");
  play();
  EXPECT_EQ(ask("hub", {"POST", cut.target, "{"}).status, 400);
  EXPECT_EQ(ask("hub", {"POST", cut.target, cut.body, {{"origin", "http://example.com"}}}).status, 403);
  EXPECT_EQ(ask("hub", cut).status, 200);
  EXPECT_TRUE(eventually([&] {
    return ask("reg1", {"GET", "/api/v1/destinations"}).body.find("\"live\"") == std::string::npos;
  }));
}

}  // namespace
}  // namespace fabric
