#include <fmt/format.h>
#include <gtest/gtest.h>

#include "lab/sim/simulation.h"
#include "mesh/station.h"
#include "plant/load.h"

namespace fabric::lab {
namespace {

// Counts the wake-ups of a station.
class Watched final : public Machine {
 public:
  explicit Watched(std::unique_ptr<Machine> machine) : machine_(std::move(machine)) {}

  void on_trunk(LocalTime now, PortId port, Datagrams datagrams, const BufferHold& hold) override {
    machine_->on_trunk(now, port, datagrams, hold);
  }
  void on_clock(LocalTime now, PortId port, Bytes message, LocalTime arrived) override {
    machine_->on_clock(now, port, message, arrived);
  }
  void on_clock_sent(PortId port, std::uint32_t token, LocalTime left) override {
    machine_->on_clock_sent(port, token, left);
  }
  void on_control(LocalTime now, ProcessId from, std::string_view message) override {
    machine_->on_control(now, from, message);
  }
  LocalTime poll(LocalTime now) override {
    ++wake_ups_;
    return machine_->poll(now);
  }

  const Station& station() const { return dynamic_cast<const Station&>(*machine_); }
  std::uint64_t count(std::string_view counter) const {
    std::uint64_t found = wake_ups_;
    station().count([&](std::string_view name, auto value) { found = name == counter ? value : found; });
    return found;
  }

 private:
  std::unique_ptr<Machine> machine_;
  std::uint64_t wake_ups_ = 0;
};

// A wall shows a far camera, and "talent" one in its own room.
class TwoSites {
 public:
  TwoSites(const char* talent_offset, const char* capacity = "10Gbit/s")
      : plant_(parse_plant(fmt::format(R"(
          house_rate = 50
          allow_faults = true
          formats.small = {{ width = 32, height = 18, packets_per_frame = 6 }}
          defaults.source = {{ video = "small", audio = {{ channels = 1, encoding = "L16" }} }}
          defaults.destination = {{ video = "small", audio = {{ channels = 1, encoding = "L16" }} }}
          registry = [{{ name = "reg" }}]
          router = [{{ name = ["hub", "remote"] }}]
          node = [{{ name = ["studio", "venue", "booth", "wall", "idle"] }}]
          link = [
            {{ a = "hub", b = ["reg", "studio", "booth", "wall", "idle"] }},
            {{ a = "hub", b = "remote", delay = "20ms", capacity = "{}" }},
            {{ a = "remote", b = "venue" }},
          ]
          source = [{{ name = "cam{{1..4}}", node = "venue" }}, {{ name = "local", node = "studio" }}]
          destination = [
            {{ name = "mon{{1..4}}", node = "wall", route = "cam{{1..4}}", link_offset = "60ms" }},
            {{ name = "talent", node = "booth", route = "local", link_offset = "{}" }},
          ])",
                                       capacity, talent_offset))) {
    for (ProcessId id = 0; id < plant_.processes.size(); ++id) world_.start(id);
    wait(4s);
  }

  void wait(Nanos time) { world_.run_until(world_.now() + time); }
  void pause(const char* process, bool paused) { world_.set_paused(plant_.process_ids.at(process), paused); }
  const Watched& operator[](const char* process) const {
    return *watched_.at(plant_.process_ids.at(process));
  }

  std::uint64_t in_a_second(const char* process, std::string_view counter) {
    const std::uint64_t before = (*this)[process].count(counter);
    wait(1s);
    return (*this)[process].count(counter) - before;
  }

