#include "web/nmos_registry/caller.h"

#include <fmt/core.h>

#include <boost/asio/post.hpp>
#include <boost/json.hpp>

#include "plant/sdp.h"
#include "plant/units.h"
#include "web/api/json_text.h"
#include "web/nmos/ids.h"
#include "web/nmos_node/activation.h"
#include "web/nmos_registry/timing.h"

namespace fabric::nmos {
namespace {

namespace json = boost::json;

constexpr std::size_t kMaxSdpBytes = 64 << 10;
constexpr std::size_t kMaxQuotedBytes = 200;
constexpr int kLocked = 423;

bool succeeded(const http::Result& result) { return result.response && result.response->status / 100 == 2; }

// Null unless the reply is a JSON object that has it.
json::value member(const http::Result& result, std::string_view key) {
  if (!result.response) return nullptr;
  json::error_code error;
  const json::value body = json::parse(result.response->body, error);
  return body.is_object() && body.get_object().contains(key) ? body.at(key) : nullptr;
}

// Only an NMOS error's own words are passed on, never whatever else may answer at that address.
Called failure_of(std::string_view whom, const http::Result& result) {
  if (!result.response) return {fmt::format("{} did not answer: {}", whom, result.error), true};
  const int status = result.response->status;
  Called called{fmt::format("{} answered {}", whom, status), status >= 500 || status == kLocked};
  called.refused = true;
  const json::value cause = member(result, "error");
  if (member(result, "code") == status && cause.is_string() && cause.get_string().size() <= kMaxQuotedBytes)
    called.failure.append(": ").append(cause.get_string());
  return called;
}

// Empty unless the reply's activation has that text.
std::string of_activation(const http::Result& parameters, std::string_view key) {
  const json::value activation = member(parameters, "activation");
  const json::value* text = activation.is_object() ? activation.get_object().if_contains(key) : nullptr;
  return text != nullptr && text->is_string() ? std::string(text->get_string()) : "";
}

std::optional<PlantTime> time_of_activation(const http::Result& parameters, std::string_view key) {
  return parse_tai(of_activation(parameters, key));
}

bool is_stale(const http::Result& active, const StaleSigns& signs) {
  if (const auto asked = time_of_activation(active, "requested_time")) return signs.instants.contains(*asked);
  return of_activation(active, "mode").empty() && signs.if_untold;
}

std::optional<PlantTime> pending_time(const http::Result& staged) {
  return time_of_activation(staged, "requested_time");
}

bool names_sender(const http::Result& parameters, const stored::Order& order) {
  return member(parameters, "sender_id") ==
         (order.sender().empty() ? json::value() : json::value(order.sender()));
}

bool is_pending(const http::Result& staged, const stored::Order& order) {
  return pending_time(staged) == PlantTime{Nanos{order.time()}} && names_sender(staged, order);
}

// An earlier take may have named the same sender, with another SDP.
bool has_cut(const http::Result& active, const stored::Order& order) {
  const PlantTime due{Nanos{order.time()}};
  return names_sender(active, order) && member(active, "master_enable") == !order.sender().empty() &&
         (time_of_activation(active, "requested_time") == due ||
          time_of_activation(active, "activation_time") >= due);
}

// Or else a device could have the fabric read any page within reach, and hand it over.
bool is_sdp(const std::string& text) try {
  return text.size() <= kMaxSdpBytes && text.starts_with("v=0") && api::is_utf8(text) &&
         !parse_sdp(text).empty();
} catch (const SdpError&) {
  return false;
}

// Of a sender of the plant. Returns whether they were.
bool enable_if_all_are_off(json::value& legs) {
  const auto is_off = [](const json::value& leg) {
    const json::value* enabled = leg.is_object() ? leg.get_object().if_contains("rtp_enabled") : nullptr;
    return enabled != nullptr && *enabled == false;
  };
  if (!legs.is_array() || !std::ranges::all_of(legs.get_array(), is_off)) return false;
  for (json::value& leg : legs.get_array()) leg.get_object()["rtp_enabled"] = true;
  return true;
}

// Another sender may have been given the port that this one shows.
void leave_ports_to_node(json::value& legs, const std::set<std::size_t>& stated) {
  for (std::size_t index = 0; legs.is_array() && index < legs.get_array().size(); ++index) {
    json::object* leg = legs.get_array()[index].if_object();
    const json::value* address = leg != nullptr ? leg->if_contains("destination_ip") : nullptr;
    if (address == nullptr || !address->is_string() || stated.contains(index)) continue;
    if (!is_multicast(std::string(address->get_string()))) (*leg)["destination_port"] = "auto";
  }
}

web::Request patch(const json::object& body) {
  return {
      .method = "PATCH", .body = json::serialize(body), .headers = {{"content-type", "application/json"}}};
}

web::Request cancellation() { return patch({{"activation", json::object{{"mode", nullptr}}}}); }

}  // namespace

void Caller::call(const Device& device, const stored::Order& order, const Earlier& earlier, Nanos patience,
                  Done done, Halt halt) {
  boost::asio::post(
      worker_.context(),
      [this, forwarded = ForwardedRequest{device, order, earlier, Steady::now() + patience, std::move(done),
                                          std::move(halt)}] { find_api(forwarded); });
}

void Caller::put_right(const Device& device, const stored::Order& order, StaleSigns former, Nanos patience,
                       Done done, Halt halt) {
  const ForwardedRequest forwarded{
      device, order, {}, Steady::now() + patience, std::move(done), std::move(halt), std::move(former)};
  boost::asio::post(worker_.context(), [this, forwarded] { find_api(forwarded); });
}

// A network that is down may say nothing, and a take has no time to wait for that. So every address is asked
// a harmless question at once, and the first that answers gets the take. Only one ever does.
void Caller::find_api(const ForwardedRequest& forwarded) {
  const std::vector<std::string>& apis = forwarded.device.apis;
  if (apis.size() == 1) return begin(forwarded, apis.front());
  const auto unanswered = std::make_shared<std::size_t>(apis.size());
  for (const std::string& api : apis) {
    WebCall question{.href = api,
                     .request = {.method = "GET"},
                     .deadline = std::min(forwarded.deadline, Steady::now() + timing::kLongestQuestion)};
    send_call(worker_.context(), std::move(question),
              [this, forwarded, api, unanswered](const http::Result& result) {
                const bool works = result.response && result.response->status < 500;
                if (*unanswered == 0 || (--*unanswered > 0 && !works)) return;
                *unanswered = 0;
                begin(forwarded, works ? api : forwarded.device.apis.front());
              });
  }
}

void Caller::begin(ForwardedRequest forwarded, const std::string& api) {
  forwarded.receiver = fmt::format("{}single/receivers/{}/", api, forwarded.order.receiver());
  if (forwarded.former) return look_for_stale_take(forwarded);
  if (forwarded.order.withdrawn()) return take_back(forwarded);
  forwarded.order.recalls() > 0 ? look_first(forwarded) : hand_over(forwarded);
}

// Most devices that register again have not restarted, and still hold the take or have cut to it.
void Caller::look_first(const ForwardedRequest& forwarded) {
  send(forwarded, forwarded.receiver + "staged", {.method = "GET"}, false,
       [this, forwarded](const http::Result& staged) {
         if (is_pending(staged, forwarded.order)) return forwarded.done({});
         send(forwarded, forwarded.receiver + "active", {.method = "GET"}, false,
              [this, forwarded](const http::Result& active) {
                has_cut(active, forwarded.order) ? forwarded.done({}) : hand_over(forwarded);
              });
       });
}

void Caller::look_for_stale_take(const ForwardedRequest& forwarded) {
  send(forwarded, forwarded.receiver + "active", {.method = "GET"}, false,
       [this, forwarded](const http::Result& active) {
         const Called called = succeeded(active) ? Called{} : failure_of("the receiver", active);
         if (called.worth_repeating || !is_stale(active, *forwarded.former)) return forwarded.done(called);
         hand_over(forwarded);
       });
}

// What is pending for another time is not this take, and is left alone.
void Caller::take_back(const ForwardedRequest& forwarded) {
  const auto then = [forwarded](auto next) {
    return [forwarded, next](const http::Result& result) {
      succeeded(result) ? next(result) : forwarded.done(failure_of("the receiver", result));
    };
  };
  const auto judge = then([forwarded](const http::Result& active) {
    forwarded.done({.taken_back = !has_cut(active, forwarded.order)});
  });
  const auto look = then([this, forwarded, judge](const http::Result&) {
    send(forwarded, forwarded.receiver + "active", {.method = "GET"}, false, judge);
  });
  send(forwarded, forwarded.receiver + "staged", {.method = "GET"}, false,
       then([this, forwarded, look](const http::Result& staged) {
         const PlantTime due{Nanos{forwarded.order.time()}};
         if (pending_time(staged).value_or(due) != due) return look(staged);
         send(forwarded, forwarded.receiver + "staged", cancellation(), false, look);
       }));
}

void Caller::hand_over(const ForwardedRequest& forwarded) {
  if (forwarded.order.sender().empty()) return activate(forwarded, "");
  forwarded.order.own_sender() ? start_sender(forwarded) : fetch_sdp(forwarded);
}

// The plant's senders put out no plain RTP until they are enabled. One that already does is left as it is.
// The active parameters are restated, since a controller may have staged others.
void Caller::start_sender(const ForwardedRequest& forwarded) {
  const std::string sender = forwarded.order.manifest().substr(0, forwarded.order.manifest().rfind('/'));
  const auto go_on = [this, forwarded](const http::Result& result) {
    if (succeeded(result)) return fetch_sdp(forwarded);
    Called failed = failure_of("the source's node", result);
    // The call for another receiver may be enabling it, or another sender.
    if (failed.failure.ends_with(nmos_node::kChangeOnItsWay) ||
        failed.failure.ends_with(nmos_node::kGroupJustTaken))
      failed.refused = false;
    forwarded.done(failed);
  };
  send(forwarded, sender + "/active", {.method = "GET"}, true,
       [this, forwarded, sender, go_on](const http::Result& result) {
         json::value legs = member(result, "transport_params");
         const bool had_a_leg = !enable_if_all_are_off(legs);
         if (!succeeded(result) || (member(result, "master_enable") == true && had_a_leg))
           return go_on(result);
         leave_ports_to_node(legs, forwarded.device.stated_legs);
         send(forwarded, sender + "/staged",
              patch({{"master_enable", true},
                     {"receiver_id", member(result, "receiver_id")},
                     {"transport_params", legs},
                     {"activation", json::object{{"mode", "activate_immediate"}}}}),
              true, go_on);
       });
}

void Caller::fetch_sdp(const ForwardedRequest& forwarded) {
  send(forwarded, forwarded.order.manifest(), {.method = "GET"}, forwarded.order.own_sender(),
       [this, forwarded](const http::Result& result) {
         if (!result.response || !succeeded(result))
           return forwarded.done(failure_of("asked for its SDP, the sender", result));
         if (!is_sdp(result.response->body)) return forwarded.done({"the sender's manifest is not SDP"});
         activate(forwarded, result.response->body);
       });
}

void Caller::activate(const ForwardedRequest& forwarded, const std::string& sdp) {
  const stored::Order& order = forwarded.order;
  json::object body{{"master_enable", !sdp.empty()}, {"sender_id", nullptr}};
  body["activation"] = {{"mode", "activate_scheduled_absolute"},
                        {"requested_time", tai_text(PlantTime{Nanos{order.time()}})}};
  if (!sdp.empty()) {
    body["sender_id"] = order.sender();
    body["transport_file"] = {{"data", sdp}, {"type", "application/sdp"}};
  }
  const std::string staged = forwarded.receiver + "staged";
  send(forwarded, staged, patch(body), false, [this, forwarded, staged](const http::Result& result) {
    if (succeeded(result)) return forwarded.done({});
    Called failed = failure_of("the receiver", result);
    failed.may_have_it = !result.response && result.sent;
    // What is pending is a later word than a take that was delivered.
    if (!result.response || result.response->status != kLocked || forwarded.former)
      return forwarded.done(failed);
    make_way(forwarded, staged, failed);
  });
}

// The receiver has an activation pending. The salvo is the later word, unless that is this very take from a
// former leader, or the one before.
void Caller::make_way(const ForwardedRequest& forwarded, const std::string& staged, const Called& refused) {
  send(forwarded, staged, {.method = "GET"}, false,
       [this, forwarded, staged, refused](const http::Result& pending) {
         if (is_pending(pending, forwarded.order)) return forwarded.done({});
         const bool is_earlier = is_pending(pending, forwarded.earlier.order);
         const bool is_anothers = !is_earlier && pending_time(pending);
         if (forwarded.earlier.may_yet_cut && !is_anothers)
           return forwarded.done({refused.failure, refused.worth_repeating});
         send(forwarded, staged, cancellation(), false,
              [done = forwarded.done, refused, is_earlier](const http::Result& result) {
                Called called = refused;
                called.refused = called.refused && !succeeded(result);  // or its cause is gone
                called.displaced_earlier = is_earlier && succeeded(result);
                done(called);
              });
       });
}

void Caller::send(const ForwardedRequest& forwarded, const std::string& href, web::Request request, bool own,
                  std::function<void(http::Result)> done) {
  http::Access access = own ? own_access_ : http::kStranger;
  if (request.method == "PATCH") {
    access.may_send = [this, deadline = forwarded.deadline, halt = forwarded.halt] {
      return !(halt && *halt) && Steady::now() < std::min(allowed_until_.load(), deadline);
    };
  }
  send_call(worker_.context(),
            {href, std::move(request), std::move(access), forwarded.deadline,
             own ? nullptr : forwarded.device.may_follow},
            std::move(done));
}

}  // namespace fabric::nmos
