#include "routing/service.h"

namespace fabric::routing {

Service::Service(Io& io, Registry& registry)
    : Requests(io, std::bind_front(&Registry::submit, &registry),
               [&registry](LocalTime now, SalvoRequest&& request, SalvoCallback&& done) {
                 registry.cancel(now, std::move(request), std::move(done));
               }),
      registry_(registry) {}

void Service::look_up(std::string id, SalvoCallback done) const {
  io().post([&registry = registry_, id = std::move(id), done = std::move(done)](LocalTime now) {
    registry.lookup(now, id, done);
  });
}

void Service::read_status(StatusCallback use, std::optional<SalvoKey> sought) const {
  io().post([&registry = registry_, use = std::move(use), sought](LocalTime now) {
    registry.read_status(now, use, sought);
  });
}

void Service::read_status_within(Nanos patience, StatusCallback use) const {
  const auto waiting = std::make_shared<StatusCallback>(std::move(use));
  io().post([&registry = registry_, waiting, patience](LocalTime now) {
    registry.after(now, patience, [&registry, waiting](LocalTime later) {
      if (const auto late = std::exchange(*waiting, nullptr)) late(registry.unconfirmed_status(later));
    });
    registry.read_status(now, [waiting](auto status) {
      if (const auto in_time = std::exchange(*waiting, nullptr)) in_time(std::move(status));
    });
  });
}

void Service::await_reports(std::uint64_t seen, StatusCallback use) const {
  io().post([&registry = registry_, seen, use = std::move(use)](LocalTime now) {
    registry.await_news(now, seen, [&registry, use](LocalTime later, bool /*has_news*/) {
      use(registry.unconfirmed_status(later));
    });
  });
}

void Service::await_status(std::uint64_t seen, StatusCallback use) const {
  io().post([&registry = registry_, seen, use = std::move(use)](LocalTime now) {
    registry.await_news(now, seen, [&registry, use](LocalTime later, bool has_news) {
      has_news ? registry.read_status(later, use) : use(nullptr);
    });
  });
}

void Service::set_lamps(SourceLamps lamps) const {
  io().post(
      [&registry = registry_, lamps = std::move(lamps)](LocalTime now) { registry.set_lamps(now, lamps); });
}

}  // namespace fabric::routing
