#include "lab/drill/clients.h"

#include <spdlog/spdlog.h>

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <boost/url/encode.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>

#include "control/hedging.h"
#include "host/faults/json_fields.h"
#include "lab/judge/grid.h"

namespace fabric::lab {
namespace {

constexpr Nanos kNodePoll = 250ms;
constexpr Nanos kWaitForRouter = 5s;  // longer than the search keeps one down
constexpr std::size_t kMostAttempts = 6;
constexpr std::size_t kMostOpenLookups = 8;  // at each replica

bool confirmed(const web::Response& response) {
  const auto header = response.headers.find("fabric-confirmed");
  return header != response.headers.end() && header->second == "true";
}

std::string saved_path(std::string_view name) {
  return "/api/v1/saved/" + boost::urls::encode(name, boost::urls::unreserved_chars);
}

// A salvo with "saved" is fired by its id as a name. The judge is shown the routes that it stands for.
web::Request as_sent(web::Request request) {
  if (request.target != "/api/v1/salvos" || request.body.find(R"("saved":true)") == std::string::npos)
    return request;
  boost::json::object body = parse_json(request.body).as_object();
  body.erase("saved");
  body.erase("routes");
  body.emplace("require", "any");
  request.target = saved_path(body.at("id").as_string()) + "/fire";
  request.body = serialize(body);
  return request;
}

}  // namespace

web::Request save_salvo(const std::string& name, const boost::json::value& routes) {
  return {"PUT", saved_path(name),
          serialize(boost::json::object{{"id", "save-" + name}, {"routes", routes}})};
}

web::Request salvo_request(const std::string& method, const std::string& id) {
  return {method, "/api/v1/salvos/" + boost::urls::encode(id, boost::urls::unreserved_chars)};
}

web::Request post_salvo(std::string body) { return {"POST", "/api/v1/salvos", std::move(body)}; }

std::string outcome_of(const std::optional<web::Response>& response) {
  if (!response) return "unknown";
  boost::json::error_code error;
  const auto reply = boost::json::parse(response->body, error);
  const auto* outcome = reply.find_pointer("/outcome", error);
  if (outcome != nullptr && outcome->is_string()) return std::string{outcome->get_string()};
  return response->status < 500 ? "rejected" : "unknown";
}

struct Clients::ForwardedRequest {
  ProcessId home = 0;
  ProcessId desk = 0;
  web::Request request;
  TrueTime due;
  OnResponse done;
  std::size_t attempts = 0;
  std::size_t open = 0;
  TrueTime next_ask;  // unless there is word of the last sending before then
  bool ended = false;

