// Processes that were started from different files, in virtual time.
#include "mesh/kinship.h"
#include "plant/change.h"
#include "tests/web/editions/apply.h"

namespace fabric::test {
namespace {

class Strangers : public Apply {
 protected:
  void restart_with(const std::string& name, std::string_view from, std::string_view to) {
    std::string toml = plant.edition.text.toml;
    other_ = parse_plant(toml.replace(toml.find(from), from.size(), to));
    sim.kill(process(name), false);
    other_files[process(name)] = &other_;
    sim.start(process(name));
  }

  void TearDown() override {
    for (const auto& [id, file] : other_files) sim.kill(id, false);
  }

 private:
  Plant other_;
};

TEST_F(Strangers, ASourceNodeThatNumbersItsFlowsDifferentlyFeedsNobody) {
  restart_with("in", "cam{1..4}", "cam{4,3,2,1}");
  run(8s);
  EXPECT_THAT(shown("mon1"), testing::StartsWith("marked"));
  EXPECT_EQ(counter(process("in"), "live_bytes_sent"), 0);
  EXPECT_EQ(counter(process("in"), "clock_exchanges"), 0);

  sim.kill(process("in"), false);
  other_files.clear();
  sim.start(process("in"));
  run(5s);
  EXPECT_EQ(shown("mon1"), "live \"cam1\"");
}

TEST_F(Strangers, AReplicaThatStatesAnotherProtocolIsNotHeard) {
  const ProcessId other = process("reg3");
  bool rewriting = false;
  tap = [&](ProcessId from, ProcessId to, std::string_view bytes) {
    if (rewriting || bytes.empty() || (from != other && to != other)) return true;
    pb::Control message;
    EXPECT_TRUE(message.ParseFromString(std::string(bytes)));
    message.set_protocol(wire::kProtocol + 1);
    rewriting = true;
    deliver(from, to, message.SerializeAsString());
    rewriting = false;
    return false;
  };
  run(3s);
  const log::Index applied = registry(other).log().applied();
  EXPECT_EQ(await(take(process("reg1"), "mon1", "cam2")).at("outcome"), "accepted");
  run(1s);
  EXPECT_EQ(registry(other).log().applied(), applied);
  EXPECT_GT(counter(process("reg1"), "control_from_other_plant"), 0);
  EXPECT_GT(counter(process("out1"), "control_from_other_plant") + counter(other, "control_from_other_plant"),
            0);
  tap = {};
}

TEST_F(Strangers, NorIsANeighbour) {
  Kinship kinship(plant.edition);
  wire::TrunkMessage hello;
  kinship.sign(0, hello);
  EXPECT_TRUE(kinship.hear(0, hello));
  for (const std::uint32_t protocol : {0U, wire::kProtocol + 1}) {
    hello.set_protocol(protocol);
    EXPECT_FALSE(kinship.hear(0, hello));
  }
}

TEST_F(Strangers, ARouterFromAnotherFileCarriesNothing) {
  restart_with("hub", "cam{1..4}", "cam{4,3,2,1}");
  run(5s);
  EXPECT_EQ(counter(process("hub"), "packets_received"), 0);
  EXPECT_GT(counter(process("hub"), "datagrams_from_other_plant"), 0);
}

TEST_F(Strangers, AReplicaFromAnotherFileTakesNoPartInTheLog) {
  restart_with("reg3", "40ms", "60ms");
  run(3s);
  EXPECT_FALSE(registry(process("reg3")).log().serving());
  const ProcessId first = process("reg1");
  const ProcessId leads = registry(first).log().leader().value();
  on(leads, [&](LocalTime now) { registry(leads).log().transfer(now, process("reg3")); });
  run(3s);
  EXPECT_EQ(await(take(first, "mon1", "cam2")).at("outcome"), "accepted");
  run(1s);
  EXPECT_EQ(playing("mon1"), "cam2 cam2");
}

// Whether each end takes the other for kin, once they have spoken twice.
std::pair<bool, bool> meet(std::vector<std::uint64_t> one, std::vector<std::uint64_t> other) {
  Kinship ends[] = {Kinship({.digests = std::move(one)}), Kinship({.digests = std::move(other)})};
  for (int turn = 0; turn < 4; ++turn) {
    wire::TrunkMessage message;
    ends[turn % 2].sign(0, message);
    ends[1 - turn % 2].hear(0, message);
  }
  return {ends[0].is_kin(0), ends[1].is_kin(0)};
}

TEST(Kinship, HoldsWhileAnEditionSpreadsAndNotOnceEditionsHaveParted) {
  EXPECT_EQ(meet({1}, {1}), std::pair(true, true));
  EXPECT_EQ(meet({1}, {1, 2, 3}), std::pair(true, true));
  EXPECT_EQ(meet({1, 2}, {1, 2, 3, 4}), std::pair(true, true));
  EXPECT_EQ(meet({2}, {1, 2}), std::pair(false, false));
  EXPECT_EQ(meet({1, 2}, {1, 3}), std::pair(false, false));
  EXPECT_EQ(meet({1, 2}, {1, 3, 4}), std::pair(false, false));
}

}  // namespace
}  // namespace fabric::test
