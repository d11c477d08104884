// A plant whose venue reaches its gallery over one narrow link in each plane.
#pragma once

#include <gtest/gtest.h>

#include "control/control.pb.h"
#include "tests/registry/core/rig.h"

namespace fabric::test {

// A picture takes 1.1 Mbit/s. The venue's routers are linked to the gallery's with these capacities.
inline std::string narrow_hall(std::string_view red, std::string_view blue) {
  return fmt::format(R"(
    house_rate = 25
    allow_faults = true
    formats.picture = {{ width = 64, height = 40 }}
    defaults.source = {{ video = "picture" }}
    defaults.destination = {{ video = "picture", link_offset = "200ms" }}
    registry = [{{ name = "reg{{1..3}}" }}]
    router = [{{ name = "{{red,blue}}{{1,2}}" }}]
    node = [{{ name = "{{in1,in2,out1,out2}}" }}]
    link = [{{ a = "red1", b = "in{{1,2}}", plane = "red" }}, {{ a = "blue1", b = "in{{1,2}}", plane = "blue" }},
            {{ a = "red1", b = "red2", plane = "red", capacity = "{}" }},
            {{ a = "blue1", b = "blue2", plane = "blue", capacity = "{}" }},
            {{ a = "red2", b = "{{out1,out2,reg1,reg2,reg3}}", plane = "red" }},
            {{ a = "blue2", b = "{{out1,out2,reg1,reg2,reg3}}", plane = "blue" }}]
  )",
                     red, blue);
}

inline constexpr std::string_view kNarrowEnds = R"(
  source = [{ name = "first", node = "in1" }, { name = "cam{1..12}", node = "in2" }]
  destination = [{ name = "pgm", node = "out1", route = "first" }, { name = "aux{1..6}", node = "out1" },
                 { name = "mon{1..12}", node = "out2" }]
)";

class Narrow : public Rig {
 public:
  explicit Narrow(std::string_view red, std::string_view blue = "", std::string_view ends = kNarrowEnds)
      : Rig(ends, narrow_hall(red, blue.empty() ? red : blue)) {
    start(4s);
  }

  SalvoRequest cameras(int first, int last) {
    SalvoRequest request{.id = std::to_string(++ids_), .require_all = true};
    for (int i = first; i <= last; ++i)
      request.routes.push_back(route(fmt::format("mon{}", i), fmt::format("cam{}", i)));
    return request;
  }

  std::uint64_t packets_to(const std::string& node, Nanos time) {
    const std::uint64_t before = counter(process(node), "packets_received");
    run(time);
    return counter(process(node), "packets_received") - before;
  }

  void send(ProcessId via, const SalvoRequest& request) {  // and wait for no answer
    on(via, [=, this](LocalTime now) { registry(via).submit(now, request, [](const Answer&) {}); });
  }

  void lose_first_node() {
    sim.kill(process("in1"), true);
    run(2s);
  }

  // That node is still heard.
  void withhold_pushes(const std::string& name) {
    tap = [node = process(name)](ProcessId, ProcessId to, std::string_view bytes) {
      pb::Control message;
      return to != node || !message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) ||
             !message.has_push();
    };
  }

  void swap_unheard(std::vector<RouteRequest> routes) {
    withhold_pushes("out1");
    EXPECT_EQ(submit({.id = "swap", .require_all = true, .routes = std::move(routes)})->outcome,
              Outcome::accepted);
  }

  void change_leader() {
    const ProcessId old = leader();
    submit({.id = "drain", .intent = ask::Drain{plant.processes[old].name, {1'000'000}}});
    for (int waited = 0; waited < 100 && leader() == old; ++waited) run(1ms);
    EXPECT_NE(leader(), old);
  }

 private:
  int ids_ = 0;
};

inline constexpr std::string_view kRoomForTwo = "2.8Mbit/s";

}  // namespace fabric::test
