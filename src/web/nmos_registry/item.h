// One resource, as queries see it. It never changes.
#pragma once

#include "web/nmos_registry/query.h"

namespace fabric::nmos {

class Item {
 public:
  struct Place {
    Kind kind = Kind::node;
    Minor minor = kNewestMinor;  // of the API version that it is held under
    Stamp created = 0;
    Stamp updated = 0;
  };

  explicit Item(Place given) : place(given) {}
  Item(const Item&) = delete;
  virtual ~Item() = default;

  virtual std::string_view id() const = 0;
  virtual const Leaves& leaves() const = 0;  // but for a stencil's blanks
  bool fits(const Query& query) const { return matches(query.filter) && place.minor >= query.oldest; }
  void append_to(std::string& text, Minor minor) const;

  const Place place;

 private:
  virtual bool matches(const Filter& filter) const = 0;
  virtual void write(std::string& text) const = 0;
};

using ItemPtr = std::shared_ptr<const Item>;

// One that has its whole text.
ItemPtr item_of(Record record);

}  // namespace fabric::nmos
