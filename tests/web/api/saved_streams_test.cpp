// The streams that a backup's saved salvos mean.
#include <gmock/gmock.h>

#include <boost/json.hpp>

#include "control/input_stream.h"
#include "web/api/operations_json.h"

namespace fabric::api {
namespace {

pb::Setting input_since(const std::string& source, Nanos time) {
  pb::Setting setting;
  setting.set_key(setting_key::input(source, "video"));
  setting.add_values()->set_time(time.count());
  setting.mutable_values(0)->set_content("stream of " + source);
  return setting;
}

TEST(SavedStreams, AnOldBackupMeansTheInputsThatAreOlderThanTheSaveAndANewOneWhatItLists) {
  const std::vector inputs{input_since("before", 9s), input_since("after", 11s)};
  const registry::Library old = read_library(boost::json::parse(R"([{"name": "show", "description": "",
      "require": "all", "revision": 4, "who": "ada", "time": "10:0", "routes": []}])"),
                                             inputs);
  const auto meant = testing::ElementsAre(pairing_of(inputs[0].key(), tag_of(inputs[0].values(0).content())),
                                          pairing_of(inputs[1].key(), kLostStream));
  EXPECT_THAT(old.find("show")->streams(), meant);

  JsonText json;
  const registry::Library again = read_library(boost::json::parse(write_library(json, old, true).take()), {});
  EXPECT_THAT(again.find("show")->streams(), meant);
}

}  // namespace
}  // namespace fabric::api
