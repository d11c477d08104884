// Reads requests and replies that may have any shape: what is missing, or of another type, is empty.
#pragma once

#include <boost/json/value.hpp>
#include <optional>
#include <span>
#include <string>

#include "plant/name_ids.h"

namespace fabric::lab::reading {

inline const boost::json::value* member(const boost::json::value& object, std::string_view key) {
  return object.is_object() ? object.get_object().if_contains(key) : nullptr;
}

inline const boost::json::value& field(const boost::json::value& object, std::string_view key) {
  static const boost::json::value kNull;
  const boost::json::value* found = member(object, key);
  return found ? *found : kNull;
}

inline std::string_view text(const boost::json::value& value) {
  return value.is_string() ? std::string_view(value.get_string()) : "";
}

inline std::optional<std::int64_t> number(const boost::json::value& value) {
  return value.is_int64() ? std::optional(value.get_int64()) : std::nullopt;
}

inline std::span<const boost::json::value> items(const boost::json::value& value) {
  if (!value.is_array()) return {};
  return {value.get_array().data(), value.get_array().size()};
}

inline std::optional<std::uint32_t> id_of(const NameIds& ids, const boost::json::value& name) {
  const auto found = ids.find(text(name));
  return found == ids.end() ? std::nullopt : std::optional(found->second);
}

}  // namespace fabric::lab::reading
