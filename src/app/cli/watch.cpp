#include <fmt/chrono.h>

#include <iostream>
#include <thread>

#include "app/cli/options.h"
#include "app/cli/print.h"
#include "base/time/utc.h"
#include "plant/patterns.h"
#include "web/api/json_text.h"

namespace fabric::cli {
namespace {

namespace json = boost::json;
using Steady = std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;

// Short enough that silence is reported while the last evidence is still young.
constexpr double kPatienceSeconds = 1.5;
constexpr std::chrono::milliseconds kBetweenReplicas{100};

std::string describe_change(const json::value& row) {
  const std::string wanted = describe_route(row.at("wanted"));
  const std::string active = describe_route(row.at("active"));
  std::string line = fmt::format("{}  {}  {}", text_of(row, "name"), text_of(row, "status"), active);
  if (wanted != active) line += ", wanted " + wanted;
  line += ", protection " + text_of(row, "protection");
  if (const std::string twin = text_of(row, "lost_twin"); !twin.empty()) line += ", lost its twin on " + twin;
  if (const std::string lost = text_of(row, "lost_frames"); !lost.empty())
    line += ", " + lost + " frames lost";
  if (const std::string lock = describe_lock(row); !lock.empty()) line += ", locked by " + lock;
  for (const char* key : {"reason", "alarm"}) {
    if (const std::string text = text_of(row, key); !text.empty()) line += ": " + text;
  }
  return line;
}

struct Watch {
  void declare(CLI::App& app) {
    declare_options(app, selection);
    app.add_option("--for", duration_s, "Stop after this long")
        ->type_name("SECONDS")
        ->check(CLI::Range(0.0, 1e9).description(""));
    client.timeout_s = kPatienceSeconds;
    declare_options(app, client);
  }

  Exit run() {
    std::optional<Replicas> replicas(client);
    replicas->read("/api/v1/destinations" + selection.query());  // a mistake in the arguments ends it here
    if (!selection.names.empty()) names = split_patterns(fmt::to_string(fmt::join(selection.names, ",")));
    start = Steady::now();
    while (true) {
      unread.clear();
      const std::string target =
          "/api/v1/events" + (last_id.empty() ? "" : "?after=" + percent_encoded(last_id));
      const std::string problem =
          replicas->follow(target, [this](std::string_view bytes) { return take(bytes); });
      if (!problem.empty()) show_loss(problem);
      if (is_over()) return lost ? Exit::unreachable : Exit::ok;
      std::this_thread::sleep_for(kBetweenReplicas);
      if (replicas->have_changed(client)) replicas.emplace(client);
    }
  }

  // After a reset comes the whole state, perhaps of a plant that has been changed.
  void drop_unlisted() {
    for (auto& [name, known] : shown) {
      if (known.listed || known.row.is_null()) continue;
      if (is_selected(known.row)) show({{"name", name}, {"removed", true}}, name + "  removed");
      known = {};
    }
  }

  bool is_over() const { return duration_s && Steady::now() - start >= Seconds(*duration_s); }

  // Returns whether to go on listening to this replica.
  bool take(std::string_view bytes) {
    std::size_t searched = unread.size();
    unread += bytes;
    for (std::size_t end = 0; (end = unread.find('\n', searched)) != std::string::npos; searched = 0) {
      const std::string line = unread.substr(0, end);
      unread.erase(0, end + 1);
      if (line.starts_with("id: ")) next_id = line.substr(4);
      if (line.starts_with("event: ")) event = line.substr(7);
      if (line.starts_with("data: ") && !on_event(line.substr(6))) return false;
    }
    return true;
  }

  bool on_event(const std::string& data) {
    if (event == "reset") {
      last_id.clear();  // or a stream that broke now would be resumed, with the rest of the state unsent
      for (auto& [name, known] : shown) known.listed = false;
    }
    if (event == "destinations") {
      const json::value rows = api::parse_description(data);
      for (const json::value& row : rows.as_array()) show_change(row);
    }
    if (event != "tick") return true;
    last_id = next_id;
    const bool confirmed = api::parse_description(data).at("confirmed").as_bool();
    if (confirmed) drop_unlisted();
    if (std::exchange(lost, false)) {
      for (auto& [name, known] : shown) show_change(json::value(known.row));
    }
    return confirmed && !is_over();
  }

  // A destination is shown as it leaves a status as well as when it enters it.
  bool is_selected(const json::value& row) const {
    return row.is_object() &&
           (selection.statuses.empty() || std::ranges::count(selection.statuses, text_of(row, "status")) > 0);
  }

  void show_change(const json::value& row) {
    if (row.is_null() || !matches_any(names, text_of(row, "name")) ||
        !matches_any(selection.sites, text_of(row, "site")))
      return;
    Known& before = shown[text_of(row, "name")];
    before.listed = true;
    if (before.holds && before.row == row) return;
    if (is_selected(row) || is_selected(before.row)) show(row.as_object(), describe_change(row));
    before = {row, true, true};
  }

  // Everything is shown again once a replica answers.
  void show_loss(const std::string& cause) {
    if (!std::exchange(lost, true)) show({{"error", cause}}, "nothing above is known to hold: " + cause);
    for (auto& [name, known] : shown) known.holds = false;
  }

  void show(json::object change, const std::string& line) const {
    const std::time_t now = std::time(nullptr);
    change["seen"] = fmt::format("{:%FT%TZ}", fmt::gmtime(now));
    if (client.json) return print_json(change);
    std::cout << plant_time_zone().format("%T  ", PlantTime{now * 1s + kTaiMinusUtc}) << printable_line(line)
              << std::endl;
  }

  struct Known {
    json::value row;
    bool holds = false;   // it has been shown since the last loss
    bool listed = false;  // the replica has sent it since the last reset
  };

  Selection selection;
  Patterns names;
  std::optional<double> duration_s;
  ClientOptions client;
  Steady::time_point start;
  std::map<std::string, Known> shown;
  std::string unread, event, next_id, last_id;
  bool lost = false;
};

}  // namespace

void add_watch(Commands& commands) {
  commands.add<Watch>("watch", "Print destinations as they change",
                      "  fabric watch --dir run\n"
                      "  fabric watch --status marked,stale --json --for 60 --dir run");
}

}  // namespace fabric::cli
