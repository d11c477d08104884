// The containers of a plant's large tables, which keep what is alike only once.
#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

namespace fabric {

// A list that never changes, and that all its copies share.
template <class Item>
class SharedList : public std::span<const Item> {
 public:
  SharedList() = default;
  explicit SharedList(std::vector<Item> items)
      : items_(std::make_shared<const std::vector<Item>>(std::move(items))) {
    std::span<const Item>::operator=(*items_);
  }

  bool operator==(const SharedList& other) const {
    return items_ == other.items_ || std::ranges::equal(*this, other);
  }

 private:
  std::shared_ptr<const std::vector<Item>> items_;
};

// A table by id, in which many ids may stand for one row. Its copies share it until one is edited.
template <class Row>
class Rows {
 public:
  struct Iterator {
    using iterator_category = std::forward_iterator_tag;
    using difference_type = std::ptrdiff_t;
    using value_type = Row;
    using pointer = const Row*;
    using reference = const Row&;

    const Row& operator*() const { return (*table)[id]; }
    const Row* operator->() const { return &**this; }
    Iterator& operator++() { return *this = {table, id + 1}; }
    Iterator operator++(int) { return {table, id++}; }
    bool operator==(const Iterator&) const = default;

    const Rows* table = nullptr;
    std::size_t id = 0;
  };

  Rows() = default;
  // `places` gives each id's row. Without it, each id has its own.
  explicit Rows(std::vector<Row> rows, std::vector<std::uint32_t> places = {}) {
    table_->rows = std::move(rows);
    set_places(std::move(places));
  }

  std::size_t size() const { return table_->places.empty() ? table_->rows.size() : table_->places.size(); }
  bool empty() const { return table_->rows.empty(); }
  const Row& operator[](std::size_t id) const { return table_->rows[place(id)]; }
  const Row& at(std::size_t id) const {
    return table_->rows.at(table_->places.empty() ? id : table_->places.at(id));
  }
  const Row& front() const { return at(0); }
  const Row& back() const { return at(size() - 1); }
  Iterator begin() const { return {this, 0}; }
  Iterator end() const { return {this, size()}; }

  // Each row once, and an id's place among those. What depends on the row alone need be worked out only once.
  std::span<const Row> stored() const { return table_->rows; }
  std::size_t place(std::size_t id) const { return table_->places.empty() ? id : table_->places[id]; }
  std::span<Row> edit_stored() { return own_table().rows; }

  // Gives each id a row of its own, which ends all references to those that were shared.
  std::vector<Row>& edit() {
    if (!table_->places.empty()) *this = Rows(std::vector<Row>(begin(), end()));
    return own_table().rows;
  }

  // Makes it a table of `size`, in which each row has its id from `new_ids`, and the others are `blank`.
  void renumber(std::span<const std::uint32_t> new_ids, std::size_t size, Row blank) {
    std::vector<Row>& rows = own_table().rows;
    std::vector<std::uint32_t> places(size, rows.size());
    for (std::size_t id = 0; id < new_ids.size(); ++id) places[new_ids[id]] = place(id);
    if (size > new_ids.size()) rows.push_back(std::move(blank));
    set_places(std::move(places));
  }

 private:
  struct Table {
    std::vector<Row> rows;
    std::vector<std::uint32_t> places;
  };

  Table& own_table() {
    if (table_.use_count() > 1) table_ = std::make_shared<Table>(*table_);
    return *table_;
  }

  // Every row has an id, so as many places as rows, in order, say nothing.
  void set_places(std::vector<std::uint32_t> places) {
    const bool needless = places.size() == table_->rows.size() && std::ranges::is_sorted(places);
    table_->places = needless ? std::vector<std::uint32_t>() : std::move(places);
  }

  std::shared_ptr<Table> table_ = std::make_shared<Table>();
};

}  // namespace fabric
