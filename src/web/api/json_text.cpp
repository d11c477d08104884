#include "web/api/json_text.h"

#include <fmt/core.h>

#include <boost/json/parse.hpp>
#include <boost/json/parser.hpp>
#include <boost/json/serialize.hpp>

#include "web/api/router.h"

namespace fabric::api {
namespace {

constexpr std::size_t kMaxDepth = 16;

}  // namespace

boost::json::value parse_json(std::string_view text, boost::json::storage_ptr storage) {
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
  throw BadRequest(fmt::format("malformed JSON at line {}, column {}: {}", std::ranges::count(read, '\n') + 1,
                               read.size() - read.rfind('\n'), error.message()));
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
