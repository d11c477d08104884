// A cue keeps its instant through a change of link offset and a forced recovery, in either order.
#include "tests/web/editions/forced_recovery.h"

namespace fabric::test {
namespace {

class OffsetsAndRecovery : public RecoveryWithoutANode {
 protected:
  void cue() {
    const SalvoRequest request{
        .id = "cue", .frame = frame_in(30s), .routes = {route("mon1", "cam2"), route("far1", "cam2")}};
    const auto result = submit(first, request);
    ASSERT_EQ(result->outcome, Outcome::accepted);
    instant_ = result->time;
    run(500ms);
  }

  void lengthen(ProcessId via) {
    const json::object body{{"id", std::to_string(++ids_)},
                            {"link_offsets", json::object{{"mon1", "310ms"}}}};
    ASSERT_EQ(verdict(await(send(via, "POST", api::kLinkOffsetsPath, body))), "\"accepted\"");
    run(1s);
  }

  void recover_without_the_node() {
    cut_node_off();
    lose_the_others();
    confirm();
    start(3s);
  }

  void expect_cut_at_its_instant() {
    tap = nullptr;
    run(35s);
    const json::array routes = await(send(survivor, "GET", "/api/v1/salvos/cue")).at("routes").as_array();
    const auto own = std::ranges::find_if(
        routes, [](const json::value& each) { return each.at("destination") == "mon1"; });
    ASSERT_NE(own, routes.end());
    EXPECT_EQ(own->at("levels").at(0).at("frame"), first_frame_due(instant_, plant.house_rate, 310ms).value);
    EXPECT_EQ(playing("mon1"), "cam2 cam2");
  }

  PlantTime instant_;
};

TEST_F(OffsetsAndRecovery, ALostCueKeepsItsInstantThroughAChangeWhileItsNodeIsAway) {
  lose_survivor();
  cue();
  recover_without_the_node();
  lengthen(survivor);
  expect_cut_at_its_instant();
}

TEST_F(OffsetsAndRecovery, SoDoesOneThatTheLogHas) {
  cue();
  lose_survivor();
  recover_without_the_node();
  lengthen(survivor);
  expect_cut_at_its_instant();
}

TEST_F(OffsetsAndRecovery, ACueKeepsItsInstantIfTheNodeMissedTheChange) {
  cue();
  cut_node_off();
  lengthen(first);
  lose_survivor();
  recover_without_the_node();
  expect_cut_at_its_instant();
}

TEST_F(OffsetsAndRecovery, ACueKeepsItsInstantIfTheLogLostTheChange) {
  cue();
  lose_survivor();
  lengthen(first);
  lose_the_others();
  run(3s);
  confirm();
  expect_cut_at_its_instant();
}

TEST_F(OffsetsAndRecovery, ACueKeepsItsInstantIfTheLogLostBoth) {
  lose_survivor();
  cue();
  lengthen(first);
  lose_the_others();
  run(3s);
  confirm();
  expect_cut_at_its_instant();
}

TEST_F(OffsetsAndRecovery, ACueKeepsItsInstantIfTheLogLostBothAndTheNodeMissedTheChange) {
  lose_survivor();
  cue();
  cut_node_off();
  lengthen(first);
  lose_the_others();
  run(3s);
  confirm();
  expect_cut_at_its_instant();
}

}  // namespace
}  // namespace fabric::test
