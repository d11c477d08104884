#include "host/runtime/outlet.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <net/ethernet.h>
#include <net/if.h>
#include <netpacket/packet.h>

#include "tests/host/runtime/bench.h"
#include "tests/known_issue.h"

namespace fabric::runtime {
namespace {

// Each test has a network of its own, with two cables that lead nowhere.
class TwoCables : public testing::Test {
 protected:
  void SetUp() override {
    if (unshare(CLONE_NEWNET) != 0) GTEST_SKIP() << "a network of its own needs root";
    shell("ip link set lo up");
    for (const auto& [name, address] : {std::pair("red", "192.0.2.1"), {"blue", "203.0.113.1"}}) {
      shell(
          fmt::format("ip link add name {0} type veth peer name {0}-end && ip link set {0} up && "
                      "ip link set {0}-end up && ip address add {1}/24 dev {0}",
                      name, address));
    }
  }
  void TearDown() override { setns(home_.get(), CLONE_NEWNET); }

  static void shell(const std::string& command) { ASSERT_EQ(std::system(command.c_str()), 0) << command; }

  static void slow_down_red() {
    shell(
        "ip neighbour add 192.0.2.2 lladdr 02:00:00:00:00:02 dev red && "
        "tc qdisc add dev red root tbf rate 8kbit burst 2k limit 1500k");
  }

  static Outlet with_debians_buffer(const SocketOptions& options = {}) {
    Outlet outlet({"192.0.2.1", 0}, options);
    const int limit = 212'992;
    setsockopt(outlet.socket().descriptor(), SOL_SOCKET, SO_SNDBUF, &limit, sizeof limit);
    return outlet;
  }

