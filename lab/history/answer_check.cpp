#include "lab/history/answer_check.h"

#include <fmt/format.h>

#include <boost/json/value_to.hpp>
#include <boost/url/pct_string_view.hpp>

#include "host/faults/json_fields.h"
#include "lab/judge/ledger.h"
#include "lab/judge/reading.h"

namespace fabric::lab {
namespace {

using reading::field;

constexpr std::string_view kSalvos = "/api/v1/salvos";

// Plant time is not true time, and a replica may count a frame from its start or its end.
constexpr Nanos kClockSlack = 60ms;

std::string text(const boost::json::value& json) { return std::string(reading::text(json)); }

const boost::json::value& state_of(const boost::json::value& answer, std::size_t route) {
  return answer.at("routes").at(route).at("state");
}

bool withdrawn(const boost::json::value& state) { return state == "cancelled" || state == "failed"; }

bool has_played(const boost::json::value& answer, std::size_t route) {
  return std::ranges::any_of(reading::items(field(answer.at("routes").at(route), "levels")),
                             [](const auto& level) { return !field(level, "frame").is_null(); });
}

// The frame by which the registry orders a salvo's take.
FrameNumber place_of(const Grid& grid, Nanos instant) {
  const auto due = [&](std::int64_t frame) { return grid.start(frame + 1) + grid.announced_offset(frame); };
  std::int64_t frame = grid.first_due_at(instant);
  while (due(frame - 1) >= instant) --frame;
  while (due(frame) < instant) ++frame;
  return FrameNumber{frame};
}

}  // namespace

void AnswerCheck::record(const Exchange& exchange, bool confirmed) {
  const auto answer = [&] { return Answer{exchange.due, exchange.answered, parse_json(exchange.reply)}; };
  if (exchange.target == "/api/v1/destinations" && confirmed) lists_.push_back(answer());
  const bool posted = exchange.method == "POST";
  const bool locks = posted && exchange.target == "/api/v1/locks";
  if (locks) first_lock_ = std::min(first_lock_, exchange.due);
  if (locks || exchange.target == "/api/v1/unlock") holds_.record(exchange, parse_or_null(exchange.reply));
  if (!exchange.target.starts_with(kSalvos) && exchange.target != "/api/v1/undo") return;
  if (posted && exchange.status == 400) return;

  const auto request = posted ? parse_json(exchange.body) : nullptr;
  if (field(request, "dry_run") == true) return;
  const std::string escaped = exchange.target.substr(std::min(exchange.target.size(), kSalvos.size() + 1));
  Salvo& salvo =
      salvos_[posted ? text(field(request, "id")) : boost::urls::pct_string_view(escaped).decode()];
  if (posted) {
    salvo.sent = std::min(salvo.sent, exchange.due);
    if (exchange.status != 409) salvo.request = request;
  }
  if (exchange.method == "DELETE") salvo.cancel_sent = std::min(salvo.cancel_sent, exchange.due);
  if (exchange.status == 0) return;
  Answer given = answer();
  if (field(given.json, "outcome") == "accepted") {
    salvo.accepted.push_back(std::move(given));
  } else if (exchange.status == 404) {
    salvo.absent.push_back(std::move(given));
  }
}

std::vector<std::string> AnswerCheck::ids() const {
  std::vector<std::string> ids;
  ids.reserve(salvos_.size());
  for (const auto& [id, salvo] : salvos_) ids.push_back(id);
  return ids;
}

// A salvo only moves forward: from absent to accepted on one frame, and then perhaps to withdrawn.
std::optional<std::string> AnswerCheck::contradiction(const Salvo& salvo) {
  const Answer& first = salvo.accepted.front();
  if (std::ranges::any_of(salvo.absent, [&](const Answer& answer) { return answer.from > first.until; })) {
    return "it was not found after it had been accepted";
  }
  for (const Answer& answer : salvo.accepted) {
    if (answer.json.at("frame") != first.json.at("frame")) return "two answers named different frames";
    for (const Answer& earlier : salvo.accepted) {
      for (std::size_t route = 0; route < answer.json.at("routes").as_array().size(); ++route) {
        if (earlier.until < answer.from && withdrawn(state_of(earlier.json, route)) &&
            !withdrawn(state_of(answer.json, route))) {
          return "a route was accepted again after it had been withdrawn";
        }
      }
    }
  }
  return {};
}

void AnswerCheck::add_takes(const Salvo& salvo, std::size_t route, Levels& levels) const {
  const Answer& first = salvo.accepted.front();
  if (state_of(first.json, route) == "rejected") return;
  const auto& asked = salvo.request.at("routes").at(route);
  const DestinationId id = plant_.destination_ids.at(text(asked.at("destination")));
  const Destination& destination = plant_.destinations[id];
  const PlantTime named{Nanos{value_to<std::int64_t>(first.json.at("time_ns"))}};
  const TrueTime due{named.time_since_epoch()};
  const FrameNumber place = place_of(grid_of_(id), named.time_since_epoch());
  const bool immediate = field(salvo.request, "frame").is_null();
  // One that was replaced before its first answer may have been wanted until then.
  const bool taken_over = field(first.json.at("routes").at(route), "replaced") == true;
  const auto ended = std::ranges::find_if(salvo.accepted, [&](const Answer& answer) {
    // A scheduled take that a lock left unchanged has set nothing, like one that the lock withdrew.
    return (taken_over && immediate) || withdrawn(state_of(answer.json, route)) ||
           (!immediate && field(answer.json.at("routes").at(route), "unchanged") == true);
  });
  // One that yields is wanted only once the log holds that a node, unaware of the lock, fired it on its
  // frame.
  TrueTime wanted_by = std::max(due + kClockSlack, first.until);
  if (field(first.json, "action") == "fire" && field(salvo.request, "override") != true &&
      holds_.lock(id).may_be_on({salvo.sent, wanted_by})) {
    const auto played = std::ranges::find(
        salvo.accepted, true, [&](const Answer& answer) { return has_played(answer.json, route); });
    if (played != salvo.accepted.end() && field(played->json.at("routes").at(route), "renamed") != true)
      wanted_by = std::max(wanted_by, played->until);
  }

  for (std::size_t level = 0; level < destination.levels.size(); ++level) {
    const auto& own = field(asked, destination.levels[level].name);
    const std::string source = text(own.is_null() ? field(asked, "source") : own);
    if (source.empty()) continue;
    if (const auto whole = plant_.source_ids.find(source);
        own.is_null() && whole != plant_.source_ids.end() &&
        flow_on_level(plant_, whole->second, destination.levels[level].name) == kNoFlow)
      continue;
    auto& [takes, steps] = levels[{id, level}];
    const std::size_t take = takes.size();
    takes.push_back({source, place, immediate, named, ended != salvo.accepted.end()});
    steps.push_back({Step::Kind::commit, salvo.sent, first.until, take});
    if (!immediate) steps.push_back({Step::Kind::come_due, due - kClockSlack, wanted_by, take});
    if (ended != salvo.accepted.end()) {
      const bool cancelled = !taken_over && state_of(ended->json, route) != "failed";
      const TrueTime asked_to_stop = std::min(salvo.cancel_sent, std::max(first_lock_, salvo.sent));
      steps.push_back({Step::Kind::withdraw, cancelled ? asked_to_stop : salvo.sent, ended->until, take});
    }
  }
}

void AnswerCheck::add_reads(const Answer& list, Levels& levels) const {
  for (const auto& row : list.json.as_array()) {
    const DestinationId id = plant_.destination_ids.at(text(row.at("name")));
    const auto& destination = plant_.destinations[id];
    for (std::size_t level = 0; level < destination.levels.size(); ++level) {
      const std::string source = text(field(row.at("wanted"), destination.levels[level].name));
      levels[{id, level}].steps.push_back({Step::Kind::read, list.from, list.until, 0, source});
    }
  }
}

std::vector<Violation> AnswerCheck::check(
    TrueTime begin, const std::map<std::string, boost::json::array>& undo_routes) const {
  std::vector<Violation> violations;
  const auto report = [&](const std::string& where, TrueTime at, std::string what) {
    violations.push_back({"P1", "not_linearizable", where, std::chrono::duration<double>(at - begin).count(),
                          std::move(what)});
  };
  Levels levels;
  for (auto [id, salvo] : salvos_) {
    if (salvo.accepted.empty() || salvo.request.is_null()) continue;
    if (undo_routes.contains(id)) salvo.request.as_object()["routes"] = undo_routes.at(id);
    if (auto what = contradiction(salvo)) report(id, salvo.sent, std::move(*what));
    for (std::size_t route = 0; route < salvo.request.at("routes").as_array().size(); ++route) {
      add_takes(salvo, route, levels);
    }
  }
  for (const Answer& list : lists_) add_reads(list, levels);

  for (const auto& [key, history] : levels) {
    const Destination& destination = plant_.destinations[key.first];
    const FlowId flow =
        key.second < destination.first_route.size() ? destination.first_route[key.second] : kNoFlow;
    const std::string first = flow == kNoFlow ? "" : plant_.source_of(flow).name;
    const Step* step = find_unexplained(first, history.takes, history.steps);
    if (step == nullptr) continue;
    const bool read = step->kind == Step::Kind::read;
    report(destination.name, step->until,
           fmt::format("no order of the answers explains {} \"{}\" for its {}",
                       read ? "the list that wanted" : "the take of",
                       read ? step->source : history.takes[step->take].source,
                       destination.levels[key.second].name));
  }
  return violations;
}

}  // namespace fabric::lab
