#include "host/faults/injector.h"

#include <gmock/gmock.h>

#include "tests/host/faults/fixture.h"

namespace fabric {
namespace {

class Injector : public testing::Test {
 protected:
  Nanos control_delay(TrueTime sent) {
    const auto passage = at_replica.pass_control(id_of("in"), sent);
    return passage ? passage->at - sent : Nanos::max();
  }

  FaultInjector at_replica{two_ways(), id_of("reg"), 1};  // its port 0 is from `near`
};

TEST_F(Injector, ACutLastsItsDurationAndGoesOneWay) {
  at_replica.add(fault(R"({"kind":"link_cut","target":"reg","peer":"near","one_way":true})"));
  EXPECT_EQ(at_replica.pass(0, Traffic::live, kStart, 3).delivered, 0b111U);
  at_replica.add(fault(R"({"kind":"link_cut","target":"near","peer":"reg","one_way":true,"duration_s":1})"));
  EXPECT_EQ(at_replica.pass(0, Traffic::live, kStart, 3).delivered, 0U);
  const Passage healed = at_replica.pass(0, Traffic::live, kStart + 1s, 64);
  EXPECT_EQ(healed.delivered, ~0ULL);
  EXPECT_EQ(healed.at, kStart + 1s + 1ms);
}

TEST_F(Injector, LossIsPerDatagram) {
  at_replica.add(fault(R"({"kind":"link_impair","target":"near","loss":0.1})"));
  int delivered = 0;
  for (int batch = 0; batch < 1000; ++batch) {
    const auto mask = at_replica.pass(0, Traffic::live, kStart, 50).delivered;
    EXPECT_NE(mask, 0U);
    delivered += std::popcount(mask);
  }
  EXPECT_NEAR(delivered, 45'000, 400);
}

TEST_F(Injector, JitterAndClumpsKeepOrderAndAreReportedButDelayIsNot) {
  at_replica.add(fault(R"({"kind":"link_impair","target":"near","delay_ms":2,"jitter_ms":1,"clump_ms":5})"));
  TrueTime last;
  for (TrueTime sent = kStart; sent < kStart + 100ms; sent += 100us) {
    const Passage passage = at_replica.pass(0, Traffic::clock, sent, 1);
    EXPECT_GE(passage.at, last);
    EXPECT_EQ(passage.at - passage.correction, sent + 3ms);
    EXPECT_LE((passage.at - 3ms - kStart) % 5ms, 1ms);
    last = passage.at;
  }
}

TEST_F(Injector, ControlTakesTheShortestSurvivingPath) {
  EXPECT_EQ(control_delay(kStart - 1s), 2ms);
  at_replica.add(fault(R"({"kind":"down","target":"near","id":1})"));
  EXPECT_EQ(control_delay(kStart), 8ms);
  at_replica.add(fault(R"({"kind":"link_cut","target":"far","peer":"in"})"));
  EXPECT_EQ(control_delay(kStart), Nanos::max());
  at_replica.add(fault(R"({"kind":"down","target":"near","id":1,"duration_s":1})"));
  EXPECT_EQ(control_delay(kStart + 1s), 2ms);
}

TEST_F(Injector, AControlPartitionSparesTheLinks) {
  at_replica.add(fault(R"({"kind":"partition","target":"reg","control_only":true})"));
  EXPECT_EQ(control_delay(kStart), Nanos::max());
  EXPECT_EQ(at_replica.pass(0, Traffic::clock, kStart, 1).delivered, 1U);
}

TEST_F(Injector, DelayedControlStaysInOrder) {
  at_replica.add(fault(R"({"kind":"control_delay","target":"in","amount_s":5,"duration_s":1})"));
  EXPECT_EQ(control_delay(kStart), 5s + 2ms);
  EXPECT_EQ(control_delay(kStart + 2s), 3s + 2ms);
}

TEST(Runs, AreCutAtLostDatagrams) {
  const std::vector<std::uint8_t> bytes(45);
  std::vector<std::pair<long, std::size_t>> runs;
  for_each_run({bytes, 10}, 0b11011,
               [&](Datagrams run) { runs.emplace_back(run.bytes.data() - bytes.data(), run.bytes.size()); });
  EXPECT_THAT(runs, testing::ElementsAre(std::pair{0, 20}, std::pair{30, 15}));
}

TEST(Correction, GoesOnlyIntoEventMessages) {
  std::array<std::uint8_t, 44> sync{0x00};
  std::array<std::uint8_t, 44> follow_up{0x08};
  add_correction(sync, 0x0102ns);
  add_correction(follow_up, 0x0102ns);
  EXPECT_EQ(std::pair(+sync[12], +sync[13]), std::pair(1, 2));
  EXPECT_EQ(follow_up[13], 0);
}

}  // namespace
}  // namespace fabric
