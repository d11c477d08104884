// Restores onto a plant that has less room than the backup's had, in virtual time.
#include "tests/registry/core/narrow.h"
#include "tests/web/editions/apply.h"

namespace fabric::test {
namespace {

class Restore : public Apply {
 protected:
  Restore() : Apply(kNarrowEnds, narrow_hall(kRoomForTwo, kRoomForTwo)) {}

  // `pgm` keeps its source, which is one of the two that fit.
  std::string restore(const char* mon1, const char* mon2, bool confirm) {
    json::value backup = get("/api/v1/admin/backup");
    backup.at("routes") = json::array{json::object{{"destination", "mon1"}, {"video", mon1}},
                                      json::object{{"destination", "mon2"}, {"video", mon2}}};
    const std::string query = confirm ? "?confirm=" + serialize(get("/api/v1/admin/log").at("epoch")) : "";
    const json::value reply = await(send(follower(), "POST", "/api/v1/admin/restore" + query, backup));
    run(3s);
    return verdict(reply);
  }
};

TEST_F(Restore, IsRefusedIfItWouldOverbookALink) {
  for (const bool confirm : {false, true})
    EXPECT_THAT(restore("cam1", "cam2", confirm), testing::HasSubstr("lacks capacity"));
  EXPECT_EQ(playing("mon1"), "-");
}

TEST_F(Restore, MayFillALinkAndReplaceWhatFillsIt) {
  for (const char* source : {"cam1", "cam2"}) {
    EXPECT_EQ(restore(source, source, false), "\"preview\"");
    EXPECT_EQ(restore(source, source, true), "\"accepted\"");
    EXPECT_EQ(playing("mon2"), source);
  }
}

}  // namespace
}  // namespace fabric::test
