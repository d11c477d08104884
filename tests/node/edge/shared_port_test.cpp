// Which of two senders on one unicast port each spare takes for its own.
#include "control/hand_over_state.pb.h"
#include "node/edge/inputs.h"
#include "tests/base/io/silent_io.h"
#include "tests/known_issue.h"
#include "tests/node/edge/scripted_sender.h"

namespace fabric::edge {
namespace {

constexpr std::array<std::uint16_t, 2> kPorts{5004, 5006};  // by leg
constexpr FlowId kThird = 2;                                // a sender with no receiver

struct PortIo final : test::SilentIo {
  EdgeSocket open_edge(const std::string& /*address*/, std::uint16_t port) override { return port; }
};

// Sender 0 belongs to spare 0, which is connected first. The parameter is the one that a test disturbs.
class SharedPort : public testing::TestWithParam<FlowId> {
 protected:
  struct Device {
    Identity identity;
    std::array<bool, 2> sends{};  // by leg
  };

  void begin(std::size_t legs = 1) {
    legs_ = legs;
    for (const FlowId spare : {0, 1}) {
      connect(spare);
      resume(spare);
      run(1s);
    }
    ASSERT_TRUE(has_its_own(0) && has_its_own(1));
  }

  // The second leg has an SSRC of its own.
  void send_twice_to_one_port() {
    legs_ = 2;
    is_one_port_ = true;
  }

  void connect(FlowId spare) {
    Binding binding;
    for (std::size_t leg = 0; leg < legs_; ++leg) binding.push_back({{"127.0.0.1", port_of(leg)}, 97});
    inputs().set_stream(spare, 100 + spare, false);
    inputs().name_sender(spare, "sender " + std::to_string(spare), "");
    inputs().bind(spare, binding);
    connected_.insert(spare);
  }

  void disconnect(FlowId spare) {
    inputs().bind(spare, {});
    connected_.erase(spare);
  }

  void crash() {
    const std::array kept{inputs().admissions(0), inputs().admissions(1)};
    edges_.emplace(plant_, 1, io_);
    for (const FlowId spare : std::exchange(connected_, {})) {
      inputs().recall(spare, kept[spare]);
      connect(spare);
    }
    now_ += 2s;
  }

  void hand_over() {
    pb::HandOverState state;
    inputs().write_hand_over(now_, state);
    edges_.emplace(plant_, 1, io_);
    for (const FlowId spare : std::exchange(connected_, {})) connect(spare);
    inputs().inherit(now_, state);
  }

  void pause(FlowId sender) { devices_[sender].sends = {}; }
  void resume(FlowId sender) { devices_[sender].sends = {true, true}; }
  void restart(FlowId sender) {
    devices_[sender].identity.ssrc += 0x100;
    devices_[sender].identity.peer += 10;
  }

  // The disturbed sender's packets come first.
  void run(Nanos time) {
    for (const PlantTime end = now_ + time; now_ < end; now_ += 1ms) {
      const auto number = static_cast<std::uint32_t>((now_ - scripted::kBegin) / 1ms);
      for (const FlowId sender : {one_, other_, kThird}) {
        const Device& device = devices_[sender];
        for (std::size_t leg = 0; leg < legs_; ++leg) {
          if (!device.sends[leg]) continue;
          const wire::RtpHeader header{.payload_type = 97,
                                       .sequence = static_cast<std::uint16_t>(number),
                                       .timestamp = 48 * number,
                                       .ssrc = device.identity.ssrc + (is_one_port_ && leg == 1 ? 1 : 0)};
          const auto packet = scripted::rtp_packet(header, scripted::words(48, 0, 1));
          edges_->on_packet(now_, port_of(leg), packet, device.identity.peer);
        }
      }
    }
  }

  bool has_taken(FlowId spare, FlowId sender, std::size_t leg = 0) {
    const Admissions taken = inputs().admissions(spare);
    return leg < taken.size() && taken[leg].sender == devices_[sender].identity;
  }
  bool has_its_own(FlowId spare, std::size_t leg = 0) { return has_taken(spare, spare, leg); }

