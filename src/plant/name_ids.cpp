#include "plant/name_ids.h"

#include <stdexcept>
#include <utility>

#include "base/io/bytes.h"

namespace fabric {
namespace {

std::uint32_t hash_of_name(std::string_view name) { return std::hash<std::string_view>()(name); }

}  // namespace

// The slot that has the name, or else the free one where it would go.
std::size_t NameIds::slot_for(std::string_view name, std::uint32_t hash) const {
  const std::size_t mask = table_->slots.size() - 1;
  for (std::size_t at = hash & mask;; at = (at + 1) & mask) {
    const Slot slot = table_->slots[at];
    if (slot.number == 0 || (slot.hash == hash && table_->entries[slot.number - 1].first == name)) return at;
  }
}

const NameIds::Entry* NameIds::find(std::string_view name) const {
  const Slot slot = table_->slots[slot_for(name, hash_of_name(name))];
  return slot.number == 0 ? end() : begin() + (slot.number - 1);
}

std::uint32_t NameIds::at(std::string_view name) const {
  const Entry* found = find(name);
  if (found == end()) throw std::out_of_range("nothing is called \"" + std::string(name) + '"');
  return found->second;
}

void NameIds::prefetch_all() const {
  prefetch(table_->slots.data(), std::span(table_->slots).size_bytes());
  prefetch(begin(), size() * sizeof(Entry));
}

NameIds::Table& NameIds::own_table() {
  if (table_.use_count() > 1) table_ = std::make_shared<Table>(*table_);
  return *table_;
}

std::pair<const NameIds::Entry*, bool> NameIds::emplace(std::string name, std::uint32_t id) {
  auto& [entries, slots] = own_table();
  const std::uint32_t hash = hash_of_name(name);
  Slot& slot = slots[slot_for(name, hash)];
  if (slot.number != 0) return {&entries[slot.number - 1], false};
  // In long strides, since what is not used is never touched.
  if (entries.size() == entries.capacity())
    entries.reserve(entries.size() * (entries.size() < 1024 ? 2 : 16));
  entries.emplace_back(std::move(name), id);
  slot = {hash, static_cast<std::uint32_t>(entries.size())};
  if (2 * entries.size() <= slots.size()) return {&entries.back(), true};
  for (const Slot taken : std::exchange(slots, std::vector<Slot>(2 * slots.size()))) {
    if (taken.number == 0) continue;
    std::size_t at = taken.hash;
    while (slots[at &= slots.size() - 1].number != 0) ++at;
    slots[at] = taken;
  }
  return {&entries.back(), true};
}

void NameIds::insert(const Entry* first, const Entry* last) {
  for (const auto& [name, id] : std::span(first, last)) emplace(name, id);
}

void NameIds::renumber(std::span<const std::uint32_t> new_ids) {
  for (auto& [name, id] : own_table().entries) id = new_ids[id];
}

}  // namespace fabric
