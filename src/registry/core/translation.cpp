#include "registry/core/translation.h"

#include "control/codec.h"

namespace fabric::registry {
namespace {

using Items = google::protobuf::RepeatedPtrField<pb::Catalog::Item>;

std::unordered_map<std::string_view, int> by_name(const Items& items) {
  std::unordered_map<std::string_view, int> positions;
  for (int i = 0; i < items.size(); ++i) positions[items[i].name()] = i;
  return positions;
}

std::optional<int> find_level(const pb::Catalog::Shape& shape, const std::string& name) {
  for (int i = 0; i < shape.levels_size(); ++i) {
    if (shape.levels(i).name() == name) return i;
  }
  return std::nullopt;
}

// The first frame of the new shape that is due no sooner than `frame` was.
FrameNumber convert(FrameNumber frame, const pb::Catalog::Shape& from, const pb::Catalog::Shape& to) {
  const PlantTime due = frame_due(frame, {from.rate_num(), from.rate_den()}, Nanos{from.link_offset()});
  return first_frame_due(due, {to.rate_num(), to.rate_den()}, Nanos{to.link_offset()});
}

}  // namespace

bool is_consistent(const pb::Catalog& catalog) {
  const auto has_shape = [&](const pb::Catalog::Item& item) {
    return std::cmp_less(item.shape(), catalog.shapes_size()) &&
           catalog.shapes(item.shape()).levels_size() == item.flows_size();
  };
  const auto has_rate = [&](const pb::Catalog::Item& item) {
    const auto& shape = catalog.shapes(item.shape());
    return shape.rate_num() > 0 && shape.rate_den() > 0 && shape.rate_den() < kNanosPerSecond;
  };
  return std::ranges::all_of(catalog.sources(), has_shape) &&
         std::ranges::all_of(catalog.destinations(), has_shape) &&
         std::ranges::all_of(catalog.destinations(), has_rate);
}

Translation::Translation(const pb::Catalog& before, const pb::Catalog& after)
    : before_(before),
      after_(after),
      old_destinations_(after.destinations_size(), kNoDestination),
      new_destinations_(before.destinations_size(), kNoDestination) {
  const auto positions = by_name(before.destinations());
  for (int id = 0; id < after.destinations_size(); ++id) {
    const auto was = positions.find(after.destinations(id).name());
    if (was == positions.end()) continue;
    old_destinations_[id] = was->second;
    new_destinations_[was->second] = id;
  }
  match_flows();
}

void Translation::match_flows() {
  const auto positions = by_name(after_.sources());
  for (const auto& old_source : before_.sources()) {
    const auto found = positions.find(old_source.name());
    if (found == positions.end()) continue;
    const auto& source = after_.sources(found->second);
    const Shape& from = before_.shapes(old_source.shape());
    const Shape& to = after_.shapes(source.shape());
    for (int i = 0; i < from.levels_size(); ++i) {
      const auto level = find_level(to, from.levels(i).name());
      if (!level) continue;
      const std::uint64_t format = to.levels(*level).format();
      flows_[decode_flow(old_source.flows(i))] = {decode_flow(source.flows(*level)), format,
                                                  format == from.levels(i).format()};
    }
  }
}

Flows Translation::translate(const Flows& flows, const Shape& from, const Shape& to,
                             FlowId on_new_level) const {
  Flows out(to.levels_size(), on_new_level);
  for (int i = 0; i < to.levels_size(); ++i) {
    const auto level = find_level(from, to.levels(i).name());
    if (!level) continue;
    out[i] = flows[*level];
    if (!is_flow(out[i])) continue;
    const auto found = flows_.find(out[i]);
    const Successor next = found == flows_.end() ? Successor{} : found->second;
    const std::uint64_t format = to.levels(i).format();
    const bool unchanged = next.same_format && format == from.levels(*level).format();
    out[i] = unchanged || next.format == format ? next.flow : kNoFlow;
  }
  return out;
}

Timeline Translation::translate(const Timeline& timeline, DestinationId new_destination) const {
  const Shape& from = before_.shapes(before_.destinations(old_destination(new_destination)).shape());
  const Shape& to = after_.shapes(after_.destinations(new_destination).shape());
  Timeline out = timeline;
  out.base = translate(timeline.base, from, to, kNoFlow);
  if (out.last_salvo != 0) out.before_last = translate(timeline.before_last, from, to, kNoFlow);
  for (Take& take : out.takes) {
    take.flows = translate(take.flows, from, to, kKeepFlow);
    take.place = convert(take.place, from, to);
    take.frame = convert(take.frame, from, to);
  }
  return out;
}

void Translation::translate(RouteResult& route) const {
  if (route.destination >= new_destinations_.size()) return;
  const auto& was = before_.destinations(route.destination);
  route.destination = new_destinations_[route.destination];
  if (route.destination == kNoDestination) {
    route.name = was.name();
  } else if (route.state == RouteState::accepted) {
    route.frame = convert(route.frame, before_.shapes(was.shape()),
                          after_.shapes(after_.destinations(route.destination).shape()));
  }
}

}  // namespace fabric::registry
