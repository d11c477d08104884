// These digests are stored, so what goes into them must not change.
#include "web/api/fingerprint.h"

#include <fmt/format.h>

#include <boost/container/small_vector.hpp>
#include <boost/json/serialize.hpp>

#include "control/digest.h"

namespace fabric::api {
namespace {

namespace json = boost::json;
using Member = json::key_value_pair;

auto in_order(const json::object& object) {
  boost::container::small_vector<const Member*, 8> members;
  for (const Member& member : object) members.push_back(&member);
  std::ranges::sort(members, {}, [](const Member* member) { return std::string_view(member->key()); });
  return members;
}

void append_text(std::string& out, std::string_view text) {
  out.append(1, '"').append(std::to_string(text.size())).append(1, ':').append(text);
}

void append_value(std::string& out, const json::value& value) {
  if (value.is_string()) {
    append_text(out, value.get_string());
  } else if (value.is_array()) {
    out += '[';
    for (const json::value& each : value.get_array()) append_value(out, each);
    out += ']';
  } else if (value.is_object()) {
    out += '{';
    for (const Member* member : in_order(value.get_object())) {
      append_text(out, member->key());
      append_value(out, member->value());
    }
    out += '}';
  } else {
    out.append(json::serialize(value)).append(1, ',');
  }
}

bool states_default(std::string_view key, const json::value& value) {
  return value.is_null() || value == false || (key == "description" && value == "") ||
         (key == "override" && value == json::array());
}

}  // namespace

std::uint64_t fingerprint_of(const json::object& body, const SalvoRequest& request, std::string_view name) {
  // A save requires all by default, and a fire whatever was saved.
  const Verb verb = verb_of(request.intent);
  const json::value* require = body.if_contains("require");
  const bool all = request.require_all || (verb == Verb::save && (require == nullptr || require->is_null()));
  std::string text =
      fmt::format("{} {} {}", request.intent.index(), request.frame.value_or(FrameNumber{-1}).value, all);
  append_text(text, name);
  for (const Member* member : in_order(body)) {
    const std::string_view key = member->key();
    if (states_default(key, member->value()) || key == "frame" || (verb != Verb::fire && key == "require"))
      continue;
    append_text(text, key);
    append_value(text, member->value());
  }
  return digest(text);
}

}  // namespace fabric::api
