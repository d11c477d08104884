#include "registry/as_run/removals.h"

#include "control/codec.h"
#include "control/source_name.h"
#include "plant/record.h"
#include "registry/as_run/rolls.h"
#include "registry/as_run/takes.h"

namespace fabric::as_run {
namespace {

// Nothing, if that hangs on a take of which its node has yet to tell.
std::optional<FlowId> played(const Timeline& timeline, int level, FrameNumber frame) {
  std::optional<FlowId> flow = timeline.base[level];
  for (const Take& take : timeline.takes) {
    if (is_wanted_at(take, frame) && take.flows[level] != kKeepFlow && take.flows[level] != flow)
      flow = take.aired ? std::optional(take.flows[level]) : std::nullopt;
  }
  return flow;
}

bool has_aired_source(const Timeline& timeline) {
  const auto has_source = [](const Take& take) {
    return take.aired && std::ranges::any_of(take.flows, is_flow);
  };
  return std::ranges::any_of(timeline.base, is_flow) || std::ranges::any_of(timeline.takes, has_source);
}

// A destination's name, and its node's.
std::pair<std::string_view, std::string_view> output_of(const registry::Catalog& catalog, int id) {
  const pb::Catalog::Item& destination = catalog.destinations(id);
  if (destination.name().empty()) return {};
  return {destination.name(), catalog.processes(static_cast<int>(destination.node()))};
}

std::set<std::string> added_to(const registry::Catalog& before, const registry::Catalog& after) {
  std::set<std::pair<std::string_view, std::string_view>> old;
  for (int id = 0; id < before.destinations_size(); ++id) old.insert(output_of(before, id));
  std::set<std::string> added;
  for (int id = 0; id < after.destinations_size(); ++id) {
    if (!old.contains(output_of(after, id))) added.insert(after.destinations(id).name());
  }
  return added;
}

Items silences_of(const Moves& moves, const registry::State& after) {
  Items items;
  for (int id = 0; !moves.added.empty() && id < after.catalog().destinations_size(); ++id) {
    const auto [name, node] = output_of(after.catalog(), id);
    if (!moves.added.contains(std::string(name)) || !has_aired_source(after.timeline(id))) continue;
    Item& item = items.emplace_back();
    item.set_kind(Item::UNHEARD);
    item.set_by_restart(true);
    item.set_time(epoch_ns(moves.made));
    item.set_destination(std::string(name));
    item.set_node(std::string(node));
    item.set_reason("the plant was started with a file that has it on a node which is not heard");
    item.add_lines();
  }
  return items;
}

}  // namespace

// Up to format 3, each replica filed a removal by its own clock. A replay would now enter it a second time.
bool Removals::may_come_of(const pb::Entry& entry) {
  return entry.format() > 3 &&
         ((entry.has_catalog() && entry.made() != 0) ||
          entry.salvo().intent().verb() == static_cast<std::uint32_t>(Verb::new_edition));
}

Removals::Removals(const pb::Entry& entry, registry::State& before)
    : is_restart_(entry.has_catalog()),
      has_roll_(entry.format() >= kFirstFormatWithRolls),
      made_(decode_time(std::max(entry.made(), entry.salvo().result().asked()))),
      catalog_(before.shared_catalog()),
      timelines_(before.freeze_timelines()) {}

std::vector<bool> Removals::ended_in(const registry::State& after) const {
  std::map<std::pair<std::string_view, std::string_view>, bool> routed;
  for (int id = 0; is_restart_ && id < after.catalog().destinations_size(); ++id)
    routed[output_of(after.catalog(), id)] = has_aired_source(after.timeline(id));
  std::vector<bool> ended(catalog_->destinations_size());
  for (int id = 0; id < catalog_->destinations_size(); ++id) {
    const auto kept = routed.find(output_of(*catalog_, id));
    ended[id] = is_restart_ ? kept == routed.end() || (!kept->second && has_aired_source(*timelines_[id]))
                            : after.catalog().destinations(id).name().empty();
  }
  return ended;
}

Moves Removals::moves(const registry::State& after) const {
  Moves moves{.made = made_};
  if (has_roll_) moves.roll = roll_of(after, made_, is_restart_);
  if (catalog_->destinations_size() == 0) return moves;
  if (is_restart_) moves.added = added_to(*catalog_, after.catalog());
  // A restart begins at the first edition. This log has only missed the entries that led to a later one.
  if (is_restart_ && !after.catalog().edition().empty()) return moves;
  if (has_roll_) moves.unheard = silences_of(moves, after);
  const std::size_t edition = is_restart_ ? 0 : digests_in(after.catalog().edition()).size() - 1;
  const std::vector<bool> ended = ended_in(after);
  const TakeNames names(catalog_);
  for (int id = 0; id < catalog_->destinations_size(); ++id) {
    const pb::Catalog::Item& destination = catalog_->destinations(id);
    if (destination.name().empty() || !ended[id]) continue;
    const pb::Catalog::Shape& shape = catalog_->shapes(static_cast<int>(destination.shape()));
    const Timeline& timeline = *timelines_[id];
    const FrameNumber last = catalog_->times_of(id).first_due(made_) - 1;
    Item item;
    item.set_kind(Item::REMOVED);
    item.set_destination(destination.name());
    item.set_time(epoch_ns(made_));
    item.set_reason(!is_restart_ ? kWhyRemoved
                    : moves.added.contains(destination.name())
                        ? "the plant was started with a file that has it on another node"
                        : "the plant was started with a file that lacks it, or its source");
    item.set_node(catalog_->processes(static_cast<int>(destination.node())));
    item.set_edition(edition);
    for (int level = 0; level < shape.levels_size(); ++level) {
      const std::optional<FlowId> flow = played(timeline, level, last);
      if (flow && !is_flow(*flow)) continue;
      Item::Line& line = *item.add_lines();
      line.set_level(shape.levels(level).name());
      line.set_from(flow ? names.source(*flow, line.level()) : kUnknownSource);
    }
    if (!item.lines().empty()) moves.removed.emplace(id, std::move(item));
  }
  return moves;
}

}  // namespace fabric::as_run
