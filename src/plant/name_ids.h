// The id behind each name in one of a plant's tables.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace fabric {

// A map that is read in the order of its filling. It lies in two blocks, which its copies share until one is
// changed. So a large plant's is quick to make, to copy and to free.
class NameIds {
 public:
  using Entry = std::pair<std::string, std::uint32_t>;

  NameIds() = default;
  NameIds(std::initializer_list<Entry> entries) { insert(entries.begin(), entries.end()); }

  std::size_t size() const { return table_->entries.size(); }
  bool empty() const { return size() == 0; }
  const Entry* begin() const { return table_->entries.data(); }
  const Entry* end() const { return begin() + size(); }

  const Entry* find(std::string_view name) const;  // or end()
  bool contains(std::string_view name) const { return find(name) != end(); }
  std::uint32_t at(std::string_view name) const;  // throws std::out_of_range
  void prefetch_all() const;

  // As a standard map's: a name that is there already keeps its id.
  std::pair<const Entry*, bool> emplace(std::string name, std::uint32_t id);
  void insert(const Entry* first, const Entry* last);

  void renumber(std::span<const std::uint32_t> new_ids);  // by the old

 private:
  struct Slot {
    std::uint32_t hash = 0;
    std::uint32_t number = 0;  // of its entry, from 1
  };
  struct Table {
    std::vector<Entry> entries;
    std::vector<Slot> slots = std::vector<Slot>(8);  // a power of two, and at most half are taken
  };

  std::size_t slot_for(std::string_view name, std::uint32_t hash) const;
  Table& own_table();

  std::shared_ptr<Table> table_ = std::make_shared<Table>();
};

}  // namespace fabric
