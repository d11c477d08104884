// Every resource, registered or the plant's own, in the orders that queries page through.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "web/nmos_registry/item.h"

namespace fabric::nmos {

struct Page {
  std::vector<const Item*> items;  // newest first
  Stamp since = 0;
  Stamp until = 0;
};

class Index {
 public:
  using Ordered = std::map<Stamp, ItemPtr>;

  // `before` is null for a new resource, and `after` for one that is gone.
  using OnChange = std::function<void(const ItemPtr& before, const ItemPtr& after)>;

  explicit Index(OnChange on_change) : on_change_(std::move(on_change)) {}

  void put(const ItemPtr& item);
  void put(Record record) { put(item_of(std::move(record))); }
  void remove(std::string_view id);
  void replace(const std::vector<ItemPtr>& items);  // all that it has
  void advance(Stamp clock) { clock_ = clock; }

  Stamp clock() const { return clock_; }  // whatever changes later gets a later stamp
  ItemPtr find(std::string_view id) const;
  const Ordered& all(Kind kind) const { return tables_[static_cast<std::size_t>(kind)].by_creation; }
  Page page(const Query& query) const;

 private:
  struct Table {
    Ordered by_creation;
    Ordered by_update;
  };

  std::set<std::string> relatives(const Query& query) const;
  ItemPtr take(std::string_view id);

  OnChange on_change_;
  std::array<Table, kKinds.size()> tables_;
  boost::unordered_flat_map<std::string_view, ItemPtr, std::hash<std::string_view>> by_id_;
  Stamp clock_ = 0;
};

}  // namespace fabric::nmos
