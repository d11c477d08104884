// `as-run`.
#include <fmt/format.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/range/adaptor/reversed.hpp>
#include <iostream>

#include "app/cli/options.h"
#include "app/cli/print.h"
#include "web/sheet/cells.h"
#include "web/sheet/sheet.h"

namespace fabric::cli {
namespace {

// A heading, and then the earliest line first.
std::vector<Cells> tabulate(const boost::json::array& lines) {
  const Cells members{"local_time", "destination", "level", "from",   "to",    "frame",
                      "result",     "salvo",       "who",   "action", "reason"};
  std::vector<Cells> table{members};
  for (const boost::json::value& line : boost::adaptors::reverse(lines)) {
    Cells& cells = table.emplace_back();
    for (const std::string& key : members) {
      const bool unrouted =
          (key == "from" || key == "to") && line.at(key).is_null() && !line.at("level").is_null();
      cells.push_back(unrouted ? std::string(sheet::kNothing) : text_of(line, key));
    }
  }
  return table;
}

std::string to_csv(std::vector<Cells> table) {
  std::string text = "\xEF\xBB\xBF";  // without it, Excel does not read UTF-8
  for (Cells& cells : table) {
    std::ranges::transform(cells, cells.begin(), sheet::write_cell);
    text += fmt::format("{}\r\n", fmt::join(cells, ","));
  }
  return text;
}

struct AsRunCommand {
  void declare(CLI::App& app) {
    app.add_option("destination", destination, "Only this one's");
    app.add_option("--who", user, "Only this user's");
    app.add_option("--since", since, "From this time of day (19:45:10), or this long ago (90s, 5m, 2h)");
    app.add_option("--limit", limit, "The latest so many lines (50; with --csv or --since, 100000)")
        ->check(CLI::Range(1, kMostLines).description(""));
    declare_options(app, client);
    app.add_flag("--csv", csv, "Print CSV, for a spreadsheet")->excludes("--json");
  }

  Exit run() const {
    Replicas replicas(client);
    const int most = limit.value_or(csv || !since.empty() ? kMostLines : 50);
    std::string target = fmt::format("/api/v1/as-run?limit={}", most);
    if (!destination.empty()) target += "&destination=" + percent_encoded(destination);
    if (!user.empty()) target += "&who=" + percent_encoded(user);
    if (!since.empty()) target += "&since=" + past_time(replicas, "--since", since);
    const boost::json::value lines = replicas.read_confirmed(target);
    if (client.json) {
      print_json(lines);
    } else if (std::vector<Cells> table = tabulate(lines.as_array()); csv) {
      print_file(to_csv(std::move(table)));
    } else {
      for (std::string& heading : table[0]) boost::to_upper(heading);
      print_table(table);
    }
    if (!limit && std::ssize(lines.as_array()) >= kMostLines)
      std::cerr << "the list is cut short; name a destination to see the rest\n";
    return all_printed();
  }

  static constexpr int kMostLines = 100'000;

  std::string destination;
  std::string user;
  std::string since;
  std::optional<int> limit;
  bool csv = false;
  ClientOptions client;
};

}  // namespace

void add_as_run(Commands& commands) {
  commands.add<AsRunCommand>("as-run", "List what each level went from and to, and on which frame",
                             "  fabric as-run pgm --dir run\n"
                             "  fabric as-run --since 19:00:00 --csv --dir run > as-run.csv");
}

}  // namespace fabric::cli
