// Which sender to a unicast port a spare plays, when it was connected under a sender_id.
#include "control/hand_over_state.pb.h"
#include "node/edge/inputs.h"
#include "tests/base/io/silent_io.h"
#include "tests/known_issue.h"
#include "tests/node/edge/scripted_sender.h"

namespace fabric::edge {
namespace {

constexpr std::array<std::uint16_t, 2> kPorts{5004, 5006};  // by leg
constexpr std::uint32_t kThird = 2;                         // a sender with no receiver
constexpr EdgePeer kHost = 0x1'0000;

using Senders = std::set<std::uint32_t>;

struct PortIo final : test::SilentIo {
  EdgeSocket open_edge(const std::string& /*address*/, std::uint16_t port) override { return port; }
};

// Each sender's samples hold its number. Sender 0 belongs to spare 0, and sender 1 to spare 1.
class SharedPort : public testing::Test {
 protected:
  struct Device {
    Identity identity;
    std::array<bool, 2> sends{};  // by leg
  };

  void connect(FlowId spare, bool named = true) {
    Binding binding;
    for (std::size_t leg = 0; leg < legs_; ++leg) {
      binding.push_back({{"127.0.0.1", port_of(leg)}, 97});
      if (is_filtered_) binding.back().senders = {host_of(devices_[spare].identity.peer)};
    }
    inputs().name_sender(spare, named ? "sender " + std::to_string(spare) : "");
    inputs().bind(spare, binding);
    connected_.insert(spare);
  }

  void disconnect(FlowId spare) {
    inputs().bind(spare, {});
    connected_.erase(spare);
  }

  void begin(FlowId spare, bool named = true) {
    connect(spare, named);
    resume(spare);
    ASSERT_EQ(run(1s)[spare], Senders{spare});
  }

  void crash() {
    const PortSenders kept = inputs().port_senders();
    edges_.emplace(plant_, 1, io_);
    inputs().recall(kept);
    for (const FlowId spare : std::exchange(connected_, {})) connect(spare);
    now_ += 2s;
  }

  void hand_over() {
    pb::HandOverState state;
    inputs().write_hand_over(now_, state);
    edges_.emplace(plant_, 1, io_);
    for (const FlowId spare : std::exchange(connected_, {})) connect(spare);
    inputs().inherit(now_, state);
  }

  void pause(std::uint32_t sender) { devices_[sender].sends = {}; }
  void resume(std::uint32_t sender) { devices_[sender].sends = {true, true}; }
  void restart(std::uint32_t sender) {
    devices_[sender].identity.ssrc += 0x100;
    devices_[sender].identity.peer += 10;
  }
  void share_a_host(std::uint32_t sender) { devices_[sender].identity.peer = kHost + 0x100 * sender; }

  // Returns whose sound each spare has played.
  std::array<Senders, 2> run(Nanos time) {
    std::array<Senders, 2> played;
    for (const PlantTime end = now_ + time; now_ < end; now_ += 1ms) {
      const auto number = static_cast<std::uint32_t>((now_ - scripted::kBegin) / 1ms);
      for (std::uint32_t turn = 0; turn < devices_.size(); ++turn) send((turn + first_) % 3, number);
      for (const FlowId spare : connected_) {
        Packet sound(4 * 48);
        if (edges_->input(spare)->samples(sample_at(now_) - 48, {}, sound))
          played[spare].insert(wire::get32(sound.data()));
      }
    }
    return played;
  }

  InputFault fault(FlowId spare) { return inputs().trouble(now_, spare).fault; }

