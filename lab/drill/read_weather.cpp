#include "lab/drill/read_weather.h"

#include <set>

#include "lab/drill/errors.h"
#include "lab/harness/files.h"

namespace fabric::lab {
namespace {

Stalls read_stalls(JsonFields& fields) {
  const Nanos longest = required(fields.time("longest"), "longest_ms");
  if (longest <= kShortestStall) throw std::invalid_argument("\"longest_ms\" must be over 0.5");
  return {required(fields.number("share", 0.0001, 0.99), "share"), longest};
}

Pauses read_pauses(JsonFields& fields, Nanos every) {
  const Pauses pauses{every, required(fields.time("shortest"), "shortest_ms"),
                      required(fields.time("longest"), "longest_ms")};
  if (pauses.shortest < kShortestStall || pauses.shortest > pauses.longest)
    throw std::invalid_argument(R"("shortest_ms" must be from 0.5 to "longest_ms")");
  return pauses;
}

// Every process of each target's host. One that names no host has a machine to itself.
std::vector<std::vector<ProcessId>> whole_hosts(const Plant& plant, const std::vector<ProcessId>& targets) {
  std::vector<std::vector<ProcessId>> hosts;
  std::set<std::string> seen;
  for (const ProcessId target : targets) {
    const std::string& host = plant.processes[target].host;
    if (host.empty()) {
      hosts.push_back({target});
    } else if (seen.insert(host).second) {
      std::erase_if(hosts.emplace_back(present(plant.processes)),
                    [&](ProcessId id) { return plant.processes[id].host != host; });
    }
  }
  return hosts;
}

Weather read_host_stalls(const Plant& plant, const std::vector<ProcessId>& targets, JsonFields& fields,
                         const std::filesystem::path& folder) {
  HostStalls stalls{.hosts = whole_hosts(plant, targets),
                    .slowness = fields.number("slowness", 1, 100).value_or(1)};
  if (const auto trace = fields.text("trace")) {
    stalls.pattern = placed(*trace, [&] { return read_host_traces(parse_json(read_file(folder / *trace))); });
  } else if (const auto every = fields.time("every")) {
    stalls.pattern = read_pauses(fields, *every);
  } else {
    stalls.pattern = read_stalls(fields);
  }
  Weather weather{.trouble = stalls};
  for (const auto& host : stalls.hosts) std::ranges::copy(host, std::back_inserter(weather.targets));
  return weather;
}

std::vector<int> sides_by(const Plant& plant, std::string Process::*place) {
  std::map<std::string, int> places;
  std::vector<int> sides;
  sides.reserve(plant.processes.size());
  for (const Process& process : plant.processes)
    sides.push_back(places.try_emplace(process.*place, places.size()).first->second);
  return sides;
}

std::pair<std::vector<int>, Wan::Lines> read_sides(const Plant& plant, JsonFields& fields) {
  if (fields.flag("into_hosts")) return {sides_by(plant, &Process::host), Wan::Lines::by_receiving_side};
  const auto lines = fields.flag("shared") ? Wan::Lines::by_sides : Wan::Lines::by_processes;
  const std::vector<ProcessId> targets = fields.processes("target", plant);
  if (targets.empty()) return {sides_by(plant, &Process::site), lines};
  const std::vector<ProcessId> peers = fields.processes("peer", plant);
  std::vector<int> sides(plant.processes.size(), peers.empty() ? 1 : Wan::kNoSide);
  for (const ProcessId id : peers) sides[id] = 1;
  for (const ProcessId id : targets) sides[id] = 0;
  return {sides, lines};
}

Wan read_wan(const Plant& plant, JsonFields& fields) {
  const auto [sides, lines] = read_sides(plant, fields);
  Wan wan{.sides = sides,
          .lines = lines,
          .delay = fields.time("delay").value_or(0ns),
          .jitter = fields.time("jitter").value_or(0ns),
          .loss = fields.number("loss", 0, 0.99).value_or(0),
          .burst = fields.time("burst").value_or(0ns),
          .reroute_every = fields.time("reroute_every").value_or(0ns)};
  if (wan.burst > 0ns && wan.burst < 100us) throw std::invalid_argument("\"burst_ms\" must be 0.1 or more");
  if (wan.reroute_every > 0ns) wan.reroute = required(fields.time("reroute"), "reroute_ms");
  if (const auto rate = fields.number("mbit_per_s", 0.001, 1e6)) {
    wan.bits_per_s = *rate * 1e6;
    wan.queue = fields.time("queue").value_or(wan.queue);
  }
  return wan;
}

}  // namespace

std::optional<Weather> read_weather(const Plant& plant, std::string_view kind, JsonFields& fields,
                                    const std::filesystem::path& folder) {
  const auto targets = [&] {
    const std::vector<ProcessId> named = fields.processes("target", plant);
    return named.empty() ? present(plant.processes) : named;
  };
  if (kind == "wan") return Weather{.trouble = read_wan(plant, fields)};
  if (kind == "host_stall") return read_host_stalls(plant, targets(), fields, folder);
  if (kind == "squeeze")
    return Weather{targets(), Squeeze{required(fields.number("cpus", kFewestCpus, kMostCpus), "cpus")}};
  if (kind != "stall") return std::nullopt;
  Stalls stalls = read_stalls(fields);
  stalls.together = fields.flag("together");
  return Weather{targets(), stalls};
}

}  // namespace fabric::lab
