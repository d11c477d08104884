// A simulated plant with one replica, `reg`, and the rest as a test describes it. It plays on node `out`.
#pragma once

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "registry/diagnosis/why.h"
#include "tests/registry/core/rig.h"

namespace fabric::test {

class SmallPlant : public Rig {
 public:
  explicit SmallPlant(std::string_view rest, double house_rate = 50)
      : Rig(rest, fmt::format("house_rate = \"{}\"\n{}", house_rate, kCommon)) {
    start(6s);
  }

  // It refers to a snapshot that lasts until the next call.
  DestinationStatus row(const std::string& name) {
    snapshot_ = status(process("reg"));
    return snapshot_->destination(plant.destination_ids.at(name));
  }

  void impair(const std::string& a, const std::string& b, Impairment impairment) {
    sim.inject({.kind = FaultKind::link_impair,
                .start = sim.now(),
                .targets = {process(a)},
                .peers = {process(b)},
                .impairment = impairment});
  }

  void stop(const std::string& name) {
    sim.kill(process(name), false);
    sim.inject({.kind = FaultKind::down, .start = sim.now(), .targets = {process(name)}});
  }

  std::uint64_t counted_in(Nanos time, std::string_view name) {
    const std::uint64_t before = counter(process("out"), name);
    run(time);
    return counter(process("out"), name) - before;
  }
  std::uint64_t marked_in(Nanos time) { return counted_in(time, "frames_marked"); }

 private:
  static constexpr std::string_view kCommon = R"(
    allow_faults = true
    formats.small = { width = 32, height = 18 }
    formats.mono = { channels = 1, encoding = "L16", packet_time = "1ms" }
    registry = [{ name = "reg" }]
  )";

  std::shared_ptr<const StatusSnapshot> snapshot_;
};

inline std::vector<diagnosis::Finding> why(SmallPlant& rig) {
  const ProcessId reg = rig.process("reg");
  const auto status = rig.status(reg);
  return diagnosis::explain(rig.plant, *status, rig.registry(reg).annals(),
                            rig.plant.destination_ids.at("mon"), {})
      .findings;
}

}  // namespace fabric::test
