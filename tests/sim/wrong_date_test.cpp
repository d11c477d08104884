#include <gmock/gmock.h>

#include "base/media/ring_layout.h"
#include "lab/sim/simulation.h"
#include "plant/load.h"

namespace fabric::lab {
namespace {

// A room that is first started with no way to the rest of the plant.
class WrongDate : public testing::Test {
 protected:
  void build(const std::string& registrys_router, const std::string& registrys_offset) {
    plant_ = parse_plant(R"(
      house_rate = 25
      defaults.source.video = { width = 32, height = 18 }
      defaults.destination = { video = { width = 32, height = 18 }, link_offset = "100ms" }
      router = [{ name = "{core,border}" }, { name = "room", clock.offset = "40s" }]
      node = [{ name = "studio" }, { name = "gallery", clock.offset = "40s" }]
      source = [{ name = "cam", node = "studio" }, { name = "own", node = "gallery" }]
      destination = [{ name = "mon", node = "gallery", route = "own" }]
      registry = [{ name = "reg", clock.offset = ")" +
                         registrys_offset + R"(" }]
      link = [{ a = "core", b = ["studio", "border"] }, { a = "room", b = ["border", "gallery"] },
              { a = "reg", b = ")" +
                         registrys_router + "\" }]");
    world_.emplace(plant_, 1, TrueTime{1'700'000'000s}, start_role);
    world_->on_ring = [this](ProcessId, Bytes ring) { ring_ = ring.empty() ? ring_ : ring; };
    world_->on_output = [this](ProcessId) { read_ring(); };
  }

  void run(std::initializer_list<const char*> started, Nanos time) {
    for (const char* name : started) world_->start(plant_.process_ids.at(name));
    world_->run_until(world_->now() + time);
  }

  void expect_growth_to_the_plants_frame() const {
    ASSERT_FALSE(frames_.empty());
    EXPECT_TRUE(std::ranges::adjacent_find(frames_, std::greater_equal()) == frames_.end());
    EXPECT_NEAR(frames_.back(), world_->now().time_since_epoch() / 40ms, 5);
  }

  std::vector<std::int64_t> frames_;

 private:
  template <class T>
  const T& at(std::size_t offset) const {
    return *reinterpret_cast<const T*>(ring_.data() + offset);
  }

  void read_ring() {
    if (ring_.empty()) return;
    const auto& entry = at<RingEntry>(at<RingHeader>(0).entries_offset);
    while (frames_.size() < at<std::uint64_t>(at<RingHeader>(0).heads_offset)) {
      const std::size_t slot = frames_.size() % entry.slot_count;
      frames_.push_back(at<SlotHeader>(entry.slots_offset + slot * entry.slot_bytes).frame);
    }
  }

  Plant plant_;
  Bytes ring_;
  std::optional<Simulation> world_;
};

TEST_F(WrongDate, ANewRingHasBlankFramesThatThePlantsCanFollow) {
  build("core", "0s");
  run({"reg", "core", "studio"}, 4s);
  run({"room", "gallery"}, 8s);
  EXPECT_GT(frames_.size(), 50U);
  run({"border"}, 6s);
  expect_growth_to_the_plants_frame();
}

// Both parts have played by their own dates, so one must go back, or write nothing for as long as they
// differ.
TEST_F(WrongDate, LimitOfTheRegistryItselfSendsNumbersBack) {
  build("room", "40s");
  run({"core", "studio"}, 4s);
  run({"reg", "room", "gallery"}, 8s);
  run({"border"}, 6s);
  const auto back = std::ranges::adjacent_find(frames_, std::greater_equal());
  ASSERT_TRUE(back != frames_.end());
  frames_.erase(frames_.begin(), std::next(back));
  expect_growth_to_the_plants_frame();
}

}  // namespace
}  // namespace fabric::lab
