// Calls to the web addresses that third-party devices give.
#pragma once

#include "plant/plant.h"
#include "web/http/client.h"

namespace fabric::nmos {

// Whether `href` is a plain web address whose host is within the plant's allowed networks.
bool may_call(const Plant& plant, std::string_view href);

// Such as "http://10.1.0.5:80", or nothing if `href` is no address.
std::string server_of(std::string_view href);

struct WebCall {
  std::string href;  // the caller has checked it
  web::Request request;
  http::Access access = http::kStranger;
  std::chrono::steady_clock::time_point deadline;

  // If set, a GET follows a few redirects, each only to an address that this allows. A redirect must not let
  // a device aim a change, or a token, anywhere else, so it is never set for the plant's own servers.
  std::function<bool(std::string_view)> may_follow;
};

void send_call(boost::asio::io_context& context, WebCall call, std::function<void(http::Result)> done);

// For `may_follow`. It holds on to the plant, and any thread may use it.
std::function<bool(std::string_view)> within_networks(const Plant& plant);

}  // namespace fabric::nmos
