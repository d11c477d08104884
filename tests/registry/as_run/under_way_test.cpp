// The outages in which a period begins, from a file that lacks an output's removal.
#include "registry/as_run/under_way.h"

#include <gtest/gtest.h>

#include "control/catalog.pb.h"

namespace fabric::as_run {
namespace {

TEST(UnderWay, ARestartThatLeftNoGapEndsTheSilenceOfAnOutputThatThePlantLacks) {
  constexpr std::int64_t kSecond = kNanosPerSecond;
  Accounts accounts;
  accounts["dead"].add({1, 100 * kSecond, 200 * kSecond});
  accounts["other"].add({1, 100 * kSecond, 300 * kSecond});
  accounts["other"].add({2, 301 * kSecond, 500 * kSecond});
  Item unheard;
  unheard.set_kind(Item::UNHEARD);
  unheard.set_destination("far");
  unheard.set_node("dead");
  unheard.set_time(200 * kSecond);
  const auto outages_at = [&](std::int64_t second) {
    UnderWay outages(PlantTime{Nanos{second * kSecond}}, accounts, {});
    outages.add(unheard);
    outages.search_for_removals({}, accounts, 100 * kSecond);
    return outages.first_items().size();
  };
  EXPECT_EQ(outages_at(250), 1U);
  EXPECT_EQ(outages_at(350), 0U);
}

}  // namespace
}  // namespace fabric::as_run
