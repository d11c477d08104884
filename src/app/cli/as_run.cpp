// `as-run`.
#include <fmt/format.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <deque>
#include <iostream>
#include <set>

#include "app/cli/clock_time.h"
#include "app/cli/options.h"
#include "app/cli/print.h"
#include "web/api/field.h"
#include "web/sheet/cells.h"
#include "web/sheet/sheet.h"

namespace fabric::cli {
namespace {

constexpr int kMostLines = 100'000;  // in one answer
constexpr const char* kEndOfTime = "3999999999:0";

const Cells& columns() {
  static const Cells members{"local_time", "destination", "level", "from",   "to",    "frame",
                             "result",     "salvo",       "who",   "action", "reason"};
  return members;
}

Cells cells_of(const boost::json::value& line) {
  Cells cells;
  for (const std::string& key : columns()) {
    const bool unrouted =
        (key == "from" || key == "to") && line.at(key).is_null() && !line.at("level").is_null();
    cells.push_back(unrouted ? std::string(sheet::kNothing) : text_of(line, key));
  }
  return cells;
}

// It tells the two passes of a repeated hour apart. With a sign first, a spreadsheet would take it for a
// formula.
std::string utc_offset_of(const boost::json::value& line) {
  return plant_time_zone().format("UTC%Ez",
                                  PlantTime{Nanos{api::read_time_ns("time", text_of(line, "time"))}});
}

std::string csv_row(Cells cells, std::string utc_offset) {
  cells.push_back(std::move(utc_offset));
  std::ranges::transform(cells, cells.begin(), sheet::write_cell);
  return fmt::format("{}\r\n", fmt::join(cells, ","));
}

struct AsRunCommand {
  void declare(CLI::App& app) {
    app.add_option("destination", destination, "Only this one's");
    app.add_option("--who", user, "Only this user's takes");
    app.add_flag("--takes", only_takes, "Only takes, without outages and starts");
    app.add_option("--since", since,
                   "From this time (19:45:10, '2027-03-01 19:45'), or this long ago (90s, 5m, 2h)");
    app.add_option("--until", until, "Up to such a time");
    app.add_option("--limit", limit, "The latest so many lines (50; with --csv, 100000; with --since, all)")
        ->check(CLI::Range(1, kMostLines).description(""));
    declare_options(app, client);
    app.add_flag("--csv", csv, "Print CSV, for a spreadsheet")->excludes("--json");
  }

  // Gives `use` each line, the latest first.
  void read(const std::function<void(const boost::json::value&)>& use) const {
    Replicas replicas(client);
    const bool is_export = !limit && (csv || !since.empty());
    std::string target = fmt::format("/api/v1/as-run?all={}&limit={}", !only_takes,
                                     limit.value_or(is_export ? kMostLines : 50));
    if (!destination.empty()) target += "&destination=" + percent_encoded(destination);
    if (!user.empty()) target += "&who=" + percent_encoded(user);
    const Period period = read_period(replicas, since, until);
    if (!since.empty()) target += "&since=" + period.since;
    std::string before = until.empty() && is_export ? kEndOfTime : period.until;
    std::set<std::string> warnings;  // two answers may tell of one gap
    // A take that was cancelled ahead of its time belongs to that time, and not to "the last minute".
    const auto is_yet_to_come = [&](const boost::json::value& line) {
      return !since.empty() && until.empty() && line.at("result") == "cancelled" &&
             api::read_time_ns("time", text_of(line, "time")) > epoch_ns(replicas.start().time);
    };
    do {
      const boost::json::value lines =
          replicas.read_confirmed(before.empty() ? target : target + "&until=" + std::exchange(before, {}));
      for (const boost::json::value& line : lines.as_array()) {
        if (line.at("result") == "more" && is_export && !since.empty()) {
          before = text_of(line, "time");
        } else if (line.at("action") == "log" ? warnings.insert(text_of(line, "reason")).second
                                              : !is_yet_to_come(line)) {
          use(line);
        }
      }
    } while (!before.empty());
    for (const std::string& warning : warnings) std::cerr << printable(warning) << '\n';
  }

  Exit run() const {
    if (client.json) {
      boost::json::array lines;
      read([&](const boost::json::value& line) { lines.push_back(line); });
      print_json(lines);
    } else if (csv) {
      std::deque<std::string> rows;
      read([&](const boost::json::value& line) {
        rows.push_front(csv_row(cells_of(line), utc_offset_of(line)));
      });
      print_file("\xEF\xBB\xBF" +
                 csv_row(columns(), "utc_offset"));  // without the mark, Excel does not read UTF-8
      for (std::string& row : rows) print_file(std::move(row));
    } else {
      std::vector<Cells> table;
      read([&](const boost::json::value& line) { table.push_back(cells_of(line)); });
      for (std::string& heading : table.emplace_back(columns())) boost::to_upper(heading);
      std::ranges::reverse(table);
      print_table(table);
    }
    return all_printed();
  }

  std::string destination;
  std::string user;
  std::string since;
  std::string until;
  std::optional<int> limit;
  bool only_takes = false;
  bool csv = false;
  ClientOptions client;
};

}  // namespace

void add_as_run(Commands& commands) {
  commands.add<AsRunCommand>("as-run", "List what each destination played, and from which frame",
                             "  fabric as-run pgm --dir run\n"
                             "  fabric as-run --since 19:00:00 --csv --dir run > as-run.csv");
}

}  // namespace fabric::cli
