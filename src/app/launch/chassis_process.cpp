#include "app/launch/chassis_process.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <latch>
#include <semaphore>

#include "app/launch/edition.h"
#include "app/launch/logging.h"
#include "app/launch/placement.h"
#include "app/launch/signals.h"
#include "app/launch/succession.h"
#include "host/runtime/hot_code.h"
#include "host/runtime/huge_pages.h"
#include "host/runtime/loop.h"
#include "host/runtime/priority.h"
#include "host/runtime/resident.h"
#include "host/runtime/true_clock.h"
#include "plant/names.h"
#include "web/console/crash.h"

namespace fabric::launch {
namespace {

constexpr int kFilesForACard = 64;

struct Fitting {
  std::vector<ProcessOptions> cards;
  std::vector<std::size_t> lane_of;      // by card
  std::vector<std::size_t> media_bytes;  // likewise
  bool real_time = false;
};

ProcessId find_card(const Plant& plant, const std::string& name) {
  const auto found = plant.process_ids.find(name);
  if (found == plant.process_ids.end())
    throw std::invalid_argument(unknown_name("process", name, plant.process_ids));
  if (plant.processes[found->second].role == Role::registry)
    throw std::invalid_argument(fmt::format("{} is a replica, which needs a process of its own", name));
  return found->second;
}

Fitting fit(const ChassisOptions& options) {
  const std::shared_ptr<const Plant> plant = starting_edition(options.plant, true);
  const Estimate estimated = estimate(*plant, !options.plant.no_shared_memory, options.plant.udp_links);
  Fitting fitting;
  std::vector<ProcessId> ids;
  for (const std::string& name : options.names) {
    const ProcessId id = ids.emplace_back(find_card(*plant, name));
    if (std::ranges::count(ids, id) > 1) throw std::invalid_argument(name + " is named twice");
    fitting.cards.push_back({.plant = options.plant,
                             .role = plant->processes[id].role,
                             .name = name,
                             .real_time = options.real_time,
                             .free_cpu = options.free_cpu});
    fitting.media_bytes.push_back(static_cast<std::size_t>(estimated.memory[id]));
    fitting.real_time |= options.real_time && !routes_between_hosts(*plant, id);
  }
  fitting.lane_of = lanes_for(*plant, estimated, ids, runtime::allowed_cpus().size());
  return fitting;
}

// Each card has a thread on whose stack it lives, and which otherwise only waits for its end.
class Cards {
 public:
  Cards(const Fitting& fitting, runtime::Chassis& chassis, runtime::CardPages& memory, Origin& origin)
      : chassis_(chassis),
        memory_(memory),
        origin_(origin),
        starting_(std::ssize(runtime::allowed_cpus())),
        started_(std::ssize(fitting.cards)) {
    for (std::size_t card = 0; card < fitting.cards.size(); ++card)
      ends_.push_back(
          std::async(std::launch::async, &Cards::live, this, std::cref(fitting.cards[card]), card));
  }

  void await_start() const { started_.wait(); }

  // Whether any stopped in order to start again.
  bool await_end() {
    for (const std::future<bool>& end : ends_) end.wait();
    bool moves = false;
    for (std::future<bool>& end : ends_) moves |= end.get();
    return moves;
  }

 private:
  // Every card hears a signal, since none takes it.
  static void stop_all() { kill(getpid(), SIGTERM); }

  bool live(const ProcessOptions& options, std::size_t card) {
    const auto work_for_it = [&] {
      log_name = options.name;
      memory_.use(card);
    };
    work_for_it();
    starting_.acquire();  // a few at a time, since each loads the whole plant for a moment
    std::once_flag once;
    const auto make_way = [&] {
      std::call_once(once, [this] {
        starting_.release();
        started_.count_down();
      });
    };
    try {
      const bool moves = run_card(options, origin_, [&](runtime::Loop& loop, Machine& machine) {
        make_way();
        loop.run(machine, chassis_, card, work_for_it);
      });
      make_way();
      if (moves) stop_all();
      return moves;
    } catch (const std::exception& error) {
      make_way();
      stop_all();
      throw std::runtime_error(fmt::format("{}: {}", options.name, error.what()));
    }
  }

  runtime::Chassis& chassis_;
  runtime::CardPages& memory_;
  Origin& origin_;
  std::counting_semaphore<> starting_;
  std::latch started_;
  std::vector<std::future<bool>> ends_;
};

bool run_cards(const ChassisOptions& options, Origin& origin) {
  block_stop_signals();
  const ProcessLog process_log(kChassis, options.plant.json);
  console::shares_its_process = true;
  const std::vector<int> cpus = runtime::allowed_cpus();
  if (options.free_cpu) runtime::keep_off(*options.free_cpu);
  const Fitting fitting = fit(options);
  raise_file_limit(kFilesForACard * static_cast<int>(fitting.cards.size()));
  runtime::adopt_time_anchor(options.plant.dir);
  runtime::gather_hot_code();
  runtime::keep_heap_still();
  runtime::CardPages media_memory(fitting.media_bytes);
  if (fitting.real_time) runtime::run_in_real_time(runtime::Urgency::media);
  runtime::Chassis chassis(fitting.lane_of);
  runtime::run_in_turn();
  runtime::keep_self_to(cpus);
  Cards cards(fitting, chassis, media_memory, origin);
  cards.await_start();
  if (fitting.real_time) runtime::run_in_real_time(runtime::Urgency::control);  // it takes the lanes' locks
  runtime::trim_heap();
  media_memory.make_ready();
  runtime::run_in_turn();
  spdlog::info("{} cards run on {} lanes", fitting.cards.size(), std::ranges::max(fitting.lane_of) + 1);
  return cards.await_end();
}

}  // namespace

int run_chassis(const ChassisOptions& options) {
  Origin origin;
  if (!run_cards(options, origin)) return 0;
  // The signal that stopped the cards would otherwise stop their next start too.
  const sigset_t stop_signals = block_stop_signals();
  const timespec at_once{};
  sigtimedwait(&stop_signals, nullptr, &at_once);
  start_again(std::move(origin));
}

}  // namespace fabric::launch
