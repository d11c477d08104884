// The registry of ten Larkspurs under match-day traffic, on one machine. A TEST OF CONTROL ONLY: no media
// moves.
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <CLI/CLI.hpp>
#include <fstream>

#include "bench/surge/surge.h"
#include "control/catalog.h"
#include "host/runtime/layout.h"
#include "host/runtime/priority.h"
#include "host/security/issuing.h"
#include "plant/load.h"
#include "plant/record.h"

namespace fabric::surge {
namespace {

namespace fs = std::filesystem;
using Seconds = std::map<std::string, double>;  // of CPU time, by thread name

Seconds cpu_of(pid_t pid) {
  Seconds seconds;
  for (const auto& thread : fs::directory_iterator(fmt::format("/proc/{}/task", pid))) {
    std::string name;
    double ns = 0;
    std::ifstream(thread.path() / "comm") >> name;
    std::ifstream(thread.path() / "schedstat") >> ns;
    const bool known =
        name == "control" || name == "writer" || name == "disk" || name == "http" || name == "forked";
    seconds[thread.path().filename() == std::to_string(pid) ? "main" : known ? name : "other"] += ns / 1e9;
  }
  return seconds;
}

std::string spread(std::vector<Nanos> times) {
  if (times.empty()) return "none";
  std::ranges::sort(times);
  return fmt::format("{:.0f}/{:.0f}/{:.0f}", times[times.size() / 2] / 1.0ms,
                     times[times.size() * 99 / 100] / 1.0ms, times.back() / 1.0ms);
}

void print_row(std::string_view title, std::span<const lab::TimedSalvo> salvos,
               std::span<const Answered> answers) {
  std::vector<Nanos> replies, small, big, refusals;
  std::size_t resent = 0;
  for (std::size_t i = 0; i < salvos.size(); ++i) {
    const Answered& answer = answers[i];
    resent += answer.sendings - 1;
    if (answer.status >= 300) refusals.push_back(answer.reply);
    if (answer.status == 0 || answer.status >= 300) continue;
    replies.push_back(answer.reply);
    (salvos[i].big ? big : small).push_back(answer.cut);
  }
  fmt::print("{:>6} {:>8} {:>6} {:>7} {:>7} {:>15} {:>15} {:>15} {:>15}\n", title, salvos.size(), resent,
             refusals.size(), salvos.size() - replies.size() - refusals.size(), spread(replies),
             spread(small), spread(big), spread(refusals));
}

void print_rows(std::span<const lab::TimedSalvo> salvos, std::span<const Answered> answers) {
  fmt::print("{:>6} {:>8} {:>6} {:>7} {:>7} {:>15} {:>15} {:>15} {:>15}  (ms: median/p99/worst)\n", "second",
             "requests", "resent", "refused", "unknown", "reply", "small cut", "big cut", "refusal");
  for (std::size_t from = 0, to = 0; from < salvos.size(); from = to) {
    const auto second = salvos[from].at / 1s;
    while (to < salvos.size() && salvos[to].at / 1s == second) ++to;
    print_row(std::to_string(second), salvos.subspan(from, to - from), answers.subspan(from, to - from));
  }
  print_row("all", salvos, answers);
}

void print(const std::vector<lab::TimedSalvo>& salvos, const Results& results) {
  print_rows(salvos, results.answers);
  std::size_t routes = 0;
  std::size_t unaccepted = 0;
  for (std::size_t i = 0; i < salvos.size(); ++i) {
    routes += salvos[i].routes;
    const int status = results.answers[i].status;
    unaccepted += status == 0 || status >= 300 ? salvos[i].routes : 0;
  }
  fmt::print("{} of {} takes missed a frame\n", results.missed, routes);
  fmt::print("{:.3f}% of takes failed, by missing or by not being accepted\n",
             100.0 * static_cast<double>(results.missed + unaccepted) / static_cast<double>(routes));
  for (const std::string& line : results.costs) fmt::print("{}\n", line);
}

std::string counters_of(const Setting& setting, ProcessId replica) {
  http::BlockingClient client(
      runtime::PortLayout(setting.plant, setting.base_port).url(setting.plant, replica, true),
      launch::access_as(security::Rank::viewer, setting.credentials));
  std::istringstream lines(client.send({"GET", "/metrics"}).response.value_or(web::Response{}).body);
  std::string text;
  for (std::string line; std::getline(lines, line);) {
    for (const std::string name : {"entries_late", "takes_renamed", "requests_shed", "log_elections",
                                   "log_snapshots_built", "longest_turn_ms", "longest_write_ms"}) {
      if (line.starts_with("fabric_" + name))
        text += fmt::format(" {}{}", name, line.substr(line.rfind(' ')));
    }
  }
  return text;
}

pid_t fork_replica(const Setting& setting, ProcessId self, const std::vector<int>& cpus) {
  const pid_t pid = fork();
  if (pid != 0) return pid;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  cpu_set_t set{};
  for (const int cpu : cpus) CPU_SET(cpu, &set);
  if (!cpus.empty()) sched_setaffinity(0, sizeof set, &set);
  run_replica(setting, self);
}

Results run(const Setting& setting, const std::vector<lab::TimedSalvo>& salvos, int cpus_each) {
  std::vector<pid_t> pids;
  int next_cpu = 0;
  for (const ProcessId replica : setting.plant.replicas) {
    std::vector<int> cpus(cpus_each);
    for (int& cpu : cpus) cpu = next_cpu++;
    pids.push_back(fork_replica(setting, replica, cpus));
  }
  runtime::run_in_real_time(runtime::Urgency::control);
  const Crowd crowd(setting);
  do std::this_thread::sleep_for(1s);
  while (!crowd.playing());
  std::this_thread::sleep_for(1s);  // for every node's first full report

  for (const ProcessId replica : setting.plant.replicas)
    counters_of(setting, replica);  // forgets the longest
  std::vector<Seconds> before;
  Results results{.answers = operate(setting, salvos, [&] {
                    fmt::print(stderr, "traffic starts; the replicas are {}\n", fmt::join(pids, ","));
                    for (const pid_t pid : pids) before.push_back(cpu_of(pid));
                  })};
  results.missed = crowd.missed();
  for (std::size_t i = 0; i < pids.size(); ++i) {
    std::string& line = results.costs.emplace_back("CPU seconds:");
    for (const auto& [thread, seconds] : cpu_of(pids[i]))
      line += fmt::format(" {} {:.2f}", thread, seconds - before[i][thread]);
    line += ";" + counters_of(setting, setting.plant.replicas[i]);
  }
  for (const pid_t pid : pids) kill(pid, SIGKILL);
  for (const pid_t pid : pids) waitpid(pid, nullptr, 0);
  return results;
}

}  // namespace
}  // namespace fabric::surge

