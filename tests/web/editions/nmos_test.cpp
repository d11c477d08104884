// What NMOS and the lists show of a plant that runs in virtual time.
#include "tests/web/editions/apply.h"
#include "web/nmos/ids.h"
#include "web/nmos/resources.h"

namespace fabric::test {
namespace {

std::string nowhere(ProcessId /*process*/) { return "http://127.0.0.1:80"; }

TEST(Versions, OfAReceiverGrowWithEachCutOnEitherSideOfAnEdition) {
  Plant plant = parse_plant(std::string(kHall) + std::string(kCameras));
  const PlantTime made = plant.edition.made = PlantTime{1'800'000'000s};
  const nmos::Resources resources(plant, nowhere);
  PlantTime last = made - 1ns;
  for (const Nanos cut : {-3'600'000ms, -2000ms, -60ms, -40ms, 0ms, 20ms}) {
    const json::object receiver = resources.receiver({0, 0}, made + cut, {});
    const PlantTime version = nmos::parse_tai(receiver.at("version").as_string()).value_or(PlantTime{});
    EXPECT_GT(version, last);
    last = version;
  }
}

class LargeNode : public Apply {
 protected:
  void change(const nmos::stored::Change& change) {
    ++open;
    static_cast<nmos::Registrar&>(annex(follower())).change(change, [this](const nmos::Verdict& verdict) {
      EXPECT_LT(verdict.status, 300);
      --open;
    });
  }

  void put(nmos::Kind kind, const std::string& id, const std::string& parent) {
    nmos::stored::Change put;
    put.mutable_put()->set_kind(static_cast<std::uint32_t>(kind));
    put.mutable_put()->set_id(id);
    put.mutable_put()->set_parent(parent);
    change(put);
  }

  void settle() {
    while (open > 0) run(1ms);
  }

  int open = 0;
};

// Work takes no time here, so the size of an entry stands for that: 128 resources are about 2 ms.
TEST_F(LargeNode, ThatLeavesHoldsUpNoTakeFor40Ms) {
  constexpr int kReceivers = 5000;
  put(nmos::Kind::node, "node", "");
  put(nmos::Kind::device, "box", "node");
  for (int number = 1; number <= kReceivers; ++number) {
    put(nmos::Kind::receiver, std::to_string(number), "box");
    if (number % 100 == 0) settle();
  }
  const auto applied = [&] { return get("/api/v1/admin/log").at("applied").to_number<int>(); };
  const int before = applied();
  nmos::stored::Change removal;
  removal.mutable_remove()->set_id("node");
  change(removal);
  int takes = 0;
  for (; open > 0; ++takes) {
    const TrueTime sent = sim.now();
    ASSERT_EQ(verdict(await(take(follower(), "mon1", "cam2"))), "\"accepted\"");
    EXPECT_LT(sim.now() - sent, 40ms);
  }
  EXPECT_GE(takes, kReceivers / (4 * 128));
  EXPECT_GE(applied() - before - takes, kReceivers / (2 * 128));
}

using NameLists = Apply;

TEST_F(NameLists, AreNotSplitAtACommaWithASpaceAfterItOrABackslashBefore) {
  EXPECT_EQ(get("/api/v1/sources?name=cam1,cam2").as_array().size(), 2U);
  EXPECT_EQ(get("/api/v1/sources?name=cam1,%20left").as_array().size(), 0U);
  EXPECT_EQ(get("/api/v1/sources?name=cam1%5C,cam2").as_array().size(), 0U);
}

}  // namespace
}  // namespace fabric::test
