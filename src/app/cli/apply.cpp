#include <fmt/format.h>

#include <boost/json/serialize.hpp>
#include <iostream>
#include <span>
#include <thread>

#include "app/cli/options.h"
#include "app/cli/print.h"
#include "plant/load.h"
#include "plant/region.h"
#include "web/api/plant_text.h"

namespace fabric::cli {
namespace {

namespace json = boost::json;
using Steady = std::chrono::steady_clock;

constexpr std::chrono::milliseconds kAskAgainAfter{100};
constexpr std::chrono::seconds kTimeToSettle{2};
constexpr const char* kEditionPath = "/api/v1/plant/edition?brief=true";
constexpr std::size_t kMostShown = 40;

void print_changes(const json::value& answer) {
  const json::array& changes = answer.at("changes").as_array();
  std::vector<Cells> rows;
  for (const json::value& change : std::span(changes).first(std::min(changes.size(), kMostShown)))
    rows.push_back({text_of(change, "change"), text_of(change, "kind"), text_of(change, "name")});
  if (!rows.empty()) print_table(rows);
  if (changes.size() > kMostShown)
    std::cout << "and " << changes.size() - kMostShown << " more; --json lists them all\n";
  const json::array& offsets = answer.at("link_offsets").as_array();
  for (const json::value& row : std::span(offsets).first(std::min(offsets.size(), kMostShown))) {
    const json::value& change = row.at("link_offset_change");
    std::cout << printable(fmt::format("{}: from {:g} ms to {:g} ms, over frames {} to {}\n",
                                       text_of(row, "name"), change.at("from_ms").to_number<double>(),
                                       change.at("to_ms").to_number<double>(), text_of(change, "frame"),
                                       text_of(change, "settled_frame")));
  }
  if (const auto count = answer.at("unprotected").as_int64(); count > 0)
    std::cout << "This leaves " << counted(count, "destination") << " on one plane only.\n";
  for (const json::value& warning : answer.at("warnings").as_array())
    std::cout << "Warning: " << printable(warning.as_string()) << '\n';
}

// The answer to this command's own second sending lists no changes.
void keep_changes(const json::value& rehearsed, json::object& answer) {
  const json::value* changes = answer.if_contains("changes");
  if (changes == nullptr || !changes->as_array().empty() || answer.contains("resent") ||
      answer.at("outcome") != "accepted" || text_of(rehearsed, "subject") != text_of(answer, "subject"))
    return;
  for (const char* key : {"changes", "warnings", "unprotected"}) answer[key] = rehearsed.at(key);
}

// Asks for a new edition, and waits until the plant runs it.
struct PlantChange {
  Exit make(const json::object& order, const std::string& region = {}) const {
    Replicas replicas(options.client);
    if (!region.empty()) replicas.turn_to(region);
    Answer answer = rehearse(replicas, order);
    if (!options.dry_run) {
      const json::value rehearsed =
          std::exchange(answer, ask_change(replicas, "POST", path, order, options)).body;
      keep_changes(rehearsed, answer.body.as_object());
    }
    if (!region.empty()) answer.body.as_object()["region"] = region;
    if (!region.empty() && !options.client.json) std::cout << printable(region) << ":\n";
    const bool accepted = text_of(answer.body, "outcome") == "accepted";
    if (!accepted && (answer.in_doubt || text_of(answer.body, "refusal") != "invalid"))
      return report_salvo(answer, options.client.json);

    json::array behind;
    std::string unseen;  // why it is not known whether any are
    if (accepted && !options.dry_run && !no_wait) try {
        behind = await_processes(replicas, answer.body.at("edition").as_int64());
        answer.body.as_object()["behind"] = behind;
        await_offsets(replicas, answer.body);
      } catch (const std::exception& error) {
        unseen = error.what();
      }
    options.client.json ? print_json(answer.body) : print(answer.body, accepted, behind);
    if (!unseen.empty())
      std::cerr << "The change is made, but whether every process has taken it up is not known: " << unseen
                << '\n';
    return !accepted ? Exit::rejected : behind.empty() && unseen.empty() ? Exit::ok : Exit::unhealthy;
  }

  // A source that was taken off a moment ago is in use until the cut has been reported.
  Answer rehearse(Replicas& replicas, const json::object& order) const {
    FireOptions trial = options;
    trial.dry_run = true;
    for (const auto deadline = Steady::now() + kTimeToSettle;; std::this_thread::sleep_for(kAskAgainAfter)) {
      Answer answer = ask_change(replicas, "POST", path, order, trial);
      if (!answer.body.as_object().contains("settling") || Steady::now() > deadline) return answer;
    }
  }

  // Returns those that have not taken the edition up in time.
  json::array await_processes(Replicas& replicas, std::int64_t edition) const {
    const auto deadline = Steady::now() + std::chrono::duration<double>(options.client.timeout_s);
    const auto began = Steady::now();
    for (bool first = true;; first = false) {
      json::value now = replicas.ask("GET", kEditionPath).body;
      const json::array& behind = now.at("behind").as_array();
      const bool current = now.at("edition").as_int64() >= edition;
      if (current && (behind.empty() || Steady::now() > deadline)) return behind;
      if (Steady::now() > deadline) throw std::runtime_error("the replica that answers has not");
      if (first && !options.client.json) std::cerr << "Waiting for every process to take it up...\n";
      std::this_thread::sleep_for(
          std::clamp<Steady::duration>((Steady::now() - began) / 10, 5ms, kAskAgainAfter));
    }
  }

