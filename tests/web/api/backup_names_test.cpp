// What the names in a backup mean, once the plant file has changed.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <boost/json.hpp>

#include "plant/load.h"
#include "web/api/backup_json.h"

namespace fabric::api {
namespace {

using testing::HasSubstr;

// A source "cam" with two levels of sound, and another of that name.
std::string file_with(std::string_view other) {
  return fmt::format(R"(
    house_rate = 50
    formats.pair = {{ channels = 2 }}
    registry = [{{ name = "reg" }}]
    router = [{{ name = "hub" }}]
    node = [{{ name = "edge" }}]
    link = [{{ a = ["reg", "edge"], b = "hub" }}]
    source = [{{ name = ["cam", "{}"], node = "edge", audio = "pair", audio2 = "pair" }}]
    destination = [{{ name = ["mon", "idle"], node = "edge", audio = "pair", link_offset = "40ms" }}]
  )",
                     other);
}

// What "mon" would play, as status would name it, or else why it is skipped.
std::string restored(std::string_view audio, std::string_view other_then, std::string_view other_now) {
  const Plant plant = parse_plant(file_with(other_now));
  const Names names(plant);
  const boost::json::value given = {
      {"fabric_backup", 1},
      {"plant_file", {{"toml", file_with(other_then)}, {"files", boost::json::object()}}},
      {"routes",
       {{{"destination", "mon"}, {"audio", audio}}, {{"destination", "idle"}, {"audio", nullptr}}}}};
  const Backup backup = read_backup(serialize(given), names);
  return backup.skipped.empty() ? names.routed_name(backup.routes.at(0).flows.at(0), "audio")
                                : backup.skipped.front();
}

TEST(BackupNames, KeepTheirChannels) {
  EXPECT_EQ(restored("cam@2-1", "a", "b"), "cam@2-1");
  EXPECT_EQ(restored("cam:audio2@2-1", "a", "b"), "cam:audio2@2-1");
}

TEST(BackupNames, DoNotComeToMeanANewSource) {
  EXPECT_EQ(restored("cam@2", "a", "cam@2"), "cam:audio@2");
  EXPECT_EQ(restored("cam:audio2@2", "a", "cam:audio2"), "cam::audio2@2");
  EXPECT_EQ(restored("cam:audio2@2", "a", "cam:audio2@2"), "cam::audio2@2");
}

TEST(BackupNames, OfASourceThatHasGoneDoNotComeToMeanChannels) {
  EXPECT_THAT(restored("cam@2", "cam@2", "b"), HasSubstr("mon: unknown source"));
}

}  // namespace
}  // namespace fabric::api
