#include <fmt/format.h>

#include <iostream>

#include "app/cli/options.h"
#include "app/cli/print.h"
#include "registry/evidence/estranged.h"
#include "web/sheet/sheet.h"

namespace fabric::cli {
namespace {

namespace json = boost::json;
using registry::kEstranged;

json::object as_salvo(const json::array& destinations) {
  json::array routes;
  for (const json::value& destination : destinations) {
    const bool foreign = destination.at("status") == "unverified";
    const json::value* levels = destination.as_object().if_contains(foreign ? "put_back" : "wanted");
    if (levels == nullptr) {
      std::cerr << printable(fmt::format("{} is left out: no route could give it what it has now",
                                         text_of(destination, "name")))
                << '\n';
      continue;
    }
    json::object route{{"destination", destination.at("name")}};
    for (const auto& [level, source] : levels->as_object()) route[level] = source;
    routes.emplace_back(std::move(route));
  }
  return {{"routes", std::move(routes)}};
}

struct Export {
  void declare(CLI::App& app) {
    declare_options(app, selection);
    declare_options(app, client);
  }

  Exit run() const {
    const auto [body, confirmed, asked] = Replicas(client).read("/api/v1/destinations" + selection.query());
    if (!confirmed)
      throw Failure(Exit::unreachable, "no replica has a quorum, so the current routes are not known");
    if (body.as_array().empty()) throw Failure(Exit::error, "no destination matches");
    for (const json::value& destination : body.as_array()) {
      if (text_of(destination, "reason") == kEstranged)
        throw Failure(Exit::error, fmt::format("{}: {}", text_of(destination, "name"), kEstranged));
    }
    const json::object salvo = as_salvo(body.as_array());
    if (salvo.at("routes").as_array().empty()) throw Failure(Exit::error, "no route is left to export");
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