  void expect_each_has_its_own() {
    for (const FlowId spare : connected_) {
      for (std::size_t leg = 0; leg < legs_; ++leg)
        EXPECT_TRUE(has_its_own(spare, leg)) << "spare " << spare << " lacks its sender on leg " << leg;
    }
  }

  void restart_beside_a_pause() {
    pause(other_);
    run(1s);
    restart(one_);
    run(1s);
  }

  // The third sends for a second in its absence.
  void restart_around_the_third(FlowId sender) {
    pause(sender);
    run(1s);
    resume(kThird);
    run(1s);
    pause(kThird);
    run(1s);
    restart(sender);
    resume(sender);
    run(1s);
  }

  void restart_while_a_leg_is_down() {
    for (const FlowId sender : {0, 1}) devices_[sender].sends[0] = false;
    run(1s);
    restart(one_);
    run(1s);
    for (const FlowId sender : {0, 1}) resume(sender);
  }

  const FlowId one_ = GetParam();
  const FlowId other_ = 1 - one_;
  std::array<Device, 3> devices_{{{{0x11, 0x1'1000}}, {{0x22, 0x2'2000}}, {{0x33, 0x3'3000}}}};

 private:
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
  std::set<FlowId> connected_;
  std::size_t legs_ = 1;
  bool is_one_port_ = false;
  PlantTime now_ = scripted::kBegin;
};

INSTANTIATE_TEST_SUITE_P(Either, SharedPort, testing::Values(0, 1));

TEST_P(SharedPort, OneThatRestartedWhileTheNodeWasDownNeverTakesTheOthersId) {
  begin();
  crash();
  restart(one_);
  for (int i = 0; i < 300; ++i) {
    run(1ms);
    ASSERT_TRUE(has_its_own(other_));
  }
  expect_each_has_its_own();
}

TEST_P(SharedPort, OneWithNoReceiverDoesNotTakeTheOthersIdAfterACrash) {
  begin();
  disconnect(one_);
  crash();
  run(1s);
  expect_each_has_its_own();
}

TEST_P(SharedPort, OneWithNoReceiverDoesNotStandInAfterAHandOver) {
  begin();
  disconnect(one_);
  run(1s);
  hand_over();
  pause(other_);
  run(1s);
  expect_each_has_its_own();
  restart(other_);
  resume(other_);
  run(1s);
  expect_each_has_its_own();
}

TEST_P(SharedPort, OneThatStoodInAndPausedDoesNotDisplaceTheIdsOwnSender) {
  begin();
  pause(1);
  run(1s);
  restart(0);
  run(1s);
  pause(0);
  run(1s);
  restart(1);
  resume(1);
  run(1s);
  ASSERT_TRUE(has_its_own(1));
  resume(0);
  run(1s);
  expect_each_has_its_own();
}

TEST_P(SharedPort, AThirdThatOnceStoodInDoesNotDisplaceTheIdsOwnSender) {
  begin();
  restart_around_the_third(one_);
  ASSERT_TRUE(has_its_own(one_));
  restart_around_the_third(other_);
  expect_each_has_its_own();
}

TEST_P(SharedPort, BothKeepTheirIdsOnNewSourcePortsAfterALongOutage) {
  begin();
  for (const FlowId sender : {0, 1}) pause(sender);
  run(6s);
  for (const FlowId sender : {one_, other_}) {
    ++devices_[sender].identity.peer;
    resume(sender);
    run(100ms);
  }
  expect_each_has_its_own();
}

TEST_P(SharedPort, OneKeepsItsIdOnANewHostBesideAPause) {
  begin();
  pause(other_);
  run(1s);
  devices_[one_].identity.peer += 0x7'0000;
  run(1s);
  expect_each_has_its_own();
}

TEST_P(SharedPort, OneThatRestartsWithTheOthersSsrcKeepsItsId) {
  begin();
  devices_[one_].identity.ssrc = devices_[other_].identity.ssrc;
  run(1s);
  expect_each_has_its_own();
}

// A newcomer goes to the latest idle id, which is right for the second.
class SecondOnASharedPort : public SharedPort {};
INSTANTIATE_TEST_SUITE_P(Only, SecondOnASharedPort, testing::Values(1));

TEST_P(SecondOnASharedPort, RestartsWhileALegOfBothIsDown) {
  begin(2);
  restart_while_a_leg_is_down();
  run(10ms);
  expect_each_has_its_own();
}

class FirstOnASharedPort : public SharedPort {};
INSTANTIATE_TEST_SUITE_P(Only, FirstOnASharedPort, testing::Values(0));

TEST_P(FirstOnASharedPort, KnownIssueKeepsItsIdIfBothRestart) {
  const test::KnownIssue issue("lacks its sender");
  begin();
  for (const FlowId sender : {0, 1}) restart(sender);
  run(1s);
  expect_each_has_its_own();
}

TEST_P(FirstOnASharedPort, KnownIssueStandsInForNoPauseAfterACrash) {
  const test::KnownIssue issue("lacks its sender");
  begin();
  disconnect(one_);
  crash();
  run(1s);
  pause(other_);
  run(1s);
  resume(other_);
  run(1s);
  expect_each_has_its_own();
}

TEST_P(FirstOnASharedPort, KnownIssueRestartsBesideTheOthersDeadLeg) {
  const test::KnownIssue issue("lacks its sender");
  begin(2);
  devices_[other_].sends[0] = false;
  run(1s);
  restart(one_);
  run(1s);
  expect_each_has_its_own();
}

TEST_P(SharedPort, KnownIssueLeavesThePausedOneItsId) {
  const test::KnownIssue issue("lacks its sender");
  begin();
  restart_beside_a_pause();
  resume(other_);
  run(1s);
  expect_each_has_its_own();
}

TEST_P(SharedPort, KnownIssueLeavesThePausedOneItsIdAfterAHandOver) {
  const test::KnownIssue issue("lacks its sender");
  begin();
  restart_beside_a_pause();
  hand_over();
  run(1s);
  resume(other_);
  run(1s);
  expect_each_has_its_own();
}

TEST_P(FirstOnASharedPort, KnownIssueRestartsWhileALegOfBothIsDown) {
  const test::KnownIssue issue("lacks its sender");
  begin(2);
  restart_while_a_leg_is_down();
  run(1s);
  expect_each_has_its_own();
}

TEST_P(FirstOnASharedPort, KnownIssueLeavesThePausedOneItsIdAfterACrash) {
  const test::KnownIssue issue("lacks its sender");
  begin();
  restart_beside_a_pause();
  crash();
  run(1s);
  resume(other_);
  run(1s);
  expect_each_has_its_own();
}

TEST_P(FirstOnASharedPort, KnownIssueLeavesThePausedOneItsIdOnceReconnected) {
  const test::KnownIssue issue("lacks its sender");
  begin();
  restart_beside_a_pause();
  disconnect(one_);
  run(1s);
  connect(one_);
  run(1s);
  resume(other_);
  run(1s);
  expect_each_has_its_own();
}

TEST_P(FirstOnASharedPort, KnownIssueGetsItsIdBackFromAThird) {
  const test::KnownIssue issue("lacks its sender");
  begin();
  pause(one_);
  run(1s);
  resume(kThird);
  run(1s);
  resume(one_);
  run(1s);
  expect_each_has_its_own();
}

TEST_P(FirstOnASharedPort, KnownIssueIsReconnectedBesideAPause) {
  const test::KnownIssue issue("lacks its sender");
  begin();
  pause(other_);
  run(1s);
  disconnect(one_);
  run(1s);
  connect(one_);
  run(1s);
  resume(other_);
  run(1s);
  expect_each_has_its_own();
}

TEST_P(FirstOnASharedPort, KnownIssueSendsBothLegsToIt) {
  const test::KnownIssue issue("lacks its sender");
  send_twice_to_one_port();
  for (const FlowId spare : {0, 1}) {
    connect(spare);
    resume(spare);
    run(1s);
  }
  ASSERT_TRUE(has_its_own(0));
  EXPECT_TRUE(has_its_own(1)) << "spare 1 lacks its sender";
}

}  // namespace
}  // namespace fabric::edge
