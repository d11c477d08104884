// A salvo's look-up shows when each of its nodes had the hint, the media and the entry.
#include <gtest/gtest.h>

#include <boost/json/parse.hpp>

#include "tests/registry/core/rig.h"

namespace fabric::test {
namespace {

class ShownPhases : public testing::Test, protected Rig {
 protected:
  ShownPhases() { start(); }

  void take_both() { submit({.id = "both", .routes = {route("mon1", "cam2"), route("far1", "cam2")}}); }

  boost::json::value look_up(const std::string& target = "both?phases=true") {
    boost::json::value body;
    sim.request(follower(), {"GET", "/api/v1/salvos/" + target},
                [&](const auto& response) { body = boost::json::parse(response.value().body); });
    run(50ms);
    return body;
  }

  static double ms(const boost::json::value& of, std::string_view key) {
    return of.at(key).to_number<double>();
  }
};

TEST_F(ShownPhases, OfACalmSalvoAreAllBeforeItsFrame) {
  take_both();
  run(500ms);
  const boost::json::value phases = look_up().at("phases");
  ASSERT_EQ(phases.at("nodes").as_array().size(), 2);
  for (const boost::json::value& node : phases.at("nodes").as_array()) {
    EXPECT_EQ(node.at("routes"), 1);
    EXPECT_GT(ms(node, "hint_ms"), 0.5);
    EXPECT_GT(ms(node, "media_ms"), ms(node, "hint_ms")) << "the source is cold";
    EXPECT_GT(ms(node, "entry_ms"), ms(node, "hint_ms"));
    EXPECT_LT(std::max(ms(node, "media_ms"), ms(node, "entry_ms")), ms(phases, "frame_ms"));
  }
  EXPECT_FALSE(look_up("both").as_object().contains("phases"));
}

TEST_F(ShownPhases, NameANodeThatStalled) {
  sim.set_paused(process("out1"), true);
  sim.at(sim.now() + 150ms, [&] { sim.set_paused(process("out1"), false); });
  take_both();
  run(1s);
  const boost::json::value phases = look_up().at("phases");
  EXPECT_EQ(phases.at("waited_for").at("node"), "out1");
  EXPECT_LT(ms(phases.at("nodes").at(0), "media_ms"), 50);
  EXPECT_NEAR(ms(phases.at("nodes").at(1), "hint_ms"), 150, 5);
}

TEST_F(ShownPhases, ShowThatTheMediaWasLateAndNotTheEntry) {
  sim.set_paused(process("in"), true);
  sim.at(sim.now() + 80ms, [&] { sim.set_paused(process("in"), false); });
  take_both();
  run(1s);
  const boost::json::value phases = look_up().at("phases");
  EXPECT_EQ(phases.at("waited_for").at("step"), "media");
  EXPECT_GT(ms(phases.at("nodes").at(0), "media_ms"), 80);
  EXPECT_LT(ms(phases.at("nodes").at(0), "hint_ms"), 10);
}

TEST_F(ShownPhases, NameASilentNodeOnlyOnceItHasHadTimeToReport) {
  sim.kill(process("out1"), false);
  take_both();
  EXPECT_FALSE(look_up().at("phases").as_object().contains("waited_for"));
  run(1s);
  const boost::json::value phases = look_up().at("phases");
  EXPECT_EQ(phases.at("waited_for").at("node"), "out1");
  EXPECT_TRUE(phases.at("nodes").at(1).at("entry_ms").is_null());
}

TEST(PhaseBook, ForgetsTheOldestPastItsLimit) {
  registry::PhaseBook book;
  const PlantTime now{1h};
  const SalvoKey kept = registry::PhaseBook::kMostRows / 2;
  for (SalvoKey key = 1; key <= kept + 1; ++key) {
    pb::Report report;
    report.add_phases()->set_key(key);
    book.note_stored(now, key);
    book.hear(0, report);
    book.hear(0, report);
  }
  EXPECT_FALSE(book.find(now, 1));
  EXPECT_EQ(book.find(now, 2).value().nodes.size(), 1);
}

}  // namespace
}  // namespace fabric::test
