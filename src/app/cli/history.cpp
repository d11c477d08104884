// `history` and `undo`.
#include <fmt/format.h>

#include <iostream>

#include "app/cli/options.h"
#include "app/cli/print.h"

namespace fabric::cli {
namespace {

namespace json = boost::json;

constexpr int kMostSalvos = 1000;

std::string describe_results(const json::value& salvo) {
  Cells parts;
  for (const auto& [result, count] : salvo.at("results").as_object())
    parts.push_back(fmt::format("{} {}", count.as_int64(), std::string_view(result)));
  if (salvo.at("renamed") != 0) parts.push_back(text_of(salvo, "renamed") + " given a new frame");
  if (parts.empty()) parts.push_back(text_of(salvo, "outcome"));
  const std::string reason = text_of(salvo, "reason");
  return fmt::format("{}{}{}", fmt::join(parts, ", "), reason.empty() ? "" : ": ", reason);
}

std::string describe_action(const json::value& salvo) {
  const std::string action = text_of(salvo, "action");
  const std::string subject = text_of(salvo, "subject");
  const std::string change = describe_change(salvo);
  return (action.empty() ? "take" : action) + ' ' +
         (subject.empty() ? text_of(salvo, "destination") : subject) + (change.empty() ? "" : ": " + change);
}

void print_salvos(const json::array& salvos) {
  std::vector<Cells> table{{"ASKED", "ID", "WHO", "ACTION", "FRAME", "RESULT"}};
  for (const json::value& salvo : salvos) {
    table.push_back({clock_time(text_of(salvo, "asked")), text_of(salvo, "id"), text_of(salvo, "who"),
                     describe_action(salvo), text_of(salvo, "frame"), describe_results(salvo)});
  }
  print_table(table);
}

void print_salvo(const json::value& salvo) {
  print_salvos({salvo});
  std::vector<Cells> table;
  for (const json::value& route : salvo.at("routes").as_array()) {
    const std::string frame = first_frame_of(route);
    const char* which = route.as_object().contains("renamed") ? "from new frame " : "from source frame ";
    table.push_back({"", text_of(route, "destination"), text_of(route, "result"),
                     frame.empty() ? "" : which + frame, describe_change(route), text_of(route, "reason")});
  }
  print_table(table);
}

struct ShowHistory {
  void declare(CLI::App& app) {
    app.add_option("id", id, "Show what became of each route of this one");
    app.add_option("--limit", limit, "How many (20; with --waiting, 1000)")
        ->check(CLI::Range(1, kMostSalvos).description(""));
    app.add_option("--who", user, "Only this user's");
    app.add_flag("--waiting", waiting, "Only those that are scheduled, or not yet seen to cut");
    declare_options(app, client);
  }

  Exit run() const {
    const int most = limit.value_or(waiting ? kMostSalvos : 20);
    std::string target = fmt::format("/api/v1/history?limit={}&waiting={}", most, waiting);
    if (!user.empty()) target += "&who=" + percent_encoded(user);
    if (!id.empty()) target = "/api/v1/history/" + percent_encoded(id);
    const json::value answer =
        Replicas(client).read_confirmed(target, id.empty() ? Exit::error : Exit::not_found);
    if (client.json) {
      print_json(answer);
    } else if (answer.is_array()) {
      print_salvos(answer.get_array());
    } else {
      print_salvo(answer);
    }
    if (waiting && answer.is_array() && std::ssize(answer.get_array()) == most)
      std::cerr << "These are the " << most << " that are due first. More may be waiting.\n";
    return Exit::ok;
  }

  std::string id;
  std::optional<int> limit;
  std::string user;
  bool waiting = false;
  ClientOptions client;
};

struct Undo {
  void declare(CLI::App& app) {
    app.add_option("salvo", salvo, "The id of one of your salvos (your last by default)");
    declare_route_options(app, options);
  }

  Exit run() const {
    json::object request;
    if (!salvo.empty()) request["salvo"] = salvo;
    return send_change("POST", "/api/v1/undo", std::move(request), options);
  }

  std::string salvo;
  FireOptions options;
};

}  // namespace

void add_history(Commands& commands) {
  commands.add<ShowHistory>("history", "List recent salvos, with who asked and what cut",
                            "  fabric history --dir run\n"
                            "  fabric history --waiting --dir run     what is scheduled\n"
                            "  fabric history half-time --dir run");
  commands.add<Undo>("undo", "Put back what your last salvo changed, unless it has been changed since",
                     "  fabric undo --dry-run --dir run\n"
                     "  fabric undo --dir run");
}

}  // namespace fabric::cli
