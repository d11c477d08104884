// RQL in its normalised form, such as and(eq(format,x),in(label,(a,b))). It is split before it is decoded.
// NOLINTBEGIN(misc-no-recursion): the depth is limited
#include <fmt/core.h>

#include <boost/url/decode_view.hpp>
#include <boost/url/pct_string_view.hpp>
#include <map>

#include "web/api/json_text.h"
#include "web/api/router.h"
#include "web/nmos_registry/filter.h"

namespace fabric::nmos {
namespace {

using Test = Filter::Test;

constexpr int kMaxDepth = 16;
constexpr int kMaxWords = 256;

class Parser {
 public:
  explicit Parser(std::string_view text) : rest_(text) {}

  Filter whole() {
    std::vector<Filter> parts = calls(0);
    if (!rest_.empty()) fail("there is text after its end");
    return {Test::all, std::move(parts)};
  }

 private:
  std::vector<Filter> calls(int depth) {
    if (depth > kMaxDepth) fail("it is nested too deep");
    std::vector<Filter> parts{call(depth)};
    while (accept(',')) parts.push_back(call(depth));
    return parts;
  }

  Filter call(int depth) {
    const std::string name = word();
    expect('(');
    Filter filter = arguments(name, depth);
    expect(')');
    return filter;
  }

  Filter arguments(const std::string& name, int depth) {
    static const std::map<std::string, Test> kGroups{
        {"and", Test::all}, {"or", Test::any}, {"not", Test::none}};
    static const std::map<std::string, Test> kTests{{"eq", Test::equal},
                                                    {"lt", Test::less},
                                                    {"gt", Test::greater},
                                                    {"le", Test::at_most},
                                                    {"ge", Test::at_least}};
    if (kGroups.contains(name)) return {kGroups.at(name), calls(depth + 1)};
    if (!kTests.contains(name) && name != "ne" && name != "in" && name != "out") {
      throw api::BadRequest(
          fmt::format("RQL's \"{}\" is not supported; and, or, not, eq, ne, lt, le, gt, ge, in and out are",
                      name),
          501);
    }
    const std::string path = word();
    expect(',');
    if (kTests.contains(name)) return {kTests.at(name), path, value()};
    if (name == "ne") return {Test::none, {Filter(Test::equal, path, value())}};
    expect('(');
    std::vector<Filter> choices{Filter(Test::equal, path, value())};
    while (accept(',')) choices.emplace_back(Test::equal, path, value());
    expect(')');
    return {name == "in" ? Test::any : Test::none, std::move(choices)};
  }

  // Values are compared as text, so a type's prefix adds nothing.
  std::string value() {
    for (const std::string_view prefix : {"string:", "number:", "boolean:", "version:"}) {
      if (!rest_.starts_with(prefix)) continue;
      rest_.remove_prefix(prefix.size());
      break;
    }
    return word();
  }

  std::string word() {
    if (++words_ > kMaxWords) fail("it has too many terms");
    const std::string_view text = rest_.substr(0, rest_.find_first_of("(),"));
    rest_.remove_prefix(text.size());
    return percent_decode(text);
  }

  bool accept(char mark) {
    if (!rest_.starts_with(mark)) return false;
    rest_.remove_prefix(1);
    return true;
  }

  void expect(char mark) {
    if (!accept(mark)) fail(fmt::format("'{}' is missing, {} characters from the end", mark, rest_.size()));
  }

  [[noreturn]] static void fail(const std::string& cause) {
    throw api::BadRequest("the RQL cannot be read: " + cause);
  }

  std::string_view rest_;
  int words_ = 0;
};

}  // namespace

Filter parse_rql(std::string_view text) { return Parser(text).whole(); }

std::string percent_decode(std::string_view text) {
  const auto encoded = boost::urls::make_pct_string_view(text);
  if (!encoded) throw api::BadRequest("the query has a % that starts no escape");
  std::string decoded = encoded->decode();
  if (!api::is_utf8(decoded)) throw api::BadRequest("the query is not UTF-8 text");
  return decoded;
}

}  // namespace fabric::nmos
// NOLINTEND(misc-no-recursion)
