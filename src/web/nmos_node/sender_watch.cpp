#include "web/nmos_node/sender_watch.h"

#include <fmt/format.h>

#include <boost/json.hpp>

#include "plant/units.h"

namespace fabric::nmos_node {
namespace {

namespace json = boost::json;

constexpr unsigned kRoundsPerScan = 30;
constexpr std::size_t kChecksPerRound = 16;

std::string text_in(const json::object& object, std::string_view key) {
  const json::value* value = object.if_contains(key);
  return value != nullptr && value->is_string() ? std::string(value->get_string()) : "";
}

std::string group_hint(const json::object& sender) {
  const json::value* tags = sender.if_contains("tags");
  const json::value* hints =
      tags != nullptr && tags->is_object() ? tags->get_object().if_contains(nmos::kGroupHintTag) : nullptr;
  if (hints == nullptr || !hints->is_array() || hints->get_array().empty()) return "";
  const json::string* first = hints->get_array().front().if_string();
  return first != nullptr ? std::string(*first) : "";
}

RegisteredSender read_sender(const json::object& given) {
  RegisteredSender sender{.id = text_in(given, "id"),
                          .version = text_in(given, "version"),
                          .label = text_in(given, "label"),
                          .manifest = text_in(given, "manifest_href")};
  sender.group = sender.id;
  const std::string hint = group_hint(given);
  if (const auto parts = split(hint, ':'); parts.size() > 1) {
    sender.group_name = parts[0];
    sender.role = parts[1];
    sender.group = nmos::name_uuid(text_in(given, "device_id") + sender.group_name);
  }
  return sender;
}

}  // namespace

SenderWatch::SenderWatch(Service& service, std::function<void(const Senders&)> on_round)
    : service_(service), on_round_(std::move(on_round)), timer_(service.surroundings().context) {
  list_replicas();
  service.on_edition([this](const auto& /*gone*/) { list_replicas(); });
}

void SenderWatch::list_replicas() {
  const Surroundings& with = service_.surroundings();
  replicas_.clear();
  for (const ProcessId replica : service_.plant().replicas)
    replicas_.emplace_back(with.context, with.resources.url_of(replica), with.access);
  current_ %= replicas_.size();
}

void SenderWatch::ask() {
  const std::string target =
      fmt::format("/x-nmos/query/v1.3/senders?query.downgrade=v1.0&paging.limit=500&paging.since={}",
                  cursor_.empty() ? "0:0" : cursor_);
  replicas_[current_].send({"GET", target}, [this](const http::Result& result) {
    if (!result.response || result.response->status != 200) {
      current_ = (current_ + 1) % replicas_.size();
      return rest();
    }
    if (read_page(*result.response)) return ask();
    checked_.clear();
    on_round_(senders_);
    if (std::exchange(scan_next_, false) || ++rounds_ == kRoundsPerScan || hurried_) {
      start_scan();
    } else {
      check(std::min(checked_.size(), kChecksPerRound));
    }
    std::exchange(hurried_, false) ? ask() : rest();
  });
}

// Returns whether more may follow.
bool SenderWatch::read_page(const web::Response& page) {
  json::error_code error;
  const json::value list = json::parse(page.body, error);
  const auto until = page.headers.find("x-paging-until");
  if (!list.is_array() || list.get_array().empty() || until == page.headers.end()) return false;
  for (const json::value& each : list.get_array()) {
    if (!each.is_object() || !text_in(each.get_object(), "transport").starts_with("urn:x-nmos:transport:rtp"))
      continue;
    const RegisteredSender sender = read_sender(each.get_object());
    if (service_.mirror().flow_of(sender.id) == kNoFlow) senders_[sender.id] = sender;
  }
  return std::exchange(cursor_, until->second) != until->second;
}

// One by one. If there are many, they take turns.
void SenderWatch::check(std::size_t left) {
  if (left == 0 || checked_.empty()) return;
  const auto next = checked_.upper_bound(checked_last_);
  checked_last_ = next != checked_.end() ? *next : *checked_.begin();
  const std::string target = fmt::format("/x-nmos/query/v1.3/senders/{}?query.downgrade=v1.0", checked_last_);
  replicas_[current_].send({"GET", target}, [this, left](const http::Result& result) {
    if (!result.response) return;
    if (result.response->status == 404) one_has_gone_ = true;
    if (result.response->status == 200) check(left - 1);
  });
}

void SenderWatch::start_scan() {
  rounds_ = 0;
  senders_.clear();
  cursor_.clear();
}

void SenderWatch::rest() {
  timer_.expires_after(1s);
  timer_.async_wait([this](boost::system::error_code error) {
    if (error) return;
    if (std::exchange(one_has_gone_, false)) start_scan();
    ask();
  });
}

}  // namespace fabric::nmos_node
