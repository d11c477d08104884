#include <fmt/format.h>

#include <iostream>
#include <map>

#include "app/cli/fire.h"
#include "app/cli/options.h"
#include "app/cli/print.h"

namespace fabric::cli {
namespace {

namespace json = boost::json;

constexpr std::string_view kSteps[] = {"hint_ms", "media_ms", "entry_ms"};

void print_explanation(const json::value& why) {
  // These quote names and reasons, which must not make lines that pass for the plant's own.
  const auto said = [](const json::value& in, std::string_view key) {
    return printable_line(text_of(in, key));
  };
  std::cout << fmt::format("{}  {}\n", clock_time(text_of(why, "time")), said(why, "summary"));
  for (const json::value& finding : why.at("findings").as_array()) {
    const std::string level = said(finding, "level");
    std::cout << fmt::format("\n  {}{}{}\n  What to do: {}\n", level, level.empty() ? "" : ": ",
                             said(finding, "cause"), said(finding, "remedy"));
  }
  if (const std::string needed = said(why, "link_offset_needed_ms"); !needed.empty()) {
    std::cout << fmt::format("\nIts link offset is {} ms, and its route needs {} ms ({}).\n",
                             said(why, "link_offset_ms"), needed, said(why, "link_offset_reason"));
  }
  if (!why.at("events").as_array().empty()) std::cout << "\nAround that time:\n";
  for (const json::value& event : why.at("events").as_array())
    std::cout << fmt::format("  {}  {}\n", clock_time(text_of(event, "time")), said(event, "text"));
}

// One node's steps on a line from the request to `length_ms`. Of two steps in one place, the later shows.
std::string draw_steps(const json::value& node, double frame_ms, double length_ms) {
  constexpr double kWidth = 40;
  std::string line(static_cast<std::size_t>(kWidth) + 1, '.');
  const auto place = [&](double ms) {
    return static_cast<std::size_t>(std::clamp(kWidth * ms / length_ms, 0.0, kWidth));
  };
  line[place(frame_ms)] = '|';
  std::multimap<double, char> steps;
  for (const std::string_view key : kSteps) {
    if (node.at(key).is_number()) steps.emplace(node.at(key).to_number<double>(), key.front());
  }
  for (const auto& [ms, letter] : steps) line[place(ms)] = letter;
  return line;
}

void print_phases(const json::value& salvo) {
  const json::value& phases = salvo.at("phases");
  const auto ms = [](const json::value& time) {
    return time.is_number() ? fmt::format("{:.1f}", time.to_number<double>()) : "-";
  };
  const json::value& frame = phases.at("frame_ms");
  std::cout << fmt::format("salvo {} was stored {} ms after it was asked, and its frame came after {} ms.\n",
                           printable_line(text_of(salvo, "id")), ms(phases.at("stored_ms")), ms(frame));
  const json::array& nodes = phases.at("nodes").as_array();
  if (const json::value* last = phases.as_object().if_contains("waited_for")) {
    const std::string step = text_of(*last, "step");
    const json::value& had = nodes.back().at(step + "_ms");
    std::cout << fmt::format("It waited for {}, which {}.\n", printable_line(text_of(*last, "node")),
                             had.is_null() ? "has not said that it had its " + step
                                           : fmt::format("had its {} after {} ms", step, ms(had)));
  }
  if (const json::value* pick = phases.as_object().if_contains("pick")) {
    std::cout << fmt::format("Its frame was picked after {} ms, and was set by: {} ({}).\n",
                             ms(pick->at("made_ms")), text_of(*pick, "set_by"),
                             printable_line(text_of(*pick, "node")));
  }
  const double frame_ms = frame.is_number() ? frame.to_number<double>() : 0;
  double length_ms = std::max(frame_ms, 1.0);
  for (const json::value& node : nodes) {
    for (const std::string_view key : kSteps) {
      if (node.at(key).is_number()) length_ms = std::max(length_ms, node.at(key).to_number<double>());
    }
  }
  std::vector<Cells> rows{{"NODE", "ROUTES", "HINT", "MEDIA", "ENTRY", "| IS THE FRAME"}};
  for (const json::value& node : nodes) {
    rows.push_back({text_of(node, "name"), text_of(node, "routes"), ms(node.at("hint_ms")),
                    ms(node.at("media_ms")), ms(node.at("entry_ms")), draw_steps(node, frame_ms, length_ms)});
  }
  std::cout << '\n';
  print_table(rows);
}

Exit explain_salvo(const ClientOptions& client, const std::string& id) {
  Replicas replicas(client);
  replicas.seek();
  const Answer answer = replicas.ask("GET", "/api/v1/salvos/" + percent_encoded(id) + "?phases=true");
  if (text_of(answer.body, "outcome") != "accepted") return report_salvo(answer, client.json);
  const bool has_phases = answer.body.as_object().contains("phases");
  if (client.json) {
    print_json(answer.body);
  } else if (has_phases) {
    print_phases(answer.body);
  } else {
    std::cout << "This replica has no times for that salvo. It has them only for recent salvos that named no "
                 "frame, and since its start.\n";
  }
  return has_phases ? Exit::ok : Exit::unknown;
}

struct Why {
  void declare(CLI::App& app) {
    auto* output = app.add_option("destination", destination, "The output to explain");
    auto* past =
        app.add_option("--at", at, "In the past: a time of the plant's day, with any date, or how long ago");
    past->type_name("TIME");
    app.add_option("--salvo", salvo, "Show where this salvo's time went instead")
        ->type_name("ID")
        ->excludes(output, past);
    declare_options(app, client);
  }

  Exit run() const {
    if (!salvo.empty()) return explain_salvo(client, salvo);
    if (destination.empty()) throw Failure(Exit::usage, "a destination or --salvo is required");
    Replicas replicas(client);
    const std::string query = at.empty() ? "" : "?at=" + past_time(replicas, "--at", at);
    const json::value why =
        replicas.read("/api/v1/destinations/" + percent_encoded(destination) + "/why" + query).body;
    client.json ? print_json(why) : print_explanation(why);
    if (why.at("status") == "unknown") return Exit::unknown;
    return why.at("status") == "live" && !why.as_object().contains("content_alarm") ? Exit::ok
                                                                                    : Exit::unhealthy;
  }

  std::string destination;
  std::string at;
  std::string salvo;
  ClientOptions client;
};

}  // namespace

void add_why(Commands& commands) {
  commands.add<Why>("why", "Explain why an output is not live, or what a salvo waited for",
                    "  fabric why mon1 --dir run\n"
                    "  fabric why mon1 --at 19:45:10 --dir run\n"
                    "  fabric why mon1 --at 90s --dir run     ninety seconds ago\n"
                    "  fabric why --salvo half-time --dir run");
}

}  // namespace fabric::cli
