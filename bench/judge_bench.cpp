// The judge's memory and final analysis for a long match day, on made-up evidence of a faultless Larkspur.
// Usage: judge_bench [SECONDS]
#include <fmt/format.h>
#include <sys/resource.h>

#include <boost/json.hpp>

#include "lab/judge/judge.h"
#include "lab/judge/tape.h"
#include "lab/workload/workload.h"
#include "plant/describe.h"
#include "plant/load.h"

namespace fabric::lab {
namespace {

namespace json = boost::json;

constexpr TrueTime kBegin{1'799'000'000s};
constexpr Nanos kTakeTime = 30ms;

class MatchDay {
 public:
  MatchDay(const Plant& plant, Judge& judge)
      : plant_(plant), judge_(judge), cuts_(plant.destinations.size()) {
    for (DestinationId id = 0; id < cuts_.size(); ++id) cuts_[id][0] = plant.destinations[id].first_route;
  }

  void take(const TimedSalvo& salvo) {
    const Grid house(plant_.house_rate, 0ns);
    const TrueTime due = kBegin + salvo.at;
    const std::int64_t frame = house.first_due_at(due.time_since_epoch() + kTakeTime) + 1;
    const json::value request = json::parse(salvo.body);
    json::array answers;
    for (const json::value& route : request.at("routes").as_array()) {
      const DestinationId id = plant_.destination_ids.at(value_to<std::string>(route.at("destination")));
      const Destination& destination = plant_.destinations[id];
      Route next = cuts_[id].rbegin()->second;
      for (std::size_t level = 0; level < next.size(); ++level) {
        const std::string& name = destination.levels[level].name;
        const json::value* source =
            route.as_object().if_contains(route.as_object().contains(name) ? name : "source");
        if (source)
          next[level] = flow_on_level(plant_, plant_.source_ids.at(value_to<std::string>(*source)), name);
      }
      cuts_[id][grid_of(destination).first_due_at(house.start(frame))] = next;
      answers.push_back(json::object{{"state", "accepted"}});
    }
    const json::object reply{{"outcome", "accepted"}, {"frame", frame}, {"routes", answers}};
    judge_.record({"POST", "/api/v1/salvos", salvo.body, salvo.via, due, due + 10ms, 201, serialize(reply)});
  }

  void list_destinations(TrueTime now) {
    std::string list = "[";
    for (DestinationId id = 0; id < cuts_.size(); ++id) {
      const Destination& destination = plant_.destinations[id];
      const std::int64_t frame = cuts_[id].rbegin()->first;
      const auto source = [&](std::size_t level) {
        return std::string_view(plant_.source_of(cuts_[id].rbegin()->second[level]).name);
      };
      list += fmt::format(
          R"({{"name":"{}","status":"{}","protection":"both","wanted":{{"video":"{}","audio":"{}","data":"{}"}}}},)",
          destination.name, TrueTime{grid_of(destination).due(frame)} < now ? "live" : "pending", source(0),
          source(1), source(2));
    }
    list.back() = ']';
    judge_.record({"GET", "/api/v1/destinations", "", plant_.replicas[0], now, now + 10ms, 200, list});
  }

  void output(DestinationId id, TrueTime until) {
    Tape tape(plant_.destinations[id]);
    const Grid& grid = tape.grid();
    const auto cuts = std::exchange(cuts_[id], {});
    auto cut = cuts.begin();
    const std::int64_t end = grid.first_due_at(until.time_since_epoch());
    for (std::int64_t frame = grid.first_due_at(kBegin.time_since_epoch() - 4s); frame < end; ++frame) {
      if (std::next(cut) != cuts.end() && std::next(cut)->first == frame) ++cut;
      const TrueTime due{grid.due(frame)};
      tape.add({.frame = frame, .due = due, .seen = due, .offset = plant_.destinations[id].link_offset},
               cut->second, Flaw::skipped);
    }
    judge_.hear({{"tapes", json::object{{plant_.destinations[id].name, tape.save()}}},
                 {"exchanges", json::array{}},
                 {"malformed", json::array{}},
                 {"stalls", 0},
                 {"longest_stall_ns", 0}});
  }

 private:
  const Plant& plant_;
  Judge& judge_;
  std::vector<std::map<std::int64_t, Route>> cuts_;  // by destination and frame
};

int run(Nanos length) {
  const Plant plant = load_plant(FABRIC_SOURCE_DIR "/plants/larkspur.toml");
  Judge judge(plant, {});
  MatchDay day(plant, judge);
  Nanos next_list{0};
  for (const TimedSalvo& salvo : make_workload(plant, {}, length, 1)) {
    for (; next_list < salvo.at; next_list += 1s) day.list_destinations(kBegin + next_list);
    day.take(salvo);
  }
  const TrueTime end = kBegin + length + 4s;
  for (DestinationId id = 0; id < plant.destinations.size(); ++id) day.output(id, end);
  judge.begin(kBegin);
  judge.end(kBegin + length);

  const std::clock_t before = std::clock();
  const Verdict verdict = judge.finish(end);
  const double cpu_s = static_cast<double>(std::clock() - before) / CLOCKS_PER_SEC;
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  fmt::print(
      "{} of {} frames clean, {} routes, violations {}: {:.1f} s of CPU to finish, {} MiB at the peak\n",
      verdict.clean, verdict.frames, verdict.route_changes,
      serialize(json::value_from(verdict.violation_counts)), cpu_s, usage.ru_maxrss / 1024);
  return verdict.violations.empty() ? 0 : 1;
}

}  // namespace
}  // namespace fabric::lab

int main(int argc, char** argv) {
  return fabric::lab::run(std::chrono::seconds{argc > 1 ? std::stoi(argv[1]) : 2'100});
}
