#include <fmt/format.h>

#include <iostream>
#include <set>

#include "app/cli/options.h"
#include "app/cli/print.h"
#include "control/salvo.h"
#include "plant/channel_map.h"
#include "registry/evidence/standing.h"
#include "web/http/server.h"
#include "web/sheet/sheet.h"

namespace fabric::cli {
namespace {

namespace json = boost::json;

// Their names say nothing of which streams they will have.
std::set<std::string> spares_among(const json::array& inputs) {
  std::set<std::string> spares;
  for (const json::value& input : inputs) {
    const std::string source = text_of(input, "source");
    if (input.at("spare").as_bool()) spares.insert({source, source + ':' + text_of(input, "level")});
  }
  return spares;
}

std::string why_left_out(const json::value* levels, const std::set<std::string>& spares) {
  if (levels == nullptr) return "no route could give it what it has now";
  for (const auto& [level, source] : levels->as_object()) {
    if (!source.is_string()) continue;
    std::string_view name = source.get_string();
    if (spares.contains(std::string(name)) || (strip_channels(name) && spares.contains(std::string(name))))
      return fmt::format("it plays {}, a spare input that may have another stream by then",
                         std::string_view(source.get_string()));
  }
  return {};
}

json::object as_salvo(const json::array& destinations, const std::set<std::string>& spares) {
  json::array routes;
  for (const json::value& destination : destinations) {
    const bool foreign = destination.at("status") == "unverified";
    const json::value* levels = destination.as_object().if_contains(foreign ? "put_back" : "wanted");
    if (const std::string why = why_left_out(levels, spares); !why.empty()) {
      std::cerr << printable(fmt::format("{} is left out: {}", text_of(destination, "name"), why)) << '\n';
      continue;
    }
    json::object route{{"destination", destination.at("name")}};
    for (const auto& [level, source] : levels->as_object()) route[level] = source;
    routes.emplace_back(std::move(route));
  }
  return {{"routes", std::move(routes)}};
}

// One salvo can put back only one region's routes.
void keep_own_region(Replicas& replicas, json::array& destinations) {
  const auto has_region = [](const json::value& row) { return row.as_object().contains("region"); };
  if (std::ranges::none_of(destinations, has_region)) return;
  const std::string own = text_of(replicas.read("/api/v1/plant").body, "region");
  const auto is_anothers = [&](const json::value& row) {
    return has_region(row) && text_of(row, "region") != own;
  };
  destinations.erase(std::remove_if(destinations.begin(), destinations.end(), is_anothers),
                     destinations.end());
}

struct Export {
  void declare(CLI::App& app) {
    declare_options(app, selection);
    declare_options(app, client);
  }

  Exit run() const {
    Replicas replicas(client);
    auto [body, confirmed, asked] = replicas.read("/api/v1/destinations" + selection.query());
    if (!confirmed)
      throw Failure(Exit::unreachable, "no replica has a quorum, so the current routes are not known");
    keep_own_region(replicas, body.as_array());
    if (body.as_array().empty()) throw Failure(Exit::error, "no destination matches");
    if (const auto name = selection.lacking_from(body.as_array()))
      throw Failure(Exit::error, fmt::format("no destination matches \"{}\"", *name));
    for (const json::value& destination : body.as_array()) {
      const std::string reason = text_of(destination, "reason");
      if (reason == registry::kEstranged || reason == registry::kUnadopted)
        throw Failure(Exit::error, fmt::format("{}: {}", text_of(destination, "name"), reason));
    }
    const json::object salvo =
        as_salvo(body.as_array(), spares_among(replicas.read("/api/v1/inputs").body.as_array()));
    if (salvo.at("routes").as_array().empty()) throw Failure(Exit::error, "no route is left to export");
    if (salvo.at("routes").as_array().size() > kMaxSalvoRoutes ||
        bytes_to_send(salvo) > http::Limits{}.admin_body_bytes) {
      throw Failure(Exit::error,
                    "these routes are more than one salvo can put back; export them in parts, by name or "
                    "--site, or use `fabric backup`");
    }
    if (client.json) {
      print_json(salvo);
    } else {
      print_file(sheet::write_sheet(salvo.at("routes").as_array()));
    }
    return all_printed();
  }

  Selection selection;
  ClientOptions client;
};

}  // namespace

void add_export(Commands& commands) {
  commands.add<Export>("export", "Print the current routes as a sheet that `fabric salvo` puts back",
                       "  fabric export --dir run > routes.csv\n"
                       "  fabric export --site gallery --json --dir run > gallery.json");
}

}  // namespace fabric::cli
