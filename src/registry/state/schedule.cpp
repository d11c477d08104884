#include "registry/state/schedule.h"

#include "control/digest.h"
#include "registry/state/translation.h"

namespace fabric::registry {

void Schedule::set_catalog(const std::string& bytes) {
  auto catalog = std::make_shared<pb::Catalog>();
  if (!catalog->ParseFromString(bytes) || !is_consistent(*catalog)) throw FormatError();
  catalog_ = std::move(catalog);
  flows_ = 0;
  for (const auto& source : catalog_->sources()) flows_ += source.flows_size();
  shapes_.clear();
  for (const auto& destination : catalog_->destinations()) shapes_.push_back(destination.shape());
  catalog_digest_ = bytes.empty() ? 0 : digest(bytes);
}

const std::string& Schedule::name_of(const RouteResult& route) const {
  return route.destination == kNoDestination ? route.name : catalog_->destinations(route.destination).name();
}

PlantTime Schedule::due(DestinationId destination, FrameNumber frame) const {
  return due_in(shape_of(destination), frame);
}

FrameNumber Schedule::first_due(DestinationId destination, PlantTime time) const {
  const pb::Catalog::Shape& shape = shape_of(destination);
  return first_frame_due(time, {shape.rate_num(), shape.rate_den()}, Nanos{shape.link_offset()});
}

void Schedule::append(Timeline timeline) {
  timelines_.push_back(std::make_shared<Timeline>());
  edit(size() - 1, [&](Timeline& added) { added = std::move(timeline); });
}

}  // namespace fabric::registry
