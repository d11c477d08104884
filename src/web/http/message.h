// Conversions between Beast's messages and web.h's. Private to this folder.
#pragma once

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/beast/http/fields.hpp>
#include <boost/beast/http/message.hpp>
#include <boost/beast/http/string_body.hpp>

#include "base/io/web.h"

namespace fabric::http {

namespace asio = boost::asio;
namespace beast = boost::beast;

using BeastRequest = beast::http::request<beast::http::string_body>;
using BeastResponse = beast::http::response<beast::http::string_body>;

// A client that lists this in its Connection header is sent "102 Processing" while its change is queued. Many
// clients and proxies take that for the answer, and no proxy passes that header on.
inline constexpr const char* kProgress = "fabric-progress";

// A repeated field becomes one list (RFC 9110, section 5.3).
inline web::Headers headers_of(const beast::http::fields& fields) {
  web::Headers headers;
  for (const auto& field : fields) {
    std::string& value =
        headers[boost::to_lower_copy(std::string(field.name_string()), std::locale::classic())];
    if (!value.empty()) value += ", ";
    value += field.value();
  }
  return headers;
}

// Beast throws on a field of 64 KiB.
inline bool fits_in_beast(const web::Headers& headers) {
  return std::ranges::all_of(headers, [](const auto& field) { return field.second.size() < 65'000; });
}

// A line break would let a value start a header of its own, so each becomes a space.
inline void set_headers(beast::http::fields& fields, const web::Headers& headers) {
  for (const auto& [name, given] : headers) {
    std::string value = given;
    std::ranges::replace_if(
        value, [](char c) { return c == '\r' || c == '\n'; }, ' ');
    fields.set(name, value);
  }
}

}  // namespace fabric::http