 private:
  Plant plant_;
  std::map<ProcessId, const Watched*> watched_;
  Simulation world_{
      plant_, 1, TrueTime{} + 1'700'000'000s,
      [this](const Plant& plant, ProcessId id, Io& io, LocalTime now, const RoleOptions& options) {
        RunningRole role = start_role(plant, id, io, now, options);
        auto watched = std::make_unique<Watched>(std::move(role.machine));
        watched_[id] = watched.get();
        role.machine = std::move(watched);
        return role;
      }};
};

TEST(Slots, ATightDestinationHurriesItsOwnPathAndNoOther) {
  TwoSites roomy("60ms");
  TwoSites tight("5ms");
  EXPECT_EQ(roomy.in_a_second("hub", "sends_hurried"), 0U);
  EXPECT_GE(tight.in_a_second("studio", "sends_hurried"), 49U);
  EXPECT_EQ(tight.in_a_second("booth", "frames_marked"), 0U);
  for (const char* process : {"venue", "remote", "wall", "idle"}) {
    EXPECT_EQ(tight.in_a_second(process, "sends_hurried"), 0U) << process;
    EXPECT_LE(tight.in_a_second(process, "wake_ups"), roomy.in_a_second(process, "wake_ups") + 10) << process;
  }
}

TEST(Slots, AHurriedRouteWithAFewMillisecondsInHandCostsItsRoutersNoWakeUp) {
  TwoSites roomy("60ms");
  TwoSites tight("10ms");
  EXPECT_GE(tight.in_a_second("hub", "sends_hurried"), 49U);
  EXPECT_EQ(tight.in_a_second("hub", "turns_overdue"), 0U);
  EXPECT_LE(tight.in_a_second("hub", "wake_ups"), roomy.in_a_second("hub", "wake_ups") + 10);
  EXPECT_EQ(tight.in_a_second("booth", "frames_marked"), 0U);
}

TEST(Slots, WhatMissesItsAppointmentGoesOnAsItComes) {
  TwoSites plant("10ms");
  const std::uint64_t marked = plant["booth"].count("frames_marked");
  for (int stall = 0; stall < 40; ++stall) {
    plant.pause("studio", true);
    plant.wait(5500us);
    plant.pause("studio", false);
    plant.wait(95ms);
  }
  EXPECT_GT(plant["hub"].count("turns_overdue"), 0U);
  EXPECT_EQ(plant["booth"].count("frames_marked"), marked);
}

TEST(Slots, AnIdleNodeSleeps) {
  TwoSites plant("5ms");
  EXPECT_LT(plant.in_a_second("idle", "wake_ups"), 50U);
  EXPECT_LT(plant.in_a_second("wall", "wake_ups"), 130U);
}

TEST(Slots, ALateSlotGoesOnAsItComes) {
  TwoSites plant("60ms");
  for (int stall = 0; stall < 20; ++stall) {
    plant.pause("venue", true);
    plant.wait(32ms);  // of the 36 that the wall has in hand
    plant.pause("venue", false);
    plant.wait(501ms);
  }
  EXPECT_GE(plant["remote"].count("slots_late"), 20U);
  const std::uint64_t marked = plant["wall"].count("frames_marked");
  EXPECT_EQ(marked, TwoSites("60ms")["wall"].count("frames_marked"));  // as the plant started
}

TEST(Slots, ANarrowLinkHasItsSourcesSendInParts) {
  TwoSites narrow("60ms", "10Mbit/s");
  EXPECT_EQ(narrow["venue"].count("slot_parts"), 8U);  // both planes fill the link for the whole slot
  EXPECT_EQ(narrow["studio"].count("slot_parts"), 1U);
  EXPECT_EQ(narrow.in_a_second("wall", "frames_marked"), 0U);
}

bool goes_down(TwoSites& plant, const char* node, Nanos silence) {
  const std::uint64_t before = plant["remote"].station().paths().version();
  plant.pause(node, true);
  plant.wait(silence);
  plant.pause(node, false);
  plant.wait(1s);
  return plant["remote"].station().paths().version() != before;
}

TEST(Links, ANeighbourThatKeepsFallingSilentIsGivenLonger) {
  TwoSites plant("60ms");
  EXPECT_TRUE(goes_down(plant, "studio", 250ms));
  goes_down(plant, "studio", 250ms);
  EXPECT_FALSE(goes_down(plant, "studio", 250ms));
  plant.wait(11s);
  EXPECT_TRUE(goes_down(plant, "studio", 250ms));
}

TEST(Links, TheOnlyLinkOfANodeThatOnlyOutputsIsGivenLongerFromTheStart) {
  TwoSites plant("60ms");
  EXPECT_FALSE(goes_down(plant, "wall", 500ms));
  EXPECT_TRUE(goes_down(plant, "wall", 730ms));
}

}  // namespace
}  // namespace fabric::lab
