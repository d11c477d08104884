#include <fmt/format.h>

#include <iostream>

#include "app/cli/options.h"
#include "app/cli/print.h"

namespace fabric::cli {
namespace {

namespace json = boost::json;

void print_explanation(const json::value& why) {
  // These quote names and reasons, which must not make lines that pass for the plant's own.
  const auto said = [](const json::value& in, std::string_view key) {
    return printable_line(text_of(in, key));
  };
  std::cout << fmt::format("{}  {}\n", clock_time(text_of(why, "time")), said(why, "summary"));
  for (const json::value& finding : why.at("findings").as_array()) {
    const std::string level = said(finding, "level");
    std::cout << fmt::format("\n  {}{}{}\n  What to do: {}\n", level, level.empty() ? "" : ": ",
                             said(finding, "cause"), said(finding, "remedy"));
  }
  if (const std::string needed = said(why, "link_offset_needed_ms"); !needed.empty()) {
    std::cout << fmt::format("\nIts link offset is {} ms, and its route needs {} ms ({}).\n",
                             said(why, "link_offset_ms"), needed, said(why, "link_offset_reason"));
  }
  if (!why.at("events").as_array().empty()) std::cout << "\nAround that time:\n";
  for (const json::value& event : why.at("events").as_array())
    std::cout << fmt::format("  {}  {}\n", clock_time(text_of(event, "time")), said(event, "text"));
}

struct Why {
  void declare(CLI::App& app) {
    app.add_option("destination", destination, "The output to explain")->required();
    app.add_option("--at", at, "In the past: a time of the plant's day, or how long ago")->type_name("TIME");
    declare_options(app, client);
  }

  Exit run() const {
    Replicas replicas(client);
    const std::string query = at.empty() ? "" : "?at=" + past_time(replicas, "--at", at);
    const json::value why =
        replicas.read("/api/v1/destinations/" + percent_encoded(destination) + "/why" + query).body;
    client.json ? print_json(why) : print_explanation(why);
    if (why.at("status") == "unknown") return Exit::unknown;
    return why.at("status") == "live" ? Exit::ok : Exit::unhealthy;
  }

  std::string destination;
  std::string at;
  ClientOptions client;
};

}  // namespace

void add_why(Commands& commands) {
  commands.add<Why>("why", "Explain why an output is not live, and what to change",
                    "  fabric why mon1 --dir run\n"
                    "  fabric why mon1 --at 19:45:10 --dir run\n"
                    "  fabric why mon1 --at 90s --dir run     ninety seconds ago");
}

}  // namespace fabric::cli