  // A take that needs a longer link offset cannot play until that is in force. An answer with no changes
  // may be to a repeat, while the offsets still move.
  void await_offsets(Replicas& replicas, const json::value& answer) const {
    const auto retimes = [](const json::value& change) { return change.at("change") == "retime"; };
    const json::array& changes = answer.at("changes").as_array();
    if (!changes.empty() && std::ranges::none_of(changes, retimes)) return;
    for (bool first = true; replicas.ask("GET", kEditionPath).body.at("link_offsets_moving") != 0;
         first = false) {
      if (first && !options.client.json) std::cerr << "Waiting for the link offsets to settle...\n";
      std::this_thread::sleep_for(kAskAgainAfter);
    }
  }

  void print(const json::value& answer, bool accepted, const json::array& behind) const {
    print_changes(answer);
    const std::string edition = text_of(answer, "edition");
    if (!accepted) {
      std::cout << (options.dry_run ? "It would be refused: " : "Refused: ")
                << printable(text_of(answer, "reason")) << '\n';
    } else if (options.dry_run) {
      std::cout << "It would do no harm, and the plant would run edition " << edition << ".\n";
    } else if (answer.as_object().contains("resent")) {
      std::cout << "That id was already on record, so nothing has changed now. It was for: "
                << printable(text_of(answer, "subject")) << ". The plant runs edition " << edition << ".\n";
    } else {
      std::cout << "The plant runs edition " << edition << ".\n";
    }
    for (const json::value& process : behind) {
      std::cout << printable(text_of(process, "name"))
                << (process.at("alive").as_bool() ? " has not taken it up: see its log\n"
                                                  : " is not heard from, and takes it up when it is\n");
    }
  }

  const char* path;
  FireOptions options;
  bool no_wait = false;
};

struct Apply : PlantChange {
  Apply() : PlantChange{api::kPlantFilePath} {}

  void declare(CLI::App& app) {
    app.add_option("plant", file, "The edited plant file")->required();
    app.add_flag("--dry-run", options.dry_run, "Only say what would change, and whether it would do harm");
    app.add_flag("--force", options.force,
                 "Remove destinations that are routed, and sources that IS-05 sends");
    app.add_flag("--no-wait", no_wait, "Do not wait for the processes to take it up");
    declare_edit_options(app, options);
  }

  Exit run() const {
    if (names_regions(file)) return apply_by_region();
    return make(order_of(load_plant(file)));
  }

  json::object order_of(const Plant& plant) const {
    return {{"file_name", std::filesystem::path(file).filename().string()},
            {"toml", plant.edition.text.toml},
            {"files", api::files_of(plant.edition.text)}};
  }

  // Each region has editions of its own. None is changed unless all would accept the file.
  Exit apply_by_region() const {
    std::vector<std::pair<std::string, json::object>> orders;
    for_each_region(file, 0,
                    [&](const Plant& part) { orders.emplace_back(part.region->name(), order_of(part)); });
    Replicas replicas(options.client);
    const json::value plant = replicas.read("/api/v1/plant").body;
    if (!plant.as_object().contains("regions")) return make(orders.front().second);  // which says why not
    const auto runs = [&](const std::string& region) {
      return replicas.keep_to_own_region()
                 ? region == text_of(plant, "region")
                 : std::ranges::count(plant.at("regions").as_array(), json::value(region)) != 0;
    };
    for (const auto& [region, order] : orders) {
      if (runs(region) || replicas.keep_to_own_region()) continue;
      std::cerr << printable(fmt::format(
                       "\"{0}\" is new: start it with `fabric up --region {0} --dir DIR/{0}`", region))
                << '\n';
    }
    std::erase_if(orders, [&](const auto& each) { return !runs(each.first); });
    if (orders.empty()) throw Failure(Exit::error, "the file has none of the regions that run");
    // The one that answers learns of a new region last, so a second try would not take that for a running
    // one.
    std::stable_partition(orders.begin(), orders.end(),
                          [&](const auto& each) { return each.first != text_of(plant, "region"); });

    PlantChange trial = *this;
    trial.options.dry_run = true;
    for (const auto& [region, order] : options.dry_run ? decltype(orders)() : orders) {
      replicas.turn_to(region);
      if (text_of(rehearse(replicas, order).body, "outcome") == "accepted") continue;
      if (const Exit exit = trial.make(order, region); exit != Exit::ok) return exit;
    }
    Exit worst = Exit::ok;
    for (const auto& [region, order] : orders) {
      if (const Exit exit = make(order, region); worst == Exit::ok) worst = exit;
    }
    return worst;
  }

  std::string file;
};

struct Offset : PlantChange {
  Offset() : PlantChange{api::kLinkOffsetsPath} {}

  void declare(CLI::App& app) {
    app.add_option("offset", offset, "The new link offset, such as 80ms")->required();
    app.add_option("destination", destinations, "The destinations")->required();
    app.add_flag("--dry-run", options.dry_run, "Only say whether it would do harm");
    app.add_flag("--no-wait", no_wait, "Do not wait until it is in force");
    declare_edit_options(app, options);
  }

  Exit run() const {
    json::object offsets;
    for (const std::string& name : destinations) offsets[name] = offset;
    return make({{"link_offsets", offsets}});
  }

  std::string offset;
  std::vector<std::string> destinations;
};

}  // namespace

void add_apply(Commands& commands) {
  commands.add<Apply>("apply", "Make a running plant follow its edited plant file",
                      "  fabric apply studio.toml --dry-run --dir run\n"
                      "  fabric apply studio.toml --dir run");
  commands.add<Offset>("offset", "Change destinations' link offset on air",
                       "  fabric offset 80ms mon1 mon2 --dir run");
}

}  // namespace fabric::cli
