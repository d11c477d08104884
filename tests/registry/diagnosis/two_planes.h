// A simulated plant with two ways through the red plane and one through the blue.
#pragma once

#include <gmock/gmock.h>

#include "tests/registry/core/rig.h"

namespace fabric::test {

inline constexpr std::string_view kTwoPlanes = R"(
  house_rate = 50
  allow_faults = true
  formats.small = { width = 32, height = 18 }
  formats.mono = { channels = 1, encoding = "L16", packet_time = "1ms" }
  defaults.source = { video = "small", audio = "mono", node = "in" }
  defaults.destination = { video = "small", audio = "mono", link_offset = "40ms", node = "out" }
  registry = [{ name = "reg{1..3}" }]
  router = [{ name = "{red1,red2,blue}" }]
  node = [{ name = "{in,desk,out,spare}" }]
  link = [{ a = "{reg1,reg2,reg3,in,desk,out,spare}", b = "{red1,red2}", plane = "red", delay = "1ms" },
          { a = "{reg1,reg2,reg3,in,desk,out,spare}", b = "blue", plane = "blue", delay = "2ms" }]
  source = [{ name = "cam{1..4}" }, { name = "split", audio = { node = "desk" } }]
  destination = [{ name = "mon{1..4}", route = "cam{1..4}" }, { name = "mixed", route = "split" },
                 { name = "unused", node = "spare" }]
)";

class TwoPlanes : public testing::Test, public Rig {
 protected:
  TwoPlanes() : Rig("", kTwoPlanes) {}
  void SetUp() override { start(5s); }

  PlantTime now() const { return PlantTime{sim.now().time_since_epoch()}; }

  void inject(Fault fault, Nanos duration = 1h) {
    fault.start = sim.now();
    fault.end = sim.now() + duration;
    sim.inject(fault);
  }

  void stop(const std::string& name) {
    sim.kill(process(name), false);
    inject({.kind = FaultKind::down, .targets = {process(name)}});
  }
};

}  // namespace fabric::test
