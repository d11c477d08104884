#include "web/console/site.h"

#include <fmt/format.h>

#include <boost/algorithm/string/split.hpp>
#include <boost/lexical_cast/try_lexical_convert.hpp>

namespace fabric::console {

std::vector<std::uint32_t> read_ids(const api::Call& call, std::string_view name, std::size_t limit,
                                    std::size_t most) {
  std::vector<std::string> words;
  const std::string text = call.find(name).value_or("");
  boost::split(words, text, [](char c) { return c == ','; });
  if (words.size() > most) throw api::BadRequest(fmt::format("\"{}\" has more than {} values", name, most));
  std::vector<std::uint32_t> ids;
  for (const std::string& word : words) {
    if (!boost::conversion::try_lexical_convert(word, ids.emplace_back()) || ids.back() >= limit) {
      throw api::BadRequest(fmt::format("\"{}\" takes whole numbers below {}", name, limit));
    }
  }
  return ids;
}

}  // namespace fabric::console
