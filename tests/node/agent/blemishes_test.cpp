#include "node/agent/blemishes.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "plant/load.h"

namespace fabric {
namespace {

// A plant that is short of CPU reports a run for every output, so what they cost can keep it short.
TEST(Blemishes, ARunNamesOnlyTheSourceOfItsMarkedLevel) {
  const Plant plant = parse_plant(R"(
    formats.small = { width = 96, height = 54 }
    formats.mono = { channels = 1 }
    registry = [{ name = "registry" }]
    router = [{ name = "hub" }]
    node = [{ name = "node" }]
    link = [{ a = "hub", b = ["registry", "node"] }]
    source = [{ name = "{camera,microphone}", node = "node", video = "small", audio = "mono" }]
    destination = [{ name = "monitor", node = "node", video = "small", audio = "mono", link_offset = "100ms" }])");
  const OutputLevel levels[] = {{plant.source_levels.flows(0)[0], Mark::none, {}},
                                {plant.source_levels.flows(1)[1], Mark::missing, {}}};
  const FrameNumber frame{1'000'000};
  const PlantTime due = due_at(plant.destinations[0], frame);
  Blemishes blemishes(plant, 1);
  blemishes.note({0, frame, due, Alignment::none, levels}, nullptr, Mark::missing, 1);
  blemishes.survey(due, 1, [&](DestinationId) { return frame; });
  pb::Report report;
  blemishes.report(plant.replicas[0], 0, report);

  ASSERT_EQ(report.blemishes_size(), 1);
  const std::string bytes = report.blemishes(0).SerializeAsString();
  EXPECT_NE(bytes.find("microphone"), std::string::npos);
  EXPECT_EQ(bytes.find("camera"), std::string::npos);
}

// A node with 50 outputs, which reports to three replicas five times a second.
class Reporter {
 public:
  using Told = std::tuple<DestinationId, std::int64_t, std::int64_t, std::uint32_t, std::uint32_t, bool>;
  struct Replica {
    bool hears = true;
    bool stores = true;
    std::uint64_t holds = 0;
    pb::Grant grant;
    std::set<Told> runs;                              // that have ended
    std::map<DestinationId, std::int64_t> open_from;  // outputs that it takes to be losing frames
    std::size_t bytes = 0;
  };

  // Each frame is whole, marked or skipped, by the seed.
  void play(int frames, double lost, std::uint32_t seed = 1) {
    std::mt19937 dice(seed);
    std::bernoulli_distribution loses(lost);
    const OutputLevel level{plant_.source_levels.flows(0)[0], Mark::missing, {}};
    for (const FrameNumber end = frame_ + frames; frame_ < end; frame_ = frame_ + 1) {
      for (DestinationId id = 0; id < plant_.destinations.size(); ++id) {
        if (!loses(dice)) continue;
        if (dice() % 2 == 0) {
          blemishes.note({id, frame_, {}, Alignment::none, {&level, 1}}, nullptr, Mark::missing, 0);
        } else {
          blemishes.note_skipped({id, frame_ + 1, {}, Alignment::none, {&level, 1}}, nullptr, frame_);
        }
      }
      if (frame_.value % 10 == 0) report();
    }
  }

 private:
  void report() {
    const PlantTime now = due_at(plant_.destinations[0], frame_);
    blemishes.survey(now, ++number_, [&](DestinationId) { return frame_; });
    blemishes.forget(now);
    for (std::size_t at = 0; at < replicas.size(); ++at) {
      Replica& replica = replicas[at];
      pb::Report report;
      report.set_number(number_);
      blemishes.report(plant_.replicas[at], replica.holds, report);
      replica.bytes += report.ByteSizeLong();
      if (!replica.hears) continue;
      replica.holds = number_;
      pb::JournalPlace& place = *replica.grant.mutable_place();
      place.set_journal(1);
      if (replica.stores) place.set_stored(place.held());
      if (report.has_page() && report.page().since() <= place.held()) place.set_held(report.page().end());
      blemishes.on_grant(plant_.replicas[at], replica.grant);
      for (const pb::Blemish& run : report.blemishes()) {
        if (run.open()) replica.open_from.try_emplace(run.destination(), run.first_frame());
        if (run.cleared()) replica.open_from.erase(run.destination());
        if (run.cleared())
          replica.runs.emplace(run.destination(), run.first_frame(), run.last_frame(), run.frames(),
                               run.mark(), true);
      }
    }
  }

