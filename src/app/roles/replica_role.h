// A replica of the registry. Its trunks carry no media, only hellos and link states.
#pragma once

#include "app/roles/roles.h"
#include "mesh/station.h"
#include "web/nmos_registry/registrar.h"

namespace fabric {

class ReplicaRole final : public Station {
 public:
  ReplicaRole(const Plant& plant, ProcessId self, Io& io, const RoleOptions& options, LocalTime now)
      : Station(plant, self, io, now),
        registry_(plant, self, io, clock(), paths(), *options.storage, options.as_run, now),
        registrar_(registry_, now, options.url_of, options.as_operator) {
    registry_.watch_stalls(stalls());
  }

  Registry& registry() { return registry_; }
  nmos::Registrar& registrar() { return registrar_; }

  void take_edition(LocalTime now, const Plant& plant) override {
    Station::take_edition(now, plant);
    registry_.take_edition(plant);
    registrar_.take_edition();
  }

  void on_trunk(LocalTime now, PortId port, Datagrams datagrams, const BufferHold& /*hold*/) override {
    receive(
        now, port, datagrams, [](StreamId) {}, [](std::span<const Run>, bool) {});
  }

  void on_control(LocalTime now, ProcessId from, std::string_view message) override {
    registry_.on_control(now, from, message);
  }

  void count(const CounterSink& sink) const override {
    Station::count(sink);
    registry_.count(sink);
    if (count_panels) count_panels(sink);
  }

  std::function<void(const CounterSink&)> count_panels;

 private:
  LocalTime work(LocalTime now, bool /*tick*/) override { return registry_.poll(now); }

  Registry registry_;
  nmos::Registrar registrar_;
};

}  // namespace fabric
