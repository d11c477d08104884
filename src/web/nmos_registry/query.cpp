#include "web/nmos_registry/query.h"

#include <fmt/core.h>

#include <boost/algorithm/string/replace.hpp>
#include <boost/algorithm/string/split.hpp>
#include <boost/json/serialize.hpp>
#include <charconv>

#include "web/api/router.h"

namespace fabric::nmos {
namespace {

using api::BadRequest;

constexpr std::size_t kMaxTerms = 64;
constexpr std::size_t kMaxTargetBytes = 12 << 10;  // the Link header repeats it four times

Stamp read_stamp(const std::string& key, const std::string& text) {
  if (const auto time = parse_tai(text)) return epoch_ns(*time);
  throw BadRequest(fmt::format("{} must be SECONDS:NANOSECONDS", key));
}

std::size_t read_count(const std::string& key, std::string_view text) {
  std::size_t count = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), count);
  if (error != std::errc{} || end != text.end())
    throw BadRequest(fmt::format("{} must be a whole number", key));
  return count;
}

// Reads one parameter after another.
class Reader {
 public:
  Reader(Kind kind, Minor minor) : query{.kind = kind, .minor = minor, .oldest = minor} {}

  void add(const std::string& key, const std::string& value) {
    if (key.starts_with("paging.")) return add_paging(key, value);
    if (key.starts_with("query.")) return add_option(key, value);
    terms_.emplace_back(Filter::Test::equal, key, value);
  }

  Query finish() {
    const Paging& paging = query.paging;
    if (paging.since && paging.until && *paging.since > *paging.until)
      throw BadRequest("paging.since is after paging.until");
    if (terms_.size() > kMaxTerms) throw BadRequest(fmt::format("a query has {} filters at most", kMaxTerms));
    check_ancestry();
    query.filter = {Filter::Test::all, std::move(terms_)};
    return std::move(query);
  }

  Query query;

 private:
  void add_paging(const std::string& key, const std::string& value) {
    if (key == "paging.since") {
      query.paging.since = read_stamp(key, value);
    } else if (key == "paging.until") {
      query.paging.until = read_stamp(key, value);
    } else if (key == "paging.limit") {
      query.paging.limit = std::min(read_count(key, value), kLargestPage);
    } else if (key == "paging.order" && (value == "create" || value == "update")) {
      query.paging.by_creation = value == "create";
    } else {
      throw BadRequest(fmt::format("{}={} is not a way of paging", key, value));
    }
  }

  void add_option(const std::string& key, const std::string& value) {
    if (key == "query.rql") {
      terms_.push_back(parse_rql(value));
    } else if (key == "query.downgrade") {
      if (!value.starts_with("v1.")) throw BadRequest("query.downgrade cannot leave major version 1");
      query.oldest = std::min<std::size_t>(query.minor, read_count("the minor version", value.substr(3)));
    } else if (key == "query.ancestry_id") {
      query.ancestry.id = value;
    } else if (key == "query.ancestry_type") {
      query.ancestry.type = value;
    } else if (key == "query.ancestry_generations") {
      query.ancestry.generations = read_count(key, value);
    } else {
      throw BadRequest(fmt::format("{} is not supported", key), 501);
    }
  }

  void check_ancestry() const {
    const Ancestry& ancestry = query.ancestry;
    if (ancestry.id.empty() && ancestry.type.empty()) return;
    if (query.kind != Kind::source && query.kind != Kind::flow)
      throw BadRequest("only sources and flows have ancestry");
    if (!is_uuid(ancestry.id) || (ancestry.type != "children" && ancestry.type != "parents"))
      throw BadRequest("ancestry needs query.ancestry_id, and a query.ancestry_type of children or parents");
  }

  std::vector<Filter> terms_;
};

}  // namespace

Query read_query(Kind kind, Minor minor, std::string_view target) {
  if (target.size() > kMaxTargetBytes)
    throw BadRequest(fmt::format("a query has {} bytes at most", kMaxTargetBytes), 414);
  Reader reader(kind, minor);
  std::vector<std::string> parameters;
  if (const std::size_t mark = target.find('?'); mark != std::string_view::npos)
    boost::split(parameters, target.substr(mark + 1), [](char c) { return c == '&'; });
  std::erase(parameters, "");
  for (const std::string& parameter : parameters) {
    // Browsers and most libraries write a space as a plus.
    const std::string spaced = boost::replace_all_copy(parameter, "+", "%20");
    const std::size_t equals = std::min(spaced.find('='), spaced.size());
    const std::string key = percent_decode(spaced.substr(0, equals));
    const std::string value = spaced.substr(std::min(equals + 1, spaced.size()));
    // Those that encode a whole value leave RQL no comma of its own, though some leave its brackets.
    const bool split_first =
        key == "query.rql" && value.find('(') != std::string::npos && value.find(',') != std::string::npos;
    reader.add(key, split_first ? value : percent_decode(value));
    if (!key.starts_with("paging.") || key == "paging.order") reader.query.lasting += parameter + '&';
  }
  return reader.finish();
}

Query read_params(Kind kind, Minor minor, const boost::json::object& params) {
  Reader reader(kind, minor);
  for (const auto& [key, value] : params) {
    if (key.starts_with("paging.") || key.starts_with("query.ancestry") || value.is_structured())
      throw BadRequest(fmt::format("a subscription cannot take \"{}\" like that", std::string_view(key)),
                       501);
    reader.add(key, spelling_of(value));
  }
  return reader.finish();
}

}  // namespace fabric::nmos
