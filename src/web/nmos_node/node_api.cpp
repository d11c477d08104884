#include <fmt/format.h>

#include <boost/json.hpp>

#include "web/api/json_text.h"
#include "web/api/salvo_json.h"
#include "web/nmos/web.h"
#include "web/nmos_node/activation.h"
#include "web/nmos_node/routes.h"
#include "web/nmos_node/staging.h"
#include "web/nmos_node/timing.h"

namespace fabric::nmos_node {
namespace {

namespace json = boost::json;
using api::BadRequest;
using api::Call;
using nmos::Kind;

void show_all(Kind kind, Service& service, const Call& /*call*/, const web::Reply& reply) {
  api::JsonText text;
  if (kind != Kind::node) text.open('[');
  service.mirror().each_resource(kind, [&](const json::object& each) { text.raw(json::serialize(each)); });
  if (kind != Kind::node) text.close(']');
  reply(web::Ready{text.finish()});
}

void show_one(Kind kind, Service& service, const Call& call, const web::Reply& reply) {
  Mirror& mirror = service.mirror();
  const std::string& id = call.arguments.at("id");
  if (kind == Kind::sender || kind == Kind::receiver)
    return reply(web::Ready{nmos::json_response(mirror.resource(mirror.find(kind, id)))});
  json::value found;
  mirror.each_resource(kind, [&](json::object each) {
    if (each["id"].as_string() == id) found = std::move(each);
  });
  if (found.is_null())
    throw BadRequest(fmt::format("this node has no {} with that id", nmos::singular(kind)), 404);
  reply(web::Ready{nmos::json_response(found)});
}

// IS-04's own, older way to connect a receiver: the body is a sender, or empty to disconnect.
void put_target(Service& service, const Call& call, const web::Reply& reply) {
  const End& receiver = service.mirror().find(Kind::receiver, call.arguments.at("id"));
  const json::value body = api::parse_json(call.request.body);
  const json::object* sender = body.if_object();
  const json::value* id = sender != nullptr ? sender->if_contains("id") : nullptr;
  if (sender == nullptr || (!sender->empty() && (id == nullptr || !id->is_string())))
    throw BadRequest("a target is a sender, or an empty object");

  const auto connect = [&service, &receiver, body, reply,
                        who = api::Asker(call.request)](json::object patch) {
    patch["master_enable"] = !body.get_object().empty();
    patch["sender_id"] = body.get_object().empty() ? json::value() : body.at("id");
    patch["activation"].emplace_object()["mode"] = kImmediate;
    patch_ends(service, Kind::receiver, {{receiver.id, std::move(patch)}}, who,
               [body, reply](const auto& outcomes) {
                 const PatchOutcome& outcome = outcomes.front();
                 reply(web::Ready{outcome.code >= 400 ? nmos::error_response(outcome.code, outcome.error)
                                                      : nmos::json_response(body, 202)});
               });
  };
  if (id == nullptr || service.mirror().flow_of(std::string(id->get_string())) != kNoFlow)
    return connect(
        {{"transport_params", json::array(receiver.planes.size(), json::object{{"rtp_enabled", true}})}});
  const json::value* manifest = sender->if_contains("manifest_href");
  if (manifest == nullptr || !manifest->is_string()) throw BadRequest("the sender has no manifest_href");
  service.call_device(
      std::string(manifest->get_string()), {.method = "GET"}, [connect, reply](const http::Result& result) {
        if (const std::string failure = failure_of(result); !failure.empty() || !result.response)
          return reply(
              web::Ready{nmos::error_response(400, "the sender's manifest_href cannot be read: " + failure)});
        if (!api::is_utf8(result.response->body))
          return reply(web::Ready{nmos::error_response(400, "the sender's SDP is not UTF-8 text")});
        connect({{"transport_file", {{"data", result.response->body}, {"type", "application/sdp"}}}});
      });
}

void run(const MirrorAction& action, Service& service, const Call& call, const web::Reply& reply) try {
  action(service, call, reply);
} catch (const BadRequest& error) {
  reply(web::Ready{nmos::error_response(error.status, error.what())});
}

}  // namespace

api::Action with_mirror(Service& service, MirrorAction action) {
  return [&service, action = std::move(action)](const Call& call, web::Reply reply) {
    service.when_ready(
        [&service, action, call, reply = std::move(reply)] { run(action, service, call, reply); });
  };
}

// A change does not wait, since its time counts from when it was asked for.
api::Action with_connections(Service& service, MirrorAction action) {
  const auto if_current = [action = std::move(action)](Service& of, const Call& call,
                                                       const web::Reply& reply) {
    if (!of.mirror().current())
      throw BadRequest(
          "this node has had no contact with the registry since it started, so it does not know its "
          "connections",
          503);
    of.recall_staged();
    action(of, call, reply);
  };
  return with_mirror(service, [if_current](Service& of, const Call& call, const web::Reply& reply) {
    if (of.mirror().current() || call.request.method != "GET") return if_current(of, call, reply);
    of.await([&of] { return of.mirror().current(); }, timing::kNodeStarting,
             [if_current, &of, call, reply] { run(if_current, of, call, reply); });
  });
}

void add_node_api(api::Router& router, Service& service) {
  const std::string root = "/x-nmos/node/v1.3";
  nmos::add_listing(router, "/x-nmos/node", {"v1.3"});
  nmos::add_listing(router, root, {"self", "devices", "sources", "flows", "senders", "receivers"});
  for (const Kind kind : nmos::kKinds) {
    const std::string all = fmt::format("{}/{}", root, kind == Kind::node ? "self" : nmos::plural(kind));
    const auto with = kind == Kind::sender || kind == Kind::receiver ? with_connections : with_mirror;
    router.add({"GET", all}, with(service, std::bind_front(show_all, kind)));
    if (kind != Kind::node)
      router.add({"GET", all + "/{id}"}, with(service, std::bind_front(show_one, kind)));
  }
  router.add({"PUT", root + "/receivers/{id}/target"}, with_connections(service, put_target));
}

}  // namespace fabric::nmos_node
