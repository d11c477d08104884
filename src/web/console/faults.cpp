// The demo's faults. Each ends by itself, so no button can leave the plant broken.
#include <boost/asio/steady_timer.hpp>
#include <boost/json/serialize.hpp>

#include "host/faults/fault.h"
#include "host/runtime/true_clock.h"
#include "web/api/json_text.h"
#include "web/console/crash.h"
#include "web/console/endpoints.h"
#include "web/console/timing.h"
#include "web/http/error.h"

namespace fabric::console {
namespace {

constexpr Nanos kClockStep = 1ms;

web::Ready under_way() {
  api::JsonText json;
  return {json.open('{').key("seconds").number(kFaultLife / 1s).close('}').finish()};
}

void inject(const Site& site, Peers& peers, Fault fault, const web::Reply& reply) {
  fault.start = runtime::true_now();
  fault.end = fault.start + kFaultLife;
  const std::string body = boost::json::serialize(to_json(site.plant, fault));
  Peers::Questions questions;
  for (ProcessId id = 0; id < site.plant.processes.size(); ++id) {
    questions.push_back({id, {"POST", "/debug/faults", body}});
  }
  peers.ask(std::move(questions), timing::kTimeToInject,
            [reply, target = fault.targets[0]](const Peers::Answers& answers) {
              reply(answers[target]
                        ? under_way()
                        : web::Ready{http::error_response(502, "the process did not take the fault")});
            });
}

}  // namespace

void add_faults(api::Router& router, const Site& site, Peers& peers) {
  const auto add = [&](api::Endpoint endpoint, const api::Action& action) {
    router.add(std::move(endpoint), [&site, action](const api::Call& call, const web::Reply& reply) {
      if (!site.plant.allow_faults) throw api::BadRequest("the plant file does not set allow_faults", 403);
      action(call, reply);
    });
  };
  add({"POST", "/console/faults/cut", {"link"}}, [&](const api::Call& call, const web::Reply& reply) {
    const Link& link = site.plant.links[read_id(call, "link", site.plant.links.size())];
    inject(site, peers, {.kind = FaultKind::link_cut, .targets = {link.a}, .peers = {link.b}}, reply);
  });
  add({"POST", "/console/faults/step", {"process"}}, [&](const api::Call& call, const web::Reply& reply) {
    const ProcessId process = read_id(call, "process", site.plant.processes.size());
    inject(site, peers, {.kind = FaultKind::clock_step, .targets = {process}, .amount = kClockStep}, reply);
  });
  add({"POST", "/console/faults/kill"}, [&](const api::Call&, const web::Reply& reply) {
    reply(under_way());
    // After the reply has had time to leave.
    const auto timer = std::make_shared<boost::asio::steady_timer>(site.context, 20ms);
    timer->async_wait(
        [timer, &io = site.io](boost::system::error_code) { io.post([](LocalTime) { crash(); }); });
  });
}

}  // namespace fabric::console
