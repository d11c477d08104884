// backup, restore and recover.
#include <fmt/format.h>

#include <boost/json/serialize.hpp>
#include <boost/json/value_to.hpp>
#include <deque>
#include <iostream>
#include <set>

#include "app/cli/files.h"
#include "app/cli/options.h"
#include "app/cli/print.h"
#include "web/http/server.h"

namespace fabric::cli {
namespace {

namespace json = boost::json;

constexpr std::size_t kMostBackupBytes = http::Limits{}.admin_body_bytes;

struct Surveyed {
  ClientOptions client;  // for this replica alone
  json::value log;
  bool quorum = false;

  // A leader has every change that is under way, and runs the latest edition.
  auto rank() const {
    const auto number = [this](const char* key) { return log.at(key).to_number<std::uint64_t>(); };
    return std::tuple(quorum, !log.as_object().contains("of_another_life"), number("last") != 0,
                      number("epoch"), quorum ? 0 : number("last_term"), quorum ? 0 : number("last"),
                      !log.as_object().contains("disk"), quorum && log.at("leader") == log.at("name"),
                      number("last_term"), number("last"));
  }
};

struct Candidate {
  std::string url;
  std::string name;  // if another replica has given it
};

// The replica to start the epoch: one with a quorum, or else the most advanced that answers. The options may
// name only some, as --dir does on one of several hosts, so each is asked where the others are.
Surveyed choose_replica(const ClientOptions& options) {
  std::optional<Surveyed> best;
  std::vector<Cells> rows{{"REPLICA", "EPOCH", "LAST ENTRY", "LEADER", "AWAITS", "DISK"}};
  std::string problems;
  std::deque<Candidate> candidates;
  const Replicas listed(options);
  // One region's quorum says nothing of another's, and their logs cannot be ranked.
  if (listed.span_regions())
    throw Failure(Exit::error, "this can only be asked of one region: give its folder as --dir");
  for (const std::string& url : listed.urls()) candidates.push_back({url});
  std::set<std::string> asked;  // by name and by address
  for (; !candidates.empty(); candidates.pop_front()) {
    const auto& [url, name] = candidates.front();
    if (asked.contains(name) || !asked.insert(url).second) continue;
    Surveyed replica{options};
    replica.client.urls = {url};
    try {
      replica.log = Replicas(replica.client).read("/api/v1/admin/log").body;
    } catch (const Failure& failure) {
      if (failure.exit != Exit::unreachable && name.empty()) throw;
      problems += fmt::format("\n  {}", url);
      rows.push_back({url, "no answer", "", "", "", ""});
      continue;
    }
    const json::value& log = replica.log;
    if (!asked.insert(text_of(log, "name")).second) continue;
    for (const json::value& other : log.at("replicas").as_array())
      candidates.push_back({text_of(other, "url"), text_of(other, "name")});
    replica.quorum = log.at("serving").as_bool() && !log.at("leader").is_null();
    rows.push_back({text_of(log, "name"), text_of(log, "epoch"), text_of(log, "last"), text_of(log, "leader"),
                    fmt::to_string(fmt::join(json::value_to<Cells>(log.at("awaited")), ",")),
                    text_of(log, "disk")});
    if (!best || replica.rank() > best->rank()) best = std::move(replica);
  }
  if (!best)
    throw Failure(Exit::unreachable, "no replica answered; start one, even with an empty folder" + problems);
  if (!options.json) print_table(rows);
  return std::move(*best);
}

void print_plan(const json::value& plan) {
  std::vector<Cells> rows{{"DESTINATION", "NOW", "AFTER", "LOCKED BY"}};
  for (const json::value& row : plan.at("differences").as_array()) {
    rows.push_back({text_of(row, "destination"),
                    row.at("now").is_null() ? "not known" : describe_route(row.at("now")),
                    describe_route(row.at("after")), describe_lock(row)});
  }
  std::cout << '\n' << counted(rows.size() - 1, "destination") << " to change\n";
  if (rows.size() > 1) print_table(rows);
  if (const auto* settings = plan.as_object().if_contains("settings");
      settings && !settings->as_array().empty()) {
    rows = {{"NODE", "SETTING", "CHANGE"}};
    for (const json::value& row : settings->as_array())
      rows.push_back({text_of(row, "node"), text_of(row, "key"), text_of(row, "change")});
    std::cout << counted(rows.size() - 1, "setting") << " to change\n";
    print_table(rows);
  }
  for (const auto& [key, heading] : {std::pair{"skipped", "Left as it plays"},
                                     {"kept", "Kept from the nodes"},
                                     {"may_lose", "May be lost"},
                                     {"warnings", "Warning"}}) {
    for (const json::value& line : plan.at(key).as_array()) {
      std::cout << heading << ": " << printable(line.as_string()) << '\n';
    }
  }
}

struct NewEpoch {
  void declare(CLI::App& app) {
    app.add_flag("--confirm", confirm, "Do it; without this, only show what would change");
    declare_options(app, client);
  }

