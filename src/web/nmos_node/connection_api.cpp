#include <fmt/format.h>

#include <boost/json.hpp>

#include "web/api/json_text.h"
#include "web/api/salvo_json.h"
#include "web/nmos/web.h"
#include "web/nmos_node/activation.h"
#include "web/nmos_node/routes.h"
#include "web/nmos_node/staging.h"
#include "web/nmos_node/transport_file.h"

namespace fabric::nmos_node {
namespace {

namespace json = boost::json;
using api::Call;
using nmos::Kind;

constexpr std::size_t kMaxBulk = 10'000;

void list_ends(Kind kind, Service& service, const Call& /*call*/, const web::Reply& reply) {
  json::array ids;
  for (const End& end : service.mirror().ends()) {
    if (end.removed) continue;
    if (end.kind == kind) ids.emplace_back(end.id + '/');
  }
  reply(web::Ready{nmos::json_response(ids)});
}

web::Response single_reply(const Mirror& mirror, const PatchOutcome& outcome) {
  if (outcome.code >= 400) return nmos::error_response(outcome.code, outcome.error);
  json::object staged = staged_json(mirror, *outcome.end);
  if (outcome.played) staged["activation"] = activation_json(*outcome.played);
  return nmos::json_response(staged, outcome.code);
}

void patch_one(Kind kind, Service& service, const Call& call, const web::Reply& reply) {
  patch_ends(service, kind, {{call.arguments.at("id"), api::parse_json(call.request.body)}},
             api::Asker(call.request), [&service, reply](const std::vector<PatchOutcome>& outcomes) {
               reply(web::Ready{single_reply(service.mirror(), outcomes.front())});
             });
}

std::vector<Patch> read_bulk(const std::string& body) {
  json::value list = api::parse_json(body);
  if (!list.is_array() || list.get_array().size() > kMaxBulk)
    throw api::BadRequest(fmt::format("a bulk request is a list of at most {} items", kMaxBulk));
  std::vector<Patch> patches;
  patches.reserve(list.get_array().size());
  for (json::value& item : list.get_array()) {
    json::object* fields = item.if_object();
    const json::value* id = fields != nullptr ? fields->if_contains("id") : nullptr;
    if (id == nullptr || !id->is_string() || !nmos::is_uuid(id->get_string()) || !fields->contains("params"))
      throw api::BadRequest(fmt::format("item {} needs params, and a UUID as its id", patches.size() + 1));
    patches.push_back({std::string(id->get_string()), std::move(fields->at("params"))});
  }
  return patches;
}

void patch_many(Kind kind, Service& service, const Call& call, const web::Reply& reply) {
  const std::vector<Patch> patches = read_bulk(call.request.body);
  std::vector<std::string> ids(patches.size());
  std::ranges::transform(patches, ids.begin(), &Patch::id);
  patch_ends(service, kind, patches, api::Asker(call.request),
             [ids = std::move(ids), reply](const std::vector<PatchOutcome>& outcomes) {
               api::JsonText text;
               text.open('[');
               for (std::size_t i = 0; i < ids.size(); ++i) {
                 text.open('{').key("id").plain(ids[i]).key("code").number(outcomes[i].code);
                 if (outcomes[i].code >= 400) text.key("error").text(outcomes[i].error).key("debug").null();
                 text.close('}');
               }
               reply(web::Ready{text.close(']').finish()});
             });
}

web::Response transport_file(const Mirror& mirror, const End& sender) {
  return {.body = write_transport_file(mirror, sender),
          .content_type = "application/sdp",
          .headers = {{"cache-control", "no-cache"}}};
}

web::Response parts_of(const Mirror& /*mirror*/, const End& end) {
  json::array parts{"constraints/", "staged/", "active/", "transporttype/"};
  if (end.is_sender()) parts.emplace_back("transportfile/");
  return nmos::json_response(parts);
}

void add_kind(api::Router& router, Service& service, const std::string& root, Kind kind) {
  const std::string all = fmt::format("{}/single/{}", root, nmos::plural(kind));
  const auto show = [&](const std::string& part, auto build) {
    router.add(
        {"GET", all + "/{id}" + part},
        with_connections(service, [kind, build](Service& of, const Call& call, const web::Reply& reply) {
          reply(web::Ready{build(of.mirror(), of.mirror().find(kind, call.arguments.at("id")))});
        }));
  };
  const auto show_json = [&](const std::string& part, auto build) {
    show(part,
         [build](const Mirror& mirror, const End& end) { return nmos::json_response(build(mirror, end)); });
  };
  router.add({"GET", all}, with_mirror(service, std::bind_front(list_ends, kind)));
  show("", parts_of);
  show_json("/constraints", constraints_json);
  show_json("/staged", staged_json);
  show_json("/active", active_json);
  show_json("/transporttype", [](const Mirror&, const End&) { return "urn:x-nmos:transport:rtp"; });
  if (kind == Kind::sender) show("/transportfile", transport_file);
  router.add({"PATCH", all + "/{id}/staged"}, with_connections(service, std::bind_front(patch_one, kind)));
  router.add({"POST", fmt::format("{}/bulk/{}", root, nmos::plural(kind))},
             with_connections(service, std::bind_front(patch_many, kind)));
}

}  // namespace

void add_connection_api(api::Router& router, Service& service) {
  const std::string root = "/x-nmos/connection/v1.1";
  nmos::add_listing(router, "/x-nmos/connection", {"v1.1"});
  nmos::add_listing(router, root, {"bulk", "single"});
  for (const char* way : {"/bulk", "/single"})
    nmos::add_listing(router, root + way, {"senders", "receivers"});
  for (const Kind kind : {Kind::sender, Kind::receiver}) add_kind(router, service, root, kind);
}

}  // namespace fabric::nmos_node
