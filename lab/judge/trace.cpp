#include "lab/judge/trace.h"

#include <boost/json/serialize.hpp>
#include <boost/json/value_from.hpp>

namespace fabric::lab {
namespace {

namespace json = boost::json;

std::ofstream open_lines(const std::filesystem::path& file) {
  std::ofstream out(file);
  if (!out) throw std::runtime_error("cannot write " + file.string());
  return out;
}

json::value instant_or_null(TrueTime time) {
  return time == TrueTime::min() || time == TrueTime::max() ? json::value() : json::value(epoch_ns(time));
}

json::array list_windows(std::span<const Window> windows) {
  json::array list;
  for (const Window& window : windows)
    list.push_back({instant_or_null(window.from), instant_or_null(window.until)});
  return list;
}

json::array list_flows(const Hearing& hearing, std::span<const FlowId> flows) {
  json::array list;
  for (const FlowId flow : flows)
    list.push_back(flow == kLeftAlone ? nullptr : json::value(hearing.describe(flow)));
  return list;
}

// With `whole`, every run of like frames. Otherwise those that begin with a cut.
json::array list_runs(const Hearing& hearing, const Tape& tape, bool whole) {
  json::array list;
  std::span<const FlowId> shown;
  for (const FrameSpan& run : tape.runs()) {
    const bool cuts = run.route_known && !std::ranges::equal(tape.route(run), shown);
    if (!cuts && !whole) continue;
    json::object row{{"frame", run.frame},
                     {"frames", run.end - run.frame},
                     {"due_ns", epoch_ns(run.due)},
                     {"flaw", cause_of(run.flaw, run.mark)}};
    if (cuts) row["cut_to"] = list_flows(hearing, shown = tape.route(run));
    list.push_back(std::move(row));
  }
  return list;
}

json::array list_takes(const Hearing& hearing, DestinationId id) {
  constexpr std::array kStates{"unknown", "rejected", "accepted", "failed", "cancelled"};
  json::array list;
  for (const Take* take : hearing.ledger.takes_for(id)) {
    list.push_back({{"salvo", take->salvo->id},
                    {"flows", list_flows(hearing, take->flows)},
                    {"state", kStates.at(static_cast<std::size_t>(take->state))},
                    {"named", json::value_from(take->named)},
                    {"fired", take->fired ? json::value(*take->fired) : nullptr},
                    {"replaced", take->replaced},
                    {"said_cut", take->said_cut},
                    {"sent_ns", instant_or_null(take->salvo->due)},
                    {"last_found_ns", instant_or_null(take->salvo->found)}});
  }
  return list;
}

json::array list_statuses(const Hearing& hearing, DestinationId id) {
  constexpr std::array kStatuses{"unlisted", "live", "degraded", "failed", "stale", "other", "fallback"};
  json::array list;
  for (const StatusAnswer& answer : hearing.ledger.destination_answers) {
    list.push_back({{"via", hearing.plant.processes[answer.via].name},
                    {"sent_ns", epoch_ns(answer.asked)},
                    {"answered_ns", epoch_ns(answer.answered)},
                    {"status", kStatuses.at(static_cast<std::size_t>(answer.rows[id].status))}});
  }
  return list;
}

}  // namespace

Trace::Trace(const Plant& plant, const std::filesystem::path& folder)
    : plant_(plant),
      requests_(open_lines(folder / "requests.jsonl")),
      outputs_(open_lines(folder / "outputs.jsonl")),
      host_(open_lines(folder / "host.json")) {}

void Trace::add(const Exchange& exchange) {
  // Lists come to megabytes a second. What they said of an accused destination is written beside its frames.
  const bool is_list = exchange.target == "/api/v1/destinations" || exchange.target == "/api/v1/nodes";
  const json::object line{
      {"sent_ns", epoch_ns(exchange.due)},
      {"answered_ns", epoch_ns(exchange.answered)},
      {"via", plant_.processes[exchange.via].name},
      {"method", exchange.method},
      {"target", exchange.target},
      {"body", exchange.body},
      {"status", exchange.status},
      {"reply", is_list && exchange.status == 200 ? "" : std::string_view(exchange.reply)}};
  requests_ << serialize(line) << '\n';
}

void Trace::close(const Hearing& hearing) {
  for (DestinationId id = 0; id < hearing.tapes.size(); ++id) {
    const std::string& name = plant_.destinations[id].name;
    const bool accused = std::ranges::count(hearing.verdict.violations, name, &Violation::where) > 0;
    json::object line{{"destination", name}, {"runs", list_runs(hearing, hearing.tapes[id], accused)}};
    if (accused) line.insert({{"takes", list_takes(hearing, id)}, {"statuses", list_statuses(hearing, id)}});
    outputs_ << serialize(line) << '\n';
  }
  json::array leaders;
  for (const StatusAnswer& answer : hearing.ledger.process_answers) {
    leaders.push_back({epoch_ns(answer.answered), plant_.processes[answer.via].name,
                       answer.leader ? json::value(plant_.processes[*answer.leader].name) : nullptr});
  }
  host_ << serialize(json::object{{"began_ns", epoch_ns(hearing.measured.from)},
                                  {"finished_ns", epoch_ns(hearing.finished)},
                                  {"stalls", list_windows(hearing.faults.host_stalls())},
                                  {"full_cpus", list_windows(hearing.faults.full_cpus)},
                                  {"overruns", list_windows(hearing.overruns)},
                                  {"leaders", std::move(leaders)}})
        << '\n';
  for (std::ofstream* file : {&requests_, &outputs_, &host_}) file->flush();
}

}  // namespace fabric::lab
