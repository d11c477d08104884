#include "registry/state/schedule.h"

namespace fabric::registry {

void Schedule::set_catalog(const std::string& bytes) {
  std::optional<Catalog> catalog = Catalog::read(bytes);
  if (!catalog) throw FormatError();
  set_catalog(std::move(*catalog));
}

const std::string& Schedule::name_of(const RouteResult& route) const {
  return route.destination == kNoDestination ? route.name : catalog_->destinations(route.destination).name();
}

PlantTime Schedule::due(DestinationId destination, FrameNumber frame) const {
  return catalog_->times_of(destination).due(frame);
}

FrameNumber Schedule::first_due(DestinationId destination, PlantTime time) const {
  return catalog_->times_of(destination).first_due(time);
}

void Schedule::append(Timeline timeline) {
  timelines_.push_back(std::make_shared<Timeline>());
  edit(size() - 1, [&](Timeline& added) { added = std::move(timeline); });
}

}  // namespace fabric::registry
