// The numbers by which panels know sources and destinations. Panels store them under their buttons, so the
// log gives each name a number once, and never gives that number to another.
#pragma once

#include "plant/panels.h"
#include "registry/state/catalog.h"

namespace fabric::registry {

inline constexpr std::uint32_t kUnnumbered = ~0U;  // no number, or nothing of that number in the plant

// As recorded: a name's place is its number on the wire. It may no longer be in the plant.
struct NumberedNames {
  std::vector<std::string> sources;
  std::vector<std::string> destinations;
};

// The catalog's other names get the next numbers, while there are any.
NumberedNames with_new_names(NumberedNames names, const Catalog& catalog);

// For a restore. Names that only `current` has follow, so they keep their numbers if both are of one log.
NumberedNames with_later_names(NumberedNames backed_up, const NumberedNames& current);

// The same for one table of one edition, by its ids.
class Numbers {
 public:
  Numbers(const std::vector<std::string>& names, const NameIds& ids);

  std::uint32_t size() const { return ids_.size(); }
  std::uint32_t id_of(std::uint32_t number) const { return number < size() ? ids_[number] : kUnnumbered; }
  std::uint32_t number_of(std::uint32_t id) const {
    return id < numbers_.size() ? numbers_[id] : kUnnumbered;
  }
  bool is_complete() const { return complete_; }  // every name has a number, or none is left

 private:
  std::vector<std::uint32_t> ids_;
  std::vector<std::uint32_t> numbers_;
  bool complete_ = false;
};

struct PanelNumbers {
  PanelNumbers(const NumberedNames& names, const Plant& plant)
      : sources(names.sources, plant.source_ids), destinations(names.destinations, plant.destination_ids) {}

  bool is_complete() const { return sources.is_complete() && destinations.is_complete(); }

  Numbers sources;
  Numbers destinations;
};

}  // namespace fabric::registry
