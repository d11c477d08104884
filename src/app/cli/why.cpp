#include <fmt/format.h>

#include <iostream>

#include "app/cli/options.h"
#include "app/cli/print.h"

namespace fabric::cli {
namespace {

namespace json = boost::json;

void print_explanation(const json::value& why) {
  std::string text = fmt::format("{}  {}\n", clock_time(text_of(why, "time")), text_of(why, "summary"));
  for (const json::value& finding : why.at("findings").as_array()) {
    const std::string level = text_of(finding, "level");
    text += fmt::format("\n  {}{}{}\n  What to do: {}\n", level, level.empty() ? "" : ": ",
                        text_of(finding, "cause"), text_of(finding, "remedy"));
  }
  if (!why.at("events").as_array().empty()) text += "\nAround that time:\n";
  for (const json::value& event : why.at("events").as_array())
    text += fmt::format("  {}  {}\n", clock_time(text_of(event, "time")), text_of(event, "text"));
  std::cout << printable(text);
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
