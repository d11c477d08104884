#include "app/launch/fault_endpoint.h"

#include "host/runtime/true_clock.h"
#include "web/http/error.h"

namespace fabric::launch {
namespace {

web::Ready refused(int status, std::string_view cause) { return {http::error_response(status, cause)}; }

void inject(runtime::Loop& loop, std::vector<Fault> faults, web::Reply reply) {
  loop.post([&loop, faults = std::move(faults), reply = std::move(reply)](LocalTime) {
    try {
      for (const Fault& fault : faults) loop.faults().add(fault);
      reply(web::Ready{{.body = "{}"}});
    } catch (const std::invalid_argument& error) {
      reply(refused(429, error.what()));
    }
  });
}

}  // namespace

web::Handler with_fault_endpoint(const Plant& plant, runtime::Loop& loop, web::Handler next) {
  return [&plant, &loop, next = std::move(next)](web::Request request, const web::Reply& reply) {
    if (request.target != "/debug/faults") return next(std::move(request), reply);
    if (!plant.allow_faults) return reply(refused(403, "the plant file does not set allow_faults"));
    if (request.method != "POST") return reply(refused(405, "faults are injected with POST"));
    if (request.headers.contains("origin")) return reply(refused(403, "a web page may not inject faults"));
    try {
      inject(loop, parse_faults(plant, request.body, runtime::true_now()), reply);
    } catch (const std::invalid_argument& error) {
      reply(refused(400, error.what()));
    }
  };
}

}  // namespace fabric::launch
