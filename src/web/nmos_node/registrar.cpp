#include "web/nmos_node/registrar.h"

#include <spdlog/spdlog.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/json.hpp>

#include "web/nmos/discovery.h"
#include "web/nmos_node/timing.h"

namespace fabric::nmos_node {
namespace {

using nmos::Kind;

constexpr int kRepeats = 4;  // heartbeats, which outlast a lease
constexpr std::string_view kRoot = "/x-nmos/registration/v1.3";

}  // namespace

Registrar::Registrar(Service& service) : service_(service), timer_(service.surroundings().context) {}

void Registrar::start() {
  service_.on_change(std::bind_front(&Registrar::on_change, this));
  service_.on_edition([this](const auto& gone) {
    has_changed_ = true;
    removed_.insert(removed_.end(), gone.begin(), gone.end());
    if (!registered_) return;
    gone_.insert(gone_.end(), gone.begin(), gone.end());
    outdated_ = true;
    for (const End& end : service_.mirror().ends()) {
      if (end.removed) {
        versions_.erase(&end);
      } else if (!versions_.contains(&end)) {
        newcomers_.insert(&end);
        repeats_ = kRepeats;
      }
    }
    if (!sending_ && is_attached()) send_next(200);
  });
  on_found({});
  if (!service_.plant().dns_sd.browse) return;
  browser_ = dns_sd::browse(nmos::kRegistrationService, [this](std::vector<dns_sd::Service> found) {
    boost::asio::post(service_.surroundings().context, [this, found = std::move(found)] {
      on_found(nmos::usable_registries(service_.mirror().resources(), service_.mirror().self(), found));
    });
  });
}

void Registrar::on_change(const End& end) {
  changed_.insert(&end);
  has_changed_ = has_changed_ || !registered_with_.empty();
  if (!registered_) return;
  // A version goes back in a change that is about to remove it, or in a restore that knew nothing of it. A
  // registry takes that only as a new resource.
  if (end.version < versions_[&end]) {
    versions_.erase(&end);
    gone_.emplace_back(end.kind, end.id);
  }
  if (const auto listed = std::exchange(pictures_[&end], end.picture.order());
      listed != end.picture.order()) {
    const nmos::Resources& resources = service_.mirror().resources();
    if (end.picture.order() < listed) gone_.emplace_back(Kind::flow, resources.flow_id(end.flow));
    fixed_.emplace_back(Kind::flow, resources.flow(end.flow, end.picture));
  }
  if (!sending_ && is_attached()) send_next(200);
}

// A registry that works is kept, even when a better one turns up.
void Registrar::on_found(const std::vector<std::string>& urls) {
  registries_ = service_.plant().nmos_registries;
  registries_.insert(registries_.end(), urls.begin(), urls.end());
  if (url_.empty()) move_on(0ns);
}

void Registrar::call(web::Request request, Step next) {
  request.target.insert(0, kRoot);
  const auto on_result = [this, next, round = round_](const http::Result& result) {
    if (round != round_) return;
    if (!result.response || result.response->status >= 500) return fail_over();
    failures_ = 0;
    (this->*next)(result.response->status);
  };
  if (client_) client_->send(std::move(request), on_result, timing::kRegistryPatience);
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
    spdlog::warn("the NMOS registry {} refuses this node with {}", url_, status);
    return move_on(timing::kNmosHeartbeat);
  }
  registered_ = true;
  deleted_ = false;
  used_several_ = used_several_ || (!registered_with_.empty() && registered_with_ != url_);
  half_told_.erase(url_);
  told_ = registered_with_ = url_;
  outdated_ = false;
  fixed_.clear();
  versions_.clear();
  gone_.clear();
  list_all(Kind::device);
  beat();
  send_next(status);
}

void Registrar::list(Kind kind) {
  if (kind == Kind::device) listed_cut_ = service_.mirror().last_audio_cut();
  service_.mirror().each_resource(kind,
                                  [&](auto resource) { fixed_.emplace_back(kind, std::move(resource)); });
}

void Registrar::list_all(Kind from) {
  for (const Kind kind : {Kind::node, Kind::device, Kind::source, Kind::flow}) {
    if (kind >= from) list(kind);
  }
  for (const End& end : service_.mirror().ends()) {
    changed_.insert(&end);
    pictures_[&end] = end.picture.order();
  }
}

