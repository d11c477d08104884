#include "registry/as_run/removals.h"

#include "control/codec.h"
#include "registry/as_run/takes.h"

namespace fabric::as_run {

// Up to format 3, each replica filed a removal by its own clock. A replay would now enter it a second time.
bool Removals::may_come_of(const pb::Entry& entry) {
  return entry.format() > 3 && entry.salvo().intent().verb() == static_cast<std::uint32_t>(Verb::new_edition);
}

Removals::Removals(const pb::Entry& entry, registry::State& before)
    : made_(decode_time(std::max(entry.made(), entry.salvo().result().asked()))),
      catalog_(before.shared_catalog()),
      timelines_(before.freeze_timelines()) {}

void Removals::add(const pb::Catalog& after, Items& into) const {
  const TakeNames names(catalog_);
  for (int id = 0; id < catalog_->destinations_size(); ++id) {
    const pb::Catalog::Item& destination = catalog_->destinations(id);
    if (destination.name().empty() || !after.destinations(id).name().empty()) continue;
    const pb::Catalog::Shape& shape = catalog_->shapes(static_cast<int>(destination.shape()));
    const Flows played = wanted_at(
        *timelines_[id],
        first_frame_due(made_, {shape.rate_num(), shape.rate_den()}, Nanos{shape.link_offset()}) - 1);
    Item item;
    item.set_kind(Item::REMOVED);
    item.set_destination(destination.name());
    item.set_time(epoch_ns(made_));
    item.set_reason("a change to the plant removed or replaced it");
    for (int level = 0; level < shape.levels_size(); ++level) {
      if (!is_flow(played[level])) continue;
      Item::Line& line = *item.add_lines();
      line.set_level(shape.levels(level).name());
      line.set_from(names.source(played[level], line.level()));
    }
    if (!item.lines().empty()) into.push_back(std::move(item));
  }
}

}  // namespace fabric::as_run
