#include "registry/state/translation.h"

#include <fmt/core.h>

#include "control/codec.h"
#include "plant/channel_map.h"
#include "plant/stored_offsets.h"

namespace fabric::registry {
namespace {

std::unordered_map<std::string_view, int> by_name(const Catalog::Items& items, int from = 0) {
  std::unordered_map<std::string_view, int> positions;
  for (int i = from; i < items.size(); ++i) positions[items[i].name()] = i;
  return positions;
}

StreamTags move_tags(const StreamTags& tags, const pb::Catalog::Shape& from, const pb::Catalog::Shape& to) {
  StreamTags moved;
  for (int i = 0; !tags.empty() && i < to.levels_size(); ++i) {
    if (const auto level = find_level(from, to.levels(i).name())) moved.set(i, tags[*level]);
  }
  return moved;
}

// The first frame of the new shape that is due no sooner than `frame` was.
FrameNumber convert(FrameNumber frame, const pb::Catalog::Shape& from, const pb::Catalog::Shape& to) {
  return OutputTimes{
      {to.rate_num(), to.rate_den()}, Nanos{to.link_offset()}, read_offset_changes(to.offset_changes())}
      .first_due(due_in(from, frame));
}

}  // namespace

PlantTime due_in(const pb::Catalog::Shape& shape, FrameNumber frame) {
  return OutputTimes{{shape.rate_num(), shape.rate_den()},
                     Nanos{shape.link_offset()},
                     read_offset_changes(shape.offset_changes())}
      .due(frame);
}

std::optional<int> find_level(const pb::Catalog::Shape& shape, const std::string& name) {
  for (int i = 0; i < shape.levels_size(); ++i) {
    if (shape.levels(i).name() == name) return i;
  }
  return std::nullopt;
}

Translation::Translation(const Catalog& before, const Catalog& after, bool thorough, bool keeps_frames)
    : before_(before),
      after_(after),
      thorough_(thorough),
      keeps_frames_(keeps_frames),
      old_destinations_(after.destinations_size(), kNoDestination),
      new_destinations_(before.destinations_size(), kNoDestination) {
  const auto positions = by_name(before.destinations());
  for (int id = 0; id < after.destinations_size(); ++id) {
    const auto was = positions.find(after.destinations(id).name());
    if (was == positions.end()) continue;
    old_destinations_[id] = was->second;
    new_destinations_[was->second] = id;
  }
  const auto sources = by_name(after.sources());
  for (const Catalog::Item& source : before.sources()) match_flows(source, sources);
}

Translation::Translation(const Catalog& before, const Catalog& after, std::span<const SourceId> removed)
    : before_(before), after_(after) {
  const auto added = by_name(after.sources(), before.sources_size());
  for (const SourceId id : removed) match_flows(before.sources()[id], added);
}

void Translation::match_flows(const Catalog::Item& old_source,
                              const std::unordered_map<std::string_view, int>& positions) {
  const auto found = positions.find(old_source.name());
  const auto* source = found == positions.end() ? nullptr : &after_.sources(found->second);
  const Shape& from = before_.shapes(old_source.shape());
  for (int i = 0; i < from.levels_size(); ++i) {
    const FlowId flow = decode_flow(old_source.flows(i));
    const std::string& name = from.levels(i).name();
    const auto level = source != nullptr ? find_level(after_.shapes(source->shape()), name) : std::nullopt;
    if (!level) {
      gone_[flow] = {old_source.name(), name};
      continue;
    }
    const std::uint64_t format = after_.shapes(source->shape()).levels(*level).format();
    flows_[flow] = {decode_flow(source->flows(*level)), format, format == from.levels(i).format()};
  }
}

Flows Translation::translate(const Flows& flows, const Shape& from, const Shape& to, FlowId on_new_level,
                             FlowId if_gone) const {
  Flows out(to.levels_size(), on_new_level);
  for (int i = 0; i < to.levels_size(); ++i) {
    const auto level = find_level(from, to.levels(i).name());
    if (!level) continue;
    out[i] = flows[*level];
    if (!is_flow(out[i])) continue;
    const auto found = flows_.find(whole_flow(out[i]));
    const Successor next = found == flows_.end() ? Successor{} : found->second;
    const std::uint64_t format = to.levels(i).format();
    const bool unchanged = next.same_format && format == from.levels(*level).format();
    // In another format, the same channel numbers may hold other sound.
    const std::optional<ChannelRange> channels = channels_of(out[i]);
    out[i] = unchanged || (next.format == format && !channels) ? with_channels(next.flow, channels) : kNoFlow;
    if (out[i] == kNoFlow) out[i] = if_gone;
  }
  return out;
}

Timeline Translation::translate(const Timeline& timeline, DestinationId new_destination) const {
  const Shape& from = before_.shapes(before_.destinations(old_destination(new_destination)).shape());
  const Shape& to = after_.shapes(after_.destinations(new_destination).shape());
  Timeline out = timeline;
  out.base = translate(timeline.base, from, to, kNoFlow);
  out.tags = move_tags(timeline.tags, from, to);
  out.tags_before_last = move_tags(timeline.tags_before_last, from, to);
  out.level_cuts.assign(out.base.size(), [&](int level) {
    const auto was = find_level(from, to.levels(level).name());
    return was ? timeline.level_cuts[*was] : LevelCut{};
  });
  if (out.last_salvo != 0)
    out.before_last = translate(timeline.before_last, from, to, kNoFlow, thorough_ ? kKeepFlow : kNoFlow);
  for (Take& take : out.takes) {
    take.flows = translate(take.flows, from, to, kKeepFlow);
    take.tags = move_tags(take.tags, from, to);
    take.place = convert(take.place, from, to);
    take.frame = convert(take.frame, from, to);
  }
  for (Withdrawal& each : out.withdrawn) {
    if (each.new_frame != FrameNumber{}) each.new_frame = convert(each.new_frame, from, to);
    if (!each.flows.empty()) each.flows = translate(each.flows, from, to, kKeepFlow);
  }
  return out;
}

void Translation::translate(Record& record) const {
  std::map<DestinationId, std::string> closed_by;
  for (auto& [destination, cause] : record.closed_by)
    closed_by[new_destinations_.at(destination)] = std::move(cause);
  record.closed_by = std::move(closed_by);
  for (RouteResult& route : record.result.routes) {
    const bool known = route.destination < new_destinations_.size();
    const DestinationId now = known ? new_destinations_[route.destination] : kNoDestination;
    translate_levels(record.result, route, now);
    if (!known) continue;
    if (now == kNoDestination) date(route);
    const auto& was = before_.destinations(std::exchange(route.destination, now));
    if (now == kNoDestination) {
      route.name = was.name();
    } else if (route.frame != FrameNumber{}) {
      const Shape& from = before_.shapes(was.shape());
      const Shape& to = after_.shapes(after_.destinations(now).shape());
      if (thorough_ && has_aired(route.state)) {
        if (route.aired_at == PlantTime{} && due_in(from, route.aired_from) != due_in(to, route.aired_from))
          route.aired_at = due_in(from, route.aired_from);
        continue;
      }
      if (keeps_frames_ && !is_pending(route.state) && route.state != TakeState::withdrawn) continue;
      route.frame = convert(route.frame, from, to);
      if (has_aired(route.state)) route.aired_from = convert(route.aired_from, from, to);
    }
  }
}

void Translation::translate(pb::Unadopted& node) const {
  const auto renumber = [&](google::protobuf::RepeatedField<DestinationId>& list) {
    std::set<DestinationId> ids;
    for (const DestinationId id : list) {
      if (id < new_destinations_.size()) ids.insert(new_destinations_[id]);
    }
    ids.erase(kNoDestination);
    list.Assign(ids.begin(), ids.end());
  };
  renumber(*node.mutable_relocked());
  if (node.has_restore()) renumber(*node.mutable_restore()->mutable_left());
  const auto renumber_one = [&](auto& each) {
    if (each.destination() < new_destinations_.size())
      each.set_destination(new_destinations_[each.destination()]);
  };
  std::ranges::for_each(*node.mutable_takes(), renumber_one);
  std::ranges::for_each(*node.mutable_relocks(), renumber_one);
}

std::vector<DestinationId> Translation::removed_destinations() const {
  std::vector<DestinationId> removed;
  for (DestinationId id = 0; id < new_destinations_.size(); ++id) {
    if (new_destinations_[id] == kNoDestination) removed.push_back(id);
  }
  return removed;
}

bool Translation::loses_source(DestinationId old_destination, const Flows& flows) const {
  const DestinationId now = new_destinations_[old_destination];
  if (now == kNoDestination) return false;
  const Shape& from = before_.shapes(before_.destinations(old_destination).shape());
  const Shape& to = after_.shapes(after_.destinations(now).shape());
  return translate(flows, from, to, kKeepFlow, kNoFlow) != translate(flows, from, to, kKeepFlow, kKeepFlow);
}

void Translation::date(RouteResult& route) const {
  if (has_aired(route.state) && route.aired_at == PlantTime{})
    route.aired_at =
        due_in(before_.shapes(before_.destinations(route.destination).shape()), route.aired_from);
}

bool Translation::alters_levels(const RouteResult& route) const {
  const auto moves = [&](FlowId flow) {
    const auto next = flows_.find(flow);
    return next == flows_.end() ? gone_.contains(flow) : next->second.flow != flow;
  };
  const auto alters = [&](const LevelChange& change) {
    return moves(whole_flow(change.from)) || moves(whole_flow(change.to));
  };
  return std::ranges::any_of(route.levels, alters) || std::ranges::any_of(route.cancelled, alters);
}

void Translation::translate_levels(SalvoResult& salvo, RouteResult& route, DestinationId now) const {
  const Shape& from = std::cmp_greater_equal(route.destination, before_.destinations_size())
                          ? Shape::default_instance()
                          : before_.shapes(before_.destinations(route.destination).shape());
  const Shape& to =
      now == kNoDestination ? Shape::default_instance() : after_.shapes(after_.destinations(now).shape());
  const auto translate = [&](LevelChange& change) {
    const bool present = std::cmp_less(change.level, from.levels_size());
    const std::string name = present ? from.levels(static_cast<int>(change.level)).name()
                                     : std::string(former_name(salvo, change.level));
    const auto level = find_level(to, name);
    change.level = level ? *level : former(salvo, name);
    change.from = translate_played(salvo, change.from, name);
    change.to = translate_played(salvo, change.to, name);
  };
  std::ranges::for_each(route.levels, translate);
  std::ranges::for_each(route.cancelled, translate);
}

FlowId Translation::translate_played(SalvoResult& salvo, FlowId flow, const std::string& level) const {
  if (const auto next = flows_.find(whole_flow(flow)); next != flows_.end())
    return with_channels(next->second.flow, channels_of(flow));
  const auto gone = gone_.find(whole_flow(flow));
  if (gone == gone_.end()) return flow;
  const auto [source, own_level] = gone->second;
  return former(salvo, (own_level == level ? std::string(source) : fmt::format("{}:{}", source, own_level)) +
                           channels_suffix(flow));
}

}  // namespace fabric::registry
