// A plant file's entries, sorted by region without reading them, so that a process pays only for its own.
#pragma once

#include <unordered_map>

#include "plant/fields.h"
#include "plant/region.h"

namespace fabric::plant_file {

class Division {
 public:
  // One tie line, seen from one of its ends.
  struct Tie {
    Fields entry;
    std::string own;
    std::string far;
    std::uint16_t far_region = 0;
    bool own_is_a = true;
  };

  explicit Division(const Fields& root);  // throws PlantError

  const std::vector<RegionAddress>& addresses() const { return addresses_; }
  std::uint32_t port_count() const { return port_count_; }
  std::uint16_t number_of(const std::string& region) const;  // throws PlantError

  Fields root_of(std::uint16_t region) const { return root_.with_entries(parts_[region].entries); }
  const Fields& entry_of(std::uint16_t region) const { return parts_[region].entry; }
  const std::vector<Tie>& ties_of(std::uint16_t region) const { return parts_[region].ties; }

 private:
  struct Part {
    Fields entry;
    Fields::Entries entries = {};
    std::vector<Tie> ties = {};
  };

  void add_region(const Fields& entry);
  void add_processes(Fields entry, Role role);
  void add_links(Fields entry);
  void add_ties(const Fields& entry, const std::vector<std::string>& as, const std::vector<std::string>& bs);
  std::uint16_t stated_region(const Fields& entry) const;
  std::uint16_t region_of_nodes(const Fields& entry) const;
  std::uint16_t region_of(const Fields& entry, std::string_view key, const std::string& process) const;

  Fields root_;
  std::vector<Part> parts_;
  std::vector<RegionAddress> addresses_;
  std::uint32_t port_count_ = 0;
  NameIds numbers_;
  std::unordered_map<std::string, std::uint16_t> process_regions_;
};

}  // namespace fabric::plant_file
