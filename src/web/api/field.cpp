#include "web/api/field.h"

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

Field Field::operator[](std::string_view key) const {
  if (auto found = find(key)) return *found;
  throw BadRequest(Field(value_, key, this).path() + " is missing");
}

std::optional<Field> Field::find(std::string_view key) const {
  const auto* const found = object().find(key);
  if (found == object().end()) return std::nullopt;
  return Field(found->value(), found->key(), this);
}

const json::object& Field::object() const {
  require_kind(value_.is_object(), "an object");
  return value_.get_object();
}

const json::array& Field::array() const {
  require_kind(value_.is_array(), "an array");
  return value_.get_array();
}

std::string_view Field::text() const {
  require_kind(value_.is_string(), "a string");
  return value_.get_string();
}

std::string_view Field::name() const {
  if (text().size() > kMaxNameBytes)
    throw BadRequest(fmt::format("{} is longer than {} bytes", path(), kMaxNameBytes));
  return text();
}

std::int64_t Field::integer() const {
  require(value_.is_int64(), "a whole number");
  return value_.get_int64();
}

std::uint64_t Field::count() const {
  json::error_code error;
  const auto count = value_.to_number<std::uint64_t>(error);
  require(!error, "a whole number, 0 or more");
  return count;
}

bool Field::flag() const {
  require_kind(value_.is_bool(), "true or false");
  return value_.get_bool();
}

void Field::each(const std::function<void(const Field&)>& check, std::size_t at_least) const {
  require(array().size() >= at_least, "an array that is not empty");
  for (const json::value& item : array()) check(Field(item, "[]", this));
}

void Field::require(bool holds, std::string_view wanted) const {
  if (!holds) throw BadRequest(fmt::format("{} must be {}", path(), wanted));
}

void Field::require_kind(bool holds, std::string_view wanted) const {
  if (!holds) require(false, fmt::format("{}, not {}", wanted, kind_of(value_)));
}

void Field::one_of(std::initializer_list<std::string_view> words) const {
  if (std::ranges::count(words, text()) == 0)
    require(false, fmt::format("one of {}", fmt::join(words, ", ")));
}

std::string Field::path() const {
  std::string path(name_);
  for (const Field* above = parent_; above != nullptr; above = above->parent_)
    path = fmt::format("{}{}{}", above->name_, path.starts_with('[') ? "" : ".", path);
  return path.starts_with("a ") ? path : quote(path);
}

void unknown_key(std::string_view key, std::span<const std::string_view> known) {
  if (key.size() > kMaxNameBytes) throw BadRequest("a key is too long to be a known one");
  throw BadRequest(
      fmt::format("{}; the keys are {}", unknown_name("key", key, known), fmt::join(known, ", ")));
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
