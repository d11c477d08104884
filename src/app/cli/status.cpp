#include <fmt/format.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <iostream>

#include "app/cli/fire.h"
#include "app/cli/options.h"
#include "app/cli/print.h"

namespace fabric::cli {
namespace {

namespace json = boost::json;

struct Listing {
  std::string path;
  Cells columns;
  Cells healthy;  // statuses
};

const Listing kDestinations{"destinations",
                            {"name", "status", "wanted", "active", "fallbacks", "alignment", "within_us",
                             "protection", "lost_twin", "loss_spells", "offset", "needs", "lost_frames",
                             "lock", "reason", "alarm", "overbooked", "content_alarm"},
                            {"live", "idle"}};
const Listing kSources{
    "sources", {"name", "status", "node", "site", "peaks_dbfs", "content_alarm"}, {"present"}};
const Listing kNodes{
    "nodes", {"name", "status", "role", "site", "version", "leader", "drain", "strain", "reason"}, {"alive"}};

std::string in_ms(const json::value& row, std::string_view key) {
  const json::value* value = row.as_object().if_contains(key);
  return value == nullptr ? "" : fmt::format("{:g}ms", value->to_number<double>());
}

std::string describe_offset(const json::value& row) {
  const json::value* change = row.as_object().if_contains("link_offset_change");
  return in_ms(row, "link_offset_ms") +
         (change != nullptr && change->at("settled") == false ? ">" + in_ms(*change, "to_ms") : "") +
         (row.as_object().contains("link_offset_auto") ? "(auto)" : "");
}
const Listing kGateways{"gateways",
                        {"name", "status", "round_trip_ms", "loss_ppm", "packets_unrecovered", "connections",
                         "malformed", "reason"},
                        {"live"}};

// With commas, and every level's after the last's.
std::string listed(const json::value& items) {
  Cells parts;
  if (items.is_object()) {
    for (const auto& level : items.get_object()) parts.push_back(listed(level.value()));
    return fmt::to_string(fmt::join(parts, " "));
  }
  for (const json::value& item : items.as_array())
    parts.push_back(item.is_string() ? std::string(item.get_string()) : std::to_string(item.as_int64()));
  return fmt::to_string(fmt::join(parts, ","));
}

std::string cell_of(const json::value& row, const std::string& column) {
  if ((column == "fallbacks" || column == "peaks_dbfs") && row.as_object().contains(column))
    return listed(row.at(column));
  if (column == "offset") return describe_offset(row);
  if (column == "loss_spells" && row.as_object().contains(column))
    return fmt::format("red={},blue={}", text_of(row.at(column), "red"), text_of(row.at(column), "blue"));
  if (column == "needs") return in_ms(row, "link_offset_needed_ms");
  if (column == "wanted" || column == "active") return describe_route(row.at(column));
  return column == "lock" ? describe_lock(row) : text_of(row, column);
}

void print_rows(const json::array& rows, Cells columns) {
  std::erase_if(columns, [&](const std::string& column) {
    return std::ranges::all_of(rows, [&](const json::value& row) {
      return text_of(row, column).empty() && cell_of(row, column).empty();
    });
  });
  std::vector<Cells> table(1);
  for (const std::string& column : columns) table[0].push_back(boost::to_upper_copy(column));
  for (const json::value& row : rows) {
    Cells& cells = table.emplace_back();
    for (const std::string& column : columns) cells.push_back(cell_of(row, column));
  }
  if (!rows.empty()) print_table(table);
}

// Many destinations share each.
void print_auto_reasons(const json::array& rows) {
  std::map<std::string, Cells> names;
  for (const json::value& row : rows) {
    if (row.as_object().contains("link_offset_auto"))
      names[text_of(row, "link_offset_reason")].push_back(text_of(row, "name"));
  }
  names.erase("");
  for (const auto& [reason, alike] : names) {
    std::cout << printable(fmt::format("{}{}: {}\n", alike.front(),
                                       alike.size() > 1 ? fmt::format(" and {} more", alike.size() - 1) : "",
                                       reason));
  }
}

void print_totals(const json::array& rows) {
  std::map<std::string, std::size_t> totals;
  for (const json::value& row : rows) ++totals[text_of(row, "status")];
  std::cout << rows.size() << " listed";
  for (const auto& [status, count] : totals) std::cout << ", " << count << ' ' << status;
  std::cout << '\n';
}

struct Status {
  void declare(CLI::App& app) {
    declare_options(app, selection);
    auto* other = app.add_flag("--sources", sources, "List sources, not destinations");
    app.add_flag("--nodes", nodes, "List processes, not destinations")->excludes(other);
    app.add_flag("--gateways", gateways, "List gateways, not destinations")
        ->excludes(other)
        ->excludes("--nodes");
    app.add_flag("--check", check,
                 "Exit 8 unless something is listed, and all of it is live, idle, present or alive, with no "
                 "silence, black or freeze");
    declare_options(app, client);
  }

