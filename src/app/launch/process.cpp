#include "app/launch/process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <sys/signalfd.h>

#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_future.hpp>
#include <condition_variable>
#include <future>

#include "app/launch/access.h"
#include "app/launch/disks.h"
#include "app/launch/doorman.h"
#include "app/launch/edition.h"
#include "app/launch/estimate.h"
#include "app/launch/fault_endpoint.h"
#include "app/launch/gateway_watch.h"
#include "app/launch/hosts_api.h"
#include "app/launch/journal_disk.h"
#include "app/launch/last_run.h"
#include "app/launch/logging.h"
#include "app/launch/lookout.h"
#include "app/launch/occupants.h"
#include "app/launch/region_transport.h"
#include "app/launch/signals.h"
#include "app/launch/succession.h"
#include "app/launch/succession_messages.h"
#include "app/launch/timing.h"
#include "app/launch/urls.h"
#include "app/roles/replica_role.h"
#include "app/roles/roles.h"
#include "control/catalog.h"
#include "host/runtime/heap_ahead.h"
#include "host/runtime/hot_code.h"
#include "host/runtime/huge_pages.h"
#include "host/runtime/loop.h"
#include "host/runtime/priority.h"
#include "host/runtime/resident.h"
#include "host/runtime/true_clock.h"
#include "panels/server.h"
#include "plant/load.h"
#include "plant/names.h"
#include "plant/record.h"
#include "plant/timing.h"
#include "web/api/background.h"
#include "web/console/console.h"
#include "web/console/crash.h"
#include "web/console/files.h"
#include "web/http/server.h"
#include "web/nmos/discovery.h"

