#include "web/api/json_text.h"

#include <fmt/core.h>

#include <boost/json/parse.hpp>
#include <boost/json/parser.hpp>
#include <boost/json/serialize.hpp>
#include <span>

#include "web/api/router.h"

namespace fabric::api {
namespace {

constexpr std::size_t kMaxDepth = 16;

std::string place_after(std::string_view read) {
  return fmt::format("line {}, column {}", std::ranges::count(read, '\n') + 1,
                     read.size() - read.rfind('\n'));
}

// `text` is valid JSON. Boost.JSON cannot be asked whether it met a key twice.
void refuse_repeated_keys(std::string_view text) {
  using Key = std::pair<std::string, std::size_t>;  // and where it stands
  std::vector<Key> keys;                            // of the objects that are open
  std::vector<std::size_t> firsts;                  // each one's first among them
  std::string_view last_string;
  for (std::size_t at = 0; at < text.size(); ++at) {
    if (text[at] == '"') {
      const std::size_t start = at++;
      while (text[at] != '"') at += text[at] == '\\' ? 2 : 1;
      last_string = text.substr(start, at + 1 - start);
    } else if (text[at] == ':') {
      const bool escaped = last_string.find('\\') != std::string_view::npos;
      keys.emplace_back(escaped ? serialize(boost::json::parse(last_string)) : std::string(last_string),
                        last_string.data() - text.data());
    } else if (text[at] == '{') {
      firsts.push_back(keys.size());
    } else if (text[at] == '}') {
      const std::span own = std::span(keys).subspan(firsts.back());
      std::ranges::sort(own);
      if (const auto twice = std::ranges::adjacent_find(own, {}, &Key::first); twice != own.end()) {
        throw BadRequest(fmt::format("the key {:.100} is given twice in one object, again at {}",
                                     twice->first, place_after(text.substr(0, twice[1].second))));
      }
      keys.resize(firsts.back());
      firsts.pop_back();
    }
  }
}

}  // namespace

boost::json::value parse_description(std::string_view text, boost::json::storage_ptr storage) {
  text = without_byte_order_mark(text);
  boost::json::parse_options options;
  options.max_depth = kMaxDepth;
  boost::json::parser parser({}, options);
  parser.reset(std::move(storage));
  boost::json::error_code error;
  const std::string_view read = text.substr(0, parser.write(text, error));
  if (!error) return parser.release();

  if (text.empty()) throw BadRequest("JSON was expected, and there is nothing");
  if (error == boost::json::error::too_deep) {
    throw BadRequest(fmt::format("the JSON is nested more than {} deep", kMaxDepth));
  }
  throw BadRequest(fmt::format("malformed JSON at {}: {}", place_after(read), error.message()));
}

boost::json::value parse_json(std::string_view text, boost::json::storage_ptr storage) {
  boost::json::value value = parse_description(text, std::move(storage));
  refuse_repeated_keys(without_byte_order_mark(text));
  return value;
}

std::string_view without_byte_order_mark(std::string_view text) {
  return text.substr(text.starts_with("\xEF\xBB\xBF") ? 3 : 0);
}

std::string quote(std::string_view text) { return boost::json::serialize(boost::json::string_view(text)); }

bool is_utf8(std::string_view text) {
  boost::json::error_code error;
  boost::json::parse(quote(text), error);
  return !error;
}

}  // namespace fabric::api
