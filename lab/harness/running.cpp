// One host's part of a plant that something else has started, and that this program cannot harm.
#include <boost/json/value_to.hpp>
#include <deque>
#include <map>

#include "app/launch/access.h"
#include "app/launch/edition.h"
#include "host/faults/json_fields.h"
#include "host/runtime/layout.h"
#include "host/runtime/true_clock.h"
#include "lab/harness/company.h"
#include "lab/harness/files.h"
#include "lab/harness/real_time.h"
#include "lab/harness/usage.h"

namespace fabric::lab {
namespace {

// The seed draws the first routes, so with another every output would seem to show the wrong source.
void check_started_for_drill(const std::vector<std::string>& argv, std::uint64_t seed) {
  const std::array<std::string, 2> same_seed{"--seed", std::to_string(seed)};
  const bool seeded = std::search(argv.begin(), argv.end(), same_seed.begin(), same_seed.end()) != argv.end();
  if (!seeded || std::ranges::count(argv, "--test-signal") == 0) {
    throw std::invalid_argument("start the plant with --test-signal --seed " + same_seed[1]);
  }
}

class RunningPlant final : public RealTime {
 public:
  RunningPlant(const Plant& plant, std::uint64_t seed, const RunningOptions& options, Judge& judge)
      : plant_(plant) {
    if (!options.dir.empty()) adopt(options.dir, seed);
    const auto credentials = launch::credentials_for(plant, plant.replicas, options.credentials);
    const http::Access access = launch::access_as(security::Rank::admin, credentials);
    Plant placed = plant;
    if (!options.dir.empty())
      launch::inherit_ports(placed, launch::read_kept_edition(options.dir), options.base_port);
    const runtime::PortLayout layout(placed, options.base_port);
    for (ProcessId id = 0; id < plant.processes.size(); ++id) {
      connect(layout.url(plant, id, credentials.has_value()), access);
    }
    watch(plant, options.dir, 0, judge);
  }

  // Past the limit a request waits its turn, which counts toward its take. It would otherwise open a
  // connection, and with credentials this one thread would spend a whole surge shaking hands.
  void request(ProcessId to, web::Request request, OnResponse done) override {
    keep_to_region(plant_, request);
    Queue& queue = queues_[to];
    queue.waiting.push_back({to, std::move(request), std::move(done)});
    send_from(queue);
  }

  void inject(const Fault& /*fault*/) override { refuse(); }
  void start(ProcessId /*process*/) override { refuse(); }
  void kill(ProcessId /*process*/, bool /*power_loss*/) override { refuse(); }
  void set_paused(ProcessId /*process*/, bool /*paused*/) override { refuse(); }
  void change_disk(ProcessId /*replica*/, DiskChange /*change*/) override { refuse(); }

  Usage usage() override {
    Usage total;
    for (auto& [pid, seconds] : cpu_seconds_) {
      Usage one = usage_of(pid);
      one.cpu_seconds = seconds = std::max(seconds, one.cpu_seconds);
      total += one;
    }
    return total;
  }

 private:
  struct ForwardedRequest {
    ProcessId to;
    web::Request request;
    OnResponse done;
  };

  struct Queue {
    std::size_t room = kWitnessConnections;  // for more open requests
    std::deque<ForwardedRequest> waiting;
  };

  void adopt(const std::filesystem::path& dir, std::uint64_t seed) {
    const auto listing = parse_json(read_file(dir / "plant.json"));
    for (const auto& entry : listing.at("processes").as_array()) {
      check_started_for_drill(value_to<std::vector<std::string>>(entry.at("argv")), seed);
      cpu_seconds_[value_to<pid_t>(entry.at("pid"))] = 0;
    }
    runtime::adopt_time_anchor(dir);
  }

  void send_from(Queue& queue) {
    for (; !queue.waiting.empty() && queue.room > 0; queue.waiting.pop_front()) {
      ForwardedRequest& next = queue.waiting.front();
      --queue.room;
      RealTime::request(next.to, std::move(next.request),
                        [this, &queue, done = std::move(next.done)](auto response) {
                          ++queue.room;
                          send_from(queue);
                          done(std::move(response));
                        });
    }
  }

  static void refuse() { throw std::invalid_argument("a witness injects no faults"); }

  const Plant& plant_;
  std::map<pid_t, double> cpu_seconds_;  // as last read, so that a process that ends takes none back
  std::map<ProcessId, Queue> queues_;
};

}  // namespace

std::unique_ptr<Harness> join_plant(const Plant& plant, std::uint64_t seed, const RunningOptions& options,
                                    Judge& judge) {
  return std::make_unique<RunningPlant>(plant, seed, options, judge);
}

}  // namespace fabric::lab