int main(int argc, char** argv) {
  using namespace fabric;
  std::string file = FABRIC_SOURCE_DIR "/plants/ten-larkspurs.toml";
  lab::WorkloadSpec traffic{.changes_per_s = 6000, .salvo_interval = 200ms};
  int seconds = 15;
  int cpus = 0;
  bool model = false;
  std::size_t watchers = 0;
  std::uint64_t seed = 1;
  std::uint16_t base_port = 20'000;
  CLI::App app("The registry alone, under a large plant's traffic");
  app.add_option("--plant", file);
  app.add_option("--seconds", seconds);
  app.add_option("--seed", seed);
  app.add_option("--base-port", base_port);
  app.add_option("--changes", traffic.changes_per_s, "Route changes a second, on average");
  app.add_option("--surge", traffic.surge_factor, "How many times as fast small salvos come, for one second");
  app.add_option("--watchers", watchers,
                 "Status clients that each list one node's destinations every second");
  app.add_option("--cpus", cpus, "Keep each replica to this many CPUs");
  app.add_flag("--model", model,
               "On one thread in virtual time, where only the replicas' main threads take time");
  CLI11_PARSE(app, argc, argv);

  spdlog::set_level(spdlog::level::err);
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
  Plant plant = load_plant(file, seed);
  for (Process& process : plant.processes) process.clock = {};
  plant.edition.first_catalog = first_catalog_digest(plant);  // once, for all the stand-ins
  plant.edition.first_fingerprint = fingerprint(plant);
  const auto salvos = lab::make_workload(plant, traffic, 1s * seconds, seed);
  if (model) {
    surge::print(salvos, surge::run_model(plant, salvos));
    return 0;
  }
  const auto dir = std::filesystem::temp_directory_path() / fmt::format("fabric-surge-{}", getpid());
  std::filesystem::create_directory(dir);
  security::create_credentials(plant, dir / "credentials");
  const surge::Setting setting{std::move(plant), dir, base_port, security::Credentials(dir / "credentials"),
                               watchers};
  surge::print(salvos, surge::run(setting, salvos, cpus));
  std::filesystem::remove_all(dir);
}
