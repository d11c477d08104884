#include "registry/state/panel_numbers.h"

#include <functional>
#include <unordered_set>

namespace fabric::registry {
namespace {

void append_unnumbered(std::vector<std::string>& names, const auto& items, auto name_of) {
  std::unordered_set<std::string> known(names.begin(), names.end());
  for (const auto& item : items) {
    const std::string& name = name_of(item);  // empty if it was removed
    if (!name.empty() && names.size() < kMaxPanelNumbers && known.insert(name).second) names.push_back(name);
  }
}

}  // namespace

NumberedNames with_new_names(NumberedNames names, const Catalog& catalog) {
  append_unnumbered(names.sources, catalog.sources(), std::mem_fn(&pb::Catalog::Item::name));
  append_unnumbered(names.destinations, catalog.destinations(), std::mem_fn(&pb::Catalog::Item::name));
  return names;
}

NumberedNames with_later_names(NumberedNames backed_up, const NumberedNames& current) {
  append_unnumbered(backed_up.sources, current.sources, std::identity());
  append_unnumbered(backed_up.destinations, current.destinations, std::identity());
  return backed_up;
}

Numbers::Numbers(const std::vector<std::string>& names, const NameIds& ids)
    : ids_(names.size(), kUnnumbered) {
  std::size_t numbered = 0;
  for (std::uint32_t number = 0; number < names.size(); ++number) {
    const auto found = ids.find(names[number]);
    if (found == ids.end()) continue;
    ids_[number] = found->second;
    if (found->second >= numbers_.size()) numbers_.resize(found->second + 1, kUnnumbered);
    numbers_[found->second] = number;
    ++numbered;
  }
  complete_ = numbered == ids.size() || names.size() >= kMaxPanelNumbers;
}

}  // namespace fabric::registry
