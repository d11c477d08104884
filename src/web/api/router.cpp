#include "web/api/router.h"

#include <fmt/format.h>

#include <boost/algorithm/string/split.hpp>
#include <boost/url/parse.hpp>
#include <set>

#include "web/api/json_text.h"
#include "web/http/error.h"

namespace fabric::api {
namespace {

using Segments = std::vector<std::string>;

bool is_wildcard(std::string_view segment) { return segment.starts_with('{'); }

bool matches(const Segments& pattern, const Segments& path) {
  return std::ranges::equal(pattern, path, [](const std::string& wanted, const std::string& given) {
    return is_wildcard(wanted) || wanted == given;
  });
}

void add_argument(Call& call, const std::string& name, std::string value) {
  if (!is_utf8(value)) throw BadRequest(fmt::format("\"{}\" is not UTF-8 text", name));
  if (!call.arguments.emplace(name, std::move(value)).second) {
    throw BadRequest(fmt::format("\"{}\" is given twice", name));
  }
}

void add_query(Call& call, const boost::urls::url_view& url, const std::vector<std::string>& known) {
  for (const auto& parameter : url.params()) {
    if (parameter.key.empty()) continue;
    if (!is_utf8(parameter.key)) throw BadRequest("a query parameter's name is not UTF-8 text");
    if (std::ranges::none_of(known, [&](const auto& name) { return name == "*" || name == parameter.key; })) {
      throw BadRequest(fmt::format("unknown query parameter \"{}\"; this takes {}", parameter.key,
                                   known.empty() ? "none" : fmt::to_string(fmt::join(known, ", "))));
    }
    add_argument(call, parameter.key, parameter.value);
  }
}

web::Response wrong_method(const std::string& method, const std::set<std::string>& others) {
  const std::string allowed = fmt::to_string(fmt::join(others, ", "));
  web::Response response =
      http::error_response(405, fmt::format("this path takes {}, not {}", allowed, method));
  response.headers["allow"] = allowed;
  return response;
}

}  // namespace

std::optional<std::string> Call::find(std::string_view name) const {
  const auto found = arguments.find(name);
  return found == arguments.end() ? std::nullopt : std::optional(found->second);
}

void Router::add(Endpoint endpoint, Action action) {
  Segments segments;
  boost::split(segments, endpoint.path, [](char c) { return c == '/'; });
  std::erase(segments, "");
  std::erase_if(entries_, [&](const Entry& entry) {
    return entry.endpoint.method == endpoint.method && entry.segments == segments;
  });
  entries_.insert(entries_.begin(), {std::move(endpoint), std::move(segments), std::move(action)});
}

std::vector<Endpoint> Router::endpoints() const {
  std::vector<Endpoint> endpoints;
  for (const Entry& entry : entries_) endpoints.insert(endpoints.begin(), entry.endpoint);
  return endpoints;
}

bool Router::takes(const web::Request& request) const {
  const auto url = boost::urls::parse_origin_form(request.target);
  if (!url) return false;
  Segments path(url->segments().begin(), url->segments().end());
  std::erase(path, "");
  return std::ranges::any_of(entries_, [&](const Entry& entry) {
    return entry.endpoint.method == request.method && matches(entry.segments, path);
  });
}

void Router::operator()(web::Request request, const web::Reply& reply) const {
  try {
    dispatch(std::move(request), reply);
  } catch (const BadRequest& error) {
    reply(web::Ready{http::error_response(error.status, error.what())});
  }
}

void Router::dispatch(web::Request request, const web::Reply& reply) const {
  Call call{std::move(request)};
  const auto url = boost::urls::parse_origin_form(call.request.target);
  if (!url) throw BadRequest("the path or query is not valid; percent-encode its special characters");
  Segments path(url->segments().begin(), url->segments().end());
  if (!path.empty() && path.back().empty()) path.pop_back();

  std::set<std::string> other_methods;
  for (const Entry& entry : entries_) {
    if (!matches(entry.segments, path)) continue;
    if (entry.endpoint.method != call.request.method) {
      other_methods.insert(entry.endpoint.method);
      continue;
    }
    for (std::size_t i = 0; i < path.size(); ++i) {
      const std::string& pattern = entry.segments[i];
      if (is_wildcard(pattern)) add_argument(call, pattern.substr(1, pattern.size() - 2), path[i]);
    }
    add_query(call, *url, entry.endpoint.query);
    return entry.action(call, reply);
  }
  if (!other_methods.empty()) return reply(web::Ready{wrong_method(call.request.method, other_methods)});
  throw BadRequest(fmt::format("nothing is at {}; GET /api/v1 lists what this process serves",
                               std::string(url->encoded_path())),
                   404);
}

}  // namespace fabric::api
