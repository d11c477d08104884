#include "plant/key_depth.h"

#include <gmock/gmock.h>

#include "plant/load.h"

namespace fabric {
namespace {

std::string repeated(std::string_view part, int times) {
  std::string text;
  while (times-- > 0) text += part;
  return text;
}

TEST(KeyDepth, AKeyOfVeryManyPartsIsAMistakeWhereverItStands) {
  for (const char* part : {"a.", "\"#\" . ", "'='."}) {
    const std::string key = repeated(part, 400'000) + "b";
    for (const std::string& text :
         {key + " = 1", "[" + key + "]", "[[" + key + "]]", "x = { " + key + " = 1 }",
          R"(x = { a = """"""", )" + key + " = 1 }", R"(x = { a = '\', )" + key + " = 1 }"}) {
      EXPECT_THAT([&] { parse_plant(text); },
                  testing::ThrowsMessage<PlantError>(testing::HasSubstr("parts")));
    }
  }
}

TEST(KeyDepth, DotsInTextsNumbersAndCommentsAreNoParts) {
  const std::string dots = repeated(".", 100);
  for (const std::string& text : {"# " + dots, R"(a = "\")" + dots + '"', "a = '''\n'" + dots + "'''",
                                  "a = [" + repeated("1.5, ", 100) + "]", repeated("a.b = 1.5\n", 100)})
    EXPECT_NO_THROW(plant_file::check_key_depth(text, "plant.toml")) << text;
}

}  // namespace
}  // namespace fabric
