#include "web/nmos_node/staging.h"

#include <boost/json.hpp>

#include "plant/load.h"
#include "tests/known_issue.h"

namespace fabric::nmos_node {
namespace {

// Two senders of one node, in a plant that has no groups to send to.
class StatedPort : public testing::Test {
 protected:
  // As the registry would store it, and hand it back.
  std::uint32_t activate(std::size_t sender, const char* patch) {
    const End& end = mirror_.ends().at(sender);
    const pb::Connection connection =
        resolve(mirror_, end, apply_patch(mirror_, end, boost::json::parse(patch)));
    const auto setting = std::make_shared<pb::Setting>();
    setting->set_key(end.key);
    pb::Setting::Value& value = *setting->add_values();
    value.set_salvo(++salvos_);
    value.set_content(connection.SerializeAsString());
    Update update{.now = PlantTime{1'800'000'000s}};
    update.settings[end.key] = setting;
    mirror_.apply(update);
    return end.active.connection.legs(0).port();
  }

  void expect_it_to_stay(std::uint32_t port) {
    const std::string off = R"({"master_enable": false, "transport_params": [{"destination_port": )" +
                            std::to_string(port) + R"(, "destination_ip": "127.0.0.1"}]})";
    ASSERT_EQ(activate(0, off.c_str()), port);
    activate(1, R"({"master_enable": true})");
    EXPECT_EQ(activate(0, R"({"master_enable": true})"), port) << "it has moved";
  }

 private:
  const Plant plant_ = parse_plant(R"(
    house_rate = 25
    registry = [{ name = "reg" }]
    router = [{ name = "hub" }]
    node = [{ name = "in" }]
    link = [{ a = "{reg,in}", b = "hub", plane = "red" }]
    source = [{ name = "mic{1,2}", node = "in", audio = { channels = 1, encoding = "L16" } }]
  )");
  Mirror mirror_{{plant_, [](ProcessId) { return "http://127.0.0.1"; }}, plant_.process_ids.at("in")};
  SalvoKey salvos_ = 0;
};

TEST_F(StatedPort, StaysWhileItsSenderIsOff) { expect_it_to_stay(6000); }

TEST_F(StatedPort, KnownIssueStaysIfItIsTheUsualOne) {
  const test::KnownIssue issue("it has moved");
  expect_it_to_stay(5004);
}

}  // namespace
}  // namespace fabric::nmos_node