  static bool hears(UdpSocket& socket) {
    std::array<std::uint8_t, 2000> buffer;
    pollfd readable{socket.descriptor(), POLLIN, 0};
    return ::poll(&readable, 1, 20'000) == 1 && socket.receive(buffer);
  }

  const std::string packet = std::string(1200, 'x');
  const Datagrams datagram{bytes_of(packet), packet.size()};

 private:
  Descriptor home_{open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC)};
};

TEST_F(TwoCables, ReceiversThatAreSwitchedOffCostAnotherNothing) {
  Outlet outlet = with_debians_buffer();
  UdpSocket healthy({"203.0.113.1", 0});
  std::vector<Outgoing> batches;
  for (int host = 100; host < 200; ++host)
    batches.push_back({{fmt::format("192.0.2.{}", host), 5000}, datagram});
  batches.insert(batches.begin() + 50, {healthy.address(), datagram});
  for (int turn = 0; turn < 300; ++turn) {
    outlet.send(batches);
    ASSERT_TRUE(hears(healthy)) << turn;
  }
  EXPECT_GT(outlet.counts().set_apart, 0);
  EXPECT_FALSE(outlet.failing(healthy.address()));
  std::set<WayOut> ways;
  for (const Outgoing& batch : batches) ways.insert({outlet.socket().address().host(), batch.to.host()});
  EXPECT_EQ(find_blocked(ways).unanswered.size(), 100);
}

TEST_F(TwoCables, ASlowInterfaceCostsAnotherNothing) {
  slow_down_red();
  Outlet outlet = with_debians_buffer({.reports_drops = true});
  UdpSocket healthy({"203.0.113.1", 0});
  const Address slow("192.0.2.2", 5000);
  for (int turn = 0; turn < 2000; ++turn) {
    outlet.send(slow, datagram);
    ASSERT_TRUE(turn % 2 == 0 ? outlet.send(healthy.address(), datagram)
                              : outlet.send_stamped(healthy.address(), datagram.bytes));
    ASSERT_TRUE(hears(healthy)) << turn;
  }
  EXPECT_TRUE(outlet.failing(slow));
  EXPECT_FALSE(outlet.failing(healthy.address()));
}

TEST_F(TwoCables, TwinsKeepThePortReceiveNothingAndGoWithTheTrouble) {
  slow_down_red();
  Outlet outlet = with_debians_buffer();
  const auto sockets = [&] {
    std::vector<std::uint16_t> ports;
    outlet.for_each_socket([&](const UdpSocket& each) { ports.push_back(each.port()); });
    return ports;
  };
  for (int turn = 0; turn < 600; ++turn) outlet.send({"192.0.2.2", 5000}, datagram);
  outlet.tend(true_now() + 10s);
  EXPECT_EQ(sockets(), std::vector(2, outlet.socket().port()));
  for (int sender = 0; sender < 50; ++sender) {
    UdpSocket({"203.0.113.1", 0}).send(outlet.socket().address(), datagram);
    ASSERT_TRUE(hears(outlet.socket()));
  }

  shell("tc qdisc del dev red root");
  outlet.tend(true_now() + 10s);
  EXPECT_EQ(sockets().size(), 1);
}

TEST_F(TwoCables, TheFirstTwinTakesNothingThatArrivesAsItIsMade) {
  constexpr int kDatagrams = 100;
  for (int round = 0; round < 200; ++round) {
    UdpSocket socket({"127.0.0.1", 0}, {.receives_before_twins = true});
    EXPECT_THROW(UdpSocket(socket.address(), {.receives_before_twins = true}), std::system_error);
    const std::jthread sending([to = socket.address()] {
      UdpSocket sender({"127.0.0.1", 0});
      for (int sent = 0; sent < kDatagrams; ++sent) sender.send(to, {bytes_of("packet")});
    });
    ASSERT_TRUE(hears(socket));
    const UdpSocket twin = socket.twin();
    for (int heard = 1; heard < kDatagrams; ++heard) ASSERT_TRUE(hears(socket)) << "in round " << round;
  }
}

TEST_F(TwoCables, APortThatNobodyListensOnCostsAnotherNothing) {
  Outlet outlet = with_debians_buffer({.reports_drops = true});
  UdpSocket healthy({"203.0.113.1", 0});
  const Outgoing closed{{"192.0.2.1", 5000}, datagram};
  for (int turn = 0; turn < 100; ++turn) {
    outlet.send(std::vector{closed, closed, {healthy.address(), datagram}, closed});
    ASSERT_TRUE(hears(healthy));
  }
  EXPECT_EQ(outlet.counts().failed, 0);
}

// Another thread sends to a closed port from the same socket, so the errors come at any moment.
TEST_F(TwoCables, ABurstOfIcmpErrorsCostsAnotherNothing) {
  Outlet outlet = with_debians_buffer({.reports_drops = true});
  UdpSocket healthy({"203.0.113.1", 0});
  const std::jthread errors([&](const std::stop_token& stop) {
    const Address closed("192.0.2.1", 5000);
    while (!stop.stop_requested())
      sendto(outlet.socket().descriptor(), "x", 1, 0, closed.generic(), sizeof(sockaddr_in));
  });
  const Address to = healthy.address();
  for (int turn = 0; turn < 20'000; ++turn) outlet.send(to, datagram);
  EXPECT_EQ(outlet.counts().failed, 0);
}

TEST_F(TwoCables, AGroupIsSentAndJoinedInOnePlaneEvenIfItsAddressComesLate) {
  shell("ip address flush dev blue");
  Edges edges({.interfaces = {Interface{"192.0.2.1", "red"}, Interface{"203.0.113.1"}}}, {});
  const EdgeSocket red = edges.listen({"239.1.1.1", 5000, "", Plane::red});
  const EdgeSocket blue = edges.listen({"239.1.1.1", 5000, "", Plane::blue});
  const EdgeSocket sender = edges.open({"127.0.0.1", 0});
  const auto heard_by = [&](Plane plane) {
    edges.send(sender, {.address = "239.1.1.1", .port = 5000, .plane = plane}, datagram);
    std::this_thread::sleep_for(100ms);  // in case the kernel has put off delivering it
    Recorder recorder;
    edges.deliver(Oscillator({}, true_now(), 0), recorder);
    std::vector<EdgeSocket> sockets;
    while (const auto event = recorder.next(0ns)) sockets.push_back(event->from);
    return sockets;
  };
  EXPECT_THAT(heard_by(Plane::red), testing::ElementsAre(red));
  EXPECT_THAT(heard_by(Plane::blue), testing::IsEmpty());
  EXPECT_TRUE(edges.unsent({.address = "239.1.1.1", .port = 5000, .plane = Plane::blue}));
  EXPECT_FALSE(edges.unsent({.address = "239.1.1.1", .port = 5000, .plane = Plane::red}));

  shell("ip address add 203.0.113.1/24 dev blue");
  edges.tend(true_now());
  EXPECT_THAT(heard_by(Plane::blue), testing::ElementsAre(blue));
}

TEST_F(TwoCables, NothingCountsAsSentByAnInterfaceWithNoCarrier) {
  const Process process{.interfaces = {Interface{"192.0.2.1", "red"}, Interface{"203.0.113.1"}}};
  Edges edges(process, {});
  edges.open({"127.0.0.1", 0});
  const auto comes_to = [&](const std::string& address, Plane plane, bool unsent) {
    for (int look = 0; look < 2000; ++look, std::this_thread::sleep_for(10ms)) {
      edges.note_unplugged(unplugged_planes(process));
      edges.note_blocked(find_blocked(edges.ways_in_use()));
      if (edges.unsent({.address = address, .plane = plane}) == unsent) return true;
    }
    return false;
  };
  shell("ip link set red-end down");
  EXPECT_TRUE(comes_to("239.1.1.1", Plane::red, true));
  EXPECT_TRUE(comes_to("198.51.100.1", Plane::red, true));
  EXPECT_TRUE(comes_to("239.1.1.1", Plane::blue, false));
  shell("ip link set red-end up && ip link set blue down");
  EXPECT_TRUE(comes_to("239.1.1.1", Plane::red, false));
  EXPECT_TRUE(comes_to("239.1.1.1", Plane::blue, true));
}

TEST_F(TwoCables, WhatGoesThroughAGatewayIsJudgedByTheCableThatItLeavesBy) {
  shell(
      "ip route add 198.51.100.0/24 via 192.0.2.2 && ip rule add from 203.0.113.1 to 198.51.100.2 table 9 && "
      "ip route add default via 203.0.113.2 table 9");
  Edges edges({.interfaces = {Interface{"192.0.2.1"}, Interface{"203.0.113.1"}}}, {});
  edges.open({"127.0.0.1", 0});
  const auto comes_to = [&](const std::string& address, Plane plane, bool unsent) {
    const EdgeAddress to{.address = address, .plane = plane};
    edges.unsent(to);
    for (int look = 0; look < 2000; ++look, std::this_thread::sleep_for(10ms)) {
      edges.note_blocked(find_blocked(edges.ways_in_use()));
      if (edges.unsent(to) == unsent) return true;
    }
    return false;
  };
  shell("ip link set red-end down");
  EXPECT_TRUE(comes_to("198.51.100.1", Plane::red, true));
  EXPECT_TRUE(comes_to("198.51.100.1", Plane::blue, true));
  EXPECT_TRUE(comes_to("198.51.100.2", Plane::blue, false));
  EXPECT_TRUE(comes_to("192.0.2.1", Plane::red, false));
  shell("ip link set red-end up");
  EXPECT_TRUE(comes_to("198.51.100.1", Plane::red, false));
}

// Whether it counts as unsent after a packet, and two looks.
bool is_unsent(Edges& edges, EdgeSocket sender, const EdgeAddress& to, Datagrams datagram) {
  edges.send(sender, to, datagram);
  for (int look = 0; look < 2; ++look) {
    edges.unsent(to);
    edges.note_blocked(find_blocked(edges.ways_in_use()));
  }
  return edges.unsent(to);
}

TEST_F(TwoCables, WhatGoesThroughAGatewayIsUnsentWhileThatDoesNotAnswer) {
  shell("ip route add 198.51.100.0/24 via 192.0.2.2");
  for (const char* name : {"", "red"}) {
    shell("ip neighbour flush dev red nud all");
    Edges edges({.interfaces = {Interface{"192.0.2.1", name}, Interface{"203.0.113.1"}}}, {});
    const EdgeSocket sender = edges.open({"127.0.0.1", 0});
    const EdgeAddress to{.address = "198.51.100.1", .port = 5000};
    EXPECT_TRUE(is_unsent(edges, sender, to, datagram)) << name;
    shell("ip neighbour replace 192.0.2.2 lladdr 02:00:00:00:00:02 dev red");
    EXPECT_FALSE(is_unsent(edges, sender, to, datagram)) << name;
  }
}

TEST_F(TwoCables, WhatARuleRoutesByItsPortsIsJudgedByThatRulesGateway) {
  shell("ip neighbour add 192.0.2.2 lladdr 02:00:00:00:00:02 dev red");
  shell("ip route add 198.51.100.0/24 via 192.0.2.2 && ip route add 198.51.100.0/24 via 192.0.2.3 table 7");
  shell("ip rule add ipproto udp sport 40000 dport 5000 table 7");
  Edges edges({.interfaces = {Interface{"192.0.2.1"}, Interface{"203.0.113.1"}}}, {}, 40'000);
  const EdgeSocket sender = edges.open({"127.0.0.1", 0});
  EXPECT_TRUE(is_unsent(edges, sender, {.address = "198.51.100.1", .port = 5000}, datagram));
  EXPECT_FALSE(is_unsent(edges, sender, {.address = "198.51.100.1", .port = 5002}, datagram));
}

TEST_F(TwoCables, AReceiverThatWasSoughtOnAnotherInterfaceIsNotBlamed) {
  shell("ip neighbour add 192.0.2.2 lladdr 02:00:00:00:00:02 dev red");
  Edges edges({.interfaces = {Interface{"192.0.2.1", "red"}, Interface{"203.0.113.1", "blue"}}}, {});
  const EdgeSocket sender = edges.open({"127.0.0.1", 0});
  EXPECT_TRUE(
      is_unsent(edges, sender, {.address = "192.0.2.2", .port = 5000, .plane = Plane::blue}, datagram));
  EXPECT_FALSE(is_unsent(edges, sender, {.address = "192.0.2.2", .port = 5000}, datagram));
}

TEST_F(TwoCables, APortThatIsRefusedSaysNothingOfItsHostsOthers) {
  shell(
      "ip neighbour add 192.0.2.2 lladdr 02:00:00:00:00:02 dev red && ip rule add ipproto udp dport 5001 "
      "prohibit");
  Edges edges({.interfaces = {Interface{"192.0.2.1"}, Interface{"203.0.113.1"}}}, {});
  const EdgeSocket sender = edges.open({"127.0.0.1", 0});
  EXPECT_TRUE(is_unsent(edges, sender, {.address = "192.0.2.2", .port = 5001}, datagram));
  EXPECT_FALSE(is_unsent(edges, sender, {.address = "192.0.2.2", .port = 5000}, datagram));
}

TEST_F(TwoCables, APlaneWhoseAddressIsOnLoopbackUsesTheInterfaceThatItNames) {
  shell("ip address add 198.51.100.1/32 dev lo");
  const Process process{.interfaces = {Interface{"198.51.100.1", "red"}, Interface{"203.0.113.1"}}};
  Edges edges(process, {});
  edges.listen({"239.1.1.1", 5000});
  edges.listen({"239.1.1.2", 5000, "192.0.2.2"});
  shell("ip maddress show dev red | grep -q 239.1.1.1 && ip maddress show dev red | grep -q 239.1.1.2");
  shell("ip link set red down");
  EXPECT_TRUE(unplugged_planes(process)[0]);
}

TEST_F(TwoCables, ASenderHasItsPortAtEveryStartUnlessThatIsTaken) {
  const Process process{.interfaces = {Interface{"192.0.2.1"}, Interface{"203.0.113.1"}}};
  const auto port = [&] {
    Edges edges(process, {}, 40'000);
    return edges.port(edges.open({"127.0.0.1", 0}));
  };
  EXPECT_EQ(port(), 40'000);
  EXPECT_EQ(port(), 40'000);
  for (const char* address : {"192.0.2.1", "203.0.113.1"}) {
    const UdpSocket other({address, 40'000});
    EXPECT_NE(port(), 40'000);
  }
}

// GStreamer drops packets that have a known SSRC and come from another port.
TEST_F(TwoCables, KnownIssueASenderKeepsItsPortFromAProgramThatStartsWhileItIsDown) {
  const test::KnownIssue issue("port_at_a_start()");
  const auto port_at_a_start = [] {
    Edges edges({.interfaces = {Interface{"192.0.2.1"}, Interface{"203.0.113.1"}}}, {}, 40'000);
    return edges.port(edges.open({"127.0.0.1", 0}));
  };
  const std::uint16_t before = port_at_a_start();
  const UdpSocket other({"192.0.2.1", before});
  EXPECT_EQ(port_at_a_start(), before);
}

// IGMP as the switch at the far end of red hears it.
class Switch {
 public:
  Switch() {
    const sockaddr_ll end{AF_PACKET, htons(ETH_P_IP), static_cast<int>(if_nametoindex("red-end"))};
    checked(bind(wire_.get(), reinterpret_cast<const sockaddr*>(&end), sizeof end), "cannot watch the cable");
  }

  bool hears_a_report() {
    std::array<std::uint8_t, 2000> packet;
    for (pollfd readable{wire_.get(), POLLIN, 0}; ::poll(&readable, 1, 20'000) == 1;) {
      if (recv(wire_.get(), packet.data(), packet.size(), 0) > 9 && packet[9] == IPPROTO_IGMP) return true;
    }
    return false;
  }

 private:
  Descriptor wire_{socket(AF_PACKET, SOCK_DGRAM | SOCK_CLOEXEC, 0)};
};

TEST_F(TwoCables, AGroupIsReportedAgainAndNoPacketIsLost) {
  constexpr int kPackets = 100;
  // So that each change is reported once. An interface reads that as it comes up.
  shell("echo 1 > /proc/sys/net/ipv4/igmp_qrv && ip link set red down && ip link set red up");
  shell("timeout 20 sh -c 'until ip link show red | grep -q \"state UP\"; do sleep 0.01; done'");
  Edges edges({.interfaces = {Interface{"192.0.2.1", "red"}, Interface{"203.0.113.1"}}}, {});
  for (const EdgePort& group : {EdgePort{"239.1.1.1", 5000}, EdgePort{"239.1.1.2", 5000, "192.0.2.1"}}) {
    const auto is_reported = [](const auto& change) {
      Switch beyond;
      change();
      return beyond.hears_a_report();
    };
    const auto rejoin = [&] { edges.rejoin(group); };
    EdgeSocket rtp = 0;
    ASSERT_TRUE(is_reported([&] { rtp = edges.listen(group); }));
    edges.listen({group.address, 5001, group.source});
    EXPECT_TRUE(is_reported(rejoin)) << "while nothing comes";

    UdpSocket sender({"192.0.2.1", 0});
    const auto send = [&] { sender.send({group.address, group.port}, {bytes_of("packet")}); };
    const auto take_in = [&](int count) {
      Recorder recorder;
      for (pollfd readable{edges.listener(rtp).descriptor(), POLLIN, 0};
           count > 0 && ::poll(&readable, 1, 20'000) == 1;) {
        edges.deliver(Oscillator({}, true_now(), 0), recorder);
        while (recorder.next(0ns)) --count;
      }
      return count == 0;
    };
    send();
    ASSERT_TRUE(take_in(1));
    EXPECT_TRUE(is_reported(rejoin)) << "while packets come";
    send();
    ASSERT_TRUE(take_in(1));
    const TrueTime heard = true_now();
    std::jthread sending([&] {
      for (int sent = 0; sent < kPackets; ++sent) send();
    });
    for (int turn = 0; turn < 20; ++turn) rejoin();
    sending.join();
    if (true_now() - heard < 250ms) {  // or else the stream had stopped, and might rightly be left
      EXPECT_TRUE(take_in(kPackets));
    }
    edges.close(rtp);
  }
}

struct Marking {
  std::string sender;
  int dscp = 0;

  bool operator==(const Marking&) const = default;
};

Marking next_marking(const UdpSocket& socket) {
  pollfd readable{socket.descriptor(), POLLIN, 0};
  ::poll(&readable, 1, 20'000);
  std::array<std::uint8_t, 100> buffer;
  ReceiveHeader header;
  msghdr message = header.prepare(buffer);
  if (recvmsg(socket.descriptor(), &message, 0) < 0) return {};
  for (cmsghdr* item = CMSG_FIRSTHDR(&message); item != nullptr; item = CMSG_NXTHDR(&message, item)) {
    if (item->cmsg_level == IPPROTO_IP) return {Address(header.from).host_text(), *CMSG_DATA(item) >> 2};
  }
  return {};
}

TEST(Planes, EachLinkUsesItsPlanesAddressesAndEachKindItsDscp) {
  const Plant plant = parse_plant(R"(
    dscp.media = 26
    registry = [{ name = "reg" }]
    router = [{ name = "a", red.address = "127.0.1.1", blue.address = "127.0.2.1" },
              { name = "b", red.address = "127.0.1.2", blue.address = "127.0.2.2" }]
    link = [{ a = "a", b = "b", plane = "red" }, { a = "a", b = "b", plane = "blue" }, { a = "a", b = "b" }]
  )");
  const LoopOptions options{.base_port = find_base_port(plant), .plant_start = true_now()};
  const PortLayout layout(plant, options.base_port);
  Station a(plant, "a", options);
  const auto listener = [&](const std::string& address, PortId link, Traffic traffic) {
    UdpSocket socket({address, layout.udp_port(plant.process_ids.at("b"), link, traffic)});
    const int on = 1;
    setsockopt(socket.descriptor(), IPPROTO_IP, IP_RECVTOS, &on, sizeof on);
    return socket;
  };
  const std::pair<std::string, std::string> ends[] = {
      {"127.0.1.1", "127.0.1.2"}, {"127.0.2.1", "127.0.2.2"}, {"127.0.0.1", "127.0.0.1"}};
  for (PortId link = 0; link < std::size(ends); ++link) {
    const std::string& from = ends[link].first;
    const std::string& to = ends[link].second;
    const UdpSocket media = listener(to, link, Traffic::live);
    const UdpSocket clock = listener(to, link, Traffic::clock);
    a.run([&] {
      a.loop.send_trunk(link, Lane::live, {bytes_of("media")});
      a.loop.send_clock(link, bytes_of("clock"), 1);
      if (link < 2)
        a.loop.send_edge(a.loop.open_edge("127.0.0.1", 0),
                         {.address = to, .port = media.port(), .plane = kPlanes[link]}, {bytes_of("rtp")});
    });
    EXPECT_EQ(next_marking(media), (Marking{from, 26}));
    EXPECT_EQ(next_marking(clock), (Marking{from, 46}));
    if (link < 2) {
      EXPECT_EQ(next_marking(media), (Marking{from, 26}));
    }
  }
}

}  // namespace
}  // namespace fabric::runtime
