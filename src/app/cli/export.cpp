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
    json::object route{{"destination", destination.at("name")}};
    // A third-party receiver that another controller has connected is not to be disconnected.
    const bool foreign = destination.at("status") == "unverified";
    for (const auto& [level, source] : destination.at("wanted").as_object())
      route[level] = foreign && source.is_null() ? destination.at("active").at(level) : source;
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
    if (client.json) {
      print_json(as_salvo(body.as_array()));
    } else {
      print_file(sheet::write_sheet(as_salvo(body.as_array()).at("routes").as_array()));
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
