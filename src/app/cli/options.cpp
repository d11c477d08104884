#include "app/cli/options.h"

#include <fmt/format.h>

#include "app/cli/print.h"
#include "plant/patterns.h"

namespace fabric::cli {

void declare_options(CLI::App& app, ClientOptions& options) {
  auto* dir = app.add_option("--dir", options.dir, "The folder given to `fabric up` (or FABRIC_DIR)")
                  ->type_name("DIR");
  app.add_option("--url", options.urls, "Replicas' addresses, separated by commas (or FABRIC_URL)")
      ->type_name("URL")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->excludes(dir);
  app.add_option("--token-file", options.token_file,
                 "For a plant with credentials (or the token in FABRIC_TOKEN)")
      ->type_name("FILE");
  app.add_option("--ca", options.authority_file, "The authority that vouches for the plant (or FABRIC_CA)")
      ->type_name("FILE");
  app.add_option("--timeout", options.timeout_s, "How long to keep trying (10)")
      ->type_name("SECONDS")
      ->check(CLI::Range(0.01, 3600.0).description(""));
  app.add_flag("--json", options.json, "Print JSON");
}

void declare_options(CLI::App& app, FireOptions& options) {
  auto* frame = app.add_option("--frame", options.frame, "Cut on this house frame, counted from the epoch");
  auto* in = app.add_option("--in", options.delay_s, "Cut this long from now")
                 ->type_name("SECONDS")
                 ->check(CLI::Range(0.0, 1e7).description(""))
                 ->excludes(frame);
  auto* timecode = app.add_option("--timecode", options.timecode,
                                  "Cut when the clock reads this, in the plant's time zone")
                       ->type_name("HH:MM:SS:FF")
                       ->excludes(frame, in);
  app.add_option("--at", options.at, "Cut at this date and time, such as 'tomorrow 14:00'")
      ->type_name("TIME")
      ->excludes(frame, in, timecode);
  declare_route_options(app, options);
}

void declare_route_options(CLI::App& app, FireOptions& options) {
  app.add_option("--require", options.require, "all: one bad route rejects every route (any by default)")
      ->check(CLI::IsMember({"all", "any"}));
  const auto declare_flag = [&](const char* name, const char* key, bool& flag, const char* help) {
    const auto note = [&options, &flag, key](std::int64_t count) {
      flag = count > 0;
      if (!flag) options.denied.emplace_back(key);
    };
    app.add_flag_function(name, note, help);
  };
  declare_flag("--force", "force", options.force, "Take sources that are known to be absent");
  declare_flag("--dry-run", "dry_run", options.dry_run, "Check the routes and change nothing");
  declare_flag("--override", "override", options.override_locks,
               "Switch locked destinations too; this is recorded");
  declare_edit_options(app, options);
}

void declare_edit_options(CLI::App& app, FireOptions& options) {
  app.add_option("--id", options.id, "Sending the same id again never acts twice (a new one by default)");
  declare_options(app, options.client);
}

void declare_options(CLI::App& app, Selection& selection) {
  app.add_option("name", selection.names, "Only these names; * and ? match as in a shell");
  app.add_option("--site", selection.sites, "Only at these sites")->delimiter(',')->allow_extra_args(false);
  app.add_option("--status", selection.statuses, "Only with these statuses")
      ->delimiter(',')
      ->allow_extra_args(false);
}

std::string Selection::query() const {
  std::string text;
  const auto add = [&](std::string_view key, const std::vector<std::string>& values) {
    if (values.empty()) return;
    text += fmt::format("{}{}={}", text.empty() ? '?' : '&', key,
                        percent_encoded(fmt::to_string(fmt::join(values, ","))));
  };
  add("name", names);
  add("site", sites);
  add("status", statuses);
  return text;
}

std::optional<std::string> Selection::lacking_from(const boost::json::array& rows) const {
  if (names.empty() || !sites.empty() || !statuses.empty()) return std::nullopt;
  for (const std::string& name : split_patterns(fmt::to_string(fmt::join(names, ",")))) {
    const auto has_it = [wanted = Patterns{name}](const boost::json::value& row) {
      return matches_any(wanted, text_of(row, "name")) || matches_any(wanted, text_of(row, "label"));
    };
    if (name.find_first_of("*?[") == std::string::npos && std::ranges::none_of(rows, has_it)) return name;
  }
  return std::nullopt;
}

}  // namespace fabric::cli
