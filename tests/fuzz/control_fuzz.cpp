// Any control messages, to a replica or a node of a playing plant, must crash neither.
#include <spdlog/spdlog.h>

#include "lab/sim/simulation.h"
#include "roles/roles.h"
#include "tests/registry/rig.h"

namespace fabric::test {
namespace {

constexpr std::string_view kTiny = R"(
  formats.small = { width = 32, height = 2 }
  formats.mono = { channels = 1, encoding = "L16", packet_time = "4ms" }
  tick = "4ms"
  house_rate = 50
  registry = [{ name = "reg" }]
  router = [{ name = "hub" }]
  node = [{ name = "node" }]
  link = [{ a = "{reg,node}", b = "hub" }]
  source = [{ name = "cam{1..2}", node = "node", video = "small", audio = "mono" }]
  destination = [{ name = "mon{1..2}", node = "node", video = "small", audio = "mono", link_offset = "40ms", route = "cam1" }]
)";

// Each step is a choice, a length and that many bytes. They follow a real message of the kind chosen, which
// they then amend, so that they get past the digest and the tickets.
void run(std::string_view input) {
  Rig rig("", kTiny);
  const ProcessId replica = rig.process("reg");
  const ProcessId node = rig.process("node");
  std::array<std::string, 16> real;
  rig.tap = [&](ProcessId from, ProcessId to, std::string_view bytes) {
    Pooled<pb::Control> message;
    if (message.parse(bytes) && (from == node || to == node)) real.at(message->body_case()) = bytes;
    return true;
  };
  rig.start(2s);
  rig.submit(node, {.id = "a", .routes = {rig.route("mon1", "cam2")}});

  while (input.size() >= 2) {
    const auto choice = static_cast<std::uint8_t>(input[0]);
    const std::string_view bytes = input.substr(2, static_cast<std::uint8_t>(input[1]));
    input.remove_prefix(2 + bytes.size());
    const bool to_node = (choice & 16U) != 0;
    const ProcessId from = to_node || (choice & 32U) != 0 ? replica : node;
    rig.deliver(from, to_node ? node : replica, real[choice & 15U] + std::string(bytes));
    rig.run(1ms + 10ms * (choice >> 6U));
  }
  rig.run(300ms);
  const auto status = rig.status(replica);
  for (DestinationId id = 0; id < rig.plant.destinations.size(); ++id) status->destination(id);
}

}  // namespace
}  // namespace fabric::test

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  spdlog::set_level(spdlog::level::off);
  fabric::test::run({reinterpret_cast<const char*>(data), size});
  return 0;
}
