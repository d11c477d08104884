#include "bench/surge/control_only.h"
#include "bench/surge/surge.h"
#include "host/runtime/heap_ahead.h"
#include "host/runtime/loop.h"
#include "host/runtime/priority.h"
#include "host/runtime/true_clock.h"
#include "host/store/as_run_store.h"
#include "host/store/store.h"
#include "registry/core/registry.h"
#include "web/api/background.h"
#include "web/api/handlers.h"

namespace fabric::surge {
namespace {

// The longest of some times since it was last read. Any thread may note one.
class Longest {
 public:
  void note(Nanos time) { ms_ = std::max<std::uint64_t>(ms_, time / 1ms); }
  std::uint64_t read_ms() { return ms_.exchange(0); }

 private:
  std::atomic<std::uint64_t> ms_ = 0;
};

struct TimedStorage final : log::Storage {
  explicit TimedStorage(std::unique_ptr<log::Storage> timed) : store(std::move(timed)) {}

  log::Stored load() override { return store->load(); }
  void write(const log::Batch& batch) override {
    const TrueTime began = runtime::true_now();
    store->write(batch);
    longest.note(runtime::true_now() - began);
  }

  std::unique_ptr<log::Storage> store;
  Longest longest;
};

// It polls at least every 5 ms, unless it is held up.
struct TimedReplica final : BareReplica {
  using BareReplica::BareReplica;

  LocalTime poll(LocalTime now) override {
    longest.note(now - std::exchange(polled, now));
    return BareReplica::poll(now);
  }

  LocalTime polled;
  Longest longest;
};

}  // namespace

void run_replica(const Setting& setting, ProcessId self) {
  const Plant& plant = setting.plant;
  const runtime::HeapAhead heap(plant);
  runtime::run_in_real_time(runtime::Urgency::control);
  runtime::Worker web("http");
  runtime::Loop loop(plant, self,
                     {setting.dir, setting.base_port, 0, runtime::true_now(), setting.credentials});
  TimedStorage storage(store::open(setting.dir / plant.processes[self].name));
  const api::Background writer;
  const api::Background reader;
  TimedReplica replica(plant, self, loop, storage, loop.now(),
                       {store::open_as_run(setting.dir / plant.processes[self].name), std::nullopt,
                        writer.poster(), reader.poster()});
  const api::ProcessView view{.plant = plant,
                              .self = self,
                              .io = loop,
                              .count =
                                  [&](LocalTime, const CounterSink& sink) {
                                    replica.registry.count(sink);
                                    sink("longest_turn_ms", replica.longest.read_ms());
                                    sink("longest_write_ms", storage.longest.read_ms());
                                  },
                              .threads = true};
  const http::Server server(
      web.context(),
      {.port = runtime::PortLayout(plant, setting.base_port).http_port(self),
       .tls = security::web_server_tls(setting.credentials)},
      launch::with_tokens(setting.credentials, replica.registry.users(),
                          api::make_handler(api::replica_routes(view, replica.registry), plant)));
  runtime::run_in_real_time(runtime::Urgency::media);
  loop.run(replica);
  std::_Exit(0);
}

}  // namespace fabric::surge