  json::value ask(const Surveyed& replica, const std::string& target, const std::string& body) const try {
    json::value plan = Replicas(replica.client).ask_once("POST", target, body);
    if (text_of(plan, "outcome") == "unknown")
      throw Failure(Exit::unknown, "the new epoch is not on disk yet");
    return plan;
  } catch (const Failure& failure) {
    if (failure.exit != Exit::unknown || !confirm) throw;
    throw Failure(Exit::unknown,
                  fmt::format("{}\nThe outcome is unknown. It may yet take effect, but not if the other "
                              "replicas carry on first. `fabric recover` shows each one's epoch",
                              failure.what()));
  }

  Exit run_as(const std::string& verb, const std::string& body, bool override_locks) const {
    const Surveyed replica = choose_replica(client);
    std::string query = confirm ? "?confirm=" + text_of(replica.log, "epoch") : "";
    if (override_locks) query += confirm ? "&override=true" : "?override=true";
    const json::value plan = ask(replica, "/api/v1/admin/" + verb + query, body);
    client.json ? print_json(plan) : print_plan(plan);
    if (client.json) return Exit::ok;
    const std::string name = printable(text_of(plan.at("log"), "name"));
    if (plan.as_object().contains("salvo"))
      std::cout << fmt::format("Its cuts are salvo {}.\n", printable(text_of(plan, "salvo")));
    if (confirm) {
      std::cout << fmt::format("{} leads epoch {}. The other replicas follow as they hear of it.\n", name,
                               text_of(plan.at("log"), "epoch"));
    } else {
      std::cout << fmt::format("Nothing has changed. Add --confirm to {} on {}.\n", verb, name);
    }
    return Exit::ok;
  }

  bool confirm = false;
  ClientOptions client{.even_if_starting = true};
};

struct Recover : NewEpoch {
  Exit run() const { return run_as("recover", "", false); }
};

struct Restore : NewEpoch {
  void declare(CLI::App& app) {
    app.add_option("file", file, "As `fabric backup` wrote it; - is standard input")->required();
    app.add_flag("--override", override_locks, "Cut locked destinations too; this is recorded");
    NewEpoch::declare(app);
  }

  Exit run() const { return run_as("restore", read_file(file, kMostBackupBytes), override_locks); }

  std::string file;
  bool override_locks = false;
};

struct Backup {
  void declare(CLI::App& app) {
    app.add_option("file", file, "The file to write")->required();
    declare_options(app, client);
  }

  Exit run() const {
    const json::value backup = Replicas(client).ask("GET", "/api/v1/admin/backup").body;
    const std::string text = serialize(backup) + '\n';
    if (text.size() > kMostBackupBytes) {
      throw Failure(Exit::error, fmt::format("the backup is over {} MiB, which could not be restored, so it "
                                             "was not saved; `fabric export` saves the routes",
                                             kMostBackupBytes >> 20));
    }
    replace_file(file, text);
    const std::size_t routes = backup.at("routes").as_array().size();
    if (client.json) {
      print_json(json::object{{"file", file}, {"routes", routes}});
    } else {
      std::cout << "saved " << counted(routes, "route") << " in " << printable(file) << '\n';
    }
    return Exit::ok;
  }

  std::string file;
  ClientOptions client;
};

}  // namespace

void add_recovery(Commands& commands) {
  commands.add<Backup>("backup", "Save the plant file and every route in a file",
                       "  fabric backup routes.json --dir run");
  commands.add<Restore>("restore",
                        "Put a backup's routes in place of the registry's, with or without a quorum",
                        "  fabric restore routes.json --dir run\n"
                        "  fabric restore routes.json --confirm --dir run");
  commands.add<Recover>("recover", "Carry on from one replica when no quorum can be had",
                        "  fabric recover --dir run\n"
                        "  fabric recover --confirm --dir run");
}

}  // namespace fabric::cli