  std::array<Device, 3> devices_{
      {{{0x1100'0000, kHost}}, {{0x2200'0000, 2 * kHost}}, {{0x3300'0000, 3 * kHost}}}};
  std::size_t legs_ = 1;
  bool is_one_port_ = false;  // for both legs, of which the second then has an SSRC of its own
  bool is_filtered_ = false;
  std::uint32_t first_ = 0;  // whose packets come first
  std::set<FlowId> connected_;

 private:
  void send(std::uint32_t sender, std::uint32_t number) {
    const Device& device = devices_[sender];
    for (std::size_t leg = 0; leg < legs_; ++leg) {
      if (!device.sends[leg]) continue;
      const wire::RtpHeader header{.payload_type = 97,
                                   .sequence = static_cast<std::uint16_t>(number + 9000 * sender),
                                   .timestamp = 48 * number,
                                   .ssrc = device.identity.ssrc + (is_one_port_ && leg == 1 ? 1 : 0)};
      edges_->on_packet(now_, port_of(leg), scripted::rtp_packet(header, scripted::words(48, sender, 0)),
                        device.identity.peer);
    }
  }

  Inputs& inputs() { return edges_->inputs(); }
  std::uint16_t port_of(std::size_t leg) const { return kPorts[is_one_port_ ? 0 : leg]; }

  const Plant plant_ = parse_plant(R"(
    house_rate = 25
    registry = [{ name = "reg" }]
    node = [{ name = "out" }]
    source = [{ name = "spare{1,2}", node = "out", spare = true, audio = { channels = 2, encoding = "L16" } }]
  )");
  PortIo io_;
  std::optional<Edges> edges_{std::in_place, plant_, 1, io_};
  PlantTime now_ = scripted::kBegin;
};

// The first guest is left sending, and the receiver goes to the second.
enum class Between : std::uint8_t { nothing, overlap, rest, crash, hand_over, new_source_port };

class NextGuest : public SharedPort,
                  public testing::WithParamInterface<std::tuple<Between, bool, int, bool>> {};

INSTANTIATE_TEST_SUITE_P(After, NextGuest,
                         testing::Combine(testing::Values(Between::nothing, Between::overlap, Between::rest,
                                                          Between::crash, Between::hand_over,
                                                          Between::new_source_port),
                                          testing::Bool(), testing::Values(1, 2, 3), testing::Bool()));

TEST_P(NextGuest, IsMarkedUntilItSendsAndNeverPlaysTheLast) {
  const auto [between, one_host, legs, named] = GetParam();
  if (one_host) share_a_host(1);
  legs_ = std::min(legs, 2);
  is_one_port_ = legs == 3;
  begin(0, named);
  is_filtered_ = one_host;
  if (between == Between::overlap) {
    connect(1);
    EXPECT_EQ(run(1s), (std::array{Senders{0}, Senders{}}));
  }
  disconnect(0);
  if (between == Between::rest) run(5s);
  if (between == Between::crash) crash();
  if (between == Between::hand_over) hand_over();
  if (between == Between::new_source_port) ++devices_[0].identity.peer;
  connect(1);
  EXPECT_EQ(run(1s)[1], Senders{});
  EXPECT_EQ(fault(1), InputFault::other_sender);
  resume(1);
  // From the last one's address, it sends what a restart of that would.
  EXPECT_EQ(run(1s)[1], one_host ? Senders{} : Senders{1});
  EXPECT_EQ(fault(1) == InputFault::other_sender, one_host);
  pause(1);
  EXPECT_EQ(run(2s)[1].count(0), 0) << "the last guest stands in";
  disconnect(1);
  resume(1);
  if (!named) pause(1);  // with no id, it takes whatever comes
  connect(0, named);
  EXPECT_EQ(run(1s)[0], Senders{0});
}

TEST_F(SharedPort, ARestartWhileTheNextIdWaitsIsStillTheFirstIds) {
  begin(0);
  connect(1);
  restart(0);
  run(500ms);
  EXPECT_EQ(run(1s), (std::array{Senders{0}, Senders{}}));
  disconnect(0);
  EXPECT_EQ(run(1s)[1], Senders{});
}

TEST_F(SharedPort, AnotherHostDoesNotStandInForAPause) {
  begin(0);
  pause(0);
  resume(kThird);
  EXPECT_EQ(run(3s)[0].count(kThird), 0);
  EXPECT_EQ(fault(0), InputFault::other_sender);
  restart(0);
  resume(0);
  EXPECT_EQ(run(1s)[0], Senders{0});
}

TEST_F(SharedPort, ASenderGetsItsIdBackFromOneThatPassedForItsRestart) {
  share_a_host(kThird);
  begin(0);
  pause(0);
  resume(kThird);
  run(2s);
  resume(0);
  run(500ms);
  EXPECT_EQ(run(1s)[0], Senders{0});
  pause(0);
  EXPECT_EQ(run(2s)[0].count(kThird), 0);
}

TEST_F(SharedPort, ASenderKeepsItsIdOnANewHostWhileItsSsrcRunsOn) {
  begin(0);
  devices_[0].identity.peer += 7 * kHost;
  run(500ms);
  EXPECT_EQ(run(1s)[0], Senders{0});
}

TEST_F(SharedPort, ARenamedSenderPlaysWithNoIdButNotUnderItsNewOneOnThatPort) {
  begin(0);
  disconnect(0);
  connect(1, false);
  EXPECT_EQ(run(1s)[1], Senders{0});
  disconnect(1);
  connect(1);
  EXPECT_EQ(run(1s)[1], Senders{}) << "a guest that was left sending brings the same packets";
  restart(0);
  EXPECT_EQ(run(1s)[1], Senders{}) << "and so does one that restarts";
  devices_[1].identity.peer = kHost;
  is_filtered_ = true;
  connect(1);
  EXPECT_EQ(run(1s)[1], Senders{}) << "whatever address is stated";
}

TEST_F(SharedPort, KnownIssueAnEarlyGuestPlaysUnderItsOwnId) {
  const test::KnownIssue issue("it stays marked");
  connect(0);
  resume(1);
  run(1s);
  disconnect(0);
  connect(1);
  EXPECT_EQ(run(3s)[1], Senders{1}) << "it stays marked";
}

TEST_F(SharedPort, ASpareWithNoIdLeavesASenderToTheIdThatAwaitsIt) {
  connect(0, false);
  connect(1);
  for (int start = 0; start < 2; ++start) {
    restart(1);
    resume(1);
    run(1s);
    EXPECT_EQ(run(1s), (std::array{Senders{1}, Senders{1}}));
  }
}

// Guests of two hosts take turns on a port with no source_ip. Each goes on as it likes once it has played.
class GuestsInTurn : public SharedPort, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(Seed, GuestsInTurn, testing::Range(0, 24));

TEST_P(GuestsInTurn, TheLastNeverPassesForTheNextHoweverItRestarts) {
  SeededDraws draws(GetParam());
  legs_ = 1 + GetParam() % 2;
  begin(0, GetParam() % 3 != 0);
  disconnect(0);
  restart(0);
  connect(1);
  for (int step = 0; step < 16; ++step) {
    first_ = draws.next() % 2;
    const std::uint32_t sender = step < 4 ? 0 : first_;
    const std::array<std::function<void()>, 6> events{[&] { pause(sender); },   [&] { resume(sender); },
                                                      [&] { restart(sender); }, [&] { restart(0); },
                                                      [&] { crash(); },         [&] { hand_over(); }};
    events[draws.next() % events.size()]();
    ASSERT_EQ(run(1ms * (draws.next() % 600))[1].count(0), 0) << "step " << step;
  }
  resume(1);
  run(1500ms);
  EXPECT_EQ(run(500ms)[1], Senders{1});
}

// The connection names that address, port and source, and its packets are those that the next guest would
// send.
TEST_F(SharedPort, TheLastGuestOfAStatedHostRestartsOffAir) {
  share_a_host(1);
  is_filtered_ = true;
  begin(0);
  disconnect(0);
  restart(0);
  connect(1);
  EXPECT_EQ(run(1s)[1], Senders{}) << "it passes for the next";
}

// Only so may two be connected at once.
class OwnSourceAddresses : public SharedPort, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(Seed, OwnSourceAddresses, testing::Range(0, 24));

TEST_P(OwnSourceAddresses, NoPauseRestartOrCrashMakesOnePlayAsTheOther) {
  SeededDraws draws(GetParam());
  is_filtered_ = true;
  legs_ = 1 + GetParam() % 2;
  is_one_port_ = GetParam() % 4 == 3;
  for (const FlowId spare : {0, 1}) begin(spare);
  for (int step = 0; step < 16; ++step) {
    const std::uint32_t sender = first_ = draws.next() % 3;
    const std::array<std::function<void()>, 7> events{
        [&] { pause(sender); },
        [&] { resume(sender); },
        [&] { restart(sender); },
        [&] { devices_[sender].sends[0] = false; },
        [&] { connected_.contains(sender % 2) ? disconnect(sender % 2) : connect(sender % 2); },
        [&] { crash(); },
        [&] { hand_over(); }};
    events[draws.next() % events.size()]();
    std::array played = run(1ms * (draws.next() % 600));
    for (const FlowId spare : {0, 1}) {
      played[spare].erase(spare);
      ASSERT_EQ(played[spare], Senders{}) << "step " << step;
    }
  }
  for (const FlowId spare : {0, 1}) {
    connect(spare);
    resume(spare);
  }
  run(1500ms);
  EXPECT_EQ(run(500ms), (std::array{Senders{0}, Senders{1}}));
}

TEST(PortSenders, TheOldestGivesWay) {
  PortSenders senders;
  for (std::uint32_t ssrc = 4097; ssrc > 0; --ssrc) note_played(senders, {.ssrc = ssrc}, 1);
  EXPECT_EQ(senders.size(), 4096);
  EXPECT_FALSE(senders.contains({.ssrc = 4097}));
}

}  // namespace
}  // namespace fabric::edge
