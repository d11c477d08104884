#include "host/runtime/loop.h"

#include <spdlog/spdlog.h>
#include <sys/prctl.h>

#include <boost/asio/post.hpp>
#include <random>

#include "host/runtime/polite_tls.h"
#include "host/runtime/priority.h"
#include "host/runtime/shared_memory.h"
#include "host/runtime/timing.h"
#include "host/runtime/true_clock.h"
#include "plant/networks.h"

namespace fabric::runtime {
namespace {

constexpr Nanos kLongestSleep = 1s;
constexpr Nanos kShortestSleep = 20us;  // a call that returns sooner has kept the CPU
constexpr Nanos kLongestRun = 500us;
constexpr Nanos kLull = 250us;

// Not from the plant's seed: a restarted process must not repeat its nonces.
std::uint64_t fresh_seed() {
  std::random_device device;
  return std::uint64_t{device()} << 32 | device();
}

}  // namespace

Loop::Loop(const Plant& plant, ProcessId self, const LoopOptions& options)
    : self_(self),
      process_count_(plant.processes.size()),
      process_(plant.processes[self]),
      base_port_(options.base_port),
      disk_cpu_(options.disk_cpu),
      dir_(options.dir),
      layout_(plant, options.base_port),
      oscillator_(process_.clock, options.plant_start, Dice(options.seed, self).next()),
      faults_(plant, self, options.seed),
      links_(plant, self, layout_, faults_, options.credentials ? options.credentials->link_key() : "",
             options.identity),
      shards_(links_, oscillator_, footing_),
      edges_(process_, plant.dscp, rtp_source_port(plant, layout_, self)),
      metronomes_(oscillator_, footing_),
      inbox_(plant, self, faults_, mailbox_),
      detour_(
          plant, self, options.credentials ? polite(security::control_tls(*options.credentials)) : nullptr,
          mailbox_, [this](std::function<void()> task) { network_.post(std::move(task)); },
          true_now() + timing::kFirstDial),
      network_(plant, self, layout_, detour_.tls(), std::bind_front(&ControlInbox::accept, &inbox_),
               &detour_),
      lull_(kLull),
      dice_(fresh_seed()),
      occupancy_(options.dir, self, process_count_) {
  warn_of_absent_addresses(process_);
  if (options.kernel_forwarding && process_.role == Role::router)
    kernel_.emplace(self, *this, links_, faults_).take_edition(plant);
  sleeper_.watch(mailbox_.bell(), Sleeper::bell);
  if (options.shared_memory)
    sleeper_.watch(links_.use_pipes(plant, self, layout_, mailbox_.bell(), options.udp_links),
                   Sleeper::neighbours);
  if (rehearsing_) shards_.open();  // those that the running node has
  watch_sockets();
}

void Loop::take_edition(const Plant& plant) {
  links_.take_edition(plant, self_, PortLayout(plant, base_port_));
  shards_.take_edition();
  faults_.take_edition(plant);
  if (kernel_) kernel_->take_edition(plant);
  inbox_.take_edition(plant);
  detour_.take_edition(plant);
  network_.take_edition(plant, PortLayout(plant, base_port_));
  watch_sockets();
}

void Loop::watch_sockets() {
  std::vector<int> descriptors = links_.urgent_descriptors();
  if (shards_.urgent_descriptor() >= 0) descriptors.push_back(shards_.urgent_descriptor());
  sleeper_.watch_sockets(std::move(descriptors));
}

// It waits for a wake-up that comes anyway.
void Loop::tend_sockets(TrueTime now) {
  tend_at_ = now + 1s;
  links_.tend(now);
  if (links_.lines().tend(now)) {
    sleeper_.watch_sockets({});
    links_.lines().redial(now);
    watch_sockets();
  }
  if (kernel_) kernel_->tend();
  shards_.tend(now);
  edges_.tend(now);
  if (buffers_.limit_is_low())
    buffers_.note(now, links_.overflows() + shards_.counts().overflows + edges_.overflows());
  if (interfaces_ && tenure::on_air()) {
    const auto numbers = std::make_shared<std::optional<InterfaceNumbers>>();
    aside([this, numbers] { *numbers = interface_numbers(process_); },
          [this, numbers](LocalTime) { follow_interfaces(numbers->value_or(*interfaces_)); });
  }
  if (!edges_.sends_afar()) return;
  const auto planes = std::make_shared<Unplugged>();
  aside([this, planes] { *planes = unplugged_planes(process_); },
        [this, planes](LocalTime) { edges_.note_unplugged(*planes); });
  const auto blocked = std::make_shared<BlockedWays>();
  aside([blocked, ways = edges_.ways_in_use()] { *blocked = find_blocked(ways); },
        [this, blocked](LocalTime) { edges_.note_blocked(std::move(*blocked)); });
}

// After a failure it tries again at the next look.
void Loop::follow_interfaces(const InterfaceNumbers& numbers) try {
  if (inherited_) reopen_sockets(std::nullopt);
  inherited_ = false;
  for (const Plane plane : kPlanes) {
    const auto at = static_cast<std::size_t>(plane);
    if (numbers[at] != 0 && numbers[at] != (*interfaces_)[at]) {
      spdlog::info("this host has the address {} again", interface_in(process_, plane).address);
      reopen_sockets(plane);
    }
    (*interfaces_)[at] = numbers[at];
  }
} catch (const std::system_error& error) {
  spdlog::warn("cannot use a network interface that has come back: {}", error.what());
}

void Loop::reopen_sockets(std::optional<Plane> plane) {
  // A socket that is reopened leaves the kernel's list.
  sleeper_.watch_sockets({});
  try {
    links_.follow_interfaces();
  } catch (const std::system_error&) {
    watch_sockets();
    throw;
  }
  watch_sockets();
  edges_.follow_interface(plane);
  shards_.follow_interfaces();
  metronomes_.follow_interfaces();
}

void Loop::post_load(TrueTime now) {
  cpu_set_t cpus{};
  pin_ ? void(cpus = pin_->anywhere()) : void(sched_getaffinity(0, sizeof cpus, &cpus));
  timespec used{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &used);
  occupancy_.review(now, to_nanos(used), cpus);
  if (kernel_) kernel_->review_load(now, cpus, occupancy_.share());
}

LocalTime Loop::now() const { return oscillator_.read(true_now()); }

void Loop::run(Machine& machine, const std::optional<Pin>& pin) {
  pin_ = pin;
  prctl(PR_SET_TIMERSLACK, 1);
  if (process_.role == Role::registry && sched_getscheduler(0) == SCHED_RR) precedence_.emplace();
  if (pin) standby_thread_.emplace(dir_, self_, process_count_, [&] { return step(machine, true); });
  Sleep plan;
  bool urgent = true;
  const StandbyThread::Turn turn = [&] {
    if (plan.called) links_.meet_neighbours();
    plan_sleep(step(machine, urgent), plan);
    return plan.until;
  };
  for (; running_; urgent = sleep(plan))
    standby_thread_ ? standby_thread_->lead(turn, !pin_->crowded()) : void(turn());
  if (standby_thread_) standby_thread_->stop();
  if (disk_) disk_->stop();
  if (aside_) aside_->stop();
  if (forked_) forked_->stop();
}

void Loop::stop() {
  post([this](LocalTime) { running_ = false; });
}

// Returns when to wake next.
TrueTime Loop::step(Machine& role, bool urgent) {
  const std::shared_ptr<Machine> front = front_;
  Machine& machine = *(machine_ = front ? front.get() : &role);
  detour_.use(machine.detour());
  ++wake_ups_;
  const std::uint64_t urgent_before = links_.urgent_events();
  const auto watched = [this] {
    return std::tuple(links_.wakes_for_live(), links_.sockets_are_quiet(), links_.receiving_sockets(),
                      shards_.urgent_descriptor());
  };
  const auto watched_before = watched();
  links_.receive(urgent);
  if (links_.heard_big()) shards_.open();
  const TrueTime woke = true_now();
  if (precedence_) precedence_->review(woke);
  faults_.act_out(woke, oscillator_, machine);
  links_.report_departures(oscillator_, machine);
  links_.deliver(woke, oscillator_, machine);
  shards_.deliver(machine);
  edges_.deliver(oscillator_, machine);

  // Each is told the time afresh, since a large salvo ahead of it takes milliseconds.
  const auto fresh = [this] { return now(); };
  mailbox_.run_tasks(fresh);
  const TrueTime later = true_now();
  inbox_.deliver(later, fresh, machine);

  const LocalTime polled = now();
  const LocalTime wanted = std::clamp(machine.poll(polled), polled, polled + kLongestSleep);
  links_.report_departures(oscillator_, machine);
  detour_.use(nullptr);
  if (watched() != watched_before) watch_sockets();
  if (!running_) return later;
  if (occupancy_.is_due(later) && tenure::on_air()) post_load(later);
  if (later >= tend_at_) tend_sockets(later);
  if (links_.urgent_events() != urgent_before) lull_.note(woke, true_now());
  return std::min({oscillator_.when(wanted), links_.wake_by(), shards_.wake_by(),
                   std::max(links_.urgent_due(), lull_.until()), inbox_.wake_by(), faults_.next_change()});
}

void Loop::plan_sleep(TrueTime wanted, Sleep& plan) {
  const TrueTime from = true_now();
  const bool lulled = from < lull_.until() && !links_.may_overflow();
  plan.until = std::max(from, mailbox_.plan_sleep(lulled ? std::min(wanted, lull_.until()) : wanted));
  plan.hears_links = !lulled && tenure::on_air();
  if (plan.hears_links && !links_.may_sleep(plan.until)) plan.until = from;
  plan.cpu_share = occupancy_.share();
}

// Returns whether an urgent socket may be readable.
bool Loop::sleep(Sleep& plan) {
  // A real-time thread that always finds more to do would keep its CPU for 100 ms, while its neighbours wait.
  if (true_now() > slept_ + kLongestRun) {
    sched_yield();
    slept_ = true_now();
  }
  const TrueTime from = true_now();
  const Nanos longest = std::max(plan.until - from, 0ns);
  const unsigned causes = plan.hears_links                        ? sleeper_.sleep(longest)
                          : is_readable(mailbox_.bell(), longest) ? unsigned{Sleeper::bell}
                                                                  : 0;
  const TrueTime woke = true_now();
  if (woke - from > kShortestSleep) slept_ = woke;
  if (pin_) pin_->woke(woke, woke - plan.until, plan.cpu_share);
  if ((causes & Sleeper::bell) != 0) mailbox_.silence_bell();
  plan.called = (causes & Sleeper::neighbours) != 0;
  return !plan.hears_links || (causes & Sleeper::sockets) != 0;
}

TrunkRoom Loop::lend_room(PortId port, Lane lane) {
  return tenure::on_air() ? links_.lend_room(port, lane) : TrunkRoom{};
}

void Loop::send_trunk(PortId port, Lane lane, Datagrams datagrams) {
  if (tenure::on_air()) links_.send_trunk(port, lane, datagrams);
}

void Loop::send_clock(PortId port, Bytes message, std::uint32_t token) {
  if (tenure::on_air()) links_.send_clock(port, message, token);
}

void Loop::send_control(ProcessId to, std::string message) {
  if (!tenure::on_air()) return;
  const bool detoured = faults_.finds_stall(to, true_now()) || detour_.is_wanted_by(to);
  if (detoured) detour_.send(to, Delivery::reliable, message);
  network_.send(to, std::move(message), detoured);
}

void Loop::send_urgent(ProcessId to, std::string message) {
  if (message.size() <= kMaxUrgentBytes) detour_.send(to, Delivery::urgent, message);
  send_control(to, std::move(message));
}

// A successor that is off air is given the running node's messages.
void Loop::on_detoured(ProcessId from, Delivery delivery, std::string_view bytes) {
  if (!tenure::on_air()) return;
  if (std::optional<std::string> message = detour_.receive(from, delivery, bytes))
    inbox_.accept_detoured(from, std::move(*message));
}

EdgeSocket Loop::open_edge(const std::string& address, std::uint16_t port) {
  return edges_.open({address, port});
}

void Loop::expect_big_edge(EdgeSocket socket) {
  const auto take = [this, socket](std::span<const Received> packets, Machine& machine) {
    edges_.hand_over(socket, packets, oscillator_, machine);
  };
  if (shards_.add_input(edges_.listener(socket), take)) edges_.leave(socket, true);
}

void Loop::close_edge(EdgeSocket socket) {
  if (edges_.listens(socket)) shards_.drop_input(edges_.listener(socket));
  edges_.close(socket);
}

void Loop::send_edge(EdgeSocket socket, const EdgeAddress& to, Datagrams datagrams) {
  edges_.send(socket, to, datagrams);
}

MutableBytes Loop::map_ring(std::size_t size) {
  const std::lock_guard lock(added_rings_mutex_);
  return open_ring_named(process_.name, size, ring_);
}

MutableBytes Loop::map_added_ring(DestinationId destination, std::size_t size) {
  const std::lock_guard lock(added_rings_mutex_);
  return open_ring_named(added_ring_name(process_.name, destination), size, added_rings_[destination]);
}

void Loop::drop_added_ring(DestinationId destination) {
  const std::lock_guard lock(added_rings_mutex_);
  added_rings_.erase(destination);
  remove_ring(dir_, added_ring_name(process_.name, destination));
}

void Loop::aside(std::function<void()> work, std::function<void(LocalTime now)> done) {
  if (!aside_) boost::asio::post(aside_.emplace("aside").context(), run_in_turn);
  boost::asio::post(aside_->context(), [this, work = std::move(work), done = std::move(done)]() mutable {
    std::exchange(work, nullptr)();
    if (done) post(std::move(done));
  });
}

// Whichever thread comes to it first does it, so a helper that is slow to wake holds up nothing.
std::function<void()> Loop::fork(std::function<void()> work) {
  if (!forked_) forked_.emplace("forked");
  auto run = [once = std::make_shared<std::once_flag>(), work = std::move(work)] {
    std::call_once(*once, work);
  };
  boost::asio::post(forked_->context(), run);
  return run;
}

void Loop::offload(std::function<void()> work, std::function<void(LocalTime now)> done) {
  if (!disk_) {
    boost::asio::post(disk_.emplace("disk").context(), [cpu = disk_cpu_] {
      if (cpu) keep_on(*cpu);
    });
  }
  const TrueTime asked = true_now();
  boost::asio::post(disk_->context(),
                    [this, work = std::move(work), done = std::move(done), delay = faults_.disk_delay(asked),
                     full = faults_.disk_full(asked)]() mutable {
                      std::this_thread::sleep_for(delay);
                      disk_full_ = full;
                      std::exchange(work, nullptr)();
                      if (done) post(std::move(done));
                    });
}

void Loop::post(std::function<void(LocalTime now)> task) { mailbox_.post(std::move(task)); }

std::uint64_t Loop::random() { return dice_.next(); }

// Ordinary threads are spread over the CPUs less well, so their queues grow at a lower load.
double Loop::cpu_share() const { return occupancy_.share() * (real_time_ ? 1 : 1.2); }

HostTime Loop::host_time() {
  return process_.clock.host ? faults_.host_time(true_now(), host_clock_.read(*process_.clock.host))
                             : HostTime{};
}

TrueTime Loop::true_time(LocalTime reading) const { return oscillator_.when(reading); }

void Loop::count(const CounterSink& sink) const {
  sink("wake_ups", wake_ups_);
  sink("cpu_too_busy", pin_ ? pin_->releases() : 0);
  sink("precedence_given_up", precedence_ ? precedence_->times_given_up() : 0);
  sink("turns_by_understudy", standby_thread_ ? standby_thread_->turns() : 0);
  sink("overflows_under_low_limit", buffers_.blamed());
  sink("helpers_called", shards_.helpers_called());
  sink("turns_by_shards", shards_.turns());
  links_.count(sink, shards_.counts());
  edges_.count(sink, metronomes_.counts());
  inbox_.count(sink);
  detour_.count(sink);
  network_.count(sink);
}

}  // namespace fabric::runtime
