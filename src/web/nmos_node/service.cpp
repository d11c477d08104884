#include "web/nmos_node/service.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/url/parse.hpp>

#include "plant/networks.h"
#include "web/api/router.h"
#include "web/nmos/calls.h"
#include "web/nmos_node/staged_copy.h"

namespace fabric::nmos_node {

namespace asio = boost::asio;

void Service::when_ready(std::function<void()> task) {
  if (mirror_) return task();
  early_.push_back(std::move(task));
  if (early_.size() > 1) return;
  with_.io.post([this](LocalTime) {
    with_.panel.subscribe([this](Update update) {
      asio::post(with_.context, [this, update = std::move(update)] { on_update(update); });
    });
  });
}

void Service::when_current(std::function<void()> task) {
  when_ready(
      [this, task = std::move(task)] { mirror_->current() ? task() : until_current_.push_back(task); });
}

void Service::take_edition(const Plant& edition) {
  with_.resources = with_.resources.of_edition(edition);
  std::vector<std::pair<nmos::Kind, std::string>> gone;
  if (mirror_) gone = mirror_->take_edition(with_.resources);
  for (const OnEdition& listener : std::vector(edition_listeners_)) listener(gone);  // one may add another
}

void Service::on_update(const Update& update) {
  if (update.plant && update.plant.get() != &plant()) take_edition(*update.plant);
  port_senders_ = update.port_senders;
  if (!mirror_) mirror_ = std::make_unique<Mirror>(with_.resources, with_.self);
  for (const End* end : mirror_->apply(update)) {
    if (listener_) listener_(*end);
  }
  const edge::Inputs::Strangers known = std::exchange(strangers_, update.strangers);
  const auto is_new = [&](const auto& stranger) { return std::ranges::count(known, stranger) == 0; };
  if (stranger_listener_ && std::ranges::any_of(strangers_, is_new)) stranger_listener_();
  if (recalled_ && (outlast_activations(*mirror_) || !update.late_starts.empty())) keep_staged();
  for (const auto& task : std::exchange(early_, {})) task();
  if (mirror_->current()) {
    for (const auto& task : std::exchange(until_current_, {})) task();
  }
  wake_waiters();
}

void Service::wake_waiters() {
  for (Waiter& waiter : waiters_) {
    if (waiter.condition()) waiter.timer.cancel();
  }
}

void Service::await(std::function<bool()> condition, Nanos patience, std::function<void()> done) {
  if (condition()) return done();
  const auto waiter =
      waiters_.insert(waiters_.end(), {std::move(condition), asio::steady_timer(with_.context, patience)});
  waiter->timer.async_wait([this, waiter, done = std::move(done)](boost::system::error_code) {
    waiters_.erase(waiter);
    done();
  });
}

// A read that fails may work the next time, so it discards nothing. Text that is damaged stays so.
void Service::recall_staged() {
  if (recalled_) return;
  std::string text;
  try {
    if (with_.staged_file.read) text = with_.staged_file.read();
  } catch (const std::exception& error) {
    throw api::BadRequest(fmt::format("this node cannot read its staged values: {}", error.what()), 503);
  }
  recalled_ = true;
  try {
    restore_staged(*mirror_, text);
  } catch (const std::exception& error) {
    spdlog::error("the file of staged values is damaged: {}", error.what());
  }
  if (outlast_activations(*mirror_)) keep_staged();
}

void Service::keep_staged(std::function<void(const Keeping&)> done) {
  constexpr Nanos kDiskPatience = 10s;
  const auto keeping = std::make_shared<Keeping>();
  const auto written = [this, keeping](const std::string& failure) {
    asio::post(with_.context, [this, keeping, failure] {
      *keeping = {true, failure};
      wake_waiters();
    });
  };
  with_.io.post(
      [this, text = write_staged(*mirror_), written](LocalTime) { with_.panel.keep_staged(text, written); });
  if (done)
    await([keeping] { return keeping->ended; }, kDiskPatience,
          [keeping, done = std::move(done)] { done(*keeping); });
}

SalvoCallback Service::back_here(SalvoCallback done) {
  return [this, done = std::move(done)](std::shared_ptr<const SalvoResult> result) {
    asio::post(with_.context, [done, result = std::move(result)] { done(result); });
  };
}

void Service::submit(Order order, SalvoCallback done) {
  with_.io.post([this, order = std::move(order), done = back_here(std::move(done))](LocalTime now) mutable {
    with_.panel.submit(now, std::move(order), done);
  });
}

void Service::cancel(SalvoRequest request, SalvoCallback done) {
  with_.panel.requests().cancel(std::move(request), back_here(std::move(done)));
}

void Service::note_verdict(FlowId flow, const edge::Identity& sender, edge::PortVerdict verdict) {
  with_.io.post(
      [this, flow, sender, verdict](LocalTime) { with_.panel.note_verdict(flow, sender, verdict); });
}

void Service::call_device(const std::string& url, web::Request request,
                          const std::function<void(http::Result)>& done) {
  const auto parts = boost::urls::parse_uri(url);
  if (!parts || (parts->scheme() != "http" && parts->scheme() != "https"))
    return done({.error = "it is not an http or https address"});
  if (!may_reach(plant(), parts->host_address()))
    return done({.error = "it is outside the plant file's allowed_networks"});
  nmos::send_call(with_.context,
                  {.href = url,
                   .request = std::move(request),
                   .deadline = std::chrono::steady_clock::now() + 2s,
                   .may_follow = nmos::within_networks(plant())},
                  done);
}

std::string failure_of(const http::Result& result) {
  if (!result.response) return result.error;
  return result.response->status / 100 == 2 ? "" : fmt::format("it answered {}", result.response->status);
}

}  // namespace fabric::nmos_node
