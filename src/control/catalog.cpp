#include "control/catalog.h"

#include <fmt/format.h>

#include <map>

#include "control/codec.h"
#include "control/digest.h"

namespace fabric {
namespace {

// Leaves out how an essence is cut into packets, which does not decide where it can be routed.
std::string describe_format(const Format& format) {
  switch (format.essence) {
    case Essence::video:
      return fmt::format("video {}x{} {} {} {}/{}", format.width, format.height, format.depth,
                         format.interlaced, format.rate.num, format.rate.den);
    case Essence::audio:
      return fmt::format("audio {} {}", format.channels, format.sample_bytes);
    case Essence::data:
      break;
  }
  return fmt::format("data {}/{}", format.rate.num, format.rate.den);
}

class Builder {
 public:
  explicit Builder(pb::Catalog& catalog) : catalog_(catalog) {}

  void add_level(pb::Catalog::Shape& shape, const std::string& name, const Format& format) {
    const auto [known, is_new] = formats_.try_emplace(describe_format(format));
    if (is_new) known->second = digest(known->first);
    auto& level = *shape.add_levels();
    level.set_name(name);
    level.set_format(known->second);
  }

  template <class Named>
  void fill(pb::Catalog::Item& item, const Named& named, const pb::Catalog::Shape& shape,
            const std::vector<FlowId>& flows) {
    const auto [known, is_new] = shapes_.try_emplace(shape.SerializeAsString(), catalog_.shapes_size());
    if (is_new) *catalog_.add_shapes() = shape;
    if (!named.removed) item.set_name(named.name);
    item.set_node(named.node);
    item.set_shape(known->second);
    append_flows(*item.mutable_flows(), flows);
  }

 private:
  pb::Catalog& catalog_;
  std::map<std::string, std::uint64_t> formats_;
  std::map<std::string, std::uint32_t> shapes_;
};

}  // namespace

pb::Catalog make_catalog(const Plant& plant) {
  pb::Catalog catalog;
  Builder builder(catalog);
  for (const Process& process : plant.processes) catalog.add_processes(process.removed ? "" : process.name);

  pb::Catalog::Shape shape;
  for (const Source& source : plant.sources) {
    shape.Clear();
    for (FlowId flow : source.flows) {
      builder.add_level(shape, plant.flows[flow].level, plant.flows[flow].format);
    }
    builder.fill(*catalog.add_sources(), source, shape, source.flows);
  }
  for (const Destination& destination : plant.destinations) {
    shape.Clear();
    for (const Level& level : destination.levels) builder.add_level(shape, level.name, level.format);
    shape.set_rate_num(destination.rate.num);
    shape.set_rate_den(destination.rate.den);
    shape.set_link_offset(destination.link_offset.count());
    Route first = destination.first_route;
    first.resize(destination.levels.size(), kNoFlow);
    builder.fill(*catalog.add_destinations(), destination, shape, first);
  }
  catalog.set_edition(plant.edition.record);
  return catalog;
}

std::uint64_t catalog_digest(const pb::Catalog& catalog) { return digest(catalog.SerializeAsString()); }

std::uint64_t first_catalog_digest(const Plant& plant) {
  return plant.edition.first_catalog ? *plant.edition.first_catalog : catalog_digest(make_catalog(plant));
}

}  // namespace fabric
