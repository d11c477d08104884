#include "app/launch/doorman.h"

#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>

#include "app/launch/timing.h"
#include "app/launch/visit.h"
#include "host/runtime/true_clock.h"
#include "plant/record.h"

namespace fabric::launch {
namespace {

constexpr int kMostVisitsWaiting = 256;  // any more are dropped, and asked again

}  // namespace

Doorman::Doorman(KeptRoster roster, Surroundings with)
    : roster_(std::move(roster)), with_(std::move(with)), timer_(with_.context) {
  give_secrets();
  with_.loop.post([this](LocalTime) { boost::asio::post(with_.context, [this] { tick(); }); });
  with_.loop.lines().on_visit = [this](runtime::Lines::Visit visit) {
    if (visits_waiting_ >= kMostVisitsWaiting) return;
    ++visits_waiting_;
    boost::asio::post(with_.context, [this, visit = std::move(visit)] {
      with_.loop.post([this, visit, reply = answer(visit).SerializeAsString()](LocalTime) {
        --visits_waiting_;
        with_.loop.lines().answer(visit, reply);
      });
    });
  };
}

void Doorman::give_secrets() {
  std::map<std::string, runtime::Lines::Secrets> secrets;
  const pb::HostRoster all = roster_.get().all();
  for (const pb::HostEntry& entry : all.entries()) {
    secrets[entry.host()] = {security::invitation_secret(with_.link_key, entry),
                             security::host_key(with_.link_key, entry), entry.revoked()};
  }
  with_.loop.post(
      [this, secrets = std::move(secrets)](LocalTime) { with_.loop.lines().set_secrets(secrets); });
}

// It goes by way of the machine's thread, so the links have every secret of the roster that it reports.
void Doorman::tick() {
  timer_.expires_after(timing::kHubExchangePeriod);
  timer_.async_wait([this](boost::system::error_code cancelled) {
    if (!cancelled) tick();
  });
  const std::shared_ptr<const Plant> plant = with_.editions.latest();
  const auto is_dialled = [&](const Port& port) {
    return plant->links[port.link].b == with_.self && !plant->links[port.link].dial.empty();
  };
  if (std::ranges::none_of(plant->processes[with_.self].ports, is_dialled)) return;
  with_.loop.post([this](LocalTime) {
    const auto lines = with_.loop.lines().standings(runtime::true_now());
    std::set<LinkId> narrow;
    for (const auto& [link, up, peer] : lines) {
      if (with_.paths.is_narrow(link)) narrow.insert(link);
    }
    boost::asio::post(with_.context, [this, lines, narrow] { exchange(lines, narrow); });
  });
}

void Doorman::exchange(const std::vector<runtime::Lines::Standing>& lines, const std::set<LinkId>& narrow) {
  const std::shared_ptr<const Plant> plant = with_.editions.latest();
  pb::HostRoster own = roster_.get().all();
  own.set_hub(plant->processes[with_.self].name);
  for (const auto& [link, up, peer] : lines) {
    pb::HostRoster::Line& line = *own.add_lines();
    line.set_link(link);
    line.set_up(up);
    line.set_narrow(narrow.contains(link));
    if (peer) line.set_from(peer->text());
  }
  for (const ProcessId id : plant->replicas) {
    if (!replicas_.contains(id))
      replicas_.emplace(id, Replica{{with_.context, with_.url_of(id), with_.access}});
    Replica& replica = replicas_.at(id);
    if (std::exchange(replica.asked, true)) continue;
    replica.client.send(
        {"POST", kAdminHostsPath, own.SerializeAsString(), {{"content-type", "application/x-protobuf"}}},
        [this, &replica](const http::Result& result) {
          replica.asked = false;
          pb::HostRoster theirs;
          if (result.response && result.response->status == 200 &&
              theirs.ParseFromString(result.response->body) && roster_.merge(theirs))
            give_secrets();
        });
  }
}

pb::VisitReply Doorman::answer(const runtime::Lines::Visit& visit) {
  pb::VisitRequest request;
  pb::VisitReply reply;
  if (!request.ParseFromString(visit.request)) {
    reply.set_refusal("the hub cannot read this request");
  } else if (visit.by_invitation) {
    reply = redeem(visit.host, request.claim());
    if (!reply.refusal().empty())
      spdlog::warn("refused {} at {}: {}", visit.host, visit.from.text(), reply.refusal());
  } else if (roster_.get().status(visit.host, unix_ms()) != security::HostStatus::joined) {
    reply.set_refusal("this host's identity has been revoked");
  } else {
    const std::shared_ptr<const Plant> plant = with_.editions.latest();
    if (std::exchange(record_tag_, visit_tag(*plant)) != visit_tag(*plant)) record_ = record_of(*plant);
    reply.set_edition(record_tag_);
    reply.set_parts((record_.size() + kVisitPartBytes - 1) / kVisitPartBytes);
    reply.set_part(request.part());
    if (request.part() < reply.parts())
      reply.set_content(record_.substr(request.part() * kVisitPartBytes, kVisitPartBytes));
  }
  return reply;
}

// The key leaves only once the disk says that the invitation is spent.
pb::VisitReply Doorman::redeem(const std::string& host, const std::string& claim) {
  pb::VisitReply reply;
  security::Roster next = roster_.get();
  reply.set_refusal(next.redeem(host, claim, unix_ms()));
  if (!reply.refusal().empty()) return reply;
  try {
    roster_.commit(std::move(next));
  } catch (const std::exception& error) {
    spdlog::warn("{}", error.what());
    reply.set_refusal("the hub cannot write to its disk");
    return reply;
  }
  spdlog::info("the host {} has joined", host);
  give_secrets();
  reply.set_key(security::host_key(with_.link_key, roster_.get().of(host)));
  return reply;
}

}  // namespace fabric::launch
