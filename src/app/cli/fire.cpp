#include "app/cli/fire.h"

#include <fmt/core.h>

#include <boost/json/serialize.hpp>
#include <cmath>
#include <iostream>
#include <map>
#include <random>

#include "app/cli/print.h"
#include "web/http/server.h"

namespace fabric::cli {
namespace {

namespace json = boost::json;

std::string new_id() {
  std::random_device random;
  return fmt::format("{:08x}{:08x}", random(), random());
}

std::int64_t frame_after(Replicas& replicas, double seconds) {
  const auto [time, rate] = replicas.start();
  return frame_at(time, rate).value +
         std::llround(seconds * static_cast<double>(rate.num) / static_cast<double>(rate.den));
}

// Each run of a command with --in names another frame. So a resend is made with the one on record, and the
// registry then compares the rest.
std::optional<json::value> frame_on_record(Replicas& replicas, const Answer& refused, const std::string& id) {
  if (text_of(refused.body, "refusal") != "id_reused") return std::nullopt;
  try {
    const Answer recorded = replicas.ask("GET", "/api/v1/salvos/" + percent_encoded(id));
    if (recorded.status >= 500) throw Failure(Exit::unknown, text_of(recorded.body, "reason"));
    if (text_of(recorded.body, "frame").empty()) return std::nullopt;
    return recorded.body.at("frame");
  } catch (const Failure& failure) {
    throw Failure(Exit::unknown,
                  fmt::format("the id is on record, but could not be looked up: {}", failure.what()));
  }
}

// One replica's refusal says nothing of an earlier copy that another may still hold.
void admit_doubt(json::object& salvo) {
  if (salvo.at("outcome") != "rejected" || salvo.contains("resent") || salvo.contains("dry_run")) return;
  salvo["outcome"] = "unknown";
  salvo["reason"] = kRefusedAfterSilence + text_of(salvo, "reason");
  salvo.erase("refusal");
  salvo["rejected"] = 0;
  salvo["routes"].emplace_array();
}

std::string headline(const json::value& salvo) {
  const std::string outcome = text_of(salvo, "outcome");
  const std::string action = text_of(salvo, "action");
  const std::string subject = text_of(salvo, "subject");
  std::string line = action.empty() ? fmt::format("salvo {}: ", text_of(salvo, "id"))
                                    : fmt::format("{}{}{} (id {}): ", action, subject.empty() ? "" : " ",
                                                  subject, text_of(salvo, "id"));
  if (outcome == "not_found") {
    const std::string reason = text_of(salvo, "reason");
    return line + "not on record" + reason.substr(std::min(reason.find(", but "), reason.size()));
  }
  if (salvo.as_object().contains("dry_run")) line += "dry run, would be ";
  line += outcome;
  if (outcome == "accepted" && !text_of(salvo, "frame").empty())
    line += fmt::format(" for frame {}, at {}", text_of(salvo, "frame"), clock_time(text_of(salvo, "time")));
  if (salvo.as_object().contains("resent")) line += " (already on record; nothing new was done)";
  if (const std::string reason = text_of(salvo, "reason"); !reason.empty()) line += ": " + reason;
  if (const json::value* settings = salvo.as_object().if_contains("settings")) {
    for (const json::value& each : settings->as_array())
      line += fmt::format("; {} is called off ({})", text_of(each, "key"), text_of(each, "reason"));
  }
  return line;
}

// Every route of a short salvo, and only those worth a look of a long one.
void print_routes(const json::array& routes, const std::vector<std::size_t>& rows) {
  constexpr std::size_t kShort = 20;
  std::vector<Cells> table;
  std::map<std::string, std::size_t> states;
  for (std::size_t i = 0; i < routes.size(); ++i) {
    const std::string state = text_of(routes[i], "state");
    const std::string frame = first_frame_of(routes[i]);
    std::string note = text_of(routes[i], "reason");
    if (routes[i].as_object().contains("renamed")) note.insert(0, "it missed the salvo's frame. ");
    ++states[state];
    if (routes.size() > kShort && note.empty()) continue;
    if (!note.empty() && i < rows.size()) note.insert(0, fmt::format("row {}: ", rows[i]));
    table.push_back({"", text_of(routes[i], "destination"), state,
                     frame.empty() ? "" : "from source frame " + frame, describe_change(routes[i]), note});
  }
  print_table(table);
  if (routes.size() <= 1) return;
  std::cout << counted(routes.size(), "route");
  for (const auto& [state, count] : states) std::cout << ", " << count << ' ' << state;
  std::cout << '\n';
}

// The API names a route by its place in the request, which a sheet's author knows by its row.
std::string with_row(const std::string& error, const std::vector<std::size_t>& rows) {
  std::size_t index = 0;
  int length = 0;
  if (std::sscanf(error.c_str(), "routes[%zu]%n", &index, &length) != 1 || index >= rows.size()) return error;
  return fmt::format("row {}{}", rows[index], error.substr(length));
}

Exit exit_for(const json::value& salvo) {
  const std::string outcome = text_of(salvo, "outcome");
  if (outcome == "not_found") return Exit::not_found;
  if (outcome == "rejected") return Exit::rejected;
  if (outcome != "accepted") return Exit::unknown;
  const json::array& routes = salvo.at("routes").as_array();
  const auto lost = std::ranges::count_if(routes, [](const json::value& route) {
    return route.at("state") == "rejected" || route.at("state") == "failed";
  });
  if (lost == 0) return Exit::ok;
  return lost == std::ssize(routes) ? Exit::rejected : Exit::partly_rejected;
}

}  // namespace

std::size_t bytes_to_send(const json::object& salvo) {
  constexpr std::size_t kRoomForOptions = 1024;
  return json::serialize(salvo).size() + kRoomForOptions;
}

Exit fire(json::object salvo, const FireOptions& options, const std::vector<std::size_t>& rows) {
  const bool large = bytes_to_send(salvo) > http::Limits{}.body_bytes;
  return send_change("POST", large ? http::kLargeSalvosPath : "/api/v1/salvos", std::move(salvo), options,
                     rows);
}

Exit send_change(const std::string& method, std::string target, json::object salvo,
                 const FireOptions& options, const std::vector<std::size_t>& rows) try {
  Replicas replicas(options.client);
  replicas.hurry();
  return report_salvo(ask_change(replicas, method, std::move(target), std::move(salvo), options),
                      options.client.json, rows);
} catch (const Failure& failure) {
  throw Failure(failure.exit, with_row(failure.what(), rows));
}

Answer ask_change(Replicas& replicas, const std::string& method, std::string target, json::object salvo,
                  const FireOptions& options) {
  if (!options.id.empty()) salvo["id"] = options.id;
  const bool fresh = salvo.emplace("id", new_id()).second;
  if (options.frame || options.delay_s || !options.at.empty()) salvo.erase("timecode");
  if (!options.timecode.empty()) salvo.erase("frame");
  if (options.frame) salvo["frame"] = *options.frame;
  if (options.delay_s) salvo["frame"] = frame_after(replicas, *options.delay_s);
  if (!options.at.empty())
    salvo["frame"] =
        frame_at(coming_time(replicas, "--at", options.at) - 1ns, replicas.start().house_rate).value + 1;
  if (!options.require.empty()) salvo["require"] = options.require;
  for (const std::string& key : options.denied) salvo.erase(key);
  if (options.force) salvo["force"] = true;
  if (options.dry_run) salvo["dry_run"] = true;
  if (!options.timecode.empty()) salvo["timecode"] = options.timecode;
  if (options.override_locks) salvo["override"] = true;
  const bool in_query = method == "DELETE";
  if (in_query)
    target +=
        "?id=" + percent_encoded(text_of(salvo, "id")) + (options.override_locks ? "&override=true" : "");

  try {
    Answer answer = replicas.ask(method, target, in_query ? "" : json::serialize(salvo));
    if (auto frame =
            options.delay_s ? frame_on_record(replicas, answer, text_of(salvo, "id")) : std::nullopt) {
      salvo["frame"] = std::move(*frame);
      answer = replicas.ask(method, target, json::serialize(salvo));
      answer.in_doubt |= answer.status >= 500;  // it is on record, whatever this replica can do now
    }
    // Only this command can have put a new id on record.
    if (fresh && text_of(answer.body, "outcome") == "accepted") answer.body.as_object().erase("resent");
    return answer;
  } catch (const Failure& failure) {
    if (failure.exit != Exit::unknown) throw;
    const json::value silence{{"id", salvo["id"]},      {"outcome", "unknown"}, {"reason", failure.what()},
                              {"frame", nullptr},       {"time", nullptr},      {"rejected", 0},
                              {"routes", json::array()}};
    return {.body = silence};
  }
}

Exit report_salvo(Answer answer, bool json, const std::vector<std::size_t>& rows) {
  if (answer.in_doubt) admit_doubt(answer.body.as_object());
  const Exit exit = exit_for(answer.body);
  if (json) {
    print_json(answer.body);
    return exit;
  }
  std::cout << printable_line(headline(answer.body)) << '\n';
  print_routes(answer.body.at("routes").as_array(), rows);
  if (exit == Exit::unknown)
    std::cout << "Ask later with `fabric lookup`, or send it again with the same --id.\n";
  return exit;
}

}  // namespace fabric::cli
