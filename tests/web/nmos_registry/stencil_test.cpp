#include "web/nmos_registry/stencil.h"

#include <gtest/gtest.h>

#include <boost/json.hpp>

#include "plant/load.h"

namespace fabric::nmos {
namespace {

constexpr const char* kMixedPlant = R"(
  registry = [{ name = "r" }]
  router = [{ name = "{red,blue}" }]
  node = [{ name = "n{1..2}" }]
  link = [{ a = "red", b = ["r", "n1", "n2"], plane = "red" }, { a = "blue", b = ["r", "n1"], plane = "blue" }]
  formats.small = { width = 16, height = 8 }
  source = [
    { name = "Cam:{1..4}", node = "n{1..2}", label = 'a "long" lens \ é', video = "small", audio = true, data = true },
    { name = "wide{1..2}", node = "n1", audio.channels = 8, audio2 = true },
  ]
  destination = [
    { name = "Mon {1..4}", node = "n1", video = "small", audio = true },
    { name = "single{1..4}", node = "n{1..2}", label = "red only", plane = "red", audio = true },
  ])";

// NOLINTNEXTLINE(misc-no-recursion)
void add_filters(const boost::json::value& value, const std::string& path, std::vector<Filter>& filters) {
  if (value.is_array()) {
    for (const auto& each : value.get_array()) add_filters(each, path, filters);
  } else if (value.is_object()) {
    for (const auto& each : value.get_object())
      add_filters(each.value(), path + (path.empty() ? "" : ".") + each.key_c_str(), filters);
  } else {
    for (const auto test : {Filter::Test::equal, Filter::Test::less})
      filters.emplace_back(test, path, spelling_of(value));
  }
}

TEST(Stencils, EachItemReadsAndIsFilteredAsItsWholeDocumentIs) {
  Plant plant = parse_plant(kMixedPlant);
  plant.edition.made = PlantTime{1'800'000'000s};
  const Resources resources(plant,
                            [](ProcessId id) { return "http://127.0.0.1:" + std::to_string(80 + id); });
  Stencils stencils(resources);
  std::vector<std::pair<ItemPtr, boost::json::value>> all;
  for (const FlowId flow : present(plant.flows)) {
    all.emplace_back(stencils.item({Kind::source}, {flow}), resources.source(flow, {}));
    all.emplace_back(stencils.item({Kind::flow}, {flow}), resources.flow(flow, {}));
    all.emplace_back(stencils.item({Kind::sender}, {flow}), resources.sender(flow, {}, {}));
  }
  for (const DestinationId id : present(plant.destinations)) {
    const PlantTime cut = plant.edition.made + 1s * id - 3s;
    for (std::size_t level = 0; level < plant.destinations[id].levels.size(); ++level) {
      all.emplace_back(stencils.item({Kind::receiver}, {kNoFlow, {id, level}, cut}),
                       resources.receiver({id, level}, cut, {}));
      all.emplace_back(stencils.item({Kind::receiver}, {id, {id, level}, cut}),
                       resources.receiver({id, level}, cut, {true, resources.sender_id(id)}));
    }
  }
  std::vector<Filter> filters;
  for (const auto& [item, whole] : all) add_filters(whole, "", filters);
  for (const auto& [item, whole] : all) {
    std::string text;
    item->append_to(text, kNewestMinor);
    ASSERT_EQ(text, boost::json::serialize(whole));
    ASSERT_EQ(whole.at("id").as_string(), item->id());
    const Leaves leaves(whole, text);
    for (const Filter& filter : filters)
      ASSERT_EQ(item->fits({.filter = filter}), filter.matches(leaves)) << text;
  }
}

TEST(Ids, AreTheVersion5UuidsThatOtherToolsMake) {
  EXPECT_EQ(name_uuid("fabric"), "d63574a6-2435-5820-9369-689a6b820f7a");
}

}  // namespace
}  // namespace fabric::nmos
