// Draws activations against takes, cancels, locks, undos, restores and cut-off nodes. Each activation brings
// a new stream, so a destination that plays one which was never meant for it has been given another's.
#include <gmock/gmock.h>

#include <random>

#include "tests/registry/core/spare_rig.h"

namespace fabric::test {
namespace {

const std::vector<std::string> kOutputs{"mon1", "mon2", "slow", "far1", "far2"};
const std::vector<std::string> kSpares{"spare1", "spare2"};

class SpareSearch : public testing::TestWithParam<int>, protected SpareRig {
 protected:
  SpareSearch()
      : SpareRig(R"(
    source = [{ name = "cam1" }, { name = "spare{1..2}", node = "out1", spare = true, sync_by_arrival = true }]
    destination = [{ name = "mon{1..2}", node = "out1", route = "cam1" },
                   { name = "slow", node = "out1", route = "cam1", link_offset = "400ms" },
                   { name = "far{1..2}", node = "out2", route = "cam1" }]
  )"),
        dice_(GetParam()) {}

  const std::string& pick(const std::vector<std::string>& names) { return names[dice_() % names.size()]; }
  std::string next_id() { return std::to_string(++salvos_); }
  std::optional<FrameNumber> some_frame() {
    return dice_() % 3 == 0 ? std::optional(frame_in(200ms + dice_() % 1500 * 1ms)) : std::nullopt;
  }

  int stream_in(const std::string& spare) {
    const FlowId flow = sound_of(spare);
    const SettingPtr stored =
        find_setting(registry(leader()).settings(plant.flows[flow].node), input_key(plant, flow));
    for (int stream = 1; stored && !stored->values().empty() && stream <= streams_; ++stream) {
      if (stored->values(0).content() == connection_to(stream).SerializeAsString()) return stream;
    }
    return 0;
  }

  void activate() {
    const std::string& output = pick(kOutputs);
    SalvoRequest request = activation(output, pick(kSpares), ++streams_);
    request.frame = some_frame();
    if (request.frame) scheduled_.push_back(request.id);
    meant_[output].insert(streams_);
    submit(request);
  }

  void take_spare() {
    const std::string& output = pick(kOutputs);
    const std::string& spare = pick(kSpares);
    if (stream_in(spare) == 0) return;
    meant_[output].insert(stream_in(spare));
    take({sound(output, spare)});
  }

  void leave() {
    std::vector<RouteRequest> routes;
    for (const std::string& output : kOutputs) {
      if (dice_() % 3 != 0) routes.push_back(sound(output, "cam1"));
    }
    if (!routes.empty()) take(std::move(routes));
  }

  void take(std::vector<RouteRequest> routes) {
    const SalvoRequest request{.id = next_id(),
                               .frame = some_frame(),
                               .require_all = dice_() % 2 == 0,
                               .force = dice_() % 2 == 0,
                               .who = "ada",
                               .routes = std::move(routes)};
    if (request.frame) scheduled_.push_back(request.id);
    submit(request);
  }

  void step() {
    const unsigned throw_ = dice_() % 20;
    if (throw_ < 5) return activate();
    if (throw_ < 7) return take_spare();
    if (throw_ < 11) return leave();
    if (throw_ < 12)
      return void(submit({.id = next_id(), .force = true, .who = "ada", .intent = ask::Undo{}}));
    if (throw_ < 14) return scheduled_.empty() ? void() : void(cancel(scheduled_.back()));
    if (throw_ < 15) {
      const std::string& output = pick(kOutputs);
      lock(output);
      run(dice_() % 400 * 1ms);
      return void(lock(output, ask::Unlock{}));
    }
    if (throw_ < 16) return backups_.push_back(backup());
    if (throw_ < 17) {
      if (backups_.empty()) return;
      restore(backups_[dice_() % backups_.size()]);
      return run(1s);  // for the next leader
    }
    if (tap) return void(tap = {});
    cut_off(process(dice_() % 2 == 0 ? "out1" : "out2"));
  }

  std::mt19937 dice_;
  int salvos_ = 0;
  int streams_ = 0;
  std::vector<std::string> scheduled_;
  std::vector<registry::Restored> backups_;
  std::map<std::string, std::set<int>> meant_;  // by destination
};

TEST_P(SpareSearch, NoDestinationPlaysAStreamThatWasNotMeantForIt) {
  start();
  for (int steps = 0; steps < 80; ++steps) {
    step();
    run(dice_() % 2 == 0 ? dice_() % 60 * 1ms : dice_() % 700 * 1ms);
  }
  tap = {};
  run(6s);
  for (const std::string& output : kOutputs)
    EXPECT_THAT(heard[output].streams, testing::IsSubsetOf(meant_[output])) << output;

  // Nothing stays busy or marked once the trouble is over.
  std::vector<RouteRequest> all;
  all.reserve(kOutputs.size());
  for (const std::string& output : kOutputs) all.push_back(sound(output, "cam1"));
  submit({.id = "all leave", .routes = all});
  run(2s);
  for (const std::string& spare : kSpares) {
    const std::string output = spare == kSpares[0] ? "mon1" : "far1";
    const Answer answer = submit(activation(output, spare, ++streams_));
    run(2s);
    EXPECT_EQ(heard[output].last, streams_) << answer->routes.at(0).reason;
  }
}

// SPARE_SEEDS=N draws more.
int seeds() {
  const char* const given = std::getenv("SPARE_SEEDS");  // NOLINT(concurrency-mt-unsafe): no thread runs yet
  return given != nullptr ? std::stoi(given) : 24;
}

INSTANTIATE_TEST_SUITE_P(Seeds, SpareSearch, testing::Range(0, seeds()));

}  // namespace
}  // namespace fabric::test
