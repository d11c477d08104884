#include "web/api/origins.h"

#include <boost/algorithm/string/predicate.hpp>
#include <boost/url/parse.hpp>

#include "host/security/certificates.h"
#include "web/api/json_text.h"
#include "web/http/error.h"

namespace fabric::api {
namespace {

namespace urls = boost::urls;

std::string header(const web::Request& request, const std::string& name) {
  const auto found = request.headers.find(name);
  return found == request.headers.end() ? "" : found->second;
}

bool has(const std::vector<std::string>& names, std::string_view name) {
  return std::ranges::any_of(names, [&](const std::string& known) { return boost::iequals(known, name); });
}

bool is_loopback(std::string_view peer) {
  return peer.starts_with("127.") || peer == "::1" || peer.starts_with("::ffff:127.");
}

web::Response forbid(std::string_view what, const std::string& value) {
  return http::error_response(403, std::string(what) + ' ' + (is_utf8(value) ? quote(value) : "given") +
                                       " is not allowed; add it to allowed_origins in the plant file");
}

web::Reply shared_with(std::string origin, web::Reply reply) {
  return [origin = std::move(origin), reply = std::move(reply)](std::function<web::Response()> build) {
    const bool ready = build.target<web::Ready>() != nullptr;
    auto share = [origin, build = std::move(build)] {
      web::Response response = build();
      response.headers["access-control-allow-origin"] = origin;
      response.headers["vary"] = "origin";
      response.headers.try_emplace("access-control-expose-headers", "Fabric-Confirmed");
      return response;
    };
    ready ? reply(web::Ready{share()}) : reply(std::move(share));
  };
}

class Guard {
 public:
  Guard(web::Handler handler, const Plant& plant) : handler_(std::move(handler)) {
    for (std::string origin : plant.allowed_origins) {
      if (origin.ends_with('/')) origin.pop_back();
      if (const auto url = urls::parse_uri(origin)) hosts_.push_back(url->host());
      origins_.push_back(std::move(origin));
    }
    for (const Process& process : plant.processes) {
      if (!has(hosts_, process.address)) hosts_.push_back(process.address);
      const std::string announced = security::local_name(process.address);
      if (!has(announced_, announced)) announced_.push_back(announced);
    }
  }

  void operator()(web::Request request, web::Reply reply) const {
    const std::string host = header(request, "host");
    const std::string origin = header(request, "origin");
    if (origin.empty()) {
      // A page's reads of its own origin carry no Origin, so only the name gives a rebound one away.
      if (!host.empty() && is_loopback(request.peer) && !is_ours(host)) {
        return reply(web::Ready{forbid("the host name", host)});
      }
      return handler_(std::move(request), std::move(reply));
    }
    if (is_own_page(origin, host)) return handler_(std::move(request), std::move(reply));
    if (!has(origins_, origin)) return reply(web::Ready{forbid("the origin", origin)});
    if (request.method == "OPTIONS") return reply(web::Ready{preflight(origin)});
    handler_(std::move(request), shared_with(origin, std::move(reply)));
  }

 private:
  // Whoever owns a DNS name can point it here. Nobody can do that with a number, or with localhost.
  bool is_ours(const std::string& host) const {
    const auto authority = urls::parse_authority(host);
    if (!authority) return false;
    return authority->host_type() != urls::host_type::name || has(hosts_, authority->host());
  }

  // Any neighbour can claim a DNS-SD name, so that counts only where a certificate has proved it.
  bool is_own_page(const std::string& origin, const std::string& host) const {
    const auto authority = urls::parse_authority(host);
    if (authority && has(announced_, authority->host()) && has({"https://" + host}, origin)) return true;
    return is_ours(host) && has({"http://" + host, "https://" + host}, origin);
  }

  web::Handler handler_;
  std::vector<std::string> origins_;
  std::vector<std::string> hosts_{"localhost"};
  std::vector<std::string> announced_;
};

}  // namespace

web::Response preflight(const std::string& origin) {
  return {.status = 204,
          .headers = {{"access-control-allow-origin", origin},
                      {"access-control-allow-methods", "GET, POST, PUT, PATCH, DELETE"},
                      {"access-control-allow-headers",
                       "authorization, content-type, fabric-deadline, fabric-region, from, last-event-id"},
                      {"access-control-max-age", "600"},
                      {"vary", "origin"}}};
}

web::Handler guard_origins(web::Handler handler, const Plant& plant) {
  return Guard(std::move(handler), plant);
}

}  // namespace fabric::api
