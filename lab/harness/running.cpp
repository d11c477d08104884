// One host's part of a plant that something else has started, and that this program cannot harm.
#include <boost/json/value_to.hpp>

#include "faults/json_fields.h"
#include "lab/harness/files.h"
#include "lab/harness/real_time.h"
#include "lab/harness/usage.h"
#include "launch/access.h"
#include "runtime/layout.h"
#include "runtime/true_clock.h"

namespace fabric::lab {
namespace {

class RunningPlant final : public RealTime {
 public:
  RunningPlant(const Plant& plant, const RunningOptions& options, Judge& judge) {
    const auto listing = parse_json(read_file(options.dir / "plant.json"));
    for (const auto& entry : listing.at("processes").as_array())
      pids_.push_back(value_to<pid_t>(entry.at("pid")));
    runtime::adopt_time_anchor(options.dir);

    const auto credentials = launch::credentials_for(plant, plant.replicas, options.credentials);
    const http::Access access = launch::access_as(security::Rank::admin, credentials);
    const runtime::PortLayout layout(plant, options.base_port);
    for (ProcessId id = 0; id < plant.processes.size(); ++id) {
      connect(layout.url(plant, id, credentials.has_value()), access);
    }
    watch(plant, options.dir, 0, judge);
  }

  void inject(const Fault& /*fault*/) override { refuse(); }
  void start(ProcessId /*process*/) override { refuse(); }
  void kill(ProcessId /*process*/, bool /*power_loss*/) override { refuse(); }
  void set_paused(ProcessId /*process*/, bool /*paused*/) override { refuse(); }
  void change_disk(ProcessId /*replica*/, DiskChange /*change*/) override { refuse(); }

  Usage usage() override {
    Usage total;
    for (const pid_t pid : pids_) total += usage_of(pid);
    return total;
  }

 private:
  static void refuse() { throw std::invalid_argument("a witness injects no faults"); }

  std::vector<pid_t> pids_;
};

}  // namespace

std::unique_ptr<Harness> join_plant(const Plant& plant, const RunningOptions& options, Judge& judge) {
  return std::make_unique<RunningPlant>(plant, options, judge);
}

}  // namespace fabric::lab
