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

class Registering : public Apply {
 protected:
  using Apply::Apply;

  void change(const nmos::stored::Change& change) {
    ++open;
    static_cast<nmos::Registrar&>(annex(follower())).change(change, [this](const nmos::Verdict& verdict) {
      EXPECT_LT(verdict.status, 300);
      --open;
    });
  }

  void put(nmos::Kind kind, const std::string& id, const std::string& parent,
           const nmos::stored::Resource& rest = {}) {
    nmos::stored::Change put;
    *put.mutable_put() = rest;
    put.mutable_put()->set_kind(static_cast<std::uint32_t>(kind));
    put.mutable_put()->set_id(id);
    put.mutable_put()->set_parent(parent);
    change(put);
  }

  void remove(const std::string& id) {
    nmos::stored::Change removal;
    removal.mutable_remove()->set_id(id);
    change(removal);
  }

  void settle() {
    while (open > 0) run(1ms);
  }

  int open = 0;
};

using LargeNode = Registering;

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
  remove("node");
  int takes = 0;
  for (; open > 0; ++takes) {
    const TrueTime sent = sim.now();
    ASSERT_EQ(verdict(await(take(follower(), "mon1", "cam2"))), "\"accepted\"");
    EXPECT_LT(sim.now() - sent, 40ms);
  }
  EXPECT_GE(takes, kReceivers / (4 * 128));
  EXPECT_GE(applied() - before - takes, kReceivers / (2 * 128));
}

// It leaves before its take is due to be handed over, so nothing is ever called.
class DepartedReceiver : public Registering {
 protected:
  DepartedReceiver() : Registering(kCameras, "allowed_networks = [\"127.0.0.1\"]" + std::string(kHall)) {
    nmos::stored::Resource rest;
    rest.set_essence("audio");
    rest.set_rtp(true);
    rest.add_hrefs("http://127.0.0.1/");
    put(nmos::Kind::node, "node", "");
    put(nmos::Kind::device, "box", "node", rest);
    put(nmos::Kind::receiver, "speaker", "box", rest);
    settle();
  }

  // The states of the receiver's take and of mon1's, 2 s after their frame.
  std::string outcome(json::object cue) {
    cue["id"] = "cue";
    cue["frame"] = frame_in(4s).value;
    cue["routes"] = json::parse(
        R"([{"destination": "speaker", "source": "cam1"}, {"destination": "mon1", "source": "cam2"}])");
    EXPECT_EQ(await(send(follower(), "POST", "/api/v1/salvos", cue)).at("rejected"), 0);
    remove("node");
    for (const TrueTime end = sim.now() + 6s; sim.now() < end; run(10ms)) aired.insert(playing("mon1"));
    const json::value routes = get("/api/v1/salvos/cue").at("routes");
    return serialize(json::array{routes.at(0).at("state"), routes.at(1).at("state")});
  }

  std::set<std::string> aired;  // on mon1
};

TEST_F(DepartedReceiver, StopsASalvoThatRequiresAll) {
  EXPECT_EQ(outcome({{"require", "all"}}), R"(["failed","cancelled"])");
  EXPECT_THAT(aired, testing::ElementsAre("cam1 cam1"));
}

TEST_F(DepartedReceiver, StopsNoOtherSalvo) {
  EXPECT_THAT(outcome({}), testing::StartsWith(R"(["failed",)"));
  EXPECT_EQ(playing("mon1"), "cam2 cam2");
}

using NameLists = Apply;

TEST_F(NameLists, AreNotSplitAtACommaWithASpaceAfterItOrABackslashBefore) {
  EXPECT_EQ(get("/api/v1/sources?name=cam1,cam2").as_array().size(), 2U);
  EXPECT_EQ(get("/api/v1/sources?name=cam1,%20left").as_array().size(), 0U);
  EXPECT_EQ(get("/api/v1/sources?name=cam1%5C,cam2").as_array().size(), 0U);
}

}  // namespace
}  // namespace fabric::test
