#include <fmt/format.h>

#include <set>

#include "plant/record.h"
#include "plant/seeded.h"
#include "tests/host/runtime/bench.h"

namespace fabric::runtime {
namespace {

// Nothing listens on them, so only the claims keep them apart.
TEST_F(Bench, NoPortIsGivenOutTwice) {
  std::set<std::size_t> given;
  for (int i = 0; i < 80; ++i) {
    const std::size_t base = find_base_port(plant);
    for (std::size_t port = base; port < base + layout.port_count(); ++port)
      ASSERT_TRUE(given.insert(port).second) << port;
  }
}

Plant drawn_file(SeededDraws& draws) {
  std::string text = draws.next() % 2 == 0 ? "panels.allow = '127.0.0.1'\n" : "";
  text += "[[router]]\nname = 'hub'\n";
  const auto add = [&](std::string_view role, std::string_view name) {
    text += fmt::format("[[{}]]\nname = '{}'\n", role, name);
    text += fmt::format("[[link]]\na = 'hub'\nb = '{}'\nplane = 'red'\n", name);
    if (draws.next() % 3 == 0) text += fmt::format("[[link]]\na = 'hub'\nb = '{}'\nplane = 'blue'\n", name);
  };
  add("registry", draws.next() % 2 == 0 ? "r2" : "r{1..3}");
  std::vector<std::string> names{"a", "b", "c", "d", "e", "f"};
  draws.shuffle(names);
  names.resize(1 + draws.next() % names.size());
  for (const std::string& name : names) add(draws.next() % 2 == 0 ? "router" : "node", name);
  return parse_plant(text);
}

std::map<std::string, int> ports_by_use(const Plant& plant) {
  const PortLayout layout(plant, 7000);
  std::map<std::string, int> ports;
  for (const ProcessId id : present(plant.processes)) {
    const std::string& name = plant.processes[id].name;
    for (std::size_t i = 0; i < layout.set_count(id) * kChannels; ++i)
      ports[fmt::format("{} {}", name, i)] =
          layout.udp_port(id, i / kChannels, static_cast<Traffic>(i % kChannels));
    if (const auto videohub = layout.panel_ports(plant, id).videohub) ports[name + " videohub"] = *videohub;
  }
  return ports;
}

TEST(PortLayout, NoPortMovesOrIsSharedOverManyRestartsAndTheRangeStaysSmall) {
  SeededDraws draws(1);
  std::string kept = record_of(drawn_file(draws));
  for (int restart = 0; restart < 300; ++restart) {
    const auto former = read_record(kept, 0);
    Plant file = drawn_file(draws);
    file.edition.port_offsets = PortLayout::inherit(*former, file, 7000);
    kept = record_of(file);
    std::map<std::string, int> before = ports_by_use(*former);
    std::set<int> used;
    for (const auto& [use, port] : ports_by_use(file)) {
      ASSERT_EQ(before.try_emplace(use, port).first->second, port) << use;
      ASSERT_TRUE(used.insert(port).second) << use;
      ASSERT_LT(port, 7100) << use;  // the largest file needs 80
    }
  }
}

TEST(PortLayout, ANewProcessKeepsClearOfThePortsThatTheFileStates) {
  const Plant former = parse_plant("registry = [{ name = 'r' }]\nnode = [{ name = 'n' }]");
  Plant file = parse_plant(R"(
    registry = [{ name = "r" }]
    node = [{ name = "added", host = "far", address = "127.0.0.2" }, { name = "n" }]
    source = [{ name = "s", node = "added", audio.input = 7006 }])");
  file.edition.port_offsets = PortLayout::inherit(former, file, 7000);
  EXPECT_EQ(ports_by_use(file).at("n 0"), 7003);
  EXPECT_EQ(ports_by_use(file).at("added 0"), 7008);
}

}  // namespace
}  // namespace fabric::runtime
