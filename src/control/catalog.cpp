#include "control/catalog.h"

#include <fmt/format.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>

#include <map>

#include "control/codec.h"
#include "control/digest.h"
#include "plant/stored_offsets.h"

namespace fabric {
namespace {

// Leaves out how an essence is cut into packets, which does not decide where it can be routed. It leaves out
// the bit rate too, so that a route outlasts a change of that.
std::string describe_format(const Format& format) {
  switch (format.essence) {
    case Essence::video:
      return fmt::format("video {}x{} {} {} {}/{}{}", format.width, format.height, format.depth,
                         format.interlaced, format.rate.num, format.rate.den,
                         format.compressed() ? names_of(format.codec).key : "");
    case Essence::audio:
      return fmt::format("audio {} {}", format.channels, format.sample_bytes);
    case Essence::data:
      break;
  }
  return fmt::format("data {}/{}", format.rate.num, format.rate.den);
}

// Describes one row at a time, and numbers the shapes in the order that they are met.
class Describer {
 public:
  const pb::Catalog::Item& operator()(const Plant& plant, const Source& source) {
    const auto row_of = [&](FlowId flow) { return &plant.flows[flow]; };
    if (last_flows_.empty() || !std::ranges::equal(source.flows, last_flows_, {}, row_of)) {
      pb::Catalog::Shape shape;
      last_flows_.clear();
      for (const FlowId flow : source.flows) {
        add_level(shape, plant.flows[flow].level, plant.flows[flow].format);
        last_flows_.push_back(row_of(flow));
      }
      source_shape_ = number(shape);
    }
    return fill(source, source_shape_, source.flows);
  }

  const pb::Catalog::Item& operator()(const Plant& /*plant*/, const Destination& destination) {
    const auto timing = [](const Destination& of) {
      return std::tie(of.rate, of.link_offset, of.offset_changes);
    };
    const Destination* last = std::exchange(last_destination_, &destination);
    if (last == nullptr || last->levels.data() != destination.levels.data() ||
        timing(*last) != timing(destination)) {
      pb::Catalog::Shape shape;
      for (const Level& level : destination.levels) add_level(shape, level.name, level.format);
      shape.set_rate_num(destination.rate.num);
      shape.set_rate_den(destination.rate.den);
      shape.set_link_offset(destination.link_offset.count());
      for (const OffsetChange& change : destination.offset_changes)
        write_offset_change(change, *shape.add_offset_changes());
      destination_shape_ = number(shape);
    }
    fill(destination, destination_shape_, destination.first_route);
    item_.mutable_flows()->Resize(static_cast<int>(destination.levels.size()), encode_flow(kNoFlow));
    return item_;
  }

  // Adds what comes before the rows, once those have been described.
  void add_head(const Plant& plant, pb::Catalog& catalog) {
    for (const Process& process : plant.processes) catalog.add_processes(process.removed ? "" : process.name);
    catalog.mutable_shapes()->Swap(&shapes_);
  }

 private:
  void add_level(pb::Catalog::Shape& shape, const std::string& name, const Format& format) {
    const auto [known, is_new] = formats_.try_emplace(describe_format(format));
    if (is_new) known->second = digest(known->first);
    auto& level = *shape.add_levels();
    level.set_name(name);
    level.set_format(known->second);
  }

  std::uint32_t number(const pb::Catalog::Shape& shape) {
    const auto [known, is_new] = numbers_.try_emplace(shape.SerializeAsString(), shapes_.size());
    if (is_new) *shapes_.Add() = shape;
    return known->second;
  }

  const pb::Catalog::Item& fill(const auto& row, std::uint32_t shape, const std::vector<FlowId>& flows) {
    item_.Clear();
    if (!row.removed) item_.set_name(row.name);
    item_.set_node(row.node);
    item_.set_shape(shape);
    append_flows(*item_.mutable_flows(), flows);
    return item_;
  }

  pb::Catalog::Item item_;
  google::protobuf::RepeatedPtrField<pb::Catalog::Shape> shapes_;
  std::map<std::string, std::uint64_t> formats_;
  std::map<std::string, std::uint32_t> numbers_;  // of the shapes

  // Most rows have the shape of the one before.
  std::vector<const Flow*> last_flows_;
  const Destination* last_destination_ = nullptr;
  std::uint32_t source_shape_ = 0;
  std::uint32_t destination_shape_ = 0;
};

}  // namespace

pb::Catalog make_catalog(const Plant& plant) {
  pb::Catalog catalog;
  Describer describe;
  for (const Source& source : plant.sources) *catalog.add_sources() = describe(plant, source);
  for (const Destination& each : plant.destinations) *catalog.add_destinations() = describe(plant, each);
  describe.add_head(plant, catalog);
  catalog.set_edition(plant.edition.record);
  return catalog;
}

// A row that keeps its id keeps all else that a catalog has of it, but for its link offset and first route.
pb::Catalog make_catalog_change(const Plant& running, const Plant& next) {
  pb::Catalog change;
  Describer describe;
  for (SourceId id = 0; id < next.sources.size(); ++id) {
    const auto varying = [&](const Plant& of) {
      return std::tie(of.sources[id].removed, of.sources[id].flows);
    };
    if (id < running.sources.size() && varying(running) == varying(next)) continue;
    change.add_source_ids(id);
    *change.add_sources() = describe(next, next.sources[id]);
  }
  for (DestinationId id = 0; id < next.destinations.size(); ++id) {
    const auto varying = [](const Destination& of) {
      return std::tie(of.removed, of.link_offset, of.offset_changes);
    };
    const Destination& destination = next.destinations[id];
    if (id < running.destinations.size() && varying(running.destinations[id]) == varying(destination))
      continue;
    change.add_destination_ids(id);
    *change.add_destinations() = describe(next, destination);
  }
  describe.add_head(next, change);
  change.set_edition(next.edition.record);
  change.set_digest(catalog_digest(next));
  return change;
}

// A message's bytes are those of its fields in turn, so no more than one row need be held as a message.
std::uint64_t catalog_digest(const Plant& plant) {
  if (plant.edition.catalog) return *plant.edition.catalog;
  Describer describe;
  constexpr std::size_t kAmpleForARow = 64;  // bytes
  std::string rows;
  rows.reserve(kAmpleForARow * (plant.sources.size() + plant.destinations.size()));
  {
    google::protobuf::io::StringOutputStream text(&rows);
    google::protobuf::io::CodedOutputStream out(&text);
    const auto write = [&](int field, const auto& table) {
      constexpr std::uint32_t kWithLength = 2;  // the wire type
      for (const auto& row : table) {
        const pb::Catalog::Item& item = describe(plant, row);
        out.WriteTag(field << 3U | kWithLength);
        out.WriteVarint32(item.ByteSizeLong());
        item.SerializeWithCachedSizes(&out);
      }
    };
    write(pb::Catalog::kSourcesFieldNumber, plant.sources);
    write(pb::Catalog::kDestinationsFieldNumber, plant.destinations);
  }
  pb::Catalog head;
  describe.add_head(plant, head);
  pb::Catalog tail;
  tail.set_edition(plant.edition.record);
  return digest(rows.insert(0, head.SerializeAsString()).append(tail.SerializeAsString()));
}

std::uint64_t first_catalog_digest(const Plant& plant) {
  return plant.edition.first_catalog ? *plant.edition.first_catalog : catalog_digest(plant);
}

}  // namespace fabric
