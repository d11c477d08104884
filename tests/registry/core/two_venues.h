// Two nodes at a hub, which can be stalled, and two venues.
#pragma once

#include <gtest/gtest.h>

#include "tests/registry/core/rig.h"

namespace fabric::test {

inline constexpr std::string_view kHubAndTwoVenues = R"(
  house_rate = 50
  allow_faults = true
  formats.small = { width = 32, height = 18 }
  defaults.source = { video = "small" }
  defaults.destination = { video = "small", link_offset = "200ms" }
  registry = [{ name = "reg{1..3}", site = "hub" }]
  router = [{ name = "hub", site = "hub" }]
  node = [{ name = "out{1,2}", site = "hub" }, { name = "east", site = "east" }, { name = "west", site = "west" }]
  link = [{ a = "{reg1,reg2,reg3,out1,out2}", b = "hub", delay = "1ms" },
          { a = "{east,west}", b = "hub", delay = "5ms" }]
  source = [{ name = "east{1..9}", node = "east" }, { name = "west{1..9}", node = "west" }]
  destination = [{ name = "mon{1..4}", node = "out1", route = "east1" },
                 { name = "far{1..4}", node = "out2", route = "west1" }]
)";

class TwoVenues : public testing::Test, protected Rig {
 protected:
  TwoVenues() : Rig("", kHubAndTwoVenues) { start(4s); }

  void stall(const std::string& name, Nanos length) {
    sim.set_paused(process(name), true);
    sim.at(sim.now() + length, [=, this] { sim.set_paused(process(name), false); });
  }
  void cast_doubt_on_out2() {
    stall("out2", 100ms);
    run(600ms);
  }
  SalvoRequest both(const std::string& source, bool require_all = false) const {
    return {.id = source,
            .require_all = require_all,
            .who = "ada",
            .routes = {route("mon1", source), route("far1", source)}};
  }
  std::shared_ptr<Answer> post(ProcessId via, const SalvoRequest& request) {
    auto answer = std::make_shared<Answer>();
    on(via, [=, this](LocalTime now) {
      registry(via).submit(now, request, [=](const Answer& got) { *answer = got; });
    });
    return answer;
  }
  std::uint64_t missed() {
    return counter(process("out1"), "takes_missed") + counter(process("out2"), "takes_missed");
  }
};

}  // namespace fabric::test
