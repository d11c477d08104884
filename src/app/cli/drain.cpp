#include <fmt/format.h>

#include <iostream>
#include <thread>

#include "app/cli/options.h"
#include "app/cli/print.h"

namespace fabric::cli {
namespace {

namespace json = boost::json;
using Steady = std::chrono::steady_clock;

constexpr std::chrono::milliseconds kLookInterval{200};

struct Undrain {
  void declare(CLI::App& app) {
    app.add_option("name", name, "A router, replica or node")->required();
    declare_edit_options(app, options);
  }

  std::string path(const char* action) const { return "/api/v1/nodes/" + percent_encoded(name) + action; }
  Exit run() const { return send_change("POST", path("/undrain"), {}, options); }

  std::string name;
  FireOptions options;
};

struct Drain {
  void declare(CLI::App& app) {
    app.add_flag("--dry-run", dry_run, "Only say whether it could be drained");
    common.declare(app);
  }

  Exit run() const {
    Replicas replicas(common.options.client);
    if (dry_run) return report(state(replicas), "could be drained", Exit::rejected);
    const json::value before = state(replicas);
    const Answer answer = ask_change(replicas, "POST", common.path("/drain"), {}, common.options);
    if (text_of(answer.body, "outcome") != "accepted")
      return report_salvo(answer, common.options.client.json);

    json::value now = await_drained(replicas);
    now.as_object()["unprotected"] = before.at("unprotected");
    if (!now.at("possible").as_bool() && before.at("drain") == "none")
      return take_back(replicas, std::move(now));
    return report(now, "is drained, and may be stopped", Exit::unhealthy);
  }

  // Judged afresh each time, so a take or a failure meanwhile is not overlooked.
  json::value await_drained(Replicas& replicas) const try {
    std::cerr << "Moving flows and leadership away from " << printable(common.name) << "...\n";
    const auto deadline = Steady::now() + std::chrono::duration<double>(common.options.client.timeout_s);
    json::value now = state(replicas);
    for (; now.at("drain") != "drained"; now = state(replicas)) {
      if (Steady::now() > deadline) {
        if (!now.at("possible").as_bool()) break;
        throw std::runtime_error("it is not drained yet");
      }
      std::this_thread::sleep_for(kLookInterval);
    }
    return now;
  } catch (const std::exception& error) {
    throw Failure(
        Exit::unknown,
        fmt::format("the drain has begun, and running this again goes on waiting for it: {}", error.what()));
  }

  // A fault has shown since it was judged, and outputs may be black for want of it.
  Exit take_back(Replicas& replicas, json::value now) const {
    const Answer answer =
        ask_change(replicas, "POST", common.path("/undrain"), {}, {.client = common.options.client});
    const bool undone = text_of(answer.body, "outcome") == "accepted";
    if (undone) now.at("drain") = "none";
    now.at("reason").as_string() +=
        undone ? "; so it is undrained again" : "; it is still drained: run `fabric undrain`";
    return report(now, "", undone ? Exit::rejected : Exit::unhealthy);
  }

  json::value state(Replicas& replicas) const { return replicas.ask("GET", common.path("/drain")).body; }

  Exit report(const json::value& state, const char* good_news, Exit otherwise) const {
    const bool possible = state.at("possible").as_bool();
    std::string text = fmt::format("{} {}", common.name,
                                   possible ? good_news : "must not be stopped: " + text_of(state, "reason"));
    if (const auto count = state.at("unprotected").as_int64(); possible && count > 0)
      text += fmt::format("; without it, {} on one plane only", counted(count, "destination"));
    if (common.options.client.json) {
      print_json(state);
    } else {
      std::cout << printable(text) << '\n';
    }
    return possible ? Exit::ok : otherwise;
  }

  Undrain common;
  bool dry_run = false;
};

}  // namespace

void add_drain(Commands& commands) {
  commands.add<Drain>("drain", "Move flows and leadership away from a process, before maintenance",
                      "  fabric drain registry1 --dry-run --dir run\n"
                      "  fabric drain registry1 --dir run");
  commands.add<Undrain>("undrain", "Put a drained process back to work",
                        "  fabric undrain registry1 --dir run");
}

}  // namespace fabric::cli
