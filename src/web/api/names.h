// A plant's names as the API reads and writes them, prepared once. Any thread may use them.
#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>
#include <span>

#include "plant/plant.h"

namespace fabric::api {

// "cam1:audio2", with as many more colons as keep it from meaning another source.
std::string name_with_level(const Plant& plant, FlowId flow);

// The source's part of such a name, given all that is before its last colon.
std::string_view without_colons(const Plant& plant, std::string_view start);

class NameIndex {
 public:
  using Ids = std::unordered_map<std::string, std::uint32_t>;

  NameIndex(std::string_view kind, const Ids& ids);

  // The exact name, or else the only one that differs from it in letter case, or in how accents are stored.
  std::optional<std::uint32_t> find(std::string_view name) const;

  // Fetches the whole table, if that is quicker than so many look-ups that each miss the caches.
  void prefetch_for(std::size_t look_ups) const;

  // Suggesting the nearest name glances at them all.
  std::string unknown(std::string_view name, bool suggest) const;

 private:
  using Letters = std::array<std::uint8_t, 64>;  // how often each occurs

  struct Hash : std::hash<std::string_view> {
    using is_transparent = void;
  };

  static Letters letters_of(std::string_view name);
  std::vector<std::string_view> shortlist(std::string_view name) const;

  std::string_view kind_;
  std::vector<std::pair<std::string_view, Letters>> names_;
  // Flat, so that short names lie in place.
  boost::unordered_flat_map<std::string, std::uint32_t, Hash, std::equal_to<>> exact_;
  std::unordered_map<std::string, std::optional<std::uint32_t>> folded_;
};

class Names {
 public:
  explicit Names(const Plant& plant) : Names(plant, plant.destination_ids, "destination") {}

  // Finds only these destinations, and calls them `kind`. Both must outlive it.
  Names(const Plant& plant, const NameIndex::Ids& destinations, std::string_view kind);

  const Plant& plant() const { return plant_; }
  const NameIndex& sources() const { return sources_; }
  const NameIndex& destinations() const { return destinations_; }

  // Quicker than the plant's own rows, whose cache misses would slow a big salvo.
  std::span<const std::string> levels_of(DestinationId id) const {
    return level_lists_[destination_levels_[id]];
  }

  // The flow that a source's name stands for on one level: that of the same level, or else its only audio.
  FlowId flow_for(SourceId source, std::string_view level) const;

  // A reply to a request made just as the plant changed may concern a destination that these names lack.
  std::string_view quoted_destination(DestinationId id) const {
    return id < quoted_destinations_.size() ? std::string_view(quoted_destinations_[id])
                                            : R"json("(added)")json";
  }

  // "SOURCE", or "SOURCE:LEVEL" where the name alone would stand for another flow on this level.
  std::string_view quoted_flow(FlowId flow, std::string_view level) const;

  // The JSON object of levels for a destination that takes one whole source, level for level. Else empty.
  std::string_view whole_route(DestinationId destination, std::span<const FlowId> flows) const;
  void prefetch_routes() const;  // fetches all that this reads, for a long list

  // The JSON members that never change: name, label, node and site.
  std::string_view source_fields(SourceId id) const { return source_fields_[id]; }
  std::string_view destination_fields(DestinationId id) const { return destination_fields_[id]; }

 private:
  std::uint32_t list_of(const std::vector<std::string>& levels);

  const Plant& plant_;
  std::shared_ptr<const Plant> edition_ = keep_alive(plant_);
  NameIndex sources_;
  NameIndex destinations_;
  std::vector<std::vector<std::string>> level_lists_;  // each different
  std::vector<std::uint32_t> destination_levels_;
  std::vector<std::uint32_t> source_levels_;
  std::vector<std::string> quoted_destinations_;
  std::vector<std::string> whole_routes_;  // by source
  std::vector<std::string> quoted_sources_;
  std::vector<std::string> quoted_flows_;
  std::vector<std::string> source_fields_;
  std::vector<std::string> destination_fields_;
};

}  // namespace fabric::api
