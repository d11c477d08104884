// A plant's names as the API reads and writes them. Any thread may use them. Requests wait while an edition's
// are made, so the large tables are filled in only as they are used.
#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <mutex>
#include <optional>
#include <span>

#include "plant/plant.h"

namespace fabric::api {

// "cam1:audio2" or "cam1:audio2@3-4", with as many more colons as keep it from meaning another source.
std::string name_with_level(const Plant& plant, FlowId routed);

// The source's part of such a name, given all that is before its last colon.
std::string_view without_colons(const Plant& plant, std::string_view start);

class NameIndex {
 public:
  NameIndex(std::string_view kind, NameIds ids) : kind_(kind), exact_(std::move(ids)) {}

  // The exact name, or else the only one that differs from it in letter case, or in how accents are stored.
  std::optional<std::uint32_t> find(std::string_view name) const;

  // In order, the ids of all names that may match one of the shell patterns, going by how those begin.
  std::vector<std::uint32_t> candidates(std::span<const std::string> patterns) const;

  // Fetches the whole table, if that is quicker than so many look-ups that each miss the caches.
  void prefetch_for(std::size_t look_ups) const;

  // Suggesting the nearest name glances at them all.
  std::string unknown(std::string_view name, bool suggest) const;

 private:
  using Letters = std::array<std::uint8_t, 64>;  // how often each occurs

  static Letters letters_of(std::string_view name);
  std::vector<std::string_view> shortlist(std::string_view name) const;

  std::string_view kind_;
  NameIds exact_;
  mutable std::once_flag letters_made_;
  mutable std::vector<Letters> letters_;  // in the order of `exact_`
  mutable std::once_flag folded_made_;
  mutable NameIds folded_;              // only the names that folding changes
  mutable NameIds folded_ambiguously_;  // those of them that several fold to
  mutable std::once_flag sorted_made_;
  mutable std::vector<std::pair<std::string, std::uint32_t>> sorted_;  // the names in ASCII, folded
  mutable std::vector<std::uint32_t> unsorted_;  // the others, whose letters have several spellings
};

// A text for each id, written a page at a time when one of the page is first asked for.
class TextsById {
 public:
  using Write = std::function<std::string(std::uint32_t id)>;

  TextsById(std::size_t size, Write write)
      : size_(size), write_(std::move(write)), pages_(size / kPage + 1) {}

  std::string_view operator[](std::uint32_t id) const {
    Page& page = pages_[id / kPage];
    if (!page.written.load(std::memory_order_acquire)) write(id / kPage);
    const std::uint32_t* bounds = &page.bounds[id % kPage];
    return {page.texts.data() + bounds[0], bounds[1] - bounds[0]};
  }
  void prefetch_all() const;

 private:
  static constexpr std::size_t kPage = 16;

  struct Page {
    std::atomic<bool> written = false;
    std::array<std::uint32_t, kPage + 1> bounds{};
    std::string texts;
  };

  void write(std::size_t number) const;

  std::size_t size_;
  Write write_;
  mutable std::mutex mutex_;  // for writing
  mutable std::vector<Page> pages_;
};

class Names {
 public:
  explicit Names(const Plant& plant) : Names(plant, plant.destination_ids, "destination") {}

  // Finds only these destinations, and calls them `kind`, which must outlive it.
  Names(const Plant& plant, const NameIds& destinations, std::string_view kind);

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
    return id < plant_.destinations.size() ? quoted_destinations_[id] : R"json("(added)")json";
  }

  // "SOURCE", or "SOURCE:LEVEL" where the name alone would stand for another flow on this level.
  std::string_view quoted_flow(FlowId flow, std::string_view level) const;

  // The same without quotes, for a route's flow: any channels follow, as in "SOURCE@3-4".
  std::string routed_name(FlowId routed, std::string_view level) const;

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
  TextsById quoted_destinations_;
  TextsById whole_routes_;  // by source
  TextsById quoted_sources_;
  TextsById quoted_flows_;
  TextsById source_fields_;
  TextsById destination_fields_;
};

// For a name in a path. Throws NotInPlant, as a 404.
ProcessId process_named(const Plant& plant, const std::string& name);

}  // namespace fabric::api
