// `enrol`, `revoke`, `users` and `whoami`.
#include "control/users.h"

#include <fmt/format.h>

#include <boost/algorithm/hex.hpp>
#include <filesystem>
#include <iostream>

#include "app/cli/options.h"
#include "app/cli/print.h"
#include "host/security/issuing.h"
#include "plant/patterns.h"

namespace fabric::cli {
namespace {

std::string path_of_user(const std::string& name) { return "/api/v1/admin/users/" + percent_encoded(name); }

std::string patterns_in(const boost::json::value& user, std::string_view key) {
  std::vector<std::string_view> patterns;
  for (const boost::json::value& each : user.at(key).as_array()) patterns.emplace_back(each.as_string());
  return fmt::to_string(fmt::join(patterns, ","));
}

// With what `more` gives under one more heading.
void print_users(const boost::json::array& users, const Cells& more_headings,
                 const std::function<Cells(const boost::json::value&)>& more) {
  std::vector<Cells> table{{"NAME", "RANK", "SOURCES", "DESTINATIONS", "OVERRIDE", "EXPIRES"}};
  table[0].insert(table[0].end(), more_headings.begin(), more_headings.end());
  for (const boost::json::value& user : users) {
    const std::string expires = clock_time(text_of(user, "expires"));
    table.push_back({text_of(user, "name"), text_of(user, "rank"), patterns_in(user, "sources"),
                     patterns_in(user, "destinations"), user.at("may_override") == true ? "yes" : "no",
                     expires.empty() ? "never" : expires});
    std::ranges::move(more(user), std::back_inserter(table.back()));
  }
  print_table(table);
}

struct Enrol {
  void declare(CLI::App& app) {
    app.add_option("name", name, "A new user, or one to change; what you leave out stays")->required();
    CLI::Option* token =
        app.add_option("--new-token", token_file, "Make a token, in place of any old one, and write it here")
            ->type_name("FILE");
    app.add_option("--panel", panel, "It is the panels at this IPv4 address or network, and has no token")
        ->excludes(token);
    app.add_option("--rank", rank, "A new user is an operator")
        ->check(CLI::IsMember({"viewer", "operator", "admin"}));
    app.add_option("--sources", sources, "The patterns that it may take; a new user may take all")
        ->allow_extra_args(false);
    app.add_option("--destinations", destinations,
                   "The patterns that it may switch; a new user may switch all")
        ->allow_extra_args(false);
    app.add_flag("--may-override,!--no-override", may_override,
                 "Whether it may override locks; a new user may not");
    app.add_option("--expires", expires,
                   "How long from now (8h, 3d), a date and time (2027-03-01 23:00), or never");
    declare_edit_options(app, options);
  }

  boost::json::object changes(Replicas& replicas) const {
    boost::json::object user;
    const auto add_patterns = [&](const char* key, const std::vector<std::string>& given) {
      const Patterns patterns = split_patterns(fmt::to_string(fmt::join(given, ",")));
      if (!given.empty()) user[key] = boost::json::array(patterns.begin(), patterns.end());
    };
    add_patterns("sources", sources);
    add_patterns("destinations", destinations);
    if (!rank.empty()) user["rank"] = rank;
    if (panel) user["panel"] = *panel;
    if (may_override) user["may_override"] = *may_override;
    if (expires == "never") user["expires"] = nullptr;
    if (expires && expires != "never")
      user["expires"] = for_the_api(coming_time(replicas, "--expires", *expires));
    return user;
  }

  // The token is on disk before the plant hears of it, so an answer that is lost loses nothing.
  Exit run() const {
    Replicas replicas(options.client);
    boost::json::object user = changes(replicas);
    if (!token_file) return send_change("PUT", path_of_user(name), std::move(user), options);
    user["token_sha256"] = boost::algorithm::hex_lower(hash_of_token(security::make_user_token(*token_file)));
    const auto settle = [&](Exit exit) {
      if (exit != Exit::ok && exit != Exit::unknown) std::filesystem::remove(*token_file);
      return exit;
    };
    try {
      return settle(send_change("PUT", path_of_user(name), std::move(user), options));
    } catch (const Failure& failure) {
      settle(failure.exit);
      throw;
    }
  }

  std::string name, rank;
  std::optional<std::string> token_file, panel, expires;
  std::vector<std::string> sources, destinations;
  std::optional<bool> may_override;
  FireOptions options;
};

struct Revoke {
  void declare(CLI::App& app) {
    app.add_option("name", name, "The user")->required();
    declare_edit_options(app, options);
  }

  Exit run() const { return send_change("DELETE", path_of_user(name), {}, options); }

  std::string name;
  FireOptions options;
};

struct ListUsers {
  void declare(CLI::App& app) { declare_options(app, client); }

  Exit run() const {
    const boost::json::value users = Replicas(client).read_confirmed("/api/v1/admin/users");
    if (client.json) {
      print_json(users);
    } else {
      print_users(users.as_array(), {"STATUS", "PANEL"}, [](const boost::json::value& user) {
        return Cells{text_of(user, "status"), text_of(user, "panel")};
      });
    }
    return Exit::ok;
  }

  ClientOptions client;
};

struct WhoAmI {
  void declare(CLI::App& app) { declare_options(app, client); }

  Exit run() const {
    const boost::json::value me = Replicas(client).ask("GET", "/api/v1/me").body;
    if (client.json) {
      print_json(me);
    } else {
      print_users(boost::json::array(1, me), {"OWN TOKEN"}, [](const boost::json::value& user) {
        return Cells{user.at("own_token") == true ? "yes" : "no"};
      });
    }
    return Exit::ok;
  }

  ClientOptions client;
};

}  // namespace

void add_users(Commands& commands) {
  commands.add<Enrol>("enrol", "Give a person or a panel a name and limits, or change them",
                      "  fabric enrol sam --new-token sam.token --sources 'cam*' --destinations 'mon*' "
                      "--expires 8h --dir run\n"
                      "  fabric enrol ada --new-token ada.token --may-override --dir run\n"
                      "  fabric enrol sound-desk --panel 10.1.0.7 --destinations 'speaker*' --dir run");
  commands.add<Revoke>("revoke", "End a user's access, and cancel their scheduled takes",
                       "  fabric revoke sam --dir run");
  commands.add<ListUsers>("users", "List the named people and panels", "  fabric users --dir run");
  commands.add<WhoAmI>("whoami", "Show whom the plant takes you for, and your limits",
                       "  fabric whoami --dir run");
}

}  // namespace fabric::cli
