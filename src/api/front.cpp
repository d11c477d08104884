#include "api/front.h"

namespace fabric::api {

void Front::with_status(StatusCallback use) const {
  io.post([&registry = registry, use = std::move(use)](LocalTime now) { registry.read_status(now, use); });
}

void Front::show(StatusView view, web::Reply reply) const {
  with_status([names = names, view = std::move(view), reply = std::move(reply)](auto status) {
    reply([names, view, status = std::move(status)] { return view(*status); });
  });
}

void Front::submit(SalvoRequest request, web::Reply reply, WriteResult write) const {
  SalvoCallback done = [names = names, reply = std::move(reply), write](auto result) {
    reply([names, result = std::move(result), write] {
      return write != nullptr ? write(*result, *names) : write_salvo(*result, SalvoVerb::submit, *names);
    });
  };
  io.post([&registry = registry, request = std::move(request), done = std::move(done)](
              LocalTime now) mutable { registry.submit(now, std::move(request), std::move(done)); });
}

}  // namespace fabric::api
