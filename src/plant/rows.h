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

  bool operator==(const SharedList& other) const { return std::ranges::equal(*this, other); }

 private:
  std::shared_ptr<const std::vector<Item>> items_;
};

// A table by id, in which many ids may stand for one row.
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
  explicit Rows(std::vector<Row> rows, std::vector<std::uint32_t> places = {})
      : rows_(std::move(rows)), places_(std::move(places)) {}

  std::size_t size() const { return places_.empty() ? rows_.size() : places_.size(); }
  bool empty() const { return rows_.empty(); }
  const Row& operator[](std::size_t id) const { return rows_[places_.empty() ? id : places_[id]]; }
  const Row& at(std::size_t id) const { return rows_.at(places_.empty() ? id : places_.at(id)); }
  const Row& front() const { return at(0); }
  const Row& back() const { return at(size() - 1); }
  Iterator begin() const { return {this, 0}; }
  Iterator end() const { return {this, size()}; }

  // The rows themselves, to build or edit a table in which each id has its own.
  std::vector<Row>& edit() { return rows_; }

 private:
  std::vector<Row> rows_;
  std::vector<std::uint32_t> places_;
};

}  // namespace fabric
