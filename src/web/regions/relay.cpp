#include "web/regions/relay.h"

#include "plant/names.h"
#include "web/api/router.h"
#include "web/http/error.h"

namespace fabric::regions {

using Build = std::function<web::Response()>;

RegionNumber Relay::number_of(const std::string& name) const {
  if (name == kOwnRegion) return plant.region->number;
  const std::vector<RegionAddress>& all = plant.region->all;
  const auto found = std::ranges::find(all, name, &RegionAddress::name);
  if (found == all.end()) throw api::BadRequest(unknown_name_message("region", name, {}), 404);
  return found - all.begin();
}

void Relay::answer_here(web::Request request, web::Reply reply) const {
  own_(std::move(request), [reply = std::move(reply), name = plant.region->name()](Build build) {
    if (auto* ready = build.target<web::Ready>()) {
      ready->response.headers[kRegionHeader] = name;
      return reply(std::move(build));
    }
    reply([build = std::move(build), name] {
      web::Response response = build();
      response.headers[kRegionHeader] = name;
      return response;
    });
  });
}

void Relay::pass_to(RegionNumber region, web::Request request, web::Reply reply) const {
  if (is_own(region)) return answer_here(std::move(request), std::move(reply));
  const std::string id = text_at(object_in(request.body), "id");
  const bool reads = request.method == "GET";
  const bool repeatable = reads || !id.empty() || request.method == "DELETE";
  envoy->send(
      region, std::move(request), repeatable,
      [name = name_of(region), id, reads, reply = std::move(reply)](http::Result result) {
        reply(web::Ready{reads && !result.response ? http::error_response(503, out_of_reach(name, result))
                                                   : answer_to_change(name, id, std::move(result))});
      });
}

void Relay::ask(RegionNumber region, const web::Request& request, Transport::Done done) const {
  if (!is_own(region)) return envoy->send(region, request, true, std::move(done));
  answer_here(request, [envoy = envoy, done = std::move(done)](const Build& build) {
    envoy->post([done, build] {
      web::Response response = build();
      if (response.shared_body) response.body = *std::exchange(response.shared_body, nullptr);
      done({std::move(response)});
    });
  });
}

void Relay::ask_all(const web::Request& request, const Note& note) const {
  for (RegionNumber region = 0; region < plant.region->all.size(); ++region)
    ask(region, request, std::bind_front(note, region));
}

}  // namespace fabric::regions
