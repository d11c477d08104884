#include "web/nmos_registry/index.h"

#include <boost/json.hpp>

namespace fabric::nmos {
namespace {

namespace json = boost::json;

// Most resources fit on the stack.
class Parsed {
 public:
  explicit Parsed(const stored::Resource& resource) : value(json::parse(resource.json(), &memory_)) {}

 private:
  unsigned char room_[8192];
  json::monotonic_resource memory_{room_};

 public:
  json::value value;
};

// Takes the first `limit` that fit, and returns the stamp of the next one, if there is one.
template <class Iterator, class Fits>
std::optional<Stamp> gather(Iterator at, Iterator end, const Fits& fits, std::size_t limit,
                            std::vector<const Item*>& items) {
  for (; at != end; ++at) {
    if (!fits(*at->second)) continue;
    if (items.size() == limit) return at->first;
    items.push_back(at->second.get());
  }
  return std::nullopt;
}

}  // namespace

Item::Item(Record stored) : record(std::move(stored)), leaves(Parsed(*record).value, record->json()) {}

bool Item::fits(const Query& query) const {
  return query.filter.matches(leaves) && record->minor() >= query.oldest;
}

void Item::append_to(std::string& text, Minor minor) const {
  if (record->minor() <= minor) {
    text += record->json();
    return;
  }
  Parsed parsed(*record);
  downgrade(kind_of(*record), minor, parsed.value.as_object());
  text += json::serialize(parsed.value);
}

void Index::put(Record record) {
  if (const ItemPtr held = find(record->id()); held && held->record->updated() == record->updated()) return;
  const ItemPtr before = take(record->id());
  const auto after = std::make_shared<const Item>(std::move(record));
  Table& table = tables_[after->record->kind()];
  table.by_creation[after->record->created()] = after;
  table.by_update[after->record->updated()] = after;
  by_id_[after->record->id()] = after;
  if (before && before->record->kind() != after->record->kind()) {
    on_change_(before, nullptr);
    on_change_(nullptr, after);
  } else {
    on_change_(before, after);
  }
}

void Index::remove(const std::string& id) {
  if (const ItemPtr before = take(id)) on_change_(before, nullptr);
}

ItemPtr Index::take(const std::string& id) {
  ItemPtr item = find(id);
  if (!item) return nullptr;
  Table& table = tables_[item->record->kind()];
  table.by_creation.erase(item->record->created());
  table.by_update.erase(item->record->updated());
  by_id_.erase(id);
  return item;
}

ItemPtr Index::find(const std::string& id) const {
  const auto found = by_id_.find(id);
  return found == by_id_.end() ? nullptr : found->second;
}

// With `since`, a page starts there and goes toward the present. Otherwise it ends at `until`.
Page Index::page(const Query& query) const {
  const Paging& paging = query.paging;
  Page page{.since = paging.since.value_or(0)};
  page.until = std::max(page.since, std::min(paging.until.value_or(clock_), clock_));
  if (paging.limit == 0) {
    page.since = page.until = paging.since.value_or(page.until);
    return page;
  }
  const std::set<std::string> family = relatives(query);
  const auto fits = [&](const Item& item) {
    return (query.ancestry.id.empty() || family.contains(item.record->id())) && item.fits(query);
  };
  const Table& table = tables_[static_cast<std::size_t>(query.kind)];
  const Ordered& order = paging.by_creation ? table.by_creation : table.by_update;
  const auto first = order.upper_bound(page.since);
  const auto end = order.upper_bound(page.until);
  if (!paging.since) {
    page.since =
        gather(std::reverse_iterator(end), std::reverse_iterator(first), fits, paging.limit, page.items)
            .value_or(0);
    return page;
  }
  if (gather(first, end, fits, paging.limit, page.items)) {
    const stored::Resource& last = *page.items.back()->record;
    page.until = paging.by_creation ? last.created() : last.updated();
  }
  std::ranges::reverse(page.items);
  return page;
}

std::set<std::string> Index::relatives(const Query& query) const {
  if (query.ancestry.id.empty()) return {};
  const PathKey parents = path_key("parents");
  std::multimap<std::string, std::string> steps;
  for (const auto& [stamp, item] : all(query.kind)) {
    const std::string& child = item->record->id();
    item->leaves.any_at(parents, [&](std::string_view parent, Leaves::Type) {
      query.ancestry.type == "children" ? steps.emplace(parent, child) : steps.emplace(child, parent);
      return false;
    });
  }
  std::set<std::string> found;
  std::vector<std::string> generation{query.ancestry.id};
  for (std::size_t depth = 0; depth < query.ancestry.generations && !generation.empty(); ++depth) {
    for (const std::string& id : std::exchange(generation, {})) {
      for (auto [step, end] = steps.equal_range(id); step != end; ++step) {
        if (found.insert(step->second).second) generation.push_back(step->second);
      }
    }
  }
  return found;
}

}  // namespace fabric::nmos