// What has moved here keeps its ids, and its old node may delete those after this one has sent them.
void Registrar::list_newcomers() {
  const nmos::Resources& resources = service_.mirror().resources();
  std::erase_if(newcomers_, [](const End* end) { return end->removed; });
  for (const End* end : newcomers_) {
    changed_.insert(end);
    if (!end->is_sender()) continue;
    fixed_.emplace_back(Kind::source, resources.source(end->flow, {}));
    fixed_.emplace_back(Kind::flow, resources.flow(end->flow, end->picture));
  }
}

void Registrar::on_gone(int /*status*/) {
  gone_.pop_front();
  sending_ = false;
  send_next(200);
}

void Registrar::on_deleted(int /*status*/) { register_node(); }

// Whatever was on its way has had this answer.
void Registrar::send_next(int status) {
  if (status / 100 != 2) spdlog::warn("the NMOS registry refuses a resource with {}", status);
  if (status / 100 != 2 && registered_with_ != url_)
    return register_node();  // as for a version that is older
  if (sending_ && on_its_way_ == nullptr) fixed_.pop_front();
  on_its_way_ = nullptr;
  if (std::exchange(outdated_, false)) {
    fixed_.clear();
    list_all(Kind::node);
  }
  std::erase_if(changed_, [](const End* end) { return end->removed; });
  if (changed_.empty() && fixed_.empty() && listed_cut_ != service_.mirror().last_audio_cut())
    list(Kind::device);
  sending_ = !gone_.empty() || !fixed_.empty() || !changed_.empty();
  if (!gone_.empty()) {
    const auto& [kind, id] = gone_.front();
    return call({"DELETE", fmt::format("/resource/{}/{}", nmos::plural(kind), id)}, &Registrar::on_gone);
  }
  if (!fixed_.empty()) return post(fixed_.front().first, fixed_.front().second, &Registrar::send_next);
  if (changed_.empty()) return;
  on_its_way_ = changed_.extract(changed_.begin()).value();
  versions_[on_its_way_] = on_its_way_->version;
  post(on_its_way_->kind, service_.mirror().resource(*on_its_way_), &Registrar::send_next);
}

void Registrar::beat() {
  const Mirror& mirror = service_.mirror();
  after(timing::kNmosHeartbeat, &Registrar::beat);
  call({"POST", "/health/nodes/" + mirror.resources().node_id(mirror.self())}, &Registrar::on_beat);
}

// A registry that knows the node shares the last one's store, and IS-04 wants it sent nothing. But it may
// hold what it was told before some change, if the node has used several stores, or in its last run.
// Or the node left it before it had been sent everything.
bool Registrar::may_be_stale() const {
  return half_told_.contains(url_) || (used_several_ && has_changed_) ||
         std::chrono::steady_clock::now() - started_ < timing::kUsualLease;
}

void Registrar::on_beat(int status) {
  if (status != 200) return register_node();
  if (std::exchange(told_, url_) != url_ && may_be_stale()) {
    half_told_.erase(url_);
    gone_ = removed_;
    fixed_.clear();
    list_all(Kind::node);
    repeats_ = kRepeats;
  } else if (repeats_ > 0 && !sending_) {
    --repeats_;
    list_newcomers();
  }
  if (!sending_) send_next(status);
}

void Registrar::fail_over() {
  move_on(++failures_ % std::max<std::size_t>(registries_.size(), 1) == 0 ? timing::kBackOff : 0ns);
}

// The next registry may share this one's store, so a heartbeat goes first.
void Registrar::move_on(Nanos pause) {
  ++round_;
  if (std::exchange(sending_, false)) half_told_.insert(url_);
  if (on_its_way_ != nullptr) changed_.insert(std::exchange(on_its_way_, nullptr));
  url_.clear();
  client_.reset();
  if (registries_.empty()) return;
  const auto is_tried = [this](const std::string& url) { return tried_.contains(url); };
  if (std::ranges::all_of(registries_, is_tried)) tried_.clear();
  url_ = *std::ranges::find_if_not(registries_, is_tried);
  tried_.insert(url_);
  client_.emplace(service_.surroundings().context, url_, http::kStranger);
  after(pause, registered_ ? &Registrar::beat : &Registrar::register_node);
}

void Registrar::after(Nanos time, void (Registrar::*step)()) {
  timer_.expires_after(time);
  timer_.async_wait([this, step, round = round_](boost::system::error_code error) {
    if (!error && round == round_) (this->*step)();
  });
}

}  // namespace fabric::nmos_node
