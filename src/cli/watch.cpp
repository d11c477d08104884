#include <fmt/chrono.h>

#include <iostream>
#include <thread>

#include "cli/options.h"
#include "cli/print.h"

namespace fabric::cli {
namespace {

namespace json = boost::json;
using Steady = std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;

// Short enough that silence is reported while the last evidence is still young.
constexpr double kPatienceSeconds = 1.5;

std::string describe_change(const json::value& row) {
  const std::string wanted = describe_route(row.at("wanted"));
  const std::string active = describe_route(row.at("active"));
  std::string line = fmt::format("{}  {}  {}", text_of(row, "name"), text_of(row, "status"), active);
  if (wanted != active) line += ", wanted " + wanted;
  line += ", protection " + text_of(row, "protection");
  for (const char* key : {"reason", "alarm"}) {
    if (const std::string text = text_of(row, key); !text.empty()) line += ": " + text;
  }
  return line;
}

struct Watch {
  void declare(CLI::App& app) {
    declare_options(app, selection);
    app.add_option("--every", period_s, "Time between readings (0.25)")
        ->type_name("SECONDS")
        ->check(CLI::Range(0.02, 3600.0).description(""));
    app.add_option("--for", duration_s, "Stop after this long")
        ->type_name("SECONDS")
        ->check(CLI::Range(0.0, 1e9).description(""));
    client.timeout_s = kPatienceSeconds;
    declare_options(app, client);
  }

  Exit run() {
    Replicas replicas(client);
    // Statuses are chosen here, so that a destination is seen to leave one as well as to enter it.
    const std::string target = "/api/v1/destinations" + Selection{selection.names, selection.sites}.query();
    replicas.read("/api/v1/destinations" + selection.query());  // a mistake in the arguments ends it here
    const auto start = Steady::now();
    do {
      try {
        show_changes(replicas.read(target).body.as_array());
      } catch (const Failure& failure) {
        show_loss(failure.what());
      }
      std::this_thread::sleep_for(Seconds(period_s));
    } while (!duration_s || Steady::now() - start < Seconds(*duration_s));
    return lost ? Exit::unreachable : Exit::ok;
  }

  bool is_selected(const json::value& row) const {
    return row.is_object() &&
           (selection.statuses.empty() || std::ranges::count(selection.statuses, text_of(row, "status")) > 0);
  }

  void show_changes(const json::array& rows) {
    lost = false;
    for (const json::value& row : rows) {
      json::value& before = shown[text_of(row, "name")];
      if (before == row) continue;
      if (is_selected(row) || is_selected(before)) show(row.as_object(), describe_change(row));
      before = row;
    }
  }

  // Everything is shown again once a replica answers.
  void show_loss(const std::string& cause) {
    if (!std::exchange(lost, true)) show({{"error", cause}}, "nothing above is known to hold: " + cause);
    shown.clear();
  }

  void show(json::object event, const std::string& line) const {
    const std::time_t now = std::time(nullptr);
    event["seen"] = fmt::format("{:%FT%TZ}", fmt::gmtime(now));
    if (client.json) return print_json(event);
    std::cout << fmt::format("{:%T}  ", fmt::localtime(now)) << printable(line) << std::endl;
  }

  Selection selection;
  double period_s = 0.25;
  std::optional<double> duration_s;
  ClientOptions client;
  std::unordered_map<std::string, json::value> shown;
  bool lost = false;
};

}  // namespace

void add_watch(Commands& commands) {
  commands.add<Watch>("watch", "Print destinations as they change",
                      "  fabric watch --dir run\n"
                      "  fabric watch --status marked,stale --json --for 60 --dir run");
}

}  // namespace fabric::cli
