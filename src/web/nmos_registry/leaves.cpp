#include "web/nmos_registry/leaves.h"

#include <fmt/format.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/json/serialize.hpp>

namespace fabric::nmos {
namespace {

constexpr std::size_t kSearchBytes = 256;  // so that a value which is not there costs little

}  // namespace

std::string spelling_of(const boost::json::value& leaf) {
  if (leaf.is_int64()) return std::to_string(leaf.get_int64());
  if (leaf.is_double()) return fmt::to_string(leaf.get_double());
  return leaf.is_string() ? std::string(leaf.get_string()) : boost::json::serialize(leaf);
}

PathKey path_key(std::string_view path) { return std::hash<std::string_view>{}(path); }

std::string folded(std::string_view path, std::string text) {
  if (path.starts_with("tags.")) boost::to_lower(text, std::locale::classic());
  return text;
}

Leaves::Leaves(const boost::json::value& resource, std::string_view text) : text_(text) {
  std::string path;
  std::size_t cursor = 0;
  add(path, resource, cursor);
  leaves_.shrink_to_fit();
}

Leaves::Mark Leaves::mark_of(PathKey path, std::string_view value) {
  const std::uint64_t mixed = path * 31 + std::hash<std::string_view>{}(value);
  const auto bit = [mixed](unsigned shift) { return static_cast<std::uint16_t>((mixed >> shift) % kBits); };
  return {bit(0), bit(16), bit(32)};
}

// NOLINTNEXTLINE(misc-no-recursion): JSON is refused beyond a small depth
void Leaves::add(std::string& path, const boost::json::value& value, std::size_t& cursor) {
  if (value.is_array()) {
    for (const boost::json::value& item : value.get_array()) add(path, item, cursor);
    return;
  }
  if (value.is_object()) {
    const std::size_t length = path.size();
    for (const auto& [key, inner] : value.get_object()) {
      add(path.append(length == 0 ? "" : ".").append(key), inner, cursor);
      path.resize(length);
    }
    return;
  }
  // Any place that has the same bytes will do.
  const std::string spelt = folded(path, spelling_of(value));
  std::size_t at = text_.substr(cursor, kSearchBytes + spelt.size()).find(spelt);
  if (at == std::string_view::npos) {
    at = text_.size() + respelt_.size();
    respelt_ += spelt;
  } else {
    at += cursor;
  }
  cursor = std::min((at < text_.size() ? at : cursor) + spelt.size(), text_.size());
  const Type type = value.is_string() ? Type::string : value.is_number() ? Type::number : Type::other;
  leaves_.push_back({path_key(path), static_cast<std::uint32_t>(at), static_cast<std::uint32_t>(spelt.size()),
                     static_cast<std::uint32_t>(type)});
  for (const std::uint16_t bit : mark_of(leaves_.back().path, spelt)) bits_.set(bit);
}

}  // namespace fabric::nmos
