#include "bench/surge/lone_clock.h"
#include "bench/surge/surge.h"
#include "host/runtime/loop.h"
#include "host/runtime/priority.h"
#include "host/runtime/true_clock.h"
#include "host/store/store.h"
#include "registry/core/registry.h"
#include "web/api/handlers.h"

namespace fabric::surge {
namespace {

struct Replica final : Machine {
  Replica(const Plant& plant, ProcessId self, Io& io, log::Storage& storage, LocalTime now)
      : clock(io, now), paths(plant), registry(plant, self, io, clock, paths, storage, now) {}

  void on_trunk(LocalTime, PortId, Datagrams, const BufferHold&) override {}
  void on_clock(LocalTime, PortId, Bytes, LocalTime) override {}
  void on_clock_sent(PortId, std::uint32_t, LocalTime) override {}
  void on_control(LocalTime now, ProcessId from, std::string_view message) override {
    registry.on_control(now, from, message);
  }
  LocalTime poll(LocalTime now) override {
    clock.poll(now);
    return std::min(registry.poll(now), now + 5ms);
  }

  LoneClock clock;
  Paths paths;
  Registry registry;
};

}  // namespace

void run_replica(const Setting& setting, ProcessId self) {
  const Plant& plant = setting.plant;
  runtime::run_in_real_time(runtime::Urgency::control);
  runtime::Worker web("http");
  runtime::Loop loop(plant, self,
                     {setting.dir, setting.base_port, 0, runtime::true_now(), setting.credentials});
  const auto storage = store::open(setting.dir / plant.processes[self].name);
  Replica replica(plant, self, loop, *storage, loop.now());
  const api::ProcessView view{
      .plant = plant,
      .self = self,
      .io = loop,
      .count = [&](LocalTime, const CounterSink& sink) { replica.registry.count(sink); },
      .threads = true};
  const http::Server server(
      web.context(),
      {.port = runtime::PortLayout(plant, setting.base_port).http_port(self),
       .tls = security::web_server_tls(setting.credentials)},
      launch::with_tokens(setting.credentials,
                          api::make_handler(api::replica_routes(view, replica.registry), plant)));
  runtime::run_in_real_time(runtime::Urgency::media);
  loop.run(replica);
  std::_Exit(0);
}

}  // namespace fabric::surge
