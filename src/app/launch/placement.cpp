#include "app/launch/placement.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "plant/timetable.h"

namespace fabric::launch {
namespace {

constexpr double kLightest = 2;      // cores, for the whole host
constexpr int kFullestPercent = 55;  // of one CPU
constexpr double kSpareShare = 0.2;  // of the CPUs, left for replicas, web servers and readers of the rings
constexpr double kSlowHost = 2;      // times the estimate, which a plant that is not pinned has taken

struct Group {
  double load = 0;
  std::vector<ProcessId> members;
};

// Joins the ends of the busiest links first. A delayed link gains nothing, since its bytes go cold anyway.
std::vector<Group> group(const Plant& plant, std::span<const ProcessId> here, const Estimate& estimate,
                         double fullest) {
  std::vector<Group> groups(plant.processes.size());
  std::vector<std::size_t> group_of(plant.processes.size());
  std::iota(group_of.begin(), group_of.end(), 0);
  for (const ProcessId id : here) {
    if (plant.processes[id].role != Role::registry) groups[id] = {estimate.load[id], {id}};
  }
  std::vector<LinkId> links(plant.links.size());
  std::iota(links.begin(), links.end(), 0);
  std::ranges::stable_sort(links, std::greater(), [&](LinkId link) { return estimate.link_bits[link]; });
  for (const LinkId id : links) {
    const Link& link = plant.links[id];
    Group& a = groups[group_of[link.a]];
    Group& b = groups[group_of[link.b]];
    const bool gains = estimate.link_bits[id] > 0 && link.a_to_b.steady < handling_time(plant) / 2;
    if (!gains || &a == &b || a.members.empty() || b.members.empty() || a.load + b.load > fullest) continue;
    for (const ProcessId member : b.members) group_of[member] = group_of[link.a];
    a.members.insert(a.members.end(), b.members.begin(), b.members.end());
    a.load += std::exchange(b, {}).load;
  }
  std::erase_if(groups, [](const Group& one) { return one.members.empty(); });
  std::ranges::stable_sort(groups, std::greater(), &Group::load);
  return groups;
}

// Empty if some CPU would be shared and fuller than `fullest`.
std::map<ProcessId, int> pack(const std::vector<Group>& groups, std::span<const int> cpus, double fullest) {
  std::vector<double> loads(cpus.size());
  std::map<ProcessId, int> placed;
  for (const Group& one : groups) {
    const auto idlest = std::ranges::min_element(loads);
    if (*idlest > 0 && *idlest + one.load > fullest) return {};
    *idlest += one.load;
    for (const ProcessId member : one.members) placed[member] = cpus[idlest - loads.begin()];
  }
  return placed;
}

}  // namespace

double media_load(const Plant& plant, const Estimate& estimate, std::span<const ProcessId> here) {
  double load = 0;
  for (const ProcessId id : here) load += plant.processes[id].role == Role::registry ? 0 : estimate.load[id];
  return load;
}

bool may_fill(double load, std::size_t cpus) { return kSlowHost * load > static_cast<double>(cpus); }

// A salvo adds to every CPU's load for a moment, so the fullest is kept as empty as it can be.
std::map<ProcessId, int> place(const Plant& plant, const Estimate& estimate, std::span<const ProcessId> here,
                               std::span<const int> cpus) {
  cpus = cpus.first(static_cast<std::size_t>(cpus.size() * (1 - kSpareShare)));
  const double load = media_load(plant, estimate, here);
  if (cpus.empty() || load < kLightest) return {};
  for (int percent = static_cast<int>(100 * load / cpus.size()); percent <= kFullestPercent; ++percent) {
    const double fullest = percent / 100.0;
    auto placed = pack(group(plant, here, estimate, fullest), cpus, fullest);
    if (!placed.empty()) return placed;
  }
  return {};
}

std::optional<int> cpu_to_leave_free(const Plant& plant, std::span<const ProcessId> here,
                                     std::span<const int> cpus) {
  constexpr std::size_t kFewestToSpareOne = 6;
  const auto is_replica = [&](ProcessId id) { return plant.processes[id].role == Role::registry; };
  if (cpus.size() < kFewestToSpareOne || std::ranges::none_of(here, is_replica)) return std::nullopt;
  return cpus.back();
}

std::vector<int> left_over(const std::map<ProcessId, int>& placed, std::vector<int> cpus) {
  if (placed.empty()) return {};
  for (const auto& [process, cpu] : placed) std::erase(cpus, cpu);
  return cpus;
}

}  // namespace fabric::launch
