#include "web/api/fields.h"

#include <fmt/format.h>

#include <regex>

#include "plant/names.h"
#include "web/api/json_text.h"

namespace fabric::api {
namespace {

namespace json = boost::json;

std::string_view kind_of(const json::value& value) {
  constexpr std::string_view kKinds[] = {"null",     "true or false", "a number", "a number",
                                         "a number", "a string",      "an array", "an object"};
  return kKinds[static_cast<int>(value.kind())];
}

}  // namespace

void wrong_type(std::string_view what, std::string_view wanted, const json::value& given) {
  throw BadRequest(fmt::format("{} must be {}, not {}", what, wanted, kind_of(given)));
}

void unknown_key(std::string_view key, std::span<const std::string_view> known) {
  if (key.size() > kMaxNameBytes) throw BadRequest("a key is too long to be a known one");
  throw BadRequest(
      fmt::format("{}; the keys are {}", unknown_name("key", key, known), fmt::join(known, ", ")));
}

std::string_view read_text(std::string_view key, const json::value& value) {
  if (!value.is_string()) wrong_type(quote(key), "a string", value);
  if (value.get_string().size() > kMaxNameBytes) {
    throw BadRequest(fmt::format("\"{}\" is longer than {} bytes", key, kMaxNameBytes));
  }
  return value.get_string();
}

bool read_flag(std::string_view key, const json::value& value) {
  if (!value.is_bool()) wrong_type(quote(key), "true or false", value);
  return value.get_bool();
}

std::uint64_t read_count(std::string_view key, const json::value& value) {
  json::error_code error;
  const auto count = value.to_number<std::uint64_t>(error);
  if (error) throw BadRequest(quote(key) + " must be a whole number, 0 or more");
  return count;
}

const json::value& member(const json::value& object, std::string_view key) {
  const json::value* value = object.is_object() ? object.get_object().if_contains(key) : nullptr;
  if (value == nullptr) throw BadRequest(quote(key) + " is missing");
  return *value;
}

bool is_plain_text(std::string_view text) {
  return std::ranges::none_of(text, [](unsigned char c) { return c < ' ' || c == 0x7F; }) && is_utf8(text);
}

std::int64_t read_time_ns(std::string_view key, const std::string& text) {
  static const std::regex kTime("([1-3]?[0-9]{1,9})(:([0-9]{1,9}))?");
  std::smatch parts;
  if (!std::regex_match(text, parts, kTime))
    throw BadRequest(quote(key) + " must be a plant time, as SECONDS:NANOSECONDS");
  return std::stoll(parts[1]) * 1'000'000'000 + (parts[3].matched ? std::stoll(parts[3]) : 0);
}

}  // namespace fabric::api
