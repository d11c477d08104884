#include "lab/drill/hosts.h"

#include <boost/json/value_to.hpp>

#include "faults/json_fields.h"
#include "lab/drill/errors.h"
#include "lab/drill/script.h"
#include "lab/drill/steps.h"
#include "lab/harness/files.h"
#include "runtime/true_clock.h"

namespace fabric::lab {
namespace {

// Status is checked against the outputs of the moment, so witnesses watch on through the last questions.
constexpr Nanos kLastQuestions = kRequestTimeout;

TrueTime end_of_watch(const Drill& drill, const Script& script, TrueTime begin) {
  return begin + script.length() + drill.settle + kLastQuestions;
}

Usage attend(const Plant& plant, const Drill& drill, Script& script, const WitnessOptions& options,
             Harness& harness, Judge& judge) {
  const TrueTime begin = runtime::true_time_of(std::chrono::seconds{options.begin});
  if (harness.now() + drill.warm_up > begin) throw std::invalid_argument("--begin leaves no time to warm up");
  Clients clients(plant, drill.seed, harness, judge, nullptr);
  Injuries injuries(plant, harness, clients, judge);
  if (options.operate) clients.poll_nodes();
  harness.run_until(begin);

  const Usage before = harness.usage();
  judge.begin(begin);
  if (options.operate) {
    script.play(harness, clients, injuries);
    clients.poll_destinations(drill.poll);
  }
  harness.run_until(begin + script.length());
  const Usage spent = harness.usage().since(before);

  harness.run_until(begin + script.length() + drill.settle);
  if (options.operate) ask_last_questions(plant, harness, clients);
  harness.run_until(end_of_watch(drill, script, begin));
  return spent;
}

}  // namespace

boost::json::object witness(const Plant& plant, const Drill& drill, const WitnessOptions& options) {
  if (!drill.events.empty()) throw std::invalid_argument("a drill across hosts has traffic, and no events");
  Script script(plant, drill);
  JudgeOptions judging = judge_options(plant, drill, true);
  judging.witness = true;
  Judge judge(plant, judging);
  const auto harness = join_plant(plant, drill.seed, options.running, judge);
  try {
    const Usage spent = attend(plant, drill, script, options, *harness, judge);
    return {{"begin", options.begin},        {"length_ns", script.length().count()},
            {"operated", options.operate},   {"cpu_seconds", spent.cpu_seconds},
            {"rss_mib", spent.peak_rss_mib}, {"pss_mib", spent.pss_mib},
            {"testimony", judge.testify()}};
  } catch (...) {
    judge.testify();  // it must let go of the rings before the harness does
    throw;
  }
}

boost::json::object hear_witnesses(const Plant& plant, const Drill& drill,
                                   const std::vector<std::filesystem::path>& records,
                                   double clocks_within_ms) {
  const Script script(plant, drill);
  Judge judge(plant, judge_options(plant, drill, true));
  std::optional<std::int64_t> began;
  std::size_t operators = 0;
  Usage spent;
  for (const auto& file : records) {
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
      judge.hear(record.at("testimony"));
    });
  }
  if (!began || operators != 1)
    throw std::invalid_argument("one of the records must be made with --operate, and no more");

  const TrueTime begin = runtime::true_time_of(std::chrono::seconds{*began});
  judge.begin(begin);
  judge.end(begin + script.length());
  boost::json::object report = report_head(plant, drill, false);
  const auto findings =
      report_findings(judge.finish(end_of_watch(drill, script, begin)), spent, script.length());
  report.insert(findings.begin(), findings.end());
  report["hosts"] = records.size();
  report["clocks_within_ms"] = clocks_within_ms;
  return report;
}

}  // namespace fabric::lab
