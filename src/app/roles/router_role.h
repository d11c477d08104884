// A router: it forwards whatever its neighbours have joined.
#pragma once

#include "app/roles/head_starts.h"
#include "control/heartbeat.h"
#include "mesh/station.h"

namespace fabric {

class RouterRole final : public Station {
 public:
  RouterRole(const Plant& plant, ProcessId self, Io& io, LocalTime now);

  Heartbeat& heartbeat() { return heartbeat_; }

  void take_edition(LocalTime now, const Plant& plant) override;
  void on_trunk(LocalTime now, PortId port, Datagrams datagrams, const BufferHold& hold) override;
  void on_control(LocalTime now, ProcessId from, std::string_view message) override;
  void count(const CounterSink& sink) const override;

 private:
  LocalTime work(LocalTime now, bool tick) override;
  void on_confirmation(LocalTime now, PortId port, Run newest) override;
  bool is_past_use(LocalTime now, const Run& run) const;
  void follow_drain(LocalTime now, bool drained);

  const Plant* plant_;
  Heartbeat heartbeat_;
  HeadStarts head_starts_;
  std::uint8_t priority_;  // of its clock, unless it is drained
  bool drained_ = false;
  std::size_t queued_bytes_ = 0;
  std::uint64_t packets_received_ = 0;
  std::uint64_t packets_unwanted_ = 0;
  std::uint64_t packets_too_late_ = 0;
};

}  // namespace fabric
