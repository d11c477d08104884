#include "plant/patterns.h"

#include <gtest/gtest.h>

#include <random>

#include "web/api/names.h"

namespace fabric::api {
namespace {

TEST(Patterns, EveryNameThatMatchesIsACandidate) {
  std::mt19937 random(1);
  const auto drawn = [&](std::size_t kinds) {
    static constexpr const char* kParts[] = {"e", "E",      "s", "k", "é",    "e\u0301",
                                             "ß", "\u212A", "*", "?", "[es]", "\\"};
    std::string text;
    for (std::size_t left = 1 + random() % 3; left > 0; --left) text += kParts[random() % kinds];
    return text;
  };
  NameIds ids;
  while (ids.size() < 300) ids.emplace(drawn(10), ids.size());
  const NameIndex index("source", ids);
  for (int round = 0; round < 1000; ++round) {
    const Patterns patterns{drawn(12)};
    const std::vector<std::uint32_t> candidates = index.candidates(patterns);
    for (const auto& [name, id] : ids) {
      ASSERT_TRUE(std::ranges::binary_search(candidates, id) || !matches_any(patterns, std::string(name)))
          << patterns[0] << ' ' << name;
    }
  }
}

}  // namespace
}  // namespace fabric::api
