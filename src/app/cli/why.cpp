#include <fmt/format.h>

#include <iostream>
#include <regex>

#include "app/cli/options.h"
#include "app/cli/print.h"
#include "plant/units.h"
#include "web/api/fields.h"

namespace fabric::cli {
namespace {

namespace json = boost::json;

// As the API takes it. "19:45:10" is the last time that the plant's day read so, and "90s" is that long ago.
std::string plant_time(Replicas& replicas, const std::string& given) {
  static const std::regex kTimeOfDay(R"(([01]?\d|2[0-3]):([0-5]\d):([0-5]\d(\.\d{1,9})?))");
  static const std::regex kAgo(R"((\d{1,6}(\.\d{1,9})?)(s|m|h))");
  static const std::regex kPlantTime(R"(\d{9,10}(:\d{1,9})?)");
  if (std::regex_match(given, kPlantTime)) return given;
  const auto nanoseconds = [](double seconds) { return std::llround(seconds * 1e9); };
  std::int64_t time = api::read_time_ns("time", text_of(replicas.read("/api/v1/plant").body, "time"));
  if (std::smatch parts; std::regex_match(given, parts, kTimeOfDay)) {
    const std::int64_t of_day =
        nanoseconds((std::stod(parts[1]) * 60 + std::stod(parts[2])) * 60 + std::stod(parts[3]));
    time = epoch_ns(plant_time_zone().last_time(Nanos{of_day}, PlantTime{Nanos{time}}));
  } else if (std::regex_match(given, parts, kAgo)) {
    time -= nanoseconds(std::stod(parts[1]) * (parts[3] == "s" ? 1 : parts[3] == "m" ? 60 : 3600));
  } else {
    throw Failure(Exit::usage,
                  "--at takes a time of day (19:45:10), how long ago (90s, 5m, 2h), or SECONDS:NANOSECONDS");
  }
  return fmt::format("{}:{}", time / kNanosPerSecond, time % kNanosPerSecond);
}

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
    const std::string query = at.empty() ? "" : "?at=" + plant_time(replicas, at);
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
