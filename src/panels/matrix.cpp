#include "panels/matrix.h"

#include <set>

#include "control/timing.h"

namespace fabric::panels {
namespace {

// A line break in a label would be a command of the Videohub protocol.
std::string on_one_line(std::string label) {
  std::ranges::replace_if(
      label, [](unsigned char c) { return c < ' ' || c == 0x7F; }, ' ');
  return label;
}

const Timeline* timeline_in(const StatusSnapshot& status, DestinationId id) {
  const registry::Timelines& timelines = status.contents().timelines;
  return id < timelines.size() ? timelines[id].get() : nullptr;
}

}  // namespace

bool is_ready_to_show(const StatusSnapshot& status, SteadyTime waiting_since) {
  return status.contents().taken - waiting_since > timing::kEvidenceAge ||
         (status.contents().has_stored_lamps &&
          std::ranges::all_of(status.plant().destinations, [&](const Destination& each) {
            return each.removed || status.age(each.node) <= timing::kEvidenceAge;
          }));
}

Matrix::Matrix(Status status) : status_(std::move(status)) { assert(status_->contents().numbers); }

MatrixChanges Matrix::advance(Status status) {
  const Matrix before = std::exchange(*this, Matrix(std::move(status)));
  const StatusSnapshot::Contents& was = before.status().contents();
  const StatusSnapshot::Contents& is = status_->contents();
  MatrixChanges changes{.names = was.numbers != is.numbers};
  for (Number destination = 0; destination < destinations().size(); ++destination) {
    // Snapshots share whatever has not changed.
    const DestinationId id = destinations().id_of(destination);
    if (changes.names || (id != kNone && (&before.status().observation(id) != &status_->observation(id) ||
                                          timeline_in(before.status(), id) != timeline_in(*status_, id))))
      compare(before, destination, changes);
  }
  return changes;
}

void Matrix::compare(const Matrix& before, Number destination, MatrixChanges& changes) const {
  std::vector<Number> levels = levels_of(destination);
  for (const Number level : before.levels_of(destination)) {
    if (std::ranges::count(levels, level) == 0) levels.push_back(level);
  }
  for (const Number level : levels) {
    const Number source = source_on(destination, level);
    if (source != before.source_on(destination, level)) changes.cuts.push_back({destination, level, source});
  }
  const pb::Lock* had = before.lock_on(destination);
  const pb::Lock* has = lock_on(destination);
  if (had != nullptr && has != nullptr ? had->owner() != has->owner() : had != has)
    changes.locks.push_back(destination);
}

const Destination* Matrix::find(Number destination) const {
  const DestinationId id = destinations().id_of(destination);
  return id == kNone ? nullptr : &plant().destinations[id];
}

std::string Matrix::source_label(Number source) const {
  const SourceId id = sources().id_of(source);
  return id == kNone ? "" : on_one_line(plant().sources[id].label);
}

std::string Matrix::destination_label(Number destination) const {
  return find(destination) == nullptr ? "" : on_one_line(find(destination)->label);
}

std::vector<Number> Matrix::levels_of(Number destination) const {
  std::vector<Number> levels;
  if (const Destination* found = find(destination)) {
    for (const Level& level : found->levels)
      levels.push_back(std::ranges::find(kLevels, level.name) - std::begin(kLevels));
  }
  return levels;
}

Number Matrix::source_on(Number destination, Number level) const {
  const Destination* found = find(destination);
  if (found == nullptr || level >= kMaxLevels) return kNone;
  return source_at(destination,
                   std::ranges::find(found->levels, kLevels[level], &Level::name) - found->levels.begin());
}

Number Matrix::source_at(Number destination, std::size_t place) const {
  const DestinationId id = destinations().id_of(destination);
  if (id == kNone) return kNone;
  const Flows& active = status_->observation(id).on_air();
  return place < active.size() && is_flow(active[place])
             ? sources().number_of(plant().flow_sources[active[place]])
             : kNone;
}

const pb::Lock* Matrix::lock_on(Number destination) const {
  const Timeline* timeline = timeline_in(*status_, destinations().id_of(destination));
  return timeline == nullptr ? nullptr : timeline->lock.get();
}

std::vector<RouteRequest> Matrix::routes_for(std::span<const Connect> connects) const {
  // A source's only sound may be taken to any audio level. But a press of all levels names those that the
  // source lacks too, and must not put a camera's sound over the commentary.
  std::set<std::pair<Number, FlowId>> on_own_level;
  for (const Connect& connect : connects) {
    if (const SourceId source = sources().id_of(connect.source);
        source != kNone && connect.level < kMaxLevels)
      on_own_level.emplace(connect.destination, flow_on_level(plant(), source, kLevels[connect.level]));
  }
  std::map<DestinationId, Route> flows;
  for (const Connect& connect : connects) {
    const Destination* destination = find(connect.destination);
    const SourceId source = sources().id_of(connect.source);
    if (destination == nullptr || source == kNone) continue;
    for (std::size_t place = 0; place < destination->levels.size(); ++place) {
      const std::string& level = destination->levels[place].name;
      FlowId flow = kNoFlow;
      if (connect.level == kEveryLevel) flow = flow_on_level(plant(), source, level);
      if (connect.level < kMaxLevels && kLevels[connect.level] == level)
        flow = flow_for_level(plant(), source, level);
      if (flow == kNoFlow) continue;
      if (plant().flows[flow].level != level && on_own_level.contains({connect.destination, flow})) continue;
      Route& route = flows[destinations().id_of(connect.destination)];
      route.resize(destination->levels.size(), kKeepFlow);
      route[place] = flow;
    }
  }
  std::vector<RouteRequest> routes;
  routes.reserve(flows.size());
  for (auto& [id, route] : flows) routes.push_back({.destination = id, .flows = std::move(route)});
  return routes;
}

}  // namespace fabric::panels
