#include "registry/diagnosis/drain.h"

#include "plant/names.h"
#include "plant/region.h"
#include "registry/planning/context.h"
#include "web/api/front.h"
#include "web/api/known.h"
#include "web/api/timing.h"
#include "web/api/words.h"
#include "web/http/error.h"

namespace fabric::api {
namespace {

constexpr std::string_view kKeys[] = {"id"};

using Judged = std::function<void(const StatusSnapshot&, const diagnosis::Harm&)>;

// Finding the harm takes too long for the machine's thread.
struct DrainCase {
  std::shared_ptr<const StatusSnapshot> status;
  std::function<diagnosis::Harm()> find_harm;
};

ProcessId process_in(const Call& call, const Plant& plant) {
  const ProcessId process = process_named(plant, call.arguments.at("name"));
  if (plant.processes[process].remote)
    throw BadRequest("it is in the region " + quote(region_of(plant, process)) + ", so ask that", 404);
  return process;
}

void with_case(const Front& front, ProcessId process, const web::Reply& reply,
               const std::function<void(const DrainCase&)>& then) {
  front.with_whole_status([front, process, reply, then](auto status) {
    if (status->contents().overtaken) {
      web::Response stale = http::error_response(503, "the plant has just been changed; ask again");
      stale.again = true;
      return reply(web::Ready{std::move(stale)});
    }
    if (auto refusal = unless_known(*status)) return reply(web::Ready{std::move(*refusal)});
    const Plant& plant = front.names->plant();
    const std::string sending = front.sender_on_air == nullptr
                                    ? ""
                                    : front.sender_on_air(plant, plant.processes[process].flows,
                                                          front.registry.settings(process), status->time());
    then({status, [names = front.names, process, status, sending, annals = front.registry.annals()] {
            const auto links_up = annals.values_at(registry::Topic::link, PlantTime::max());
            diagnosis::Harm harm = diagnosis::judge_drain(names->plant(), *status, links_up, process);
            if (harm.objection.empty()) harm.objection = sending;
            return harm;
          }});
  });
}

void judge(const Front& front, ProcessId process, const web::Reply& reply, const Judged& then) {
  with_case(front, process, reply, [post = front.in_background, then](const DrainCase& asked) {
    post([=] { then(*asked.status, asked.find_harm()); });
  });
}

web::Response write_case(ProcessId process, const DrainCase& asked) {
  const diagnosis::Harm harm = asked.find_harm();
  JsonText json;
  json.open('{').key("drain").plain(word(asked.status->process(process).drain));
  json.key("possible").flag(harm.objection.empty());
  if (!harm.objection.empty()) json.key("reason").text(harm.objection);
  json.key("unprotected").number(static_cast<std::int64_t>(harm.unprotected));
  return finish(json.close('}'), *asked.status);
}

// It is judged among the other queries. On the thread of changes and events, a viewer could hold those up.
void show(const Front& front, const Call& call, const web::Reply& reply) {
  const ProcessId process = process_in(call, front.names->plant());
  with_case(front, process, reply,
            [=](const DrainCase& asked) { reply([=] { return write_case(process, asked); }); });
}

// While the drain waited to be judged. The time may have been set back, and the replica may have been behind.
bool is_undrained_since(const StatusSnapshot& status, std::string_view process, PlantTime since,
                        Revision known) {
  const auto& records = status.contents().records;
  for (std::size_t at = records.first(); at < records.end(); ++at) {
    const SalvoResult& each = records[at]->result;
    if (each.verb == Verb::undrain && each.subject == process && each.asked > since &&
        records[at]->entry > known)
      return true;
  }
  return false;
}

// A refusal goes through the log too, so that its id is decided once.
void drain(const Front& front, const Call& call, const web::Reply& reply) {
  SalvoRequest request = read_body(call, *front.names, ask::Drain{call.arguments.at("name")}, kKeys).request;
  const auto submit = [front, request](const registry::Context& context, const web::Reply& answer) -> Judged {
    const auto dated = context.knows_time() ? std::optional(context.earliest_time()) : std::nullopt;
    return [=, came = context.steady(), known = context.state.revision()](const StatusSnapshot& status,
                                                                          const diagnosis::Harm& harm) {
      SalvoRequest judged = request;
      auto& intent = std::get<ask::Drain>(judged.intent);
      const PlantTime asked = dated.value_or(status.time() - (status.contents().taken - came));
      intent.judged = {status.revision(), is_undrained_since(status, intent.process, asked, known)
                                              ? "it was undrained after this was asked for"
                                              : harm.objection};
      front.submit(std::move(judged), answer);
    };
  };
  front.unless_resent(request, reply, [&] {
    const ProcessId process = process_in(call, front.names->plant());
    front.io.post([=, answer = front.expecting(request, reply)](LocalTime now) {
      const Judged then = submit(front.registry.wake(now), answer);
      if (front.names->plant().processes[process].role != Role::router)
        return judge(front, process, answer, then);
      front.registry.after(now, timing::kTimeToNotice,
                           [=](LocalTime) { judge(front, process, answer, then); });
    });
  });
}

void undrain(const Front& front, const Call& call, const web::Reply& reply) {
  SalvoRequest request =
      read_body(call, *front.names, ask::Undrain{call.arguments.at("name")}, kKeys).request;
  front.unless_resent(request, reply, [&] {
    process_in(call, front.names->plant());
    front.submit(request, reply);
  });
}

}  // namespace

void add_drain_routes(Router& router, const Front& front) {
  front.add(router, {"GET", "/api/v1/nodes/{name}/drain"}, show);
  front.add(router, {"POST", "/api/v1/nodes/{name}/drain"}, drain);
  front.add(router, {"POST", "/api/v1/nodes/{name}/undrain"}, undrain);
}

}  // namespace fabric::api
