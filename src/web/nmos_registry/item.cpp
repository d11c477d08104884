#include "web/nmos_registry/item.h"

#include <boost/json.hpp>

namespace fabric::nmos {
namespace {

// Most resources fit on the stack.
class Parsed {
 public:
  explicit Parsed(std::string_view text) : value(boost::json::parse(text, &memory_)) {}

 private:
  unsigned char room_[8192];
  boost::json::monotonic_resource memory_{room_};

 public:
  boost::json::value value;
};

// Only the text is kept, since a tree of values takes several times the memory.
class WholeItem final : public Item {
 public:
  explicit WholeItem(Record record)
      : Item({kind_of(*record), record->minor(), record->created(), record->updated()}),
        record_(std::move(record)),
        leaves_(Parsed(record_->json()).value, record_->json()) {}

  std::string_view id() const override { return record_->id(); }
  const Leaves& leaves() const override { return leaves_; }

 private:
  bool matches(const Filter& filter) const override { return filter.matches(leaves_); }
  void write(std::string& text) const override { text += record_->json(); }

  Record record_;
  Leaves leaves_;
};

}  // namespace

void Item::append_to(std::string& text, Minor minor) const {
  if (place.minor <= minor) return write(text);
  std::string newer;
  write(newer);
  Parsed parsed(newer);
  downgrade(place.kind, minor, parsed.value.as_object());
  text += boost::json::serialize(parsed.value);
}

ItemPtr item_of(Record record) { return std::make_shared<const WholeItem>(std::move(record)); }

}  // namespace fabric::nmos
