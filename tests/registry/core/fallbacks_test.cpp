// A fallback is always joined, so it is admitted as a route is.
#include <gmock/gmock.h>

#include "plant/change.h"
#include "registry/admission/check_plant.h"
#include "registry/diagnosis/change.h"
#include "tests/registry/core/narrow.h"

namespace fabric::test {
namespace {

std::string ends_with_fallbacks(std::string_view list) {
  std::string ends(kNarrowEnds);
  const std::string_view route = R"(route = "first")";
  return ends.insert(ends.find(route) + route.size(), fmt::format(", fallback = [{}]", list));
}

TEST(FallbackRoom, NoTakeIsGivenIt) {
  Narrow rig(kRoomForTwo, "", ends_with_fallbacks(R"("cam12")"));
  EXPECT_EQ(rig.submit(rig.cameras(1, 1))->outcome, Outcome::rejected);
  EXPECT_EQ(rig.submit(rig.cameras(12, 12))->outcome, Outcome::accepted) << "that flow crosses already";
  rig.run(2s);
  EXPECT_EQ(rig.submit({.id = "off", .routes = {rig.route("mon12", "first")}})->outcome, Outcome::accepted);
  rig.run(2s);
  EXPECT_EQ(rig.submit(rig.cameras(1, 1))->outcome, Outcome::rejected) << "no take frees it";
}

TEST(FallbackRoom, AFileOrAChangeThatHasNoneIsRefused) {
  const auto file = [](std::string_view list) {
    return parse_plant(narrow_hall(kRoomForTwo, kRoomForTwo) + ends_with_fallbacks(list));
  };
  const auto is_of_a_fallback = [](const Finding& each) { return each.message.starts_with("the fallback"); };
  EXPECT_EQ(std::ranges::count_if(check_plant(file(R"("cam1")")), is_of_a_fallback), 0);
  EXPECT_EQ(std::ranges::count_if(check_plant(file(R"("cam1", "cam2")")), is_of_a_fallback), 1);

  Narrow rig(kRoomForTwo);
  const auto objection = [&](std::string_view list) {
    const auto status = rig.status(rig.leader());
    const std::vector<std::int64_t> up(rig.plant.links.size(), 1);
    const auto next = next_edition(status->plant(), 0, file(list).edition.text, status->time(), {});
    return diagnosis::judge_change(status->plant(), *next, *status, up, 1'000'000).objection;
  };
  EXPECT_EQ(objection(R"("cam2", "black")"), "");
  EXPECT_EQ(rig.submit(rig.cameras(1, 1))->outcome, Outcome::accepted);
  rig.run(1s);
  EXPECT_THAT(objection(R"("cam2", "black")"), testing::HasSubstr("could not play its fallback \"cam2\""));
}

}  // namespace
}  // namespace fabric::test
