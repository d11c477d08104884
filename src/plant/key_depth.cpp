#include "plant/key_depth.h"

#include <fmt/format.h>

#include <algorithm>

#include "plant/load.h"

namespace fabric::plant_file {
namespace {

constexpr std::size_t kMostKeyParts = 16;

// Of the string that `text` begins with, or all that is left if it never ends.
std::size_t string_length(std::string_view text) {
  const char quote = text.front();
  const std::string_view triple = quote == '"' ? R"(""")" : "'''";
  const std::string_view delimiter = text.starts_with(triple) ? triple : triple.substr(0, 1);
  for (std::size_t at = delimiter.size(); at < text.size(); ++at) {
    if (quote == '"' && text[at] == '\\') {
      ++at;
    } else if (text.substr(at).starts_with(delimiter)) {
      // One or two quotes may stand just inside three.
      return delimiter.size() == 1 ? at + 1 : std::min(text.find_first_not_of(quote, at), text.size());
    }
  }
  return text.size();
}

}  // namespace

void check_key_depth(std::string_view toml, std::string_view file_name) {
  std::size_t parts = 1;
  for (std::size_t at = 0; at < toml.size(); ++at) {
    const char next = toml[at];
    if (next == '"' || next == '\'') {
      at += string_length(toml.substr(at)) - 1;
    } else if (next == '#') {
      at = std::min(toml.find('\n', at), toml.size()) - 1;
    } else if (next == '\n' || next == '=' || next == ',') {
      parts = 1;
    } else if (next == '.' && ++parts > kMostKeyParts) {
      throw PlantError(fmt::format("{}:{}: a key has more than {} parts", file_name,
                                   std::ranges::count(toml.substr(0, at), '\n') + 1, kMostKeyParts));
    }
  }
}

}  // namespace fabric::plant_file
