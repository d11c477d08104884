#include <fmt/format.h>

#include <boost/json/serialize.hpp>
#include <iostream>
#include <set>
#include <thread>

#include "app/cli/options.h"
#include "app/cli/print.h"
#include "app/launch/kept_roster.h"

namespace fabric::cli {
namespace {

std::string host_target(const std::string& host) {
  return fmt::format("{}/{}", launch::kAdminHostsPath, percent_encoded(host));
}

struct Invite {
  void declare(CLI::App& app) {
    app.add_option("host", host, "A `host` of the plant file, whose links have a `dial`")->required();
    auto* lasting = app.add_option("--hours", hours, "How long the invitation can be used")
                        ->capture_default_str()
                        ->check(CLI::Range(0.0003, 2160.0));
    app.add_option("--expires", expires, "Or until this date and time")->type_name("TIME")->excludes(lasting);
    declare_options(app, client);
  }

  Exit run() {
    Replicas replicas(client);
    if (!expires.empty())
      hours = (coming_time(replicas, "--expires", expires) - replicas.start().time) / 1.0h;
    const boost::json::object order{{"expires_in_s", std::llround(hours * 3600)}};
    const boost::json::value answer =
        replicas.ask("POST", host_target(host) + "/invitation", serialize(order)).body;
    if (client.json) {
      print_json(answer);
    } else {
      std::cerr << fmt::format("Run this on the new machine within {:g} hours. It works once.\n", hours);
      std::cout << "fabric join " << printable_line(text_of(answer, "invitation")) << " --dir run\n";
    }
    return all_printed();
  }

  std::string host;
  double hours = 24;
  std::string expires;
  ClientOptions client;
};

struct Hosts {
  void declare(CLI::App& app) {
    auto* revoking =
        app.add_option("--revoke", revoked, "End this host's identity or invitation, and cut its links");
    app.add_flag("--check", check, "Exit 8 unless every line of every host is up")->excludes(revoking);
    declare_options(app, client);
  }

  Exit run() const {
    Replicas replicas(client);
    if (!revoked.empty()) return revoke(replicas);
    const boost::json::value hosts = replicas.ask("GET", launch::kHostsPath).body;
    std::vector<Cells> rows{{"HOST", "STATUS", "PLANE", "HUB", "DIAL", "LINE", "FROM"}};
    for (const boost::json::value& host : hosts.as_array()) {
      for (const boost::json::value& line : host.at("lines").as_array()) {
        rows.push_back({text_of(host, "name"), text_of(host, "status"), text_of(line, "plane"),
                        text_of(line, "hub"), text_of(line, "dial"), text_of(line, "status"),
                        text_of(line, "from")});
      }
    }
    client.json ? print_json(hosts) : print_table(rows);
    const bool all_up =
        std::all_of(rows.begin() + 1, rows.end(), [](const Cells& row) { return row[5] == "up"; });
    return check && !all_up ? Exit::unhealthy : Exit::ok;
  }

  // It is not done until every hub that the host dials has it.
  Exit revoke(Replicas& replicas) const {
    boost::json::value host = replicas.ask("DELETE", host_target(revoked)).body;
    const auto deadline = std::chrono::steady_clock::now() + std::chrono::duration<double>(client.timeout_s);
    std::set<std::string> untold = hubs_untold(host);
    while (!untold.empty() && std::chrono::steady_clock::now() < deadline) {
      std::this_thread::sleep_for(200ms);
      const boost::json::value hosts = replicas.ask("GET", launch::kHostsPath).body;
      for (const boost::json::value& each : hosts.as_array()) {
        if (text_of(each, "name") == revoked && text_of(each, "status") == "revoked") host = each;
      }
      untold = hubs_untold(host);
    }
    if (client.json) {
      print_json(host);
    } else {
      std::cout << printable(fmt::format("{} is revoked.\n", revoked));
      for (const std::string& hub : untold)
        std::cout << printable(hub) << " has not been told, and admits it until it reaches this replica.\n";
    }
    return untold.empty() ? Exit::ok : Exit::unhealthy;
  }

  static std::set<std::string> hubs_untold(const boost::json::value& host) {
    std::set<std::string> hubs;
    for (const boost::json::value& line : host.at("lines").as_array()) {
      if (line.at("hub_told") != true) hubs.insert(text_of(line, "hub"));
    }
    return hubs;
  }

  std::string revoked;
  bool check = false;
  ClientOptions client;
};

}  // namespace

void add_hosts(Commands& commands) {
  commands.add<Invite>("invite", "Make a one-time invitation for a host that dials in",
                       "  fabric invite truck --dir run");
  commands.add<Hosts>("hosts", "Show the hosts that dial in and their lines, or revoke one",
                      "  fabric hosts --dir run\n  fabric hosts --revoke truck --dir run");
}

}  // namespace fabric::cli
