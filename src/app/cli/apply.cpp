#include <fmt/format.h>

#include <boost/json/serialize.hpp>
#include <iostream>
#include <span>
#include <thread>

#include "app/cli/options.h"
#include "app/cli/print.h"
#include "plant/load.h"
#include "web/api/plant_text.h"

namespace fabric::cli {
namespace {

namespace json = boost::json;
using Steady = std::chrono::steady_clock;

constexpr std::chrono::milliseconds kAskAgainAfter{100};
constexpr std::chrono::seconds kTimeToSettle{2};
constexpr std::size_t kMostShown = 40;

void print_changes(const json::value& answer) {
  const json::array& changes = answer.at("changes").as_array();
  std::vector<Cells> rows;
  for (const json::value& change : std::span(changes).first(std::min(changes.size(), kMostShown)))
    rows.push_back({text_of(change, "change"), text_of(change, "kind"), text_of(change, "name")});
  if (!rows.empty()) print_table(rows);
  if (changes.size() > kMostShown)
    std::cout << "and " << changes.size() - kMostShown << " more; --json lists them all\n";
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

struct Apply {
  void declare(CLI::App& app) {
    app.add_option("plant", file, "The edited plant file")->required();
    app.add_flag("--dry-run", options.dry_run, "Only say what would change, and whether it would do harm");
    app.add_flag("--force", options.force,
                 "Remove destinations that are routed, and sources that IS-05 sends");
    app.add_flag("--no-wait", no_wait, "Do not wait for the processes to take it up");
    declare_edit_options(app, options);
  }

  Exit run() const {
    const json::object order = read_order();
    Replicas replicas(options.client);
    Answer answer = rehearse(replicas, order);
    if (!options.dry_run) {
      const json::value rehearsed =
          std::exchange(answer, ask_change(replicas, "POST", api::kPlantFilePath, order, options)).body;
      keep_changes(rehearsed, answer.body.as_object());
    }
    const bool accepted = text_of(answer.body, "outcome") == "accepted";
    if (!accepted && (answer.in_doubt || text_of(answer.body, "refusal") != "invalid"))
      return report_salvo(answer, options.client.json);

    json::array behind;
    std::string unseen;  // why it is not known whether any are
    if (accepted && !options.dry_run && !no_wait) try {
        behind = await_processes(replicas, answer.body.at("edition").as_int64());
        answer.body.as_object()["behind"] = behind;
      } catch (const std::exception& error) {
        unseen = error.what();
      }
    options.client.json ? print_json(answer.body) : print(answer.body, accepted, behind);
    if (!unseen.empty())
      std::cerr << "The change is made, but whether every process has taken it up is not known: " << unseen
                << '\n';
    return !accepted ? Exit::rejected : behind.empty() && unseen.empty() ? Exit::ok : Exit::unhealthy;
  }

  json::object read_order() const {
    const PlantText text = load_plant(file).edition.text;
    return {{"file_name", std::filesystem::path(file).filename().string()},
            {"toml", text.toml},
            {"files", api::files_of(text)}};
  }

  // A source that was taken off a moment ago is in use until the cut has been reported.
  Answer rehearse(Replicas& replicas, const json::object& order) const {
    FireOptions trial = options;
    trial.dry_run = true;
    for (const auto deadline = Steady::now() + kTimeToSettle;; std::this_thread::sleep_for(kAskAgainAfter)) {
      Answer answer = ask_change(replicas, "POST", api::kPlantFilePath, order, trial);
      if (!answer.body.as_object().contains("settling") || Steady::now() > deadline) return answer;
    }
  }

  // Returns those that have not taken the edition up in time.
  json::array await_processes(Replicas& replicas, std::int64_t edition) const {
    const auto deadline = Steady::now() + std::chrono::duration<double>(options.client.timeout_s);
    for (bool first = true;; first = false) {
      json::value now = replicas.ask("GET", "/api/v1/plant/edition").body;
      const json::array& behind = now.at("behind").as_array();
      const bool current = now.at("edition").as_int64() >= edition;
      if (current && (behind.empty() || Steady::now() > deadline)) return behind;
      if (Steady::now() > deadline) throw std::runtime_error("the replica that answers has not");
      if (first && !options.client.json) std::cerr << "Waiting for every process to take it up...\n";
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

  std::string file;
  FireOptions options;
  bool no_wait = false;
};

}  // namespace

void add_apply(Commands& commands) {
  commands.add<Apply>("apply", "Make a running plant follow its edited plant file",
                      "  fabric apply studio.toml --dry-run --dir run\n"
                      "  fabric apply studio.toml --dir run");
}

}  // namespace fabric::cli
