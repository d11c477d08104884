// JSON written straight into a string. Long lists are built this way, since a tree of values costs far more.
#pragma once

#include <boost/json/value.hpp>
#include <cstdint>
#include <string>
#include <string_view>
#include <utility>

#include "base/io/web.h"

namespace fabric::api {

// Throws BadRequest, with the line and column, unless `text` is JSON of modest depth. Where an object
// repeats a key, the last stands. So this is only for what describes something, and asks for nothing.
boost::json::value parse_description(std::string_view text, boost::json::storage_ptr storage = {});

// The same, but a repeated key is refused too, since part of a request would be dropped.
boost::json::value parse_json(std::string_view text, boost::json::storage_ptr storage = {});

std::string_view without_byte_order_mark(std::string_view text);

bool is_utf8(std::string_view text);

// As a JSON string, with its quotes.
std::string quote(std::string_view text);

// Places the commas. Keys are plain words, which need no escaping.
class JsonText {
 public:
  JsonText& key(std::string_view name) {
    plain(name);
    *extend(1) = ':';
    first_ = true;
    return *this;
  }

  JsonText& open(char bracket) {
    *begin_item(1) = bracket;
    first_ = true;
    return *this;
  }

  JsonText& close(char bracket) {
    *extend(1) = bracket;
    first_ = false;
    return *this;
  }

  // Something that is JSON already, such as a name quoted in advance.
  JsonText& raw(std::string_view json) {
    json.copy(begin_item(json.size()), json.size());
    return *this;
  }

  // The same in parts, which for a long list's rows is far quicker than a call for each.
  template <class... Parts>
  JsonText& joined(const Parts&... parts) {
    char* out = begin_item((std::string_view(parts).size() + ...));
    ((out += std::string_view(parts).copy(out, std::string_view::npos)), ...);
    return *this;
  }

  // A string that needs no escaping.
  JsonText& plain(std::string_view value) {
    char* out = begin_item(value.size() + 2);
    out[0] = out[value.size() + 1] = '"';
    value.copy(out + 1, value.size());
    return *this;
  }

  void reserve(std::size_t size) { text_.reserve(size); }

  JsonText& text(std::string_view value) { return raw(quote(value)); }
  JsonText& number(std::int64_t value) { return raw(std::to_string(value)); }
  JsonText& flag(bool value) { return raw(value ? "true" : "false"); }
  JsonText& null() { return raw("null"); }

  std::string take() {
    text_.resize(std::exchange(size_, 0));
    return std::move(text_);
  }

  web::Response finish(int status = 200) {
    *extend(1) = '\n';
    return {.status = status, .body = take(), .headers = {{"cache-control", "no-store"}}};
  }

 private:
  // The string is lengthened in steps, since each append to it would be a call into the library.
  char* extend(std::size_t size) {
    if (size_ + size > text_.size()) text_.resize(size_ + size + std::min<std::size_t>(size_ + 64, 4096));
    return &text_[std::exchange(size_, size_ + size)];
  }

  char* begin_item(std::size_t size) {
    if (!std::exchange(first_, false)) *extend(1) = ',';
    return extend(size);
  }

  std::string text_;
  std::size_t size_ = 0;
  bool first_ = true;
};

}  // namespace fabric::api
