#include "web/nmos_node/sender_watch.h"

#include <fmt/format.h>

#include <boost/json.hpp>

#include "node/edge/times.h"
#include "plant/units.h"
#include "web/nmos/web.h"
#include "web/nmos_node/timing.h"

namespace fabric::nmos_node {
namespace {

namespace json = boost::json;

constexpr unsigned kRoundsPerScan = 30;
constexpr Nanos kBeforeAskingAnother = edge::kLongestLookUp / 5;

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
  json::error_code absent;
  const json::value* subscription = given.if_contains("subscription");
  const json::value* active =
      subscription != nullptr ? subscription->find_pointer("/active", absent) : nullptr;
  sender.active = active == nullptr || *active != false;
  sender.group = sender.id;
  const std::string hint = group_hint(given);
  if (const auto parts = split(hint, ':'); parts.size() > 1) {
    sender.group_name = parts[0];
    sender.role = parts[1];
    sender.group = nmos::name_uuid(text_in(given, "device_id") + sender.group_name);
  }
  return sender;
}

std::optional<std::uint64_t> epoch_of(const http::Result& result) {
  if (!result.response || result.response->status != 200) return std::nullopt;
  const auto header = result.response->headers.find(nmos::kEpochHeader);
  if (header == result.response->headers.end()) return std::nullopt;
  return std::strtoull(header->second.c_str(), nullptr, 10);
}

}  // namespace

SenderWatch::SenderWatch(Service& service, std::function<void(const Senders&)> on_round)
    : service_(service), on_round_(std::move(on_round)), timer_(service.surroundings().context) {
  list_replicas();
  service.on_edition([this](const auto& /*gone*/) { list_replicas(); });
  service.on_stranger([this] { look_up(); });
}

void SenderWatch::list_replicas() {
  const Surroundings& with = service_.surroundings();
  replicas_.clear();
  if (service_.plant().processes[with.self].dials) return;  // at a replica's address it might find a stranger
  for (const ProcessId replica : service_.plant().replicas)
    replicas_.emplace_back(with.context, with.resources.url_of(replica), with.access);
}

void SenderWatch::ask() { ask_another(std::make_shared<Question>()); }

// A sender that waits for a verdict plays without one after a second, so a replica that hangs is not waited
// for.
void SenderWatch::ask_another(const std::shared_ptr<Question>& question) {
  if (question->answered || question->asked >= replicas_.size()) return;
  const std::size_t replica = (current_ + question->asked++) % replicas_.size();
  timer_.expires_after(kBeforeAskingAnother);
  timer_.async_wait([this, question](boost::system::error_code error) {
    if (!error) ask_another(question);
  });
  const std::string target =
      fmt::format("/x-nmos/query/v1.3/senders?query.downgrade=v1.0&paging.limit=500&paging.since={}",
                  cursor_.empty() ? "0:0" : cursor_);
  replicas_[replica].send({"GET", target}, [this, question, replica](const http::Result& result) {
    if (question->answered) return;
    // Just after a restore, a replica can be behind the node or ahead of it. Its senders then say nothing of
    // the node's inputs.
    const std::optional<std::uint64_t> epoch = epoch_of(result);
    const Era own = service_.mirror().era();
    if (result.response && epoch && (own.lineage == 0 || own.epoch == *epoch)) {
      question->answered = true;
      current_ = replica;
      return take_answer(*result.response, *epoch);
    }
    ++question->failed;
    ask_another(question);
    if (question->failed < question->asked) return;
    question->answered = true;
    rest(service_.strangers().empty() ? timing::kBetweenSenderRounds : kBeforeAskingAnother);
  });
}

void SenderWatch::take_answer(const web::Response& page, std::uint64_t epoch) {
  if (std::exchange(epoch_, epoch) != epoch && !cursor_.empty()) {
    start_scan();
    return ask();
  }
  if (read_page(page)) return ask();
  on_round_(senders_);
  scan_next_ = ++rounds_ >= kRoundsPerScan || scan_next_ || hurried_;
  rest(std::exchange(hurried_, false) ? timing::kBetweenLookUps : timing::kBetweenSenderRounds);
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

void SenderWatch::look_up() {
  if (!resting_) return scan_now();
  if (std::exchange(scan_next_, true) &&
      timer_.expiry() - std::chrono::steady_clock::now() <= timing::kBetweenLookUps)
    return;
  rest(timing::kBetweenLookUps);
}

void SenderWatch::start_scan() {
  rounds_ = 0;
  senders_.clear();
  cursor_.clear();
  strangers_ = service_.strangers();
}

void SenderWatch::rest(Nanos time) {
  resting_ = true;
  timer_.expires_after(time);
  timer_.async_wait([this](boost::system::error_code error) {
    if (error || !std::exchange(resting_, false)) return;
    if (std::exchange(scan_next_, false)) start_scan();
    ask();
  });
}

}  // namespace fabric::nmos_node
