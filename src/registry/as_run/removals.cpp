#include "registry/as_run/removals.h"

#include "control/codec.h"
#include "control/source_name.h"
#include "plant/record.h"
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

}  // namespace

// Up to format 3, each replica filed a removal by its own clock. A replay would now enter it a second time.
bool Removals::may_come_of(const pb::Entry& entry) {
  return entry.format() > 3 && entry.salvo().intent().verb() == static_cast<std::uint32_t>(Verb::new_edition);
}

Removals::Removals(const pb::Entry& entry, registry::State& before)
    : made_(decode_time(std::max(entry.made(), entry.salvo().result().asked()))),
      catalog_(before.shared_catalog()),
      timelines_(before.freeze_timelines()) {}

std::map<DestinationId, Item> Removals::items(const pb::Catalog& after) const {
  std::map<DestinationId, Item> items;
  const std::size_t editions = digests_in(after.edition()).size();
  const TakeNames names(catalog_);
  for (int id = 0; id < catalog_->destinations_size(); ++id) {
    const pb::Catalog::Item& destination = catalog_->destinations(id);
    if (destination.name().empty() || !after.destinations(id).name().empty()) continue;
    const pb::Catalog::Shape& shape = catalog_->shapes(static_cast<int>(destination.shape()));
    const Timeline& timeline = *timelines_[id];
    const FrameNumber last =
        first_frame_due(made_, {shape.rate_num(), shape.rate_den()}, Nanos{shape.link_offset()}) - 1;
    Item item;
    item.set_kind(Item::REMOVED);
    item.set_destination(destination.name());
    item.set_time(epoch_ns(made_));
    item.set_reason(kWhyRemoved);
    item.set_node(catalog_->processes(static_cast<int>(destination.node())));
    item.set_edition(editions - 1);
    for (int level = 0; level < shape.levels_size(); ++level) {
      const std::optional<FlowId> flow = played(timeline, level, last);
      if (flow && !is_flow(*flow)) continue;
      Item::Line& line = *item.add_lines();
      line.set_level(shape.levels(level).name());
      line.set_from(flow ? names.source(*flow, line.level()) : kUnknownSource);
    }
    if (!item.lines().empty()) items.emplace(id, std::move(item));
  }
  return items;
}

}  // namespace fabric::as_run
