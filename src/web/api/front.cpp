#include "web/api/front.h"

#include "control/digest.h"

namespace fabric::api {
namespace {

// For a reader with the names of an earlier edition: it confirms nothing, and holds no id that is new to
// them.
std::shared_ptr<const StatusSnapshot> overtaken(const Plant& plant, const StatusSnapshot& status) {
  StatusSnapshot::Contents contents = status.contents();
  contents.confirmed = false;
  contents.overtaken = true;
  contents.timelines = {};
  contents.records = {};
  contents.observations = {};
  const auto nothing = std::make_shared<const Observation>();
  while (contents.observations.size() < plant.destinations.size()) contents.observations.push_back(nothing);
  return std::make_shared<const StatusSnapshot>(plant, std::move(contents));
}

SalvoCallback answering(std::shared_ptr<const Names> names, web::Reply reply, Front::WriteResult write) {
  return reply_with(std::move(reply), [names = std::move(names), write](const SalvoResult& result) {
    return write != nullptr ? write(result, *names) : write_salvo(result, SalvoVerb::submit, *names);
  });
}

}  // namespace

StatusCallback Front::for_this_edition(StatusCallback use) const {
  return [names = names, use = std::move(use)](std::shared_ptr<const StatusSnapshot> status) {
    use(status->plant().edition.number() == names->plant().edition.number()
            ? std::move(status)
            : overtaken(names->plant(), *status));
  };
}

void Front::with_status(StatusCallback use, std::optional<SalvoKey> sought) const {
  service.read_status(for_this_edition(std::move(use)), sought);
}

void Front::with_status_within(Nanos patience, StatusCallback use) const {
  service.read_status_within(patience, for_this_edition(std::move(use)));
}

void Front::with_whole_status(StatusCallback use) const {
  with_status([front = *this, use = std::move(use)](std::shared_ptr<const StatusSnapshot> status) {
    const Nanos wait = status->confirmed() ? front.registry.time_to_hear_all() : 0ns;
    if (wait == 0ns) return use(std::move(status));
    front.io.post(
        [=](LocalTime now) { front.registry.after(now, wait, [=](LocalTime) { front.with_status(use); }); });
  });
}

web::Reply Front::expecting(const SalvoRequest& request, web::Reply reply) const {
  const SalvoKey key = digest(request.id);
  io.post([&registry = registry, key](LocalTime now) { registry.expect(now, key); });
  return [&io = io, &registry = registry, key, reply = std::move(reply)](auto response) {
    io.post([&registry, key](LocalTime) { registry.stop_expecting(key); });
    reply(std::move(response));
  };
}

void Front::add(Router& router, Endpoint endpoint, Act act) const {
  router.add(std::move(endpoint),
             [front = *this, act = std::move(act)](const Call& call, const web::Reply& reply) {
               try {
                 act(front, call, reply);
               } catch (const NotInPlant& error) {
                 front.show(std::bind_front(not_in_plant, error), reply);
               }
             });
}

void Front::show(StatusView view, web::Reply reply, std::optional<SalvoKey> sought) const {
  with_status(
      [names = names, view = std::move(view), reply = std::move(reply)](auto status) {
        reply([names, view, status = std::move(status)] { return view(*status); });
      },
      sought);
}

void Front::unless_resent(const SalvoRequest& request, const web::Reply& reply,
                          const std::function<void()>& act) const try {
  act();
} catch (const NotInPlant& error) {
  const SalvoCallback on_found = [front = *this, request, reply,
                                  error](const std::shared_ptr<const SalvoResult>& found) {
    if (found->outcome == Outcome::accepted || found->outcome == Outcome::rejected)
      return front.submit(request, reply);
    const bool in_doubt = found->outcome == Outcome::unknown;
    front.show(std::bind_front(not_in_plant, error), reply,
               in_doubt ? std::optional(digest(request.id)) : std::nullopt);
  };
  // A sending that is still at another process will be refused for the same name.
  io.post([&registry = registry, id = request.id, on_found](LocalTime now) {
    registry.find_stored(now, id, on_found);
  });
}

void Front::submit(SalvoRequest request, web::Reply reply, WriteResult write) const {
  service.submit(std::move(request), answering(names, std::move(reply), write));
}

void Front::submit_now(SalvoRequest request, web::Reply reply, WriteResult write) const {
  service.submit_now(std::move(request), answering(names, std::move(reply), write));
}

SalvoCallback reply_with(web::Reply reply, std::function<web::Response(const SalvoResult&)> write) {
  return [reply = std::move(reply), write = std::move(write)](std::shared_ptr<const SalvoResult> result) {
    if (!result->stale) return reply([write, result = std::move(result)] { return write(*result); });
    web::Response response = write(*result);
    response.again = true;
    reply(web::Ready{std::move(response)});
  };
}

}  // namespace fabric::api
