#include "nmos_node/registrar.h"

#include <spdlog/spdlog.h>

#include <boost/json.hpp>

namespace fabric::nmos_node {
namespace {

using nmos::Kind;

constexpr Nanos kHeartbeat = 5s;
constexpr auto kTimeout = 3s;
constexpr Nanos kBackOff = 2s;  // once every registry has failed
constexpr std::string_view kRoot = "/x-nmos/registration/v1.3";

}  // namespace

Registrar::Registrar(Service& service) : service_(service), timer_(service.surroundings().context) {
  for (const std::string& url : service.plant().nmos_registries)
    registries_.emplace_back(service.surroundings().context, url);
}

void Registrar::start() {
  service_.on_change([this](const End& end) {
    changed_.insert(&end);
    if (registered_ && !sending_) send_next(200);
  });
  register_node();
}

void Registrar::call(web::Request request, Step next) {
  request.target.insert(0, kRoot);
  const auto on_result = [this, next, round = round_](const http::Result& result) {
    if (round != round_) return;
    if (!result.response || result.response->status >= 500) return fail_over();
    failures_ = 0;
    (this->*next)(result.response->status);
  };
  registries_[current_].send(std::move(request), on_result, kTimeout);
}

void Registrar::post(Kind kind, boost::json::object resource, Step next) {
  const boost::json::object body{{"type", nmos::singular(kind)}, {"data", std::move(resource)}};
  call({"POST", "/resource", boost::json::serialize(body), {{"content-type", "application/json"}}}, next);
}

void Registrar::register_node() {
  ++round_;
  registered_ = sending_ = false;
  service_.mirror().each_resource(Kind::node,
                                  [&](auto node) { post(Kind::node, std::move(node), &Registrar::on_node); });
}

void Registrar::on_node(int status) {
  const Mirror& mirror = service_.mirror();
  if (status == 200 && !std::exchange(deleted_, true))
    return call({"DELETE", "/resource/nodes/" + mirror.resources().node_id(mirror.self())},
                &Registrar::on_deleted);
  if (status / 100 != 2) {
    spdlog::warn("the NMOS registry {} refuses this node with {}", service_.plant().nmos_registries[current_],
                 status);
    current_ = (current_ + 1) % registries_.size();
    return after(kHeartbeat, &Registrar::register_node);
  }
  registered_ = true;
  deleted_ = false;
  fixed_.clear();
  for (const Kind kind : {Kind::device, Kind::source, Kind::flow})
    mirror.each_resource(kind, [&](auto resource) { fixed_.emplace_back(kind, std::move(resource)); });
  for (const End& end : service_.mirror().ends()) changed_.insert(&end);
  beat();
  send_next(status);
}

void Registrar::on_deleted(int /*status*/) { register_node(); }

// Whatever was on its way has had this answer.
void Registrar::send_next(int status) {
  if (status / 100 != 2) spdlog::warn("the NMOS registry refuses a resource with {}", status);
  if (sending_ && on_its_way_ == nullptr) fixed_.pop_front();
  on_its_way_ = nullptr;
  sending_ = !fixed_.empty() || !changed_.empty();
  if (!fixed_.empty()) return post(fixed_.front().first, fixed_.front().second, &Registrar::send_next);
  if (changed_.empty()) return;
  on_its_way_ = changed_.extract(changed_.begin()).value();
  post(on_its_way_->kind, service_.mirror().resource(*on_its_way_), &Registrar::send_next);
}

void Registrar::beat() {
  const Mirror& mirror = service_.mirror();
  after(kHeartbeat, &Registrar::beat);
  call({"POST", "/health/nodes/" + mirror.resources().node_id(mirror.self())}, &Registrar::on_beat);
}

void Registrar::on_beat(int status) {
  if (status != 200) return register_node();
  if (!sending_) send_next(status);
}

// The next registry may share this one's store, so a heartbeat goes first.
void Registrar::fail_over() {
  ++round_;
  sending_ = false;
  if (on_its_way_ != nullptr) changed_.insert(std::exchange(on_its_way_, nullptr));
  current_ = (current_ + 1) % registries_.size();
  after(++failures_ % registries_.size() == 0 ? kBackOff : 0ns,
        registered_ ? &Registrar::beat : &Registrar::register_node);
}

void Registrar::after(Nanos time, void (Registrar::*step)()) {
  timer_.expires_after(time);
  timer_.async_wait([this, step, round = round_](boost::system::error_code error) {
    if (!error && round == round_) (this->*step)();
  });
}

}  // namespace fabric::nmos_node
