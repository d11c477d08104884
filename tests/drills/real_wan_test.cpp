#include "lab/harness/real_wan.h"

#include <gtest/gtest.h>

#include "host/runtime/address.h"
#include "host/runtime/true_clock.h"
#include "plant/load.h"

namespace fabric::lab {
namespace {

// This process plays both ends of the plant's first link. Reads block, so a packet that never comes times
// out.
struct WanBench {
  static constexpr std::uint16_t kBase = 7000;

  void begin(Wan weather) {
    weather.sides.assign(plant.processes.size(), 0);
    weather.sides[far] = 1;
    wan.follow(near, getpid());
    wan.begin(weather, TrueTime::max());
  }

  static runtime::Descriptor open_socket(int type, std::uint16_t own, std::uint16_t peer) {
    runtime::Descriptor made(socket(AF_INET, type, 0));
    const timeval patience{.tv_sec = 30};
    setsockopt(made.get(), SOL_SOCKET, SO_RCVTIMEO, &patience, sizeof patience);
    EXPECT_EQ(bind(made.get(), runtime::Address("127.0.0.1", own).generic(), sizeof(sockaddr_in)), 0);
    EXPECT_EQ(peer == 0
                  ? listen(made.get(), 1)
                  : connect(made.get(), runtime::Address("127.0.0.1", peer).generic(), sizeof(sockaddr_in)),
              0);
    return made;
  }

  runtime::Descriptor trunk(ProcessId own, ProcessId peer) const {
    return open_socket(SOCK_DGRAM, layout.udp_port(own, 0, Traffic::live),
                       layout.udp_port(peer, 0, Traffic::live));
  }

  Plant plant = load_plant(FABRIC_SOURCE_DIR "/drills/plants/small.toml");
  ProcessId near = plant.links[0].a;
  ProcessId far = plant.links[0].b;
  runtime::PortLayout layout{plant, kBase};
  RealWan wan{plant, kBase, 1};
};

// On a thread of its own, so that later tests keep their network.
void on_wan_bench(const std::function<void(WanBench&)>& test) {
  if (geteuid() != 0 || access("/dev/net/tun", W_OK) != 0) GTEST_SKIP() << "it needs root, and /dev/net/tun";
  std::jthread([&] {
    try {
      enter_own_network();
    } catch (const std::system_error& error) {
      GTEST_SKIP() << error.what();
    }
    WanBench bench;
    test(bench);
  }).join();
}

Nanos trip(const runtime::Descriptor& from, const runtime::Descriptor& to, std::size_t bytes = 1) {
  std::string message(bytes, 'x');
  const TrueTime sent = runtime::true_now();
  EXPECT_EQ(write(from.get(), message.data(), bytes), std::ssize(message));
  EXPECT_EQ(read(to.get(), message.data(), bytes), std::ssize(message));
  return runtime::true_now() - sent;
}

TEST(RealWan, DatagramsPayItsDelayAndRateBothWays) {
  on_wan_bench([](WanBench& bench) {
    const auto near = bench.trunk(bench.near, bench.far);
    const auto far = bench.trunk(bench.far, bench.near);
    trip(near, far);
    bench.begin({.delay = 40ms, .bits_per_s = 80'000});
    EXPECT_GE(trip(near, far), 40ms);
    EXPECT_GE(trip(far, near, 1000), 140ms);
  });
}

TEST(RealWan, ControlPaysItsDelayBothWays) {
  on_wan_bench([](WanBench& bench) {
    const std::uint16_t port = bench.layout.control_port(bench.far);
    const auto listener = WanBench::open_socket(SOCK_STREAM, port, 0);
    const auto near = WanBench::open_socket(SOCK_STREAM, 0, port);
    const runtime::Descriptor far(accept(listener.get(), nullptr, nullptr));
    bench.begin({.delay = 40ms});
    EXPECT_GE(trip(near, far), 40ms);
    EXPECT_GE(trip(far, near), 40ms);
  });
}

}  // namespace
}  // namespace fabric::lab
