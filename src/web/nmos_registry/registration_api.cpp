#include <fmt/core.h>

#include "web/nmos/web.h"
#include "web/nmos_registry/apis.h"

namespace fabric::nmos {
namespace {

std::string root_of(Minor minor) { return "/x-nmos/registration/" + version_name(minor); }

std::string place_of(const stored::Resource& resource) {
  return fmt::format("{}/resource/{}/{}", root_of(resource.minor()), plural(kind_of(resource)),
                     resource.id());
}

web::Response write_verdict(const Verdict& verdict) {
  web::Response response =
      verdict.status >= 400 ? error_response(verdict.status, verdict.cause) : web::Response{verdict.status};
  if (!verdict.record) return response;
  response.headers["location"] = place_of(*verdict.record);
  if (verdict.status >= 400) return response;
  response.body = verdict.record->json();
  response.headers["x-paging-timestamp"] = tai_text(PlantTime{Nanos{verdict.record->updated()}});
  return response;
}

OnVerdict answer(web::Reply reply) {
  return [reply = std::move(reply)](const Verdict& verdict) {
    reply([verdict] { return write_verdict(verdict); });
  };
}

web::Response write_health(const Verdict& verdict, PlantTime heard) {
  if (verdict.status == 200)
    return json_response({{"health", std::to_string(heard.time_since_epoch() / 1s)}});
  web::Response response = error_response(verdict.status, verdict.cause);
  if (verdict.record)
    response.headers["location"] =
        fmt::format("{}/health/nodes/{}", root_of(verdict.record->minor()), verdict.record->id());
  return response;
}

std::string id_of(const api::Call& call) {
  const std::string& id = call.arguments.at("id");
  if (!is_uuid(id)) throw api::BadRequest("nothing is registered with that id, which is not a UUID", 404);
  return id;
}

void add_resources(api::Router& router, Registrar& registrar, Minor minor) {
  router.add(
      {"POST", root_of(minor) + "/resource"}, [&registrar, minor](const api::Call& call, web::Reply reply) {
        stored::Change change;
        *change.mutable_put() = read_registration(call.request.body, minor);
        if (registrar.owns(change.put().id()))
          throw api::BadRequest("the id belongs to the plant, whose own resources need no registering");
        const web::Request& request = call.request;
        if (kind_of(change.put()) == Kind::node)
          change.mutable_put()->set_owner(request.device.empty() ? request.rank : request.device);
        change.set_device(request.device);
        registrar.change(std::move(change), answer(std::move(reply)));
      });
  for (const Kind kind : kKinds) {
    const std::string path = fmt::format("{}/resource/{}/{{id}}", root_of(minor), plural(kind));
    router.add({"GET", path}, [&registrar, kind, minor](const api::Call& call, web::Reply reply) {
      registrar.find(kind, minor, id_of(call), answer(std::move(reply)));
    });
    router.add({"DELETE", path}, [&registrar, kind, minor](const api::Call& call, web::Reply reply) {
      stored::Change change;
      change.mutable_remove()->set_kind(static_cast<std::uint32_t>(kind));
      change.mutable_remove()->set_minor(minor);
      change.mutable_remove()->set_id(id_of(call));
      change.set_device(call.request.device);
      registrar.change(std::move(change), answer(std::move(reply)));
    });
  }
}

void add_health(api::Router& router, Registrar& registrar, Minor minor) {
  for (const bool beat : {false, true}) {
    router.add({beat ? "POST" : "GET", root_of(minor) + "/health/nodes/{id}"},
               [&registrar, minor, beat](const api::Call& call, web::Reply reply) {
                 registrar.health(minor, id_of(call), beat, call.request.device,
                                  [reply = std::move(reply)](const Verdict& verdict, PlantTime heard) {
                                    reply([verdict, heard] { return write_health(verdict, heard); });
                                  });
               });
  }
}

}  // namespace

api::Router registry_routes(Registrar& registrar) {
  api::Router router;
  std::vector<std::string> versions;
  for (Minor minor = kOldestMinor; minor <= kNewestMinor; ++minor) {
    versions.push_back(version_name(minor));
    add_query_api(router, registrar, minor);
    add_listing(router, root_of(minor), {"resource", "health"});
    add_resources(router, registrar, minor);
    add_health(router, registrar, minor);
  }
  add_listing(router, "/x-nmos", {"query", "registration"});
  add_listing(router, "/x-nmos/query", versions);
  add_listing(router, "/x-nmos/registration", versions);
  return router;
}

}  // namespace fabric::nmos
