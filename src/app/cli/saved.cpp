// `save`, `saved`, `fire` and `forget`: salvos that the registry keeps by name.
#include <iostream>

#include "app/cli/files.h"
#include "app/cli/options.h"
#include "app/cli/print.h"
#include "web/sheet/sheet.h"

namespace fabric::cli {
namespace {

namespace json = boost::json;

constexpr const char* kAll = "(all)";  // what --current is given when it names no destination

// What a file holds as a request to fire, and as `saved --json` printed it. The registry checks the rest.
constexpr std::string_view kOfOneFiring[] = {"id", "frame", "timecode", "force", "dry_run", "override"};
constexpr std::string_view kOfTheListing[] = {"name", "count", "revision", "who", "time"};

struct Named {
  void declare_name(CLI::App& app) { app.add_option("name", name, "The saved salvo's name")->required(); }
  std::string path() const { return "/api/v1/saved/" + percent_encoded(name); }

  // In a plant with regions, every sending then goes to the one that has saved it.
  FireOptions at_its_keeper() const {
    FireOptions there = options;
    if (Replicas replicas(options.client); replicas.span_regions())
      there.client.region = text_of(replicas.read_confirmed(path()), "region");
    return there;
  }

  std::string name;
  FireOptions options;
};

struct Save : Named {
  void declare(CLI::App& app) {
    declare_name(app);
    auto* from = app.add_option("file", file, "A CSV sheet, a JSON list of routes, or - for standard input");
    current =
        app.add_option("--current", destinations, "The current routes: all, or those of these destinations")
            ->type_name("[DESTINATION...]")
            ->expected(0, CLI::detail::expected_max_vector_size)
            ->default_str(kAll)
            ->excludes(from);
    app.add_option("--description", description, "What it is for");
    app.add_option("--require", options.require, "any: a bad route is rejected alone (all by default)")
        ->check(CLI::IsMember({"all", "any"}));
    app.add_option("--revision", revision, "Only if it is still at this revision; 0 if it must be new");
    declare_edit_options(app, options);
  }

  Exit run() {
    if (file.empty() && current->count() == 0) throw Failure(Exit::usage, "name a file, or give --current");
    if (std::ranges::count(destinations, "") != 0) throw Failure(Exit::usage, "--current: a name is empty");
    json::object request;
    SalvoFile given;
    if (!file.empty()) {
      given = read_salvo_file(file, options.client);
      for (const auto& [key, value] : given.salvo) {
        if (std::ranges::count(kOfOneFiring, std::string_view(key)) > 0) {
          std::cerr << '"' << key << "\" is not saved; give it to `fabric fire`\n";
        } else if (std::ranges::count(kOfTheListing, std::string_view(key)) == 0) {
          request[key] = value;
        }
      }
    } else {
      request["current"] = destinations == Cells{kAll}
                               ? json::value(true)
                               : json::array(destinations.begin(), destinations.end());
    }
    if (description) request["description"] = *description;
    if (revision) request["revision"] = *revision;
    const Exit exit = send_change("PUT", path(), std::move(request), options, given.rows);
    if (exit == Exit::ok && file.empty() && destinations == Cells{kAll}) name_those_left_out();
    return exit;
  }

  void name_those_left_out() const try {
    const json::value others = Replicas(options.client).read("/api/v1/destinations?status=unverified").body;
    for (const json::value& receiver : others.as_array())
      std::cerr << printable(text_of(receiver, "name")) << " is left out: it is a third-party receiver\n";
  } catch (const Failure&) {
    std::cerr << "any third-party receivers are left out\n";
  }

  std::string file;
  CLI::Option* current = nullptr;
  std::vector<std::string> destinations;
  std::optional<std::string> description;
  std::optional<std::uint64_t> revision;
};

struct Saved : Named {
  void declare(CLI::App& app) {
    app.add_option("name", name, "Print this one's routes, as a sheet");
    declare_options(app, options.client);
  }

  Exit run() const {
    if (name.empty()) {
      return print_list(options.client, "/api/v1/saved",
                        {"name", "count", "require", "revision", "who", "time", "description"});
    }
    const json::value saved = Replicas(options.client).read_confirmed(path());
    if (options.client.json) {
      print_json(saved);
    } else {
      print_file(sheet::write_sheet(saved.at("routes").as_array()));
    }
    return all_printed();
  }
};

struct Fire : Named {
  void declare(CLI::App& app) {
    declare_name(app);
    declare_options(app, options);
    app.get_option("--require")->description("all: one bad route rejects every route (as saved by default)");
  }

  Exit run() const { return send_change("POST", path() + "/fire", {}, at_its_keeper()); }
};

struct Forget : Named {
  void declare(CLI::App& app) {
    declare_name(app);
    declare_edit_options(app, options);
  }

  Exit run() const { return send_change("DELETE", path(), {}, at_its_keeper()); }
};

}  // namespace

void add_saved(Commands& commands) {
  commands.add<Save>("save", "Keep a salvo in the registry, under a name",
                     "  fabric save half-time examples/salvo.csv --dir run\n"
                     "  fabric save as-it-was --current --dir run\n"
                     "  fabric save wall --current mon1 mon2 --description 'the wall' --dir run");
  commands.add<Saved>("saved", "List the saved salvos, or print one",
                      "  fabric saved --dir run\n"
                      "  fabric saved half-time --dir run > half-time.csv     edit it, and save it again");
  commands.add<Fire>("fire", "Fire, schedule or check a saved salvo",
                     "  fabric fire half-time --dry-run --dir run\n"
                     "  fabric fire half-time --dir run\n"
                     "  fabric fire half-time --timecode 19:45:00:00 --id break-1 --dir run");
  commands.add<Forget>("forget", "Delete a saved salvo", "  fabric forget half-time --dir run");
}

}  // namespace fabric::cli
