#include <fcntl.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/signal_set.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/thread_pool.hpp>
#include <boost/asio/use_future.hpp>
#include <boost/json/serialize.hpp>
#include <list>

#include "http/client.h"
#include "lab/harness/processes.h"
#include "runtime/layout.h"
#include "runtime/mapping.h"
#include "runtime/priority.h"
#include "runtime/true_clock.h"

namespace fabric::lab {
namespace {

namespace asio = boost::asio;

constexpr Nanos kLongestLaunch = 120s;
constexpr Nanos kRetryAfter = 5ms;
constexpr std::size_t kDestinationsPerReader = 2'500;

class RealPlant final : public Harness {
 public:
  RealPlant(const Plant& plant, std::uint64_t seed, const RealOptions& options, Judge& judge)
      : plant_(plant), processes_(plant, options.keep), told_(plant.processes.size()) {
    signals_.async_wait([](const auto& error, int) {
      if (!error) throw std::runtime_error("interrupted");
    });
    processes_.launch(options, seed);
    while (!processes_.found()) {
      if (now() > launched_ + kLongestLaunch) throw std::runtime_error("the plant did not start in time");
      run_until(now() + 10ms);
    }
    runtime::adopt_time_anchor(processes_.dir());
    for (ProcessId id = 0; id < plant.processes.size(); ++id) {
      clients_.emplace_back(context_, processes_.url(id));
      if (!plant.processes[id].destinations.empty()) judge.attach(id, map_ring(id));
    }
    const auto needed = static_cast<unsigned>(1 + plant.destinations.size() / kDestinationsPerReader);
    judge.watch(runtime::true_now, options.readers != 0 ? options.readers : needed);
    runtime::run_in_real_time(runtime::Urgency::control);  // operators send on schedule
  }

  TrueTime launched() const override { return launched_; }
  TrueTime now() const override { return runtime::true_now(); }

  void at(TrueTime time, std::function<void()> task) override {
    auto timer = std::make_shared<asio::steady_timer>(context_, time - now());
    timer->async_wait([timer, task = std::move(task)](const auto&) { task(); });
  }

  void run_until(TrueTime time) override { context_.run_for(time - now()); }
  void aside(std::function<void()> work) override { asio::post(worker_, std::move(work)); }
  void flush() override { asio::post(worker_, asio::use_future).wait(); }

  void request(ProcessId to, web::Request request, OnResponse done) override {
    clients_[to].send(
        std::move(request),
        [done = std::move(done)](http::Result result) { done(std::move(result.response)); }, kRequestTimeout);
  }

  void inject(const Fault& fault) override {
    faults_.push_back(to_json(plant_, fault));
    for (ProcessId id = 0; id < plant_.processes.size(); ++id) tell(id);
  }

  void start(ProcessId process) override {
    processes_.start(process);
    tell(process);
  }

  // Only a simulation can drop unsynced writes: here the page cache survives.
  void kill(ProcessId process, bool /*power_loss*/) override {
    processes_.kill(process);
    told_[process] = {.life = told_[process].life + 1};
  }

  void set_paused(ProcessId process, bool paused) override { processes_.set_paused(process, paused); }
  void change_disk(ProcessId replica, DiskChange change) override { processes_.change_disk(replica, change); }
  std::vector<ProcessId> crashed() const override { return processes_.crashed(); }
  Usage usage() override { return processes_.usage(); }

 private:
  // How many of the faults one life of a process has been given.
  struct Told {
    std::uint64_t life = 0;
    std::size_t count = 0;
    bool busy = false;
  };

  Bytes map_ring(ProcessId node) {
    const auto path = runtime::ring_path(processes_.dir(), plant_.processes[node].name);
    const runtime::Descriptor file{
        runtime::checked(open(path.c_str(), O_RDWR), "cannot open " + path.string())};
    return rings_.emplace_back(std::filesystem::file_size(path), MAP_SHARED, file.get()).bytes();
  }

  // One request at a time keeps the faults in order. A process that is starting or paused is asked again.
  void tell(ProcessId process) {
    Told& told = told_[process];
    if (told.busy || told.count == faults_.size() || !processes_.alive(process)) return;
    told.busy = true;
    const boost::json::array news(faults_.begin() + static_cast<std::ptrdiff_t>(told.count), faults_.end());
    web::Request post{"POST", "/debug/faults", serialize(news), {{"content-type", "application/json"}}};
    request(process, std::move(post),
            [this, process, life = told.life, count = faults_.size()](auto response) {
              if (told_[process].life != life) return;
              if (response && response->status >= 300)
                throw std::runtime_error("a fault was refused: " + response->body);
              told_[process] = {.life = life, .count = response ? count : told_[process].count};
              at(now() + (response ? 0ns : kRetryAfter), [this, process] { tell(process); });
            });
  }

  const Plant& plant_;
  asio::io_context context_{1};
  asio::signal_set signals_{context_, SIGINT, SIGTERM};
  TrueTime launched_ = runtime::true_now();
  PlantProcesses processes_;
  std::vector<http::Client> clients_;
  std::list<runtime::Mapping> rings_;
  boost::json::array faults_;
  std::vector<Told> told_;
  asio::thread_pool worker_{1};
};

}  // namespace

std::unique_ptr<Harness> launch_plant(const Plant& plant, std::uint64_t seed, const RealOptions& options,
                                      Judge& judge) {
  return std::make_unique<RealPlant>(plant, seed, options, judge);
}

}  // namespace fabric::lab
