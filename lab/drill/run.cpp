#include "lab/drill/run.h"

#include <fmt/format.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/json/serialize.hpp>
#include <boost/json/value_to.hpp>
#include <set>

#include "app/launch/placement.h"
#include "host/faults/json_fields.h"
#include "host/runtime/pin.h"
#include "lab/drill/across.h"
#include "lab/drill/as_run_audit.h"
#include "lab/drill/healing.h"
#include "lab/drill/outcome.h"
#include "lab/drill/script.h"
#include "lab/drill/steps.h"
#include "lab/harness/company.h"
#include "lab/harness/files.h"
#include "lab/harness/real_weather.h"
#include "lab/judge/grid.h"
#include "lab/judge/tape.h"

namespace fabric::lab {
namespace {

constexpr Nanos kLongestStart = 60s;
constexpr Nanos kLongestSqueezedStart = 15s;  // on too few CPUs it may never be all live at once
constexpr Nanos kLongestLookups = 60s;
constexpr Nanos kRecovery = 10s;  // for a plant that had collapsed to elect a leader and make its takes
constexpr Nanos kStep = 20ms;
constexpr Nanos kLivePoll = 200ms;
constexpr double kFullShare =
    0.57;  // of the CPUs for media: the least at which the manual lets a plane stay shed
constexpr Nanos kLoadSample = 500ms;
constexpr std::size_t kViolationsShown = 10;
constexpr std::uint64_t kSeedsPerWipe = 4;  // since it adds some seconds to a drill

// 90 kHz and 48 kHz timestamps wrap together every 2^32 / 6,000 seconds. This is one such time, in 2027.
constexpr TrueTime kBothWrap{Nanos{scale_floor(2'514LL << 32, kNanosPerSecond, 6'000)}};

TrueTime simulated_start(const Drill& drill) {
  return kBothWrap - drill.wrap_after.value_or(Dice(drill.seed, 2).between(2h, 12h));
}

}  // namespace

JudgeOptions judge_options(const Plant& plant, const Drill& drill, bool real) {
  JudgeOptions options = drill.judge;
  options.strict &= !real;
  options.may_be_strained = real;
  if (drill.traffic && drill.traffic->salvo_routes > 0) {
    options.big_salvo = std::min(options.big_salvo, big_salvo_routes(plant, *drill.traffic));
  }
  return options;
}

namespace {

bool all_live(const std::optional<web::Response>& response) {
  if (!response || response->status != 200) return false;
  const auto list = parse_json(response->body);
  return std::ranges::all_of(list.as_array(), [](const boost::json::value& destination) {
    return destination.at("status") == "live" || destination.at("status") == "idle";
  });
}

// The time from the launch until outputs and status both say that everything plays.
std::optional<Nanos> await_live(Harness& harness, Clients& clients, const Judge& judge, Nanos patience) {
  const auto live = std::make_shared<std::optional<Nanos>>();
  const TrueTime deadline = harness.now() + patience;
  for (TrueTime next_poll = harness.now(); !*live && harness.now() < deadline;) {
    if (harness.now() >= next_poll && judge.all_playing()) {
      next_poll = harness.now() + kLivePoll;
      clients.list_destinations(clients.next_replica(), [live, &harness](const auto& response) {
        if (!*live && all_live(response)) *live = harness.now() - harness.launched();
      });
    }
    harness.run_until(harness.now() + kStep);
  }
  return *live;
}

}  // namespace

std::optional<web::Response> await_reply(Harness& harness, ProcessId to, web::Request request) {
  bool is_answered = false;
  std::optional<web::Response> reply;
  harness.request(to, std::move(request), [&](std::optional<web::Response> response) {
    is_answered = true;
    reply = std::move(response);
  });
  while (!is_answered) harness.run_until(harness.now() + 1ms);
  return reply;
}

namespace {

// Returns how many lookups it has dropped.
std::size_t await_replies(Harness& harness, Clients& clients, TrueTime give_up) {
  std::size_t dropped = 0;
  while (clients.waiting() > 0) {
    if (harness.now() >= give_up) dropped += clients.drop_lookups();
    harness.run_until(harness.now() + kStep);
  }
  harness.flush();
  return dropped;
}

}  // namespace

std::size_t ask_last_questions(const Plant& plant, Harness& harness, Clients& clients,
                               const std::vector<int>& all_cpus) {
  clients.stop_polling();
  await_replies(harness, clients, harness.now());  // the last round asks again for what this drops
  clients.look_up_salvos(true);
  std::size_t unasked = await_replies(harness, clients, harness.now() + kLongestLookups);
  for (const ProcessId replica : plant.replicas) clients.list_destinations(replica);
  if (!all_cpus.empty() && unasked + clients.unanswered() > 0) {
    unasked += clients.unanswered();
    await_replies(harness, clients, harness.now());
    harness.move_to(all_cpus);
    harness.run_until(harness.now() + kRecovery);
    clients.look_up_salvos(true);
    await_replies(harness, clients, harness.now() + kLongestLookups);
  }
  clients.look_up_put_backs();
  clients.look_up_as_run();
  await_replies(harness, clients, harness.now());
  return unasked;
}

boost::json::object report_head(const Plant& plant, const Drill& drill, bool simulated) {
  const auto is_own = [&](ProcessId id) { return !plant.processes[id].remote; };
  const auto is_router = [](const Process& each) { return each.role == Role::router && !each.remote; };
  return {{"drill", drill.name},
          {"seed", drill.seed},
          {"simulated", simulated},
          {"control_only", drill.control_only},
          {"weather", false},
          {"routers", std::ranges::count_if(plant.processes, is_router)},
          {"sources", std::ranges::count_if(plant.sources, is_own, &Source::node)},
          {"destinations", plant.destinations.size()}};
}

boost::json::object report_findings(const Verdict& verdict, const Usage& spent, Nanos length,
                                    std::size_t unasked) {
  boost::json::object report = to_json(verdict);
  report["cores"] = spent.cpu_seconds / to_seconds(length);
  report["rss_mib"] = spent.peak_rss_mib;
  report["pss_mib"] = spent.pss_mib;
  if (const WorkDone& work = spent.work; work.wake_ups > 0) {
    const auto rate = [&](std::uint64_t count) { return static_cast<double>(count) / to_seconds(length); };
    report["work_per_s"] = {{"report_bytes", rate(work.report_bytes)},
                            {"control_messages", rate(work.control_messages)},
                            {"trunk_sends", rate(work.trunk_sends)},
                            {"trunk_bytes", rate(work.trunk_bytes)},
                            {"wake_ups", rate(work.wake_ups)}};
  }
  if (unasked > 0) {
    add_violation(report, {"drill", "unasked", "registry", verdict.seconds,
                           fmt::format("it answered too slowly for {} salvos to be looked up", unasked)});
  }
  return report;
}

namespace {

double cpus_for_media(const Plant& plant) {
  const std::vector<int> cpus = runtime::allowed_cpus();
  return static_cast<double>(cpus.size() - (launch::cpu_to_leave_free(plant, plant.replicas, cpus) ? 1 : 0));
}

// Tells the judge of each stretch in which the plant fills these CPUs.
void run_watching_load(Harness& harness, TrueTime until, Judge& judge, std::optional<double> cpus) {
  if (!cpus) return harness.run_until(until);
  for (double spent = harness.load_seconds(); harness.now() < until;) {
    const TrueTime from = harness.now();
    harness.run_until(until - from < 2 * kLoadSample ? until : from + kLoadSample);
    const double before = std::exchange(spent, harness.load_seconds());
    if (spent - before > kFullShare * *cpus * to_seconds(harness.now() - from))
      judge.note_full_cpus({from, harness.now()});
  }
}

boost::json::object conduct(const Plant& plant, const Drill& drill, Script& script, Harness& harness,
                            Judge& judge, bool watch_host, std::optional<double> cpus, bool audits,
                            const std::vector<int>& all_cpus, Company* company, Across* across) {
  const auto meet = [&] { company != nullptr ? company->meet(harness) : void(); };
  AnswerCheck history(plant, [&](DestinationId id) -> const Grid& { return judge.tape(id).grid(); });
  Clients clients(plant, drill.seed, harness, judge, drill.linearizable ? &history : nullptr, drill.patience,
                  drill.asks_at_once);
  Injuries injuries(plant, harness, clients, judge);
  clients.poll_nodes();
  const std::optional<Nanos> launch =
      await_live(harness, clients, judge, drill.cpus ? kLongestSqueezedStart : kLongestStart);
  if (watch_host) harness.watch_host();
  harness.run_until(harness.now() + drill.warm_up);
  std::optional<Healing> healing;
  if (audits && drill.heals) healing.emplace(plant, drill, harness);

  if (across != nullptr) across->join(plant.region->number, harness, clients);
  meet();
  const Usage before = harness.usage();
  const TrueTime begin = harness.now();
  judge.begin(begin);
  script.play(harness, clients, injuries);
  if (across != nullptr) across->play(plant.region->number, begin);
  clients.poll_destinations(drill.poll);
  run_watching_load(harness, begin + script.length(), judge, cpus);
  judge.end(harness.now());
  const Usage spent = harness.usage().since(before);

  run_watching_load(harness, harness.now() + drill.settle, judge, cpus);
  if (across != nullptr) across->look_up_all(plant.region->number);
  const std::size_t unasked = ask_last_questions(plant, harness, clients, all_cpus);
  meet();
  injuries.finish();
  judge.note_host_stalls(harness.host_stalls());
  judge.note_hold_ups(harness.hold_ups());
  judge.note_starvation(script.starvation());
  judge.note_rate_limits(script.rate_limits());
  const std::vector<ProcessId> crashed = harness.crashed();
  const HandOvers hand_overs = harness.hand_overs();
  const TrueTime end = harness.now();
  harness.halt();
  const Verdict verdict = judge.finish(end);
  if (across != nullptr) across->note_outputs(plant.region->number, judge);

  boost::json::object report = report_findings(verdict, spent, script.length(), unasked);
  report["launch_s"] = launch ? boost::json::value(to_seconds(*launch)) : nullptr;
  report["hand_overs"] = {{"done", hand_overs.done}, {"failed", hand_overs.failed}};
  if (!launch)
    add_violation(report, {"drill", "never_live", plant.name, 0, "not every destination went live"});
  for (const ProcessId id : crashed) {
    add_violation(report, {"drill", "crashed", plant.processes[id].name, 0, "it ended by itself"});
  }
  for (const Violation& violation : history.check(begin, verdict.undo_routes))
    add_violation(report, violation);
  for (const Violation& violation : script.unmet()) add_violation(report, violation);
  if (!audits) return report;
  // Here, since it lets time pass, and the clients still have timers.
  for (const Violation& violation : healing ? healing->await(injuries.rerouted()) : std::vector<Violation>())
    add_violation(report, violation);
  for (const Violation& violation : audit_as_run(plant, harness, judge, end, drill.seed % kSeedsPerWipe == 0))
    add_violation(report, violation);
  meet();
  return report;
}

}  // namespace

boost::json::object run_drill(const Plant& plant, const Drill& drill, const std::optional<RealOptions>& real,
                              Company* company, Across* across) {
  if (drill.across && across == nullptr) throw std::invalid_argument("`across` needs a plant with regions");
  if (plant.replicas.empty()) throw std::invalid_argument("a drill needs a plant with a registry");
  Script script(plant, drill);
  const Plant& whole = script.editions().whole();
  JudgeOptions options = judge_options(script.editions().lasting(), drill, real.has_value());
  script.editions().note_stays(options);
  // Weather is no fault, so it excuses nothing. It only makes times figures, as they are on a real host.
  const bool weather = script.has_weather() || drill.cpus;
  options.strict &= !weather;
  options.may_be_strained |= weather;
  options.slow_nodes = script.slow_nodes();
  options.hitless =
      real && !weather && real->timing != Timing::ignore && drill.judge.strict && !drill.events.empty();
  options.host_unwatched = real && real->timing == Timing::ignore;
  const Leeway leeway = options.host_unwatched                              ? Leeway::any
                        : real && !weather && real->timing == Timing::judge ? Leeway::stalls
                                                                            : Leeway::none;
  const std::vector<int> all_cpus = real && drill.cpus ? runtime::allowed_cpus() : std::vector<int>();
  if (real && drill.cpus) runtime::keep_to(first_cpus(*drill.cpus));
  const auto cpus = real ? cpus_for_media(plant) : drill.cpus;
  Judge judge(whole, options);
  RealOptions launching = real.value_or(RealOptions{});
  launching.wan_links = script.wan_links();
  const auto harness = real ? launch_plant(whole, drill.seed, launching, judge)
                            : simulate_plant(plant, drill.seed, simulated_start(drill), judge, company);
  if (drill.keeps_editions) harness->keep_editions();
  if (drill.kernel_forwarding) harness->forward_in_kernels();
  if (weather) harness->charge_for_work();
  if (script.has_cancels() && !options.strict && !options.hitless) harness->watch_hold_ups();
  if (!real && drill.cpus) harness->begin({present(plant.processes), Squeeze{*drill.cpus}, TrueTime::max()});
  boost::json::object report = report_head(plant, drill, !real);
  report["weather"] = weather;
  try {
    const auto findings = conduct(whole, drill, script, *harness, judge, leeway == Leeway::stalls, cpus,
                                  !real, all_cpus, company, across);
    report.insert(findings.begin(), findings.end());
  } catch (...) {
    harness->flush();
    judge.finish(harness->now());  // it must let go of the rings before the harness does
    throw;
  }
  conclude(drill, leeway, report);
  // A real run cannot be repeated, so what it leaves is all that its charges can ever be traced by.
  if (const auto kept = report.at("outcome") == "failed" ? harness->keep_folder() : std::nullopt) {
    report["kept"] = kept->string();
    write_file(*kept / "report.json", serialize(report) + "\n");
  }
  return report;
}

std::string describe_violation(const boost::json::value& violation) {
  const auto word = [&](std::string_view key) { return value_to<std::string>(violation.at(key)); };
  return fmt::format("{} {} at {:.3f} s, {}: {}", word("promise"), word("kind"),
                     violation.at("at_s").to_number<double>(), word("where"), word("what"));
}

namespace {

double figure_or_never(const boost::json::value& figure) {
  return figure.is_number() ? figure.to_number<double>() : INFINITY;
}

std::string summarise_floors(const boost::json::value& over) {
  if (over.at("count") == 0) return {};
  const auto& worst = over.at("worst").at(0);
  return fmt::format(
      "  over the floor (p99 {:.1f} ms): p50 {:.2f} frames, p99 {:.2f}, max {:.2f}, for {}: {}\n",
      figure_or_never(over.at("floor_ms").at("p99")), figure_or_never(over.at("p50")),
      figure_or_never(over.at("p99")), figure_or_never(over.at("max")), value_to<std::string>(worst.at("id")),
      value_to<std::string>(worst.at("slowest")));
}

std::string summarise_across(boost::json::object across) {
  const boost::json::array violations = across.at("violations").as_array();
  across.erase("violations");
  const char* unbroken = across.contains("doubts") ? "INCONCLUSIVE" : "passed";
  std::string text =
      fmt::format("across regions: {}\n  {}\n", violations.empty() ? unbroken : "FAILED", serialize(across));
  for (std::size_t i = 0; i < std::min(violations.size(), kViolationsShown); ++i)
    text += "  " + describe_violation(violations[i]) + "\n";
  return text;
}

}  // namespace

std::string summarise(const boost::json::object& report) {
  if (const auto* regions = report.if_contains("regions")) {
    std::string text;
    for (const auto& each : regions->as_array()) text += summarise(each.as_object());
    if (const auto* across = report.if_contains("across")) text += summarise_across(across->as_object());
    return text;
  }
  const auto number = [&](std::string_view key) { return report.at(key).to_number<double>(); };
  const auto& violations = report.at("violations").as_array();
  const std::string outcome = value_to<std::string>(report.at("outcome"));
  std::string text =
      fmt::format("{}: {}\n  {:.1f} s, {:.0f} route changes/s, {:.2f} cores, {:.0f} MiB{}\n",
                  value_to<std::string>(report.at("drill")),
                  outcome == "passed" ? outcome : boost::to_upper_copy(outcome), number("seconds"),
                  number("route_changes_per_s"), number("cores"), number("rss_mib"),
                  report.at("simulated") == false ? ""
                  : report.at("weather") == true  ? " (the cores are the model's)"
                                                  : " (of the simulator)");
  if (report.at("control_only") == true) text += "  a test of control only: the plant carried less media\n";
  if (const auto& host = report.at("host"); host.at("stalls") != 0) {
    text += fmt::format("  the host stalled {} times, for {:.0f} ms in all\n", serialize(host.at("stalls")),
                        host.at("stalled_ms").to_number<double>());
  }
  for (const auto& doubt : report.at("doubts").as_array()) text += "  " + value_to<std::string>(doubt) + "\n";
  if (outcome == "inconclusive") text += "  so this run shows nothing either way: run it on a quiet host\n";
  text += fmt::format("  frames {}, {:.4f}% clean, {:.4f}% at the worst destination\n",
                      serialize(report.at("frames")), 100 * number("clean_share"),
                      100 * number("worst_destination_clean"));
  for (const auto& entry : report.at("take_ms").as_object()) {
    const auto& takes = entry.value();
    const auto time = [&](std::string_view key) { return figure_or_never(takes.at(key)); };
    if (takes.at("count") == 0) continue;
    text += fmt::format("  {}: {} takes, {} failed, p50 {:.1f} ms, p99 {:.1f} ms, max {:.1f} ms\n",
                        std::string{entry.key()}, serialize(takes.at("count")), serialize(takes.at("failed")),
                        time("p50"), time("p99"), time("max"));
  }
  if (!report.at("by_node").as_object().empty()) {
    text +=
        fmt::format("  {} nodes lost frames or takes; away from slow nodes: {}\n",
                    report.at("by_node").as_object().size(), serialize(report.at("away_from_slow_nodes")));
  }
  text += summarise_floors(report.at("frames_over_floor"));
  std::set<std::string> kinds;  // so that a flood of one kind hides no other
  std::size_t shown = 0;
  for (const auto& violation : violations) {
    if (!kinds.insert(value_to<std::string>(violation.at("kind"))).second && shown >= kViolationsShown)
      continue;
    text += "  " + describe_violation(violation) + "\n";
    ++shown;
  }
  if (violations.size() > shown) text += "  and more, in the report\n";
  if (const auto* kept = report.if_contains("kept"))
    text += fmt::format("  its logs, requests and outputs are kept in {}\n", value_to<std::string>(*kept));
  return text;
}

}  // namespace fabric::lab
