#include <gtest/gtest.h>

#include <future>

#include "runtime/control_network.h"
#include "tests/runtime/bench.h"

namespace fabric::runtime {
namespace {

using ControlQueue = Bench;

std::uint64_t counter(const ControlNetwork& network, std::string_view wanted) {
  std::uint64_t found = 0;
  network.count([&](std::string_view name, std::uint64_t count) { found += name == wanted ? count : 0; });
  return found;
}

TEST_F(ControlQueue, SpendsNoHandshakeOnADiallerThatHasWaitedForLong) {
  const auto secrets = std::filesystem::path(testing::TempDir()) / ("queue-" + std::to_string(getpid()));
  security::create_credentials(plant, secrets);
  const security::Tls tls = security::control_tls(security::Credentials(secrets));
  remove_all(secrets);

  std::promise<void> busy;
  const ProcessId replica = plant.process_ids.at("reg1");
  const ControlNetwork server(plant, replica, layout, tls, [&](ProcessId, TrueTime, const std::string&) {
    busy.set_value();
    std::this_thread::sleep_for(1400ms);
  });
  ControlNetwork first(plant, plant.process_ids.at("a"), layout, tls, {});
  while (counter(first, "control_connections_made") == 0) std::this_thread::sleep_for(1ms);
  first.send(replica, "work");
  busy.get_future().wait();

  // It is turned away, and gets in at its next try.
  const ControlNetwork second(plant, plant.process_ids.at("b"), layout, tls, {});
  while (counter(second, "control_connections_made") == 0) std::this_thread::sleep_for(1ms);
  EXPECT_GE(counter(server, "control_connections_refused"), 1U);
}

}  // namespace
}  // namespace fabric::runtime
