#include "web/nmos/web.h"

#include <boost/json.hpp>
#include <mutex>

#include "web/api/origins.h"

namespace fabric::nmos {
namespace {

namespace json = boost::json;

// The router and the guard word their errors as the fabric's own API does.
void reword_error(web::Response& response) {
  json::error_code error;
  const json::value body = json::parse(response.body, error);
  if (error || !body.is_object() || body.get_object().contains("code")) return;
  const json::value* cause = body.get_object().if_contains("error");
  if (cause != nullptr && cause->is_string())
    response.body = error_response(response.status, cause->get_string()).body;
}

// The wildcard opens nothing: a page of another origin always names it, and then the guard decides.
web::Response dress(web::Response response, bool from_page) {
  if (response.status >= 400) reword_error(response);
  if (!from_page) response.headers["access-control-allow-origin"] = "*";
  response.headers["vary"] = "origin";
  response.headers["access-control-expose-headers"] =
      "Link, Location, X-Paging-Limit, X-Paging-Since, X-Paging-Until, X-Paging-Timestamp";
  if (response.status == 204 && response.headers.contains("access-control-allow-methods")) {
    response.status = 200;  // as the specifications have it
    response.headers["access-control-allow-methods"] += ", HEAD, OPTIONS";
    response.body = "{}";
  }
  return response;
}

web::Reply dressed(web::Reply reply, bool from_page) {
  return [reply = std::move(reply), from_page](std::function<web::Response()> build) {
    if (build.target<web::Ready>() != nullptr) return reply(web::Ready{dress(build(), from_page)});
    reply([build = std::move(build), from_page] { return dress(build(), from_page); });
  };
}

struct Mounted {
  std::function<api::Router()> make_routes;
  const Plant& plant;
  std::once_flag once;
  web::Handler handler;

  void build() {
    handler = api::guard_origins(
        [router = make_routes()](web::Request request, const web::Reply& reply) {
          if (request.method == "OPTIONS") return reply(web::Ready{api::preflight("*")});
          router(std::move(request), reply);
        },
        plant);
  }
};

}  // namespace

web::Response json_response(const json::value& body, int status) {
  return {.status = status, .body = json::serialize(body)};
}

web::Response error_response(int status, std::string_view cause) {
  return json_response({{"code", status}, {"error", cause}, {"debug", nullptr}}, status);
}

void add_listing(api::Router& router, std::string path, const std::vector<std::string>& children) {
  json::array names;
  for (const std::string& child : children) names.emplace_back(child + '/');
  router.add({"GET", std::move(path)},
             [listing = json_response(names)](const api::Call&, const web::Reply& reply) {
               reply(web::Ready{listing});
             });
}

web::Handler mount(std::function<api::Router()> make_routes, const Plant& plant, web::Handler rest) {
  const std::shared_ptr<Mounted> mounted(new Mounted{std::move(make_routes), plant});
  return [mounted, rest = std::move(rest)](web::Request request, web::Reply reply) {
    if (!request.target.starts_with("/x-nmos")) return rest(std::move(request), std::move(reply));
    std::call_once(mounted->once, &Mounted::build, mounted.get());
    const bool from_page = request.headers.contains("origin");
    mounted->handler(std::move(request), dressed(std::move(reply), from_page));
  };
}

}  // namespace fabric::nmos
