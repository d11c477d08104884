// Every resource, registered or the plant's own, in the orders that queries page through.
#pragma once

#include <map>

#include "web/nmos_registry/query.h"

namespace fabric::nmos {

// Only the text is kept, since a tree of values takes several times the memory.
struct Item {
  explicit Item(Record stored);

  Record record;
  Leaves leaves;

  bool fits(const Query& query) const;
  void append_to(std::string& text, Minor minor) const;
};

using ItemPtr = std::shared_ptr<const Item>;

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

  void put(Record record);
  void remove(const std::string& id);
  void advance(Stamp clock) { clock_ = clock; }

  Stamp clock() const { return clock_; }  // whatever changes later gets a later stamp
  ItemPtr find(const std::string& id) const;
  const Ordered& all(Kind kind) const { return tables_[static_cast<std::size_t>(kind)].by_creation; }
  Page page(const Query& query) const;

 private:
  struct Table {
    Ordered by_creation;
    Ordered by_update;
  };

  std::set<std::string> relatives(const Query& query) const;
  ItemPtr take(const std::string& id);

  OnChange on_change_;
  std::array<Table, kKinds.size()> tables_;
  std::unordered_map<std::string_view, ItemPtr> by_id_;
  Stamp clock_ = 0;
};

}  // namespace fabric::nmos
