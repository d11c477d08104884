#include "app/cli/options.h"
#include "plant/level_names.h"
#include "web/sheet/sheet.h"

namespace fabric::cli {
namespace {

struct Take {
  void declare(CLI::App& app) {
    app.add_option("destination", destination, "The destination to switch")->required();
    app.add_option("source,--source", sources["source"],
                   "The source for every level that it has, or (none) for all");
    for (const std::string_view name : kLevelNames) {
      const std::string level(name);
      auto* option = app.add_option("--" + level, sources[level], "The source for " + level + " alone")
                         ->type_name("SOURCE");
      if (level == "audio2") option->description("The same for further audio levels, up to --audio16");
      if (level > "audio" && level < "data" && level != "audio2") option->group("");
    }
    declare_options(app, options);
  }

  Exit run() const {
    boost::json::object route{{"destination", destination}};
    for (const auto& [key, source] : sources) {
      if (!source.empty())
        route[key] = source == sheet::kNothing ? boost::json::value() : boost::json::value(source);
    }
    if (route.size() == 1) throw Failure(Exit::usage, "name a source, or one of --video, --audio and --data");
    boost::json::object salvo;
    salvo["routes"].emplace_array().emplace_back(std::move(route));
    return fire(std::move(salvo), options);
  }

  std::string destination;
  std::map<std::string, std::string> sources;  // by the route's key
  FireOptions options;
};

}  // namespace

void add_take(Commands& commands) {
  commands.add<Take>("take", "Switch one destination",
                     "  fabric take mon1 cam2 --dir run\n"
                     "  fabric take mon1 --audio cam3 --dir run     only the audio changes\n"
                     "  fabric take mon1 cam2 --in 10 --dir run     ten seconds from now");
}

}  // namespace fabric::cli
