#include <gmock/gmock.h>

#include <boost/json/serialize.hpp>

#include "tests/host/faults/fixture.h"

namespace fabric {
namespace {

TEST(Fault, EveryKindSurvivesItsJsonForm) {
  for (
      const auto* text : {
          R"({"kind":"link_cut","target":"in","peer":"near","one_way":true,"duration_s":2})",
          R"({"kind":"link_impair","target":"site:core","delay_ms":1,"jitter_us":5,"loss":0.25,"clump_ms":3})",
          R"({"kind":"partition","target":"role:registry","control_only":true})",
          R"({"kind":"control_delay","target":"in","amount_s":5})",
          R"({"kind":"control_replay","target":"in","amount_ms":5})",
          R"({"kind":"down","target":["near","far"],"id":7})",
          R"({"kind":"clock_step","target":"in","amount_us":-30})",
          R"({"kind":"clock_rate","target":"in","ppm":0.009})",
          R"({"kind":"clock_rank","target":"in","priority":0,"insist":true})",
          R"({"kind":"disk_slow","target":"reg","amount_ms":50})",
          R"({"kind":"disk_full","target":"reg"})",
          R"({"kind":"essence_loss","target":"mic/audio"})",
      }) {
    const Fault first = fault(text);
    const auto json = to_json(two_ways(), first);
    const Fault second = fault(serialize(json));
    EXPECT_EQ(to_json(two_ways(), second), json) << text;
    EXPECT_EQ(
        std::tie(first.end, first.amount, first.impairment.jitter, first.one_way, first.insist, first.ppm),
        std::tie(second.end, second.amount, second.impairment.jitter, second.one_way, second.insist,
                 second.ppm));
  }
}

TEST(Fault, MistakesAreNamed) {
  const std::pair<const char*, const char*> rows[] = {
      {"{", "malformed JSON"},
      {"3", "expected an object"},
      {R"({"kind":"flood","target":"in"})", "unknown kind \"flood\""},
      {R"({"kind":"down"})", "\"target\" is missing"},
      {R"({"kind":"down","target":"naer"})", "did you mean \"near\""},
      {R"({"kind":"down","target":"in","loss":1})", "unexpected field \"loss\""},
      {R"({"kind":"down","target":"in","duration_s":-1})", "\"duration_s\" must be a number"},
      {R"({"kind":"link_cut","target":"in","peer":"reg"})", "no link joins"},
      {R"({"kind":"link_impair","target":"in","loss":2})", "\"loss\" must be a number from 0 to 1"},
      {R"({"kind":"essence_loss","target":"mic/video"})", "no flow matches"},
  };
  for (const auto& row : rows) {
    EXPECT_THAT([&] { fault(row.first); },
                testing::ThrowsMessage<std::invalid_argument>(testing::HasSubstr(row.second)));
  }
}

}  // namespace
}  // namespace fabric
