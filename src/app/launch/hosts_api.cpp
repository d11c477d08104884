#include "app/launch/hosts_api.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <mutex>
#include <set>

#include "app/launch/timing.h"
#include "plant/networks.h"
#include "web/api/field.h"
#include "web/api/json_text.h"

namespace fabric::launch {
namespace {

constexpr std::int64_t kUsualInvitationSeconds = 24 * 3600;
constexpr std::int64_t kLongestInvitationSeconds = 90 * kUsualInvitationSeconds;

using DialledLinks = std::map<std::string, std::vector<LinkId>>;  // by the host that dials

DialledLinks dialled_links(const Plant& plant) {
  DialledLinks links;
  for (const LinkId id : present(plant.links)) {
    if (!plant.links[id].dial.empty()) links[plant.processes[plant.links[id].a].host].push_back(id);
  }
  return links;
}

std::int64_t seconds_asked(const std::string& body) {
  if (body.empty()) return kUsualInvitationSeconds;
  const boost::json::value json = api::parse_json(body);
  const api::Field order(json, "the invitation");
  constexpr std::string_view kKeys[] = {"expires_in_s"};
  for (const auto& [key, value] : order.object()) {
    if (key != kKeys[0]) api::unknown_key(key, kKeys);
  }
  const std::optional<api::Field> given = order.find(kKeys[0]);
  if (!given) return kUsualInvitationSeconds;
  given->require(given->integer() > 0 && given->integer() <= kLongestInvitationSeconds,
                 "from 1 s to 90 days");
  return given->integer();
}

class HostsDesk {
 public:
  HostsDesk(KeptRoster roster, std::string link_key)
      : roster_(std::move(roster)), link_key_(std::move(link_key)) {}

  web::Response list(const Plant& plant, const api::Call& /*call*/) {
    api::JsonText json;
    json.open('[');
    for (const auto& [host, links] : dialled_links(plant))
      write_host(json.open('{'), plant, host, links).close('}');
    return json.close(']').finish();
  }

  web::Response invite(const Plant& plant, const api::Call& call) {
    const std::string& host = call.arguments.at("name");
    const std::vector<LinkId> links = links_of(plant, host);
    const std::int64_t seconds = seconds_asked(call.request.body);
    if (link_key_.empty()) throw api::BadRequest("only a plant with credentials can invite a host", 409);
    const std::uint64_t now = unix_ms();
    if (roster_.get().status(host, now) == security::HostStatus::joined) {
      throw api::BadRequest(
          fmt::format("{} has joined, and a new invitation would cut it off: revoke it first",
                      api::quote(host)),
          409);
    }
    change([&](security::Roster& next) { next.invite(host, now, now + 1000 * seconds); });
    spdlog::info("invited the host {}", host);

    pb::Invitation invitation;
    invitation.set_host(host);
    invitation.set_secret(security::invitation_secret(link_key_, roster_.get().of(host)));
    std::set<std::pair<std::uint32_t, std::string>> ways;
    for (const LinkId id : links) ways.emplace(line_of(plant.links[id]), plant.links[id].dial);
    for (const auto& [line, dial] : ways) {
      pb::Invitation::Line& way = *invitation.add_lines();
      way.set_line(line);
      way.set_dial(dial);
    }
    api::JsonText json;
    write_host(json.open('{'), plant, host, links)
        .key("invitation")
        .plain(security::invitation_text(invitation));
    return json.close('}').finish(201);
  }

  // One whose links were removed can be revoked too, or it would be welcome again once they came back.
  web::Response revoke(const Plant& plant, const api::Call& call) {
    const std::string& host = call.arguments.at("name");
    if (roster_.get().of(host).version() == 0) links_of(plant, host);
    change([&](security::Roster& next) { next.revoke(host, unix_ms()); });
    spdlog::info("revoked the host {}", host);
    api::JsonText json;
    return write_host(json.open('{'), plant, host, dialled_links(plant)[host]).close('}').finish();
  }

  web::Response exchange(const Plant& plant, const api::Call& call) {
    pb::HostRoster told;
    if (!told.ParseFromString(call.request.body) || !plant.process_ids.contains(told.hub()))
      throw api::BadRequest("this is not the roster of one of the plant's hubs");
    roster_.merge(told);
    std::set<std::string> hosts;
    for (const pb::HostEntry& entry : told.entries()) hosts.insert(entry.host());
    for (const Port& port : plant.processes[plant.process_ids.at(told.hub())].ports) {
      if (!plant.links[port.link].dial.empty()) hosts.insert(plant.processes[port.peer].host);
    }
    pb::HostRoster answer;
    for (const std::string& host : hosts) *answer.add_entries() = roster_.get().of(host);
    reports_[told.hub()] = {std::chrono::steady_clock::now(), told};
    return {.body = answer.SerializeAsString(), .content_type = "application/x-protobuf"};
  }