  Exit run() const {
    const Listing& listing = gateways ? kGateways : sources ? kSources : nodes ? kNodes : kDestinations;
    std::string query = selection.query();
    if (&listing == &kDestinations) query += query.empty() ? "?needs=true" : "&needs=true";
    const auto [body, confirmed, asked] = Replicas(client).read("/api/v1/" + listing.path + query);
    const json::array& rows = body.as_array();
    if (!confirmed) std::cerr << "fabric: no replica has a quorum, so this may be out of date\n";
    if (client.json) {
      print_json(body);
    } else {
      print_rows(rows, listing.columns);
      print_auto_reasons(rows);
      print_totals(rows);
    }
    const std::optional<std::string> lacking = selection.lacking_from(rows);
    if (lacking) std::cerr << "fabric: nothing matches \"" << printable_line(*lacking) << "\"\n";
    const bool healthy =
        confirmed && !lacking && !rows.empty() && std::ranges::all_of(rows, [&](const json::value& row) {
          return std::ranges::count(listing.healthy, text_of(row, "status")) > 0 &&
                 !row.as_object().contains("content_alarm");
        });
    return check && !healthy ? Exit::unhealthy : Exit::ok;
  }

  Selection selection;
  bool sources = false;
  bool nodes = false;
  bool gateways = false;
  bool check = false;
  ClientOptions client;
};

struct Acknowledge {
  void declare(CLI::App& app) {
    auto* which = app.add_option_group("destinations")->require_option(1);
    which->add_option("destination", destinations, "The destinations");
    which->add_flag("--all", all, "Every destination whose last take has failed");
    declare_edit_options(app, options);
  }

  Exit run() const {
    json::array names(destinations.begin(), destinations.end());
    if (all) {
      const json::value rows = Replicas(options.client).read_confirmed("/api/v1/destinations");
      for (const json::value& row : rows.as_array()) {
        // A third party's name may be shared, and its label is its id.
        if (!text_of(row, "alarm").empty())
          names.push_back(row.at(row.at("status") == "unverified" ? "label" : "name"));
      }
    }
    if (!names.empty())
      return send_change("POST", "/api/v1/acknowledge", {{"destinations", std::move(names)}}, options);
    if (options.client.json) {
      print_json(json::object{{"outcome", "accepted"}, {"routes", json::array()}});
    } else {
      std::cout << "No destination's last take has failed.\n";
    }
    return Exit::ok;
  }

  std::vector<std::string> destinations;
  bool all = false;
  FireOptions options;
};

}  // namespace

void add_status(Commands& commands) {
  commands.add<Status>("status", "Show what each destination should play, and whether it does",
                       "  fabric status --dir run\n"
                       "  fabric status 'mon*' --status failed,degraded,marked,stale --dir run\n"
                       "  fabric status --nodes --check --dir run");
  commands.add<Acknowledge>("acknowledge", "Stop showing that a destination's last take failed",
                            "  fabric acknowledge mon1 mon2 --dir run\n"
                            "  fabric acknowledge --all --dir run");
}

}  // namespace fabric::cli