namespace fabric::launch {
namespace {

// A replica holds a connection to every process, which in a large plant is more than the usual soft limit.
void raise_file_limit() {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
  // Once there are threads, each doubling of the table of files holds up its caller for tens of milliseconds.
  constexpr int kRoomForShards = 1023;
  const runtime::Descriptor highest(fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, kRoomForShards));
}

ProcessId find_self(const Plant& plant, const ProcessOptions& options) {
  const auto found = plant.process_ids.find(options.name);
  if (found == plant.process_ids.end()) {
    throw std::invalid_argument(unknown_name("process", options.name, plant.process_ids));
  }
  if (plant.processes[found->second].remote)
    throw std::invalid_argument(
        fmt::format("{} is in the region {}", options.name, region_of(plant, found->second)));
  const Role role = plant.processes[found->second].role;
  if (role != options.role)
    throw std::invalid_argument(fmt::format("{} is a {}", options.name, name_of(role)));
  return found->second;
}

// Between hosts, the kernel and any tunnel move each datagram in ordinary threads, which a router's bursts
// would hold up. journal/across-machines.md has the runs.
bool routes_between_hosts(const Plant& plant, ProcessId self) {
  const Process& process = plant.processes[self];
  return process.role == Role::router && std::ranges::any_of(plant.processes, [&](const Process& other) {
           return !other.removed && other.host != process.host;
         });
}

// What is kept of a plant lies scattered among the remains of its loading, and holds their pages. A new
// thread has an empty heap to copy it to.
std::shared_ptr<Plant> packed(const Plant& plant) {
  const auto copy_wholly = [&] {
    std::shared_ptr<Plant> copy = copy_of(plant);
    copy->flows.edit_stored();  // an edit ends the sharing
    copy->destinations.edit_stored();
    for (NameIds* ids : {&copy->process_ids, &copy->source_ids, &copy->destination_ids}) {
      const NameIds shared = std::exchange(*ids, {});
      ids->insert(shared.begin(), shared.end());
    }
    return copy;
  };
  return std::async(std::launch::async, copy_wholly).get();
}

// Trimming takes the lock of the machine's arena, so the caller must not be left waiting for a CPU meanwhile.
void give_back_heap(const ProcessOptions& options) {
  if (options.real_time) runtime::run_in_real_time(runtime::Urgency::control);
  runtime::trim_heap();
}

runtime::LoopOptions loop_options(const ProcessOptions& process, const Credentials& credentials,
                                  const std::optional<Inheritance>& inheritance) {
  const PlantOptions& options = process.plant;
  const std::int64_t started_ns = inheritance ? inheritance->started_ns() : options.started_ns;
  const TrueTime start = started_ns != 0 ? TrueTime{Nanos{started_ns}} : runtime::true_now();
  return {options.dir,
          options.base_port,
          options.seed,
          start,
          credentials,
          process.free_cpu,
          !options.no_shared_memory,
          options.kernel_forwarding,
          read_identity(identity_path(options.dir)),
          options.udp_links};
}

// Gives the calling thread, which is about to move media, its CPU and priority. Others keep out of its way.
std::optional<runtime::Pin> take_place(const ProcessOptions& options) {
  std::optional<runtime::Pin> pin;
  if (options.cpu) pin.emplace(*options.cpu, options.free_cpu);
  runtime::keep_to(options.spare_cpus);
  if (options.free_cpu) runtime::keep_off(*options.free_cpu);
  if (options.real_time) runtime::run_in_real_time(runtime::Urgency::media);
  return pin;
}

// Calls `move` with the record of an edition to start again on.
std::jthread look_out(Lookout lookout, const editions::Editions& editions,
                      std::function<void(const std::string&)> move) {
  return std::jthread(
      [lookout = std::move(lookout), &editions, move = std::move(move)](const std::stop_token& stop) mutable {
        runtime::run_in_turn();
        std::mutex mutex;
        std::unique_lock lock(mutex);
        for (std::condition_variable_any never; !stop.stop_requested();
             never.wait_for(lock, stop, lookout.pause(), [] { return false; })) {
          try {
            const Lookout::Sighting sighting = lookout.look(*editions.latest(), Lookout::Later::none);
            if (sighting.must_move) return move(sighting.record);
          } catch (const std::exception& error) {
            spdlog::warn("cannot check the plant's edition: {}", error.what());
          }
        }
      });
}

[[noreturn]] void start_again(Origin origin) {
  std::erase(origin.argv, messages::kTakeOverFlag);
  if (std::ranges::count(origin.argv, "--as-kept") == 0) origin.argv.emplace_back("--as-kept");
  std::vector<char*> argv(origin.argv.size() + 1);
  std::ranges::transform(origin.argv, argv.begin(), [](std::string& word) { return word.data(); });
  runtime::keep_to(origin.cpus);
  execv(argv[0], argv.data());
  throw std::system_error(errno, std::generic_category(), "cannot start " + origin.argv[0] + " again");
}

// Returns whether it stopped in order to start again, on the edition that the folder now holds.
bool run_until_stopped(ProcessOptions options, Origin& origin) {
  const sigset_t stop_signals = block_stop_signals();
  if (!options.take_over && !console::outlast_crash(stop_signals)) return false;
  const ProcessLog process_log(options.name, options.plant.json);
  std::optional<runtime::LeanLoading> loading;
  if (options.role != Role::registry) loading.emplace();
  std::shared_ptr<Plant> first = edition_before_crash(options);
  if (first) options.plant.as_kept = true;
  if (!first) first = starting_edition(options.plant, !options.take_over);
  first = edition_with_place(std::move(first), options.plant, [&](const Plant& edition) {
    return edition.process_ids.contains(options.name);
  });
  if (!first) return false;
  const ProcessId self = find_self(*first, options);
  if (options.take_over) check_succession(options, first->processes[self].address);
  const runtime::Descriptor name = occupy_name(options.plant.dir, options.name, options.take_over);
  const Credentials credentials = credentials_for(*first, {self}, options.plant.credentials);
  if (credentials) check_certificate(*credentials, first->processes[self]);
  check_no_log_is_left(options.plant, *first, {self});
  if (routes_between_hosts(*first, self) && !options.insist_on_real_time) options.real_time = false;
  keep_what_is_needed(*first, self);
  if (loading) first = packed(*first);
  Plant& plant = *first;
  loading.reset();
  runtime::trim_heap();
  raise_file_limit();
  runtime::HugePages media_memory(options.reserve_mib << 20);
  runtime::adopt_time_anchor(options.plant.dir);
  std::optional<Inheritance> inheritance;
  if (options.take_over) inheritance.emplace(options, origin);

  if (options.real_time && !runtime::run_in_real_time(runtime::Urgency::control)) {
    spdlog::warn("real-time scheduling is not allowed, so other work on this host can delay media");
  }
  std::optional<runtime::HeapAhead> heap;
  if (options.role == Role::registry) heap.emplace(plant);
  if (options.role == Role::registry) runtime::run_promptly();
  runtime::Worker worker("http");  // first, because the others may hold replies that refer to it
  const runtime::LoopOptions for_loop = loop_options(options, credentials, inheritance);
  runtime::Loop loop(plant, self, for_loop);
  if (plant.replicas == std::vector{self}) inherit_log(options.plant.dir, plant);
  std::optional<ReplicaDisk> disk;
  if (options.role == Role::registry) disk.emplace(runtime::data_path(options.plant.dir, options.name), loop);
  const runtime::Descriptor edition_in_use = use_edition(options.plant.dir, plant, self);
  if (options.plant.new_plant) note_not_new(options.plant.dir);
  Urls urls(plant, options.plant.base_port, credentials.has_value());
  const auto url_of = [&](ProcessId id) { return urls.of(id); };
  const std::vector<std::string> consoles = console::page_origins(plant, url_of);
  plant.allowed_origins.insert(plant.allowed_origins.end(), consoles.begin(), consoles.end());
  boost::asio::steady_timer leaving(worker.context());
  boost::asio::steady_timer retry(worker.context());
  const RunningRole* running = nullptr;
  GatewayWatch gateways(options.plant.dir, options.name, [&](std::vector<pb::GatewayReport> reports) {
    loop.post([&, reports = std::move(reports)](LocalTime) {
      dynamic_cast<NodeRole&>(*running->machine).agent().report_gateways(reports);
    });
  });
  gateways.follow(plant);
  const editions::Hooks hooks{
      .finish =
          [&](Plant& edition) {
            urls.add(edition);
            edition.allowed_origins = plant.allowed_origins;
            std::ranges::copy(console::page_origins(edition, url_of),
                              std::back_inserter(edition.allowed_origins));
            keep_what_is_needed(edition, self);
          },
      .keep =
          [&](const Plant& edition) {
            gateways.follow(edition);
            keep_edition(options.plant.dir, edition);
          },
      .tidy =
          [&] {
            give_back_heap(options);
            runtime::run_in_turn();  // or that thread would build the next edition ahead of requests
          },
      .on_removed =
          [&] {
            leaving.expires_after(timing::kTimeToEmpty +
                                  3 * extra_move_time(plant, *running->editions->latest()));
            leaving.async_wait([&](boost::system::error_code) {
              remove_rings(options.plant.dir, *running->editions->latest(), self);
              loop.stop();
            });
          },
      .in_a_while =
          [&](const std::function<void()>& task) {
            retry.expires_after(1s);
            retry.async_wait([&loop, task](boost::system::error_code cancelled) {
              if (!cancelled) loop.post([task](LocalTime) { task(); });
            });
          },
      .last_restart = [&] { return last_restart(options.plant.dir); },
      .last_change = last_change(options.plant.dir),
      .vet = [&](const Plant& now,
                 const Plant& next) { return vet_edition(now, next, self, options.plant); }};
  const std::string link_key = credentials ? credentials->link_key() : "";
  const HostsApi hosts = disk ? hosts_api({options.plant.dir, options.name}, link_key) : HostsApi{};
  const RunningRole role =
      start_role(plant, self, loop, loop.now(),
                 {.storage = disk ? &*disk : nullptr,
                  .test_signal = options.plant.test_signal,
                  .url_of = url_of,
                  .as_operator = access_as(security::Rank::operator_, credentials),
                  .as_admin = access_as(security::Rank::admin, credentials),
                  .web_context = &worker.context(),
                  .as_run = disk ? disk->as_run_options(options.plant.as_run_days) : as_run::Options{},
                  .hooks = hooks,
                  .staged_file = staged_file(options.plant.dir, options.name),
                  .round_trips = round_trip_disk(options.plant.dir, options.name, loop),
                  .journal = journal_disk(options.plant.dir, options.name, loop),
                  .add_routes = hosts.add_routes,
                  .hosts = hosts.kept,
                  .other_regions = region_transport([&] { return running->editions->latest(); },
                                                    options.plant.base_port, credentials, worker.context())});
  running = &role;
  if (auto* node = dynamic_cast<NodeRole*>(role.machine.get())) {
    node->panel().keep_delays_in(delay_file(options.plant.dir, options.name));
    node->panel().keep_admissions_in(node_file(options.plant.dir, "senders", options.name));
  }

  http::ServerOptions where{options.name, plant.processes[self].address,
                            runtime::PortLayout(plant, options.plant.base_port).http_port(self)};
  loop.set_holds_requests([pipelines = where.pipelines] { return pipelines->hold_requests(); });
  auto* replica = dynamic_cast<ReplicaRole*>(role.machine.get());
  web::Handler handler = editions::per_edition(*role.editions, &worker.context(), [&](const Plant& edition) {
    return console::with_endpoints(
        {edition, self, loop, dynamic_cast<Station&>(*role.machine), replica ? &replica->registry() : nullptr,
         worker.context(), options.plant.dir, url_of, access_as(security::Rank::admin, credentials)},
        with_fault_endpoint(edition, loop, role.web));
  });
  std::optional<Doorman> doorman;
  if (credentials && options.role == Role::router) {
    doorman.emplace(KeptRoster(options.plant.dir, options.name),
                    Doorman::Surroundings{self, loop, worker.context(), *role.editions, url_of,
                                          access_as(security::Rank::admin, credentials), link_key,
                                          dynamic_cast<Station&>(*role.machine).paths()});
  }
  if (credentials) {
    where.tls = security::web_server_tls(*credentials);
    where.plain = plain_access(*credentials);
    where.screen_upload = std::bind_front(screen_upload, *credentials, role.users);
    handler = with_tokens(*credentials, role.users, std::move(handler));
  }
  if (replica) {
    handler = editions::per_edition(
        *role.editions, &worker.context(), [&, guarded = handler](const Plant& edition) {
          return console::with_files(console::page_origins(edition, url_of), guarded);
        });
  }
  std::optional<http::Server> server;
  std::optional<Door> door;
  const auto open_doors = [&] {
    server.emplace(worker.context(), where, handler);
    if (options.role != Role::node) return;
    door.emplace(Door::Surroundings{
        options, origin, epoch_ns(for_loop.plant_start), loop, dynamic_cast<NodeRole&>(*role.machine),
        worker.context(), [&] {
          boost::asio::post(worker.context(), boost::asio::use_future([&] { server.reset(); })).wait_for(1s);
        }});
  };
  if (!inheritance) open_doors();
  std::optional<panels::Server> panels;
  if (replica && plant.panels) {
    panels.emplace(routing::Service(loop, replica->registry()), where.address,
                   runtime::PortLayout(plant, options.plant.base_port).panel_ports(plant, self));
    replica->count_panels = std::bind_front(&panels::Server::count, &*panels);
  }
  std::jthread advertiser;
  if (replica && plant.dns_sd.advertise)
    advertiser = dns_sd::advertise(
        nmos::registry_services(plant, self, url_of(self), credentials && credentials->lists_devices()));
  boost::asio::posix::stream_descriptor signals(
      worker.context(),
      runtime::checked(signalfd(-1, &stop_signals, SFD_CLOEXEC), "cannot watch for signals"));
  signals.async_wait(signals.wait_read, [&loop](boost::system::error_code) { loop.stop(); });
  boost::asio::posix::stream_descriptor guardian(worker.context());
  if (inheritance && origin.guardian.get() >= 0) {
    guardian.assign(fcntl(origin.guardian.get(), F_DUPFD_CLOEXEC, 0));
    guardian.async_wait(guardian.wait_read, [&loop](boost::system::error_code) { loop.stop(); });
  }

  if (!inheritance) note_run(options, plant);  // a successor may yet be refused, for its file
  spdlog::info("started, with HTTP on {}:{}", where.address, where.port);
  if (!replica) runtime::keep_heap_tight();  // a replica's large replies would fault their pages in each time
  give_back_heap(options);
  runtime::gather_hot_code();
  media_memory.make_ready();                  // only now, so as not to add to the peak of starting
  if (may_carry_big_pictures(plant, self)) {  // which would overrun its sockets before it had caught up
    media_memory.await_ready();
    loop.expect_big_pictures();
  }
  if (inheritance) {
    media_memory.await_ready();
    if (const std::string failure = inheritance->take_over(loop, dynamic_cast<NodeRole&>(*role.machine));
        !failure.empty()) {
      runtime::run_in_turn();
      worker.stop();
      throw std::runtime_error("cannot take over: " + failure);
    }
    boost::asio::post(worker.context(), [&] { inheritance->once_web_port_is_free(open_doors); });
  }
  std::atomic<bool> moves = false;
  const auto move = [&](const std::string& record) {
    spdlog::warn("the plant runs another edition than this process, which starts again on that one");
    keep_edition(options.plant.dir, *read_record(record, options.plant.seed), true);
    moves = true;
    loop.stop();
  };
  std::jthread lookout;  // `up` has its own
  if (origin.guardian.get() < 0 || !is_occupied_by_up(options.plant.dir))
    lookout = look_out({plant, options.plant, credentials}, *role.editions, move);
  loop.run(*role.machine, take_place(options));
  // Giving its memory back takes a while, and others have media to move on this CPU.
  runtime::run_in_turn();
  worker.stop();
  if (replica && !moves) note_replica_stop(options);
  if (replica && disk) {
    replica->registry().stop_as_run();
    disk->await_as_run();
  }
  spdlog::info("stopped");
  return moves;
}

}  // namespace

int run_process(const ProcessOptions& options) {
  Origin origin;
  if (run_until_stopped(options, origin)) start_again(std::move(origin));
  note_clean_stop(options);
  return 0;
}

}  // namespace fabric::launch
