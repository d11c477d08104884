// A request to a replica of a simulated plant: a method and a target under /api/v1 on one line, then the
// body.
#include <spdlog/spdlog.h>

#include <cassert>

#include "app/roles/roles.h"
#include "lab/sim/simulation.h"
#include "tests/fuzz/tiny_plant.h"
#include "tests/registry/core/rig.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace fabric;
  spdlog::set_level(spdlog::level::off);
  const std::string input(reinterpret_cast<const char*>(data), size);
  const std::size_t space = input.find(' ');
  const std::size_t end = input.find('\n');
  if (end == std::string::npos || space > end) return -1;

  // As in control_fuzz.cpp, inputs share a plant.
  static std::unique_ptr<test::Rig> rig;
  static std::uint64_t inputs = 0;
  if (inputs++ % 128 == 0) (rig = std::make_unique<test::Rig>("", test::kTiny))->start(2s);
  rig->sim.request(rig->process("reg"),
                   {input.substr(0, space),
                    "/api/v1" + input.substr(space + 1, end - space - 1),
                    input.substr(end + 1),
                    {{"content-type", "application/json"}}},
                   [](const auto& response) { assert(!response || response->status != 500); });
  rig->run(12ms);
  return 0;
}
