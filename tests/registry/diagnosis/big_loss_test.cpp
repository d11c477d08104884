// Links that carry nothing but a big picture are measured as any other, whoever forwards it.
#include <gmock/gmock.h>

#include "registry/diagnosis/why.h"
#include "tests/registry/diagnosis/small_plant.h"

namespace fabric::test {
namespace {

// No kernel takes what comes by a delayed link. Of the other routers, only `desk` keeps a backlog and gets
// copies.
constexpr std::string_view kPictureChain = R"(
  formats.big = { width = 320, height = 180 }
  defaults.link.capacity = "10Gbit/s"
  router = [{ name = "{venue,core,room,desk}" }]
  node = [{ name = "{in,out}" }]
  source = [{ name = "cam{1..2}", node = "in", video = "big" }]
  destination = [{ name = "mon", node = "out", video = "big", link_offset = "40ms", plane = "red", route = "cam1" }]
  link = [{ a = "in", b = "venue" }, { a = "venue", b = "core", delay = "20ms" },
          { a = "room", b = "{core,reg}" }, { a = "room", b = "desk", latency = "1ms" }, { a = "desk", b = "out" }])";

class BigLoss : public testing::TestWithParam<bool>, public SmallPlant {
 protected:
  static constexpr std::array kChain{"in", "venue", "core", "room", "desk", "out"};

  BigLoss() : SmallPlant(kPictureChain) {
    if (GetParam()) sim.forward_in_kernels();
    run(1s);
    EXPECT_EQ(counter(process("venue"), "kernel_packets_forwarded") > 0, GetParam());
    EXPECT_EQ(counter(process("desk"), "kernel_packets_copied") > 0, GetParam());
  }

  void lay(std::size_t hop, lab::Wan wan, Nanos length) {
    wan.sides.assign(plant.processes.size(), lab::Wan::kNoSide);
    wan.sides[process(kChain[hop])] = 0;
    wan.sides[process(kChain[hop + 1])] = 1;
    sim.begin({.trouble = wan, .until = sim.now() + length});
  }

  WayFigures figures(std::size_t hop) {
    Paths paths(plant);
    paths.set_measurements(status(process("reg"))->contents().measured);
    const std::vector<Port>& ports = plant.processes[process(kChain[hop + 1])].ports;
    return paths.figures_in(*std::ranges::find(ports, process(kChain[hop]), &Port::peer));
  }

  std::string why() {
    const ProcessId reg = process("reg");
    const auto snapshot = status(reg);
    const auto answer =
        diagnosis::explain(plant, *snapshot, registry(reg).annals(), plant.destination_ids.at("mon"), {});
    std::string causes;
    for (const diagnosis::Finding& finding : answer.findings) causes += finding.cause + '\n';
    return causes;
  }
};

TEST_P(BigLoss, ShowsWithinSecondsOnItsOwnLinkAndNoOther) {
  constexpr double kLoss = 0.002;
  for (std::size_t lossy = 0; lossy + 1 < kChain.size(); ++lossy) {
    lay(lossy, {.loss = kLoss}, 4s);
    run(4s);
    for (std::size_t hop = 0; hop + 1 < kChain.size(); ++hop) {
      const double expected = hop == lossy ? kLoss : 0;
      // The figure is the larger of two, and that of the Syncs may rest on four losses.
      EXPECT_THAT(figures(hop).loss(), testing::AllOf(testing::Ge(expected / 2), testing::Le(expected * 4)))
          << kChain[hop] << ", " << kChain[lossy];
    }
    run(4s);
  }
}

TEST_P(BigLoss, IsNamedAsTheCauseOfLostFrames) {
  lay(1, {.loss = 0.002}, 1h);
  EXPECT_GT(marked_in(4s), 0U);
  EXPECT_THAT(why(), testing::HasSubstr("venue - core loses about"));
}

TEST_P(BigLoss, ShowsTheRateOfAFullLink) {
  constexpr double kRate = 35e6;
  lay(1, {.bits_per_s = kRate}, 1h);
  run(5s);
  EXPECT_NEAR(figures(1).rate, kRate, kRate / 10);
  EXPECT_EQ(figures(2).loss_ppm, 0);
  EXPECT_THAT(why(), testing::HasSubstr("the link venue - core"));
}

TEST_P(BigLoss, IsNotMadeUpOfTakesOrOvertaking) {
  impair("in", "venue", {.reorder = 0.02});
  for (int take = 0; take < 60; ++take) {
    submit(process("reg"),
           {.id = std::to_string(take), .routes = {route("mon", take % 2 == 0 ? "cam2" : "cam1")}});
    run(take * 7ms);
    for (std::size_t hop = 0; hop + 1 < kChain.size(); ++hop)
      ASSERT_EQ(figures(hop).loss_ppm, 0) << kChain[hop];
  }
}

INSTANTIATE_TEST_SUITE_P(ByKernel, BigLoss, testing::Bool());

}  // namespace
}  // namespace fabric::test
