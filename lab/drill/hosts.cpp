#include "lab/drill/hosts.h"

#include <boost/json/serialize.hpp>
#include <boost/json/value_to.hpp>

#include "host/faults/json_fields.h"
#include "host/runtime/true_clock.h"
#include "lab/drill/errors.h"
#include "lab/drill/outcome.h"
#include "lab/drill/script.h"
#include "lab/drill/steps.h"
#include "lab/harness/files.h"

namespace fabric::lab {
namespace {

// Status is checked against the outputs of the moment, so witnesses watch on through the last questions.
constexpr Nanos kLastQuestions = kRequestTimeout;
constexpr Nanos kTimeToConnect = 2s;

TrueTime end_of_watch(const Drill& drill, const Script& script, TrueTime begin) {
  return begin + script.length() + drill.settle + kLastQuestions;
}

// This one thread stands for many operators, and in a surge it could not shake hands for them all at once.
void open_connections(const Plant& plant, Harness& harness) {
  for (const ProcessId replica : plant.replicas) {
    for (std::size_t i = 0; i < kWitnessConnections; ++i)
      harness.request(replica, {"GET", "/healthz"}, [](const auto&) {});
  }
}

struct Attendance {
  Usage spent;
  std::size_t unasked = 0;
};

Attendance attend(const Plant& plant, const Drill& drill, Script& script, const WitnessOptions& options,
                  Harness& harness, Judge& judge) {
  const TrueTime begin = runtime::true_time_of(std::chrono::seconds{options.begin});
  if (!options.late && harness.now() + drill.warm_up > begin)
    throw std::invalid_argument("--begin leaves no time to warm up");
  Clients clients(plant, drill.seed, harness, judge, nullptr, drill.patience, drill.asks_at_once);
  Injuries injuries(plant, harness, clients, judge);
  harness.run_until(begin - drill.warm_up - kTimeToConnect);
  if (options.operate) {
    open_connections(plant, harness);
    clients.poll_nodes();
  }
  harness.run_until(begin);

  const Usage before = harness.usage();
  judge.begin(begin);
  if (options.operate) {
    script.play(harness, clients, injuries);
    clients.poll_destinations(drill.poll, !options.look_up_last);
  }
  harness.run_until(begin + script.length());
  const Usage spent = harness.usage().since(before);

  harness.run_until(begin + script.length() + drill.settle);
  const std::size_t unasked = options.operate ? ask_last_questions(plant, harness, clients) : 0;
  harness.run_until(end_of_watch(drill, script, begin));
  return {spent, unasked};
}

Nanos from_seconds(double seconds) {
  return std::chrono::round<Nanos>(std::chrono::duration<double>{seconds});
}

// What an event of `--faults` did, with its times counted from zero.
Fault fault_of(const Event& event) {
  if (event.anchor != Event::Anchor::start || event.spread != 0ns)
    throw std::invalid_argument("a fault that has happened needs an exact time");
  if (const auto* fault = std::get_if<Fault>(&event.action)) return *fault;
  const auto* change = std::get_if<ProcessChange>(&event.action);
  using enum ProcessChange::Kind;
  if (change == nullptr || (change->kind != kill && change->kind != power_loss && change->kind != pause))
    throw std::invalid_argument("it must be a fault, a kill, a power_loss or a pause");
  return {.kind = FaultKind::down,
          .start = TrueTime{},
          .end = change->duration ? TrueTime{*change->duration} : TrueTime::max(),
          .targets = change->targets};
}

void tell_of_faults(const Plant& plant, const std::filesystem::path& file, TrueTime begin, Judge& judge) {
  Plant harmed = plant;
  harmed.allow_faults = true;  // nothing is injected
  for (const EventLine& line : load_events(file)) {
    const Event event = parse_event(harmed, line, plant.replicas.at(0));
    placed(line.where, [&] {
      if (serialize(line.json).find("registry:") != std::string::npos)
        throw std::invalid_argument("name the replica, since the judge does not know which one led");
      Fault fault = fault_of(event);
      if (fault.end != TrueTime::max()) fault.end = begin + event.at + (fault.end - fault.start);
      fault.start = begin + event.at;
      for (const FaultNote& note : notes_on(plant, fault)) judge.note(note);
    });
  }
}

}  // namespace

boost::json::object witness(const Plant& plant, const Drill& drill, const WitnessOptions& options) {
  if (!drill.events.empty()) throw std::invalid_argument("a drill across hosts has traffic, and no events");
  if (options.running.dir.empty() && !options.operate)
    throw std::invalid_argument("give --dir, or --operate, or both");
  Script script(plant, drill);
  JudgeOptions judging = judge_options(plant, drill, true);
  judging.witness = true;
  Judge judge(plant, judging);
  const auto harness = join_plant(plant, drill.seed, options.running, judge);
  try {
    const auto [spent, unasked] = attend(plant, drill, script, options, *harness, judge);
    return {{"begin", options.begin},
            {"length_ns", script.length().count()},
            {"operated", options.operate},
            {"cpu_seconds", spent.cpu_seconds},
            {"rss_mib", spent.peak_rss_mib},
            {"pss_mib", spent.pss_mib},
            {"unasked", unasked},
            {"testimony", judge.testify()}};
  } catch (...) {
    judge.testify();  // it must let go of the rings before the harness does
    throw;
  }
}

boost::json::object hear_witnesses(const Plant& plant, const Drill& drill, const HearingOptions& options) {
  const Script script(plant, drill);
  const Nanos from = from_seconds(options.from_s);
  const Nanos until = options.until_s ? from_seconds(*options.until_s) : script.length();
  if (from >= until || until > script.length())
    throw std::invalid_argument("--from-s and --until-s must give a part of the measured time");
  JudgeOptions judging = judge_options(plant, drill, true);
  judging.host_unwatched = judging.hold_ups_unseen = true;
  for (ProcessId id = 0; id < plant.processes.size(); ++id) {
    if (std::ranges::count(options.starved, plant.processes[id].host) != 0) judging.slow_nodes.insert(id);
  }
  Judge judge(plant, judging);
  std::optional<std::int64_t> began;
  std::size_t operators = 0;
  std::size_t unasked = 0;
  Usage spent;
  for (const auto& file : options.records) {
    const std::string text = read_file(file);
    placed(file, [&] {
      const auto record = parse_json(text);
      if (!began) began = record.at("begin").as_int64();
      if (record.at("begin") != *began || record.at("length_ns") != script.length().count()) {
        throw std::invalid_argument("it is the record of another run");
      }
      operators += record.at("operated") == true;
      const auto number = [&](std::string_view key) { return value_to<double>(record.at(key)); };
      spent += {number("cpu_seconds"), number("rss_mib"), number("pss_mib")};
      unasked += value_to<std::size_t>(record.at("unasked"));
      judge.hear(record.at("testimony"));
    });
  }
  if (!began || operators != 1)
    throw std::invalid_argument("one of the records must be made with --operate, and no more");

  const TrueTime begin = runtime::true_time_of(std::chrono::seconds{*began});
  if (!options.faults.empty()) tell_of_faults(plant, options.faults, begin, judge);
  judge.begin(begin + from);
  judge.end(begin + until);
  boost::json::object report = report_head(plant, drill, false);
  const auto findings =
      report_findings(judge.finish(end_of_watch(drill, script, begin)), spent, script.length(), unasked);
  report.insert(findings.begin(), findings.end());
  report["hosts"] = options.records.size();
  report["clocks_within_ms"] = options.clocks_within_ms;
  conclude(drill, Leeway::none, report);
  return report;
}

}  // namespace fabric::lab
