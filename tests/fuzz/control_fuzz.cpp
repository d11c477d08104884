// Any control messages, to a replica, node or router of a playing plant, must crash none.
#include <spdlog/spdlog.h>

#include "app/roles/roles.h"
#include "control/catalog.h"
#include "lab/sim/simulation.h"
#include "tests/fuzz/tiny_plant.h"
#include "tests/registry/core/rig.h"

namespace fabric::test {
namespace {

class Subject {
 public:
  Subject() {
    rig_.tap = [this](ProcessId from, ProcessId to, std::string_view bytes) {
      Pooled<pb::Control> message;
      if (message.parse(bytes) && (from == node_ || to == node_))
        real_.at(message->body_case() % real_.size()) = bytes;
      return true;
    };
    rig_.start(2s);
    pb::Control head_start;
    head_start.mutable_head_start()->set_captured_from(rig_.sim.now().time_since_epoch().count());
    head_start.mutable_head_start()->add_red(0);
    head_start.set_protocol(wire::kProtocol);
    head_start.set_plant(Pedigree(rig_.plant.edition, first_catalog_digest(rig_.plant)).latest());
    head_start_ = head_start.SerializeAsString();
    rig_.submit(node_, {.id = "a", .routes = {rig_.route("mon1", "cam2")}});
  }

  // Each step is a choice, a length and that many bytes. They follow a real message of the kind chosen, which
  // they then amend, so that they get past the digest and the tickets.
  void run(std::string_view input) {
    for (int step = 0; step < 8 && input.size() >= 2; ++step) {
      const auto choice = static_cast<std::uint8_t>(input[0]);
      const std::string_view bytes = input.substr(2, static_cast<std::uint8_t>(input[1]));
      input.remove_prefix(2 + bytes.size());
      const bool to_node = (choice & 16U) != 0;
      const ProcessId from = to_node || (choice & 32U) != 0 ? replica_ : node_;
      rig_.deliver(from, to_node ? node_ : replica_, real_[choice & 15U] + std::string(bytes));
      if (to_node) rig_.deliver(from, router_, head_start_ + real_[choice & 15U] + std::string(bytes));
      rig_.run(1ms + 5ms * (choice >> 6U));
    }
    rig_.run(25ms);
    const auto status = rig_.status(replica_);
    for (DestinationId id = 0; id < rig_.plant.destinations.size(); ++id) status->destination(id);
  }

 private:
  std::array<std::string, 16> real_;
  std::string head_start_;  // a plant this small sends none
  Rig rig_{"", kTiny};
  ProcessId replica_ = rig_.process("reg");
  ProcessId node_ = rig_.process("node");
  ProcessId router_ = rig_.process("hub");
};

}  // namespace
}  // namespace fabric::test

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  spdlog::set_level(spdlog::level::off);
  // Starting a plant costs as much as fifty inputs, so they share one. A failure may need those before it.
  static std::unique_ptr<fabric::test::Subject> subject;
  static std::uint64_t inputs = 0;
  if (inputs++ % 64 == 0) subject = std::make_unique<fabric::test::Subject>();
  subject->run({reinterpret_cast<const char*>(data), size});
  return 0;
}
