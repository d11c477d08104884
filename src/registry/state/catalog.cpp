#include "registry/state/catalog.h"

#include <map>
#include <utility>

#include "control/digest.h"
#include "plant/stored_offsets.h"

namespace fabric::registry {
namespace {

bool is_consistent(const pb::Catalog& catalog) {
  const auto has_shape = [&](const pb::Catalog::Item& item) {
    return std::cmp_less(item.shape(), catalog.shapes_size()) &&
           catalog.shapes(item.shape()).levels_size() == item.flows_size();
  };
  const auto has_rate = [&](const pb::Catalog::Item& item) {
    const auto& shape = catalog.shapes(item.shape());
    return shape.rate_num() > 0 && shape.rate_den() > 0 && shape.rate_den() < kNanosPerSecond &&
           are_sound(read_offset_changes(shape.offset_changes()));
  };
  return std::ranges::all_of(catalog.sources(), has_shape) &&
         std::ranges::all_of(catalog.destinations(), has_shape) &&
         std::ranges::all_of(catalog.destinations(), has_rate);
}

}  // namespace

// The catalog that this one was copied from still holds its pages, so one with no other owner is new.
void Catalog::Items::put(std::size_t id, const Item& item, std::uint32_t shape) {
  if (id / kPage == pages_.size()) pages_.emplace_back(std::make_shared<std::vector<Item>>())->reserve(kPage);
  std::shared_ptr<std::vector<Item>>& page = pages_[id / kPage];
  if (page.use_count() > 1) page = std::make_shared<std::vector<Item>>(*page);
  if (id == shapes_.size()) {
    page->emplace_back();
    shapes_.emplace_back();
  }
  ((*page)[id % kPage] = item).set_shape(shapes_[id] = shape);
}

std::optional<Catalog> Catalog::read(const std::string& bytes) {
  std::optional<Next> whole = Catalog().next(bytes);
  return whole ? std::optional(std::move(whole->catalog)) : std::nullopt;
}

std::optional<Catalog::Next> Catalog::next(const std::string& change) const {
  pb::Catalog given;
  if (!given.ParseFromString(change) || !is_consistent(given)) return std::nullopt;
  Next next{*this};
  Catalog& after = next.catalog;
  const std::vector<std::uint32_t> shapes = after.add_shapes(given);
  const auto put_all = [&](const auto& rows, const auto& ids, Items& table, Listed& listed) {
    // With no ids, it is the whole table, or else a change leaves the table alone.
    const bool is_untouched = rows.empty() && given.digest() != 0;
    if (ids.empty() ? rows.size() < table.size() && !is_untouched : rows.size() != ids.size()) return false;
    for (int at = 0; at < rows.size(); ++at) {
      const std::uint32_t id = ids.empty() ? at : ids[at];
      if (std::cmp_greater(id, table.size()) || (at > 0 && id <= listed.all.back())) return false;
      if (std::cmp_less(id, table.size()) && !table[id].name().empty() && rows[at].name().empty())
        listed.removed.push_back(id);
      listed.all.push_back(id);
      table.put(id, rows[at], shapes[rows[at].shape()]);
    }
    return true;
  };
  if (!put_all(given.sources(), given.source_ids(), after.sources_, next.sources) ||
      !put_all(given.destinations(), given.destination_ids(), after.destinations_, next.destinations))
    return std::nullopt;
  for (const std::uint32_t id : next.sources.all) {
    after.flows_ += after.sources_[id].flows_size();
    after.flows_ -= std::cmp_less(id, sources_.size()) ? sources_[id].flows_size() : 0;
  }
  after.drop_unused_shapes();
  after.head_.mutable_processes()->Swap(given.mutable_processes());
  after.head_.mutable_edition()->swap(*given.mutable_edition());
  after.head_.set_digest(given.digest() != 0 || change.empty() ? given.digest() : fabric::digest(change));
  return next;
}

std::vector<std::uint32_t> Catalog::add_shapes(const pb::Catalog& change) {
  std::map<std::string, std::uint32_t> known;
  for (int number = 0; number < head_.shapes_size(); ++number)
    known.emplace(head_.shapes(number).SerializeAsString(), number);
  std::vector<std::uint32_t> numbers;
  for (const Shape& shape : change.shapes()) {
    const auto [found, is_new] = known.emplace(shape.SerializeAsString(), head_.shapes_size());
    numbers.push_back(found->second);
    if (!is_new) continue;
    *head_.add_shapes() = shape;
    offset_changes_.push_back(read_offset_changes(shape.offset_changes()));
  }
  return numbers;
}

// Each move of a link offset leaves one behind. Items are rewritten only if their shape's number changes,
// which those of a plant's first edition seldom do.
void Catalog::drop_unused_shapes() {
  std::vector<std::uint8_t> used(head_.shapes_size());
  for (const Items* table : {&sources_, &destinations_}) {
    for (const std::uint32_t shape : table->shapes_) used[shape] = 1;
  }
  const auto kept = static_cast<std::uint32_t>(std::ranges::count(used, 1));
  if (kept == used.size()) return;
  std::vector<std::uint32_t> moved_to(used.size());  // for those past `kept`, which fill the gaps
  for (std::uint32_t gap = 0, last = kept; last < used.size(); ++last) {
    if (used[last] == 0) continue;
    while (used[gap] != 0) ++gap;
    head_.mutable_shapes()->SwapElements(static_cast<int>(gap), static_cast<int>(last));
    offset_changes_[gap].swap(offset_changes_[last]);
    moved_to[last] = gap++;
  }
  head_.mutable_shapes()->DeleteSubrange(static_cast<int>(kept), static_cast<int>(used.size() - kept));
  offset_changes_.resize(kept);
  for (Items* table : {&sources_, &destinations_}) {
    for (std::size_t id = 0; id < table->shapes_.size(); ++id) {
      if (table->shapes_[id] >= kept) table->put(id, Item((*table)[id]), moved_to[table->shapes_[id]]);
    }
  }
}

std::string Catalog::bytes() const {
  pb::Catalog whole = head_;
  for (const Item& source : sources_) *whole.add_sources() = source;
  for (const Item& destination : destinations_) *whole.add_destinations() = destination;
  return whole.SerializeAsString();
}

OutputTimes Catalog::times_of(std::uint32_t destination) const {
  const std::uint32_t number = destinations_.shapes_[destination];
  const Shape& shape = shapes(static_cast<int>(number));
  return {{shape.rate_num(), shape.rate_den()}, Nanos{shape.link_offset()}, offset_changes_[number]};
}

}  // namespace fabric::registry