  std::string save() {
    const std::lock_guard lock(mutex);
    return absl::Base64Escape(roster_.get().all().SerializeAsString());
  }

  // Of two entries the later holds, so an old backup undoes no revocation that any replica or hub still has.
  std::function<void()> read(std::string_view text) {
    std::string bytes;
    pb::HostRoster saved;
    if (!absl::Base64Unescape(std::string(text), &bytes) || !saved.ParseFromString(bytes))
      throw api::BadRequest("the backup's \"hosts\" is damaged");
    return [this, saved] {
      const std::lock_guard lock(mutex);
      roster_.merge(saved);
    };
  }

  std::mutex mutex;

 private:
  struct HubReport {
    std::chrono::steady_clock::time_point heard;
    pb::HostRoster roster;
  };

  static std::vector<LinkId> links_of(const Plant& plant, const std::string& host) {
    const DialledLinks all = dialled_links(plant);
    if (const auto found = all.find(host); found != all.end()) return found->second;
    throw api::BadRequest(
        fmt::format("no link of the plant has a `dial` from the host {}: add one, and apply the file",
                    api::quote(host)),
        404);
  }

  void change(const std::function<void(security::Roster&)>& edit) try {
    security::Roster next = roster_.get();
    edit(next);
    roster_.commit(std::move(next));
  } catch (const std::system_error& error) {
    throw api::BadRequest(error.what(), 507);
  }

  api::JsonText& write_host(api::JsonText& json, const Plant& plant, const std::string& host,
                            const std::vector<LinkId>& links) {
    const pb::HostEntry& entry = roster_.get().of(host);
    const std::uint64_t now = unix_ms();
    const security::HostStatus status = roster_.get().status(host, now);
    json.key("name").text(host).key("status").plain(security::kHostStatusNames[static_cast<int>(status)]);
    if (status == security::HostStatus::invited)
      json.key("expires_in_s").number(static_cast<std::int64_t>((entry.expires() - now) / 1000));
    json.key("lines").open('[');
    for (const LinkId id : links) write_line(json, plant, id, entry);
    return json.close(']');
  }

  void write_line(api::JsonText& json, const Plant& plant, LinkId id, const pb::HostEntry& entry) {
    const Link& link = plant.links[id];
    const HubReport& report = reports_[plant.processes[link.b].name];
    const auto& lines = report.roster.lines();
    const auto line = std::ranges::find(lines, id, &pb::HostRoster::Line::link);
    const bool known =
        line != lines.end() && std::chrono::steady_clock::now() < report.heard + timing::kHubWordLasts;
    const auto is_current = [&](const pb::HostEntry& theirs) {
      return theirs.host() == entry.host() && theirs.version() == entry.version();
    };
    json.open('{').key("hub").text(plant.processes[link.b].name).key("dial").text(link.dial);
    json.key("plane").plain(link.planes.red == link.planes.blue ? "both" : link.planes.red ? "red" : "blue");
    json.key("status").plain(!known ? "unknown" : !line->up() ? "down" : line->narrow() ? "narrow" : "up");
    if (known && !line->from().empty()) json.key("from").text(line->from());
    json.key("hub_told")
        .flag(entry.version() == 0 || std::ranges::any_of(report.roster.entries(), is_current));
    json.close('}');
  }

  KeptRoster roster_;
  std::string link_key_;
  std::map<std::string, HubReport> reports_;
};

}  // namespace

HostsApi hosts_api(KeptRoster roster, std::string link_key) {
  const auto desk = std::make_shared<HostsDesk>(std::move(roster), std::move(link_key));
  const auto add_routes = [desk](api::Router& router, const Plant& plant) {
    const auto add = [&](const char* method, const std::string& path, auto action) {
      router.add({method, path}, [desk, &plant, action](const api::Call& call, const web::Reply& reply) {
        std::unique_lock lock(desk->mutex);
        web::Response response = std::invoke(action, *desk, plant, call);
        lock.unlock();
        reply(web::Ready{std::move(response)});
      });
    };
    add("GET", kHostsPath, &HostsDesk::list);
    add("POST", kAdminHostsPath, &HostsDesk::exchange);
    add("POST", fmt::format("{}/{{name}}/invitation", kAdminHostsPath), &HostsDesk::invite);
    add("DELETE", fmt::format("{}/{{name}}", kAdminHostsPath), &HostsDesk::revoke);
  };
  return {add_routes, {std::bind_front(&HostsDesk::save, desk), std::bind_front(&HostsDesk::read, desk)}};
}

}  // namespace fabric::launch
