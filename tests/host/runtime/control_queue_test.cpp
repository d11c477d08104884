#include <fmt/format.h>
#include <gtest/gtest.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/write.hpp>
#include <future>
#include <latch>

#include "host/runtime/control_frame.h"
#include "host/runtime/control_network.h"
#include "host/security/issuing.h"
#include "plant/record.h"
#include "tests/host/runtime/bench.h"

namespace fabric::runtime {
namespace {

using ControlQueue = Bench;

std::uint64_t counter(const ControlNetwork& network, std::string_view wanted) {
  std::uint64_t found = 0;
  network.count([&](std::string_view name, std::uint64_t count) { found += name == wanted ? count : 0; });
  return found;
}

// Stands in for a process, and learns from the kernel when each message came.
class StampedPeer {
 public:
  StampedPeer(const Plant& plant, const PortLayout& layout, ProcessId self, ProcessId replica) {
    socket_.connect({boost::asio::ip::address_v4::loopback(), layout.control_port(replica)});
    const int on = 1;
    setsockopt(socket_.native_handle(), SOL_SOCKET, SO_TIMESTAMPNS, &on, sizeof on);
    send(fmt::format("fabric-control 1 {:08x} {} {}", fingerprint(plant), self, replica));
    socket_.read_some(boost::asio::buffer(bytes_));
  }

  void send(const std::string& message) {
    std::string frame;
    append_frame(frame, {}, message);
    boost::asio::write(socket_, boost::asio::buffer(frame));
  }

  // When the last of that many one-byte messages came, or 0 while the kernel has yet to start stamping.
  Nanos receive(std::size_t messages) {
    iovec data{bytes_.data(), messages * (sizeof(FrameHeader) + 1)};
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec))> control{};
    msghdr header{
        .msg_iov = &data, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
    EXPECT_EQ(recvmsg(socket_.native_handle(), &header, MSG_WAITALL), data.iov_len);
    timespec time{};
    std::memcpy(&time, control.data() + CMSG_LEN(0), sizeof time);
    return 1s * time.tv_sec + Nanos{time.tv_nsec};
  }

 private:
  boost::asio::io_context context_;
  boost::asio::ip::tcp::socket socket_{context_};
  std::array<char, 256> bytes_{};
};

// Otherwise a leader that stalls between two writes has told its followers of hints that have not left.
TEST_F(ControlQueue, NothingForAReplicaPassesAnEarlierMessageForANode) {
  const ProcessId self = plant.process_ids.at("reg1");
  const ProcessId follower = plant.process_ids.at("reg2");
  const ProcessId node = plant.process_ids.at("a");
  std::optional<ControlNetwork> leader;
  leader.emplace(plant, self, layout, security::Tls{}, [&](ProcessId, TrueTime, const std::string&) {
    for (const ProcessId to : {follower, node, follower}) leader->send(to, "x");
  });
  StampedPeer replica(plant, layout, follower, self);
  StampedPeer hinted(plant, layout, node, self);
  for (int stamped = 0; stamped < 10;) {
    hinted.send("go");
    const Nanos hint = hinted.receive(1);
    const Nanos word = replica.receive(2);
    if (hint == 0ns || word == 0ns) continue;
    EXPECT_LT(hint, word);
    ++stamped;
  }
}

TEST(ControlFanOut, EachOfManyPeersGetsItsOwnMessagesInOrder) {
  const Plant plant = parse_plant(R"(house_rate = 50
                                     registry = [{ name = "reg" }]
                                     router = [{ name = "hub{1..2}" }, { name = "leaf{1..50}" }, { name = "twig{1..50}" }]
                                     link = [{ a = ["reg", "hub2", "leaf{1..50}"], b = "hub1" }, { a = "twig{1..50}", b = "hub2" }])");
  const PortLayout layout(plant, find_base_port(plant));
  const ProcessId self = plant.replicas.front();
  constexpr int kRounds = 20;
  std::latch heard((std::ssize(plant.processes) - 1) * kRounds);
  ControlNetwork replica(plant, self, layout, {}, {});
  std::deque<ControlNetwork> peers;
  for (ProcessId id = 0; id < plant.processes.size(); ++id) {
    if (id == self) continue;
    peers.emplace_back(plant, id, layout, security::Tls{},
                       [&, id, round = 0](ProcessId, TrueTime, const std::string& message) mutable {
                         EXPECT_EQ(message, fmt::format("{} {}", id, round++));
                         heard.count_down();
                       });
  }
  for (const ControlNetwork& peer : peers) {
    while (counter(peer, "control_connections_made") == 0) std::this_thread::sleep_for(1ms);
  }
  for (int round = 0; round < kRounds; ++round) {
    for (ProcessId id = 0; id < plant.processes.size(); ++id)
      replica.send(id, fmt::format("{} {}", id, round));
  }
  heard.wait();
}

TEST_F(ControlQueue, SpendsNoHandshakeOnADiallerThatHasWaitedForLong) {
  const auto folder = std::filesystem::path(testing::TempDir()) / ("queue-" + std::to_string(getpid()));
  create_directory(folder);  // for the authority's key too, which is put beside the credentials
  security::create_credentials(plant, folder / "secrets");
  const security::Tls tls = security::control_tls(security::Credentials(folder / "secrets"));
  remove_all(folder);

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
