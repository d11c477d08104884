#include "base/io/printable.h"

#include <gtest/gtest.h>

#include <boost/json.hpp>

namespace fabric {
namespace {

TEST(Printable, NoControlCharacterReachesTheTerminal) {
  EXPECT_EQ(printable("a\x1b[2J\u009b2J\u0085\x7f\r\t\u2028z"), "a?[2J?2J?????z");
  EXPECT_EQ(printable("\x9b"
                      "2J \xc2"),
            "?2J ?");  // as single bytes, and cut short
  EXPECT_EQ(printable("one\ntwo"), "one\ntwo");
  EXPECT_EQ(printable_line("one\ntwo"), "one?two");
}

TEST(Printable, OtherTextIsUnchanged) {
  const std::string text = "Zürich \u011b \u00a0 東京 🎥";  // U+011B ends in the byte 0x9B
  EXPECT_EQ(printable_line(text), text);
}

TEST(Printable, JsonKeepsItsValue) {
  const boost::json::value name = "é\u009b\x7f\n";
  const std::string text = printable_json(boost::json::serialize(name));
  EXPECT_EQ(text, R"("é\u009b\u007f\n")");
  EXPECT_EQ(boost::json::parse(text), name);
}

}  // namespace
}  // namespace fabric
