#include "web/nmos/calls.h"

#include <boost/url/parse.hpp>
#include <boost/url/url.hpp>

#include "plant/networks.h"

namespace fabric::nmos {
namespace {

constexpr int kMostRedirects = 4;  // a loop must end

// Where a reply redirects to, or nothing. Its Location may be relative.
std::string redirect_of(const std::string& from, const http::Result& result) {
  constexpr std::array kRedirects{301, 302, 303, 307, 308};
  if (!result.response || std::ranges::count(kRedirects, result.response->status) == 0) return "";
  const auto location = result.response->headers.find("location");
  if (location == result.response->headers.end()) return "";
  const auto reference = boost::urls::parse_uri_reference(location->second);
  boost::urls::url to;
  if (!reference || !boost::urls::resolve(boost::urls::parse_uri(from).value(), *reference, to)) return "";
  return std::string(to.remove_fragment().buffer());
}

void send_hop(boost::asio::io_context& context, WebCall call, int redirects_left,
              std::function<void(http::Result)> done) {
  std::optional<http::Client> client;
  try {
    const boost::urls::url_view url = boost::urls::parse_uri(call.href).value();
    call.request.target = url.encoded_path().empty() ? "/" : std::string(url.encoded_target());
    client.emplace(context, std::string(url.scheme()) + "://" + std::string(url.encoded_host_and_port()),
                   call.access);
  } catch (const std::exception& error) {
    return done({.error = error.what()});
  }
  if (call.may_follow && call.request.method == "GET" && redirects_left > 0) {
    done = [&context, call, redirects_left, done](http::Result result) mutable {
      call.href = redirect_of(call.href, result);
      if (call.href.empty() || !call.may_follow(call.href)) return done(std::move(result));
      send_hop(context, std::move(call), redirects_left - 1, std::move(done));
    };
  }
  const auto left =
      std::chrono::ceil<std::chrono::milliseconds>(call.deadline - std::chrono::steady_clock::now());
  client->send(std::move(call.request), std::move(done), std::max(left, 1ms));
}

}  // namespace

bool may_call(const Plant& plant, std::string_view href) {
  const auto url = boost::urls::parse_absolute_uri(href);
  return url && (url->scheme() == "http" || url->scheme() == "https") && !url->has_userinfo() &&
         url->host_type() == boost::urls::host_type::ipv4 && may_reach(plant, url->host_address());
}

std::string server_of(std::string_view href) {
  const auto url = boost::urls::parse_absolute_uri(href);
  return url ? std::string(url->encoded_origin()) : "";
}

void send_call(boost::asio::io_context& context, WebCall call, std::function<void(http::Result)> done) {
  send_hop(context, std::move(call), kMostRedirects, std::move(done));
}

std::function<bool(std::string_view)> within_networks(const Plant& plant) {
  return [&plant, held = keep_alive(plant)](std::string_view href) { return may_call(plant, href); };
}

}  // namespace fabric::nmos
