#include "web/editions/summary.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "plant/change.h"
#include "plant/describe.h"
#include "plant/link_offsets.h"

namespace fabric::editions {
namespace {

class Comparison {
 public:
  Comparison(const Plant& before, const Plant& after) : before_(before), after_(after) {}

  std::vector<Difference> take() { return std::move(found_); }

  // `name_of(plant, id)` is empty for a row of another kind.
  template <class Table, class NameOf>
  void add_rows(std::string_view kind, Table Plant::*table, NameOf name_of) {
    const Delta rows = delta(before_.*table, after_.*table);
    std::multiset<std::string> gone;
    for (const std::uint32_t id : rows.removed) gone.insert(name_of(before_, id));
    for (const std::uint32_t id : rows.added) {
      std::string name = name_of(after_, id);
      if (!name.empty()) found_.push_back({gone.extract(name) ? "replace" : "add", kind, std::move(name)});
    }
    for (const std::string& name : gone) {
      if (!name.empty()) found_.push_back({"remove", kind, name});
    }
  }

  template <class Table>
  void add_endpoints(std::string_view kind, Table Plant::*table) {
    add_rows(kind, table, [table](const Plant& plant, std::uint32_t id) { return (plant.*table)[id].name; });
    for (const std::uint32_t id : present(before_.*table)) {
      const auto& row = (after_.*table)[id];
      if (!row.removed && row.label != (before_.*table)[id].label)
        found_.push_back({"relabel", kind, row.name});
    }
  }

  void add_retuned_sources() {
    const std::vector<bool> retuned = footprint(before_, after_).flows;
    for (const SourceId id : present(before_.sources)) {
      const Source& source = after_.sources[id];
      const auto differs = [&](FlowId flow) { return retuned[flow]; };
      if (!source.removed &&
          (std::ranges::any_of(source.flows, differs) || source.alarms != before_.sources[id].alarms))
        found_.push_back({"retune", "source", source.name});
    }
  }

  void add_retuned_destinations() {
    for (const DestinationId id : present(before_.destinations)) {
      const Destination& row = after_.destinations[id];
      if (!row.removed && (row.unaligned_levels != before_.destinations[id].unaligned_levels ||
                           row.priority != before_.destinations[id].priority ||
                           row.fallbacks != before_.destinations[id].fallbacks ||
                           row.fallback_rule != before_.destinations[id].fallback_rule))
        found_.push_back({"retune", "destination", row.name});
    }
  }

  void add_retimed_destinations() {
    for (const DestinationId id : retimed(before_, after_)) {
      const OffsetChange& change = after_.destinations[id].offset_changes.back();
      found_.push_back({"retime", "destination", after_.destinations[id].name,
                        fmt::format("to {} from frame {}", describe_ms(change.after), change.frame.value)});
    }
  }

  void add_processes(Role role) {
    add_rows(name_of(role), &Plant::processes, [role](const Plant& plant, ProcessId id) {
      return plant.processes[id].role == role ? plant.processes[id].name : "";
    });
    for (const ProcessId id : present(before_.processes)) {
      const Process& process = after_.processes[id];
      if (!process.removed && process.role == role && process.site != before_.processes[id].site)
        found_.push_back({"relabel", name_of(role), process.name});
    }
  }

 private:
  const Plant& before_;
  const Plant& after_;
  std::vector<Difference> found_;
};

std::string link_name(const Plant& plant, LinkId id) {
  const auto [a, b] =
      std::minmax(plant.processes[plant.links[id].a].name, plant.processes[plant.links[id].b].name);
  return fmt::format("{} to {}", a, b);
}

}  // namespace

std::vector<Difference> differences(const Plant& before, const Plant& after) {
  Comparison comparison(before, after);
  for (const Role role : {Role::registry, Role::router, Role::node}) comparison.add_processes(role);
  comparison.add_rows("link", &Plant::links, link_name);
  comparison.add_endpoints("source", &Plant::sources);
  comparison.add_retuned_sources();
  comparison.add_endpoints("destination", &Plant::destinations);
  comparison.add_retuned_destinations();
  comparison.add_retimed_destinations();
  return comparison.take();
}

std::string summarise(const std::vector<Difference>& differences) {
  std::map<std::pair<std::string_view, std::string_view>, std::vector<const Difference*>> groups;
  for (const Difference& each : differences) groups[{each.change, each.kind}].push_back(&each);
  std::vector<std::string> parts;
  parts.reserve(groups.size());
  for (const auto& [group, alike] : groups) {
    parts.push_back(alike.size() == 1
                        ? fmt::format("{} {} {}", group.first, group.second, alike.front()->name)
                        : fmt::format("{} {} {}s", group.first, alike.size(), group.second));
    if (const Difference& first = *alike.front(); !first.detail.empty())
      parts.back() += fmt::format("{} {}", alike.size() == 1 ? "" : ", such as " + first.name, first.detail);
  }
  return parts.empty() ? "nothing added or removed" : fmt::to_string(fmt::join(parts, ", "));
}

}  // namespace fabric::editions
