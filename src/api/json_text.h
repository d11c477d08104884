// JSON written straight into a string. Long lists are built this way, since a tree of values costs far more.
#pragma once

#include <boost/json/value.hpp>
#include <cstdint>
#include <string>
#include <string_view>

#include "io/web.h"

namespace fabric::api {

// Throws BadRequest, with the line and column, unless `text` is JSON of modest depth.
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
    text_ += ':';
    first_ = true;
    return *this;
  }

  JsonText& open(char bracket) {
    separate();
    text_ += bracket;
    first_ = true;
    return *this;
  }

  JsonText& close(char bracket) {
    text_ += bracket;
    first_ = false;
    return *this;
  }

  // Something that is JSON already, such as a name quoted in advance.
  JsonText& raw(std::string_view json) {
    separate();
    text_ += json;
    return *this;
  }

  // A string that needs no escaping.
  JsonText& plain(std::string_view value) {
    separate();
    text_ += '"';
    text_ += value;
    text_ += '"';
    return *this;
  }

  JsonText& text(std::string_view value) { return raw(quote(value)); }
  JsonText& number(std::int64_t value) { return raw(std::to_string(value)); }
  JsonText& flag(bool value) { return raw(value ? "true" : "false"); }
  JsonText& null() { return raw("null"); }

  std::string take() { return std::move(text_); }

  web::Response finish(int status = 200) {
    text_ += '\n';
    return {.status = status, .body = std::move(text_), .headers = {{"cache-control", "no-store"}}};
  }

 private:
  void separate() {
    if (!first_) text_ += ',';
    first_ = false;
  }

  std::string text_;
  bool first_ = true;
};

}  // namespace fabric::api