  const Plant plant_ = parse_plant(R"(
    house_rate = 50
    formats.small = { width = 96, height = 54 }
    registry = [{ name = "registry{1..3}" }]
    router = [{ name = "hub" }]
    node = [{ name = "node" }]
    link = [{ a = "hub", b = ["registry{1..3}", "node"] }]
    source = [{ name = "camera", node = "node", video = "small" }]
    destination = [{ name = "monitor{1..50}", node = "node", video = "small", link_offset = "100ms" }])");
  FrameNumber frame_{1'000'001};
  std::uint64_t number_ = 0;

 public:
  Blemishes blemishes{plant_, 1};
  std::array<Replica, 3> replicas;
};

TEST(Blemishes, ANodeWithNoTimeTellsOnlyWhereLossesBeganAndLaterTheSameRuns) {
  for (std::uint32_t seed = 1; seed <= 5; ++seed) {
    Reporter calm;
    calm.play(200, 0.6, seed);
    Reporter strained;
    strained.blemishes.set_strain(Strain::swamped);
    strained.play(200, 0.6, seed);
    EXPECT_LT(10 * strained.replicas[0].bytes, calm.replicas[0].bytes);
    EXPECT_EQ(strained.replicas[0].open_from.size(), 50U);
    EXPECT_TRUE(strained.replicas[0].runs.empty());  // so the log calls no lost frame clear

    strained.blemishes.set_strain(Strain::none);
    calm.play(1'000, 0);
    strained.play(1'000, 0);
    EXPECT_GT(calm.replicas[0].runs.size(), 500U);
    EXPECT_EQ(strained.replicas[0].runs, calm.replicas[0].runs);
    EXPECT_TRUE(strained.replicas[0].open_from.empty());
  }
}

TEST(Blemishes, AReplicaThatIsAwayWhileLateRunsAreToldGetsThemWhenItIsBack) {
  Reporter node;
  node.blemishes.set_strain(Strain::swamped);
  node.play(100, 0.6);
  node.blemishes.set_strain(Strain::none);
  node.replicas[2].hears = false;
  node.play(1'000, 0);
  const std::size_t sent = node.replicas[2].bytes;
  node.play(500, 0);
  EXPECT_LT(node.replicas[2].bytes - sent, 2'000U);  // they are not repeated meanwhile
  EXPECT_TRUE(node.replicas[2].runs.empty());

  node.replicas[2].hears = true;
  node.play(100, 0);
  EXPECT_FALSE(node.replicas[0].runs.empty());
  EXPECT_EQ(node.replicas[2].runs, node.replicas[0].runs);
}

TEST(Blemishes, AReplicaGetsLateRunsHoweverLongItWasAway) {
  for (int away = 300; away <= 1'500; away += 200) {
    Reporter node;
    node.blemishes.set_strain(Strain::swamped);
    node.play(40, 0.6);
    node.blemishes.set_strain(Strain::none);
    node.replicas[2].hears = false;
    node.play(away, 0);
    node.replicas[2].hears = true;
    node.play(100, 0);
    EXPECT_EQ(node.replicas[2].runs, node.replicas[0].runs) << away;
  }
}

TEST(Blemishes, AReplicaThatRestartsIsToldAgainWhatItMayNotHaveStored) {
  Reporter node;
  node.play(100, 0.3);
  node.play(50, 0);
  node.replicas[1] = {};
  node.play(50, 0);
  EXPECT_FALSE(node.replicas[0].runs.empty());
  EXPECT_EQ(node.replicas[1].runs, node.replicas[0].runs);
}

TEST(Blemishes, WhatMostReplicasHeardButCouldNotStoreIsKept) {
  Reporter node;
  node.replicas[1].stores = node.replicas[2].stores = false;
  node.play(100, 0.3);
  node.play(3'000, 0);
  node.replicas[1] = {};
  node.play(50, 0);
  EXPECT_FALSE(node.replicas[0].runs.empty());
  EXPECT_EQ(node.replicas[1].runs, node.replicas[0].runs);

  node.play(500, 0);
  node.replicas[2] = {};
  node.play(50, 0);
  EXPECT_TRUE(node.replicas[2].runs.empty()) << "it is kept for good";
}

}  // namespace
}  // namespace fabric