  bool may_go_on_from(std::size_t attempt) const {
    return !ended && attempts == attempt && attempt < kMostAttempts;
  }
};

Clients::Clients(const Plant& plant, std::uint64_t seed, Harness& harness, Judge& judge, AnswerCheck* history,
                 Nanos patience, std::size_t asks_at_once)
    : plant_(plant),
      seed_(seed),
      harness_(harness),
      judge_(judge),
      history_(history),
      patience_(patience),
      asks_at_once_(std::min(asks_at_once, plant.replicas.size())),
      silent_(plant.processes.size()),
      leader_(plant.replicas.at(0)) {
  for (const ProcessId replica : plant.replicas) {
    const auto& ports = plant.processes[replica].ports;
    desks_[replica] = ports.empty() ? replica : ports.front().peer;
    for (const ProcessId end : {replica, desks_[replica]}) paths_.try_emplace(end, plant, end, seed);
  }
}

void Clients::add_fault(const Fault& fault) {
  for (auto& [end, path] : paths_) path.add(fault);
  faults_.push_back(fault);
}

void Clients::record(ProcessId via, const web::Request& request, TrueTime due,
                     const std::optional<web::Response>& response, std::optional<ProcessId> far_desk) {
  Exchange exchange{request.method, request.target, request.body, via, due, harness_.now()};
  exchange.far_desk = far_desk;
  if (response) {
    exchange.status = response->status;
    exchange.reply = response->body;
  }
  spdlog::debug("{:.4f} to {:.4f} s: {} {} {} {} -> {} {}", to_seconds(due - begin_),
                to_seconds(exchange.answered - begin_), plant_.processes[via].name, request.method,
                request.target, request.body, exchange.status, exchange.reply);
  if (history_ != nullptr) history_->record(exchange, response && confirmed(*response));
  harness_.aside([&judge = judge_, exchange = std::move(exchange)] { judge.record(exchange); });
}

void Clients::ask(ProcessId via, web::Request request, TrueTime due, OnResponse done) {
  ++waiting_;
  if (!request.body.empty()) request.headers["content-type"] = "application/json";
  harness_.request(via, as_sent(request),
                   [=, this, done = std::move(done)](std::optional<web::Response> response) {
                     --waiting_;
                     record(via, request, due, response);
                     if (done) done(std::move(response));
                   });
}

void Clients::operate(ProcessId home, web::Request request, TrueTime due, OnResponse done) {
  operate_from(desks_.at(home), home, std::move(request), due, std::move(done));
}

void Clients::operate_once_connected(ProcessId home, const web::Request& request, TrueTime due,
                                     const OnResponse& done) {
  operate(home, request, due, [=, this](std::optional<web::Response> response) {
    const auto is_out_of_reach = [&](ProcessId replica) {
      return replica != home && !paths_.at(replica).pass_control(desks_.at(home), harness_.now());
    };
    if (response || harness_.now() > due + kWaitForRouter ||
        std::ranges::none_of(plant_.replicas, is_out_of_reach))
      return done(std::move(response));
    ++waiting_;
    harness_.at(harness_.now() + kNodePoll, [=, this] {
      --waiting_;
      operate_once_connected(home, request, due, done);
    });
  });
}

void Clients::operate_from(ProcessId desk, ProcessId home, web::Request request, TrueTime due,
                           OnResponse done) {
  if (const auto [path, added] = paths_.try_emplace(desk, plant_, desk, seed_); added) {
    for (const Fault& fault : faults_) path->second.add(fault);
  }
  request.headers["content-type"] = "application/json";
  attempt(std::make_shared<ForwardedRequest>(
      ForwardedRequest{home, desk, std::move(request), due, std::move(done)}));
}

// An operator always reaches the room's own replica, so that one that is cut off is asked too.
void Clients::carry(const ForwardedRequest& forwarded, ProcessId from, ProcessId to,
                    std::function<void(bool)> then) {
  if (forwarded.desk == desks_.at(forwarded.home) && (from == forwarded.home || to == forwarded.home))
    return then(true);
  const auto passage = paths_.at(to).pass_control(from, harness_.now());
  harness_.at(passage ? passage->at : harness_.now(),
              [then = std::move(then), passage] { then(passage.has_value()); });
}

// As the commands do: see hedging.h.
void Clients::attempt(const std::shared_ptr<ForwardedRequest>& forwarded) {
  const std::size_t number = ++forwarded->attempts;
  const std::size_t first = std::ranges::find(plant_.replicas, forwarded->home) - plant_.replicas.begin();
  const ProcessId via = plant_.replicas[(first + number - 1) % plant_.replicas.size()];
  const ProcessId desk = forwarded->desk;
  const TrueTime sent = harness_.now();
  const auto go_on = [this, forwarded, number] {
    if (forwarded->may_go_on_from(number)) attempt(forwarded);
  };
  const auto go_on_at = [=, this](TrueTime time) {
    if (!forwarded->may_go_on_from(number) || time <= forwarded->next_ask) return;
    forwarded->next_ask = time;
    harness_.at(time, [forwarded, time, go_on] { forwarded->next_ask == time ? go_on() : void(); });
  };
  const auto answered = [=, this](std::optional<web::Response> response) {
    --waiting_;
    --forwarded->open;
    record(via, forwarded->request, forwarded->due, response,
           desk == desks_.at(forwarded->home) ? std::nullopt : std::optional{desk});
    const bool known = response && (response->status < 300 || outcome_of(response) != "unknown");
    if (!known) go_on();
    if (forwarded->ended || (!known && forwarded->open > 0)) return;
    forwarded->ended = true;
    if (forwarded->done) forwarded->done(std::move(response));
  };

  ++waiting_;
  ++forwarded->open;
  forwarded->next_ask = sent;
  if (number > 1) go_on_at(sent + patience_ * static_cast<int>(number - 1));
  carry(*forwarded, desk, via, [=, this](bool arrived) {
    if (!arrived) return answered({});
    web::Request request = as_sent(forwarded->request);
    // An operator knows the round trip to a replica from connecting to it.
    go_on_at(sent + (request.method == "POST" ? hedging::next_ask(harness_.now() - sent) : patience_));
    request.on_queued = [=, this] {
      carry(*forwarded, via, desk, [=, this](bool back) {
        if (back) go_on_at(sent + hedging::next_ask(harness_.now() - sent));
      });
    };
    harness_.request(via, std::move(request), [=, this](std::optional<web::Response> response) {
      carry(*forwarded, via, desk, [answered, response = std::move(response)](bool back) {
        answered(back ? response : std::nullopt);
      });
    });
  });
  if (number < asks_at_once_) go_on();
}

ProcessId Clients::next_replica() {
  ProcessId replica = 0;
  for (std::size_t tries = 0; tries < plant_.replicas.size(); ++tries) {
    replica = plant_.replicas[turn_++ % plant_.replicas.size()];
    if (!silent_[replica]) break;
  }
  return replica;
}

void Clients::read_nodes(ProcessId via, const std::optional<web::Response>& response) {
  silent_[via] = !response || response->status != 200;
  if (!response || silent_[via]) return;
  const auto nodes = parse_json(response->body);
  for (const auto& node : nodes.as_array()) {
    const auto* leads = node.as_object().if_contains("leader");
    if (leads != nullptr && *leads == true)
      leader_ = plant_.process_ids.at(std::string{node.at("name").as_string()});
  }
}

void Clients::poll_nodes() {
  if (!polling_) return;
  const ProcessId via = plant_.replicas[node_polls_++ % plant_.replicas.size()];
  ask(via, {"GET", "/api/v1/nodes"}, harness_.now(),
      [this, via](const auto& response) { read_nodes(via, response); });
  harness_.at(harness_.now() + kNodePoll, [this] { poll_nodes(); });
}

void Clients::poll_destinations(Nanos period, bool look_up) {
  if (!polling_) return;
  list_destinations(plant_.replicas[polls_++ % plant_.replicas.size()]);
  if (look_up) look_up_salvos(false);
  harness_.at(harness_.now() + period, [=, this] { poll_destinations(period, look_up); });
}

void Clients::list_destinations(ProcessId via, OnResponse done) {
  ask(via, {"GET", "/api/v1/destinations"}, harness_.now(), std::move(done));
}

void Clients::look_up_put_backs() {
  const ProcessId via = next_replica();
  ask(via, {"GET", std::string(kListPutBacks)}, harness_.now(), [this, via](const auto& response) {
    if (!response || response->status != 200) return;
    const auto salvos = parse_json(response->body);
    for (const auto& salvo : salvos.as_array())
      ask(via, salvo_request("GET", std::string(salvo.at("id").as_string())), harness_.now());
  });
}

void Clients::look_up_as_run() {
  for (const std::string& id : judge_.last_accepted()) {
    ask(next_replica(), {"GET", std::string(kAsRun) + boost::urls::encode(id, boost::urls::unreserved_chars)},
        harness_.now());
  }
}

// The judge may be busy with a long list, and no request must wait for that.
void Clients::look_up_salvos(bool last) {
  ++waiting_;
  harness_.aside([this, last, &harness = harness_] {
    harness.at(harness.now(), [this, last, ids = judge_.lookups(harness.now(), last)] {
      --waiting_;
      if (last) unanswered_.clear();
      for (const auto& id : last&& history_ != nullptr ? history_->ids() : ids) {
        if (queued_.insert(id).second) lookups_.push_back(id);
      }
      send_lookups();
    });
  });
}

void Clients::send_lookups() {
  for (std::size_t full = 0; !lookups_.empty() && full < plant_.replicas.size();) {
    const ProcessId via = next_replica();
    full = open_lookups_[via] < kMostOpenLookups ? 0 : full + 1;
    if (full > 0) continue;
    const std::string id = lookups_.front();
    queued_.erase(id);
    lookups_.pop_front();
    ++open_lookups_[via];
    unanswered_.insert(id);
    ask(via, salvo_request("GET", id), harness_.now(), [this, via, id](const auto& response) {
      if (response && response->status < 500) unanswered_.erase(id);
      --open_lookups_[via];
      send_lookups();
    });
  }
}

std::size_t Clients::drop_lookups() {
  lookups_.clear();
  return std::exchange(queued_, {}).size();
}

}  // namespace fabric::lab
